"""A cut should not leave one pod with a step that the others lack."""

from functools import partial
from itertools import product

import pytest

from cotune.history.events import RoundApplied
from tests.lab.explorer.test_losses import pre_empt_all
from tests.lab.explorer.test_stopping import TWO_TRIPS
from tests.lab.explorer.test_stories import finish, no_trials  # noqa: F401
from tests.lab.explorer.test_ways_out import given_up, unsaved, when

WAYS = {"out": [({0, 1}, {2, 3})], "back": [({2, 3}, {0, 1})]}
WAYS["both"] = WAYS["out"] + WAYS["back"]


def cut_and_signal(world, way):
    for ends in WAYS[way]:
        world.network.cut(blocks := world.between(*ends))
        world.at(35, world.network.heal, blocks)
    pre_empt_all(world, 4)


def with_state(monkeypatch, kind, seed=0):
    world = unsaved(monkeypatch if kind == "streamed" else None, steps=12, seed=seed, step_s=1)
    world.has_rank_state, world.values = True, TWO_TRIPS if kind == "two trips" else 8
    return world


@pytest.mark.parametrize("kind", ["one trip", "two trips", "streamed"])
def test_a_signal_in_a_cut_that_came_in_mid_step_costs_a_job_with_state_nothing(monkeypatch, kind):
    for way, slow_rank in product(WAYS, (0, 3)):
        world = with_state(monkeypatch, kind)
        world.long_steps[slow_rank, 8] = 3.5
        strike = partial(world.at, 1.6, cut_and_signal, world, way)
        when(world, lambda world=world: world.front[1] == 8, strike)
        finish(world)
        assert not given_up(world)


@pytest.mark.xfail(strict=True, reason="journal/bugs/pods-can-stash-different-steps.md")
def test_nor_does_one_that_came_just_as_the_first_rank_applied_the_step(monkeypatch):
    for seed in range(10):
        world = with_state(monkeypatch, "one trip", seed)
        world.network.latency = 0.05

        def has_applied(world=world):
            return any(each.stamp.step == 8 for each in world.of(RoundApplied))

        when(world, has_applied, partial(cut_and_signal, world, "both"))
        finish(world)
        assert not given_up(world)
