"""What a failing disk or a careless hand leaves on one node costs at most that node's copy."""

import asyncio
import os
from itertools import permutations
from unittest import mock

import pytest
from msgspec.structs import replace

from cotune.cluster.checked import decode_checked
from cotune.cluster.store import garage_disk
from cotune.cluster.store.disk import Disk
from cotune.cluster.store.garage_disk import Catalog, Row, recipes
from cotune.cluster.store.membership import Membership
from cotune.core.tickets import Address
from cotune.storage.checkpoints.nodes.directory import Member

BUCKET = "job-" + "a" * 32


def test_a_node_starts_beside_stray_files_and_vouches_for_none(tmp_path):
    def path(key, size):
        return tmp_path / "data" / BUCKET / f"{key}~{'1' * 16}~{size}~{'2' * 32}"

    path("folder", 3).mkdir(parents=True)
    path("link", 3).symlink_to(tmp_path / "nothing")
    for key, size in ("sound", 3), ("odd", "3.0"), ("not-text", os.fsdecode(b"\xb3")):
        path(key, size).write_bytes(b"abc")
    (disk := Disk(tmp_path)).load()
    assert [each.key for each in disk.listed(BUCKET, "")] == ["sound"]


def test_a_list_of_members_whose_hash_is_damaged_too_is_not_believed(tmp_path):
    members = tuple(Member(n, Address("127.0.0.1", 1000 + n), 0) for n in range(3))
    Membership(path := tmp_path / "members.json", members, 0)
    removed = path.read_text().replace("1002],0,0", "1002],0,2", 1)
    assert removed != path.read_text()
    path.write_text(removed.replace("check", "bheck"))
    assert Membership(path, members, 0).members == members


@pytest.mark.parametrize("damaged", [b"a recorc", b"a recore", b"b record", b"a rec\0rd"])
def test_two_of_garages_disks_outvote_a_damaged_record(damaged):
    sound = Row(b"id", "records/1", 1, b"version", 8, b"a record")
    for rows in permutations([sound, sound, replace(sound, inline=damaged)]):
        [recipe], _, _ = recipes([Catalog({b"id": BUCKET}, [row]) for row in rows])
        assert recipe.ways[0] == (sound.inline,)


def test_a_bucket_is_moved_though_one_of_garages_disks_has_its_name_damaged():
    row = Row(b"id", "records/1", 1, b"version", 8, b"a record")
    catalogs = [Catalog({b"id": name}, [row]) for name in ("job-\0", BUCKET, BUCKET)]
    [recipe], _, strange = recipes(catalogs)
    assert (recipe.object.bucket, strange) == (BUCKET, 0)


def test_damage_that_reads_as_deep_nesting_stops_no_node(tmp_path):
    assert decode_checked(b"[" * 100_000, list) is None
    (folder := tmp_path / "metadata" / "db.lmdb").mkdir(parents=True)
    (folder / "data.mdb").touch()
    with mock.patch.object(garage_disk, "_Trees") as trees:
        trees().items.return_value = [(b"key", b"\x91" * 100_000)]
        assert not garage_disk.GarageDisk(tmp_path).catalog().is_readable


def test_a_deleted_jobs_folder_goes_without_a_restart_unless_it_has_just_changed(tmp_path):
    (disk := Disk(tmp_path)).load()
    empty, fresh, used = folders = [disk.data / f"job-{each * 32}" for each in "abc"]
    for folder in folders:
        folder.mkdir()
    (used / "object").touch()
    for folder in empty, used:
        os.utime(folder, (0, 0))
    asyncio.run(disk.remove_empty_folders())
    assert sorted(disk.data.glob("job-*")) == [fresh, used]
