"""Swaps of machines, held against every swap that small fleets allow."""

import random
from collections import Counter
from itertools import permutations
from math import prod
from types import SimpleNamespace

import pytest

from cotune.cli.diagnosis import _beside_one_pod
from cotune.controller.core.placement import WORTH_MOVING, Profile, swaps
from cotune.core.accounts import Totals, Work

WORK = Work(0.9, 0.1)


def drawn(seed, jobs, pods, sizes):
    draws = random.Random(seed)
    return {
        f"job-{number}": Profile(
            {pod: draws.choice(sizes) for pod in draws.sample(range(pods), draws.randint(1, pods))},
            draws.choice([1.0, 1.01, *(draws.uniform(1.1, 9) for _ in range(6))]),
            WORK,
        )
        for number in range(jobs)
    }


def traded(fleet, name, other, source, target, workers):
    """None unless both jobs have those workers."""
    after = dict(fleet)
    for job, out, into in (name, source, target), (other, target, source):
        sizes = Counter(fleet[job].pod_sizes)
        if sizes[out] < workers:
            return None
        sizes.update({out: -workers, into: workers})
        after[job] = fleet[job].on(dict(+sizes))
    return after


def followed(fleet):
    restarted = set()
    for swap in swaps(fleet):
        one, two = swap.moves
        assert (one.from_pod, one.to_pod) == (two.to_pod, two.from_pod) and one.job != two.job
        after = traded(fleet, one.job, two.job, one.from_pod, one.to_pod, swap.workers)
        for move in swap.moves:
            was, now = fleet[move.job], after[move.job]
            assert (move.pod_sizes, move.step_s) == (now.pod_sizes, was.step_s)
            assert move.forecast_s == now.step_s and len(now.pod_sizes) <= len(was.pod_sizes)
        assert one.forecast_s < one.step_s
        assert swap.restarts == len({one.job, two.job} - restarted)
        restarted |= {one.job, two.job}
        fleet = after
    return fleet


def every_swap(fleet, pods, most):
    for names in permutations(fleet, 2):
        for way in permutations(range(pods), 2):
            for workers in range(1, most + 1):
                after = traded(fleet, *names, *way, workers)
                if after and all(
                    len(after[it].pod_sizes) <= len(fleet[it].pod_sizes) for it in names
                ):
                    yield after


@pytest.mark.parametrize("pods", [2, 3])
def test_the_swaps_can_be_made_and_leave_none_that_would_take_a_slow_job_out_of_a_pod(pods):
    for seed in range(60):
        fleet = followed(drawn(seed, 4, pods, (1, 2, 3)))
        slow = [name for name, job in fleet.items() if job.step_s > WORTH_MOVING]
        for after in every_swap(fleet, pods, 9):
            assert all(len(after[it].pod_sizes) == len(fleet[it].pod_sizes) for it in slow)


def test_evenly_split_jobs_of_one_size_end_as_well_as_any_series_of_swaps_can():
    def best(fleet):
        now = prod(job.step_s for job in fleet.values())
        better = (it for it in every_swap(fleet, 2, 1) if prod(j.step_s for j in it.values()) < now)
        return min(map(best, better), default=now)

    for seed in range(10):
        draws = random.Random(seed)
        fleet = {str(it): Profile({0: 1, 1: 1}, draws.uniform(1.1, 9), WORK) for it in range(5)}
        assert prod(it.step_s for it in followed(fleet).values()) == pytest.approx(best(fleet))


def test_forecasts_follow_the_bytes_that_still_cross():
    job = Profile(dict.fromkeys(range(4), 2), 4.0, WORK)
    assert job.on({0: 4, 1: 4}).step_s == pytest.approx(1 + 3 * 2 / 3)
    assert job.on({0: 8}).step_s == pytest.approx(1)


def test_the_weightier_of_two_jobs_gets_the_only_partner():
    fleet = {name: Profile({0: 1, 1: 1}, 2.0, WORK) for name in "ab"}
    fleet["c"] = Profile({0: 1, 1: 1}, 1.5, WORK, weight=10)
    assert [move.job for swap in swaps(fleet) for move in swap.moves] == ["c", "a"]


def test_four_hundred_jobs_of_four_sizes_pair_off_with_one_restart_each():
    fleet = {
        str(it): Profile(dict.fromkeys((0, 1), 16 << it % 4), 2 + it, WORK) for it in range(400)
    }
    assert all(len(job.pod_sizes) == 1 for job in followed(fleet).values())
    assert sum(swap.restarts for swap in swaps(fleet)) == 400


def mirroring(*sizes, **fields):
    times = sum(sizes) // min(sizes)
    fields |= {"may_mirror": True, "repeats": times}
    return Profile(dict(enumerate(sizes)), 0.9 * times + 0.1, WORK, **fields)


def test_the_forecast_for_a_job_that_mirrors_follows_its_smallest_pod():
    assert mirroring(1, 1, 1, 1).on({0: 2, 1: 1, 2: 1}).step_s == pytest.approx(3.7)
    assert mirroring(1, 1, 1, 1, may_rest=True).on({0: 2, 1: 1, 2: 1}).step_s == pytest.approx(1.9)
    assert mirroring(4, 4).on({0: 7, 1: 1}).step_s == pytest.approx(7.3)
    assert mirroring(4, 4).on({0: 8}).step_s == pytest.approx(1)


def test_no_swap_makes_a_partners_mirrored_steps_longer():
    fleet = {"small": mirroring(3, 3), "large": mirroring(4, 4)}
    assert not swaps(fleet)


def test_a_swap_that_gains_nothing_is_listed_only_on_the_way_to_one_that_does():
    fleet = {"wide": mirroring(1, 1, 1, 1), "a": Profile({1: 1}, 1.0, WORK)}
    assert not swaps(fleet)
    found = swaps(fleet | {"b": Profile({3: 1}, 1.0, WORK)})
    assert [it.moves[0].forecast_s for it in found[:2]] == pytest.approx([3.7, 1.9])
    assert [it.restarts for it in found[:2]] == [2, 1]


@pytest.mark.parametrize(("first_pod", "is_told"), [(0, True), (1, False)])
def test_a_job_that_rests_is_told_to_put_rank_0_in_its_largest_pod(first_pod, is_told):
    profile = mirroring(1, 3, may_rest=True, first_pod=first_pod)
    job = SimpleNamespace(profile=profile, workers=4, totals=Totals(batches=10))
    assert ("launch rank 0 in pod 1" in " ".join(_beside_one_pod(job))) == is_told
