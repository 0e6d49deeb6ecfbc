"""Each measure on a history made by hand, where its value is known."""

from operator import attrgetter

import pytest

from cotune.core.configuration import Configuration, Grant, Reason, Setting
from cotune.core.entries import Entry
from cotune.core.jobs import FleetSpec, LinkSpec
from cotune.core.measurements import Measurement, Signals
from cotune.history import events as ev
from cotune.history.results import results

CAPACITY, JOBS, END = 1000.0, [f"j{index}" for index in range(20)], 120


class History:
    def __init__(self, jobs=JOBS):
        fleet = FleetSpec((LinkSpec(0, CAPACITY), LinkSpec(1, CAPACITY)))
        self.events = [ev.RunStarted(0, ev.FORMAT, "live", "made", fleet, tuple(jobs))]
        self.versions = dict.fromkeys(jobs, 0)
        for job in jobs:
            self.events += [ev.JobSubmitted(0, job, 9, (0, 1)), ev.TargetReached(END, job, 1)]
            self.change(0, job)

    def change(self, at, job, bits=4, accumulation=4, ceiling=CAPACITY, priority=1, landing=""):
        number = self.versions[job] = self.versions[job] + 1
        setting, grant = Setting(bits, accumulation, landing=landing), Grant(ceiling, 1, priority)
        configuration = Configuration(job, 1, number, number, setting, grant, Reason("", ""))
        kind = "generation" if number == 1 else "change"
        self.events.append(ev.EntrySaved(at, Entry(number, kind, configuration)))

    def link(self, load, fleet=lambda second: 0.0, lost=lambda second: 0.0):
        """Each argument gives a share of the link for each second."""
        totals = [0.0, 0.0, 0.0]
        for second in range(END + 1):
            self.events.append(ev.LinkCounted(second, 0, "up", *totals, load(max(second - 1, 0))))
            shares = fleet(second), load(second), load(second) - lost(second)
            totals = [total + share * CAPACITY for total, share in zip(totals, shares, strict=True)]

    def results(self):
        return results(sorted(self.events, key=attrgetter("at")))


def test_time_to_loss_counts_from_submission_and_an_unfinished_job_fails_the_run():
    history = History([])
    for job, start, end in [("a", 10, 20), ("b", 0, 40)]:
        history.events += [ev.JobSubmitted(start, job, 36, (0,)), ev.TargetReached(end, job, 1)]
    outcome = history.results()
    assert (outcome.geomean_s, outcome.worker_hours) == pytest.approx((20, 0.5))
    assert outcome.worst_job.name == "b"
    history.events.append(ev.JobSubmitted(30, "c", 36, (0,)))
    outcome = history.results()
    assert (outcome.geomean_s, outcome.worst_job.name) == (None, "c")
    assert outcome.worker_hours == pytest.approx(0.6)


def test_tenants_kept_overall_and_in_the_worst_ten_seconds():
    history = History()
    history.link(lambda _: 0.8, lost=lambda second: 0.4 * (33 <= second < 38))
    outcome = history.results()
    assert outcome.tenants_kept == pytest.approx(1 - 5 * 0.5 / END)
    assert outcome.tenants_kept_worst_10s == pytest.approx(0.75)


def test_the_fleets_min_share_is_no_loss_to_tenants():
    history = History()
    history.link(lambda _: 1.3, lost=lambda _: 0.35)
    assert history.results().tenants_kept_worst_10s == pytest.approx(1)


def test_largest_move_counts_jobs_that_go_the_same_way_within_one_interval():
    history = History()
    for job, at, change in [
        ("j0", 10.6, {"bits": 2}),
        ("j1", 10.9, {"accumulation": 8}),
        ("j2", 11.3, {"bits": 1}),
        ("j3", 11.0, {"bits": 8}),
        ("j4", 12.4, {"bits": 2}),
        ("j5", 11.0, {"priority": 0.5}),
    ]:
        history.change(at, job, **change)
    herding = history.results().herding
    assert (herding.largest_move, herding.largest_move_with_priority) == (3 / 20, 4 / 20)


def test_a_link_with_few_jobs_cannot_herd():
    history = History(JOBS[:9])
    for job in JOBS[:9]:
        history.change(5, job, bits=2)
    assert history.results().herding.largest_move == 0


@pytest.mark.parametrize(("load", "restored", "expected"), [(1, 0, 0), (1, 10, 0.5), (0.5, 0, 1)])
def test_only_cuts_on_an_overloaded_link_are_exempt(load, restored, expected):
    history = History()
    history.link(lambda _: load)
    for job in JOBS:
        history.change(10, job, ceiling=5)
    for job in JOBS[:restored]:
        history.change(20, job)
    assert history.results().herding.largest_move == expected


def test_reversals_are_changes_of_direction_in_one_knob():
    history = History(["a"])
    for at, (bits, accumulation) in enumerate([(2, 4), (1, 8), (2, 8), (4, 16), (4, 8)], 1):
        history.change(at, "a", bits, accumulation)
    assert history.results().herding.reversals_per_job_minute == 2 / (END / 60)


def test_going_in_and_out_of_streaming_is_a_reversal_even_at_the_same_bits():
    history = History(["a"])
    for at, landing in enumerate(["split", "late", "", "split"], 1):
        history.change(at, "a", landing=landing)
    assert history.results().herding.reversals_per_job_minute == 2 / (END / 60)


def test_swing_ignores_what_follows_a_change_in_load():
    history = History()
    history.link(
        load=lambda second: 0.5 if second < 60 else 0.8,
        fleet=lambda second: (0.4 if second < 63 else 0.1) * (1.25 if second % 2 else 0.75),
    )
    herding = history.results().herding
    assert (herding.swing, herding.steady_s) == pytest.approx((0.25, 100))


def test_settling_is_when_nine_jobs_in_ten_have_made_their_last_change():
    history = History()
    history.link(lambda second: 0.5 if second < 30 else 0.9)
    for index, job in enumerate(JOBS):
        history.change(31, job, ceiling=100)
        history.change(32 + index, job, bits=2, ceiling=100)
    settling = history.results().settling
    assert (settling.changes, settling.rates_s, settling.settings_s) == (1, 1, 19)


def test_failover_runs_from_the_fault_to_the_next_leaders_first_entry():
    history = History(["a"])
    history.events += [ev.LeaderElected(0, 1), ev.LeaderElected(11.5, 0)]
    history.events += [ev.Fault(5, "kill", "controller:2"), ev.Fault(10, "kill", "controller:1")]
    history.change(12, "a", bits=2)
    (failover,) = history.results().failovers
    assert (failover.at, failover.elected_s, failover.next_saved_s) == (10, 1.5, 2)


def test_a_bad_trial_is_repeated_by_entering_the_setting_again():
    history, good, bad = History(["a"]), Setting(4, 4), Setting(1, 4)
    for step, setting in enumerate([good, bad, bad, good, bad, bad, good, bad], 1):
        measurement = Measurement("a", 1, step, 1, setting, 1.0, 1.0, 0.0, (), Signals(1.0))
        history.events.append(ev.StepMeasured(step, measurement))
    history.events.append(ev.SettingFailed(1.99, "a", bad, "stalled"))
    assert history.results().repeated_bad_trials == 2
