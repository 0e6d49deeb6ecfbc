"""Cuts, flapping links and hung scripts that last. The job must train on without their healing."""

import random
from itertools import combinations, pairwise, permutations

import pytest

from cotune.controller.core.status import job_status
from cotune.history.events import Regrouped, RoundApplied, StepMeasured
from cotune.worker.membership.watchdog import Watchdog
from rigs.explorer.schedule import Faults, judge
from rigs.explorer.world import World
from rigs.toy import JOB
from tests.lab.explorer.test_losses import streaming
from tests.lab.explorer.test_stories import calm, cut_off, finish, no_trials  # noqa: F401
from tests.lab.explorer.test_ways_out import given_up, when


def in_pods(pods, steps, seed=0, quorum=0.5, **options):
    world = World(seed, pods, steps, **options)
    world.quorum, world.network.latency, world.network.straggle = quorum, 0.002, 0
    return world


def training(world, since, until):
    return {each.rank for each in world.of(RoundApplied) if since < each.at < until}


def steps(world, since, until):
    return sum(since < each.at < until for each in world.of(StepMeasured))


def longest_wait(world):
    return max(later.at - earlier.at for earlier, later in pairwise(world.of(StepMeasured)))


def sever(world, pairs, since, until):
    for sources, targets in pairs:
        world.at(since, world.network.cut, blocks := world.between(sources, targets))
        world.at(until, world.network.heal, blocks)


def cut_at_random(seed):
    """Returns the world, and the size of the largest set with no cut inside it."""
    draw = random.Random(seed)
    ranks = range(draw.randint(3, 7))
    pods, quorum = sorted(draw.randrange(4) for _ in ranks), draw.choice([0.5, 0.6])
    world = in_pods(pods, 120, seed, quorum, step_s=1, checkpoint_every=20)
    cuts = draw.sample([*permutations(ranks, 2)], draw.randint(1, len(ranks)))
    sever(world, [({source}, {target}) for source, target in cuts], 3, 55)
    groups = (group for size in ranks for group in combinations(ranks, size + 1))
    return world, max(len(it) for it in groups if not any(map({*it}.issuperset, cuts)))


@pytest.mark.parametrize("seed", range(40))
def test_under_any_cuts_the_largest_set_that_can_exchange_trains_on(seed):
    world, largest = cut_at_random(seed)
    finish(world)
    if largest >= world.quorum * len(world.pods):
        assert len(training(world, 45, 55)) >= largest
    assert len(training(world, 100, 110)) == len(world.pods)


