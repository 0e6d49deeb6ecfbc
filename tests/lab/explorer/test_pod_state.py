"""A streaming pod keeps its distance and optimizer, or the job goes back. `finish` checks that."""

from itertools import product
from random import Random

import pytest
from msgspec.structs import replace

from cotune.history.events import GenerationEntered
from cotune.worker.core import handover
from cotune.worker.core.round_messages import Present, Stashed
from rigs.explorer.schedule import Faults, judge
from rigs.explorer.world import World
from tests.lab.explorer.test_losses import pre_empt_all, streaming
from tests.lab.explorer.test_stories import cut_off, entered, finish, no_trials  # noqa: F401
from tests.lab.explorer.test_ways_out import given_up, pause, unsaved


def pause_the_second_pod(world, seconds):
    for rank in (2, 3):
        world.at(5, lambda rank=rank: pause(world, world.ranks[rank], seconds))


def kill_the_second_pod(world):
    for rank in (2, 3):
        world.at(5, world.kill, rank, 5)


@pytest.mark.parametrize("seconds", [15, 50])
def test_a_pod_that_is_only_paused_costs_no_step(monkeypatch, seconds):
    pause_the_second_pod(world := unsaved(monkeypatch), seconds)
    finish(world)
    assert not given_up(world) and all(entered(world)[1:])


def test_the_job_waits_no_longer_for_it_than_a_minute(monkeypatch, caplog):
    pause_the_second_pod(world := unsaved(monkeypatch, steps=300), 100)
    finish(world)
    assert [each.cause for each in given_up(world)] == ["pod-state"]
    assert "waiting for the streaming pods [1]" in caplog.text


def test_a_pod_that_is_killed_sends_the_job_back(monkeypatch):
    kill_the_second_pod(world := unsaved(monkeypatch))
    finish(world)
    assert entered(world)[:2] == [0, 0] and given_up(world)[0].cause == "pod-state"


def test_a_build_that_streams_on_without_it_is_caught(monkeypatch):
    monkeypatch.setattr(handover, "lost_pods", lambda *_: set())
    kill_the_second_pod(world := unsaved(monkeypatch))
    assert world.run() and "dropped the state of pods {1}" in str(judge(world))


UNSETTLED = Stashed((1, 9), (1, 9), 2, pod=0, digest=5, pods=(0, 1), shares=((0, 0.5), (1, 0.5)))
NEXT_STEP = {"position": (1, 10), "progress": (1, 10), "digest": 6}


@pytest.mark.parametrize(
    ("ahead", "has_update", "lagging"),
    [
        ({}, True, {}),
        (NEXT_STEP, True, {0: {0}}),
        (NEXT_STEP, False, None),
        ({"position": (2, 10), "progress": (2, 10), "digest": 6}, True, None),
        ({"position": (1, 11), "progress": (1, 11), "digest": 6}, True, None),
        ({"digest": 6}, True, None),
        # It has settled; and then updated again; and its script is shown an average.
        ({"revised": 1, "digest": 6, "shares": ()}, False, {0: {0}}),
        ({"revised": 1, "digest": 6, "updated": 2}, False, {0: {0}}),
        ({"revised": 1, "updated": 2}, False, {0: {0}}),
    ],
)
def test_a_pods_stash_may_lack_one_landing_or_a_settling_but_no_more(ahead, has_update, lagging):
    answers = {
        pod: Present(1, pod, None, 0, stashed=its, has_stashed_update=has_update)
        for pod, its in enumerate([UNSETTLED, replace(UNSETTLED, pod=1, **ahead)])
    }
    held = handover.Inventory(answers, 2, 2, own_shard=False, personal=False)
    assert (held.stashed and held.lagging(held.stashed.position)) == lagging


@pytest.mark.parametrize("has_rank_state", [False, True])
def test_a_signal_in_a_one_way_cut_costs_no_step(monkeypatch, has_rank_state):
    world = unsaved(monkeypatch)
    world.has_rank_state, blocks = has_rank_state, world.between({0, 1}, {2, 3})
    world.at(5, world.network.cut, blocks)
    pre_empt_all(world, 6)
    world.at(40, world.network.heal, blocks)
    finish(world)
    lagged = world.transitions["took up a stash that lagged"]
    assert not given_up(world) and lagged == (0 if has_rank_state else 2)


def test_a_stash_of_a_summed_step_may_lack_the_first_streamed_one():
    stashes = replace(UNSETTLED, pods=(), shares=()), replace(UNSETTLED, pod=1, **NEXT_STEP)
    answers = {
        pod: Present(1, pod, None, 0, stashed=its, has_stashed_update=True)
        for pod, its in enumerate(stashes)
    }
    held = handover.Inventory(answers, 2, 2, own_shard=False, personal=False)
    assert held.lagging((1, 10)) == {0: {0}}


@pytest.mark.parametrize("ranks", [{0, 1}, {2, 3}])
@pytest.mark.parametrize("down_s", [4, 9])
def test_a_pod_that_is_cut_off_again_and_again_is_taken_back_each_time(monkeypatch, ranks, down_s):
    world = unsaved(monkeypatch, steps=300)
    for at, rank in product((5, 25, 45), ranks):
        cut_off(world, rank, at, down_s)
    finish(world)
    assert not given_up(world)


@pytest.mark.parametrize("seed", [60, 126, 135, 208, 243, 284])
def test_no_mix_of_short_cuts_and_pauses_costs_a_step(monkeypatch, seed):
    """In these a pod was set apart between two generations, or missed an opening's verdict."""
    streaming(monkeypatch)
    draw = Random(seed)
    pods = draw.choice([[0, 1], [0, 0, 1, 1], [0, 1, 2], [0, 0, 0, 1], [0, 1, 1, 2, 2]])
    world = World(seed, pods, 60, step_s=0.6, checkpoint_every=600)
    world.streams, world.network.straggle = True, 0
    kinds = "isolate isolate flap flicker sever split pause flood halve reset crawl"
    for _ in range(draw.randint(2, 4)):
        world.at(3 + draw.random() * 30, Faults(world).fire, draw.choice(kinds.split()))
    assert world.run(2000) and judge(world) == [] and not given_up(world)


def test_a_new_lead_waits_too_though_it_does_not_know_the_pods_of_absent_ranks(monkeypatch):
    world = unsaved(monkeypatch, steps=300)
    cut_off(world, 1, 5, 40)
    world.at(7, world.kill, 0, 0)
    finish(world)
    assert not given_up(world)


def test_a_dropped_worker_can_stand_for_its_pod_while_no_step_has_followed(monkeypatch):
    world = unsaved(monkeypatch, steps=300)
    cut_off(world, 3, 5, 6)

    def kill_its_neighbour():
        if not any(each.generation == 2 for each in world.of(GenerationEntered)):
            return world.at(0.02, kill_its_neighbour)
        world.at(0.05, world.kill, 2, 20)

    world.at(5, kill_its_neighbour)
    assert world.run() and not given_up(world)
