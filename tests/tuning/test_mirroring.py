from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from cotune.core.configuration import Setting
from cotune.core.jobs import FleetSpec, LinkSpec
from cotune.core.measurements import LinkSample, Measurement, Parts, Signals, Transfer
from cotune.core.overrides import NO_OVERRIDES, Overrides
from cotune.core.terms import Limits, decide_terms, under
from cotune.history.results import results
from cotune.history.results.timeline import Timeline
from cotune.lab.scenario.generator import write_toml
from cotune.lab.scenario.loading import load
from cotune.lab.simulator.comparison import run_policy
from cotune.lab.simulator.simulation import simulate
from cotune.tuning.arrays import Grid
from cotune.tuning.learning.timing import Timing
from cotune.tuning.planning.network import Network, Traffic
from cotune.tuning.planning.queueing import Demand, solve
from tests.tuning.toy import settings_of, spec

MIRRORED, PLAIN, PACKED = Setting(32.0, 1, landing="mirror"), Setting(32.0, 1), Setting(16.0, 1)
TWINNED = Setting(32.0, 1, landing="twin")
TWINS = {"mirror": False, "twins": True}
JOB = {"workers": 2, "gradient": "4 MB", "compute": "100 ms", "max_steps": 100, "mirror": True}


def run(folder, loads, jobs=({},), policy="joint", faults=(), spine="800 Mb/s", **network):
    tables = [
        ("", {"name": "mirroring", "seed": 1}),
        ("[network]", {"pods": 2, "spine": spine} | network),
        ("[[background]]", {"load": [[f"{at} s", share] for at, share in loads]}),
        *(("[[faults]]", fault) for fault in faults),
        *(("[[jobs]]", JOB | {"name": "abc"[index]} | keys) for index, keys in enumerate(jobs)),
    ]
    write_toml(folder / "mirroring.toml", tables)
    events = simulate(load(folder / "mirroring.toml"), policy)
    outcome = results(events)
    assert outcome.geomean_s and not outcome.violations
    return outcome, list(Timeline.of(events).jobs.values())


def stays(job):
    every = settings_of(job)
    return [now for now, before in zip(every, [None, *every], strict=False) if now != before]


def test_new_jobs_on_a_slow_link_open_mirrored_and_take_twice_their_compute(tmp_path):
    outcome, jobs = run(tmp_path, [(0, 0.95)], [{"count": 12}])
    assert all(stays(job) == [MIRRORED] for job in jobs)
    assert 2 < outcome.geomean_s / 10 < 2.1


@pytest.mark.parametrize("words", [{}, {"tolerance": 0}, {"min_bits": 8}])
def test_with_no_word_they_open_twinned(tmp_path, words):
    outcome, jobs = run(tmp_path, [(0, 0.95)], [TWINS | words | {"count": 12}], round_trip="70 ms")
    assert all(stays(job) == [TWINNED] for job in jobs)
    assert 2 < outcome.geomean_s / 10 < 2.15


def test_a_job_twins_only_while_the_link_is_slow(tmp_path):
    _, (job,) = run(tmp_path, [(0, 0.4), (10, 0.95), (40, 0.4)], [TWINS | {"max_steps": 1200}])
    assert stays(job)[-3:] == [PACKED, TWINNED, PACKED]


@pytest.mark.parametrize("words", [{}, TWINS])
@pytest.mark.parametrize("monitor", [True, False])
def test_no_job_mirrors_on_an_idle_link(tmp_path, monitor, words):
    _, jobs = run(tmp_path, [(0, 0.0)], [words | {"count": 12}], spine="100 Gb/s", monitor=monitor)
    assert all(stays(job) == [PLAIN] for job in jobs)


@pytest.mark.parametrize("monitor", [True, False])
def test_a_job_mirrors_only_while_the_link_is_slow_and_comes_back_packed(tmp_path, monitor):
    loads = (0, 0.4), (10, 0.95), (40, 0.4)
    _, (job,) = run(tmp_path, loads, [{"max_steps": 1200}], monitor=monitor)
    assert stays(job)[-3:] == [PACKED, MIRRORED, PACKED]


