"""No flipped bit in a file that a node reads as it starts can stop it, or mislead it."""

import pytest

from cotune.cluster import create_cluster
from cotune.cluster.copies import LedgerCopies
from cotune.cluster.revoking import Register
from cotune.cluster.store.membership import Membership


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


def test_a_damaged_list_of_members_moves_and_removes_no_store_node(tmp_path):
    members = create_cluster(tmp_path).store_members
    Membership(file := tmp_path / "members.json", members, 0)
    assert after_each_flip(file, lambda: Membership(file, members, 0).members) == {members}
