"""`tolerance=0.02` holds for recipes that streaming would harm. The two pods are emulated."""

import math
from functools import partial
from itertools import chain

import pytest
import torch
from torch import nn
from torch.nn.functional import binary_cross_entropy_with_logits, cross_entropy, huber_loss
from torch.optim.lr_scheduler import CosineAnnealingLR, LambdaLR
from torch.utils.data import DataLoader

from cotune.core.configuration import Setting
from cotune.lab.workloads.dense import STUDENT
from cotune.lab.workloads.emulation import EmulatedJob
from tests.pytorch.emulating import SUMMED, Script, emulated, trained

TOLERATED, STEPS, ROWS, HELD_OUT = Setting(0.35, 1, landing="split"), 400, 60_000, 8000


def as_tuned(job, steps, setting=TOLERATED, least_streamed=1 / 2):
    streams = []

    def follow(result):
        streams.append(result.setting.streams)
        job.follow_lead(setting)

    model = trained(job, steps, follow)
    assert (sum(streams) > least_streamed * steps) == setting.streams
    return model


def excess(make_model, loss_of, **word):
    def rate(step):
        return min((step + 1) / 20, (1 + math.cos(math.pi * step / STEPS)) / 2)

    def script(_):
        optimizer = torch.optim.AdamW((model := make_model()).parameters(), 5e-3)
        given = optimizer, DataLoader(range(HELD_OUT, ROWS), 64, shuffle=True), loss_of
        return Script(model, *given, scheduler=LambdaLR(optimizer, rate), **word)

    def final_loss(setting):
        model = as_tuned(emulated(script, SUMMED), STEPS, setting)
        return loss_of(model, torch.arange(HELD_OUT))[0].item()

    return final_loss(TOLERATED) / final_loss(SUMMED) - 1


@pytest.mark.parametrize("word", [{"tolerance": 0.02}, {"min_bits": 0.35}], ids=list)
def test_the_steps_that_show_a_long_tail_of_classes_do_no_harm(word):
    def loss_of(model, rows):
        return cross_entropy(model(inputs[rows]), labels[rows], reduction="sum"), len(rows)

    def model():
        hidden = nn.Linear(32, 128), nn.ReLU(), nn.Linear(128, 96), nn.ReLU()
        return nn.Sequential(*hidden, nn.Linear(96, 1000))

    torch.manual_seed(1)
    labels = torch.multinomial(1 / torch.arange(1.0, 1001), ROWS, replacement=True)
    inputs = torch.randn(1000, 32)[labels] + torch.randn(ROWS, 32)
    assert excess(model, loss_of, **word) < 0.02


def test_a_noisy_layer_keeps_its_pace_under_a_larger_one_with_no_noise():
    def loss_of(model, rows):
        given = model(inputs[rows]), torch.zeros(len(rows), 300).scatter_(1, tags[rows], 1)
        return binary_cross_entropy_with_logits(*given, reduction="sum"), len(rows)

    def model():
        return nn.Sequential(nn.Linear(64, 192), nn.ReLU(), nn.Linear(192, 300))

    torch.manual_seed(1)
    tags = torch.randint(300, (ROWS, 2))
    inputs = torch.randn(300, 64)[tags].sum(1) + torch.randn(ROWS, 64)
    assert excess(model, loss_of, tolerance=0.02) < 0.02


def test_a_stiff_model_ends_as_near_to_exact_training_as_in_0_5():
    def final_loss(setting):
        job = EmulatedJob(STUDENT, SUMMED, 100, max_steps=STUDENT.budget, tolerance=0.02)
        job.spares = True
        return STUDENT.held_out_loss(as_tuned(job, STUDENT.budget, setting))

    assert final_loss(TOLERATED) < 1.01 * final_loss(SUMMED)


