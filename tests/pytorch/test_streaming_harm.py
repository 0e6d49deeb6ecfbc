"""`tolerance=0.02` holds for recipes that streaming would harm. The two pods are emulated."""

import math

import torch
from torch import nn
from torch.nn.functional import binary_cross_entropy_with_logits, cross_entropy
from torch.optim.lr_scheduler import LambdaLR
from torch.utils.data import DataLoader

from cotune.core.configuration import Setting
from cotune.lab.workloads.dense import STUDENT
from cotune.lab.workloads.emulation import EmulatedJob
from tests.pytorch.emulating import SUMMED, Script, emulated, trained

TOLERATED, STEPS, ROWS, HELD_OUT = Setting(0.35, 1, landing="split"), 400, 60_000, 8000


def as_tuned(job, steps, setting=TOLERATED):
    """It streams whenever its lead lets it. A change takes two steps to land."""
    coming = [SUMMED] * 2

    def obey(_):
        is_free = job.signals.rehearsed_pods and not job.pods[0].learner.updater.premises.doubts
        coming.append(setting if is_free else SUMMED)
        job.setting = coming.pop(0)

    return trained(job, steps, obey)


def excess(make_model, loss_of):
    def rate(step):
        return min((step + 1) / 20, (1 + math.cos(math.pi * step / STEPS)) / 2)

    def script(_):
        optimizer = torch.optim.AdamW((model := make_model()).parameters(), 5e-3)
        given = optimizer, DataLoader(range(HELD_OUT, ROWS), 64, shuffle=True), loss_of
        return Script(model, *given, scheduler=LambdaLR(optimizer, rate), tolerance=0.02)

    def final_loss(setting):
        model = as_tuned(emulated(script, SUMMED), STEPS, setting)
        return loss_of(model, torch.arange(HELD_OUT))[0].item()

    return final_loss(TOLERATED) / final_loss(SUMMED) - 1


def test_the_steps_that_show_a_long_tail_of_classes_do_no_harm():
    def loss_of(model, rows):
        return cross_entropy(model(inputs[rows]), labels[rows], reduction="sum"), len(rows)

    def model():
        hidden = nn.Linear(32, 128), nn.ReLU(), nn.Linear(128, 96), nn.ReLU()
        return nn.Sequential(*hidden, nn.Linear(96, 1000))

    torch.manual_seed(1)
    labels = torch.multinomial(1 / torch.arange(1.0, 1001), ROWS, replacement=True)
    inputs = torch.randn(1000, 32)[labels] + torch.randn(ROWS, 32)
    assert excess(model, loss_of) < 0.02


def test_a_noisy_layer_keeps_its_pace_under_a_larger_one_with_no_noise():
    def loss_of(model, rows):
        given = model(inputs[rows]), torch.zeros(len(rows), 300).scatter_(1, tags[rows], 1)
        return binary_cross_entropy_with_logits(*given, reduction="sum"), len(rows)

    def model():
        return nn.Sequential(nn.Linear(64, 192), nn.ReLU(), nn.Linear(192, 300))

    torch.manual_seed(1)
    tags = torch.randint(300, (ROWS, 2))
    inputs = torch.randn(300, 64)[tags].sum(1) + torch.randn(ROWS, 64)
    assert excess(model, loss_of) < 0.02


def test_a_stiff_model_ends_as_near_to_exact_training_as_in_0_5():
    def final_loss(setting):
        job = EmulatedJob(STUDENT, SUMMED, 100, max_steps=STUDENT.budget, tolerance=0.02)
        job.spares = True
        return STUDENT.held_out_loss(as_tuned(job, STUDENT.budget, setting))

    assert final_loss(TOLERATED) < 1.01 * final_loss(SUMMED)
