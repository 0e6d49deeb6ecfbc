"""No flipped bit in a file that a node reads as it starts can stop it, or mislead it."""

import contextlib
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from cotune.cluster import create_cluster
from cotune.cluster.copies import LedgerCopies
from cotune.cluster.layout import keep_layout, kept_layout
from cotune.cluster.revoking import Register
from cotune.storage.ledger.members import LedgerDamaged
from cotune.storage.ledger.seat import Seat, read_seat
from tests.controller.rig import synchronous


def flipped(content):
    for bit in range(8 * len(content)):
        yield (int.from_bytes(content) ^ 1 << bit).to_bytes(len(content))


def after_each_flip(path, read, length=None):
    whole, results = path.read_bytes(), set()
    for start in flipped(whole[:length]):
        path.write_bytes(start + whole[len(start) :])
        results.add(read())
    return results


def test_a_damaged_seal_makes_no_old_copy_the_freshest(tmp_path):
    LedgerCopies(tmp_path).seal(tmp_path / "0", epoch=12)
    epochs = after_each_flip(tmp_path / "0" / "seal", lambda: LedgerCopies(tmp_path).promised)
    assert epochs - {12} == {0}


@pytest.mark.parametrize(("epoch", "may_be_behind"), [(7, False), (1_790_000_000, True)])
def test_a_restore_by_an_earlier_release_is_known_by_its_epoch(tmp_path, epoch, may_be_behind):
    (tmp_path / "0").mkdir()
    (tmp_path / "0" / "seal").write_text(f'{{"format":1,"epoch":{epoch},"blank":false}}')
    copies = LedgerCopies(tmp_path)
    assert copies.may_be_behind == may_be_behind
    copies.seal(copies.draft(), epoch + 1)
    assert not copies.may_be_behind


@pytest.mark.parametrize("name", ["revoked.json", "revoked.reserve"])
def test_a_damaged_list_revokes_no_other_job(tmp_path, name):
    cluster = create_cluster(tmp_path)
    register = Register(cluster, node := cluster.nodes[0])
    register._reserve.clear()
    (register.save if name == "revoked.json" else register._reserve.append)(frozenset(["run-1"]))
    assert Register(cluster, node).jobs == {"run-1"}
    found = after_each_flip(cluster.disk(node) / name, lambda: Register(cluster, node).jobs, 80)
    assert frozenset().union(*found) <= {"run-1"}


def test_a_damaged_layout_is_neither_used_nor_lent(tmp_path):
    layout = b"G010lh" + msgspec.msgpack.encode({"versions": [{"version": 1, "nodes": ["a"]}]})

    keep_layout(copy := tmp_path / "layout", layout)
    assert kept_layout(copy) == layout
    assert after_each_flip(copy, lambda: kept_layout(copy)) == {b""}


@synchronous
async def test_a_seat_that_no_replica_could_take_counts_as_damage():
    for value in flipped(msgspec.json.encode(Seat(1, 2, "0a", 10))):
        members = Mock(range=AsyncMock(return_value=Mock(kvs=[Mock(value=value)])))
        with contextlib.suppress(LedgerDamaged):
            assert msgspec.json.encode(await read_seat(members)) == value
