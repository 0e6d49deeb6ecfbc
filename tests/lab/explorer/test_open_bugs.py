"""Each of these has a line in the README."""

import pytest

from cotune.history.events import Regrouped
from rigs.explorer.model import StreamingModel
from tests.lab.explorer.test_stories import calm, cut_off, finish, no_trials  # noqa: F401
from tests.lab.explorer.test_ways_out import given_up, unsaved


def fails(reason):
    """Only by `pytest.fail`, so that a breach of any promise still counts."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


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


@fails("nothing vets a newcomer's rounding, and weights that differ fail the job unsaved")
def test_a_replacement_that_rounds_differently_costs_the_others_no_step(monkeypatch):
    class Unlike(StreamingModel):
        async def apply(self, commit):
            self.state.weights ^= any(self is it.model for it in world.workers[4:5])
            return await super().apply(commit)

    monkeypatch.setattr("rigs.explorer.world.StreamingModel", Unlike)
    world = unsaved(steps=60)
    world.restarts_failed = True
    world.at(3, world.kill, 3, 1)
    assert world.run()
    if lost := given_up(world):
        assert lost[0].cause == "unsound"
        pytest.fail("the job failed unsaved")
