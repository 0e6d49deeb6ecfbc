"""After a relaunch, an epoch's figure under Lightning is the stock trainer's, or NaN."""

import math
import os
import signal
import time
from functools import partial
from unittest.mock import patch

import lightning.pytorch as pl
import pytest
import torch
from lightning.pytorch.callbacks import EarlyStopping
from torch.optim.lr_scheduler import ReduceLROnPlateau
from torchmetrics import CatMetric, MaxMetric, MeanMetric, Metric, PearsonCorrCoef, SumMetric
from torchmetrics.classification import BinaryAUROC

from cotune.lightning import Trainer
from cotune.lightning.rank_sums import COUNT, Sharing
from cotune.torch.adapter import TrainerAdapter
from cotune.torch.checkpoint import snapshots
from tests.pytorch import hosting
from tests.pytorch.killing import on_cluster
from tests.pytorch.launching import Launcher
from tests.pytorch.test_holding import fit, fit_twice, leave
from tests.pytorch.test_lightning_like_stock import QUIET, Module
from tests.pytorch.toys import points

_NEVER_ADDED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no rank has that sum")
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


def test_nor_does_it_at_a_validation_that_goes_by_the_first_epochs_figure(tmp_path, monkeypatch):
    class Late(Ranking):
        def configure_callbacks(self):
            return [EarlyStopping("logged", patience=9, check_on_train_epoch_end=False)]

    options = {"check_val_every_n_epoch": 2}
    weights = fit(pl.Trainer, Late({}), **options)
    leaving = "on_before_backward", [1], lambda _: options
    assert fit_twice(tmp_path, monkeypatch, lambda: Late({}), *leaving) == pytest.approx(
        weights, abs=1e-6
    )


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
    """Its figures go by the rows alone, and each rank has other rows."""

    def __init__(self, fault):
        super().__init__()
        self.fault, self.seen, self.best = fault, [], MaxMetric()
        self.by_hand = torch.nn.ModuleList([SumMetric(), MaxMetric(), MeanMetric(), CatMetric()])

    def strike(self, place, step):
        if not self.fault or (self.fault[0], self.global_step) != (place, step):
            return
        if self.trainer.job.step.mirror.is_on:  # The lead goes on by itself.
            if self.global_rank == self.fault[2]:
                time.sleep(0.5)
                signal.raise_signal(self.fault[1])
            return
        self.trainer.strategy.barrier()
        if self.global_rank == self.fault[2]:
            time.sleep(0.3)  # What it has sent arrives.
            signal.raise_signal(self.fault[1])
        while not self.trainer.job.step.is_aborted:
            time.sleep(0.01)

    def training_step(self, batch, batch_idx):
        values, by_epoch = batch[0][:, 0], {"on_step": False, "on_epoch": True}
        for metric in self.by_hand:
            metric.update(values)
        for name in "sum", "mean", "min":
            self.log(name, getattr(values, name)(), reduce_fx=name, sync_dist=True, **by_epoch)
        self.log("own", float(self.global_rank), **by_epoch)
        self.strike("pass", 6)
        return super().training_step(batch, batch_idx)

    def on_train_batch_end(self, outputs, batch, batch_idx):
        options = {"on_step": False, "on_epoch": True, "reduce_fx": "sum", "sync_dist": True}
        self.log("late", batch[0][:, 1].sum(), **options)
        if self.fault == ("hook", signal.SIGKILL, self.global_rank) and self.global_step == 6:
            time.sleep(0.3)
            signal.raise_signal(signal.SIGKILL)

    def on_train_start(self):
        assert self.fault or self.global_step or not isinstance(self.trainer, Trainer)

    def on_validation_epoch_end(self):
        self.best.update(self.global_rank - self.current_epoch)

    def on_train_epoch_start(self):
        if self.fault == ("start", signal.SIGKILL, self.global_rank) and self.current_epoch:
            time.sleep(0.3)
            signal.raise_signal(signal.SIGKILL)

    def on_train_end(self):
        self.seen.append(float(self.best.compute()))

    def on_validation_start(self):
        self.strike("validation", 12)

    def on_train_epoch_end(self):
        figures = [self.trainer.callback_metrics[it] for it in ("late", "sum", "mean", "min")]
        assert self.trainer.callback_metrics["own"] == self.global_rank
        for metric in self.by_hand:
            figures.append(metric.compute().square().sum())
            metric.reset()
        self.seen += map(float, figures)


def summed(fault, options, kind=Trainer):
    os.environ["LOCAL_WORLD_SIZE"] = workers = os.environ["WORLD_SIZE"]
    options |= {"devices": int(workers), "max_epochs": 2, "num_sanity_val_steps": 0}
    if kind is not Trainer:
        options.pop("cotune", None)
    options["callbacks"] = [EarlyStopping("late", check_on_train_epoch_end=True)]
    kind(**QUIET | options, strategy="ddp").fit(module := Summing(fault), points(96), points(8))
    return module.seen


