"""A signal in a trainer's slow hook costs no step, whatever the script does to its weights."""

import os
import signal
import time
from functools import partial

import lightning.pytorch as pl
import pytest
import transformers

from cotune.lightning import Trainer
from tests.pytorch.hosting import as_torchrun
from tests.pytorch.killing import be_impatient
from tests.pytorch.test_holding import Average, Averaged
from tests.pytorch.test_lightning_like_stock import QUIET
from tests.pytorch.test_trainer_exits import ended, launcher  # noqa: F401
from tests.pytorch.test_transformers import build
from tests.pytorch.toys import points, weights

STEP = 6


def mask(model):
    next(each for each in model.parameters() if each.ndim == 2).data.triu_()


def stall(is_signalled, step):
    """All ranks do, but only one gets the signal."""
    if is_signalled and step == STEP:
        be_impatient()
        if os.environ["RANK"] == "1":
            os.kill(os.getpid(), signal.SIGTERM)
        while True:
            time.sleep(0.1)


def lightning(hook, is_signalled, _):
    class Module(Averaged):
        def on_train_start(self):
            self.began_at = self.global_step

        def on_train_batch_end(self, *_):
            mask(self)
            self.average.update()
            if hook == "on_train_batch_end":
                self.trainer.job.step_done()
                stall(is_signalled, self.global_step)

        def validation_step(self, batch, batch_idx):
            stall(is_signalled and hook == "validation_step", self.global_step)

        def on_train_epoch_end(self):
            self.average.update()
            stall(is_signalled and hook == "on_train_epoch_end", self.global_step)
            self.trainer.optimizers[0].param_groups[0]["lr"] /= 2

    module = Module()
    options = {"cotune": {"pin": (32, 1), "state": {"average": module.average}}}
    pl.seed_everything(0, verbose=False)
    Trainer(**QUIET, **options, devices=2, max_epochs=3).fit(module, points(24), points(8))
    return module.began_at, weights(module).tolist()


def hugging_face(hook, is_signalled, folder):
    class Masking(transformers.TrainerCallback):
        def on_train_begin(self, args, state, *_, **__):
            self.began_at = state.global_step

        def on_step_end(self, *_, model, **__):
            mask(model)

    def slow(args, state, *_, **__):
        average.update()
        stall(is_signalled, state.global_step)
        average.update()

    options = {"save_strategy": "steps", "save_steps": STEP}
    trainer, _ = build(folder, cotune={"pin": (32, 2), "state": (state := {})}, **options)
    state["average"] = average = Average(trainer.model)
    trainer.add_callback(masking := Masking())
    trainer.add_callback(stalling := transformers.TrainerCallback())
    setattr(stalling, hook, slow)
    trainer.train()
    average.swap()
    return masking.began_at, weights(trainer.model).tolist()


@pytest.mark.parametrize(
    ("script", "hook"),
    [
        (lightning, "validation_step"),
        (lightning, "on_train_batch_end"),
        (lightning, "on_train_epoch_end"),
        (hugging_face, "on_prediction_step"),
        (hugging_face, "on_step_end"),
        (hugging_face, "on_save"),
    ],
)
def test_the_relaunch_equals_an_unbroken_run(script, hook, launcher, tmp_path):  # noqa: F811
    job, again = f"whole-{hook}".replace("_", "-"), partial(script, hook, False)
    ended(launcher(job), partial(script, hook, True), tmp_path)
    (_, unbroken), _ = launcher(None).run(as_torchrun, again, tmp_path)
    expected = STEP, pytest.approx(unbroken, abs=1e-5)
    assert launcher(job).run(as_torchrun, again, tmp_path) == [expected] * 2
