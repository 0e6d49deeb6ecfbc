import contextlib
import importlib
import io
import os
import runpy
import sys
from pathlib import Path

import pytest
from torch.utils.data import TensorDataset

from tests.pytorch.launching import Launcher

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


@pytest.mark.parametrize(("name", "workers"), [("train_accelerate", 2), ("pretrain_sharded", 4)])
def test_it_learns(tmp_path, name, workers):
    pytest.importorskip("accelerate")
    launcher = Launcher(tmp_path, "cotune", workers)
    launcher.environment["POD_SIZE"] = workers // 2
    assert max(launcher.run(final_loss, name)) < 4  # It begins at 5.7.
