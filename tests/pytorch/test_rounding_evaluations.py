"""A signal stops one rank in an evaluation from which the other has come with rounded weights."""

import os
import signal
import time
from functools import partial

import lightning.pytorch as pl
import pytest
import torch

from cotune.history.events import GenerationEntered
from cotune.history.files import read_history
from cotune.lightning import Trainer
from cotune.torch import Session
from tests.pytorch.hosting import as_torchrun
from tests.pytorch.killing import be_impatient
from tests.pytorch.test_lightning_like_stock import QUIET
from tests.pytorch.test_one_ranks_hooks import without_a_leader
from tests.pytorch.test_trainer_exits import ended, launcher  # noqa: F401
from tests.pytorch.toys import classifier, points, weights

STEP = 6


def evaluate(model, stops):
    model.bfloat16()
    if stops and os.environ["RANK"] == "1":
        time.sleep(0.5)
        os.kill(os.getpid(), signal.SIGTERM)
        while True:
            time.sleep(0.1)
    model.float()


def session(stops, _, rounds_on=(0, 1), pin=(32, 1), keep=()):
    """Only a launch that `stops` evaluates, as a resume does not repeat that."""
    if len(rounds_on) > 1:
        be_impatient()
    torch.manual_seed(0)
    model = torch.nn.Linear(4, 1)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    job = Session(model, optimizer, max_steps=9, pin=pin, keep=keep)
    for step in job.steps():
        if stops and job.own_steps == STEP and job.rank not in rounds_on:
            os.kill(os.getpid(), signal.SIGTERM)
        for _ in step:
            (loss := model(torch.eye(4)).square().sum()).backward()
            step.record(loss)
        if step.commit().applied and job.own_steps == STEP and stops:
            job.step_done()
            if job.rank in rounds_on:
                evaluate(model, stops)
                os.kill(os.getpid(), signal.SIGTERM)
    return weights(model).tolist()


def lightning(stops, _):
    class Module(pl.LightningModule):
        def training_step(self, batch, batch_idx):
            return torch.nn.functional.cross_entropy(self.net(batch[0]), batch[1])

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

        def on_train_epoch_end(self):
            if self.global_step == STEP:
                seen.extend(weights(self.net).tolist())
                evaluate(self.net, stops)

    pl.seed_everything(0, verbose=False)
    module, seen = Module(), []
    module.net = classifier()
    trainer = Trainer(**QUIET, cotune={"pin": (32, 1)}, devices=2, max_epochs=3)
    trainer.fit(module, points(24))
    return seen + weights(module.net).tolist()


def resumed_from(launch):
    history = read_history(launch.environment["COTUNE_HISTORY"])
    return max((it.generation, it.after_step) for it in history if type(it) is GenerationEntered)[1]


@pytest.mark.parametrize(
    ("script", "stashes"), [(session, False), (session, True), (lightning, False)]
)
def test_all_save_the_weights_from_before_it(script, stashes, launcher, tmp_path):  # noqa: F811
    first = launcher(job := f"rounds-{script.__name__}-{stashes:d}")
    stopped = partial(script, True)
    if stashes:
        first.environment["COTUNE_GRACE"], stopped = 8, partial(without_a_leader, stopped)
    ended(first, stopped, tmp_path)
    if script is session:  # Its save lacks the rounding, which the trainer does again.
        with pytest.raises(RuntimeError, match=r'keep=\["step"\]'):
            launcher(job).run(as_torchrun, partial(script, False), tmp_path)
        script = partial(script, keep=["step"])
    found = launcher(job).run(as_torchrun, partial(script, False), tmp_path)
    [unbroken, _] = launcher(None).run(as_torchrun, partial(script, False), tmp_path)
    assert resumed_from(first) == STEP and found == 2 * [pytest.approx(unbroken, abs=1e-6)]


def test_weights_that_one_rank_alone_has_rounded_are_not_saved(launcher, tmp_path):  # noqa: F811
    ended(first := launcher("rounds-alone"), partial(session, True, rounds_on=[0]), tmp_path)
    launcher("rounds-alone").run(as_torchrun, partial(session, False), tmp_path)
    assert resumed_from(first) == 0


def test_a_streaming_job_keeps_its_step(launcher, tmp_path):  # noqa: F811
    script, first = partial(session, pin=(4, 1, "split")), launcher("rounds-streams")
    first.environment["COTUNE_GRACE"] = 8
    ended(first, partial(script, True), tmp_path)
    launcher("rounds-streams").run(as_torchrun, partial(script, False, keep=["step"]), tmp_path)
    assert resumed_from(first) >= STEP
