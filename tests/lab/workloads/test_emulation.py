import math
import os
from dataclasses import replace

import pytest
import torch
from torch import nn

from cotune.core.configuration import Setting
from cotune.lab.workloads import schedules
from cotune.lab.workloads.emulation import EmulatedJob
from cotune.lab.workloads.script import Script
from cotune.lab.workloads.workload import Workload, squared_error
from rigs.ports import free_port
from tests.pytorch.launching import Launcher

STEPS = 20
SETTINGS = [Setting(32.0, 1), Setting(4.0, 2), Setting(1.0, 1), Setting(0.25, 3)]
INPUTS = torch.randn(200, 128, generator=torch.Generator().manual_seed(0))
# It has dropout, buffers, clipping that binds, a schedule, and epochs with a short last step.
WORKLOAD = Workload(
    name="shift",
    model=lambda: nn.Sequential(
        nn.Linear(128, 256), nn.BatchNorm1d(256), nn.Dropout(0.2), nn.Linear(256, 128)
    ),
    optimizer=torch.optim.AdamW,
    samples=len(INPUTS),
    batch=lambda numbers: (INPUTS[numbers], INPUTS[numbers].roll(1, 1)),
    held_out=lambda: [(INPUTS, INPUTS.roll(1, 1))],
    loss=squared_error,
    target_loss=0.01,
    batch_size=32,
    learning_rate=0.003,
    warm_up_steps=5,
    max_grad_norm=0.3,
    budget=100,
    schedule=schedules.cosine,
)


def state(model):
    return {name: value.numpy().copy() for name, value in model.state_dict().items()}


def train_for_real(ports):
    ends = []
    for number, setting in enumerate(SETTINGS):
        os.environ["COTUNE_PORT"] = str(ports[number])
        script = Script(WORKLOAD, seed=3, pin=(setting.bits, setting.accumulation))
        for step in script.job.steps():
            script.feed(step)
            result = step.commit()
            if result.step == STEPS - 1:
                script.job.stop()
        ends.append((state(script.model), result))
    return ends


def test_emulation_gives_the_weights_of_a_real_job_on_two_pods(tmp_path):
    ports = [free_port() for _ in SETTINGS]
    real, _ = Launcher(tmp_path, "cotune").run(train_for_real, ports)
    for setting, (weights, last) in zip(SETTINGS, real, strict=True):
        job = EmulatedJob(WORKLOAD, setting, seed=3)
        assert [job.step() for _ in range(STEPS)][-1] == last
        torch.testing.assert_close(state(job.model), weights, rtol=0, atol=0)


STREAMS = [(0.5, 1, "on-time"), (0.3, 1, "split"), (0.25, 1, "late")]


def stream_for_real(pin):
    script = Script(WORKLOAD, seed=3, pin=pin, max_steps=STEPS)
    for step in script.job.steps():
        script.feed(step)
        result = step.commit()
    return state(script.model), result


@pytest.mark.parametrize("pin", STREAMS)
def test_emulated_streaming_gives_the_weights_of_real_streaming(tmp_path, pin):
    (weights, last), (others, _) = Launcher(tmp_path, "cotune").run(stream_for_real, pin)
    job = EmulatedJob(WORKLOAD, Setting.of(*pin), seed=3, max_steps=STEPS)
    emulated = [job.step() for _ in range(last.step)][-1]
    # A vote that leaves early has the norm of the step before.
    assert last == (replace(emulated, grad_norm=last.grad_norm) if "late" in pin else emulated)
    job.pods[0].learner.has_ended or job.step()  # An empty one carries the script's last word.
    job.finish()
    torch.testing.assert_close(state(job.model), weights, rtol=0, atol=0)
    torch.testing.assert_close(others, weights, rtol=0, atol=0)


def pod_digests(job):
    own = [pod.streamed._weights.own_digest() for pod in job.pods if pod.streamed._weights]
    return set(own) or {pod.learner.state.digest() for pod in job.pods}


