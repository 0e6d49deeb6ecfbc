"""What the real tuner says it saved, held against simulated runs, and as an operator sees it."""

import re
from unittest import mock

import pytest
from msgspec.structs import replace

from cotune.cli.operate_views import show_explanation
from cotune.controller.core.status import explain, fleet_status
from cotune.controller.metrics import Metrics
from cotune.core.accounts import Totals
from cotune.core.measurements import Transfer
from cotune.history.report import savings
from cotune.history.report.formats import duration
from cotune.history.report.page import render
from cotune.history.report.runs import content_of
from cotune.history.results import results
from cotune.lab import costs
from cotune.lab.costs import StandIn
from cotune.lab.scenario.model import ReplayJob
from cotune.lab.simulator import steps
from cotune.lab.simulator.simulation import Simulation, simulate
from tests.lab.scenario.samples import RECORDING, background, sample

# Four times as long, so that the job is past its warm-up when the rung of 1 bit stalls.
LONGER = re.sub(r"(?m)^([\d.]+,\d+),(\d+)", lambda m: f"{m[1]},{4 * int(m[2]) - 3}", RECORDING)


class Run:
    """A round takes 1 s of compute, and at 32 bits 4 s more to cross."""

    def __init__(self, folder, mode):
        spec, self.events = ReplayJob.spec, []
        with mock.patch.object(ReplayJob, "spec", lambda job: replace(spec(job), mode=mode)):
            scenario = sample(folder, rest=background((0, 0.75)), recording=LONGER)
            simulation = Simulation(scenario, "joint", self.events.append)
            simulation.run()
        self.controller, self.now = simulation.control.controller, simulation.world.clock.now
        self.explanation = explain(self.controller, self.now, "a", 0, 10**9, [])
        self.totals = self.explanation.job.totals


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    return [Run(tmp_path_factory.mktemp(mode), mode) for mode in ("full", "observe")]


def test_the_claim_and_the_forecast_do_not_flatter(runs):
    tuned, observed = (run.totals for run in runs)
    saved = observed.seconds - tuned.seconds
    assert saved > tuned.seconds and tuned.seconds == pytest.approx(runs[0].now, rel=0.02)
    assert 0.5 * saved < tuned.saved_s <= saved
    assert 0 < tuned.least_saved_s < saved < tuned.most_saved_s
    assert 0 < observed.least_forecast_s < saved
    assert 0.75 * saved < observed.forecast_s < 1.005 * saved
    assert tuned.saved_bytes == pytest.approx(observed.sent_bytes - tuned.sent_bytes, rel=0.25)
    assert observed.saved_s == tuned.forecast_s == 0


@pytest.mark.parametrize(
    ("guess", "least", "words"),
    [(120, 116, "at least 110 s"), (5, -3, "perhaps some time"), (0, 0, ""), (-5, -9, "")],
)
def test_a_forecast_names_no_most_that_tuning_could_save(guess, least, words):
    assert savings.forecast(Totals(forecast_s=guess, least_forecast_s=least)) == words


@pytest.mark.parametrize("load", [0, 0.75])
def test_small_crossings_that_wait_for_a_core_do_not_inflate_the_saving(
    tmp_path, monkeypatch, load
):
    """No monitor runs, and every crossing seems to take a second longer than its bytes need."""
    monkeypatch.setattr(steps, "Transfer", lambda pod, sent, s, *_: Transfer(pod, sent, s + 1))
    rows = "bits,accumulation,step,loss\n32,1,1,3\n32,1,300,1\n0.5,1,1,3\n0.5,1,300,1\n"
    parts = {"network": "monitor = false", "rest": background((0, load)), "recording": rows}
    tuned, own = (
        results(simulate(sample(tmp_path, **parts), policy)).jobs[0].totals
        for policy in ("joint", "untuned")
    )
    assert tuned.sent_bytes < own.sent_bytes / 4
    # Even had the exact run really waited that second, in each of its rounds.
    assert tuned.least_saved_s <= tuned.saved_s <= own.seconds + 300 - tuned.seconds
    assert " to " not in savings.saved(tuned)


@pytest.mark.parametrize("rungs", [(32,), (32, 16), (1,)], ids=["floats", "tuned", "pinned"])
def test_like_runs_are_compared_with_one_baseline(tmp_path, monkeypatch, rungs):
    """Floats leave out the three quarters of this gradient that are zeros."""
    monkeypatch.setattr(StandIn, "bits_sent_at", lambda _, rung: rung / 4 if rung > 8 else rung)
    rows = "".join(f"{bits},1,1,3\n{bits},1,300,1\n" for bits in rungs)
    parts = {"rest": background((0, 0.75)), "recording": "bits,accumulation,step,loss\n" + rows}
    costs._round_cost.cache_clear()
    scenario = sample(tmp_path, **parts)
    totals = results(simulate(scenario, "joint")).jobs[0].totals
    costs._round_cost.cache_clear()
    whole = 2 * scenario.jobs[0].stand_in.gradient_bytes * (totals.batches - totals.extra_batches)
    assert totals.sent_bytes + totals.saved_bytes == pytest.approx(whole, rel=0.05)
    assert totals.least_saved_s > 0


def test_explain_gives_predicted_times_with_the_owners_setting_and_the_evidence(runs, capsys):
    observed = runs[1]
    own = next(
        a for a in observed.explanation.assessments if a.setting == observed.explanation.job.own
    )
    assert own.round_s == pytest.approx(observed.explanation.job.step_s, rel=0.1)
    show_explanation(observed.explanation)
    lines = capsys.readouterr().out.splitlines()
    (row,) = [line for line in lines if "in force, own" in line]
    assert row.startswith("32 bits x1") and duration(own.round_s) in row and "rounds here" in row
    assert any(line.startswith("Forecast against its own 32 bits x1") for line in lines)
    assert any(line.startswith('  mode="full": ') for line in lines)


def test_the_metrics_and_the_report_give_the_same_account(runs):
    tuned = runs[0]
    metrics = Metrics(lambda: fleet_status(tuned.controller, tuned.now), lambda: 0)
    value, least = metrics.registry.get_sample_value, tuned.totals.saved_s
    assert value("cotune_job_saved_seconds", {"name": "a"}) == least
    assert value("cotune_fleet_saved_seconds", {"policy": "joint"}) == 2 * least
    spine_s = value("cotune_job_spent_seconds", {"name": "a", "part": "spine"})
    assert spine_s == tuned.totals.spine_s > 0
    content = content_of(tuned.events)
    assert content.jobs[0].totals == tuned.totals
    assert savings.saved(tuned.totals) in render(content)
    assert "forecast: " in render(content_of(runs[1].events))
