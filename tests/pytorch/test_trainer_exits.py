"""A signal to one rank of a trainer, or its death, ends all; and the next launch goes on."""

import os
import signal
import time
from contextlib import suppress
from functools import partial

import lightning.pytorch as pl
import pytest
import torch
import transformers

from cotune.lightning import Trainer
from tests.pytorch.hosting import Crash, as_torchrun
from tests.pytorch.killing import on_cluster
from tests.pytorch.launching import Launcher
from tests.pytorch.test_holding import Average, Averaged, leave, with_average
from tests.pytorch.test_lightning_like_stock import QUIET
from tests.pytorch.test_transformers import build
from tests.pytorch.test_ways_out import run_out, saved_steps
from tests.pytorch.toys import points, weights

STEP = 6


def strike(fault, step):
    if fault and (fault[0], STEP) == (int(os.environ["RANK"]), step):
        os.kill(os.getpid(), fault[1])
        while True:
            time.sleep(0.1)


def lightning(fault, _):
    class Module(Averaged):
        def on_train_start(self):
            self.began_at = self.global_step

        def validation_step(self, batch, batch_idx):
            strike(fault, self.global_step)
            self.log("val_loss", self.net(batch[0]).mean(), sync_dist=True)

    module = Module()
    options = {"cotune": {"pin": (32, 1), "shared": {"average": module.average}}}
    trainer = Trainer(**QUIET, **options, devices=2, max_epochs=3)
    pl.seed_everything(0, verbose=False)
    trainer.fit(module, points(24), points(8))
    return module.began_at, weights(module).tolist()


def hugging_face(fault, folder):
    class Noting(transformers.TrainerCallback):
        def on_train_begin(self, args, state, *_, **__):
            self.began_at = state.global_step

    trainer, average = with_average(folder, lambda it: strike(fault, it.state.global_step))
    trainer.add_callback(noting := Noting())
    trainer.train()
    average.swap()
    return noting.began_at, weights(trainer.model).tolist()


@pytest.mark.parametrize(
    ("script", "fault"),
    [
        (lightning, (0, signal.SIGTERM)),
        (lightning, (1, signal.SIGTERM)),
        (lightning, (1, signal.SIGKILL)),
        (hugging_face, (1, signal.SIGTERM)),
    ],
)
def test_a_fault_in_the_validation_of_an_average_costs_no_step(script, fault, launcher, tmp_path):
    run = partial(as_torchrun, partial(script, None), tmp_path)
    broken = launcher(job := f"exits-{script.__name__}-{fault[0]}-{int(fault[1])}")
    ended(broken, partial(script, fault), tmp_path)
    unbroken, _ = launcher(None).run(run)
    assert launcher(job).run(run) == [(STEP, pytest.approx(unbroken[1], abs=1e-6))] * 2


def signalled_in(hook, _):
    def stall(_, trainer, *__):
        if hook == "on_train_epoch_start" and trainer.global_rank:
            os.kill(os.getpid(), signal.SIGTERM)
        elif hook == "on_before_backward":
            strike((trainer.global_rank, signal.SIGTERM), trainer.global_step + 1)

    callback = type("Stalling", (pl.Callback,), {hook: stall})()
    trainer = Trainer(**QUIET, cotune={"pin": (32, 1)}, devices=2, max_epochs=3, callbacks=callback)
    trainer.fit(Averaged(), points(24))


@pytest.mark.parametrize(
    ("hook", "saved"), [("on_train_epoch_start", []), ("on_before_backward", [STEP - 1])]
)
def test_lightning_ends_from_its_first_hook_or_a_hang(issue_ticket, tmp_path, hook, saved):
    launcher = on_cluster(issue_ticket, tmp_path)
    launcher.environment["COTUNE_GRACE"] = 10
    assert None not in run_out(launcher, as_torchrun, partial(signalled_in, hook), tmp_path)
    assert saved_steps(launcher.environment["COTUNE_HISTORY"].parent) == saved


def swaps_as_a_step_ends(number, folder):
    """Every rank stalls, as one that swapped back would save the step."""
    began_at, fault = [], number and (int(os.environ["RANK"]), number)

    class Swapping(transformers.TrainerCallback):
        def on_train_begin(self, args, state, *_, **__):
            began_at.append(state.global_step)

        def on_step_end(self, args, state, control, **_):
            average.update()
            if control.should_evaluate:
                average.swap()

        def on_prediction_step(self, args, state, *_, **__):
            strike(fault, state.global_step)

        def on_evaluate(self, *_, **__):
            average.swap()

    trainer, _ = build(folder, cotune={"pin": (32, 2), "shared": (shared := {})})
    shared["average"] = average = Average(trainer.model)
    trainer.add_callback(Swapping())
    trainer.train()
    average.swap()
    losses = [log["loss"] for log in trainer.state.log_history if "loss" in log]
    return began_at, losses + weights(trainer.model).tolist()


def test_an_average_that_is_swapped_in_as_a_step_ends_costs_no_step(launcher, tmp_path):
    first = launcher("exits-early-swap")
    first.environment["COTUNE_GRACE"] = 5
    ended(first, partial(swaps_as_a_step_ends, signal.SIGTERM), tmp_path)
    again = partial(swaps_as_a_step_ends, None)
    (_, unbroken), _ = launcher(None).run(as_torchrun, again, tmp_path)
    expected = [STEP], pytest.approx(unbroken, abs=1e-5)
    assert launcher("exits-early-swap").run(as_torchrun, again, tmp_path) == [expected] * 2


