"""A signal inside a step, or in the evaluation after one, must not change where a job ends."""

import os
import signal
import time
from pathlib import Path

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader

from cotune.torch import Resumable, Session
from cotune.torch.engines import tuned
from tests.pytorch.killing import be_impatient, on_cluster
from tests.pytorch.launching import Launcher
from tests.pytorch.test_ways_out import saved_steps
from tests.pytorch.toys import weights


class Pair(nn.Module):
    """Its forward pass moves a frozen key, as MoCo's does."""

    def __init__(self):
        super().__init__()
        self.query, self.key = nn.Parameter(torch.ones(2)), nn.Parameter(torch.zeros(2), False)

    def forward(self):
        self.key.data.lerp_(self.query.data, 0.1)
        return (self.query - self.key).square().sum()


class Shrinking(Pair):
    """Its forward pass also writes to the trained weight, as EDM2's does."""

    def forward(self):
        self.query.data.mul_(0.9)
        return super().forward()


def preempt(step):
    os.kill(os.getpid(), signal.SIGTERM)
    while not step.is_aborted:
        time.sleep(0.01)


def in_a_session(stop, kind=Pair):
    model = kind()
    session = Session(model, torch.optim.SGD([model.query], 0.1), max_steps=8)
    for step in session.steps():
        for _ in step:
            (loss := model()).backward()
            step.record(loss)
            if session.own_steps == stop:
                preempt(step)
        step.commit()
    return weights(model)


def to_a_trained_weight(stop):
    return in_a_session(stop, Shrinking)


def first_in_that_step(stop):
    class Late(Pair):
        def forward(self):
            self.query.data.mul_(0.9 if self.query[0] < 0.35 else 1)
            return self.query.square().sum()

    return in_a_session(stop, Late)


def to_a_large_model(stop):
    return as_if_large(first_in_that_step, stop)


def as_if_large(script, *arguments):
    tuned._ALWAYS_COPIED_BYTES = 0
    return script(*arguments)


def under_accelerate(stop):
    from tests.pytorch.accelerate_scripts import Counter, make_accelerator, rest, resume

    accelerator, model = make_accelerator({"epochs": 1, "pin": (32, 1)}), Pair()
    parts = model, torch.optim.SGD([model.query], 0.1), DataLoader(range(8))
    model, optimizer, loader = accelerator.prepare(*parts)
    accelerator.register_for_checkpointing(counter := Counter())
    for _ in rest(accelerator, loader, resume(accelerator)):
        loss = model()
        if counter.steps == stop:
            preempt(accelerator.job.step)
        accelerator.backward(loss)
        optimizer.step()
        optimizer.zero_grad()
        counter.steps += 1
    accelerator.end_training()
    return [*weights(model), counter.steps]


def evaluating(stop, is_passed=False):
    be_impatient()
    torch.manual_seed(0)
    model = nn.Linear(2, 1)
    session = Session(model, torch.optim.SGD(model.parameters(), 0.1), max_steps=8)

    def evaluate():
        for _ in DataLoader(range(2)):  # Opening it draws a seed.
            if session.own_steps == stop == 5:
                os.kill(os.getpid(), signal.SIGTERM)
                time.sleep(600)
        torch.rand(1)

    for step in session.steps(evaluate, every=1) if is_passed else session.steps():
        for _ in step:
            (loss := model(torch.rand(2)).square().sum()).backward()
            step.record(loss)
        step.commit()
        if not is_passed:
            session.step_done()
            with torch.random.fork_rng():
                evaluate()
    assert stop != 4 or saved_steps(Path(os.environ["COTUNE_HISTORY"]).parent)[0] == 5
    return weights(model)


def drawing_before_and_after_the_signal(stop):
    return evaluating(stop, is_passed=True)


