import numpy as np
import pytest

from cotune.core.configuration import Setting
from cotune.core.jobs import LinkSpec, RungCost
from cotune.core.measurements import LinkSample, Measurement, Parts, Signals, Transfer
from cotune.tuning.arrays import Grid
from cotune.tuning.learning.timing import Timing
from cotune.tuning.outlook import Outlook
from cotune.tuning.planning.board import Board, JobEntry
from cotune.tuning.planning.forecast import LinkForecast
from cotune.tuning.planning.granting import priorities
from cotune.tuning.planning.planner import Planner
from cotune.tuning.planning.queueing import Demand, implied_capacity, solve
from tests.tuning.toy import spec


def demand(sent_bytes, floor=0.0, links=1):
    count = len(sent_bytes)
    own_s, value = np.linspace(1, 2, count), np.linspace(2, 1, count)
    pace, floors = np.ones((count, links)), np.full(count, floor)
    return Demand(own_s, np.zeros(count), np.array(sent_bytes, dtype=float), value, pace, floors)


def settled(demand):
    congestion = solve(demand, np.zeros_like(demand.pace))
    for _ in range(20):
        congestion = solve(demand, congestion.shares)
    return congestion


def test_a_lone_job_waits_for_nobody_and_pays_nothing():
    congestion = settled(demand([0.5]))
    assert congestion.round_s == pytest.approx([1.5]) and congestion.price == pytest.approx([0])


@pytest.mark.parametrize("size", [0.01, 0.05, 0.3, 10.0])
def test_jobs_never_get_more_than_the_link_and_fill_it_when_they_ask_for_more(size):
    asked = demand([size] * 30)
    used = (size / settled(asked).round_s).sum()
    assert min((size / (asked.own_s + size)).sum(), 1) * 0.8 < used <= 1.001


@pytest.mark.parametrize("links", [1, 2])
@pytest.mark.parametrize("size", [0.02, 0.06, 0.2])
def test_the_price_is_what_the_other_jobs_really_lose(size, links):
    sizes = np.full(25, size)
    before = settled(demand(sizes, links=links))
    sizes[0] *= 1.02
    after = settled(demand(sizes, links=links))
    lost = (demand(sizes).value * np.log(after.round_s / before.round_s))[1:].sum()
    more = (sizes[0] / after.round_s[0] - size / before.round_s[0]) * before.price[0]
    assert more == pytest.approx(lost, rel=0.2)


def test_jobs_held_to_their_floors_cost_each_other_nothing():
    free, floored = settled(demand([1.0] * 20)), settled(demand([1.0] * 20, floor=0.5))
    assert floored.pace == pytest.approx(2.0, rel=0.01)
    assert (floored.price < free.price / 100).all()


def test_a_links_capacity_can_be_read_back_from_the_transfers_that_it_gives():
    asked = demand(np.linspace(0.01, 0.2, 20))
    congestion = settled(asked)
    rates = asked.sent_bytes / congestion.round_s
    assert implied_capacity(asked.pace, congestion.shares[:, 0], rates) == pytest.approx([1], 0.01)


def test_priority_goes_to_the_job_whose_waiting_costs_most_for_each_byte():
    light, urgent, heavy, local = priorities(np.array([1, 3, 1, 1.0]), np.array([1, 2, 9, 0.0]))
    assert urgent > light > heavy and local == 1


def forecasts(loads):
    forecast, free = LinkForecast(LinkSpec(0, 100.0)), []
    for second, load in enumerate(loads):
        ours = 20.0 * (second % 2)
        forecast.observe_sample(second, LinkSample(0, 1.0, 100 * load + ours, ours), 0.0)
        free.append(forecast.capacity(second))
    return np.array(free)


def test_the_forecast_ignores_our_own_bytes_and_follows_a_lasting_change_in_seconds():
    free = forecasts([0.5] * 100 + [0.8] * 30)
    assert free[:100] == pytest.approx(50) and free[103:] == pytest.approx(20)


