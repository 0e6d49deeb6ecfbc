"""A script that limits its epochs trains and decides after a relaunch as in an unbroken run."""

import math
import signal
from itertools import islice

import pytest
import torch
from torch.utils.data import DataLoader

from tests.pytorch.killing import on_cluster

pytest.importorskip("accelerate")

from tests.pytorch.accelerate_scripts import make_accelerator, preempt

_UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no epoch was cut so far")


def train(limit, stop=None):
    accelerator, model = make_accelerator({"pin": (32, 1), "epochs": 3}), torch.nn.Linear(1, 1)
    parts = model, torch.optim.SGD(model.parameters()), DataLoader(torch.ones(9, 1))
    model, optimizer, loader = accelerator.prepare(*parts)
    best = math.inf
    accelerator.register_variables("best")
    for loss in 3.0, 1.0, 2.0:
        for number, rows in enumerate(islice(loader, 4) if limit == "islice" else loader):
            if number == 4:
                break
            accelerator.backward(model(rows).sum())
            optimizer.step()
            if stop == accelerator.job.global_step:
                preempt()
        if not accelerator.is_catching_up:
            if stop == f"loss {loss}":
                preempt()
            best = min(best, loss)
    accelerator.end_training()
    return best, accelerator.job.global_step


@pytest.mark.parametrize(
    ("limit", "stop"),
    [("break", "loss 1.0"), ("break", 6), ("islice", 6), pytest.param("islice", 2, marks=_UNSEEN)],
)
def test_a_signal_changes_nothing(issue_ticket, tmp_path, limit, stop):
    launcher = on_cluster(issue_ticket, tmp_path, 1)
    (worker := launcher.start(0, train, limit, stop)).process.join()
    assert worker.process.exitcode == -signal.SIGTERM, worker.result()
    assert launcher.run(train, limit) == [(1, 12)]
