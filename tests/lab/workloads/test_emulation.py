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
from cotune.torch.local import LocalSteps
from tests.pytorch.launching import Launcher, free_port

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
            script.note(result := step.commit())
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


def take_local_steps():
    """Also returns, for each step, whether the mean had arrived: that is up to the network."""
    script = Script(WORKLOAD, seed=3, pin=(1, 1, 3), max_steps=STEPS)
    apply, crossed = LocalSteps.apply, []
    LocalSteps.apply = lambda *args: crossed.append(args[1].crossed) or apply(*args)
    for step in script.job.steps():
        script.feed(step)
        script.note(result := step.commit())
    return state(script.model), result, crossed


def test_emulated_local_steps_give_the_weights_of_real_ones(tmp_path):
    real = Launcher(tmp_path, "cotune").run(take_local_steps)
    (weights, last, _), (others, _, _) = real
    job = EmulatedJob(WORKLOAD, Setting(1.0, 1, 3), seed=3, max_steps=STEPS)
    job.has_crossed = lambda rank, _: real[rank][2][job.steps - 1]
    assert [job.step() for _ in range(STEPS)][-1] == last
    job.finish()
    torch.testing.assert_close(state(job.model), weights, rtol=0, atol=0)
    torch.testing.assert_close(others, weights, rtol=0, atol=0)


@pytest.mark.parametrize("crossing_steps", [1, 4])
def test_a_pod_takes_up_the_mean_when_it_arrives_and_all_of_it_only_if_that_is_soon(crossing_steps):
    job = EmulatedJob(WORKLOAD, Setting(32.0, 1, 4), seed=0, pods=2)
    job.crossing_steps = crossing_steps
    for _ in range(7 + 7 + 4):  # An epoch is a round of four steps, and one of three.
        job.step()
    for pod in job.pods:
        pod.script.optimizer.register_step_pre_hook(lambda it, *_: it.param_groups[0].update(lr=0))

    def gap():
        first, second = (next(pod.script.model.parameters()) for pod in job.pods)
        return (first - second).norm().item()

    before = gap()
    job.step()
    assert gap() / before == pytest.approx(1 / 6 if crossing_steps == 1 else 1, rel=1e-3)
    job.step(), job.step()
    assert gap() / before == pytest.approx(1 / 6 if crossing_steps == 1 else 1 / 2, rel=1e-3)


def test_pods_agree_again_after_local_steps_however_the_setting_changes():
    job = EmulatedJob(WORKLOAD, Setting(32.0, 1), seed=0, pods=4)
    for job.setting in [Setting(1.0, 1, 4), Setting(4.0, 1, 2), Setting(4.0, 1)] * 2:
        for _ in range(9):
            job.step()
        digests = {pod.learner.state.own_digest() for pod in job.pods}
        assert len(digests) == (4 if job.setting.local_steps > 1 else 1)
        assert len({pod.learner.state.digest() for pod in job.pods}) == 1


def local_job(**options):
    job = EmulatedJob(WORKLOAD, Setting(32.0, 1, 2), seed=0, **options)
    job.step()
    return job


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
def test_local_steps_train_weights_of_any_type_and_layout(kind):
    workload = replace(WORKLOAD, model=lambda: Cast(kind), learning_rate=0.01)
    job = EmulatedJob(workload, Setting(4.0, 1, 3), seed=0)
    before = workload.held_out_loss(job.model)
    for _ in range(12):
        job.step()
    assert workload.held_out_loss(job.model) < 0.97 * before
    job.setting = Setting(4.0, 1)
    for _ in range(5):
        job.step()
    assert len({pod.learner.state.own_digest() for pod in job.pods}) == 1


def test_what_the_script_keeps_is_made_alike_again_if_it_was_alike_at_first():
    job = local_job()
    job.pods[1].script.rate.batches += 50
    job.step()
    job.setting = Setting(32.0, 1)
    job.step()
    assert len({pod.learner.state.digest() for pod in job.pods}) == 1


def test_what_the_script_keeps_for_each_rank_is_left_alone():
    job = EmulatedJob(WORKLOAD, Setting(32.0, 1, 2), seed=0)
    job.pods[1].script.rate.batches = 50
    job.step(), job.step()
    job.setting = Setting(32.0, 1)
    job.step()
    assert [pod.script.rate.batches for pod in job.pods] == [3, 53]


def test_the_lead_keeps_hearing_of_it_when_another_pod_has_diverged():
    job = local_job()
    next(iter(job.pods[1].script.optimizer.state.values()))["exp_avg"].fill_(math.nan)
    job.step(), job.step()
    for _ in range(12):
        job.step()
        assert math.isnan(job.signals.loss)
    with job.pods[1].local.changes.agreed_weights():
        assert all(each.isfinite().all() for each in job.pods[1].script.model.parameters())


def test_a_stop_outlives_a_restart_that_does_not_repeat_its_step():
    job = local_job()
    job.pods[0].script.job.stop(reached_target=True)
    job.step(), job.step(), job.step()
    other = job.pods[1].learner
    other.restore(other.state.pack())
    assert (other.state.progress.step, other.stop_requested, other.claims_target) == (2, True, True)


def test_a_switch_takes_effect_in_the_next_step_and_both_pods_agree():
    workload = replace(WORKLOAD, max_grad_norm=None)
    steady, switched = (EmulatedJob(workload, Setting(32, 1), seed=0) for _ in range(2))
    assert steady.step() == switched.step()
    switched.setting = Setting(0.5, 4)
    assert switched.step().samples_seen == pytest.approx(2.5 * steady.step().samples_seen)
    assert len({pod.learner.state.digest() for pod in switched.pods}) == 1
    assert switched.codec_errors[0.5] > switched.codec_errors[8] > 0
