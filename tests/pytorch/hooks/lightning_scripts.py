"""A Lightning script drawn from a seed, launched twice under each trainer.

If the script gives `ckpt_path`, so does the stock trainer's second launch. Otherwise the two
launches must add up to an unbroken stock run, whose own resume would lose its place in the data.
"""

import random
from contextlib import suppress
from pathlib import Path

import lightning.pytorch as pl
import torch
from lightning.pytorch import callbacks
from lightning.pytorch.utilities.exceptions import SIGTERMException
from torch.nn.functional import cross_entropy
from torch.optim import lr_scheduler
from torch.utils.data import DataLoader

from cotune.lightning import Trainer
from tests.pytorch.hooks import traces
from tests.pytorch.hooks.traces import assert_same, gradient_norm, names, preempt, weight_sum
from tests.pytorch.hosting import on_cluster
from tests.pytorch.toys import classifier, points

# The cluster's checkpoints call on_save_checkpoint too, so files are recorded in its place.
HOOKS = {name for name in vars(pl.Callback) if name.startswith("on_")} - {"on_save_checkpoint"}


def draw(seed):
    draws = random.Random(seed)
    pick = draws.choice
    how = ["pause", "signal", "none"][seed % 3]
    asks = how == "pause" and pick([False, True])
    options = {
        "accumulate_grad_batches": pick([1, 2, 3]),
        "gradient_clip_val": pick([None, 0.3]),
        "num_sanity_val_steps": pick([0, 1]),
        "max_epochs": 4,
        "max_steps": -1 if asks else pick([-1, 9]),
        **pick([{}, {"val_check_interval": 3}, {"check_val_every_n_epoch": 2}]),
        **pick([{}, {}, {"limit_train_batches": 5}]),
    }
    sparse = "check_val_every_n_epoch" in options
    if "val_check_interval" in options and not asks and pick([False, True]):
        options["check_val_every_n_epoch"] = None
    saving = [{}, {"every_n_train_steps": 2, "save_top_k": -1}, {"monitor": "held_out"}]
    script = {
        "options": options,
        "rows": pick([48, 52]),
        "scheduler": pick(["step", "epoch"] + ["plateau"] * (not sparse)),
        "saving": {"save_on_train_epoch_end": True} if asks else pick(saving),
        "patience": pick([0, 0, 3]),
        "averages": hasattr(callbacks, "EMAWeightAveraging") and pick([False, True]),
        "break": how,
        "at": draws.randint(1, 5),
        "victims": pick([(0,), (1,), (0, 1)]),
        "asks_to_resume": asks,
    } | traces.later_draws(seed, draws)
    if script["where"]:
        script["averages"] = hasattr(callbacks, "EMAWeightAveraging")
        options["max_steps"] = -1
    if script["where"] == "another size":  # Nothing may count batches, or weigh them.
        script["options"] = {"accumulate_grad_batches": 2, "max_epochs": 4}
        script |= {"rows": 48, "at": 3 * pick([1, 2])}
        script["troubles"] = [each for each in script["troubles"] if each != "unlabelled rows"]
    return script


class Module(pl.LightningModule):
    def __init__(self, scheduler, folder):
        super().__init__()
        self.save_hyperparameters()
        self.net, self.epochs = classifier(), 0

    def training_step(self, batch):
        return cross_entropy(self.net(batch[0]), batch[1])

    def validation_step(self, batch):
        self.log("held_out", cross_entropy(self.net(batch[0]), batch[1]), sync_dist=True)

    def on_train_epoch_start(self):
        self.epochs += 1

    def on_save_checkpoint(self, checkpoint):
        self.trainer.strategy.barrier()  # It hangs unless every rank is asked as often.
        checkpoint["epochs begun"] = self.epochs

    def on_load_checkpoint(self, checkpoint):
        self.epochs = checkpoint["epochs begun"]

    def configure_optimizers(self):
        optimizer = torch.optim.SGD(self.parameters(), lr=0.1, momentum=0.9)
        if self.hparams.scheduler == "plateau":
            plateau = lr_scheduler.ReduceLROnPlateau(optimizer, patience=0, threshold=0.9)
            return [optimizer], [{"scheduler": plateau, "monitor": "held_out", "strict": False}]
        decay = lr_scheduler.ExponentialLR(optimizer, 0.9)
        return [optimizer], [{"scheduler": decay, "interval": self.hparams.scheduler}]


