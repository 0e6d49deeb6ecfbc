"""Twinned steps, which are judged as summed ones are, with no allowance."""

import asyncio
from collections import Counter

import pytest

from cotune.core.configuration import Setting
from cotune.history.events import Regrouped, RoundApplied
from rigs.explorer import broken, cluster
from rigs.explorer.model import Model
from rigs.explorer.schedule import Faults, explore, judge
from rigs.explorer.world import World
from rigs.toy import Toy


def test_no_schedule_breaks_a_promise_or_hangs():
    outcomes = [explore(seed, twins=True) for seed in (*range(12), 18)]
    outcomes += [explore(seed, twins=True, has_rank_state=True) for seed in range(4)]
    assert [it[:2] for it in outcomes if it.breaches] == []
    seen = sum((outcome.seen for outcome in outcomes), Counter())
    assert seen["attempts: with another pod's sum"] and seen["generations: twinning ended"]


@pytest.mark.parametrize("slow", [0, 1])
def test_a_signal_waits_for_the_twins_of_a_step_that_another_pod_has_applied(monkeypatch, slow):
    def choose(policy, job, risky):
        setting, reason = Setting(32.0, 1, landing="twin"), cluster.Reason("always", "")
        return cluster.Decision(job, setting, policy.grant(), reason)

    async def predictions(model, hints):
        if world.pods[model.rank] == slow:
            if model._step == 6 and model.rank % 2:
                world.at(0.5, Faults(world).pre_empt_all)
            await asyncio.sleep(4)
        return await Toy.predictions(model, hints)

    monkeypatch.setattr(cluster.Restless, "_choose", choose)
    monkeypatch.setattr(Model, "predictions", predictions)
    world = World(0, [0, 0, 1, 1], 8, step_s=0.5, checkpoint_every=600)
    world.network.has_twins, world.network.straggle = True, 0
    assert world.run() and judge(world) == [] and world.of(Regrouped)[0].cause == "pre-empted"
    for rank in range(4):
        assert [it.stamp.step for it in world.of(RoundApplied) if it.rank == rank] == [*range(1, 9)]


@pytest.mark.parametrize(("build", "kind", "faults"), broken.TWINNED_BUILDS)
def test_a_broken_build_is_caught(build, kind, faults):
    def breaches(seed):
        return explore(seed, faults, workers=4, deadline=150, twins=True).breaches

    with build():
        seed = next(n for n in range(200) if any(it.startswith(kind) for it in breaches(n)))
    assert breaches(seed) == []
