"""A signal stops rank 0 in a hook that the other has long left. A relaunch calls it again."""

import os
import signal
import time
from functools import partial
from operator import call

import lightning.pytorch as pl
import pytest
import torch
import transformers

from cotune.history.events import GenerationEntered
from cotune.history.files import read_history
from cotune.lightning import Trainer
from cotune.worker.core.lead import Lead
from tests.pytorch.hosting import as_torchrun
from tests.pytorch.killing import be_impatient
from tests.pytorch.test_holding import Averaged
from tests.pytorch.test_lightning_like_stock import QUIET
from tests.pytorch.test_trainer_exits import ended, launcher  # noqa: F401
from tests.pytorch.test_transformers import build
from tests.pytorch.toys import points

STEP = 6


class Writer:
    """Every rank draws, so that one which did a hook twice, or never, ends with other numbers."""

    def __init__(self, is_signalled):
        self.is_signalled, self.written = is_signalled, {}

    def write(self, step):
        drawn = torch.rand(()).item()
        if self.is_signalled and step == STEP and os.environ["RANK"] == "0":
            be_impatient()
            time.sleep(0.5)
            os.kill(os.getpid(), signal.SIGTERM)
            while True:
                time.sleep(0.1)
        self.written |= {step: drawn} if step >= STEP else {}


def lightning(hook, is_signalled, _, pin=(32, 1)):
    class Module(Averaged):
        def validation_step(self, batch, batch_idx):
            pass

    writer = Writer(is_signalled)
    hooks = {hook: lambda _, trainer, __: writer.write(trainer.global_step)}
    options = {"callbacks": [type("Hook", (pl.Callback,), hooks)()], "cotune": {"pin": pin}}
    pl.seed_everything(0, verbose=False)
    Trainer(**QUIET, **options, devices=2, max_epochs=3).fit(Module(), points(24), points(8))
    return writer.written


def hugging_face(hook, is_signalled, folder):
    writer = Writer(is_signalled)
    options = {f"{kind}_strategy": "steps" for kind in ("save", "eval")}
    trainer, _ = build(folder, save_steps=STEP, eval_steps=STEP, **options)
    trainer.add_callback(callback := transformers.TrainerCallback())
    owner = trainer if hook == "save_model" else callback
    setattr(owner, hook, lambda *_, **__: writer.write(trainer.state.global_step))
    trainer._save_optimizer_and_scheduler = partial(os.makedirs, exist_ok=True)
    trainer.train()
    return writer.written


@pytest.mark.parametrize(
    ("script", "hook"),
    [
        (lightning, "on_validation_end"),
        (lightning, "on_train_epoch_end"),
        (hugging_face, "on_evaluate"),
        (hugging_face, "on_step_end"),
        (hugging_face, "save_model"),
    ],
)
def test_all_ranks_resume_from_before_it(script, hook, launcher, tmp_path):  # noqa: F811
    job, again = f"lone-{hook}".replace("_", "-"), partial(script, hook, False)
    ended(launcher(job), partial(script, hook, True), tmp_path)
    unbroken = launcher(None).run(as_torchrun, again, tmp_path)
    assert STEP in unbroken[0] and launcher(job).run(as_torchrun, again, tmp_path) == unbroken


def on_own_machine(script, folder):
    os.environ["COTUNE_STASH"] += os.environ["RANK"]
    return script(folder)


def without_a_leader(script, folder):
    request = Lead.request_generation

    def only_the_first(lead, *arguments, **options):
        return [] if lead._generation else request(lead, *arguments, **options)

    Lead.request_generation = only_the_first
    script(folder)


@pytest.mark.parametrize(
    ("script", "hook", "place"),
    [
        (hugging_face, "on_evaluate", call),
        (lightning, "on_validation_end", on_own_machine),
        (partial(lightning, pin=(1, 1, "split")), "on_train_epoch_end", call),
    ],
)
def test_so_they_do_from_stashes(script, hook, place, launcher, tmp_path):  # noqa: F811
    job, again = f"stash-{hook}".replace("_", "-"), partial(script, hook, False)
    (first := launcher(job)).environment["COTUNE_GRACE"] = 15
    ended(first, partial(without_a_leader, partial(place, partial(script, hook, True))), tmp_path)
    relaunched = launcher(job).run(as_torchrun, partial(place, again), tmp_path)
    assert relaunched == launcher(None).run(as_torchrun, again, tmp_path)
    history = read_history(first.environment["COTUNE_HISTORY"])
    assert STEP in (it.after_step for it in history if isinstance(it, GenerationEntered))
