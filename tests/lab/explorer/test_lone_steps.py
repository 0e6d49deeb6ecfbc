"""A cut should not leave one pod with a step that the others lack."""

from functools import partial
from itertools import product

import pytest

from cotune.history.events import EntrySaved, GenerationEntered, RoundApplied
from cotune.worker.core import rollback_schedule
from cotune.worker.steps import Generation
from rigs.explorer.network import CONTROLLER
from rigs.explorer.schedule import explore, judge
from tests.lab.explorer.test_losses import pre_empt_all
from tests.lab.explorer.test_stopping import TWO_TRIPS
from tests.lab.explorer.test_stories import entered, finish, no_trials  # noqa: F401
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/pods-can-stash-different-steps.md"
)
def test_nor_does_one_that_came_just_as_the_first_rank_applied_the_step(monkeypatch):
    for seed in range(10):
        world = with_state(monkeypatch, "one trip", seed)
        world.network.latency = 0.05

        def has_applied(world=world):
            return any(each.stamp.step == 8 for each in world.of(RoundApplied))

        when(world, has_applied, partial(cut_and_signal, world, "both"))
        finish(world)
        assert not given_up(world)


@pytest.mark.parametrize("kind", ["one trip", "streamed"])
def test_nor_if_such_a_cut_heals_soon_after_the_signal(monkeypatch, kind):
    def strike():
        for ends in WAYS["both"]:
            world.network.cut(blocks := world.between(*ends), rejects=True)
            world.at(30, world.network.heal, blocks)
        pre_empt_all(world, 18)

    def has_applied():
        return any(each.stamp.step == 8 for each in world.of(RoundApplied))

    for seed in range(5):
        world = with_state(monkeypatch, kind, seed)
        world.network.latency = 0.05
        when(world, has_applied, strike)
        finish(world)
        assert not given_up(world)


def test_ranks_with_state_do_not_wait_to_halt_with_others_that_have_left():
    faults = "hang", "pre_empt", "pre_empt_all"
    assert explore(12, faults, has_rank_state=True, is_patient=True).breaches == []


def test_a_save_outlasts_a_replacement_that_finds_its_stash_in_another_pod(monkeypatch):
    world = unsaved(monkeypatch, steps=30, step_s=1)
    world.pods, world.mistakes[1, 2] = [0, 1], "unknown pod"
    world.at(8, world.network.cut, blocks := lambda *ends: CONTROLLER in ends)
    pre_empt_all(world, 8.1)
    world.at(17, world.kill, 1, 1)
    world.at(22, world.kill, 1, 1)
    world.at(22, world.network.heal, blocks)
    finish(world)
    assert world.workers[0].ended_at > 23 and not given_up(world)


def parted_at_step_10(seed, outage_s=0):
    """As the first of two pods applies it. Both still reach the controller."""
    world = unsaved(steps=14, seed=seed)
    world.pods, world.network.latency = [0, 1], 0.05

    def part():
        world.network.cut(blocks := lambda *ends: {*ends} == {0, 1})
        world.at(25, world.network.heal, blocks)
        if outage_s:
            world.at(1, world.cluster.fail_over, outage_s)

    when(world, lambda: any(each.stamp.step == 10 for each in world.of(RoundApplied)), part)
    assert world.run() and judge(world) == []
    return world


@pytest.mark.parametrize("outage_s", [0, 8])
def test_of_two_sides_that_could_go_on_the_one_with_the_last_step_does(outage_s):
    alone = set()
    for seed in range(12):
        world = parted_at_step_10(seed, outage_s)
        assert entered(world)[1] == 10
        ranks = [each.rank for each in world.of(RoundApplied) if each.stamp.step == 10]
        alone |= {*ranks} if len(ranks) == 1 else set()
    assert alone == {0, 1}


def test_every_worker_has_begun_a_step_under_a_version_before_the_next_is_saved(monkeypatch):
    """Also if only the lead applies that step, tells the controller so, and is killed."""

    async def noting(generation, *arguments):
        stamp = generation._rounds.stamp
        begun.setdefault((generation._placement.rank, stamp.version), world.loop.time())
        return await take_step(generation, *arguments)

    def strike():
        world.network.cut(blocks := lambda *ends: {*ends} == {0, 1})
        world.at(10, world.network.heal, blocks)
        world.at(0.5, world.kill, 0, 10)

    def has_lead_applied_version_2():
        return any(it.rank == 0 and it.stamp.version == 2 for it in world.of(RoundApplied))

    take_step, alone = Generation._step, 0
    monkeypatch.setattr(Generation, "_step", noting)
    for seed in range(10):
        world, begun = unsaved(steps=20, seed=seed), {}
        world.pods, world.network.latency = [0, 1], 0.05
        when(world, has_lead_applied_version_2, strike)
        assert world.run() and judge(world) == []
        saved_at = min(it.at for it in world.of(EntrySaved) if it.entry.configuration.version == 3)
        assert max(begun[0, 2], begun[1, 2]) < saved_at
        alone += {it.rank for it in world.of(RoundApplied) if it.stamp.version == 2} == {0}
    assert alone


def test_a_rank_with_state_that_missed_the_verdict_on_going_back_still_holds_the_copy(monkeypatch):
    """The others have dropped theirs by then, so the job would go back to its checkpoint."""

    def part():
        world.network.cut(blocks := lambda *ends: {*ends} == {0, 1})
        world.at(3, world.network.heal, blocks)
        world.ranks[0].pre_empt(stays=True)

    def has_lead_gone_back():
        return any(it.generation == 2 and it.rank == 0 for it in world.of(GenerationEntered))

    monkeypatch.setattr(rollback_schedule, "COPY_EVERY_S", 3)
    for seed in range(4):
        world = unsaved(steps=30, seed=seed)
        world.pods, world.network.latency, world.has_rank_state = [0, 1], 0.05, True
        world.poison[1, 20] = 0
        when(world, has_lead_gone_back, part)
        finish(world)
        assert min(entered(world)[1:]) == entered(world)[1] > 0
