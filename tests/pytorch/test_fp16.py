"""A model in fp16 needs no loss scaler where plain PyTorch needs none."""

import pytest
import torch
from torch import nn
from torch.nn.functional import mse_loss

from cotune.torch import Job
from tests.pytorch import toys
from tests.pytorch.launching import Launcher


def prices():
    """The mean gradient is about 200, so a batch's sum is beyond fp16."""
    torch.manual_seed(0)
    model, inputs = nn.Linear(4, 1).half(), torch.randn(8, 512, 4)
    batches = [(each.half(), 100 + each[:, :1]) for each in inputs]
    return model, torch.optim.SGD(model.parameters(), 0.1), batches


def train(accumulation):
    model, optimizer, batches = prices()
    job = Job(model, optimizer, batches, epochs=1, accumulation=accumulation, sharded=False)
    for step in job.steps():
        for inputs, goals in step:
            step.backward(mse_loss(model(inputs).float(), goals, reduction="sum"), count=len(goals))
        assert step.commit().applied
    return toys.weights(model)


@pytest.mark.parametrize("engine", ["alone", "cotune", "ddp"])
def test_a_sum_that_is_beyond_fp16_trains_as_its_mean_does(engine, tmp_path):
    model, optimizer, batches = prices()
    for step in batches[:4], batches[4:]:
        inputs, goals = map(torch.cat, zip(*step, strict=True))
        optimizer.zero_grad()
        mse_loss(model(inputs).float(), goals).backward()
        optimizer.step()
    for weights in [train(4)] if engine == "alone" else Launcher(tmp_path, engine).run(train, 2):
        assert weights == pytest.approx(toys.weights(model), rel=0.002, abs=0.005)
