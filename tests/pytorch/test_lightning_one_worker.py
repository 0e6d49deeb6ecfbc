"""A stock loader's epoch goes on through a resize to or from one worker, whose sampler differs."""

import os
from contextlib import suppress
from functools import partial

import lightning.pytorch as pl
import pytest
import torch
from torch.utils.data import DataLoader, TensorDataset

from cotune.lightning import Trainer
from tests.pytorch import hosting
from tests.pytorch.killing import on_cluster
from tests.pytorch.test_lightning_like_stock import QUIET, Module
from tests.pytorch.toys import points

ROWS = 96


def read(shuffles, leaves_at, _):
    """The rows of each step that it has taken, with their epochs. An epoch has 12 steps."""

    class Reading(Module):
        def on_train_batch_start(self, batch, _):
            if self.global_step == leaves_at:
                self.trainer.strategy.barrier()
                raise hosting.Crash
            seen.extend((self.current_epoch, row) for row in batch[2].tolist())

    os.environ["LOCAL_WORLD_SIZE"] = os.environ["WORLD_SIZE"]
    workers, seen = int(os.environ["WORLD_SIZE"]), []
    pl.seed_everything(0, verbose=False)
    rows = TensorDataset(*points(ROWS).dataset.tensors, torch.arange(ROWS))
    given = {"devices": workers, "accumulate_grad_batches": 2 // workers, "max_epochs": 3}
    with suppress(hosting.Crash):
        Trainer(**QUIET, **given).fit(Reading(), DataLoader(rows, 4, shuffles))
    return seen


@pytest.mark.parametrize(
    ("shuffles", "launches"),
    [
        (True, [(2, 5), (1, 17), (1, 22), (2, None)]),
        (True, [(1, 15), (2, 20), (2, 27), (1, None)]),
        (False, [(1, 5), (2, None)]),
    ],
    ids=str,
)
def test_each_epoch_has_each_row_once(issue_ticket, tmp_path, shuffles, launches):
    launcher, seen = on_cluster(issue_ticket, tmp_path), []
    for workers, leaves_at in launches:
        launcher.workers = launcher.environment["WORLD_SIZE"] = workers
        for its in launcher.run(hosting.as_torchrun, partial(read, shuffles, leaves_at), None):
            seen += its
    assert sorted(seen) == [(epoch, row) for epoch in range(3) for row in range(ROWS)]
