"""A job goes back only for a part that is in no memory and no stash, and after a full wait."""

from itertools import groupby

import pytest

from cotune.history.events import Regrouped, StepMeasured
from rigs.explorer.network import CONTROLLER, STORE, Channel
from rigs.explorer.schedule import Faults, judge
from rigs.explorer.world import World
from tests.lab.explorer.test_losses import pre_empt_all, streaming
from tests.lab.explorer.test_stories import calm, cut_off, entered, finish, no_trials  # noqa: F401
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


@pytest.mark.parametrize("has_rank_state", [False, True])
@pytest.mark.parametrize("pod", [(0, 1), (2, 3)])
def test_the_store_gets_the_snapshot_of_step_done(monkeypatch, pod, has_rank_state):
    world = unsaved(monkeypatch, steps=40)
    world.has_rank_state, world.repeats_evaluations = has_rank_state, False
    evaluate(world, 3, 80)
    for rank in pod:
        world.at(5, lambda rank=rank: world.ranks[rank].pre_empt())
    assert world.run(deadline=2000) and not given_up(world)
    assert all(worker.returned for worker in world.ranks.values())
    assert judge(world) == []


@pytest.mark.parametrize("evaluation_s", [8, 30])
def test_a_micro_batch_after_an_evaluation_gets_all_of_its_20_s(monkeypatch, evaluation_s):
    world = streaming(monkeypatch, steps=40, checkpoint_every=1)
    world.pods = [0, 0, 1]
    evaluate(world, 3, evaluation_s)
    world.at(6, world.hangs.update, {2: 19})
    assert_keeps_its_steps(world)
    assert not any(each.absent for each in world.of(Regrouped))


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


@pytest.mark.parametrize("seconds", [1.5, 3.4])
@pytest.mark.parametrize("pods", [[0, 0, 1, 1], [0, 1, 1], [0, 0, 1]])
def test_a_rejected_pod_is_waited_for_as_long_as_a_silent_one(monkeypatch, pods, seconds):
    world = streaming(monkeypatch, steps=60, checkpoint_every=2)
    world.pods, first = pods, pods.count(0)
    cut(world, range(first), range(first, len(pods)), 6, seconds, rejects=True)
    assert_keeps_its_steps(world)


@pytest.mark.parametrize("end", [lambda it: it, lambda it: it.other], ids=["rank", "lead"])
def test_nor_is_one_that_hangs_up_just_before_that_taken_for_dead(monkeypatch, end):
    world = unsaved(monkeypatch, steps=40)
    world.pods = [0, 1]
    world.at(
        4.99, lambda: [end(it).abort() for it in world.network.connections if is_lead_channel(it)]
    )
    cut(world, {0}, {1}, 4.992, 20, rejects=True)
    assert_keeps_its_steps(world)


def is_lead_channel(connection):
    return getattr(connection, "last_word", None)


def test_a_pod_that_has_stashed_gets_the_time_to_be_started_again(monkeypatch):
    world = streaming(monkeypatch, steps=300, checkpoint_every=4)
    cut_off(world, STORE, 3, 30)
    for rank in (2, 3):
        world.at(5, lambda rank=rank: setattr(world.ranks[rank], "away_s", 20))
        world.at(5, lambda rank=rank: world.ranks[rank].pre_empt())
    assert_keeps_its_steps(world)


def test_a_silent_rank_with_state_is_waited_for_though_it_has_been_replaced():
    world = calm(steps=60, checkpoint_every=6)
    world.has_rank_state = True
    world.at(5, lambda: pause(world, world.workers[2], 28))
    world.at(6, world.start, 2)
    world.at(7, lambda: world.ranks.update({2: world.workers[2]}))
    assert_keeps_its_steps(world)


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize("at", range(10, 15))
def test_a_new_launch_waits_eight_seconds_for_a_silent_one(at, fails_over):
    world = unsaved(steps=40)
    evaluate(world, 3, 15)
    for rank in range(4):
        world.at(at, lambda rank=rank: pause(world, world.workers[rank], 7))
    if fails_over:
        world.at(at, world.cluster.fail_over, 0.1)
    world.at(at + 0.5, Faults(world).fire, "relaunch")
    assert_keeps_its_steps(world)
    assert 0 not in entered(world)[1:]


def test_a_spare_does_not_displace_a_rank_with_state_that_a_firewall_rejects():
    world = unsaved(steps=40)
    world.has_rank_state = True
    world.at(1, world.hosts.update, {2: "elsewhere"})
    world.at(2, world.start, 2)
    world.at(3, lambda: world.ranks.update({2: world.workers[2]}))
    world.at(5, world.network.cut, blocks := lambda *ends: 2 in ends, True)
    world.at(40, world.network.heal, blocks)
    assert_keeps_its_steps(world)


