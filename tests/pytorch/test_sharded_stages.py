"""A sharded model with two optimizers begins a second stage, on another mesh."""

import numpy as np
import torch

from cotune.torch import Session
from tests.pytorch import sharded
from tests.pytorch.launching import Launcher
from tests.pytorch.test_sharded import in_pods

STEPS = 3


def optimizers_of(model, lr):
    return [
        torch.optim.SGD(model[0].parameters(), lr, 0.9),
        torch.optim.Adam(model[1:].parameters(), lr),
    ]


def backward(model):
    (loss := model(torch.eye(8)).square().mean()).backward()
    return loss


def stock():
    optimizers = optimizers_of(model := sharded.network(), 0)
    for lr in [0.01] * STEPS + [0.003] * STEPS:
        model.zero_grad()
        backward(model)
        for each in optimizers:
            each.param_groups[0]["lr"] = lr
            each.step()
    return sharded.whole_weights(model)


def stage(lr, export, options):
    model = sharded.shard(sharded.network(), sharded.mesh_of_pods())
    session = Session(model, optimizers := optimizers_of(model, lr), max_steps=STEPS, **options)
    for step in session.steps():
        for _ in step:
            step.record(backward(model))
        with step.update():
            for each in optimizers:
                each.step()
    session.export(export)
    return sharded.whole_weights(model)


def test_it_keeps_the_moments_of_both(tmp_path):
    launcher, first = Launcher(tmp_path, "cotune"), tmp_path / "first"
    in_pods(launcher, 2, 2).run(stage, 0.01, first, {})
    options = {"resume": first, "stage": "anneal", "keep": ["optimizer"]}
    found = in_pods(launcher, 3, 3).run(stage, 0.003, tmp_path / "second", options)[0]
    np.testing.assert_allclose(found, stock(), atol=1e-6)
