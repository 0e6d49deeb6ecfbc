"""Ways in which a session still differs from a plain loop."""

import math

import pytest
import torch
from torch import nn

from cotune.core.errors import CotuneError
from cotune.torch import Session

pytestmark = pytest.mark.xfail(
    strict=True, raises=(AssertionError, pytest.fail.Exception), reason="an open bug"
)


def steps(model, trained=None, folder=None, **options):
    """The caller makes each step's passes."""
    optimizer = torch.optim.SGD((trained or model).parameters(), 0.1)
    session = Session(model, optimizer, **{"max_steps": 2} | options)
    for step in session.steps():
        yield step
        if not step.committed:
            step.commit()
    if folder:
        session.export(folder)


def backward(step, model, value=1.0, count=1):
    (loss := model(torch.full((1, 2), value)).sum()).backward()
    step.record(loss, count=count)


def test_a_skipped_step_keeps_a_cache():
    (model := nn.Linear(2, 1)).register_buffer("table", torch.zeros(2), persistent=False)
    model.filled = 0
    for number, step in enumerate(steps(model)):
        for _ in step:
            if not model.filled:
                model.table[:], model.filled = 1, 2
            backward(step, model, 1.0 if number else math.inf)
    assert model.table.all()


def test_a_new_stage_keeps_the_buffers_that_its_script_computes(tmp_path):
    for base, options in (1.0, {"folder": tmp_path}), (2.0, {"resume": tmp_path, "stage": "long"}):
        (model := nn.Linear(2, 1)).register_buffer("base", torch.tensor(base), persistent=False)
        for step in steps(model, **options):
            for _ in step:
                backward(step, model)
    assert model.base == 2


def test_assigned_gradients_train_every_parameter():
    before = (model := nn.Linear(2, 1)).bias.item()
    for step in steps(model):
        for _ in step:
            for each in model.parameters():
                each.grad = torch.ones_like(each)
            step.record(1.0)
    assert model.bias.item() == pytest.approx(before - 0.2, abs=1e-6)


def test_a_clip_just_after_the_backward_pass_is_an_error():
    model = nn.Linear(2, 1)
    with pytest.raises(CotuneError):
        for step in steps(model):
            for _ in step:
                backward(step, model)
                nn.utils.clip_grad_norm_(model.parameters(), 0.1)


def test_a_gradient_outside_the_optimizer_does_not_pile_up():
    model = nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 1))
    for step in steps(model, model[0]):
        for _ in step:
            backward(step, model)
        assert model[1].bias.grad is None or model[1].bias.grad == 1


def test_padding_with_no_finite_loss_spoils_no_step():
    for number, step in enumerate(steps(model := nn.Linear(2, 1), accumulation=2)):
        for place, _ in enumerate(step):
            backward(step, model, *((1.0, 1) if number or place else (math.nan, 0)))
        assert step.commit().applied