def test_a_job_follows_waves_of_load_that_would_be_averaged_if_it_could_not_mirror(tmp_path):
    loads = [(at, 0.98 if at % 40 else 0.1) for at in range(0, 200, 20)]
    _, (job,) = run(tmp_path, loads, [{"max_steps": 900}])
    late = [(at, it.setting) for at, it in job.versions if at > 60]
    assert len(late) >= 4
    assert all(at % 20 < 5 and (setting == MIRRORED) == (at % 40 > 20) for at, setting in late)


def test_a_job_does_not_try_a_link_whose_round_trips_alone_would_cost_more(tmp_path):
    _, (job,) = run(tmp_path, [(0, 0.9), (3, 0.0)], round_trip="70 ms")
    assert stays(job) == [MIRRORED]


@pytest.mark.parametrize("policy", ["precision-only", "accumulation-only"])
def test_the_single_knobs_never_mirror(tmp_path, policy):
    _, (job,) = run(tmp_path, [(0, 0.95)], policy=policy)
    assert MIRRORED not in stays(job)


def test_the_one_pod_rival_takes_the_whole_batch_in_the_largest_pod(tmp_path):
    run(tmp_path, [(0, 0.95)], [{"workers": 4, "pod_sizes": [1, 3]}], "untuned")
    outcome = run_policy(load(tmp_path / "mirroring.toml"), "one-pod")
    assert outcome.geomean_s == pytest.approx(10 * 4 / 3, rel=0.06)


def timed(job, setting, compute_s, sent=1500, attempts=1, steps=20):
    timing, transfers = Timing(), (Transfer(0, sent, sent / 1e9),)
    times = compute_s + 0.01 + sent / 1e9, compute_s, 0.0
    for step in range(1, steps + 1):
        measured = Measurement("job", 1, step, 1, setting, *times, transfers, Signals(1.0))
        timing.observe(replace(measured, attempts=attempts), job)
    return timing.predict(Grid([PLAIN, MIRRORED]), job)


@pytest.mark.parametrize(("sizes", "times"), [((4, 4), 2), ((3, 1), 4), ((3, 2), 3), ((1,) * 4, 4)])
def test_mirrored_steps_tell_a_sums_compute_but_not_its_bytes(sizes, times):
    job = spec(pod_sizes=dict(enumerate(sizes)))
    own_s, _, (summed, mirrored) = timed(job, MIRRORED, 0.3 * times)
    assert own_s == pytest.approx([0.3, 0.3 * times + 0.01], abs=1e-3)
    assert summed >= job.gradient_bytes and not mirrored


@pytest.mark.parametrize(
    ("slowdown", "queued_s", "passes_s"),
    [(1.1, 0.0, 0.3), (2.0, 0.0, 0.3), (1.1, 0.1, 0.2), (1.1, 0.29, 0.15)],
)
def test_twinned_steps_tell_how_far_twins_slow_a_job_and_what_its_own_passes_take(
    slowdown, queued_s, passes_s
):
    timing, job, parts = Timing(), spec(), Parts(0.3 * slowdown, 0.0, 0.0, 0.0, 0.0, 0.01)
    for step in range(1, 5):
        times, signals = (0.3 * slowdown + 0.01, 0.3, 0.0), Signals(1.0, queued_s=queued_s)
        measured = Measurement("job", 1, step, 1, TWINNED, *times, (), signals)
        timing.observe(replace(measured, parts=parts), job)
    own_s = timing.predict(Grid([PLAIN, TWINNED]), job).own_s
    assert own_s == pytest.approx([passes_s + 0.01, 0.3 * slowdown + 0.01])


@pytest.mark.parametrize(
    "limits", [{}, {"tolerance": 0.02}, {"tolerance": 0}, {"min_bits": 32}, {"target": "held-out"}]
)
def test_a_job_that_can_twin_needs_no_word_for_it_but_any_word_on_mirroring_ends_it(limits):
    able = replace(spec(), offered=(PLAIN, PACKED), default=PLAIN)

    def landings(operator=NO_OVERRIDES, **words):
        said = Limits(**{"can_mirror": True, "can_twin": True} | limits | words)
        job = under(decide_terms(replace(able, limits=said.plain), said), operator)
        assert not job.could_mirror or not said.can_twin
        return {each.landing for each in job.harmless} - {""}

    assert landings() == {"twin"} and not landings(can_twin=False)
    assert not landings(mirror=False) and not landings(Overrides(mirror=False))
    assert landings(mirror=True) == landings(Overrides(mirror=True)) == {"mirror"}