class Data(pl.LightningDataModule):
    def __init__(self, script):
        super().__init__()
        self.script, self.validations = script, 0
        self.processes = int("loader processes" in script["troubles"])

    def train_dataloader(self):
        rows = points(self.script["rows"]).dataset
        if "unlabelled rows" in self.script["troubles"]:
            rows.tensors[1][12:] = -100
        batch = self.script.get("batch", 4)
        return DataLoader(rows, batch, shuffle=True, num_workers=self.processes)

    def val_dataloader(self):
        return points(8, num_workers=self.processes)

    def state_dict(self):
        return {"validations": self.validations}

    def load_state_dict(self, state):
        self.validations = state["validations"]


class Counting(pl.Callback):
    """What it has loaded waits for `on_fit_start`, as with many that average weights."""

    loaded = 0

    def on_fit_start(self, trainer, module):
        self.updates = torch.tensor(self.loaded)

    def on_before_optimizer_step(self, *_):
        self.updates += 1

    def on_validation_end(self, trainer, module):
        trainer.datamodule.validations += not trainer.sanity_checking

    def state_dict(self):
        return {"updates": self.updates}

    def load_state_dict(self, state):
        self.loaded = int(state["updates"])


class Recorder(pl.Callback):
    def __init__(self, trace, counting):
        self.trace, self.counting = trace, counting
        for hook in HOOKS:
            setattr(self, hook, lambda *given, hook=hook, **_: self.note(hook, *given))

    def note(self, hook, trainer, module, *given):
        if hook == "on_load_checkpoint":
            return self.trace.append((hook, {"step": given[0]["global_step"]}))
        facts = {"step": trainer.global_step, "epoch": trainer.current_epoch}
        facts |= {
            "weights": weight_sum(module),
            "rate": trainer.optimizers[0].param_groups[0]["lr"],
        }
        facts |= {"epochs": module.epochs, "validations": trainer.datamodule.validations}
        facts["updates"] = int(getattr(self.counting, "updates", self.counting.loaded))
        if hook.startswith("on_train_batch"):
            facts |= {"batch": given[-1], "data": float(given[-2][0].sum())}
            facts |= {"total": trainer.fit_loop.total_batch_idx, "last": trainer.is_last_batch}
        if hook == "on_validation_end":
            facts["held_out"] = float(trainer.callback_metrics["held_out"])
        is_update = hook == "on_after_backward" and trainer.accumulate_grad_batches == 1
        if is_update or hook == "on_before_optimizer_step":
            facts["gradient"] = gradient_norm(module)
        self.trace.append((hook, facts))


class Breaking(pl.Callback):
    """A flinch is all that a pause does but stop: it brings on a validation."""

    def __init__(self, how, at, victims):
        self.how, self.at, self.victims, self.flinches = how, at, victims, False

    def on_train_batch_end(self, trainer, *_):
        if trainer.global_step == self.at:
            self.at = None
            if self.how == "signal" and trainer.global_rank in self.victims:
                preempt()
            validates = trainer.fit_loop.epoch_loop._should_check_val_epoch()
            self.flinches = self.how == "flinch" and validates
            trainer.should_stop |= self.flinches or self.how == "pause"

    def on_validation_end(self, trainer, _):
        if self.flinches:
            trainer.should_stop = self.flinches = False


class Stalling(pl.Callback):
    def __init__(self, where, victims):
        self.where, self.victims = where, victims
        traces.make_group_for_stall()

    def on_validation_batch_start(self, trainer, *_):
        if self.where == "in a validation" and not trainer.sanity_checking:
            traces.stall(self.victims)

    def on_train_epoch_start(self, trainer, _):
        if self.where == "in a hook" and trainer.current_epoch == 1:
            traces.stall(self.victims)


