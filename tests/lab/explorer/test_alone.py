"""Outages of the spine, through which the lead's pod of a job with `mirror=True` trains alone."""

import asyncio

import pytest

from cotune.core.configuration import Setting
from cotune.history.events import GenerationEntered, RoundApplied
from rigs.explorer import cluster
from rigs.explorer.schedule import Faults, explore, judge
from rigs.explorer.world import World

MIRRORED, SUMMED = Setting(32.0, 1, landing="mirror"), Setting(16.0, 1)
CUT_AT, HEALED_AT = 5.0, 45.0


@pytest.fixture
def outage(monkeypatch):
    """Makes a job at one setting. The first pod's link may come back `late_s` after the others."""

    def make(pods, setting=MIRRORED, steps=60, seat=None, late_s=0.0):
        def choose(policy, job, risky):
            return cluster.Decision(job, setting, policy.grant(), cluster.Reason("always", ""))

        monkeypatch.setattr(cluster.Restless, "_choose", choose)
        world = World(0, pods, steps, step_s=1 / len({*pods}), checkpoint_every=600)
        world.mirrors, world.network.straggle, world.network.latency = True, 0, 0.01
        for pod in {*pods}:
            world.at(CUT_AT, world.network.cut, blocks := world.link_of(pod, seat))
            world.at(HEALED_AT + late_s * (pod == 0), world.network.heal, blocks)
        return world

    return make


def steps_of(world, rank, since=0.0, until=1e9):
    own = (it for it in world.of(RoundApplied) if it.rank == rank and since < it.at < until)
    return [it.stamp.step for it in own]


def finish(world):
    assert world.run() and judge(world) == []
    assert all(it.returned for it in world.ranks.values())
    assert len({it.model.state.weights for it in world.ranks.values()}) == 1


@pytest.mark.parametrize("setting", [MIRRORED, SUMMED])
@pytest.mark.parametrize(
    ("pods", "seat"), [([0, 0, 1, 1], None), ([0, 0, 0, 1], None), ([0, 1, 2], 0), ([0, 1, 2], 1)]
)
def test_the_leads_pod_trains_on_and_no_step_is_done_again(outage, pods, seat, setting):
    finish(world := outage(pods, setting, seat=seat))
    assert len(steps_of(world, 0, HEALED_AT - 20, HEALED_AT)) > 14
    assert not steps_of(world, len(pods) - 1, CUT_AT + 3, HEALED_AT)
    assert steps_of(world, 0) == [*range(1, 61)]


def test_it_ends_with_the_weights_of_an_unbroken_run(outage):
    finish(broken := outage([0, 0, 1, 1]))
    whole = World(0, [0, 0, 1, 1], 60)
    whole.mirrors = True
    finish(whole)
    assert broken.ranks[3].model.state.weights == whole.ranks[3].model.state.weights


@pytest.mark.parametrize(("late_s", "is_kept"), [(25, True), (55, False)])
def test_the_other_side_waits_for_as_long_as_the_outage_lasted_and_then_wins(
    outage, late_s, is_kept
):
    finish(world := outage([0, 0, 1, 1], steps=130, late_s=late_s))
    after = next(it.after_step for it in world.of(GenerationEntered) if it.generation > 1)
    assert after > 50 if is_kept else after < 8
    assert max(steps_of(world, 0, until=HEALED_AT + late_s)) > 50


@pytest.mark.parametrize("fault", ["restart", "flap"])
def test_that_wait_outlasts_the_other_sides_lead(outage, fault):
    world = outage([0, 0, 1, 1], steps=130, late_s=25 * (fault == "restart"))
    if fault == "restart":
        world.at(HEALED_AT - 8, world.kill, 2, 2)
    else:  # The pods meet for a moment, and a shorter outage follows.
        for pod, lasts_s in (0, 45), (1, 30):
            world.at(HEALED_AT + 0.65, world.network.cut, blocks := world.link_of(pod))
            world.at(HEALED_AT + lasts_s, world.network.heal, blocks)
    finish(world)
    assert steps_of(world, 0) == [*range(1, 131)]


@pytest.mark.parametrize(("pods", "trains"), [([0, 0, 1, 1], False), ([0, 0, 0, 1], True)])
def test_a_pod_trains_alone_only_if_it_has_the_larger_quorum_of_its_owner(outage, pods, trains):
    world = outage(pods)
    world.quorum = 0.75
    finish(world)
    assert bool(steps_of(world, 0, CUT_AT + 5, HEALED_AT)) == trains