@pytest.mark.parametrize(("every", "tries_a_sum"), [(5, True), (40, False)])
def test_a_job_whose_twins_often_miss_expects_a_packed_sum_to_send_less(every, tries_a_sum):
    timing, job = Timing(), spec()
    for step in range(1, 40 + every // 2):
        sent = (Transfer(0, 1500 if step % every else job.gradient_bytes, 0.01),)
        measured = Measurement("job", 1, step, 1, TWINNED, 0.6, 0.3, 0.0, sent, Signals(1.0))
        timing.observe(measured, job)
    packed, twinned = timing.predict(Grid([PACKED, TWINNED]), job).sent_bytes
    assert (packed < twinned) == tries_a_sum


def test_a_mirrored_steps_long_update_is_known_at_once():
    assert timed(spec(), MIRRORED, 0.001, steps=3).own_s[1] == pytest.approx(0.011, rel=0.01)


def test_the_bytes_of_the_last_sum_do_not_count_against_mirroring():
    assert not timed(spec(), MIRRORED, 0.6, sent=750_000_000, steps=1).sent_bytes[1]


def test_bytes_that_have_dwindled_to_nothing_leave_the_price_alone():
    def price(dwindled):
        ones = np.ones(3)
        sent, pace = np.array([3e5, 0.0, dwindled]), np.full((3, 2), 1e-7)
        return solve(Demand(ones / 10, 0 * ones, sent, ones / 3, pace, ones), 0 * pace).price[1]

    assert price(1e-12) == pytest.approx(price(0.0))


def test_redone_steps_count_against_mirroring():
    times = timed(spec(), MIRRORED, 0.6, sent=750_000_000, attempts=2)
    assert times.sent_bytes[1] == pytest.approx(750_000_000, rel=0.1)


def test_new_jobs_soon_leave_a_link_that_turns_out_to_be_slow(tmp_path):
    outcome, jobs = run(tmp_path, [(0, 0.8)], [{"count": 12, "max_steps": 60}], monitor=False)
    assert 0.1 < outcome.herding.largest_move <= 0.2
    assert sum(MIRRORED in stays(job) for job in jobs) >= 10


def test_the_jobs_that_gain_most_for_a_byte_get_the_link(tmp_path):
    groups = {"count": 3, "gradient": "1 MB", "max_steps": 200}, {"count": 9}
    outcome, jobs = run(tmp_path, [(0, 0.8)], groups)
    assert [settings_of(job)[70] for job in jobs] == [PACKED] * 3 + [MIRRORED] * 9
    assert outcome.herding.reversals_per_job_minute < 0.5


@pytest.mark.parametrize(("sizes", "landing"), [([3, 1], "rest"), ([2, 2], "mirror")])
def test_only_uneven_pods_rest(tmp_path, sizes, landing):
    _, (job,) = run(tmp_path, [(0, 0.95)], [{"workers": 4, "pod_sizes": sizes, "rest": True}])
    assert stays(job)[-1].landing == landing


def test_a_fleet_does_not_chase_waves_that_are_too_quick_for_it(tmp_path):
    loads = [(at, 0.98 if at % 14 else 0.1) for at in range(0, 200, 7)]
    _, jobs = run(tmp_path, loads, [{"count": 10, "max_steps": 450}])
    late = [[it.setting for at, it in job.versions if 45 < at < 73] for job in jobs]
    assert sum(len(set(each)) > 1 for each in late) <= 2


def ceiling_at(job, time):
    return [it.grant.ceiling for at, it in job.versions if at < time][-1]


@pytest.mark.parametrize("sender", [{"mirror": False}, {}])
def test_under_a_cap_a_sender_gets_what_the_jobs_that_mirror_can_spare(tmp_path, sender):
    groups = {"count": 5, "gradient": "20 MB", "max_steps": 400}, sender | {"max_steps": 400}
    _, (*lenders, job) = run(tmp_path, [(0, 0.0)], groups, fleet_cap="30 MB/s")
    assert [ceiling_at(it, 40) for it in lenders] == pytest.approx([1.25e6] * 5, rel=0.15)
    assert 20e6 < ceiling_at(job, 40) <= 23.75e6 and stays(job)[-1] == PACKED


def test_a_job_sends_only_once_it_has_got_back_what_it_lent(tmp_path):
    groups = {"count": 5, "max_steps": 300}, {"mirror": False, "max_steps": 150}
    _, (*jobs, _) = run(tmp_path, [(0, 0.0)], groups, fleet_cap="30 MB/s")
    pairs = [pair for job in jobs for pair in pairwise(it for _, it in job.versions)]
    returns = [old for old, new in pairs if old.setting == MIRRORED != new.setting]
    assert returns and all(it.grant.ceiling > 10e6 for it in returns)


def test_a_job_whose_checkpoints_cross_the_spine_lends_nothing(tmp_path):
    groups = {"count": 5, "gradient": "20 MB", "max_steps": 200}, {"mirror": False}
    _, (*jobs, _) = run(tmp_path, [(0, 0.0)], groups, fleet_cap="30 MB/s", store_pod=0)
    assert all(ceiling_at(it, 25) > 4e6 for it in jobs)


def after(*stays, at):
    """What is expected of a setting, after stays of (setting, steps, bits sent, seconds waited)."""
    timing, job = Timing(), spec()
    for setting, steps, bits, waited_s in stays:
        sent = int(job.gradient_bytes * (bits or setting.bits) / 32) * (setting != MIRRORED)
        signals, transfers = Signals(1.0, sent_bits=bits), (Transfer(0, sent, 0.1),)
        times = 0.3 + waited_s, 0.3, 0.0
        for _ in range(steps):
            timing.observe(Measurement("job", 1, 1, 1, setting, *times, transfers, signals), job)
    own_s, _, sent = timing.predict(Grid([at]), job)
    return own_s[0], 32 * sent[0] / job.gradient_bytes


CODED, AWAY = Setting(2.7, 1), (MIRRORED, 5, None, 0.0)


@pytest.mark.parametrize(
    ("stays", "setting", "bits"),
    [
        ([AWAY], PACKED, 11),
        ([AWAY, (PACKED, 2, None, 0.1), AWAY], PACKED, 11),
        ([AWAY, (PACKED, 20, None, 0.1), AWAY], PACKED, 16),
        ([(PACKED, 20, 7, 0.1), AWAY, (PACKED, 2, None, 0.1), AWAY], PACKED, 7),
        ([AWAY, (CODED, 2, 8, 0.1), AWAY], CODED, 2.7),
        ([(CODED, 12, 8, 0.1), AWAY], CODED, 2.7),
        ([(CODED, 40, 2, 0.1), AWAY, (CODED, 5, 6, 0.1), AWAY], CODED, 2),
        ([(CODED, 40, 2, 0.1), AWAY, (CODED, 90, 6, 0.1)], CODED, 6),
    ],
)
def test_a_return_to_the_link_is_not_judged_by_its_first_few_sums(stays, setting, bits):
    assert after(*stays, at=setting)[1] == pytest.approx(bits, rel=0.01)


def test_the_waits_that_drove_a_job_off_the_link_are_forgotten():
    driven, long_away = (PACKED, 20, 11, 0.6), (MIRRORED, 150, None, 0.0)
    assert after(driven, at=PACKED)[0] == pytest.approx(0.8)
    assert after(driven, long_away, at=PACKED)[0] < after(long_away, at=PACKED)[0] + 0.05


def test_small_crossings_that_wait_for_a_core_do_not_overrule_a_monitor():
    network, ones = Network(FleetSpec((LinkSpec(0, 25e6),))), np.ones((2, 1))
    network.observe_sample(0.0, LinkSample(0, 1.0, 20_000_000, 0))
    idle, leaving = np.zeros(2), np.ones(2, bool)
    network.observe_transfers(0.0, Traffic(ones, ones, idle, idle, idle, leaving, leaving))
    tells = network.tells(0.0, ones, np.array([0.05, 0.5]), np.array([2e4, 1e6]))
    assert tells.tolist() == [False, True]


def test_twinned_jobs_begin_to_stream_two_at_a_time(tmp_path, monkeypatch):
    # A live job opens otherwise, as it has yet to read its travel.
    monkeypatch.setattr("cotune.tuning.search._first_streamed", lambda spec: None)
    jobs = [TWINS | {"count": 12, "tolerance": 0.02, "max_steps": 300}]
    outcome, jobs = run(tmp_path, [(0, 0.9)], jobs)
    assert all(stays(job)[0] == TWINNED and stays(job)[-1].kind.pods_differ for job in jobs)
    assert 0.1 < outcome.herding.largest_move <= 0.2
