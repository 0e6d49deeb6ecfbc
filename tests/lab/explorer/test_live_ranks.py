"""A rank that is alive and in touch takes its generation's last step, and gives its own part."""

import asyncio

import pytest

from cotune.core.configuration import Setting
from cotune.history.events import CheckpointAcknowledged, Regrouped, RoundApplied
from cotune.worker.placement import GRACE_S
from rigs.explorer import cluster
from rigs.explorer.model import Model
from rigs.explorer.schedule import Faults, judge
from rigs.explorer.world import World
from rigs.toy import Toy
from tests.lab.explorer.test_mirrors import mirroring, steps_of  # noqa: F401
from tests.lab.explorer.test_rank_backups import Splitting
from tests.lab.explorer.test_stories import calm, cut_off, finish, no_trials  # noqa: F401


def leave(worker):
    worker._notice.give(can_wait=True)


@pytest.mark.parametrize("signalled", [range(4), [0], [3]], ids=str)
def test_a_signal_waits_for_a_pod_that_follows_and_is_busy(mirroring, signalled):  # noqa: F811
    world = mirroring([0, 0, 1, 1])
    world.at(4, world.evaluations.update, {3: 8})
    for rank in signalled:
        world.at(5, lambda rank=rank: world.ranks[rank].pre_empt(stays=True))
    finish(world)
    assert steps_of(world, 2) == steps_of(world, 3) == [*range(1, 121)]


def test_one_that_stays_busy_leaves_half_of_the_grace_for_the_save(mirroring):  # noqa: F811
    world = mirroring([0, 0, 1, 1])
    world.at(4, world.evaluations.update, {3: 80})
    world.at(5, Faults(world).pre_empt_all)
    finish(world)
    first = world.of(CheckpointAcknowledged)[0]
    assert first.step == world.workers[0].model.applied[1] and first.at < 5 + GRACE_S / 2 + 2


def test_scripts_that_have_left_their_loops_wait_for_it_beyond_the_grace(mirroring):  # noqa: F811
    world = mirroring([0, 0, 1, 1])
    world.at(4, world.evaluations.update, {3: 2 * GRACE_S})
    for rank in 0, 1:
        world.at(5, lambda rank=rank: world.ranks[rank].process.after(0, leave, world.ranks[rank]))
    waits = []
    world.at(5 + GRACE_S, lambda: waits.append(world.ranks[0]._notice.awaits_others()))
    finish(world)
    assert waits == [True] and steps_of(world, 3) == [*range(1, 121)]


def test_a_second_launch_waits_for_it_for_as_long_as_it_takes(mirroring):  # noqa: F811
    world = mirroring([0, 0, 1, 1])
    world.at(4, world.evaluations.update, {3: 50})
    world.at(5, Faults(world).relaunch)
    world.run()
    assert judge(world) == [] and steps_of(world, 3) == [*range(1, 121)]


@pytest.mark.parametrize("slow", [0, 1])
def test_a_signal_waits_for_a_pod_that_takes_many_usual_steps_over_the_last(monkeypatch, slow):
    def choose(policy, job, risky):
        setting, reason = Setting(32.0, 1, landing="twin"), cluster.Reason("always", "")
        return cluster.Decision(job, setting, policy.grant(), reason)

    async def predictions(model, hints):
        if world.pods[model.rank] == slow and model._step == 6:
            if model.rank % 2:
                world.at(0.5, Faults(world).pre_empt_all)
            await asyncio.sleep(8)
        return await Toy.predictions(model, hints)

    monkeypatch.setattr(cluster.Restless, "_choose", choose)
    monkeypatch.setattr(Model, "predictions", predictions)
    world = World(0, [0, 0, 1, 1], 8, step_s=0.5, checkpoint_every=600)
    world.network.has_twins, world.network.straggle = True, 0
    finish(world)
    assert world.of(Regrouped)[0].cause == "pre-empted"
    assert all(steps_of(world, rank) == [*range(1, 9)] for rank in range(4))


def test_no_save_waits_for_a_step_that_no_rank_has_applied():
    world = calm(steps=8, step_s=10, checkpoint_every=600)
    world.at(25, Faults(world).pre_empt_all)
    finish(world)
    applied_at = min(it.at for it in world.of(RoundApplied) if it.at > 25)
    assert world.of(CheckpointAcknowledged)[0].at < min(applied_at, 25 + GRACE_S / 2)


@pytest.mark.parametrize("cut_s", [0, 4, 4.3, 4.6])
def test_a_rank_that_is_back_only_for_the_end_of_a_save_stashes_its_own_part(monkeypatch, cut_s):
    monkeypatch.setattr("rigs.explorer.world.StreamingModel", Splitting)
    world, disks = calm(checkpoint_every=600), {}
    world.cluster.upload_s = 0.3
    cut_off(world, 3, 3, cut_s)
    world.at(3.01, Faults(world).pre_empt_all)
    monkeypatch.setattr(world, "restart", lambda it, _: disks.setdefault(it.rank, {*it._disk}))
    world.run(40)
    [saved] = world.of(CheckpointAcknowledged)
    assert world.of(Regrouped)[0].absent == (3,) * bool(cut_s)
    assert {rank for rank, labels in disks.items() if labels} == ({3} if cut_s else set())
    assert all(label.state.position[1] == saved.step for label in disks[3])
