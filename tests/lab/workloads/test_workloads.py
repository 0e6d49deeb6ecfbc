import json
import math
import subprocess
import sys
from dataclasses import replace
from itertools import product

import pytest
import torch

from cotune.core.configuration import Setting
from cotune.core.errors import InputError
from cotune.lab.workloads.catalogue import WORKLOADS, find
from cotune.lab.workloads.emulation import EmulatedJob
from cotune.lab.workloads.judge import Judge


def test_half_a_bit_learns_about_as_fast_as_fp32():
    workload, losses = WORKLOADS["tiny-lm"], {32: torch.zeros(3), 0.5: torch.zeros(3)}
    for bits, seed in product(losses, range(3)):
        job = EmulatedJob(workload, Setting(bits, 1), seed)
        for _ in range(80):
            job.step()
        losses[bits][seed] = workload.held_out_loss(job.model)
    gaps = losses[0.5] - losses[32]
    assert losses[32].mean() < 2.7 and gaps.max() < 0.08


@pytest.mark.parametrize(
    ("name", "cause"),
    [("wide", "give one of tiny-lm"), ("absent:x", "No module named"), ("os:sep", "is a str")],
)
def test_a_wrong_name_says_why(name, cause):
    with pytest.raises(InputError, match=cause):
        find(name)


@pytest.mark.parametrize("curve", [lambda n: 5 * n**-0.16, lambda n: 1.2 + 400 / n])
def test_the_judge_evaluates_seldom_and_yet_stops_within_3_percent(curve):
    def loss(batches, _):
        return torch.tensor(curve(batches.count)), 1

    counter = torch.nn.Module()
    judge = Judge(replace(WORKLOADS["tiny-lm"], loss=loss, held_out=lambda: [0], target_loss=1.6))
    counter.count = 0
    while not judge.reached:
        counter.count += 1
        judge.begin_step()
        judge.end_step(counter, accumulation=1)
    exact = next(n for n in range(1, 10_000) if curve(n) <= 1.6)
    assert exact <= judge.batches <= math.ceil(1.03 * exact)
    assert len(judge.outcome()["curve"]) <= 12


def test_the_judge_finds_a_sudden_fall_between_two_evaluations():
    def loss(model, _):
        return torch.where(model.count < 530, 9 - model.count.log(), 1.0), 1

    model = torch.nn.Module()
    model.register_buffer("count", torch.zeros(()))
    judge = Judge(replace(WORKLOADS["tiny-lm"], loss=loss, held_out=lambda: [0], target_loss=1.6))
    while not judge.reached:
        model.count += 1
        judge.begin_step()
        judge.end_step(model, accumulation=1)
    assert model.count == judge.batches > 700
    assert 530 <= judge.outcome()["batches_needed"] <= 1.03 * 530


def test_a_workload_trains_alone_from_the_command_line():
    command = [sys.executable, "-m", "cotune.lab.workloads", "tiny-lm", "--target-loss", "2.7"]
    outcome = json.loads(subprocess.check_output(command))
    assert outcome["reached"] and outcome["held_out_loss"] <= 2.7
