"""Ways in which a session still differs from a plain loop."""

import math

import pytest
import torch
from torch import nn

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
