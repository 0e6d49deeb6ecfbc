import math
from dataclasses import replace
from statistics import fmean

import pytest
import torch
from torch import nn

from cotune.collective.core.shadow import PATH_STEPS
from cotune.core.configuration import Setting
from cotune.lab.workloads import schedules
from cotune.lab.workloads.emulation import EmulatedJob
from cotune.lab.workloads.workload import Workload, squared_error

STEPS = 60
RANDOM = torch.Generator().manual_seed(0)
INPUTS = torch.randn(4096, 96, generator=RANDOM)
GOALS = INPUTS @ torch.randn(96, 96, generator=RANDOM) / 10
GOALS += torch.randn(GOALS.shape, generator=RANDOM) / 3
# Its answer has full rank, so thin factors hold it back.
WORKLOAD = Workload(
    name="full-rank",
    model=lambda: nn.Linear(96, 96),
    optimizer=torch.optim.AdamW,
    samples=len(INPUTS),
    batch=lambda numbers: (INPUTS[numbers], GOALS[numbers]),
    held_out=lambda: [(INPUTS, GOALS)],
    loss=squared_error,
    target_loss=0.01,
    batch_size=128,
    learning_rate=0.01,
    warm_up_steps=1,
    budget=STEPS,
    schedule=schedules.linear,
)


def reports(job, steps):
    return [job.step() and job.signals.slowdown for _ in range(steps)]


def test_it_tells_a_rung_that_slows_a_job_from_one_that_does_not():
    read, ends = {}, {}
    for bits in 32, 8, 0.03125:
        job = EmulatedJob(WORKLOAD, Setting(bits, 1), seed=0)
        read[bits] = fmean(reports(job, STEPS)[PATH_STEPS:50])
        ends[bits] = WORKLOAD.held_out_loss(job.model)
    shorter = EmulatedJob(replace(WORKLOAD, budget=STEPS * 2 // 3), Setting(32, 1), seed=0)
    reports(shorter, STEPS * 2 // 3)
    assert ends[8] == pytest.approx(ends[32], rel=0.01)
    assert ends[0.03125] > WORKLOAD.held_out_loss(shorter.model)
    assert read[32] == 0 < read[8] < 0.02
    assert read[0.03125] > math.log(1.5)


def test_a_setting_is_not_blamed_for_the_one_before():
    job = EmulatedJob(WORKLOAD, Setting(0.03125, 1), seed=0)
    assert reports(job, 20)[-1] > 0.4
    job.setting = Setting(8, 1)
    *unsettled, first = reports(job, PATH_STEPS)
    assert set(unsettled) == {None}
    assert 0 < first < 0.02


def test_a_table_that_is_hardly_used_does_not_hide_harm_to_the_rest():
    class WithTable(nn.Module):
        def __init__(self):
            super().__init__()
            self.linear, self.table = nn.Linear(96, 96), nn.Embedding(20_000, 96)

        def forward(self, inputs):
            return self.linear(inputs) + self.table.weight[0] / 100

    job = EmulatedJob(replace(WORKLOAD, model=WithTable), Setting(0.03125, 1), seed=0)
    assert reports(job, PATH_STEPS)[-1] > 0.3


def test_streaming_is_not_passed_off_as_exact():
    job = EmulatedJob(WORKLOAD, Setting(0.5, 1, landing="split"), seed=0)
    assert set(reports(job, 2 * PATH_STEPS)) == {None}
    assert job.signals.loss > 0