def raises_under_hugging_face(hook, breaks, folder):
    class Breaking(transformers.TrainerCallback):
        def on_train_begin(self, args, state, *_, **__):
            self.began_at = state.global_step

    def hear(args, state, *_, **__):
        average.update()
        torch.rand(1)
        if breaks and state.global_step == 4:
            raise Crash
        average.update()

    trainer, _ = build(folder, cotune={"pin": (32, 2), "shared": (shared := {})}, logging_steps=2)
    shared["average"] = average = Average(trainer.model)
    trainer.add_callback(breaking := Breaking())
    setattr(breaking, hook, hear)
    trainer.train()
    average.swap()
    losses = [log["loss"] for log in trainer.state.log_history if "loss" in log]
    return breaking.began_at, losses + weights(trainer.model).tolist()


def raises_under_lightning(hook, breaks, _):
    class Module(Averaged):
        def on_train_start(self):
            self.began_at = self.global_step

    def hear(*_):
        module.average.update()
        torch.rand(1)
        if breaks and module.global_step == 4:
            raise Crash
        module.average.update()

    setattr(module := Module(), hook, hear)
    options = {"cotune": {"pin": (32, 1), "shared": {"average": module.average}}}
    pl.seed_everything(0, verbose=False)
    Trainer(**QUIET, **options, devices=2, max_epochs=3).fit(module, points(16), points(8))
    return module.began_at, weights(module).tolist()


def crashing(script, folder):
    with pytest.raises(Crash):
        script(True, folder)


@pytest.mark.parametrize(
    ("script", "hook"),
    [
        (raises_under_hugging_face, "on_step_end"),
        (raises_under_hugging_face, "on_epoch_end"),
        (raises_under_lightning, "on_train_epoch_end"),
        (raises_under_lightning, "on_train_batch_end"),
    ],
)
def test_a_hook_that_raises_on_all_ranks_counts_once(script, hook, launcher, tmp_path):
    script, job = partial(script, hook), f"exits-{hook}".replace("_", "-")
    launcher(job).run(as_torchrun, partial(crashing, script), tmp_path)
    (_, unbroken), _ = launcher(None).run(as_torchrun, partial(script, False), tmp_path)
    runs = launcher(job).run(as_torchrun, partial(script, False), tmp_path)
    began_at, ours = zip(*runs, strict=True)
    assert ours == (pytest.approx(unbroken, abs=1e-5),) * 2
    # No relaunch has that hook's batch, so the steps are done again.
    assert began_at == ((0, 0) if hook == "on_train_batch_end" else (4, 4))


def rows_read(leaves_at, folder):
    rows = []

    def subclass(kind):
        class Noting(kind):
            def training_step(self, model, inputs, *others):
                if self.state.global_step == leaves_at:
                    leave(self.job, folder)
                rows.extend(map(tuple, inputs["input_ids"].tolist()))
                return super().training_step(model, inputs, *others)

        return Noting

    options = {"max_steps": -1, "num_train_epochs": 1, "per_device_train_batch_size": 2}
    trainer, _ = build(folder, "still", subclass=subclass, save_strategy="no", **options)
    with suppress(Crash):
        trainer.train()
    return rows


def test_one_worker_ends_an_epoch_that_two_began_under_hugging_face(launcher, tmp_path):
    first = launcher(None).run(as_torchrun, partial(rows_read, 2), tmp_path)
    alone = launcher(None)
    alone.environment["COTUNE_RESUME"] = tmp_path / "export"
    alone.workers = alone.environment["WORLD_SIZE"] = alone.environment["LOCAL_WORLD_SIZE"] = 1
    [second] = alone.run(as_torchrun, partial(rows_read, None), tmp_path)
    rows = [*first[0], *first[1], *second]
    assert len(second) < len(rows) == len(set(rows)) == 40


def dies_in_a_step(victim, _):
    class Module(Averaged):
        def on_train_start(self):
            self.began_at = self.global_step

        def on_train_batch_start(self, *_):
            strike((victim, signal.SIGKILL), self.global_step)

    trainer = Trainer(**QUIET, cotune={"pin": (32, 1)}, devices=2, max_epochs=1)
    trainer.fit(module := Module(), points(64))
    return module.began_at


@pytest.mark.parametrize("victim", [0, 1])
def test_the_others_save_and_fail_if_a_rank_dies(victim, launcher, tmp_path):
    codes = ended(
        launcher(job := f"exits-death-{victim}"), partial(dies_in_a_step, victim), tmp_path
    )
    assert codes[1 - victim] == 128 + signal.SIGTERM
    began = launcher(job).run(as_torchrun, partial(dies_in_a_step, None), tmp_path)
    # The death may have cut the survivor off from the last commit.
    assert began in ([STEP] * 2, [STEP - 1] * 2)


def ended(launcher, script, folder):
    workers = [launcher.start(rank, as_torchrun, script, folder) for rank in range(2)]
    try:
        for worker in workers:
            worker.process.join()
        return [worker.process.exitcode for worker in workers]
    finally:
        for worker in workers:
            worker.kill()


@pytest.fixture
def launcher(issue_ticket, tmp_path):
    def make(job):
        """With None, the job has no cluster."""
        made = Launcher(tmp_path, "cotune")
        made.environment["LOCAL_WORLD_SIZE"] = 2
        if job:
            issue_ticket(job, tmp_path / "ticket.json")
        return made

    return make
