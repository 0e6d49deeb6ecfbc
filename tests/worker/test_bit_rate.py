from statistics import harmonic_mean

import pytest
from hypothesis import given
from hypothesis import strategies as st

from cotune.worker.core.bit_rate import BUSY_SHARE, LEAST_SHARE, MOST_SHARE, Arrival, BitRate

BITS, OWN_S = 0.4, 0.5


def bits_sent(capacities, queues=None, clock_ahead_s=0.0):
    """A capacity is the bits that cross in a step's own time."""
    rate, now, sent = BitRate(), 0.0, []
    for capacity, queued_s in zip(capacities, queues or [0.0] * len(capacities), strict=True):
        sent.append(rate.choose(BITS))
        first = now + 0.01 + queued_s
        came = Arrival(first, first + OWN_S * sent[-1] / capacity)
        rate.observe(OWN_S, {1: now + clock_ahead_s}, {1: came}, is_over=True)
        now += OWN_S
    return sent


@given(st.lists(st.floats(0.01, 10), min_size=1, max_size=300))
def test_no_link_takes_a_run_below_the_bits_of_its_setting(capacities):
    sent = bits_sent(capacities)
    assert harmonic_mean(sent) >= BITS * (1 - 1e-9)
    assert LEAST_SHARE * BITS <= min(sent) <= max(sent) <= MOST_SHARE * BITS


def test_a_spike_after_calm_is_met_with_what_fits():
    assert bits_sent([5.0] * 300 + [0.2] * 30)[-1] == pytest.approx(BUSY_SHARE * 0.2, rel=0.01)


def test_a_link_that_stays_slow_gets_the_bits_of_the_setting_once_credit_is_spent():
    assert bits_sent([5.0] * 30 + [0.1] * 100)[-1] == pytest.approx(BITS)


def test_an_idle_link_is_not_filled_once_credit_is_full():
    assert bits_sent([5.0] * 700)[-1] == pytest.approx(BITS)


def test_a_queue_of_other_jobs_bytes_lowers_the_bits():
    assert bits_sent([5.0] * 330, [0.0] * 300 + [0.3] * 30)[-1] < BITS / 2


@pytest.mark.parametrize("clock_ahead_s", [-4000.0, 4000.0])
def test_a_difference_between_clocks_is_not_taken_for_a_queue(clock_ahead_s):
    capacities = [5.0] * 50 + [0.3] * 20
    assert bits_sent(capacities, None, clock_ahead_s) == pytest.approx(bits_sent(capacities))


def test_a_pod_slows_for_the_pod_that_hears_it_worst():
    rate = BitRate()
    for _ in range(50):
        rate.choose(BITS)
    assert rate.choose(BITS, elsewhere=1 / 0.2) == pytest.approx(0.2)
