"""Whose copy of the script's `state` a rank goes on with."""

import pytest
import torch

from cotune.core.errors import InputError
from cotune.torch.checkpoint import own_state, snapshots
from cotune.torch.checkpoint.own_state import OWN_EXTRA_BYTES, OwnState
from cotune.worker.trainer import ANY_STEP
from tests.pytorch.test_round_trips import Held


class Rank:
    """After step N, `own` holds its rank and N, and the others N. Rank 0 alone sets `best`.

    A generation ends after step `ends`.
    """

    def __init__(self, rank, step, ends=6):
        self.objects = {name: Held() for name in ("own", "alike", "large", "best")}
        self.rank, self.state, self.step = rank, OwnState(self.objects, rank), 0
        for self.step in range(1, step + 1):
            self.update()
            self.state.follow(self.step)
            if self.step in (1, 2, 4):
                self.state.sample(self.step)
            if self.step == ends:
                self.state.end_generation()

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
        states, self.rest = self.state.choose(tree, parts, self.step)
        for name, state in states.items():
            self.objects[name].load_state_dict(state)
        own, alike, large, best = (held.value for held in self.objects.values())
        return own, alike, int(large[0]), best


def test_a_rank_that_fell_behind_keeps_what_is_its_own_and_catches_up_on_the_rest():
    donor = Rank(1, 9)
    assert Rank(0, 6).load(donor.shared(9), {(9, 1): donor.part()}) == ((0, 6), 9, 9, True)


@pytest.mark.parametrize("left_at", [7, 8])
def test_a_rank_that_applied_steps_which_the_job_dropped_catches_up_too(left_at):
    ahead, donor = Rank(0, left_at, ends=left_at), Rank(1, 20)
    assert ahead.load(donor.shared(20), {(20, 1): donor.part()}) == ((0, left_at), 20, 20, True)


def test_what_a_rank_adds_just_after_a_generation_that_all_ended_alike_stays_its_own():
    late, donor = Rank(0, 7), Rank(1, 20)
    late.objects["alike"].value = "evaluated"
    late.state.end_generation()
    assert late.load(donor.shared(20), {(20, 1): donor.part()})[1] == "evaluated"


def test_a_new_process_takes_its_own_from_an_earlier_checkpoint():
    donor = Rank(1, 9)
    parts = {(9, 1): donor.part(), (6, 0): Rank(0, 6).part()}
    assert Rank(0, 0).load(donor.shared(9), parts) == ((0, 6), 9, 9, True)


def test_its_part_of_the_same_step_outranks_a_backup_and_a_backup_a_donor(caplog):
    donor, backup = Rank(0, 9), snapshots.pack({"own": {"data": {"bookmark": "kept"}}})
    parts = {(9, 0): donor.part(), (ANY_STEP, 1): backup}
    assert (new := Rank(1, 0)).load(donor.shared(9), parts)[0] == (0, 9)
    assert new.rest["own"] == {"data": {"bookmark": "kept", "later": 0, "step": 9}}
    assert "takes another's" in caplog.text
    parts[9, 1] = Rank(1, 9).part()
    assert (new := Rank(1, 0)).load(donor.shared(9), parts) == ((1, 9), 9, 9, False)
    assert new.rest["own"] == {"data": 1}


def test_an_interrupted_rank_takes_the_update_that_it_missed_from_one_that_made_it():
    late, done = Rank(0, 8), Rank(1, 9)
    parts = {(9, 0): late.part(interrupted=True), (9, 1): done.part()}
    own_state.check_alike(parts.values())
    assert Rank(0, 0).load(done.shared(9), parts) == ((0, 8), 9, 9, True)
    assert Rank(1, 0).load(late.shared(9, interrupted=True), parts) == ((1, 9), 9, 8, False)


@pytest.mark.parametrize("how", ["interrupted", "paused", "killed"])
def test_what_a_rank_has_just_added_to_an_object_that_was_alike_is_not_lost(how):
    late, donor = Rank(0, 8 if how == "interrupted" else 6), Rank(1, 9)
    late.objects["alike"].value = "evaluated"
    saved = {"interrupted": {(9, 0): late.part(interrupted=True)}, "killed": {(6, 0): late.part()}}
    parts = {(9, 1): donor.part()} | saved.get(how, {})
    assert (late if how == "paused" else Rank(0, 0)).load(donor.shared(9), parts)[1] == "evaluated"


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


@pytest.mark.xfail(strict=True, reason="a rank's own part must fit in one message")
def test_large_state_that_begins_to_differ_between_two_checks_is_saved_for_each_rank():
    ranks = [Rank(rank, 9) for rank in (0, 1)]
    ranks[1].objects["large"].value += 1
    own_state.check_alike([rank.part() for rank in ranks])


def test_a_new_process_names_each_object_whose_later_changes_died_with_the_old_one(caplog):
    """Rank 0 set `best` only after the checkpoint, at which that was the same on both ranks."""
    donor = Rank(1, 9)
    parts = {(9, 1): donor.part(), (4, 0): Rank(0, 4).part()}
    assert Rank(0, 0).load(donor.shared(9), parts) == ((0, 4), 9, 9, False)
    assert "with its own own of step 4" in caplog.text
    assert "rank 0 takes another's alike, best: any change of its own after step 4" in caplog.text


def test_a_rank_that_lived_and_catches_up_is_told_of_no_loss(caplog):
    donor = Rank(1, 9)
    Rank(0, 6).load(donor.shared(9), {(9, 1): donor.part()})
    assert "takes another's" not in caplog.text
