"""The tuner keeps a job at a setting that is slower than another that it may use."""

import pytest
from msgspec.structs import replace

from cotune.core.configuration import Configuration
from cotune.core.jobs import FleetSpec, LinkSpec
from cotune.core.measurements import LinkSample, Measurement, Parts, Signals, Transfer
from cotune.history.results.timeline import Timeline
from cotune.lab.scenario.generator import write_toml
from cotune.lab.scenario.loading import load
from cotune.lab.simulator.simulation import simulate
from cotune.tuning.arrays import Grid
from cotune.tuning.learning.knowledge import Knowledge, encode
from cotune.tuning.learning.timing import Timing
from cotune.tuning.levers import Levers
from cotune.tuning.policies import make_policy
from cotune.tuning.policy import JobView
from tests.lab.explorer.test_open_bugs import fails
from tests.tuning.test_mirroring import JOB, MIRRORED, PACKED, PLAIN, TWINNED
from tests.tuning.toy import settings_of, spec


def measured(setting, step, compute_s=0.3, passes_s=0.3, update_s=0.01):
    sent = () if setting.kind.keeps_off_spine else (Transfer(0, 1000, 0.001),)
    times, parts = (passes_s + update_s, compute_s, 0.0), Parts(passes_s, 0, 0, 0, 0, update_s)
    return Measurement("job", 1, step, 1, setting, *times, sent, Signals(1.0), parts=parts)


def observe(timing, setting, steps, **times):
    for step in range(1, steps + 1):
        timing.observe(measured(setting, step, **times), spec())


@fails("an exact step is blamed, and the blame outlasts the recipe")
def test_a_job_that_diverged_as_written_too_may_twin_once_its_rate_is_lowered():
    offered = PLAIN, PACKED, TWINNED
    hot = spec(offered=offered, recipe="a high rate")
    belief = Knowledge(Levers()).admit(hot, None)
    for setting in TWINNED, PACKED, PLAIN:
        belief.observe(measured(setting, 1))
        assert belief.hazards.restarted("diverged", None).setting == setting
    mended = Knowledge(Levers()).admit(replace(hot, recipe="a low rate"), encode(belief.memory))
    for step in range(1, 100):
        mended.observe(measured(PLAIN, step))
    if TWINNED in dict(mended.hazards.objections()):
        pytest.fail("its twins are still ruled out")


@fails("only a twinned step renews what twins are thought to take")
def test_a_slow_spell_that_drove_a_job_from_its_twins_is_forgotten():
    def expected_s():
        return timing.predict(Grid([TWINNED]), spec()).own_s[0]

    observe(timing := Timing(), TWINNED, 20, passes_s=0.33)
    assert expected_s() == pytest.approx(0.34)
    observe(timing, TWINNED, 10, passes_s=2.0)
    observe(timing, PACKED, 500)
    if expected_s() > 0.7:
        pytest.fail(f"500 steps later, a twinned one is thought to take {expected_s():.2f} s")


def last_setting_on_a_slow_path(monitored):
    """The links are idle, but the job's own bytes cross at a 40th of their rate."""
    capacity, offered = 50e9, (PLAIN, MIRRORED)
    links = tuple(LinkSpec(pod, capacity, monitored=monitored) for pod in (0, 1))
    policy, job = make_policy("joint", FleetSpec(links)), spec(offered=offered, target_loss=None)
    policy.admit(now := 0.0, job, None)
    opening = policy.start(now, "job", "first", 0, {})
    view = JobView(job, Configuration("job", 1, 1, 1, PLAIN, opening.grant, None, False))
    for view.step in range(1, 61):
        setting = view.current.setting
        sent, compute_s = (0, 0.6) if setting == MIRRORED else (job.gradient_bytes, 0.3)
        busy_s = 40 * sent / capacity
        now += (step_s := compute_s + busy_s)
        transfers = tuple(Transfer(pod, sent, busy_s) for pod in (0, 1))
        step = measured(setting, view.step, compute_s)
        parts = Parts(compute_s, 0, 0, 0, busy_s, 0)
        policy.observe_step(now, replace(step, step_s=step_s, transfers=transfers, parts=parts))
        for pod in (0, 1) * monitored:
            policy.observe_link(now, LinkSample(pod, step_s, sent, sent))
        for decision in policy.plan(now, {"job": view}):
            view.current = replace(view.current, setting=decision.setting, grant=decision.grant)
    return view.current.setting


@fails("a crossing is predicted from the monitors, and not from the job's own pace")
def test_monitors_do_not_keep_a_job_summing_over_a_slow_path_of_its_own():
    assert last_setting_on_a_slow_path(monitored=False) == MIRRORED
    if last_setting_on_a_slow_path(monitored=True) != MIRRORED:
        pytest.fail("it sums in 1.5 s, where it could mirror in 0.6")


def mirrored_steps_beside(folder, pods):
    """Of a job on the idle links of pods 0 and 1. Three others use pod 2's, which is full."""
    tables = [
        ("", {"name": "pods", "seed": 1}),
        ("[network]", {"pods": 4, "monitor": False, "spine": "8 Gb/s"}),
        ("[[background]]", {"pods": [2], "load": 0.998}),
        ("[[jobs]]", JOB | {"name": "a", "pods": [0, 1], "max_steps": 600}),
        ("[[jobs]]", JOB | {"name": "b", "pods": pods, "count": 3, "mirror": False}),
    ]
    write_toml(folder / "pods.toml", tables)
    jobs = Timeline.of(simulate(load(folder / "pods.toml"), "joint")).jobs
    return settings_of(jobs["a"]).count(MIRRORED)


@fails("a job's whole crossing is charged to every link that it uses")
def test_other_jobs_slow_pod_drives_no_job_off_idle_links(tmp_path):
    assert not mirrored_steps_beside(tmp_path, [2, 3])
    if steps := mirrored_steps_beside(tmp_path, [0, 2]):
        pytest.fail(f"it mirrored {steps} steps")


@fails("an evaluation enters the forecast of a sum, but not of a mirrored step")
def test_an_evaluation_does_not_make_mirroring_seem_quicker_than_a_free_sum():
    def prefers_to_sum():
        summed_s, mirrored_s = timing.predict(Grid([PLAIN, MIRRORED]), spec()).own_s
        return summed_s < mirrored_s

    observe(timing := Timing(), MIRRORED, 20, compute_s=0.6, passes_s=0.6)
    observe(timing, PLAIN, 20)
    assert prefers_to_sum()
    observe(timing, PLAIN, 1, update_s=10)
    if not prefers_to_sum():
        pytest.fail("twice the compute now seems quicker")
