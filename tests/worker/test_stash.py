"""The stash's files."""

import asyncio

import pytest

from cotune.core.tickets import Address, StoreAccess, Ticket
from cotune.worker.core.round_messages import Stashed
from cotune.worker.placement import Placement
from cotune.worker.saving.stash import Stash

HERE = Address("127.0.0.1", 1)
STORE = StoreAccess(endpoints=(), bucket="", region="")


def stash(folder, rank=0, key=b"key"):
    ticket = Ticket(job="../a job", key=key, controllers=(HERE,), store=STORE)
    return Stash(
        Placement(ticket=ticket, rank=rank, workers=4, pod=0, lead=HERE, host="", stash=folder)
    )


def keep(folder, step, ranks=(0,)):
    made = []

    async def one(rank):
        async def make(index):
            made.append(index)
            await asyncio.sleep(0.01)
            return f"{step} {index} {rank if index == 5 else ''}".encode()

        assert await stash(folder, rank).keep(Stashed((1, step), (1, step), 6), True, make)

    async def together():
        await asyncio.gather(*map(one, ranks))

    asyncio.run(together())
    return sorted(made)


def loaded(*where):
    asyncio.run((found := stash(*where)).load())
    return found


def test_workers_of_one_machine_write_each_shard_once_and_only_the_newest_stays(tmp_path):
    keep(tmp_path, 7)
    assert keep(tmp_path, 9, ranks=(0, 1, 2)) == [0, 1, 2, 3, 4, 5, 5, 5]
    assert {path.name[:7] for path in tmp_path.glob("*/*")} == {"step-9-"}
    own, other = loaded(tmp_path, 1), loaded(tmp_path, 3)
    assert own.shards == [b"9 0 ", b"9 1 ", b"9 2 ", b"9 3 ", b"9 4 ", b"9 5 1"]
    assert (own.has_own_part, other.has_own_part, other.found) == (True, False, own.found)
    assert loaded(tmp_path, 1, b"another cluster's").found is None


@pytest.mark.parametrize("spoil", [lambda it: it[:-1], lambda it: it[5:], lambda _: b""])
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
