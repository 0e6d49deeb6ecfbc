"""Ordinary Lightning scripts end as under the stock trainer, or are refused by name."""

import os
from contextlib import suppress
from functools import partial
from itertools import count

import lightning.pytorch as pl
import pytest
import torch
from lightning.pytorch.callbacks import EarlyStopping, ModelCheckpoint
from lightning.pytorch.plugins import Precision
from lightning.pytorch.strategies import DDPStrategy
from torch.nn.functional import cross_entropy
from torch.optim.lr_scheduler import LambdaLR
from torch.utils.data import DataLoader, IterableDataset

from cotune.core.errors import CotuneError, InputError
from cotune.lightning import Trainer
from tests.pytorch import hosting
from tests.pytorch.toys import classifier, points, weights

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

QUIET = {"accelerator": "cpu", "logger": False, "enable_checkpointing": False}
QUIET |= {"enable_progress_bar": False, "enable_model_summary": False, "num_sanity_val_steps": 0}


class Module(pl.LightningModule):
    def __init__(self, seed=0):
        super().__init__()
        self.net, self.validated = classifier(seed), []

    def training_step(self, batch, batch_idx):
        return cross_entropy(self.net(batch[0]), batch[1])

    def validation_step(self, batch, batch_idx):
        self.log("val_loss", cross_entropy(self.net(batch[0]), batch[1]))

    def on_validation_end(self):
        self.validated.append(self.global_step)

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=0.1)


class ReadsGlobalStep(Module):
    def configure_optimizers(self):
        optimizer = super().configure_optimizers()
        schedule = LambdaLR(optimizer, lambda _: 1 / (1 + self.global_step))
        return [optimizer], [{"scheduler": schedule, "interval": "step"}]


class KeepsGradients(Module):
    kept = ()

    def on_before_optimizer_step(self, _):
        weight = self.net[0].weight
        self.kept = *self.kept[-3:], weight.grad.detach()
        weight.grad = sum(self.kept)


class ClampsGradients(Module):
    def on_fit_start(self):
        self.net[0].weight.register_hook(lambda gradient: gradient.clamp(-0.01, 0.01))


class SkipsBatches(Module):
    def training_step(self, batch, batch_idx):
        return super().training_step(batch, batch_idx) if batch_idx % 7 in (0, 3, 4) else None


class SavesItsScore(Module):
    def on_validation_end(self):
        self.score = 1

    def on_save_checkpoint(self, checkpoint):
        checkpoint["score"] = self.score if self.global_step else None


class Endless(IterableDataset):
    def __len__(self):
        return 12

    def __iter__(self):
        rows = points().dataset
        return (rows[number % len(rows)] for number in range(60))


def unlabelled():
    loader = points(24)
    loader.dataset.tensors[1][4:8] = -100
    return loader


def fit(kind, module, loader, resume=None, **options):
    trainer = kind(**QUIET | {"max_epochs": 3} | options)
    trainer.fit(module, loader, points(8), ckpt_path=resume)
    return pytest.approx(weights(module).tolist(), abs=1e-6), trainer.global_step


@pytest.mark.parametrize(
    ("module", "loader"),
    [
        pytest.param(Module, unlabelled, id="a batch with no label"),
        pytest.param(Module, lambda: DataLoader(Endless(), 4), id="a stream beyond its length"),
        pytest.param(ReadsGlobalStep, points, id="a schedule by global_step"),
        pytest.param(KeepsGradients, points, id="a hook that keeps gradients"),
        pytest.param(ClampsGradients, points, id="a hook on a gradient"),
        pytest.param(SkipsBatches, points, id="a step that returns None"),
    ],
)
def test_it_ends_as_the_stock_trainer(tmp_path, module, loader):
    stock = fit(pl.Trainer, module(), loader(), accumulate_grad_batches=2)
    with hosting.ticket(tmp_path):
        ours = fit(Trainer, module(), loader(), accumulate_grad_batches=2)
    assert (ours[0].expected, ours[1]) == stock


