"""Faults after which a job loses steps, a save or its place, though it need not."""

import asyncio

import pytest

from cotune.history.events import CheckpointAcknowledged, GenerationAsked
from cotune.worker.membership.standby import FIRST_STEP_S
from rigs.explorer.model import StreamingModel
from rigs.explorer.schedule import Faults
from tests.lab.explorer.test_differing_weights import BAD_STEP, ONE_TRIP, spoiled
from tests.lab.explorer.test_mirrors import mirroring  # noqa: F401
from tests.lab.explorer.test_open_bugs import fails
from tests.lab.explorer.test_rank_backups import Splitting, last_step_before
from tests.lab.explorer.test_stories import calm, entered, finish, no_trials  # noqa: F401
from tests.lab.explorer.test_ways_out import last_step, pause, unsaved


@fails("only heirs know the pods of absent ranks")
def test_a_job_keeps_its_pods_though_its_lead_and_all_heirs_are_lost_while_a_pod_is_away():
    world = unsaved(steps=60)
    world.pods = [0] * 20 + [1] * 2
    for rank in 20, 21:
        world.at(3, world.kill, rank, 20)
    for rank in range(16):
        world.at(6, world.kill, rank, 0)
    finish(world)
    if any(len(it.spec.pod_sizes) < 2 for it in world.of(GenerationAsked)):
        pytest.fail("it seemed to lie in one pod, and so to use no link")


@fails("weights are compared to the bit, and no rank's are chosen")
def test_one_rank_that_rounds_otherwise_costs_no_earlier_step(monkeypatch):
    world = spoiled(monkeypatch, ONE_TRIP, 3)
    assert world.run()
    if any(step < BAD_STEP - 1 for step in entered(world)[1:]):
        pytest.fail(f"three ranks agreed, but the job went back: {entered(world)}")


@pytest.mark.parametrize("workers", [32, pytest.param(34, marks=fails("32 doors are on file"))])
def test_a_relaunch_awaits_a_paused_holder_in_a_wide_job(workers):
    world = unsaved(steps=16, step_s=2)
    world.pods = [0] * workers
    holder, held = workers - 1, []

    def start_anew():
        held.append(last_step(world))
        old = world.ranks[holder]
        for rank in range(holder):
            world.kill(rank, 1.5)
        world.restart(old, 1.5)
        pause(world, old, 15)

    world.at(27, start_anew)
    assert world.run()
    if min(entered(world)[1:]) < held[0] - 1:
        pytest.fail(f"it held step {held[0]}, but the job resumed after {entered(world)[1:]}")


@pytest.mark.parametrize(
    "load_s", [20, pytest.param(FIRST_STEP_S + 30, marks=fails("the first stands by for 120 s"))]
)
def test_a_job_trains_on_though_a_second_launch_is_slow_to_fail(monkeypatch, load_s):
    async def restore(model, fetch, shards, restore=StreamingModel.restore):
        if any(it.model is model and it.launch for it in world.workers):
            await asyncio.sleep(load_s)
            model.cannot_load = True
        return await restore(model, fetch, shards)

    monkeypatch.setattr(StreamingModel, "restore", restore)
    world = unsaved()
    world.at(3, Faults(world).relaunch)
    world.run()
    assert all(it.error for it in world.workers if it.launch)
    if last_step(world) < world.steps:
        pytest.fail(f"no launch trains on from step {last_step(world)}")


@fails("a save waits for only half of the grace")
def test_a_signals_save_has_the_step_of_a_pod_that_is_slow_to_catch_up(mirroring):  # noqa: F811
    world = mirroring([0, 0, 1, 1])
    world.at(4, world.evaluations.update, {3: 20})
    world.at(5, Faults(world).pre_empt_all)
    finish(world)
    saved = world.of(CheckpointAcknowledged)[0].step
    if behind := [it.rank for it in world.workers[:4] if it.model.applied[1] < saved]:
        pytest.fail(f"the save has no random state of that step for ranks {behind}")


@pytest.mark.parametrize(
    "regroups", [False, pytest.param(True, marks=fails("parts cross within one generation"))]
)
def test_a_periodic_save_is_kept_though_its_parts_are_slow_to_cross(monkeypatch, regroups):
    monkeypatch.setattr("rigs.explorer.world.StreamingModel", Splitting)
    monkeypatch.setattr("rigs.explorer.exchange.WAITING_S", 8)
    world = calm(steps=10_000, checkpoint_every=2)
    if regroups:
        world.at(5, world.kill, 1, 1)
    world.run(deadline=30)
    if (first := world.of(CheckpointAcknowledged)[0].step) > last_step_before(world, 5):
        pytest.fail(f"the save that was under way was lost, and the first is of step {first}")
