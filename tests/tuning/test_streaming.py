"""When a job whose owner lets it stream does so, and at how many bits."""

import math
from pathlib import Path

import pytest
import torch
from msgspec.structs import replace

from cotune.core.configuration import SAFE_BITS, Setting
from cotune.core.jobs import FleetSpec, LinkSpec, RungCost
from cotune.core.measurements import LinkSample, Measurement, Parts, Signals, Transfer, trips_s
from cotune.lab.scenario.generator import indexed
from cotune.tuning.arrays import Grid
from cotune.tuning.learning.timing import Timing
from cotune.tuning.policies import make_policy
from tests.tuning.test_no_harm import (
    CONGESTED_S,
    GRADIENT_BYTES,
    MICRO_BATCH_S,
    Run,
    declared,
)
from tests.tuning.toy import Bench, Model, Student, play, settings_of, spec

EXACT, FEWEST = Setting(32, 1), Setting(0.35, 1, landing="split")


def opening(load, idle_crossing_s, pods=2, **options):
    capacity = GRADIENT_BYTES / idle_crossing_s
    policy = make_policy("joint", FleetSpec(tuple(LinkSpec(n, capacity) for n in range(pods))))
    for pod in range(0 if load is None else pods):
        policy.observe_link(0.0, LinkSample(pod, 1.0, load * capacity, 0.0))
    spec = declared(dict.fromkeys(range(pods), 1), max_steps=300, **{"tolerance": 0.02} | options)
    policy.admit(0.0, spec, None)
    decision = policy.start(0.0, spec.name, "first", 0, {})
    assert not decision.risky
    return decision.setting


@pytest.mark.parametrize(
    ("load", "idle_crossing_s", "first"),
    [(0.0, 0.05, EXACT), (0.8, 0.001, EXACT), (0.8, 0.05, FEWEST), (0.0, 5.0, FEWEST)],
)
def test_a_job_streams_from_its_first_step_only_on_a_link_known_to_be_slow(
    load, idle_crossing_s, first
):
    assert opening(load, idle_crossing_s) == first


@pytest.mark.parametrize(("idle_crossing_s", "first"), [(0.8, EXACT), (1600.0, FEWEST)])
def test_with_no_monitor_a_link_is_known_to_be_slow_by_its_capacity(idle_crossing_s, first):
    assert opening(None, idle_crossing_s) == first


@pytest.mark.parametrize(("pods", "bits"), [(2, 0.35), (3, 0.7), (4, 1), (5, 16), (8, 16)])
def test_more_pods_need_more_bits_and_too_many_stay_one_model(pods, bits):
    setting = opening(0.9, 5.0, pods)
    assert (setting.bits, setting.streams) == (bits, pods <= 4)


class Signs(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 1e-3})


@pytest.mark.parametrize("pods", [2, 3, 4])
def test_a_tolerance_streams_no_optimizer_whose_moments_are_unknown(monkeypatch, pods):
    assert opening(0.9, 5.0, pods).streams
    monkeypatch.setattr(torch.optim, "AdamW", Signs)
    assert opening(0.9, 5.0, pods) == Setting(16, 1)


def test_the_owners_limits_bound_or_forbid_streaming_at_the_opening_too():
    assert opening(0.9, 5.0, min_bits=1, tolerance=None) == Setting(1, 1, landing="split")
    assert opening(0.9, 5.0, min_bits=8) == Setting(8, 1)
    assert opening(0.9, 5.0, max_local_steps=1) == Setting(16, 1)
    assert opening(0.9, 5.0, tolerance=None) == Setting(16, 1)
    assert opening(0.9, 5.0, tolerance=None, min_bits=2.7) == Setting(SAFE_BITS, 1)
    assert opening(0.9, 5.0, tolerance=0) == Setting(16, 1)


class DearRun(Run):
    streaming_s = 0.0

    def _measure(self, floor):
        step = super()._measure(floor)
        more_s = self.streaming_s * step.setting.streams
        spine_s = step.step_s - step.compute_s
        parts = Parts(step.compute_s, 0.0, 0.0, more_s, spine_s, 0.0)
        return replace(step, step_s=step.step_s + more_s, parts=parts)