def test_a_checkpoints_hook_may_read_what_the_validation_gave(tmp_path):
    with hosting.ticket(tmp_path):
        assert fit(Trainer, SavesItsScore(), points(8))[1] == 6


@pytest.mark.parametrize(
    ("name", "change"),
    [
        ("optimizers", lambda trainer: trainer.strategy.setup_optimizers(trainer)),
        (
            "accumulate_grad_batches",
            lambda trainer: vars(trainer).update(accumulate_grad_batches=4),
        ),
        ("max_epochs", lambda trainer: vars(trainer.fit_loop).update(max_epochs=2)),
    ],
)
def test_what_a_hook_changes_and_the_job_cannot_follow_is_refused(tmp_path, name, change):
    class Changing(Module):
        def on_train_epoch_start(self):
            if self.current_epoch == 1:
                change(self.trainer)

    with hosting.ticket(tmp_path), pytest.raises(InputError, match=f"changing {name}"):
        fit(Trainer, Changing(), points(8))


class ClipsLess(Precision):
    def clip_grad_by_norm(self, optimizer, clip_val):
        super().clip_grad_by_norm(optimizer, 3 * clip_val)


def test_a_plugins_own_clipping_is_followed(tmp_path):
    stock = fit(pl.Trainer, Module(), points(), plugins=ClipsLess(), gradient_clip_val=0.1)
    with hosting.ticket(tmp_path):
        ours = fit(Trainer, Module(), points(), plugins=ClipsLess(), gradient_clip_val=0.1)
    assert (ours[0].expected, ours[1]) == stock


class OwnBackward(Precision):
    def backward(self, tensor, *others):
        super().backward(2 * tensor, *others)


def test_a_plugins_own_backward_pass_and_a_batch_that_is_none_are_refused(tmp_path):
    with hosting.ticket(tmp_path):
        with pytest.raises(InputError, match="backward in OwnBackward"):
            fit(Trainer, Module(), points(), plugins=OwnBackward())
        with pytest.raises(InputError, match="a batch that is None"):
            fit(Trainer, Module(), DataLoader(range(8), 4, collate_fn=lambda _: None))


class Normalised(Module):
    def __init__(self):
        super().__init__()
        self.net.append(torch.nn.BatchNorm1d(3))


class Unshared(Module):
    _ddp_params_and_buffers_to_ignore = ("net.0.bias",)


