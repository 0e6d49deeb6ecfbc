"""Mirrored steps, in which the lead's pod runs ahead of the others."""

from collections import Counter

import pytest

from cotune.core.configuration import Setting
from cotune.history.events import EntrySaved, Regrouped, RoundApplied, StepMeasured
from cotune.worker.core import mirror
from rigs.explorer import broken, cluster
from rigs.explorer.network import CONTROLLER
from rigs.explorer.schedule import Faults, explore, judge
from rigs.explorer.world import World


@pytest.fixture
def mirroring(monkeypatch):
    """Makes a job that always mirrors, and whose last pod is slower and so far behind."""

    def choose(policy, job, risky):
        setting = Setting(32.0, 1, landing="mirror")
        return cluster.Decision(job, setting, policy.grant(), cluster.Reason("always", ""))

    def make(pods, steps=120):
        world = World(0, pods, steps, step_s=0.03, checkpoint_every=600)
        world.mirrors, world.network.straggle, world.network.latency = True, 0, 0.01
        world.slowness = {rank: 1.3 for rank, pod in enumerate(pods) if pod == pods[-1]}
        return world

    monkeypatch.setattr(cluster.Restless, "_choose", choose)
    return make


def steps_of(world, rank):
    return [it.stamp.step for it in world.of(RoundApplied) if it.rank == rank]


def lag_at(world, moment):
    done = {it.rank: it.stamp.step for it in world.of(RoundApplied) if it.at < moment}
    return done[0] - done[len(world.pods) - 1]


def test_no_schedule_breaks_a_promise_or_hangs():
    outcomes = [explore(seed, mirrors=True) for seed in (*range(16), 71, 123, 152)]
    outcomes += [explore(seed, mirrors=True, has_rank_state=True) for seed in range(4)]
    assert [it[:2] for it in outcomes if it.breaches] == []
    seen = sum((outcome.seen for outcome in outcomes), Counter())
    assert seen["attempts: with the lead's sum"] and seen["generations: mirroring ended"]


@pytest.mark.parametrize(("build", "kind", "faults"), broken.MIRRORED_BUILDS)
def test_a_broken_build_is_caught(build, kind, faults):
    def breaches(seed):
        return explore(seed, faults, workers=4, deadline=150, mirrors=True).breaches

    with build():
        seed = next(n for n in range(200) if any(it.startswith(kind) for it in breaches(n)))
    assert breaches(seed) == []


@pytest.mark.parametrize("pods", [[0, 1], [0, 0, 1, 1]])
def test_the_loss_of_the_leads_pod_costs_no_step(mirroring, pods):
    world = mirroring(pods)
    for rank in range(len(pods) // 2):
        world.at(5, world.kill, rank, 40)
    assert world.run() and judge(world) == [] and lag_at(world, 5) > 1
    assert steps_of(world, len(pods) - 1) == [*range(1, 121)]
    began = next(it for it in world.of(RoundApplied) if it.stamp.generation == 2)
    assert began.stamp.step > max(steps_of(world, 0)) and began.at < 20


def test_a_signal_lets_a_pod_that_is_behind_catch_up_with_no_transfer(mirroring):
    def skipped():
        world = mirroring([0, 0, 1, 1])
        world.at(5, Faults(world).pre_empt_all)
        assert world.run() and judge(world) == [] and lag_at(world, 5) > 1
        return {*range(1, 121)} - {*steps_of(world, 3)}

    assert not skipped()
    with broken.followers_halt_at_once():
        assert skipped()


@pytest.mark.parametrize("lost", [1, 3])
def test_a_lost_worker_shrinks_the_lanes(mirroring, lost):
    world = mirroring([0, 0, 1, 1])
    world.at(2, world.kill, lost, 100)
    assert world.run() and judge(world) == []
    assert world.of(Regrouped)[-1].absent == (lost,)
    last = world.ranks[0].model.assignment
    assert last.mirrors and last.places(0) == last.places(2) == tuple(sorted(last.participants))


def test_the_lead_stops_at_the_end_of_its_window(mirroring):
    world = mirroring([0, 1])
    world.at(4, lambda: world.ranks[1].process.pause())
    world.at(7, lambda: world.ranks[1].process.resume())
    assert world.run() and judge(world) == []
    assert mirror.MOST_AHEAD <= lag_at(world, 7) <= mirror.MOST_AHEAD + 1
    assert max(it.measurement.parts.spine_s for it in world.of(StepMeasured)) > 2


def test_no_version_is_saved_until_every_pod_has_run_under_the_one_before(mirroring):
    world = mirroring([0, 1], steps=200)
    world.slowness[1] = 2
    assert world.run() and judge(world) == [] and lag_at(world, 5) > 1
    follower = [it for it in world.of(RoundApplied) if it.rank == 1]
    changes = [it for it in world.of(EntrySaved) if it.entry.kind == "change"]
    assert len(changes) > 3
    for each in changes:
        # It applies the step that it has voted for at once, as the lead's commit is there.
        ran = max(it.stamp.version for it in follower if it.at < each.at + 0.05)
        assert ran == each.entry.configuration.version - 1


@pytest.mark.parametrize("rejects", [False, True])
def test_the_leads_pod_saves_its_steps_after_the_other_has_saved_fewer(mirroring, rejects):
    world = mirroring([0, 0, 1, 1])
    world.slowness = {0: 1.3, 1: 1.3}  # So that the lead has its whole window left at the cut.

    def unheard(*ends):
        return CONTROLLER in ends and not {0, 1}.isdisjoint(ends)

    for blocks in world.between({0, 1}, {2, 3}), world.between({2, 3}, {0, 1}), unheard:
        world.at(4, world.network.cut, blocks, rejects and blocks is not unheard)
        world.at(14 if blocks is unheard else 44, world.network.heal, blocks)
    world.at(6, Faults(world).pre_empt_all)
    assert world.run() and judge(world) == []
    saved = [it.checkpoint for it in world.cluster.entries if it.kind == "checkpoint"]
    behind, ahead = (world.workers[rank].model.applied[1] for rank in (3, 0))
    assert [it.step for it in saved[:2]] == [behind, ahead] and ahead > behind + 1


def test_a_job_offers_no_mirrored_setting_while_a_replica_runs_0_5_1(monkeypatch):
    def mirrored():
        return explore(0, ("fail_over",), workers=3, mirrors=True).seen["attempts: mirrored"]

    assert mirrored()
    monkeypatch.setattr(cluster.Uplink, "older", ["a standby"])
    assert not mirrored()


def test_the_last_worker_of_a_large_pod_is_not_given_the_whole_batch(mirroring):
    world = mirroring([0] * 9 + [1] * 9, steps=30)
    world.slowness = {}
    for rank in range(10, 18):
        world.at(0.5, world.kill, rank, 1000)
    assert world.run() and judge(world) == []
    steps = [it.measurement for it in world.of(StepMeasured) if it.measurement.generation > 1]
    assert steps and max(it.compute_s for it in steps) < 9 * world.step_s