def test_a_relaunch_on_the_other_side_wins(outage):
    world = outage([0, 1], steps=130, late_s=30)

    def relaunch():
        world.ranks[1].process.kill()
        world.pods = [1, 1]
        Faults(world).relaunch()

    link_of_0 = lambda *ends: 0 in ends and ends[0] != ends[1]  # noqa: E731
    world.at(HEALED_AT - 1, world.network.cut, link_of_0)
    world.at(HEALED_AT + 30, world.network.heal, link_of_0)
    world.at(HEALED_AT, relaunch)
    assert world.run()
    first, *_ = world.workers
    assert "another lead has begun" in str(first.error)
    assert not [it for it in world.of(RoundApplied) if it.stamp.generation == 1 and it.at > 77]
    assert first.model.state.step > 50 and all(it.returned for it in world.ranks.values())
    assert min(it.after_step for it in world.of(GenerationEntered) if it.generation > 1) == 0


def test_a_job_that_ends_alone_waits_for_the_others_to_get_its_last_step(outage):
    finish(world := outage([0, 0, 1, 1], steps=20))
    assert max(steps_of(world, 0, until=HEALED_AT)) == 20
    assert min(it.ended_at for it in world.workers) > HEALED_AT


def test_a_signal_stashes_the_steps_taken_alone(outage):
    world = outage([0, 0, 1, 1])
    world.at(25, Faults(world).pre_empt_all)
    finish(world)
    assert steps_of(world, 0) == [*range(1, 61)] and len(steps_of(world, 0, 15, 35)) > 8


def pre_empted_while_alone(outage, away_s=12):
    world = outage([0, 1, 2])

    def pre_empt():
        world.ranks[0].away_s = away_s
        world.ranks[0].pre_empt()

    world.at(14, pre_empt)
    finish(world)
    return world


def test_a_lone_pod_that_has_exited_is_awaited(outage):
    world = pre_empted_while_alone(outage)
    second = next(it for it in world.of(GenerationEntered) if it.generation == 2)
    assert second.after_step >= max(steps_of(world, 0, until=HEALED_AT))
    assert second.at < world.ranks[0].born_at + 5


def test_the_stash_of_a_lone_pod_that_came_too_late_undoes_nothing(outage):
    world = pre_empted_while_alone(outage, away_s=47)
    second, third = ({it.generation: it for it in world.of(GenerationEntered)}[n] for n in (2, 3))
    assert HEALED_AT - CUT_AT - 5 < second.at - HEALED_AT < HEALED_AT - CUT_AT + 5
    stashed = max(steps_of(world, 0, until=HEALED_AT))
    assert second.after_step < third.after_step == max(steps_of(world, 1, until=third.at)) < stashed


@pytest.mark.parametrize("is_heard_first", [False, True])
def test_it_trains_on_if_the_spine_fails_while_the_others_fetch_its_state(
    outage, monkeypatch, is_heard_first
):
    async def slowly(relay, source, shard, take=cluster.Relay._take):
        await asyncio.sleep(6)
        return await take(relay, source, shard)

    monkeypatch.setattr(cluster.Relay, "_take", slowly)
    world, again = outage([0, 0, 1, 1], steps=150), HEALED_AT + 4
    for pod in 0, 1:
        world.at(again, world.network.cut, blocks := world.link_of(pod))
        world.at(again + 40 + 5 * (pod != is_heard_first), world.network.heal, blocks)
    finish(world)
    assert not steps_of(world, 3, CUT_AT + 3, again + 40)
    assert len(steps_of(world, 0, again, again + 40)) > 20
    assert steps_of(world, 0) == [*range(1, 151)]


def test_no_schedule_with_an_outage_breaks_a_promise_or_hangs():
    outcomes = [
        explore(seed, mirrors=True, has_outages=True) for seed in (*range(10000, 10008), 11243)
    ]
    assert [it[:2] for it in outcomes if it.breaches] == []
    assert sum(it.seen["steps taken alone"] for it in outcomes) > 30


def test_no_other_pod_applies_a_summed_step_that_the_leads_then_takes_alone(outage):
    """At first the cut lets the lead's part across, so the other pod has the whole sum."""
    world = outage([0, 1], SUMMED)
    world.at(CUT_AT - 2, world.network.cut, blocks := world.between({1}, {0}))
    world.at(HEALED_AT, world.network.heal, blocks)
    finish(world)
    assert steps_of(world, 1, until=HEALED_AT) == steps_of(world, 0, until=CUT_AT)