def test_running_statistics_fit_the_final_weights_of_a_job_that_has_streamed():
    def loss_of(model, rows):
        return cross_entropy(model(inputs[rows] + 1013), labels[rows], reduction="sum"), len(rows)

    def script(seed, _):
        torch.manual_seed(seed)
        layers = ((nn.Linear(width, 64), nn.BatchNorm1d(64), nn.ReLU()) for width in (32, 64, 64))
        model = nn.Sequential(*chain(*layers), nn.Linear(64, 10))
        schedule = CosineAnnealingLR(optimizer := torch.optim.AdamW(model.parameters(), 1e-3), 500)
        given = optimizer, DataLoader(range(50_000), 32, shuffle=True, drop_last=True), loss_of
        return Script(model, *given, scheduler=schedule, max_steps=500, tolerance=0.02)

    def final_loss(setting, seed):
        job, results = emulated(partial(script, seed), SUMMED), []
        step = job.step
        job.step = lambda: results.append(step()) or results[-1]
        model = as_tuned(job, 500, setting, least_streamed=0).eval()
        assert any(each.applied and each.setting.streams for each in results) == setting.streams
        return loss_of(model, torch.arange(50_000, ROWS))[0].item()

    random = partial(torch.randn, generator=torch.Generator().manual_seed(1))
    inputs = random(ROWS, 32)
    labels = ((inputs @ random(32, 64) / 4).tanh() @ random(64, 10)).argmax(1)
    ours, exact = (sum(final_loss(it, seed) for seed in range(3)) for it in (TOLERATED, SUMMED))
    assert ours <= 1.02 * exact


def test_a_bias_whose_scheduled_rate_is_zero_rests_at_the_fewest_tolerated_bits():
    def loss_of(model, rows):
        return (model(inputs[rows]) - goals[rows]).square().mean(1).sum(), len(rows)

    def script(_):
        model = nn.Sequential(nn.Linear(256, 96), nn.LayerNorm(96), nn.GELU(), nn.Linear(96, 128))
        optimizer = torch.optim.AdamW([{"params": it.parameters()} for it in (model[0], model[1:])])
        schedule = LambdaLR(optimizer, [lambda step: float(step < 50), lambda _: 1.0])
        loader = DataLoader(range(len(inputs)), 32, shuffle=True, drop_last=True)
        return Script(model, optimizer, loader, loss_of, scheduler=schedule)

    torch.manual_seed(0)
    inputs = torch.randn(50_000, 256)
    goals = (inputs @ torch.randn(256, 128) / 16).tanh() + torch.randn(50_000, 128)
    job, seen = emulated(script, TOLERATED), []
    job.spares = True
    trained(job, 600, lambda _: seen.append(job.model[0].bias.detach().clone()))
    least, most = torch.stack(seen[-101:]).aminmax(dim=0)
    assert (most - least).max() < 1e-5 < (seen[-1] - seen[0]).abs().max()


def test_a_stiff_model_keeps_its_pace_under_a_pin():
    def loss(setting):
        return STUDENT.held_out_loss(trained(EmulatedJob(STUDENT, setting, 100), 100))

    assert loss(TOLERATED) < 1.01 * loss(SUMMED)


def test_a_regression_at_a_high_rate_ends_within_two_percent_on_four_pods():
    def loss_of(model, rows):
        return huber_loss(model(inputs[rows]), goals[rows], reduction="sum"), len(rows)

    def script(_):
        hidden = nn.Linear(32, 128), nn.GELU(), nn.Linear(128, 128), nn.GELU()
        model = nn.Sequential(*hidden, nn.Linear(128, 8))
        optimizer = torch.optim.AdamW(model.parameters(), 0.02)
        given = optimizer, DataLoader(range(HELD_OUT, ROWS), 32, shuffle=True), loss_of
        schedule = CosineAnnealingLR(optimizer, STEPS)
        return Script(model, *given, scheduler=schedule, max_steps=STEPS, tolerance=0.02)

    def final_loss(setting):
        (job := emulated(script, SUMMED, 4)).spares = True
        return loss_of(as_tuned(job, STEPS, setting), torch.arange(HELD_OUT))[0].item()

    torch.manual_seed(2)
    inputs = torch.randn(ROWS, 32)
    goals = (inputs @ torch.randn(32, 64) / 4).tanh() @ torch.randn(64, 8) / 4
    goals += 0.1 * torch.randn(ROWS, 8)
    assert final_loss(Setting(1, 1, landing="split")) < 1.02 * final_loss(SUMMED)