class SeedsABuffer(Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("own", torch.tensor(int(os.environ["RANK"])))


class OwnWrapping(DDPStrategy):
    def configure_ddp(self):
        super().configure_ddp()


BY_WORKER = [
    ("running_mean differs", Normalised, partial(DDPStrategy, broadcast_buffers=False)),
    ("own differs", SeedsABuffer, partial(DDPStrategy, broadcast_buffers=False)),
    ("to_ignore", Unshared, DDPStrategy),
    ("init_sync", Module, partial(DDPStrategy, init_sync=False)),
    ("configure_ddp", Module, OwnWrapping),
]


def refuse_each(folder):
    torch.distributed.init_process_group("gloo")
    for number, (words, module, strategy) in enumerate(BY_WORKER):
        with (
            hosting.on_cluster(folder, f"pl-own-{number}"),
            pytest.raises(CotuneError, match=words),
        ):
            fit(Trainer, module(), points(), devices=2, strategy=strategy())


def test_options_of_ddp_that_let_workers_differ_are_refused(on_two_workers):
    on_two_workers("pl-own-", range(len(BY_WORKER)), refuse_each)


class Interrupts(pl.Callback):
    """Saves in the middle of a hook, as a signal would."""

    def __init__(self, folder, step):
        self.folder, self.step = folder, step

    def on_train_batch_end(self, trainer, *_):
        if trainer.global_step == self.step:
            trainer.job.export(self.folder)
            raise hosting.Crash


def relaunched(folder, monkeypatch, step, loader, **options):
    with hosting.ticket(folder), suppress(hosting.Crash):
        fit(Trainer, Module(), loader(), callbacks=[Interrupts(folder / "export", step)], **options)
    monkeypatch.setenv("COTUNE_RESUME", str(folder / "export"))
    return (module := Module()), fit(Trainer, module, loader(), **options)


@pytest.mark.parametrize(("step", "validated"), [(2, [2, 4, 6]), (3, [4, 6])])
def test_a_validation_that_was_due_after_an_interrupted_hook_is_made(
    tmp_path, monkeypatch, step, validated
):
    module, _ = relaunched(tmp_path, monkeypatch, step, lambda: points(8))
    assert module.validated == validated


class CountsBatches(pl.LightningDataModule):
    batches = 0

    def train_dataloader(self):
        return points(16)

    def on_after_batch_transfer(self, batch, _):
        self.batches += 1
        return batch

    def state_dict(self):
        return {"batches": self.batches}

    def load_state_dict(self, state):
        self.batches = state["batches"]


def test_a_data_module_is_saved_without_the_batch_of_an_unfinished_step(tmp_path, monkeypatch):
    class InterruptsAStep(Interrupts):
        on_train_batch_start = Interrupts.on_train_batch_end
        on_train_batch_end = pl.Callback.on_train_batch_end

    with hosting.ticket(tmp_path), suppress(hosting.Crash):
        first = Trainer(**QUIET, max_epochs=1, callbacks=[InterruptsAStep(tmp_path / "export", 2)])
        first.fit(Module(), datamodule=CountsBatches())
    monkeypatch.setenv("COTUNE_RESUME", str(tmp_path / "export"))
    Trainer(**QUIET, max_epochs=1).fit(Module(), datamodule=(data := CountsBatches()))
    assert data.batches == 4


class GoesOn:
    """Each epoch begins where the last one ended."""

    def __init__(self):
        self.place, self.batches = {"batch": 0}, list(points())

    def __iter__(self):
        for _ in count():
            self.place["batch"] += 1
            yield self.batches[self.place["batch"] - 1]

    def state_dict(self):
        return dict(self.place)

    def load_state_dict(self, state):
        self.place = dict(state)


@pytest.mark.parametrize("step", [4, 6])
def test_a_loader_with_a_state_goes_on_after_any_resume(tmp_path, monkeypatch, step):
    saving = ModelCheckpoint(tmp_path, "{step}", every_n_train_steps=1, save_top_k=-1)
    options = {"limit_train_batches": 4}
    unbroken = fit(
        pl.Trainer, Module(), GoesOn(), callbacks=[saving], enable_checkpointing=True, **options
    )
    stock = fit(pl.Trainer, Module(), GoesOn(), tmp_path / f"step={step}.ckpt", **options)
    with hosting.ticket(tmp_path):
        ours = fit(Trainer, Module(), GoesOn(), tmp_path / f"step={step}.ckpt", **options)
    assert (ours[0].expected, ours[1]) == stock
    _, ours = relaunched(tmp_path, monkeypatch, step, GoesOn, **options)
    assert (ours[0].expected, ours[1]) == unbroken


def test_a_run_that_a_threshold_ended_in_its_first_epoch_stays_ended(tmp_path, monkeypatch):
    def launch():
        stopping = EarlyStopping("val_loss", stopping_threshold=99)
        trainer = Trainer(**QUIET, max_epochs=3, val_check_interval=2, callbacks=[stopping])
        trainer.fit(Module(), points(), points(8))
        trainer.job.export(tmp_path / "export")
        return trainer.global_step

    with hosting.ticket(tmp_path):
        first = launch()
    monkeypatch.setenv("COTUNE_RESUME", str(tmp_path / "export"))
    assert launch() == first == 2


class CopiesItself(Module):
    def on_fit_start(self):
        self.at_start = weights(self)


def from_own_seeds(folder):
    torch.distributed.init_process_group("gloo")
    module = CopiesItself(seed=int(os.environ["RANK"]))
    with hosting.on_cluster(folder, "pl-unseeded"):
        fit(Trainer, module, points(8), devices=2, max_epochs=1)
    return module.at_start.tolist()


def test_opening_hooks_see_rank_0s_weights(on_two_workers):
    assert on_two_workers("pl-", ["unseeded"], from_own_seeds) == [weights(Module()).tolist()] * 2