def test_scripts_see_one_model_and_pods_unite_however_the_setting_changes():
    job = EmulatedJob(WORKLOAD, Setting(32.0, 1), seed=0, pods=4)
    for job.setting in [*(Setting.of(*pin) for pin in STREAMS), Setting(4.0, 1)] * 2:
        for _ in range(9):
            job.step()
            assert len({pod.learner.state.digest() for pod in job.pods}) == 1
        assert len(pod_digests(job)) == (4 if job.setting.streams else 1)


@pytest.mark.parametrize("bits", [4, 1, 0.25])
@pytest.mark.parametrize("pods", [2, 3])
def test_a_step_that_is_not_finite_is_skipped_and_leaves_no_trace(bits, pods):
    job = EmulatedJob(WORKLOAD, Setting(bits, 1), seed=0, pods=pods)
    job.step()
    hook = job.model[0].weight.register_hook(lambda gradient: gradient * math.nan)
    assert job.step().non_finite_ranks == (0,)
    hook.remove()
    assert all(job.step().applied for _ in range(3))


class Cast(nn.Module):
    """Has a layer of another type and memory format, a frozen one, and one that is not used."""

    def __init__(self, kind):
        super().__init__()
        self.mix = nn.Conv2d(8, 8, 3, padding=1).to(kind, memory_format=torch.channels_last)
        self.frozen, self.unused = nn.Linear(128, 128).requires_grad_(False), nn.Linear(2, 2)

    def forward(self, inputs):
        images = self.frozen(inputs).view(-1, 8, 4, 4).to(self.mix.weight.dtype)
        return self.mix(images).flatten(1).float()


@pytest.mark.parametrize("kind", [torch.bfloat16, torch.float32])
def test_streaming_trains_weights_of_any_type_and_layout(kind):
    workload = replace(WORKLOAD, model=lambda: Cast(kind), learning_rate=0.01)
    job = EmulatedJob(workload, Setting(1.0, 1, landing="split"), seed=0)
    before = workload.held_out_loss(job.model)
    for _ in range(12):
        job.step()
    assert workload.held_out_loss(job.model) < 0.97 * before
    job.setting = Setting(4.0, 1)
    for _ in range(5):
        job.step()
    assert len(pod_digests(job)) == 1


def test_the_lead_keeps_hearing_of_it_when_another_pod_has_diverged():
    job = EmulatedJob(WORKLOAD, Setting(0.5, 1, landing="late"), seed=0)
    job.step()
    next(iter(job.pods[1].script.optimizer.state.values()))["exp_avg"].fill_(math.nan)
    job.step()
    for _ in range(12):
        assert job.step().non_finite_ranks
        assert job.signals.loss is None


def test_a_switch_takes_effect_in_the_next_step_and_both_pods_agree():
    workload = replace(WORKLOAD, max_grad_norm=None)
    steady, switched = (EmulatedJob(workload, Setting(32, 1), seed=0) for _ in range(2))
    assert steady.step() == switched.step()
    switched.setting = Setting(0.5, 4)
    assert switched.step().samples_seen == pytest.approx(2.5 * steady.step().samples_seen)
    assert len({pod.learner.state.digest() for pod in switched.pods}) == 1
    assert dict(switched.signals.codec_errors)[0.5] > 0 < switched.signals.sent_bits < 16
    assert steady.signals.sent_bits is None


@pytest.mark.parametrize("landing", ["", "split"])
def test_the_rate_follows_a_larger_batch_over_eight_steps_and_a_smaller_one_at_once(landing):
    job = EmulatedJob(WORKLOAD, Setting(4.0, 1, landing=landing), seed=0)
    factors = []
    for accumulation in [1, *[2] * 9, 1]:
        job.setting = Setting(4.0, accumulation, landing=landing)
        factors.append(job.step().lr_factor)
    assert factors == pytest.approx([*(2 ** (n / 16) for n in range(9)), 2**0.5, 1])
    assert len({pod.learner.state.progress.rate_batch for pod in job.pods}) == 1
