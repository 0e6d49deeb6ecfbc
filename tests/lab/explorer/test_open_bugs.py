"""Each of these has a line in docs/known-issues.md."""

import pytest

from cotune.history.events import Regrouped
from tests.lab.explorer.test_losses import pre_empt_all
from tests.lab.explorer.test_stories import calm, cut_off, finish, no_trials  # noqa: F401
from tests.lab.explorer.test_ways_out import given_up, unsaved


def fails(reason):
    """Only by `pytest.fail`, so that a breach of any promise still counts."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


@fails("a pod with no unsaved step stashes nothing, so the other's stash is of no use")
def test_a_signal_costs_no_step_when_only_one_pod_has_an_unsaved_one(monkeypatch):
    world = unsaved(monkeypatch)
    world.at(0.15, world.network.cut, blocks := world.between({0, 1}, {2, 3}))
    pre_empt_all(world, 1.15)
    world.at(40, world.network.heal, blocks)
    finish(world)
    if lost := given_up(world):
        assert [each.last for each in lost] == [1]
        pytest.fail("the first step was done again")


@fails("a flood that lets nothing through for so long looks like a partition")
def test_a_flood_that_holds_everything_up_for_ten_seconds_costs_no_worker():
    world = calm(steps=100)
    for blocks in world.between({0, 1}, {2, 3}), world.between({2, 3}, {0, 1}):
        world.at(5, world.network.cut, blocks)
        world.at(15, world.network.heal, blocks)
    finish(world)
    if any(each.absent for each in world.of(Regrouped)):
        pytest.fail("live workers were dropped")


@fails("no outage is long enough to be noticed")
def test_a_worker_whose_link_is_down_for_most_of_each_second_is_set_aside():
    world = calm(steps=200)
    for second in range(3, 90):
        cut_off(world, 3, second, 0.8)
    finish(world)
    if not world.of(Regrouped):
        pytest.fail("it slowed its job throughout")


@fails("a spare that holds nothing takes the silent worker's rank")
def test_a_pod_that_is_cut_off_beside_a_spare_process_costs_no_step(monkeypatch):
    world = unsaved(monkeypatch)
    world.pods = [0, 0, 1]
    world.at(2, world.start, 2)
    cut_off(world, 2, 5, 9)
    finish(world)
    if given_up(world):
        pytest.fail("the job went back")