def drawing_under_accelerate(stop, forks=True):
    from tests.pytorch.accelerate_scripts import make_accelerator, rest, resume

    be_impatient()
    accelerator = make_accelerator({"epochs": 1, "pin": (32, 1)})
    torch.manual_seed(0)
    model = nn.Linear(2, 1)
    parts = model, torch.optim.SGD(model.parameters(), 0.1), DataLoader(range(8))
    model, optimizer, loader = accelerator.prepare(*parts)
    for number in rest(accelerator, loader, resume(accelerator)):
        accelerator.backward(model(torch.rand(2)).square().sum())
        optimizer.step()
        optimizer.zero_grad()
        if job := getattr(accelerator, "job", None):
            job.step_done()
        with torch.random.fork_rng(enabled=forks):
            for _ in DataLoader(range(1)):
                if number.item() == stop == 5:
                    os.kill(os.getpid(), signal.SIGTERM)
                    time.sleep(600)
    accelerator.end_training()
    return weights(model)


@pytest.mark.parametrize(
    "script",
    [
        in_a_session,
        to_a_trained_weight,
        first_in_that_step,
        pytest.param(
            to_a_large_model,
            marks=pytest.mark.xfail(strict=True, raises=EOFError, reason="it goes back"),
        ),
        under_accelerate,
        evaluating,
        drawing_before_and_after_the_signal,
        drawing_under_accelerate,
    ],
)
def test_a_relaunch_ends_as_an_unbroken_run(issue_ticket, tmp_path, script):
    if script in (under_accelerate, drawing_under_accelerate):
        pytest.importorskip("accelerate")
    launcher = on_cluster(issue_ticket, tmp_path, 1)
    (worker := launcher.start(0, script, 5)).process.join()
    assert worker.process.exitcode == -signal.SIGTERM, worker.result()
    unbroken = Launcher(tmp_path, "ddp", 1).run(script, None)
    # It would be stopped again if it did that step a second time.
    np.testing.assert_allclose(launcher.run(script, 4), unbroken, atol=1e-6)


def test_under_accelerate_too_a_save_that_lacks_draws_is_refused(issue_ticket, tmp_path):
    pytest.importorskip("accelerate")
    launcher = on_cluster(issue_ticket, tmp_path, 1)
    (worker := launcher.start(0, drawing_under_accelerate, 5, False)).process.join()
    assert worker.process.exitcode == -signal.SIGTERM, worker.result()
    with pytest.raises(RuntimeError, match=r'keep=\["step"\]'):
        launcher.run(drawing_under_accelerate, 4, False)


class Still(Pair):
    def forward(self):
        return self.query.square().sum()


class Writing(Still):
    def forward(self):
        self.query.data.mul_(0.9)
        return super().forward()


def losing_a_rank(kind):
    model = kind()
    optimizer, data = torch.optim.SGD([model.query], 0.1), Resumable(DataLoader(range(99)))
    session = Session(model, optimizer, data, max_steps=12, pin=(32, 1))
    for step in session.steps():
        for _ in step:
            if (session.rank, session.own_steps) == (2, 5):
                os.kill(os.getpid(), signal.SIGKILL)
            (loss := model()).backward()
            step.record(loss)
        step.commit()
    return weights(model)


@pytest.mark.parametrize("kind", [Still, Writing, Shrinking])
def test_a_job_trains_on_without_a_rank(issue_ticket, tmp_path, kind):
    launcher = on_cluster(issue_ticket, tmp_path, 3)
    workers = [launcher.start(rank, losing_a_rank, kind) for rank in range(3)]
    try:
        found = [worker.result() for worker in workers[:2]]
    finally:
        for worker in workers:
            worker.kill()
    unbroken = Launcher(tmp_path, "ddp", 1).run(losing_a_rank, kind)
    np.testing.assert_allclose(found, 2 * unbroken, atol=1e-6)


