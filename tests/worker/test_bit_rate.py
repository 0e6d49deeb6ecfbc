from itertools import groupby
from math import inf
from statistics import fmean, harmonic_mean

import pytest
from hypothesis import given
from hypothesis import strategies as st

from cotune.core.configuration import LEAST_FITTING_SHARE
from cotune.worker.core.bit_rate import LEAST_SHARE, MOST_SHARE, BitRate

BITS, OWN_S = 0.4, 0.5


def bits_sent(
    capacities, queues=None, clock_ahead_s=0.0, straggling_s=0.0, least=inf, floor=inf, bits=BITS
):
    """A capacity is the bits that cross in a step's own time. They land a step late."""
    rate, now, sent = BitRate(), 0.0, [0.0]
    for capacity, queued_s in zip(capacities, queues or [0.0] * len(capacities), strict=True):
        waited_s = straggling_s + 0.01 + max(queued_s, OWN_S * (sent[-1] / capacity - 1))
        sent.append(rate.choose(bits, least_bits=least, floor_bits=floor))
        rate.hear({1: now + straggling_s + clock_ahead_s}, now + waited_s)
        rate.observe(OWN_S, now, now + waited_s)
        now += waited_s + OWN_S
    return sent[1:]


@given(st.lists(st.floats(0.01, 10), min_size=1, max_size=300))
def test_no_link_takes_a_run_below_the_bits_of_its_setting(capacities):
    sent = bits_sent(capacities)
    assert harmonic_mean(sent) >= BITS * (1 - 1e-9)
    assert LEAST_SHARE * BITS <= min(sent) <= max(sent) <= MOST_SHARE * BITS


@given(st.lists(st.floats(0.001, 10), min_size=1, max_size=300), st.floats(0.001, 0.39))
def test_bits_that_need_no_credit_keep_under_the_setting_and_over_both_floors(capacities, least):
    sent = bits_sent(capacities, least=least)
    assert max(least, LEAST_FITTING_SHARE * BITS) <= min(sent) <= max(sent) <= BITS * (1 + 1e-9)
    sent = bits_sent(capacities, least=least / 2, floor=0.0, bits=0.25)
    assert max(least / 2, 1 / 128) <= min(sent) <= max(sent) <= 0.25 * (1 + 1e-9)


def test_a_queue_takes_a_job_under_an_eighth_of_its_bits_only_where_its_floor_is_that_low():
    link = [5.0] * 50, [0.0] + [0.3] * 49
    assert bits_sent(*link, least=0.001, floor=1.0, bits=0.25)[-1] == pytest.approx(1 / 32)
    assert bits_sent(*link, least=0.001, floor=0.06, bits=0.25)[-1] == pytest.approx(0.02)


def test_a_short_wait_does_not_take_a_job_under_what_its_floor_carries():
    link = [5.0] * 100, [0.0] + [0.06] * 99
    assert bits_sent(*link, least=0.001, floor=0.1)[-1] == pytest.approx(BITS / 8)
    assert min(bits_sent(*link, least=0.001, floor=2.0)) == pytest.approx(BITS)


@pytest.mark.parametrize(("crossing_s", "share"), [(0.005, 1), (0.2, LEAST_FITTING_SHARE)])
def test_a_wait_lowers_no_bits_that_cross_at_once(crossing_s, share):
    rate = BitRate()
    for step in range(50):
        sent = rate.choose(BITS, least_bits=0.001)
        rate.crossed(crossing_s)
        rate.observe(OWN_S, step, step + 0.2)
    assert sent == pytest.approx(share * BITS)


def test_a_job_puts_up_with_a_short_queue_once_its_bits_are_few():
    sent = bits_sent([5.0] * 300, [0.0] + [0.02] * 299, least=0.001, floor=0.0)
    assert BITS / 4 < min(sent) < BITS / 2


