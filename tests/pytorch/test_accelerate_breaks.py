"""A script that limits its epochs trains and decides after a relaunch as in an unbroken run."""

import math
import signal
from itertools import islice, takewhile

import pytest
import torch
from torch.utils.data import DataLoader

from tests.pytorch.killing import on_cluster

pytest.importorskip("accelerate")

from tqdm import tqdm

from tests.pytorch.accelerate_scripts import make_accelerator, preempt

_UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no epoch was cut so far")
_LIMITS = {
    "islice": lambda loader: enumerate(islice(loader, 4)),
    "wrapped": lambda loader: islice(enumerate(tqdm(loader, disable=True)), 4),
    "zip": lambda loader: zip(range(4), loader, strict=False),
    "takewhile": lambda loader: takewhile(lambda it: it[0] < 4, enumerate(loader)),
}


def train(limit, stop=None):
    accelerator, model = make_accelerator({"pin": (32, 1), "epochs": 3}), torch.nn.Linear(1, 1)
    parts = model, torch.optim.SGD(model.parameters()), DataLoader(torch.ones(9, 1))
    model, optimizer, loader = accelerator.prepare(*parts)
    best = math.inf
    accelerator.register_variables("best")

    def take_step(rows):
        accelerator.backward(model(rows).sum())
        optimizer.step()
        if stop == accelerator.job.global_step:
            preempt()

    for loss in 3.0, 1.0, 2.0:
        if limit == "break":
            for number, rows in enumerate(loader):
                if number == 4:
                    break
                take_step(rows)
        elif limit == "counter":
            left = 4
            for rows in loader:
                take_step(rows)
                left -= 1
                if not left:
                    break
        else:
            for _, rows in _LIMITS[limit](loader):
                take_step(rows)
        if not accelerator.is_catching_up:
            if stop == f"loss {loss}":
                preempt()
            best = min(best, loss)
    accelerator.end_training()
    return best, accelerator.job.global_step


@pytest.mark.parametrize(
    ("limit", "stop"),
    [
        ("break", "loss 1.0"),
        ("break", 6),
        ("islice", 6),
        *((it, 2) for it in ("islice", "wrapped", "zip", "break", "counter")),
        pytest.param("takewhile", 2, marks=_UNSEEN),
    ],
)
def test_a_signal_changes_nothing(issue_ticket, tmp_path, limit, stop):
    launcher = on_cluster(issue_ticket, tmp_path, 1)
    (worker := launcher.start(0, train, limit, stop)).process.join()
    assert worker.process.exitcode == -signal.SIGTERM, worker.result()
    assert launcher.run(train, limit) == [(1, 12)]
