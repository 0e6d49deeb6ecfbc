import asyncio
import heapq
import random
from collections import deque
from itertools import accumulate, combinations
from math import inf
from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from cotune.core.configuration import Grant
from cotune.transport import pacer as pacer_module
from cotune.transport.pacer import Pacer, wire_bytes
from cotune.transport.pacing import BUCKET_DEPTH_S, RoundBytes, TokenBucket, YieldingWindow

CAPACITY, BUFFER_S, BASE_RTT, SEGMENT = 12.5e6, 0.01, 1e-4, 1448


@given(st.lists(st.tuples(st.floats(0, 0.3), st.integers(1, 100)), max_size=30))
def test_no_stretch_of_time_holds_more_than_the_rate_and_one_bucket(takes):
    bucket, sizes = TokenBucket(1000), [size for _, size in takes]
    asked = accumulate(gap for gap, _ in takes)
    left = [max(now, bucket.take(size, now)) for now, size in zip(asked, sizes, strict=True)]
    for first, last in combinations(range(len(takes)), 2):
        allowed = bucket.rate * (left[last] - left[first] + BUCKET_DEPTH_S)
        assert sum(sizes[first + 1 : last + 1]) <= allowed + 1e-6


@pytest.mark.parametrize("last_round", [0.25, 0.8, 1.0, 4.0])
def test_an_upload_gets_the_lesser_of_its_ceiling_and_the_last_rounds_rate(monkeypatch, last_round):
    ceiling, size, times = 1.25e6, 50_000_000, [0.0]

    async def sleep(seconds):
        times.append(times[-1] + max(seconds, 0))

    monkeypatch.setattr(pacer_module, "time", SimpleNamespace(monotonic=lambda: times[-1]))
    monkeypatch.setattr(pacer_module, "asyncio", SimpleNamespace(sleep=sleep))
    pacer = Pacer(1.0, 1.0, BUFFER_S)
    pacer.obey(Grant(ceiling, 0.0))
    pacer.usage.sent_bytes = last_round * ceiling
    pacer.usage.busy.cover(0.0, 1.0)
    pacer.begin(RoundBytes(0))
    asyncio.run(pacer.spend(size))
    assert wire_bytes(size) / times[-1] == pytest.approx(min(last_round, 1) * ceiling, rel=0.01)


def test_a_cut_leaves_no_credit_from_the_old_rate():
    bucket = TokenBucket(1e9)
    bucket.take(1, now=0)
    bucket.rate = 1000
    assert bucket.take(1000, now=100) == pytest.approx(101 - BUCKET_DEPTH_S)


def share_a_queue(windows, load, seconds=3.0, buffer_s=BUFFER_S, extra=lambda: 0.0):
    """Senders with endless bytes in one FIFO beside a steady load: their rates, and the queue.

    Both are of the last two seconds. `extra` gives a delay that is not the senders' doing.
    """
    events = [(index * 1e-3, index) for index in range(len(windows))]
    flying, sent = [deque() for _ in windows], [0] * len(windows)
    queue_s = then = 0.0
    queues = []
    while (now := events[0][0]) < seconds:
        index = heapq.heappop(events)[1]
        window, writes = windows[index], flying[index]
        queue_s, then = min(max(0.0, queue_s - (1 - load) * (now - then)), buffer_s), now
        while writes and writes[0][0] <= now:
            _, size, rtt, overflowed = writes.popleft()
            window.acknowledged(size, rtt, now, held_back=True)
            if overflowed:
                window.lost(now)
                window.dropped += 1
        while (opens_at := window.opens_at(sum(size for _, size, *_ in writes))) <= now:
            size = window.quantum
            queue_s += size / CAPACITY
            window.wrote(size, now)
            rtt, other_s = BASE_RTT + queue_s, extra()
            writes.append((now + BASE_RTT + queue_s + other_s, size, rtt + other_s, rtt > buffer_s))
            if now > seconds - 2:
                sent[index] += size
                queues.append(queue_s)
        heapq.heappush(events, (min(opens_at, writes[0][0]) if writes else opens_at, index))
    return [size / 2 for size in sent], sum(queues) / len(queues)


@pytest.mark.parametrize("senders", [1, 4, 40])
@pytest.mark.parametrize("load", [0.0, 0.7, 0.9])
def test_senders_fill_the_free_capacity_evenly_and_stay_inside_the_buffer(senders, load):
    windows = [YieldingWindow(BUFFER_S, SEGMENT, BASE_RTT) for _ in range(senders)]
    rates, queue_s = share_a_queue(windows, load)
    assert sum(rates) == pytest.approx((1 - load) * CAPACITY, rel=0.05)
    jain_index = sum(rates) ** 2 / senders / sum(rate**2 for rate in rates)
    assert jain_index > 0.85 and queue_s < BUFFER_S
    assert min(rates) > 0.3 * sum(rates) / senders
    # Forty senders alone on a link are known to settle unevenly.
    assert max(rates) < 1.2 * min(rates) or (senders, load) == (40, 0.0)


