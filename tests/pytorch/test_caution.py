"""A run that cannot bear the cautious form's usual noise gets less."""

import pytest
import torch
from torch import nn
from torch.nn.utils import clip_grad_norm_

from cotune.torch.checkpoint.state import Progress
from cotune.torch.update.caution import GradientEdits, noise_share, note_step
from cotune.torch.update.updater import smooth_loss


@pytest.mark.parametrize(
    ("first", "later", "share"),
    [
        (2, 1, 1),
        (2, 3.5, 1),
        (2, 5, 1 / 4),
        (2, 20, 1 / 64),
        (-2, -9, 1),
        (-2, 5, 1 / 16),
        (0, 0, 1),
        (0, 1, 0),
        (2, 1000, 0),
    ],
)
def test_noise_falls_as_the_loss_rises_far_above_its_first(first, later, share):
    progress = Progress()
    assert noise_share(progress) == 1 / 256
    for loss in [first] + [later] * 300:
        smooth_loss(progress, loss, 1)
        note_step(progress, loss, 1.0)
    assert noise_share(progress) == share


@pytest.mark.parametrize(("later", "share"), [(999, 1), (1050, 1 / 256)])
def test_the_gradient_shows_a_rise_that_a_constant_hides(later, share):
    progress = Progress()
    for loss, norm in [(1000, 1.0)] + [(later, 10.0)] * 300:
        smooth_loss(progress, loss, 1)
        note_step(progress, loss, norm)
    assert noise_share(progress) == share


def orthogonalise(weight):
    left, _, right = torch.linalg.svd(weight.grad, full_matrices=False)
    weight.grad = left @ right


@pytest.mark.parametrize(
    ("change", "is_edit"),
    [
        (lambda weight: None, False),
        (lambda weight: clip_grad_norm_(weight, 1e-3), True),
        (lambda weight: weight.grad.mul_(torch.rand(64, 96) < 0.5), False),
        (lambda weight: weight.grad.zero_(), False),
        (lambda weight: setattr(weight, "grad", None), False),
        (orthogonalise, True),
        (lambda weight: weight.grad.sub_(weight.grad.mean(1, keepdim=True)), True),
    ],
)
def test_only_a_change_of_direction_is_an_edit(change, is_edit):
    torch.manual_seed(0)
    weights = [nn.Parameter(torch.zeros(64, 96)), nn.Parameter(torch.zeros(()))]
    optimizer, edits = torch.optim.SGD(weights), GradientEdits()
    for weight in weights:
        weight.grad = 3 + torch.randn_like(weight)
    edits.sample(weights)
    with edits.until_stepped(optimizer):
        change(weights[0])
        clip_grad_norm_(weights, 1e-4)
        optimizer.step()
        optimizer.zero_grad()
    assert edits.are_seen == is_edit
    assert not optimizer._optimizer_step_pre_hooks


@pytest.mark.parametrize("rate", [0, 1])
def test_a_step_by_hand_is_an_edit_and_a_step_left_out_is_not(rate):
    weight, edits = nn.Parameter(torch.zeros(8)), GradientEdits()
    weight.grad = torch.ones(8)
    edits.sample([weight])
    with edits.until_stepped(torch.optim.SGD([weight])):
        weight.data -= rate * weight.grad
    assert edits.has_turned == bool(rate)