def with_a_slow_rank():
    model, idle = Writing(), 0
    optimizer, data = torch.optim.SGD([model.query], 0.1), Resumable(DataLoader(range(99)))
    session = Session(model, optimizer, data, max_steps=20, pin=(32, 1))
    for step in session.steps():
        idle += not step.micro_batches
        for _ in step:
            time.sleep(0.6 * (session.rank == 1 and not idle))
            (loss := model()).backward()
            step.record(loss)
        step.commit()
    assert idle or session.rank != 1
    return weights(model)


def test_a_slow_rank_keeps_its_passes(issue_ticket, tmp_path):
    found = on_cluster(issue_ticket, tmp_path, 3).run(with_a_slow_rank)
    np.testing.assert_allclose(found, 3 * [with_a_slow_rank()], rtol=1e-4)


def going_on(pin, at, first=0, signals=True):
    """Its handler returns. The passes write from step `first`, and rank 2 is late for step `at`."""
    signal.signal(signal.SIGTERM, lambda *_: None)
    model = nn.Linear(64, 64, False)
    nn.init.ones_(model.weight)
    session = Session(model, torch.optim.SGD(model.parameters(), 1e-3), max_steps=8, pin=pin)
    for step in session.steps():
        is_due = signals and session.own_steps == at
        for _ in step:
            if session.own_steps >= first and not (is_due and session.rank == 2):
                model.weight.data.mul_(0.9)
            (loss := model.weight.mean()).backward()
            step.record(loss)
            if is_due:
                signals = preempt(step)
        step.commit()
    return model.weight.mean().item()


@pytest.mark.parametrize(
    ("pin", "at", "first"), [((32, 1), 0, 0), ((32, 1), 5, 5), ((4, 1, "split"), 5, 0)]
)
def test_a_job_goes_on_after_a_signal_with_one_write_a_step(issue_ticket, tmp_path, pin, at, first):
    found = on_cluster(issue_ticket, tmp_path, 3).run(going_on, pin, at, first)
    assert found == pytest.approx(3 * [0.9 ** (8 - first)], rel=0.01)


def writing_after_a_save():
    """The save finds rank 1 in its step, before its write."""
    be_impatient()
    handled = []
    signal.signal(signal.SIGTERM, lambda *_: handled.append(True))
    model = nn.Linear(64, 64, False)
    nn.init.ones_(model.weight)
    optimizer = torch.optim.SGD(model.parameters(), 1e-3)
    for step in (session := Session(model, optimizer, max_steps=8, pin=(4, 1, "split"))).steps():
        for _ in step:
            if session.own_steps == 5 and not handled:
                preempt(step)
                while session.rank and not handled:
                    time.sleep(0.01)
            model.weight.data.mul_(0.9)
            (loss := model.weight.mean()).backward()
            step.record(loss)
        step.commit()
    return model.weight.mean().item()


def test_so_it_does_if_the_write_follows_the_save(issue_ticket, tmp_path):
    found = on_cluster(issue_ticket, tmp_path, 2).run(writing_after_a_save)
    assert found == pytest.approx(2 * [0.9**8], rel=0.01)


def test_a_write_that_cannot_be_taken_back_is_not_made_twice(issue_ticket, tmp_path):
    launcher = on_cluster(issue_ticket, tmp_path, 1)
    with pytest.raises(RuntimeError, match="launch it again"):
        launcher.run(as_if_large, going_on, (32, 1), 5, 5)
    assert launcher.run(going_on, (32, 1), 5, 5, False) == pytest.approx([0.9**3], rel=0.01)


def with_a_batch_too_few():
    model = Writing()
    optimizer, data = torch.optim.SGD([model.query], 0.1), Resumable(DataLoader(range(5)))
    for step in Session(model, optimizer, data, epochs=2, pin=(32, 1)).steps():
        for _ in step:
            (loss := model()).backward()
            step.record(loss)
        step.commit()


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="a rank with no batch makes no write")
def test_an_epoch_may_end_with_no_batch_for_a_rank(tmp_path):
    Launcher(tmp_path, "cotune").run(with_a_batch_too_few)
