"""Disks that Garage wrote for earlier releases are moved, and may be struck at any point."""

import contextlib
import hashlib
import itertools
import os
import random
import shutil
import threading

import pytest
from msgspec.structs import replace
from xxhash import xxh3_128_hexdigest

from cotune.cluster import create_cluster, find_cluster
from cotune.cluster.store.disk import Disk
from cotune.cluster.store.garage_disk import Catalog, GarageDisk, Row, recipes
from cotune.core.entries import Shard
from cotune.storage.checkpoints import StoreError
from cotune.storage.checkpoints.failures import Final
from cotune.storage.checkpoints.nodes.messages import Priority, Put
from tests.cluster.store.helping import MB, in_process, store_of, synchronous, until
from tests.released.commands import unpack

PACKS = ["format-1", "format-2", "release-0.3.0", "release-0.4.0"]


def disks_of(cluster):
    return [cluster.disk(node) for node in cluster.nodes_of("store")]


def in_new_files(disks):
    files = (path for disk in disks for path in disk.glob("data/job-*/*"))
    whole = (it for it in files if it.name.endswith(xxh3_128_hexdigest(it.read_bytes())))
    return {(path.parent.name, path.name.split("~")[0].replace("+", "/")) for path in whole}


def recoverable(disks):
    olds, found = list(map(GarageDisk, disks)), in_new_files(disks)
    for recipe in recipes([old.catalog() for old in olds])[0]:
        if all(any(old.block(name) for old in olds) for name in recipe.blocks):
            found.add((recipe.object.bucket, recipe.object.key))
    return found


async def migrate(cluster):
    async with in_process(cluster) as nodes:
        await until(lambda: all(node._describe().healed for node in nodes.values()))
    assert not [path for disk in disks_of(cluster) for path in disk.glob("data/??/*")]
    assert not [path for disk in disks_of(cluster) for path in disk.glob("metadata*")]


@pytest.mark.parametrize("pack", PACKS)
@synchronous
async def test_at_every_step_any_two_disks_hold_everything(tmp_path, monkeypatch, pack):
    unpack(f"{pack}.tar.xz", tmp_path)
    disks = disks_of(cluster := find_cluster(tmp_path / "cluster"))
    everything, lock, prefixes = recoverable(disks), threading.Lock(), []

    def then_look(change):
        def changed(*arguments, **named):
            with lock:
                change(*arguments, **named)
                pairs = itertools.combinations(disks, 2)
                prefixes.append(all(recoverable(pair) >= everything for pair in pairs))
                if len(prefixes) == 3 * len(everything) and not (tmp_path / "midway").exists():
                    skipped = shutil.ignore_patterns("controller-*", "incoming", ".*")
                    shutil.copytree(cluster.folder, tmp_path / "midway", ignore=skipped)

        return changed

    with monkeypatch.context() as patch:
        for name in ("replace", "rename", "unlink", "rmdir"):
            patch.setattr(os, name, then_look(getattr(os, name)))
        await migrate(cluster)
    assert len(prefixes) > 3 * len(everything) > 10 and all(prefixes)
    assert all(in_new_files(pair) == everything for pair in itertools.combinations(disks, 2))

    disks = disks_of(cluster := find_cluster(tmp_path / "midway"))
    shutil.rmtree(disks[PACKS.index(pack) % 3])
    await migrate(cluster)
    assert all(in_new_files(pair) == everything for pair in itertools.combinations(disks, 2))


class Old:
    """Garage's block files, and made-up rows."""

    def __init__(self, cluster, monkeypatch):
        self.cluster, self.disks = cluster, disks_of(cluster)
        self.catalogs = [Catalog() for _ in self.disks]
        for disk in self.disks:
            (disk / "metadata").mkdir(parents=True)
        by_disk = dict(zip(self.disks, self.catalogs, strict=True))
        monkeypatch.setattr(GarageDisk, "catalog", lambda old: by_disk[old._root])

    def save(self, step, blocks, rows_on=(0, 1, 2), blocks_on=None, job="job"):
        digest = xxh3_128_hexdigest(data := b"".join(blocks))
        names = tuple(hashlib.blake2b(block).digest()[:32] for block in blocks)
        shard = Shard(f"checkpoints-v1/1/{step}/{digest}", len(data), digest)
        for number in rows_on:
            self.catalogs[number].buckets[job.encode()] = self.cluster.store_name(job)
            row = Row(job.encode(), shard.key, step, b"%d" % step, len(data), None, names[0])
            self.catalogs[number].rows.append(row)
            self.catalogs[number].versions[row.version] = names
        for place, (name, block) in enumerate(zip(names, blocks, strict=True)):
            for number in blocks_on[place] if blocks_on else range(3):
                path = GarageDisk(self.disks[number])._path(name)
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(block)
        return shard, data


@pytest.fixture
def old(tmp_path, monkeypatch):
    return Old(create_cluster(tmp_path), monkeypatch)


@synchronous
async def test_an_object_is_put_together_from_what_each_node_has(old):
    blocks = [os.urandom(size) for size in (8_000_000, 8_000_000, 5)]
    spread, data = old.save(1, blocks, (0, 1), [(0, 1), (1, 2), (0, 2)])
    first, *rest = old.catalogs[0].versions[b"1"]
    old.catalogs[0].versions[b"1"] = (first, bytes(32), rest[1])
    GarageDisk(old.disks[1])._path(first).write_bytes(b"")
    old.save(2, [b"deleted"])
    for catalog in old.catalogs[:2]:
        catalog.rows[-1] = replace(catalog.rows[-1], time=3, size=None)
    await migrate(old.cluster)
    async with in_process(old.cluster):
        assert (await store_of(old.cluster).contents()).keys == (spread.key,)
        assert await store_of(old.cluster).get(spread) == data


