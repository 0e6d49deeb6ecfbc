import math

import numpy as np
import pytest

from cotune.history.files import read_history
from cotune.history.results import results
from cotune.lab.simulator.comparison import resolve, run_policy
from cotune.lab.simulator.estimate import mean_log_times, pace, steps_to_target
from cotune.lab.simulator.hindsight import compute_only_s
from tests.lab.scenario.samples import JOB, RECORDING, background, sample

HEADER, *ROWS = RECORDING.splitlines()
# Eight local steps, as 0.2.0 recorded them, need a fifth more updates.
LOCAL = "\n".join([f"{HEADER},local_steps", *ROWS, "4,1,1,3,8,0,8", "4,1,121,1,8,0,8"])
HEAVY = JOB.format(name="b").replace("1 GB", "6 GB") + 'start = "20 s"\n'


def uneven(folder, load, recording=LOCAL):
    rest = HEAVY + background((0, load))
    return sample(folder, job="count = 2\ncompute_jitter = 0.05", rest=rest, recording=recording)


def fixed(setting):
    return f"fixed:{setting.bits}:{setting.accumulation}:{setting.landing or 1}"


@pytest.mark.parametrize("load", [0, 0.7, 1])
def test_best_fixed_is_the_best_of_all_and_the_estimate_is_near_each(tmp_path, load):
    scenario, times = uneven(tmp_path, load), []
    jobs = scenario.jobs
    for setting in jobs[0].offered:
        if steps_to_target(jobs[0], setting) < math.inf:
            times.append(run_policy(scenario, fixed(setting)).geomean_s)
            paces = np.array([[pace(job, setting) for job in jobs]])
            guess = math.exp(mean_log_times(scenario, jobs, paces)[0])
            assert guess == pytest.approx(times[-1], rel=0.15)
    assert run_policy(scenario, "best-fixed").geomean_s == min(times)
    assert compute_only_s(scenario) == pytest.approx(101)


def test_best_per_job_gives_the_heavy_job_its_own_setting(tmp_path):
    scenario = uneven(tmp_path, 0.3, LOCAL.replace(",121,", ",141,"))
    held, _ = resolve(scenario, "best-per-job")
    assert [job.offered[0].streams for job in held.jobs] == [False, False, True]
    per_job, one = (run_policy(scenario, name) for name in ("best-per-job", "best-fixed"))
    assert per_job.geomean_s < 0.95 * one.geomean_s and not per_job.violations


def test_best_single_knob_holds_the_other_knobs_at_their_best(tmp_path):
    scenario = uneven(tmp_path, 0.94, RECORDING)  # With no streaming, both knobs must move.
    best = run_policy(scenario, "best-single-knob", tmp_path / "run")
    assert best.policy.startswith(("precision-only", "accumulation-only"))
    assert results(read_history(tmp_path / "run")).geomean_s == best.geomean_s
    for policy in "precision-only", "accumulation-only":
        assert best.geomean_s < 0.7 * run_policy(scenario, policy).geomean_s


def test_best_single_knob_may_hold_a_setting_that_streams(tmp_path):
    scenario = uneven(tmp_path, 0.94)
    best = run_policy(scenario, "best-single-knob")
    assert "streaming" in best.policy
    assert best.geomean_s <= run_policy(scenario, "best-fixed").geomean_s