def test_the_forecast_learns_to_ride_out_spikes_and_still_follows_a_lasting_change():
    free = forecasts(([0.5] * 20 + [0.8] * 4) * 8 + [0.2] * 30)
    assert 42 < free[60:192].min() <= free[60:192].max() <= 50
    assert free[205:] == pytest.approx(80)


def timed(setting, rounds, **changes):
    """Each round is a crossing's time, and then the time in the pod, coding and on the spine."""
    timing = Timing()
    for number, (busy_s, *waits) in enumerate(rounds * 4):
        parts, transfers = Parts(setting.batches, 0, *waits, 0), (Transfer(0, 100, busy_s),)
        times = setting.batches + sum(waits), setting.batches, waits[1]
        step = Measurement(
            "job", 1, number, 1, setting, *times, transfers, Signals(1.0), parts=parts
        )
        timing.observe(step, spec(**changes))
    return lambda other: [each[0] for each in timing.predict(Grid([other]), spec(**changes))[:2]]


def test_timing_tells_a_crossing_that_hides_behind_other_work_from_one_that_adds_to_it():
    crossings, setting = [0.02, 0.1, 0.25, 0.6, 1.5], Setting(2.0, 1)
    hiding = timed(setting, [(busy_s, 0.3, 0, max(busy_s - 0.3, 0)) for busy_s in crossings])
    adding = timed(setting, [(busy_s, 0.3, 0, busy_s) for busy_s in crossings])
    assert hiding(setting) == pytest.approx((1, 0.3), abs=0.04)
    assert adding(setting) == pytest.approx((1.3, 0), abs=0.04)
    assert adding(Setting(2.0, 1, landing="split")) == pytest.approx((0, 1.3), abs=0.04)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rest of the wait seems fixed")
def test_on_three_pods_a_wait_far_beyond_any_gateways_sending_also_shrinks_with_the_bits():
    predicted = timed(Setting(32, 1), [(0.3, 0, 0, 1.6)], pod_sizes={0: 1, 1: 1, 2: 1})
    assert predicted(Setting(16, 1))[0] < predicted(Setting(32, 1))[0]


def test_a_rung_that_was_never_run_is_timed_by_what_workers_measured_of_its_coding():
    costs = (RungCost(4.0, 16.0, 0.0, 0.1), RungCost(0.5, 16.0, 0.0, 0.4))
    predicted = timed(Setting(4.0, 1), [(0.5, 0.0, 0.05, 0.5)], costs=costs)
    assert sum(predicted(Setting(0.5, 1))) == pytest.approx(1.2)


def observe(timing, setting, rounds, micro_batch_s=1.0, sent_bits=None):
    compute_s, signals = micro_batch_s * setting.accumulation, Signals(1.0, sent_bits=sent_bits)
    sent = (Transfer(0, round(spec().gradient_bytes * (sent_bits or setting.bits) / 32), 1.0),)
    step = Measurement("job", 1, 1, 1, setting, compute_s + 1, compute_s, 0.0, sent, signals)
    for _ in range(rounds):
        timing.observe(step, spec())


@pytest.mark.parametrize(
    ("seen", "expected"),
    [
        ({1.9: 0.95}, {32: 32, 1.9: 0.95, 2: 2, 1.4: 0.7}),
        ({2.7: 9}, {8: 8, 2.7: 5.4}),
        ({1.9: 3.8}, {32: 32, 16: 16, 1.4: 2.8}),
        ({0.125: 0.4, 1: 1}, {0.5: 0.5, 0.25: 0.4, 0.03125: 0.4}),
    ],
)
def test_the_bits_that_a_job_really_sends_carry_over_only_to_like_rungs(seen, expected):
    timing, grid = Timing(), Grid(Setting(bits, 1) for bits in expected)
    for bits, sent_bits in seen.items():
        observe(timing, Setting(bits, 1), 3, sent_bits=sent_bits)
    predicted = 32 * timing.predict(grid, spec()).sent_bytes / spec().gradient_bytes
    assert dict(zip(grid.bits, predicted, strict=True)) == pytest.approx(expected)