def test_without_need_of_credit_a_job_sends_what_fits_for_good_and_soon_recovers():
    sent = bits_sent([0.1] * 500 + [5.0] * 20, least=0.01)
    assert sent[400:500] == pytest.approx([0.1] * 100, rel=0.25)
    assert sent[-1] == pytest.approx(BITS)


def test_a_spike_after_calm_is_met_with_what_fits():
    assert bits_sent([5.0] * 300 + [0.2] * 30)[-20:] == pytest.approx([0.2] * 20, rel=0.15)


def test_the_bits_rise_again_soon_after_a_long_spike():
    assert bits_sent([5.0] * 30 + [0.01] * 500 + [5.0] * 50)[-1] == MOST_SHARE * BITS


def test_waiting_for_a_slow_pod_lowers_no_bits():
    assert bits_sent([5.0] * 50, straggling_s=0.3) == bits_sent([5.0] * 50)


def test_the_first_steps_are_not_spent_on_finding_that_a_link_is_slow():
    assert max(bits_sent([BITS] * 20)) < 1.15 * BITS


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
        rate.observe(OWN_S, 0.0, 0.0)
    assert rate.choose(BITS, elsewhere=1 / 0.2) == pytest.approx(0.2)


def factored_steps(capacities, straggling_s=0.0):
    """Each step's choice of factors, its bits and its wait, where factors send half as much."""
    rate, now, sent, steps = BitRate(), 0.0, 0.0, []
    for capacity in capacities:
        waited_s, is_short = straggling_s + max(0, OWN_S * (sent / capacity - 1)), rate.is_short
        bits = rate.choose(BITS, sent_share=0.5 if is_short else 1)
        sent = bits / 2 if is_short else bits
        rate.hear({1: now + straggling_s}, now + waited_s)
        rate.judge_link(BITS, rate.strain)
        rate.observe(OWN_S, now, now + waited_s)
        now += waited_s + OWN_S
        steps.append((is_short, bits, waited_s / OWN_S))
    return zip(*steps, strict=True)


def test_factors_serve_only_while_the_link_is_short_and_then_spare_the_wait():
    are_short, bits, waits = factored_steps([5.0] * 20 + [0.6 * BITS] * 200 + [5.0] * 100)
    assert not any(are_short[:20] + are_short[255:])
    assert all(are_short[30:220])
    assert fmean(waits[30:220]) < 0.1
    assert harmonic_mean(bits[30:220]) >= BITS


@pytest.mark.parametrize(("capacity", "straggling_s"), [(1.05 * BITS, 0.0), (5.0, 2.0)])
def test_a_link_that_carries_the_settings_bits_is_never_short(capacity, straggling_s):
    are_short, _, _ = factored_steps([capacity] * 300, straggling_s)
    assert not any(are_short)


@pytest.mark.parametrize("share", [0.8, 0.85, 0.9, 0.95, 1.0])
def test_a_link_that_nearly_suffices_seldom_changes_the_coder(share):
    are_short, _, _ = factored_steps([share * BITS] * 500)
    assert len([*groupby(are_short)]) < 50


@given(st.lists(st.floats(0.01, 10), min_size=1, max_size=300))
def test_no_change_of_coder_takes_a_run_below_the_bits_of_its_setting(capacities):
    _, bits, _ = factored_steps(capacities)
    assert harmonic_mean(bits) >= BITS * (1 - 1e-9)


@pytest.mark.parametrize("is_queued", [False, True])
def test_a_queue_that_is_waited_out_before_the_update_lowers_the_bits_too(is_queued):
    rate, sent = BitRate(), []
    for step in range(20):
        now, wait_s = 10.0 * step, 0.01 + OWN_S * (step > 0)
        rate.hear_ahead({1: now if is_queued else now + wait_s - 0.01}, now, now + wait_s)
        sent.append(rate.choose(BITS, least_bits=0.0))
        rate.hear({1: now + 1}, now + 1.01)
        rate.observe(OWN_S, now + 1, now + 1.01)
    assert (sent[-1] < BITS / 2) == is_queued
