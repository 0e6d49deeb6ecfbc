import contextlib
import importlib
import io
import os
import runpy
import signal
import sys
import time
from itertools import count
from pathlib import Path

import pytest
import torch
from torch.utils.data import TensorDataset

from tests.pytorch.killing import be_impatient, on_cluster
from tests.pytorch.launching import Launcher
from tests.pytorch.test_ways_out import run_out

EXAMPLES = Path(__file__).parents[2] / "examples"


def final_loss(name):
    os.environ |= {"LOCAL_RANK": os.environ["RANK"], "LOCAL_WORLD_SIZE": "2"}
    sys.path.insert(0, str(EXAMPLES))
    text = importlib.import_module("tiny_text")
    short = TensorDataset(*text.text_dataset()[:320])
    text.text_dataset = lambda: short
    with contextlib.redirect_stdout(io.StringIO()) as printed:
        runpy.run_path(str(EXAMPLES / f"{name}.py"))
    return float(printed.getvalue().split()[-1])


def test_the_session_ends_where_ddp_does(tmp_path):
    stock = Launcher(tmp_path, "ddp").run(final_loss, "train_ddp")
    found = Launcher(tmp_path, "cotune").run(final_loss, "train_session")
    assert found == pytest.approx(stock, abs=2e-4)


def stopping_early(folder, signalled_at=None):
    """A signal comes in that evaluation."""

    def train(model, mode=True, stock=torch.nn.Module.train):
        if mode and next(evaluations) == signalled_at:
            signal.raise_signal(signal.SIGTERM)
            time.sleep(600)
        return stock(model, mode)

    be_impatient()
    os.chdir(folder)
    sys.path.insert(0, str(EXAMPLES))
    evaluations, importlib.import_module("tiny_text").ByteModel.train = count(1), train
    names = runpy.run_path(str(EXAMPLES / "train_early_stopping.py"))
    return names["job"].own_steps, names["best"].loss


def test_an_early_stop_keeps_the_best_model_through_a_signal(issue_ticket, tmp_path):
    [(steps, loss)] = Launcher(tmp_path, "ddp", 1).run(stopping_early, tmp_path)
    best, launcher = torch.load(tmp_path / "best.pt"), on_cluster(issue_ticket, tmp_path, 1)
    assert run_out(launcher, stopping_early, tmp_path, steps // 10 - 1) == [-signal.SIGTERM]
    assert steps < 200 and launcher.run(stopping_early, tmp_path) == [(steps, pytest.approx(loss))]
    torch.testing.assert_close(torch.load(tmp_path / "best.pt"), best)


@pytest.mark.parametrize(("name", "workers"), [("train_accelerate", 2), ("pretrain_sharded", 4)])
def test_it_learns(tmp_path, name, workers):
    pytest.importorskip("accelerate")
    launcher = Launcher(tmp_path, "cotune", workers)
    launcher.environment["POD_SIZE"] = workers // 2
    assert max(launcher.run(final_loss, name)) < 4  # It begins at 5.7.
