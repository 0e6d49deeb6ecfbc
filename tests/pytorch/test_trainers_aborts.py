"""All that a trainer saves is from a step's boundary, and an aborted step leaves no trace in it."""

import os
import signal
import time
from contextlib import nullcontext

import lightning.pytorch as pl
import pytest
import torch
import transformers
from transformers.trainer_callback import ExportableState

from cotune.lightning import Trainer
from tests.pytorch import hosting
from tests.pytorch.killing import on_cluster
from tests.pytorch.test_holding import leave
from tests.pytorch.test_lightning_like_stock import QUIET, Module
from tests.pytorch.test_transformers import build
from tests.pytorch.toys import points, weights

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def lightning(folder, leaves_at=None, is_stock=False):
    """An epoch has four steps."""

    class Counting(Module):
        def __init__(self):
            super().__init__()
            self.seen = {"samples": 0, "epochs": 0}

        def on_train_epoch_start(self):
            self.seen["epochs"] += 1

        def training_step(self, batch, number):
            self.seen["samples"] += len(batch[0])
            if self.global_step == leaves_at:
                leave(self.trainer.job, folder)
            return super().training_step(batch, number) * self.seen["samples"] / 50

        def on_save_checkpoint(self, checkpoint):
            checkpoint["seen"] = self.seen

        def on_load_checkpoint(self, checkpoint):
            self.seen = checkpoint["seen"]

    class Watching(pl.Callback):
        batches = 0

        def on_train_batch_start(self, *_):
            self.batches += 1

        def on_save_checkpoint(self, _, __, checkpoint):
            checkpoint["batches"] = self.batches

        def on_load_checkpoint(self, _, __, checkpoint):
            self.batches = checkpoint["batches"]

    pl.seed_everything(0, verbose=False)
    module, watching, kind = Counting(), Watching(), pl.Trainer if is_stock else Trainer
    kind(**QUIET, max_epochs=3, callbacks=[watching]).fit(module, points(16), points(8))
    return [*module.seen.values(), watching.batches, *weights(module)]


def hugging_face(folder, leaves_at=None, is_stock=False):
    """An epoch has seven steps."""

    class Annealing(transformers.TrainerCallback, ExportableState):
        def __init__(self):
            self.steps, self.passes = 0, []

        def on_step_begin(self, *_, **__):
            self.steps += 1

        def state(self):
            return {"args": {}, "attributes": {"steps": self.steps, "passes": self.passes}}

    def subclass(kind):
        class Counting(kind):
            def compute_loss(self, *arguments, **options):
                annealing.passes.append(0)
                self.state.num_input_tokens_seen += 1000  # As TRL's trainers count.
                self.log({"pass": 1})
                if self.state.global_step == leaves_at:
                    leave(self.job, folder)
                return super().compute_loss(*arguments, **options) / annealing.steps

        return Counting

    given = {"eval_strategy": "no", "save_strategy": "no", "subclass": subclass}
    trainer, _ = build(folder, "still", is_stock, **given)
    trainer.add_callback(annealing := Annealing())
    trainer.train()
    counts = annealing.steps, len(annealing.passes), len(trainer.state.log_history)
    return [*counts, trainer.state.num_input_tokens_seen, *weights(trainer.model)]


STEPS = [(lightning, 2), (lightning, 4), (hugging_face, 2), (hugging_face, 7)]


@pytest.mark.parametrize(("train", "done"), STEPS)
@pytest.mark.parametrize("fault", ["a relaunch", "an abort", "an abort and a load"])
def test_a_step_that_is_given_up_counts_once(tmp_path, monkeypatch, train, done, fault):
    stock, aborting = train(tmp_path, is_stock=True), nullcontext()
    if fault == "a relaunch":
        with hosting.ticket(tmp_path), pytest.raises(hosting.Crash):
            train(tmp_path, done)
        monkeypatch.setenv("COTUNE_RESUME", str(tmp_path / "export"))
    else:
        aborting = hosting.aborting(done + 1 if "load" in fault else None, aborts=done + 1)
    with hosting.ticket(tmp_path), aborting:
        assert train(tmp_path) == pytest.approx(stock, abs=1e-5)


def counting_tokens(folder, pin, dies_in=None):
    class Dying(transformers.TrainerCallback):
        def on_train_begin(self, args, state, *_, **__):
            self.began_at = state.global_step

    def die(args, state, *_, **__):
        if state.global_step == 5 and args.process_index == 1:
            time.sleep(0.5)  # Until the other waits for it.
            os.kill(os.getpid(), signal.SIGKILL)

    given = {"eval_strategy": "no", "save_strategy": "no", "logging_strategy": "no"}
    trainer, _ = build(folder, "tokens", cotune={"pin": pin}, max_steps=7, **given)
    trainer.add_callback(dying := Dying())
    if dies_in:
        setattr(dying, dies_in, die)
    trainer.train()
    return dying.began_at, trainer.state.num_input_tokens_seen


@pytest.mark.parametrize(
    ("pin", "hook"), [((32, 2), "on_optimizer_step"), ((32, 2, "mirror"), "on_step_begin")]
)
def test_a_death_as_tokens_are_counted_costs_no_step_or_token(issue_ticket, tmp_path, pin, hook):
    launcher = on_cluster(issue_ticket, tmp_path)
    for worker in [launcher.start(rank, counting_tokens, tmp_path, pin, hook) for rank in (0, 1)]:
        worker.process.join()
    (_, tokens), _ = on_cluster(issue_ticket, tmp_path).run(counting_tokens, tmp_path, pin)
    for began_at, counted in launcher.run(counting_tokens, tmp_path, pin):
        assert began_at >= 5 and counted == tokens


def test_the_jobs_own_calls_of_a_save_hook_leave_the_generators_alone(tmp_path):
    class Previewing(Module):
        def training_step(self, batch, number):
            return super().training_step(batch, number) * torch.rand(())

        def on_save_checkpoint(self, checkpoint):
            checkpoint["preview"] = torch.rand(3)

        def on_load_checkpoint(self, checkpoint):
            self.preview = checkpoint["preview"]

    def train(kind):
        pl.seed_everything(0, verbose=False)
        kind(**QUIET, max_epochs=2).fit(module := Previewing(), points(16), points(8))
        return weights(module)

    with hosting.ticket(tmp_path):
        ours = train(Trainer)
    assert ours == pytest.approx(train(pl.Trainer), abs=1e-5)