def test_16_bits_look_cheaper_than_32_once_they_are_no_longer_packed():
    timing, half, whole = Timing(), Setting(16, 1), Setting(32, 1)
    observe(timing, whole, 3)
    # The pods' own payloads take 2 bits a value, and their merged one 12.
    sent, signals = (Transfer(0, spec().gradient_bytes * 7 // 32, 1.0),), Signals(1.0, sent_bits=2)
    for _ in range(5):
        timing.observe(Measurement("job", 1, 1, 1, half, 2.0, 1.0, 0.0, sent, signals), spec())
    observe(timing, half, 1)
    grid = Grid([half, whole])
    predicted = dict(zip(grid.bits, timing.predict(grid, spec()).sent_bytes, strict=True))
    assert predicted[16] < predicted[32]


def test_a_brief_slow_timing_of_another_accumulation_is_forgotten():
    timing = Timing()
    observe(timing, Setting(32, 4), 2, micro_batch_s=3.0)
    observe(timing, Setting(32, 8), 4)
    assert timing.compute_s(np.array([4.0])) == pytest.approx(12)
    observe(timing, Setting(32, 8), 40)
    assert timing.compute_s(np.array([4.0])) == pytest.approx(4, rel=0.02)


def test_a_monitors_noise_does_not_delay_the_news_of_a_large_change():
    forecast, random = LinkForecast(LinkSpec(0, 100.0)), np.random.default_rng(0)
    for second in range(600):
        load = 95 if second // 60 % 2 else 40
        forecast.observe_sample(second, LinkSample(0, 1.0, random.normal(load, 2), 0.0), 0.0)
        if second % 60 == 3:
            assert forecast.capacity(second) == pytest.approx(100 - load, abs=5)


@pytest.mark.parametrize("half_s", [3, 8, 15])
@pytest.mark.parametrize("monitored", [True, False])
def test_the_forecast_takes_the_mean_of_fast_waves_and_follows_their_end(half_s, monitored):
    loads = ([0.5] * half_s + [0.99] * half_s) * (150 // half_s) + [0.1] * 40
    forecast, free = LinkForecast(LinkSpec(0, 100.0)), []
    for second, load in enumerate(loads):
        if monitored:
            forecast.observe_sample(second, LinkSample(0, 1.0, 100 * load, 0.0), 0.0)
        else:
            forecast.observe_transfers(second, 100 * (1 - load), 1.0, 1.0)
        free.append(forecast.capacity(second))
    during = free[150:-40]
    assert min(during) > 5 and max(during) < min(1.6 * min(during), 35) and free[-1] > 75


@pytest.mark.parametrize("price", [0.1, 3.0, 30.0])
def test_no_price_makes_it_pay_to_send_as_much_for_the_same_progress_but_more_slowly(price):
    grid, ones = Grid([Setting(4.0, size) for size in (1, 2, 4)]), np.ones(3)
    unbarred = dict.fromkeys(Outlook._fields, 0 * ones) | {"recipe": 0, "recipe_work_s": 0.0}
    useless = {"own_s": grid.accumulation, "sent_bytes": ones, "progress_left": 1.0}
    board = Board(
        [JobEntry("job", grid, ones[:1], ones < 0, lambda: Outlook(**unbarred | useless), float)],
        None,
    )
    assert board.costs(ones[:1] / 10, price * ones[:1], slice(None)).argmin() == 0


def test_a_move_to_streaming_at_the_same_bits_counts_against_the_jobs_that_may_move():
    grid, ones = Grid([Setting(0.5, 1), Setting(0.5, 1, landing="split")]), np.ones(2)
    alike = dict.fromkeys(Outlook._fields, ones) | {"recipe": 0, "recipe_work_s": 0.0}
    outlook = Outlook(**alike | {"progress_left": 1.0})
    board = Board(
        [JobEntry(str(n), grid, ones[:1], ones < 0, lambda: outlook, float) for n in range(20)],
        None,
    )
    planner = Planner(board, ones[:1], True)
    assert sum(planner.move(row, 1) for row in range(20)) == 2