@pytest.mark.parametrize("pods", [(1, 2), (0, 2), (2, 0)])
def test_a_cut_between_two_pods_of_many_machines_costs_one_wait(pods):
    world = in_pods([rank // 4 for rank in range(16)], 150, step_s=0.5)
    sever(world, [[range(4 * pod, 4 * pod + 4) for pod in pods]], 3, 40)
    finish(world)
    assert len(training(world, 12, 40)) == 12 and longest_wait(world) < 9
    assert [len(each.absent) for each in world.of(Regrouped)] == [4, 0]


def test_a_lead_that_most_cannot_reach_makes_way():
    world = in_pods([0, 1, 2, 3], 300, quorum=0.75)
    sever(world, [({2, 3}, {0})], 3, 40)
    finish(world)
    assert training(world, 20, 40) == {1, 2, 3}


def test_a_streaming_pod_is_waited_for_before_the_job_goes_back_without_it(monkeypatch):
    streaming(monkeypatch)
    world = in_pods([0, 1, 2, 3], 60, checkpoint_every=600)
    world.streams = True
    sever(world, [({1}, {2})], 3, 30)
    finish(world)
    assert not world.of(Regrouped)


def test_a_job_that_needs_both_ends_of_a_cut_fails_in_the_end_and_is_saved():
    world = in_pods([0, 1, 2], 300, quorum=1, checkpoint_every=600)
    sever(world, [({1}, {2})], 3, 1000)
    assert world.run(deadline=200)
    assert all("[1, 2] have been out of reach" in str(each.error) for each in world.workers)
    assert world.saved_step == max(each.stamp.step for each in world.of(RoundApplied))


@pytest.mark.parametrize("rank", [0, 3])
def test_a_flapping_worker_is_taken_back_once_and_then_only_when_it_is_steady(rank):
    world = calm(steps=700)
    for began in range(3, 100, 14):
        cut_off(world, rank, began, 10)
    finish(world)
    assert [each.absent for each in world.of(Regrouped)] == [(rank,), (), (rank,), ()]
    assert world.of(Regrouped)[-1].at > 97 + 15


@pytest.mark.parametrize("up_s", [0.7, 1, 1.3, 2, 3])
@pytest.mark.parametrize("down_s", [2, 3, 5, 12])
@pytest.mark.parametrize("rank", [0, 3])
def test_a_link_that_flaps_at_any_rate_soon_costs_no_more_than_its_worker(rank, down_s, up_s):
    world = calm(steps=200, step_s=0.5)
    for turn in range(int(90 / (down_s + up_s)) + 1):
        cut_off(world, rank, 3 + turn * (down_s + up_s), down_s)
    finish(world)
    assert training(world, 60, 90) == {0, 1, 2, 3} - {rank}
    assert not [each for each in world.of(Regrouped) if 60 < each.at < 90]


@pytest.mark.parametrize("lost", [{3}, {0}, {0, 1}])
def test_a_silent_machine_costs_five_seconds_even_with_the_lead_and_its_neighbour(lost):
    world = in_pods([0, 0, 1, 1, 2, 2], 100)
    for rank in lost:
        cut_off(world, rank, 3, 10)
    finish(world)
    assert longest_wait(world) < 5.5


def test_outages_that_are_short_and_rare_cost_no_worker():
    world = calm(steps=300, step_s=0.5)
    for began in range(3, 150, 15):
        cut_off(world, 3, began, 2)
    finish(world)
    assert not world.of(Regrouped)


def test_after_outages_have_come_and_gone_a_longer_one_is_waited_out():
    world = calm(steps=100)
    for began, seconds in ((3, 2), (6, 2), (9, 3), (13, 5), (19, 7)):
        sever(world, [({0, 1}, {2, 3})], began, began + seconds)
    finish(world)
    assert not world.of(Regrouped)


@pytest.mark.parametrize("update_s", [0, 0.5])
@pytest.mark.parametrize("rank", [0, 3])
def test_a_far_slower_worker_is_set_aside_only_if_its_update_is_slow_too(rank, update_s):
    world = calm(steps=200)
    world.slowness[rank], world.slow_updates[rank] = 10, update_s
    finish(world)
    assert (rank in training(world, 30, 50)) == (not update_s)
    assert steps(world, 30, 50) > 35


def test_no_streaming_pod_is_set_aside_for_being_slow(monkeypatch):
    streaming(monkeypatch)
    monkeypatch.setattr("cotune.worker.membership.watchdog.lagging", lambda ranks, *_: ranks)
    world = in_pods([0, 0, 0, 1], 20, checkpoint_every=0.5)
    world.streams, world.slowness[3] = True, 10
    finish(world)
    assert not world.of(Regrouped)


def test_a_slow_worker_is_tried_again_and_stays_once_it_has_recovered():
    world = calm(steps=400, step_s=1)
    world.slowness[3], world.slow_updates[3] = 10, 1
    world.at(200, world.slow_updates.clear)
    finish(world)
    assert [each.absent for each in world.of(Regrouped)] == [(3,), (), (3,), ()]
    gaps = [later.at - earlier.at for earlier, later in pairwise(world.of(Regrouped))]
    assert gaps[::2] == pytest.approx([120, 240], abs=5)


def test_a_streaming_pod_that_has_only_given_its_lead_up_is_waited_for(monkeypatch):
    streaming(monkeypatch)
    for tenths in range(25, 45):
        world = in_pods([0, 0, 1], 40, checkpoint_every=600)
        world.streams = True
        cut_off(world, 2, 3, tenths / 10)
        cut_off(world, 2, 3.01 + tenths / 10, 3)
        finish(world)
        assert not given_up(world)


@pytest.mark.parametrize("hosts", [{}, {1: "lead"}])
def test_a_streaming_pod_that_died_with_the_lead_is_not_waited_for(monkeypatch, hosts):
    streaming(monkeypatch)
    world = in_pods([0, 1, 1], 40, checkpoint_every=600)
    world.streams, world.hosts = True, hosts
    world.at(3, world.kill, 0, 1000)
    assert world.run() and judge(world) == [] and longest_wait(world) < 2


def test_the_wait_grows_with_each_failure():
    world = calm(steps=500, step_s=1)
    for began in range(3, 400, 100):
        cut_off(world, 3, began, 10)
    finish(world)
    waits = [each.at % 100 - 13 for each in world.of(Regrouped) if not each.absent]
    assert waits == pytest.approx([4, 19, 34, 64], abs=4)


def test_one_that_waits_is_taken_back_at_once_if_the_job_needs_it():
    world = calm(steps=200)
    world.quorum = 0.75
    for began in (3, 17):
        cut_off(world, 3, began, 10)
    world.at(31, world.kill, 2, 10)
    finish(world)
    assert training(world, 29, 31) == {0, 1, 2} and training(world, 33, 35) == {0, 1, 3}


@pytest.mark.parametrize("streams", [False, True])
@pytest.mark.parametrize("rank", [0, 3])
def test_a_hung_worker_is_set_aside_until_it_has_recovered(monkeypatch, rank, streams):
    world = streaming(monkeypatch, steps=400) if streams else calm(steps=400)
    world.at(3, world.hangs.update, {rank: 70})
    finish(world)
    assert training(world, 30, 70) == {0, 1, 2, 3} - {rank} and longest_wait(world) < 27
    assert [each.absent for each in world.of(Regrouped)] == [(rank,), ()]


@pytest.mark.parametrize("ranks", [[3], [1, 2, 3]])
def test_hung_workers_that_the_job_needs_are_waited_for(ranks):
    world = calm()
    world.quorum = 0.5 if len(ranks) > 1 else 1
    world.at(3.01, world.hangs.update, dict.fromkeys(ranks, 50))
    assert world.run() and judge(world) == []
    assert not world.of(Regrouped)


@pytest.mark.parametrize(
    ("trouble", "state", "why"),
    [
        (lambda it: sever(it, [({1}, {2})], 0, 40), "stalled", "ranks [1] cannot reach ranks [2]"),
        (lambda it: it.hangs.update({2: 40}), "stalled", "[2] have not finished their micro"),
        (lambda it: it.kill(1, 40), "stalled", "ranks [1] are away, and it needs 3 workers"),
        (lambda it: it.long_steps.update({(0, 20): 60}), "running", "ranks [0] is busy between"),
    ],
)
def test_a_job_that_stands_still_says_why(trouble, state, why):
    def look():
        leader = world.cluster.leader
        seen.append(job_status(leader.controller.jobs[JOB], leader._now()))

    world, seen = in_pods([0, 1, 2], 500, quorum=1), []
    world.at(3, trouble, world)
    for moment in (2, 25, 100):
        world.at(moment, look)
    finish(world)
    assert [each.state for each in seen] == ["running", state, "running"]
    assert why in seen[1].standstill.why and seen[1].standstill.seconds == pytest.approx(21, abs=2)
    assert not (seen[0].standstill or seen[2].standstill)


def test_a_standstill_that_is_not_explained_is_caught(monkeypatch):
    monkeypatch.setattr(Watchdog, "standstill", lambda _: None)
    world = in_pods([0, 1, 2], 30, quorum=1)
    world.at(3, world.hangs.update, {2: 50})
    assert world.run() and [each.split(":")[0] for each in judge(world)] == ["status"]


def test_a_start_that_the_leader_holds_back_says_why():
    def look():
        leader = world.cluster.leader
        seen.append(job_status(leader.controller.jobs[JOB], leader._now()).standstill)

    world, seen = in_pods([0, 1], 300, checkpoint_every=600), []
    for rank in (0, 1):
        cut_off(world, rank, 40, 60)
    world.at(41, Faults(world).relaunch)
    world.at(61, look)
    world.run(deadline=62)
    assert seen[0].cause == "launch" and seen[0].seconds == pytest.approx(20, abs=1)


def test_a_worker_that_is_still_set_aside_at_the_end_does_not_return_with_old_weights():
    world = in_pods([0, 1, 2], 60)
    sever(world, [({1}, {2})], 3, 1000)
    assert world.run(deadline=100) and judge(world) == []
    (error,) = [str(worker.error) for worker in world.workers if not worker.returned]
    assert "already finished" in error


@pytest.mark.parametrize("seed", range(12))
def test_one_that_is_taken_back_for_a_streaming_jobs_end_costs_no_step(monkeypatch, seed):
    streaming(monkeypatch)
    world = in_pods([0, 1, 2, 0], 40, seed, checkpoint_every=600)
    world.streams, world.network.latency, world.network.straggle = True, 0.02, 0.2
    when(world, lambda: world.front[1] == 3, lambda: cut_off(world, 3, 0, 8))
    when(world, lambda: world.front[1] == 32, lambda: cut_off(world, 3, 0, 6))
    finish(world)
    assert not given_up(world)
