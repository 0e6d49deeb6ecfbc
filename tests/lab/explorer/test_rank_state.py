"""A rank's `state` has every step, or the whole job goes back. `finish` checks that."""

import re
from pathlib import Path

import pytest

from cotune.core.entries import GivenUp
from cotune.history.events import GenerationEntered, RoundApplied
from cotune.worker.context import Context
from rigs.explorer.network import CONTROLLER, STORE
from rigs.explorer.rank_state import StatefulModel, judge_rank_state
from rigs.explorer.schedule import Faults, explore
from tests.lab.explorer.test_stories import cut_off, entered, finish, no_trials  # noqa: F401
from tests.lab.explorer.test_ways_out import given_up, kill_all, pause, unsaved, when


def stateful(monkeypatch=None, **options):
    world = unsaved(monkeypatch, **{"steps": 60} | options)
    world.has_rank_state = True
    return world


def assert_each_step_once(world):
    finish(world)
    assert len(world.of(RoundApplied)) == world.steps * len(world.pods) and not given_up(world)


@pytest.mark.parametrize("rank", [0, 3])
@pytest.mark.parametrize("checkpoint_every", [4, 600])
def test_a_kill_sends_all_back_to_the_checkpoint_or_the_start(caplog, rank, checkpoint_every):
    world, before = stateful(), []
    world.checkpoint_every = checkpoint_every
    world.at(7, lambda: before.append(world.saved_step))
    world.at(7, world.kill, rank, 3)
    finish(world)
    (saved,) = before
    last = max(it.stamp.step for it in world.of(RoundApplied) if it.stamp.generation == 1)
    assert entered(world) == [0, saved] and (saved > 0) == (checkpoint_every == 4)
    assert given_up(world) == [GivenUp(last, "rank-state")]
    assert re.search(rf"without the `state` of ranks \[.*{rank}", caplog.text)
    assert f"steps {saved + 1} to {last} are given up" in caplog.text and "shared=" in caplog.text


@pytest.mark.parametrize("rank", [0, 3])
def test_a_rank_that_is_only_paused_is_waited_for(rank):
    world = stateful()
    world.at(5, lambda: pause(world, world.ranks[rank], 40))
    assert_each_step_once(world)


@pytest.mark.parametrize("away", [None, STORE, CONTROLLER])
@pytest.mark.parametrize("ranks", [[0], [3], [0, 1, 2, 3]])
@pytest.mark.parametrize("seed", range(4))
def test_a_signal_costs_no_step(seed, ranks, away):
    world = stateful(seed=seed)
    world.network.latency = 0.05
    if away:
        cut_off(world, away, 3, 30)
    for rank in ranks:
        world.at(5 + world.random.random(), lambda rank=rank: world.ranks[rank].pre_empt())
    assert_each_step_once(world)


@pytest.mark.parametrize("cut_s", [4, 7, 12, 30])
def test_nor_if_a_rank_is_cut_off_from_the_save(cut_s):
    world = stateful()
    cut_off(world, 3, 4, cut_s)
    world.at(5, Faults(world).pre_empt_all)
    assert_each_step_once(world)


def test_nor_if_the_relaunch_then_dies_before_its_first_step():
    world = stateful()
    cut_off(world, 3, 5, 30)
    world.at(5, Faults(world).pre_empt_all)

    def has_reopened():
        return any(each.rank == 3 and each.at > 6 for each in world.of(GenerationEntered))

    when(world, has_reopened, lambda: world.at(0.05, kill_all, world, 1))
    assert_each_step_once(world)
    assert len(world.workers) == 12


def test_a_stash_of_a_path_that_the_job_has_left_is_no_ranks_state():
    world, held = stateful(steps=200), {}
    cut_off(world, STORE, 2, 30)
    world.at(3, Faults(world).pre_empt_all)

    def go_on_elsewhere():
        held.update(world.disks[Path("3")])
        for disk in world.disks.values():
            disk.clear()
        world.at(11, when, world, has_come_to_that_step, replace_beside_it)

    def has_come_to_that_step():
        (step,) = {label.state.position[1] for label in held}
        return all(it.process.alive and it.model.state.step == step for it in world.ranks.values())

    def replace_beside_it():
        world.disks[Path("3")].update(held)
        world.kill(3, 0.2)

    world.at(20, go_on_elsewhere)
    assert world.run() and not judge_rank_state(world)
    assert entered(world)[-2:] == [0, 0] and given_up(world)[-1].cause == "rank-state"


def test_a_step_that_one_pod_applied_alone_is_not_kept(monkeypatch):
    """The other's script has not seen it, and the signal leaves no time to tell it."""
    world = stateful()
    world.pods, world.network.latency, world.values = [0, 1], 0.05, 24_000_000

    def apply(model, commit, apply=StatefulModel.apply):
        if (model.configuration.generation, model.state.step) == (1, 9):
            world.network.cut(blocks := lambda *ends: {*ends} == {0, 1})
            world.at(30, world.network.heal, blocks)
            Faults(world).pre_empt_all()
        return apply(model, commit)

    monkeypatch.setattr(StatefulModel, "apply", apply)
    finish(world)
    assert sorted(it.model.state.step for it in world.workers[:2]) == [9, 10]
    assert entered(world) == [0, 0] and given_up(world)[0].cause == "rank-state"


def test_no_schedule_leaves_a_rank_without_its_state():
    outcomes = [explore(seed, has_rank_state=True) for seed in range(60)]
    assert [outcome[:2] for outcome in outcomes if outcome.breaches] == []
    assert sum(outcome.seen["given up: rank-state"] for outcome in outcomes) >= 10


def test_a_build_that_trains_on_without_it_is_caught(monkeypatch):
    monkeypatch.setattr(Context, "has_rank_state", False)
    found = str([explore(seed, ["kill"], 4, has_rank_state=True).breaches for seed in range(6)])
    assert "without its own `state`" in found and "lacks some rank's `state`" in found