class Shrinking(pl.Callback):
    def on_train_epoch_start(self, trainer, module):
        traces.shrink(module, trainer.optimizers[0])


def launch(script, output, stock, how=None, resume=None):
    pl.seed_everything(0, verbose=False)
    trace, counting = [], Counting()
    breaking = Breaking(how, script["at"], script["victims"])
    if how == "signal" and script["where"]:
        breaking = Stalling(script["where"], script["victims"])
    listed = [Recorder(trace, counting), breaking, counting]
    if script["where"] == "in a hook":
        listed.insert(1, Shrinking())
    listed.append(saving := callbacks.ModelCheckpoint(output, **script["saving"]))
    if script["patience"]:
        listed.append(callbacks.EarlyStopping("held_out", 9, script["patience"], strict=False))
    if script["averages"]:
        listed.append(callbacks.EMAWeightAveraging(decay=0.8))

    class Noting(pl.Trainer if stock else Trainer):
        def save_checkpoint(self, path, *options):
            trace.append((f"save {Path(path).name}", {"step": self.global_step}))
            super().save_checkpoint(path, *options)

    quiet = {"logger": False, "enable_progress_bar": False, "enable_model_summary": False}
    pin = {} if stock else {"cotune": {"pin": (32, script["options"]["accumulate_grad_batches"])}}
    trainer = Noting(
        accelerator="cpu", devices=2, callbacks=listed, **quiet, **script["options"], **pin
    )
    # A path is more than a checkpoint may hold, unless the script says so.
    module = Module(script["scheduler"], None if script["asks_to_resume"] else output)
    with suppress(SIGTERMException):
        trainer.fit(module, datamodule=Data(script), ckpt_path=resume)
    torch.distributed.barrier()
    return trace, saving.best_model_path


def run(folder, seed):
    script, job = draw(seed), f"pl-hooks-{seed}"
    how, asks, stock = script["break"], script["asks_to_resume"], folder / f"stock-{job}"
    with on_cluster(folder, job), traces.troubled(script):
        first, saved = launch(script, folder / job, False, how)
    again = script
    if script["where"] == "another size":
        options = script["options"] | {"accumulate_grad_batches": 1 + script["doubles"]}
        again = script | {"batch": 8, "options": options}
    with on_cluster(folder, job), traces.troubled(script):
        second, _ = launch(again, folder / job, False, resume=saved if asks else None)
    paused, saved = launch(script, stock, True, how) if how == "pause" else (None, None)
    if asks:
        return first, second, paused, launch(script, stock, True, resume=saved)[0]
    flinch = "flinch" if how == "pause" else None
    return first, second, paused, launch(script, folder / f"unbroken-{job}", True, flinch)[0]


def check(seed, first, second, paused, stock):
    script = draw(seed)
    if paused:
        assert_same(first, paused)
    if script["asks_to_resume"]:
        return assert_same(second, stock)
    start = names(second).index("on_train_start")
    assert names(second)[:2] == ["on_load_checkpoint", "on_fit_start"]
    assert second[start][1]["step"] == max(facts["step"] for _, facts in first)
    if script["where"] == "another size":
        kept = ("step", "epoch") if script["doubles"] else ("step", "weights", "rate")
        ends = [[_only(trace[-1], *kept)] for trace in (second, stock)]
        return assert_same(*ends)
    if "on_train_batch_start" not in names(second):
        assert_same(first, stock)
        return assert_same(*([_only(trace[-1], "step", "weights")] for trace in (second, stock)))
    assert script["break"] == "pause" or names(first)[-1] == "on_exception"
    rest = second[start + 1 :]
    assert_same(rest, stock[-len(rest) :])
    assert_same(first[: len(stock) - len(rest)], stock[: -len(rest)])
    assert rest[0][1].get("batch") != 0, "it took an epoch's first batch without beginning it"
    held = "weights", "epochs", "validations", "updates"
    for opening in second[1], second[start]:
        assert_same([_only(opening, *held)], [_only(rest[0], *held)])


def _only(hook, *keys):
    return "facts", {key: hook[1][key] for key in keys}
