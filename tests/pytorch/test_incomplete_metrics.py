"""After a relaunch, an epoch's figure under Lightning is the stock trainer's, or NaN."""

import math
import os
import signal
import time

import lightning.pytorch as pl
import pytest
import torch
from lightning.pytorch.callbacks import EarlyStopping
from torch.optim.lr_scheduler import ReduceLROnPlateau
from torchmetrics import MeanMetric, SumMetric
from torchmetrics.classification import BinaryAUROC

from cotune.lightning import Trainer
from tests.pytorch import hosting
from tests.pytorch.killing import on_cluster
from tests.pytorch.test_holding import fit, fit_twice, leave
from tests.pytorch.test_lightning_like_stock import QUIET, Module
from tests.pytorch.toys import points

_LOST = pytest.mark.xfail(strict=True, raises=AssertionError, reason="its sums died with it")
pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


class Ranking(Module):
    """Each batch adds more predictions than a checkpoint has room for."""

    def __init__(self, seen):
        super().__init__()
        self.seen, self.logged, self.by_hand = seen, BinaryAUROC(), BinaryAUROC()

    def training_step(self, batch, batch_idx):
        scores = torch.linspace(0, 1, 40_000)
        labels = (scores + torch.arange(40_000) % 7 / (1 + self.global_step) > 0.9).long()
        self.seen["batch", self.global_step] = float(self.logged(scores, labels))
        self.by_hand.update(scores, labels)
        self.log("logged", self.logged, on_step=False, on_epoch=True)
        return super().training_step(batch, batch_idx)

    def on_train_epoch_end(self):
        self.seen["logged", self.current_epoch] = float(self.trainer.callback_metrics["logged"])
        self.seen["by hand", self.current_epoch] = float(self.by_hand.compute())
        self.by_hand.reset()

    def configure_optimizers(self):
        optimizer = super().configure_optimizers()
        plateau = ReduceLROnPlateau(optimizer, "max", patience=0, threshold=-0.9)
        return [optimizer], [{"scheduler": plateau, "monitor": "logged"}]

    def configure_callbacks(self):
        return [EarlyStopping("logged", patience=9, check_on_train_epoch_end=True)]


@pytest.mark.parametrize(
    ("hook", "steps"),
    [("on_before_backward", [3]), ("on_before_backward", [3, 3]), ("validation_step", [4])],
)
def test_a_metric_that_was_too_large_to_save_gives_no_figure_and_steers_nothing(
    tmp_path, monkeypatch, hook, steps
):
    stock, ours = {}, {}
    weights = fit(pl.Trainer, Ranking(stock))
    resumed = fit_twice(tmp_path, monkeypatch, lambda: Ranking(ours), hook, steps)
    unknown = dict.fromkeys([("logged", 1), ("by hand", 1)], math.nan)
    assert ours == pytest.approx(stock | unknown, nan_ok=True)
    assert resumed == pytest.approx(weights, abs=1e-6)


class Counting(Module):
    def __init__(self):
        super().__init__()
        self.by_hand, self.seen = MeanMetric(), []

    def training_step(self, batch, batch_idx):
        self.by_hand.update(self.current_epoch)
        self.log("epoch's", float(self.current_epoch), on_step=False, on_epoch=True)
        return super().training_step(batch, batch_idx)

    def on_train_epoch_end(self):
        self.seen += float(self.trainer.callback_metrics["epoch's"]), float(self.by_hand.compute())
        self.by_hand.reset()


def test_sums_of_an_epoch_that_another_rank_has_ended_count_in_no_other(tmp_path, monkeypatch):
    class Slow(Counting):
        """Its own part is from before the epoch's end, and the trainer's state from after it."""

        def on_validation_end(self):
            tallies = self.trainer.fit_loop.tallies
            tallies.state_dict = tallies.state_dict().copy

        def on_train_epoch_start(self):
            if self.current_epoch:
                leave(self.trainer.job, tmp_path)

    with hosting.ticket(tmp_path), pytest.raises(hosting.Crash):
        fit(Trainer, Slow(), num_sanity_val_steps=0)
    monkeypatch.setenv("COTUNE_RESUME", str(tmp_path / "export"))
    fit(Trainer, module := Counting())
    assert module.seen == pytest.approx([1, math.nan, 2, 2], nan_ok=True)


class Summing(Module):
    def __init__(self, fault):
        super().__init__()
        self.fault, self.by_hand, self.seen = fault, SumMetric(), []

    def training_step(self, batch, batch_idx):
        self.by_hand.update(rows := float(len(batch[0])))
        summed = {"on_step": False, "on_epoch": True, "reduce_fx": "sum", "sync_dist": True}
        self.log("rows", rows, **summed)
        self.log("own", rows, on_step=False, on_epoch=True)
        if self.fault and self.global_step == 6:
            self.trainer.strategy.barrier()
            if self.global_rank == self.trainer.world_size - 1:
                signal.raise_signal(self.fault)
            while not self.trainer.job.step.is_aborted:
                time.sleep(0.01)
        return super().training_step(batch, batch_idx)

    def on_train_epoch_end(self):
        logged = self.trainer.callback_metrics
        self.seen += float(logged["rows"]), float(self.by_hand.compute()), float(logged["own"])
        self.by_hand.reset()


def summed(fault):
    os.environ["LOCAL_WORLD_SIZE"] = workers = os.environ["WORLD_SIZE"]
    options = {"devices": int(workers), "strategy": "ddp", "max_epochs": 2}
    options |= {"accumulate_grad_batches": 2 // int(workers)}
    options["callbacks"] = [EarlyStopping("rows", check_on_train_epoch_end=True)]
    Trainer(**QUIET | options).fit(module := Summing(fault), points(64))
    return module.seen


@pytest.mark.parametrize(
    ("fault", "before", "after", "rows"),
    [
        (signal.SIGKILL, 2, 2, math.nan),
        (signal.SIGTERM, 2, 1, math.nan),
        (signal.SIGTERM, 1, 2, 64),
        pytest.param(signal.SIGKILL, 2, 2, 64, marks=_LOST),
    ],
)
def test_no_rank_counts_anothers_sums(issue_ticket, tmp_path, fault, before, after, rows):
    launcher = on_cluster(issue_ticket, tmp_path, before)
    for worker in [launcher.start(n, hosting.as_torchrun, summed, fault) for n in range(before)]:
        worker.process.join()
    launcher.workers = launcher.environment["WORLD_SIZE"] = after
    for seen in launcher.run(hosting.as_torchrun, summed, None):
        assert seen == pytest.approx([rows, rows, 4, 64, 64, 4], nan_ok=True)