@pytest.mark.parametrize(("share", "goes_back"), [(0.0, False), (0.15, False), (1.0, True)])
def test_on_a_link_that_has_cleared_only_dear_streaming_is_given_up(share, goes_back):
    run = DearRun(declared(epochs=50, tolerance=0.02), crossing_s=0.01)
    whole, run.capacity = run.capacity, run.capacity / 300
    run.others = whole - run.capacity
    run.streaming_s = share * MICRO_BATCH_S
    assert run.train(20)[-1].streams
    run.capacity, run.others = whole, 0.0
    assert all(each.streams for each in run.train(300)[20:]) != goes_back


@pytest.mark.parametrize(
    ("terms", "fewest_bits"),
    [
        ({"tolerance": 0}, 16),
        ({"tolerance": 0.01}, 0.7),
        ({"tolerance": 0.06}, 0.125),
        ({"extra_training": 0.05}, 0.7),
        ({"extra_training": 0.25}, 0.125),
    ],
)
def test_the_owners_terms_say_how_few_bits_a_scarce_link_may_be_given(terms, fewest_bits):
    settings = Run(declared(epochs=50, **terms), 100 * CONGESTED_S).train(40)
    assert min(each.bits for each in settings) == settings[-1].bits == fewest_bits


def test_a_wider_tolerance_opens_no_lower_but_lets_more_pods_stream():
    assert opening(0.9, 5.0, tolerance=0.2) == FEWEST
    for tolerance, streams in (0.02, False), (0.05, True):
        spec = declared(dict.fromkeys(range(8), 1), max_steps=300, tolerance=tolerance)
        assert any(each.streams for each in spec.harmless) == streams


@pytest.mark.parametrize("pods", [2, 3, 8, 24])
@pytest.mark.parametrize(("load", "idle_crossing_s"), [(0.8, 0.05), (None, 1.5)])
def test_only_its_owners_word_opens_a_job_in_the_cautious_form(pods, load, idle_crossing_s):
    first = opening(load, idle_crossing_s, pods, tolerance=None, min_bits=2.7)
    assert (first, first.form) == (Setting(2.7, 1), "cautious")
    assert opening(load, idle_crossing_s, pods, tolerance=None) == Setting(16, 1)


def test_the_time_left_is_to_the_held_out_target_and_not_to_that_training_loss():
    def progress_left(gap):
        student = Student(Model(steps=300), noise=0.002)
        student.held_out_gap = gap
        student.train(EXACT, until=0.4)
        return student.belief.outlook().progress_left

    assert progress_left(0.15) > 1.3 * progress_left(None) > 1.3**2 * progress_left(-0.15)


def test_a_job_whose_pods_sum_dearly_does_not_stream(tmp_path):
    """The simulator's pods take a second to sum this gradient at 16 bits."""
    recording = Path(__file__).parents[2] / "scenarios" / "recordings" / "lstm-words.csv"
    model = indexed(recording.parent)[recording]()
    job = {"recording": str(recording), "target_loss": model.target_loss, "loss_noise": 0.01}
    _, jobs = play(tmp_path, jobs=(job,), loads=((0, 0.95),))
    assert any(each.setting.streams for each in model.runs)
    assert not any(each.streams for each in settings_of(jobs["a"]))


def test_a_slow_bounded_coder_does_not_make_streaming_look_dear():
    job = spec(pod_sizes={0: 1, 1: 1}, costs=(RungCost(2.7, 16.0, 0.001, 0.05),))
    timing, parts = Timing(), Parts(0.03, 0.0, 0.0, 0.0, 0.0, 0.005)
    timing.observe(
        Measurement("job", 1, 1, 1, EXACT, 0.035, 0.03, 0, (), Signals(1), parts=parts), job
    )
    times = timing.predict(Grid((FEWEST,)), job)
    assert 0.035 < times.own_s[0] + times.hidden_s[0] < 0.045


