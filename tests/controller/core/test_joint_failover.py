"""The real tuner's lessons survive the loss of every replica; judged from the recording."""

import pytest

from cotune.history.events import SettingFailed
from cotune.history.results import results
from cotune.lab.simulator import control_plane
from cotune.lab.simulator.simulation import simulate
from cotune.tuning.search import SearchPolicy
from tests.controller.core.test_learning import ForgetfulController
from tests.lab.scenario.samples import background, fault, sample

# The cheapest rung looks harmless, and fails from about 170 s on.
CODEC_ERRORS = {32: 0, 8: 1e-4, 4: 0.002, 2: 0.01, 1: 0.02}
TRAP_STEP = 101


def recording(failure):
    rows = ["bits,accumulation,step,loss,noise_scale,codec_error"]
    for bits, error in CODEC_ERRORS.items():
        for step in range(1, 402, 20):
            trapped = bits == 1 and step > TRAP_STEP
            loss = 0.98 + 2 * (1 - ((TRAP_STEP if trapped else step) - 1) / 400) ** 2
            shown = "nan" if trapped and failure == "diverged" else loss
            rows.append(f"{bits},1,{step},{shown},8,{error}")
    return "\n".join(rows)


def repeated_bad_trials(folder, failure, outage_at):
    rest = background((0, 0.95)) + fault(outage_at, "kill", "controller:all", 120)
    job = 'min_bits = 1\ncheckpoint = { every = "60 s" }'
    events = simulate(sample(folder, job=job, rest=rest, recording=recording(failure)), "joint")
    outcome = results(events)
    assert any(isinstance(event, SettingFailed) and event.how == failure for event in events)
    assert outcome.geomean_s > outage_at + 120 and not outcome.violations
    return outcome.repeated_bad_trials


@pytest.mark.parametrize("failure", ["diverged", "stalled"])
@pytest.mark.parametrize("outage_at", [150, 400], ids=["during-an-outage", "before-an-outage"])
def test_a_setting_that_failed_is_not_entered_again(tmp_path, failure, outage_at):
    assert repeated_bad_trials(tmp_path, failure, outage_at) == 0


@pytest.mark.parametrize("failure", ["diverged", "stalled"])
def test_a_controller_that_loads_no_memory_is_caught(tmp_path, monkeypatch, failure):
    monkeypatch.setattr(control_plane, "Controller", ForgetfulController)
    # The job's family, which is known by its recipe, would remember for it.
    monkeypatch.setattr(SearchPolicy, "restore_shared", lambda *_: None)
    assert repeated_bad_trials(tmp_path, failure, 400) > 0
