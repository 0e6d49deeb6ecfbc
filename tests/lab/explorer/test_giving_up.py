"""A job goes back only for a part that is in no memory and no stash, and after a full wait."""

import pytest

from rigs.explorer.network import CONTROLLER, STORE
from rigs.explorer.world import World
from tests.lab.explorer.test_losses import pre_empt_all, streaming
from tests.lab.explorer.test_stories import cut_off, finish, no_trials  # noqa: F401
from tests.lab.explorer.test_ways_out import given_up, pause, unsaved


def assert_keeps_its_steps(world):
    finish(world)
    assert not given_up(world)


def evaluate(world, at, seconds):
    world.at(at, world.evaluations.update, dict.fromkeys(range(len(world.pods)), seconds))


def cut(world, one, other, at, seconds, rejects=False):
    for blocks in world.between(one, other), world.between(other, one):
        world.at(at, world.network.cut, blocks, rejects)
        world.at(at + seconds, world.network.heal, blocks)


@pytest.mark.parametrize("has_rank_state", [False, True])
@pytest.mark.parametrize("pod", [(0, 1), (2, 3)])
@pytest.mark.parametrize("hindrance", ["evaluation", CONTROLLER, STORE])
def test_one_pods_stash_is_joined_with_anothers_memory(monkeypatch, hindrance, pod, has_rank_state):
    world = unsaved(monkeypatch, steps=40 if hindrance == "evaluation" else 80)
    world.has_rank_state = has_rank_state
    if hindrance == "evaluation":
        evaluate(world, 3, 100)
    else:
        cut_off(world, hindrance, 3, 40)
    for rank in pod:
        world.at(5, lambda rank=rank: world.ranks[rank].pre_empt())
    assert_keeps_its_steps(world)


def test_a_pod_with_no_unsaved_step_stashes_its_part_of_the_next(monkeypatch):
    world = unsaved(monkeypatch)
    world.at(0.15, world.network.cut, blocks := world.between({0, 1}, {2, 3}))
    pre_empt_all(world, 1.15)
    world.at(40, world.network.heal, blocks)
    assert_keeps_its_steps(world)
    assert world.transitions["took up a stash that lagged"] == 2


@pytest.mark.parametrize("fault", ["cut", "hang"])
def test_the_wait_for_a_pod_begins_with_its_fault_not_at_the_last_step(monkeypatch, fault):
    streaming(monkeypatch)
    world = World(0, [0, 1, 2], 40, checkpoint_every=600)
    world.streams, world.network.straggle = True, 0
    evaluate(world, 3, 80)
    if fault == "cut":
        cut(world, {1}, {2}, 78, 20)
    else:
        world.at(10, world.hangs.update, {2: 45})
    assert_keeps_its_steps(world)


@pytest.mark.parametrize("seconds", [6, 40])
def test_a_firewalls_refusal_is_not_taken_for_a_death(monkeypatch, seconds):
    world = unsaved(monkeypatch, steps=40)
    cut(world, {0, 1}, {2, 3}, 5, seconds, rejects=True)
    assert_keeps_its_steps(world)


@pytest.mark.parametrize("streams", [True, False])
@pytest.mark.parametrize("seconds", [9, 40])
@pytest.mark.parametrize("fault", ["cut", "pause"])
def test_a_spare_gives_way_to_the_process_that_holds_a_part(monkeypatch, fault, seconds, streams):
    world = unsaved(monkeypatch if streams else None)
    world.pods, world.has_rank_state = [0, 0, 1], not streams
    world.at(2, world.start, 2)
    if fault == "cut":
        cut_off(world, 2, 5, seconds)
    else:
        world.at(5, lambda: pause(world, world.workers[2], seconds))
    world.at(6, lambda: world.ranks.update({2: world.workers[2]}))
    assert_keeps_its_steps(world)
