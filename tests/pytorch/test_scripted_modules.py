"""TorchScript's modules keep their parameters and buffers in tables that are no dictionaries."""

import numpy as np
import pytest
import torch
from torch import nn

from cotune.torch import Session
from tests.pytorch.killing import on_cluster
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import weights


def train(how, steps):
    torch.manual_seed(0)
    part, inputs = nn.Sequential(nn.Linear(3, 3), nn.BatchNorm1d(3)), torch.eye(3)
    part = torch.jit.script(part) if how == "scripted" else torch.jit.trace(part, inputs)
    model = nn.Sequential(part, nn.Linear(3, 1))
    session = Session(model, torch.optim.SGD(model.parameters(), 0.1), max_steps=steps)
    for step in session.steps():
        for _ in step:
            (loss := (model(inputs) - 1).square().mean()).backward()
            step.record(loss)
        step.commit()
    return [*weights(model), *next(model.buffers()).tolist()]


@pytest.mark.parametrize("how", ["scripted", "traced"])
def test_a_model_with_a_scripted_part_trains_and_resumes(issue_ticket, tmp_path, how):
    (launcher := on_cluster(issue_ticket, tmp_path)).run(train, how, 3)
    unbroken = Launcher(tmp_path, "ddp").run(train, how, 6)
    np.testing.assert_allclose(launcher.run(train, how, 6), unbroken, atol=1e-5)