@synchronous
async def test_no_block_goes_while_a_node_that_may_know_of_another_use_is_away(old):
    known = old.save(1, [b"frozen", b"first"])
    unknown = old.save(2, [b"frozen", b"second"], rows_on=[2], blocks_on=[(0, 1)] * 2)
    shutil.rmtree(old.disks[2] / "data")
    async with in_process(old.cluster, [0, 1]) as nodes:
        await until(
            lambda: all(
                "yet to hear from store:2" in it._describe().detail for it in nodes.values()
            )
        )
        assert await store_of(old.cluster).get(known[0]) == known[1]
        with pytest.raises(StoreError, match="still moving"):
            await store_of(old.cluster, patience=0).contents()
    await migrate(old.cluster)
    async with in_process(old.cluster):
        assert await store_of(old.cluster).get(unknown[0]) == unknown[1]


@synchronous
async def test_a_disk_with_room_for_two_objects_moves_twenty(old, monkeypatch):
    def spare(disk):
        used = 0
        for folder, _, names in os.walk(disk.data):
            used += 1000 * len(names) * ("incoming" not in folder)
        return 10**9 if used < 22_000 else 0

    for step in range(20):
        old.save(step, [os.urandom(1000)])
    monkeypatch.setattr(Disk, "spare_bytes", property(spare))
    await migrate(old.cluster)
    assert len(in_new_files(old.disks[1:])) == 20


@synchronous
async def test_the_old_files_stay_if_an_object_cannot_be_read(old):
    lost, _ = old.save(1, [b"there", b"gone"], blocks_on=[(0, 1, 2), ()])
    whole, data = old.save(2, [b"whole"])
    async with in_process(old.cluster) as nodes:
        await until(lambda: all(lost.key in it._describe().detail for it in nodes.values()))
        assert (await store_of(old.cluster).contents()).keys == (whole.key,)
        assert await store_of(old.cluster).get(whole) == data
    assert all(
        b"there" in {it.read_bytes() for it in disk.glob("data/??/*/*")} for disk in old.disks
    )


def test_no_flipped_bit_of_a_database_raises(tmp_path):
    unpack("release-0.3.0.tar.xz", tmp_path)
    file = next(tmp_path.glob("cluster/nodes/store-0/**/data.mdb"))
    whole, draw, seen = file.read_bytes(), random.Random(0), set()
    for _ in range(1000):
        data = bytearray(whole)
        data[draw.randrange(len(data))] ^= 1 << draw.randrange(8)
        file.write_bytes(data)
        recipes([catalog := GarageDisk(file.parents[2]).catalog()])
        seen.add(catalog.is_readable)
    assert seen == {True, False}


def limit_room(monkeypatch, most_bytes):
    """A file with several names counts once, as on a real disk."""

    def spare(disk):
        sizes = {}
        for folder, _, names in os.walk(disk.data):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    facts = os.stat(os.path.join(folder, name))
                    sizes[facts.st_ino] = facts.st_size
        return most_bytes[int(disk.root.parent.name[-1])] - sum(sizes.values())

    monkeypatch.setattr(Disk, "spare_bytes", property(spare))


def files_on(disk):
    return len({path.stat().st_ino for path in disk.glob("data/job-*/*")})


@pytest.mark.parametrize("written_out", [0, 5])
@synchronous
async def test_forks_take_no_more_room_than_they_did(old, monkeypatch, written_out):
    """Even if 0.5.0 has filled the disks with some; and on a disk that replaces a lost one."""
    block, jobs = os.urandom(3 * MB), [f"fork-{n}" for n in range(12)]
    (shard, _), *_ = [old.save(1, [block], job=job) for job in jobs]
    for recipe, disk in itertools.product(recipes(old.catalogs)[0][:written_out], old.disks):
        (path := Disk(disk)._path(recipe.object)).parent.mkdir()
        path.write_bytes(block)
    limit_room(monkeypatch, room := [19 * MB] * 3)
    await migrate(old.cluster)
    assert list(map(files_on, old.disks)) == [1, 1, 1]

    shutil.rmtree(old.disks[0])
    room[:] = [100 * MB] * 3
    async with in_process(old.cluster) as nodes:
        await until(lambda: len(nodes[0]._disk.held) == len(jobs))
        for job in jobs:
            assert await store_of(old.cluster, job).get(shard) == block
        moved = recipes(old.catalogs)[0][0].object
        with pytest.raises(Final):  # Or knowing a hash would give it another job's bytes.
            nodes[0]._check(f"job:{jobs[0]}", Put(0, moved, Priority.UPLOAD))
    assert files_on(old.disks[0]) == 1


@synchronous
async def test_a_move_that_would_not_fit_is_refused_until_it_does(old, monkeypatch):
    def files():
        paths = (path for disk in old.disks for path in disk.glob("data/*/**/*"))
        return {path for path in paths if path.name != "probe"}

    frozen = os.urandom(3 * MB)
    saved, before = [old.save(step, [frozen, b"%d" % step]) for step in range(8)], files()
    limit_room(monkeypatch, room := [100 * MB, 16 * MB, 16 * MB])
    async with in_process(old.cluster) as nodes:

        def all_say(words):
            reports = [node._describe() for node in nodes.values()]
            return all(it.state == "failing" and words in it.detail for it in reports)

        await until(lambda: all_say("12 MiB on store:1, 12 MiB on store:2"))
        with pytest.raises(StoreError):  # Going back would lose it.
            await store_of(old.cluster, patience=0).put(1, 99, b"new")
        assert files() == before
        room[1] = 40 * MB
        await until(lambda: not any(node._migration.detail for node in nodes.values()))
        for shard, data in saved:
            assert await store_of(old.cluster).get(shard) == data