def test_only_a_job_that_ends_at_its_target_may_send_what_fits_and_not_below_its_min_bits():
    assert declared(held_out_target=1.0).least_fitting_bits == 1 / 128
    unasked = declared(target_loss=1.0)
    assert unasked.least_fitting_bits == FEWEST.bits
    assert min(each.bits for each in unasked.offered if each.streams) == 1 / 16
    assert declared(held_out_target=1.0, min_bits=0).least_fitting_bits == 1 / 128
    assert declared(held_out_target=1.0, min_bits=0.25).least_fitting_bits == 0.25
    assert declared(held_out_target=1.0, shuffle=False).least_fitting_bits == math.inf
    finite = declared(held_out_target=1.0, max_steps=300, tolerance=1.0)
    assert finite.least_fitting_bits == math.inf
    assert min(each.bits for each in finite.offered if each.streams) == 1 / 16


@pytest.mark.parametrize(
    ("load", "idle_crossing_s", "bits"), [(0.0, 0.05, 32), (0.8, 0.05, 1 / 8), (0.8, 400.0, 1 / 16)]
)
def test_a_job_that_averages_opens_streaming_on_any_slow_link(load, idle_crossing_s, bits):
    capacity = GRADIENT_BYTES / idle_crossing_s
    policy = make_policy("joint", FleetSpec((LinkSpec(0, capacity), LinkSpec(1, capacity))))
    for pod in 0, 1:
        policy.observe_link(0.0, LinkSample(pod, 1.0, load * capacity, 0.0))
    policy.admit(0.0, job := declared(held_out_target=1.0), None)
    setting = policy.start(0.0, job.name, "first", 0, {}).setting
    assert (setting.bits, setting.streams) == (bits, bits < 32)


def test_a_job_that_averages_leaves_a_quiet_link_unfilled():
    job = declared(held_out_target=1.0)
    run = Run(job, 2.0)
    assert {each.bits for each in run.train(150)} == {1 / 8}


@pytest.mark.parametrize(("bits", "are_ranked"), [(0.25, False), (0.0625, True)])
def test_only_jobs_whose_bits_cannot_yield_get_priorities(bits, are_ranked):
    offered = (EXACT, *(Setting(each, 1, landing="split") for each in (0.25, 0.0625)))
    bench = Bench(
        *(
            spec(f"job-{n}", offered=offered, harmless=offered, gradient_bytes=10**n)
            for n in (8, 10)
        )
    )
    for view in bench.views.values():
        view.pinned = Setting(bits, 1, landing="split")
        view.current = replace(view.current, setting=view.pinned)
    for _ in range(5):
        bench.step(lambda _: Signals(3.0))
    light, heavy = (view.current.grant.priority for view in bench.views.values())
    assert light > 1 > heavy if are_ranked else light == 1 == heavy


def test_after_a_divergence_no_setting_is_left_whose_workers_could_send_fewer_bits():
    offered = (EXACT, *(Setting(2.0**-n, 1, landing="split") for n in range(6)))
    student = Student(Model(), offered=offered, harmless=offered)
    student.train(offered[-2], steps=5)
    student.belief.restart("diverged", 0, None)
    bars = zip(student.belief.grid.settings, student.belief.outlook().ruled_out, strict=True)
    assert {each.bits for each, bar in bars if not bar} == {32, 1, 0.5}


def test_round_trips_do_not_pass_for_a_slow_link():
    """A crossing of 1 MB takes half a second, nearly all of it in round trips."""
    timing, job, setting = Timing(), spec(gradient_bytes=32_000_000), Setting(1.0, 1)
    busy_s = trips_s(1e6, 0.07) + 0.005
    transfers, parts = (Transfer(0, 1_000_000, busy_s, 0.0, 0.07),), Parts(0.3, 0, 0, 0, busy_s, 0)
    for step in range(1, 9):
        where = job.name, 1, step, 1, setting
        measured = Measurement(*where, 0.3 + busy_s, 0.3, 0, transfers, Signals(1.0), parts=parts)
        timing.observe(measured, job)
    grid = Grid([setting, EXACT])
    own_s, hidden_s, sent = timing.predict(grid, job)
    assert own_s[0] + hidden_s[0] == pytest.approx(0.3 + busy_s, rel=0.02)
    assert own_s[1] == pytest.approx(0.3 + trips_s(32e6, 0.07), rel=0.02)
    assert timing.pace * sent[1] < 0.11 * 32 * busy_s
