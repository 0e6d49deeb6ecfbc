"""A script may merge its adapter in the loop, once it has said that the last step is done."""

import numpy as np
import torch
from torch.nn.utils import parametrizations, parametrize

from cotune.torch import Session
from tests.pytorch.killing import on_cluster
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import weights


def merging(steps, ranks):
    torch.manual_seed(0)
    model = parametrizations.weight_norm(torch.nn.Linear(3, 2))
    session = Session(model, torch.optim.SGD(model.parameters(), 0.1), max_steps=steps, pin=(32, 1))
    for step in session.steps():
        for _ in step:
            (loss := model(torch.eye(3)).square().sum()).backward()
            step.record(loss)
        if step.commit().applied and session.own_steps == steps:
            session.step_done()
            if session.rank in ranks:
                parametrize.remove_parametrizations(model, "weight").bfloat16()
    return weights(model.float())


def test_the_checkpoint_has_the_trained_model(issue_ticket, tmp_path):
    launcher = on_cluster(issue_ticket, tmp_path)
    launcher.run(merging, 3, [0, 1])
    launcher.run(merging, 6, [0])
    unbroken = Launcher(tmp_path, "ddp").run(merging, 9, [0, 1])
    np.testing.assert_allclose(launcher.run(merging, 9, [0, 1]), unbroken, atol=1e-6)