@pytest.mark.parametrize("seconds", [2, 3.5])
@pytest.mark.parametrize("side", [{0}, {0, 1}, {3}])
def test_a_firewall_that_rejects_for_a_few_seconds_costs_no_worker(side, seconds):
    world = unsaved(steps=40)
    cut(world, side, {0, 1, 2, 3} - side, 5, seconds, rejects=True)
    finish(world)
    assert not any(each.absent for each in world.of(Regrouped))


@pytest.mark.parametrize(("rank", "seconds"), [(1, 1), (2, 1), (2, 30)])
def test_a_new_rank_0_waits_for_a_pods_last_worker_whose_rank_was_started_again(
    monkeypatch, rank, seconds
):
    for seed in range(10 if rank == 1 else 3):
        world = unsaved(monkeypatch, steps=30, seed=seed)
        world.pods, world.quorum = [0, 0, 1], 1
        world.at(3, world.kill, 0, 0)
        world.at(3, world.start, rank)
        cut_off(world, rank, 3, seconds)
        assert world.run() and not given_up(world)


@pytest.mark.parametrize("fault", ["cut", "kill"])
def test_a_signalled_pod_uses_all_of_its_grace_to_wait_for_another(monkeypatch, fault):
    world = unsaved(monkeypatch, steps=30)
    if fault == "cut":
        cut(world, {0, 1}, {2, 3}, 3, 17)
    else:
        cut_off(world, STORE, 3, 8)
        world.at(10, lambda: [world.kill(rank, 10) for rank in (2, 3)])
    pre_empt_all(world, 3.5)
    finish(world)
    assert world.workers[0].ended_at > 20


def test_but_not_for_one_that_died_before_it_could_stash(monkeypatch):
    world = unsaved(monkeypatch, steps=30)
    world.at(3, lambda: [world.kill(rank, 30) for rank in (2, 3)])
    pre_empt_all(world, 3.1)
    finish(world)
    assert world.workers[0].ended_at < 15


@pytest.mark.parametrize("ends", [(0, 3), (3, 0), (1, 3), (2, 4)])
@pytest.mark.parametrize("every", [0.2, 600])
def test_one_cut_link_sets_a_worker_aside_whose_pod_has_others(monkeypatch, ends, every):
    world = streaming(monkeypatch, steps=60, checkpoint_every=every)
    world.pods, world.step_s = [0, 0, 0, 1, 1][: 4 + (4 in ends)], 1.5
    world.at(9, world.network.cut, blocks := world.between(*({end} for end in ends)))
    world.at(50, world.network.heal, blocks)
    assert_keeps_its_steps(world)
    assert any(35 < it.at < 50 for it in world.of(StepMeasured))


def test_a_new_leader_lets_a_new_launch_wait_as_long_as_steps_took_that_it_never_heard_of():
    world = unsaved(steps=150)
    for rank in range(4):
        world.at(25, lambda rank=rank: pause(world, world.workers[rank], 20))
    world.at(25, world.cluster.fail_over, 0.1)
    world.at(25.5, Faults(world).fire, "relaunch")
    assert_keeps_its_steps(world)
    assert 0 not in entered(world)[1:]


def test_a_spare_does_not_displace_a_rejected_pod_of_a_job_that_needs_all_ranks(monkeypatch):
    world = unsaved(monkeypatch, steps=40)
    world.pods, world.quorum = [0, 0, 1], 1
    world.at(5, world.network.cut, blocks := lambda *ends: 2 in ends, True)
    world.at(28, world.network.heal, blocks)
    world.at(7, world.hosts.update, {2: "elsewhere"})
    world.at(8, world.start, 2)
    world.at(9, lambda: world.ranks.update({2: world.workers[2]}))
    assert_keeps_its_steps(world)


def test_resets_after_a_leads_death_cost_no_step_though_the_leader_is_then_away(monkeypatch):
    streaming(monkeypatch)
    world = World(0, [0, 0, 1, 2], 24, step_s=0.4)
    world.streams, world.network.latency, world.network.straggle = True, 0.002, 0
    world.at(6, world.kill, 0, 4)
    cut(world, {3}, {0, 1, 2}, 11, 4, rejects=True)
    cut_off(world, CONTROLLER, 14, 13)
    assert_keeps_its_steps(world)


def test_a_worker_has_its_channel_probed_only_while_it_waits_for_a_generation(monkeypatch):
    def note(channel, is_so):
        seen.extend([is_so] * (channel._process is world.ranks[3].process))

    world, seen = calm(), []
    monkeypatch.setattr(Channel, "await_news", note)
    world.at(3, world.kill, 2, 0)
    finish(world)
    assert [is_so for is_so, _ in groupby(seen)] == [True, False] * len(entered(world))