def test_a_heavier_sender_gets_more():
    windows = [YieldingWindow(BUFFER_S, SEGMENT, BASE_RTT) for _ in range(20)]
    windows[0].weight = 4.0
    rates, _ = share_a_queue(windows, 0.7)
    assert rates[0] / (sum(rates[1:]) / 19) == pytest.approx(4, rel=0.3)


@pytest.mark.parametrize("least_rtt", [BASE_RTT, BUFFER_S], ids=["seen empty", "never seen empty"])
@pytest.mark.parametrize("lag", [None, -(10**9)], ids=["level", "far ahead"])
def test_on_a_full_link_a_sender_keeps_to_its_floor(least_rtt, lag):
    window = YieldingWindow(BUFFER_S, SEGMENT, least_rtt)
    window.floor = 50_000
    if lag:
        window.trail(lag)
    (rate,), _ = share_a_queue([window], 1.1)
    assert rate == pytest.approx(window.floor, rel=0.1)


@pytest.mark.parametrize("senders", [1, 8])
@pytest.mark.parametrize(
    ("least", "most"), [(0.13, 0.13), (0.03, 0.03), (0.0, 0.13)], ids=["long", "short", "bursts"]
)
def test_a_queue_that_stands_deeper_than_the_stated_buffer_holds_no_sender_back(
    senders, least, most
):
    windows = [YieldingWindow(BUFFER_S, SEGMENT, BASE_RTT) for _ in range(senders)]
    for window in windows:
        window.floor = 0.05 * CAPACITY / senders
    draw = random.Random(0)
    rates, _ = share_a_queue(windows, 0.5, 12, 0.2, lambda: draw.uniform(least, most))
    assert sum(rates) > 0.7 * 0.5 * CAPACITY  # Their floors are a seventh of that.


def test_a_deep_buffer_that_others_keep_full_is_left_to_them():
    window = YieldingWindow(BUFFER_S, SEGMENT, BASE_RTT)
    window.floor = 50_000
    (rate,), _ = share_a_queue([window], 1.1, seconds=30, buffer_s=0.13)
    assert rate < 1.5 * window.floor


def test_a_gateway_that_sends_more_than_it_gets_is_not_taken_to_be_ahead():
    last = RoundBytes(1000)
    last.delivered, last.received = 9000, 1000
    halfway = last.again()
    halfway.delivered, halfway.received = 4500, 500
    assert (halfway.lag, halfway.share_left) == (0, 0.5)


def test_bytes_that_the_kernel_sent_unasked_are_repaid_up_to_a_limit():
    bucket = TokenBucket(1000)
    bucket.repay(500, now=10, longest_debt_s=1)
    assert bucket.take(0, now=10) == pytest.approx(10.5 - BUCKET_DEPTH_S)
    bucket.repay(1e6, now=10, longest_debt_s=1)
    assert bucket.take(0, now=10) == 11


@pytest.mark.parametrize("protected", [False, True])
def test_a_transfer_keeps_the_last_ones_window_only_where_tenants_are_protected(protected):
    window = YieldingWindow(0.08, 1448, 0.001, protected)
    for now, rtt in enumerate([0.001] * 8 + [0.04]):
        window.acknowledged(1 << 24, rtt, now, held_back=True)
    assert window.opens_at(200_000) < inf
    window.restart()
    assert (window.opens_at(200_000) < inf) == protected


def test_on_a_protected_link_a_queue_that_suits_a_high_priority_stops_a_low_one():
    def settled_quantum(priority):
        pacer = Pacer(1.0, 1.0, 0.08, protected=True)
        pacer.obey(Grant(inf, 0.0, priority))
        window = YieldingWindow(pacer.buffer_s, 1448, 0.001, pacer.protected)
        window.weight = pacer.priority
        for trip in range(10):
            window.acknowledged(1 << 24, 0.03, 0.03 * trip, held_back=True)
        return window.quantum

    assert settled_quantum(4) > 5 * settled_quantum(1 / 4)


@pytest.mark.parametrize(("delay_s", "is_kept"), [(0.0015, True), (0.003, False)])
def test_a_fast_transfer_begins_small_only_after_one_that_met_its_target(delay_s, is_kept):
    window = YieldingWindow(0.01, 8948, 1e-4)
    for step in range(9):
        window.acknowledged(1 << 24, 2e-4, step / 1e3, held_back=True)
    window.acknowledged(1 << 20, delay_s, 0.02, held_back=False)
    before = window.quantum
    window.restart()
    assert before > 1 << 20 and (window.quantum == before) == is_kept
