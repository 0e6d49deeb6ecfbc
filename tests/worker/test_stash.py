"""The stash's files."""

import asyncio
import errno
import fcntl
import os
import stat
import threading
from unittest import mock

import pytest
import xxhash

from cotune.core.errors import InputError
from cotune.core.tickets import Address, StoreAccess, Ticket
from cotune.worker.core.round_messages import Stashed
from cotune.worker.placement import Placement
from cotune.worker.recovery.stash import Stash

HERE = Address("127.0.0.1", 1)


def stash(folder, rank=0, bucket="bucket", key=b"key", checks=None):
    store = StoreAccess(endpoints=(), bucket=bucket, region="")
    ticket = Ticket(job="../a job", key=key, controllers=(HERE,), store=store)
    place = Placement(ticket=ticket, rank=rank, workers=4, pod=0, lead=HERE, host="", stash=folder)
    return Stash(place, checks)


def keep(folder, step, ranks=(0,), life=0):
    made = []

    async def one(rank):
        async def make(index):
            made.append(index)
            await asyncio.sleep(0.01)
            return f"{step} {index} {rank if index == 5 else ''}".encode()

        assert await stash(folder, rank).keep(
            Stashed((1, step), (1, step), 6, life=life), True, make
        )

    async def together():
        await asyncio.gather(*map(one, ranks))

    asyncio.run(together())
    return sorted(made)


def loaded(*where, **options):
    asyncio.run((found := stash(*where, **options)).load())
    return found


def test_workers_of_one_machine_write_each_shard_once_and_only_the_newest_stays(tmp_path):
    keep(tmp_path, 7)
    assert keep(tmp_path, 9, ranks=(0, 1, 2)) == [0, 1, 2, 3, 4, 5, 5, 5]
    assert {path.name[:7] for path in tmp_path.glob("*/*")} == {"step-9-"}
    own, other = loaded(tmp_path, 1), loaded(tmp_path, 3)
    assert own.shards == [b"9 0 ", b"9 1 ", b"9 2 ", b"9 3 ", b"9 4 ", b"9 5 1"]
    assert (own.has_own_part, other.has_own_part, other.found) == (True, False, own.found)
    assert loaded(tmp_path, 1, "another cluster's").found is None


def test_a_stash_is_written_though_another_worker_tidies_the_folder_meanwhile(tmp_path):
    made = []

    async def make(index):
        made.append(index)
        if len(made) == 1:
            await stash(tmp_path, 1).drop(3)
        return b"a shard"

    assert asyncio.run(stash(tmp_path).keep(Stashed((1, 7), (1, 7), 2), True, make))
    assert loaded(tmp_path).found.position == (1, 7)


def with_another_index(file):
    return file.replace(b'"index":', b'"index":1')


@pytest.mark.parametrize(
    "spoil", [lambda it: it[:-1], lambda it: it[5:], lambda _: b"", with_another_index]
)
def test_a_damaged_stash_is_not_offered(tmp_path, spoil):
    keep(tmp_path, 7)
    path = next(tmp_path.glob("*/*"))
    path.write_bytes(spoil(path.read_bytes()))
    assert loaded(tmp_path).found is None


def test_a_stash_is_dropped_only_once_its_step_is_saved(tmp_path):
    keep(tmp_path, 7)
    asyncio.run(stash(tmp_path).drop(6))
    assert loaded(tmp_path).found
    asyncio.run(stash(tmp_path).drop(7))
    assert not any(tmp_path.iterdir())


def test_a_new_process_waits_for_one_that_may_yet_leave_a_step(tmp_path):
    async def make(index):
        return b"shard"

    async def main():
        leaving, coming = stash(tmp_path), stash(tmp_path, rank=1)
        with leaving.claimed():
            loading = asyncio.create_task(coming.load())
            await asyncio.sleep(0.05)
            await leaving.keep(Stashed((1, 7), (1, 7), 2), False, make)
        await loading
        await leaving.drop()
        return coming.found

    assert asyncio.run(main()).position == (1, 7)
    assert not any(tmp_path.iterdir())


def test_a_stash_outlasts_a_new_secret(tmp_path):
    keep(tmp_path, 7)
    assert loaded(tmp_path, key=b"rotated").found.position == (1, 7)


def test_one_that_an_earlier_release_left_under_the_tickets_key_is_found(tmp_path):
    label = b'{"state":{"position":[1,7],"progress":[1,7],"shards":1,"revised":0,"updated":0,'
    label += b'"pod":null},"index":0,"rank":-1}'
    header = b'{"format":1,"label":%s,"digest":%d}' % (label, xxhash.xxh3_64_intdigest(b"shard"))
    (folder := tmp_path / f"..%2Fa%20job-{xxhash.xxh3_64_hexdigest(b'key')}").mkdir()
    (folder / f"step-7-{xxhash.xxh3_64_hexdigest(label)}.stash").write_bytes(header + b"\nshard")
    assert loaded(tmp_path).shards == loaded(tmp_path, key=b"rotated").shards == [b"shard"]


def test_a_later_step_of_a_deleted_job_of_the_same_name_gives_way(tmp_path):
    keep(tmp_path, 103)
    keep(tmp_path, 7, life=5)
    assert (found := loaded(tmp_path).found).life == 5 and found.position == (1, 7)
    assert len(list(tmp_path.glob("*/*"))) == found.shards


def test_one_that_could_not_be_restored_is_not_offered(tmp_path, caplog):
    keep(tmp_path, 7)
    checks = mock.Mock(**{"check_loadable.side_effect": InputError("it is torn")})
    assert loaded(tmp_path, checks=checks).found is None
    assert "it is torn" in caplog.text


def test_its_folders_are_synced_once_the_last_shard_has_its_name(tmp_path, monkeypatch):
    named = {}

    def fsync(descriptor):
        named[os.fstat(descriptor).st_ino] = set(tmp_path.rglob("*.stash"))

    monkeypatch.setattr(os, "fsync", fsync)
    keep(tmp_path / "new", 5)
    shards = set(tmp_path.rglob("*.stash"))
    for folder in min(shards).parents[:3]:
        assert named[folder.stat().st_ino] == shards


def test_writers_with_no_locks_never_share_a_file(tmp_path, monkeypatch):
    def no_locks(*_):
        raise OSError(errno.ENOSYS, "Function not implemented")

    synced, both_have_written = [], threading.Barrier(2, timeout=20)

    def fsync(descriptor):
        if stat.S_ISREG((status := os.fstat(descriptor)).st_mode):
            synced.append(status.st_ino)
            both_have_written.wait()

    async def make(_):
        return b"a shard" * 10**5

    async def together():
        state = Stashed((1, 7), (1, 7), 1)
        return await asyncio.gather(
            *(stash(tmp_path, it).keep(state, False, make) for it in (0, 1))
        )

    monkeypatch.setattr(fcntl, "flock", no_locks)
    monkeypatch.setattr(os, "fsync", fsync)
    assert asyncio.run(together()) == [True, True] and len(set(synced)) == 2
    assert loaded(tmp_path).shards == [b"a shard" * 10**5]
    assert [path.suffix for path in tmp_path.glob("*/*")] == [".stash"]
