import random

import pytest

from cotune.worker.core.quotas import Quotas, landing_shares


def timed(quotas, paces, start=0, seconds=6):
    for now in range(start, start + seconds):
        quotas.observe(now, enumerate(paces), least_s=0.01)
    return quotas


def test_a_slow_worker_keeps_its_micro_batches_where_shares_must_be_even():
    assert timed(Quotas(2, range(2), True), [5, 1]).of(1) == (0, 2)
    assert timed(Quotas(2, range(2), True, even=True), [5, 1]).of(1) == ()


@pytest.mark.parametrize("workers", [4, 5, 8, 32, 256])
@pytest.mark.parametrize("accumulation", [1, 2, 3, 4, 8, 32])
def test_with_one_worker_at_half_speed_most_of_all_workers_speed_is_kept(workers, accumulation):
    paces = [2.0] + [1.0] * (workers - 1)
    quotas = timed(Quotas(workers, range(workers), False), paces).of(accumulation)
    step_s = max(pace * quota for pace, quota in zip(paces, quotas, strict=True))
    assert sum(quotas) / step_s >= 0.85 * (workers - 0.5)
    assert sum(quotas) <= workers * accumulation


@pytest.mark.parametrize("streams", [False, True])
@pytest.mark.parametrize("workers", [8, 10, 32, 256])
@pytest.mark.parametrize("usual", [8, 12, 32, 100, 4096])
def test_with_other_sizes_it_is_kept_at_the_same_batch(workers, usual, streams):
    paces, pods = [1.0] * (workers - 1) + [2.0], [rank % 2 for rank in range(workers)]
    sizes = timed(Quotas(workers, range(workers), True, pods), paces).sizes(usual, 1, streams)
    step_s = max(pace * size for pace, size in zip(paces, sizes, strict=True))
    assert sum(sizes) == workers * usual >= 0.85 * (workers - 0.5) * step_s
    assert not streams or set(sizes[::2]) == {usual}


def test_sizes_stay_within_bounds_and_yield_to_quotas_that_do_as_well():
    assert timed(Quotas(2, range(2), True), [1, 3]).sizes(12, 1) == ()
    assert timed(Quotas(2, range(2), True), [1, 2]).sizes(12, 1) == (16, 8)
    assert timed(Quotas(8, range(8), True), [1] * 7 + [99]).sizes(12, 1) == ()
    assert timed(Quotas(4, range(4), True), [1, 1, 1, 2]).sizes(12, 7) == ()
    assert timed(Quotas(4, range(4), True), [1, 1, 1, 1]).sizes(12, 1) == ()
    assert timed(Quotas(4, [0, 1, 2], True), [1, 1, 2]).sizes(12, 1) == ()


def test_samples_are_not_shed_on_a_worker_that_is_a_little_slow_itself():
    assert timed(Quotas(4, range(4), True), [1.3, 1, 1, 2]).sizes(8, 1) == (7, 10, 10, 5)


def test_an_absent_ranks_share_is_done_by_the_others_unless_that_is_slow():
    assert Quotas(4, [0, 2, 3], False).of(3) == (4, 0, 4, 4)
    assert Quotas(4, [0, 2, 3], False).of(1) == (1, 0, 1, 1)
    assert Quotas(4, [0, 2, 3], True).of(1) == (2, 0, 1, 1)


def test_noise_and_a_passing_hitch_leave_the_shares_equal():
    quotas, draw = Quotas(16, range(16), False), random.Random(0)
    for now in range(2000):
        paces = [draw.lognormvariate(0, 0.15) for _ in range(16)]
        paces[3] *= 10 if now % 100 < 3 else 1
        quotas.observe(now, enumerate(paces), least_s=0.01)
        assert quotas.of(4) == ()


def test_a_slow_worker_gets_its_share_back():
    quotas = timed(Quotas(4, range(4), False), [1, 1, 1, 2])
    assert quotas.of(4) == (4, 4, 4, 2)
    assert timed(quotas, [1, 1, 1, 1], 6).of(4) == ()
    assert timed(quotas, [1, 1, 1, 9], 12).of(4)[3] == 0
    assert timed(quotas, [1, 1, 1], 200).of(4) == ()


def test_a_far_slower_worker_is_given_nothing_and_tried_ever_more_seldom():
    quotas, tried = Quotas(4, range(4), keeps_batch=True), []
    for now in range(1000):
        paces = {0: 0.1, 1: 0.1, 2: 0.1}
        if not quotas.of(1):
            paces[3] = 1.0
            tried.append(now)
        quotas.observe(now, paces.items(), 0.01)
    assert tried == [0, 1, 2, 3, 124, 365, 846]


def test_it_gets_no_lane_until_a_try_has_shown_it_well_again():
    quotas, well = Quotas(4, range(4), keeps_batch=True), {0: 0.1, 1: 0.1, 2: 0.1}
    seen = []
    for now, pace in (0, {3: 1}), (3, {3: 1}), (200, {}), (201, {3: 0.1}):
        quotas.observe(now, (well | pace).items(), 0.01)
        seen.append((bool(quotas.far_slower), quotas.may_crawl))
    assert seen == [(False, False), (True, True), (False, True), (False, False)]


@pytest.mark.parametrize(
    ("each", "away", "share"), [(4, 1, 1 / 2), (128, 9, 1 / 2), (4, 2, 1 / 3), (2, 1, 1 / 3)]
)
def test_streaming_pods_keep_their_weights_unless_that_adds_much_noise(each, away, share):
    shares = landing_shares(range(away, 2 * each), (), [0] * each + [1] * each)
    assert shares == pytest.approx({0: share, 1: 1 - share})


def test_a_pod_with_no_micro_batch_has_no_weight():
    assert landing_shares([2, 3], (), [0, 0, 1, 1]) == {1: 1}
    assert landing_shares(range(4), (0, 0, 2, 2), [0, 0, 1, 1]) == {0: 0, 1: 1}