@pytest.mark.parametrize(
    ("fault", "before", "after", "options"),
    [
        (("pass", signal.SIGKILL, 1), 2, 2, {}),
        (("pass", signal.SIGKILL, 0), 2, 2, {"limit_train_batches": 10}),
        (("validation", signal.SIGKILL, 0), 2, 1, {}),
        (("pass", signal.SIGKILL, 1), 2, 2, {"cotune": {"pin": (32, 1, "mirror")}, "is_nan": True}),
        (("hook", signal.SIGKILL, 1), 2, 2, {"is_nan": True}),
        pytest.param(("hook", signal.SIGKILL, 1), 2, 2, {}, marks=_NEVER_ADDED),
        (("start", signal.SIGKILL, 1), 2, 2, {}),
        (("pass", signal.SIGTERM, 1), 2, 1, {}),
        (("pass", signal.SIGKILL, 2), 3, 2, {}),
        (("pass", signal.SIGTERM, 0), 1, 2, {}),
    ],
    ids=str,
)
def test_each_ranks_sums_count_once(issue_ticket, tmp_path, fault, before, after, options):
    launcher, is_nan = on_cluster(issue_ticket, tmp_path, before), options.pop("is_nan", False)
    first = hosting.as_torchrun, partial(summed, fault), options
    for worker in [launcher.start(rank, *first) for rank in range(before)]:
        worker.process.join()
    launcher.workers = launcher.environment["WORLD_SIZE"] = after
    unbroken = hosting.as_torchrun, partial(summed, None, kind=pl.Trainer), options
    stock = Launcher(tmp_path, "ddp", after).run(*unbroken)[0]
    stock = stock[8 * (fault[0] == "start") :]  # The first epoch had ended.
    if is_nan:
        stock[0] = math.nan
    for seen in launcher.run(hosting.as_torchrun, partial(summed, None), options):
        assert seen == pytest.approx(stock, rel=1e-4, nan_ok=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its states cannot be added")
def test_pearsons_sums_outlast_a_shrinking():
    (metric := PearsonCorrCoef()).update(torch.rand(4), torch.rand(4))
    sums = {"logged": {}, "metrics": {"r": metric.metric_state | {COUNT: 1}}, "left out": []}
    assert not Sharing({"r": metric}, 0, 1).own(sums, lambda _: sums, 2, True)["left out"]


class Scores(Metric):
    """The ranks gather its list item by item."""

    def __init__(self):
        super().__init__()
        self.add_state("each", [], dist_reduce_fx=None)

    def update(self, values):
        self.each.append(values.sum())

    def compute(self):
        return torch.stack(self.each).sum()


class Predictions(CatMetric):
    def update(self, values):
        super().update(torch.rand(500))


def with_one_metric(kind, fault, _):
    """Its figure for each epoch; and the most bytes that a backup had."""
    os.environ["LOCAL_WORLD_SIZE"] = workers = os.environ["WORLD_SIZE"]
    (module := Summing(fault)).by_hand = torch.nn.ModuleList([kind()])
    trainer = Trainer(**QUIET | {"devices": int(workers), "max_epochs": 2, "strategy": "ddp"})
    stock = TrainerAdapter.back_up
    with patch.object(TrainerAdapter, "back_up", autospec=True, side_effect=stock) as sent:
        trainer.fit(module, points(96))
    return module.seen[4::5], max(len(snapshots.pack(it.args[1])) for it in sent.call_args_list)


def relaunched(launcher, kind, number, workers):
    first = hosting.as_torchrun, partial(with_one_metric, kind, ("pass", number, 1)), None
    for worker in [launcher.start(rank, *first) for rank in range(launcher.workers)]:
        worker.process.join()
    launcher.workers = launcher.environment["WORLD_SIZE"] = workers
    return launcher.run(hosting.as_torchrun, partial(with_one_metric, kind, None), None)[0]


@pytest.mark.parametrize(("before", "after"), [(3, 2), (2, 3)])
def test_a_list_that_cannot_be_dealt_anew_fails_no_launch(issue_ticket, tmp_path, before, after):
    launcher = on_cluster(issue_ticket, tmp_path, before)
    (first, second), _ = relaunched(launcher, Scores, signal.SIGTERM, after)
    assert math.isnan(first) or first == pytest.approx(second)


def test_large_sums_do_not_cross_the_link_at_every_step(tmp_path):
    script = partial(with_one_metric, Predictions, ("never",))
    assert Launcher(tmp_path, "cotune").run(hosting.as_torchrun, script, None)[0][1] < 16_000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no backup has room for them")
def test_large_sums_outlast_a_death(issue_ticket, tmp_path):
    (first, _), _ = relaunched(on_cluster(issue_ticket, tmp_path), Predictions, signal.SIGKILL, 2)
    assert math.isfinite(first)
