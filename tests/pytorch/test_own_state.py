"""Whose copy of the script's `state` a rank goes on with."""

import pytest
import torch

from cotune.core.errors import InputError
from cotune.torch.checkpoint import own_state, snapshots
from cotune.torch.checkpoint.own_state import OWN_EXTRA_BYTES, OwnState
from cotune.worker.trainer import ANY_STEP
from tests.pytorch.test_round_trips import Held


class Rank:
    """After step N, `own` holds its rank and N, and the others N. Rank 0 alone sets `best`."""

    def __init__(self, rank, step):
        self.objects = {name: Held() for name in ("own", "alike", "large", "best")}
        self.rank, self.state, self.step = rank, OwnState(self.objects, rank, workers=2), step
        self.update()

    def update(self):
        large = torch.full([OWN_EXTRA_BYTES], self.step)
        values = (self.rank, self.step), self.step, large, self.rank == 0 and self.step > 4
        for held, value in zip(self.objects.values(), values, strict=True):
            held.value = value

    def part(self, **facts):
        facts["own"] = {"data": self.rank}
        return snapshots.pack(facts | self.state.saved(OWN_EXTRA_BYTES))

    def shared(self, step, interrupted=False):
        parts = {name: held.state_dict() for name, held in self.objects.items()}
        facts = {"digests": self.state.digests(), "interrupted": interrupted}
        return {"progress": {"step": step}, "parts": parts, **facts}

    def load(self, tree, parts):
        states, self.rest = self.state.choose(tree, parts)
        for name, state in states.items():
            self.objects[name].load_state_dict(state)
        own, alike, large, best = (held.value for held in self.objects.values())
        return own, alike, int(large[0]), best


def part_of_0_4_0(rank, step, **facts):
    """It has the hashes of some steps, and those around step 6, where a generation ended."""
    hashes = {at: Rank(rank, at).state.digests() for at in range(1, step + 1)}
    part = snapshots.unpack([Rank(rank, step).part(**facts)])[0]
    del part["workers"]
    part["samples"] = {at: {rank: its} for at, its in hashes.items() if at in (1, 2, 4)}
    part["trail"] = {name: [its[name] for its in hashes.values()][2:] for name in part["copies"]}
    return snapshots.pack(part)


def test_each_rank_gets_its_own_objects():
    parts = {(9, rank): Rank(rank, 9).part() for rank in (0, 1)}
    loaded = [Rank(rank, 3).load(Rank(0, 9).shared(9), parts) for rank in (0, 1)]
    assert loaded == [((0, 9), 9, 9, True), ((1, 9), 9, 9, False)]


@pytest.mark.parametrize("left_at", [0, 6, 12])
@pytest.mark.parametrize("has_earlier_part", [False, True])
def test_no_older_copy_and_no_other_ranks_stands_in_for_them(left_at, has_earlier_part):
    other = Rank(1, 9)
    parts = {(9, 1): other.part()} | ({(6, 0): Rank(0, 6).part()} if has_earlier_part else {})
    with pytest.raises(InputError, match="lacks rank 0's own alike, best, own"):
        Rank(0, left_at).load(other.shared(9), parts)


def test_a_rank_that_the_job_did_not_have_begins_with_the_lowest_ranks(caplog):
    parts = {(9, rank): Rank(rank, 9).part() for rank in (0, 1)}
    assert Rank(2, 0).load(Rank(0, 9).shared(9), parts) == ((0, 9), 9, 9, True)
    assert "rank 2 is not in the checkpoint" in caplog.text


def test_its_own_data_outranks_a_backup_and_a_backup_another_ranks():
    def data_in(parts):
        return OwnState({}, 1, workers=2).choose(Rank(0, 9).shared(9), parts)[1]["own"]["data"]

    parts = {(9, 0): Rank(0, 9).part()}
    assert data_in(parts) == 0
    parts[ANY_STEP, 1] = snapshots.pack({"own": {"data": {"bookmark": "kept"}}})
    assert data_in(parts) == {"bookmark": "kept", "later": 0, "step": 9}
    parts[9, 1] = Rank(1, 9).part()
    assert data_in(parts) == 1


def test_a_rank_that_0_4_0_saved_without_keeps_its_own_and_catches_up_on_the_rest(caplog):
    parts = {(9, 1): part_of_0_4_0(1, 9), (6, 0): part_of_0_4_0(0, 6)}
    assert Rank(0, 0).load(Rank(1, 9).shared(9), parts) == ((0, 6), 9, 9, True)
    assert "rank 0 was away when step 9 was saved" in caplog.text


def test_so_does_one_that_0_4_0_interrupted():
    parts = {(9, 0): part_of_0_4_0(0, 8, interrupted=True), (9, 1): part_of_0_4_0(1, 9)}
    own_state.check_alike(parts.values())
    assert Rank(0, 0).load(Rank(1, 9).shared(9), parts) == ((0, 8), 9, 9, True)
    assert Rank(1, 0).load(Rank(0, 8).shared(9, interrupted=True), parts) == ((1, 9), 9, 8, False)


def test_a_rank_that_a_fault_kept_from_settling_takes_the_large_state_of_one_that_settled():
    cut_short, settled = Rank(0, 9), Rank(1, 9)
    cut_short.objects["large"].value += 1
    parts = {(9, 0): cut_short.part(unsettled=True)}
    assert cut_short.load(settled.shared(9), parts) == ((0, 9), 9, 9, True)


def test_large_state_that_differs_for_no_such_reason_is_refused():
    late, done = Rank(0, 8), Rank(1, 9)
    with pytest.raises(InputError, match="'large' differs by rank"):
        own_state.check_alike([late.part(), done.part()])
    stash = snapshots.pack(done.shared(9)), snapshots.bundle(9, {0: late.part()})
    with pytest.raises(InputError, match="'large' differs by rank"):
        own_state.check_loadable(stash, rank=0)


@pytest.mark.xfail(
    strict=True, raises=InputError, reason="a rank's own part must fit in one message"
)
def test_large_state_that_begins_to_differ_between_two_checks_is_saved_for_each_rank():
    ranks = [Rank(rank, 9) for rank in (0, 1)]
    ranks[1].objects["large"].value += 1
    own_state.check_alike([rank.part() for rank in ranks])
