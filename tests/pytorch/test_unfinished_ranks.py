"""A signal comes while one rank still evaluates, and the other has asked for its next step."""

import asyncio
import os
import signal
import time

import pytest
import torch
from torch.utils.data import DataLoader, Sampler

from cotune.history.check import check
from cotune.history.files import read_history
from cotune.storage.checkpoints import Store
from cotune.torch import Job
from cotune.worker.core import handover
from tests.pytorch.killing import be_impatient
from tests.pytorch.test_ways_out import STEPS, launch, meet, run_out, saved_steps  # noqa: F401
from tests.pytorch.toys import classifier, points, train, weights


class Curriculum(Sampler):
    level = 0

    def __len__(self):
        return 64

    def __iter__(self):
        return iter(range(64 * self.level, 64 * self.level + 64))

    def state_dict(self):
        return {"level": self.level}

    def load_state_dict(self, state):
        self.level = state["level"]


def script(has_sampler, evaluator=None):
    handover._SHARD_BYTES = 1000  # So that each rank would make a shard.
    model, sampler = classifier(dropout=0.2), Curriculum() if has_sampler else None
    torch.manual_seed(int(os.environ["RANK"]))
    optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)
    loader = DataLoader(points(200).dataset, 4, sampler=sampler)
    job = Job(model, optimizer, loader, max_steps=STEPS, pin=(32, 1))

    def after_step(result):
        if not (result.applied and result.step == 5):
            return
        meet(job)
        if job.rank == evaluator:
            be_impatient()
            signal.raise_signal(signal.SIGTERM)
            time.sleep(600)
        for state in optimizer.state.values():
            state["momentum_buffer"].zero_()
        model[0].bias.data.zero_()
        if sampler:
            sampler.level = 1
        if evaluator is not None:
            os.kill(os.getpid(), signal.SIGTERM)

    train(job, model, after_step)
    return weights(model).tolist()


@pytest.mark.parametrize(("has_sampler", "evaluator"), [(False, 1), (True, 0), (True, 1)])
def test_the_relaunch_equals_an_unbroken_run(launch, tmp_path, has_sampler, evaluator):  # noqa: F811
    launch.environment["COTUNE_GRACE"] = 30
    run_out(launch, script, has_sampler, evaluator)
    assert set(saved_steps(tmp_path)) == {5}
    resumed = launch.run(script, has_sampler)
    assert not check(read_history(tmp_path / "history")).violations
    launch.environment["COTUNE_DISABLE"] = 1
    assert resumed == [pytest.approx(launch.run(script, has_sampler)[0], abs=1e-6)] * 2


def distil(evaluator=None, has_store=True):
    """Each rank has a machine of its own, and moves a frozen teacher after each step."""
    os.environ["COTUNE_STASH"] += os.environ["RANK"]
    if not has_store:
        Store.put = lambda *_: asyncio.sleep(600)
    model = classifier(dropout=0.2)
    model.teacher = torch.nn.Parameter(torch.zeros(32), requires_grad=False)
    torch.manual_seed(int(os.environ["RANK"]))
    trained = [each for each in model.parameters() if each.requires_grad]
    job = Job(model, torch.optim.SGD(trained, 0.1), points(200), max_steps=STEPS, pin=(32, 1))

    def after_step(result):
        if result.applied:
            model.teacher.lerp_(model[0].bias.detach(), 0.5)
        if result.applied and result.step == 5 and evaluator is not None:
            meet(job)
            signal.raise_signal(signal.SIGTERM)
            time.sleep(600 * (job.rank == evaluator))

    return train(job, model, after_step)[0].step, weights(model).tolist()


@pytest.mark.parametrize(("evaluator", "has_store"), [(0, True), (1, False)])
def test_so_it_does_with_a_teacher(launch, tmp_path, evaluator, has_store):  # noqa: F811
    launch.environment["COTUNE_GRACE"] = 25 if has_store else 12
    run_out(launch, distil, evaluator, has_store)
    assert saved_steps(tmp_path) == [5] * has_store
    resumed = launch.run(distil)
    assert not check(read_history(tmp_path / "history")).violations
    launch.environment["COTUNE_DISABLE"] = 1
    assert resumed == [(6, pytest.approx(launch.run(distil)[0][1], abs=1e-6))] * 2


def evaluate_beside_a_signal(is_split, evaluator=None):
    """The evaluating rank gets its own signal only after the save."""
    model, rank = classifier(dropout=0.2), int(os.environ["RANK"])
    torch.manual_seed(rank)
    own = DataLoader(points(200).dataset, 4, sampler=range(rank, 200, 2))
    optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)
    options = {"max_steps": STEPS, "pin": (32, 1), "sharded": is_split}
    job = Job(model, optimizer, own if is_split else points(200), **options)

    def after_step(result):
        if result.applied and result.step == 5 and evaluator is not None:
            meet(job)
            if job.rank == evaluator:
                time.sleep(600)
            signal.raise_signal(signal.SIGTERM)

    return train(job, model, after_step)[0].step, weights(model).tolist()


@pytest.mark.parametrize(
    ("is_split", "evaluator", "end"),
    [
        (False, 0, signal.SIGTERM),
        (True, 1, signal.SIGTERM),
        (False, 0, signal.SIGKILL),
        (True, 1, signal.SIGKILL),
    ],
)
def test_and_after_a_save_that_left_a_busy_rank_out(launch, tmp_path, is_split, evaluator, end):  # noqa: F811
    workers = [launch.start(rank, evaluate_beside_a_signal, is_split, evaluator) for rank in (0, 1)]
    workers[1 - evaluator].process.join(60)
    saved = saved_steps(tmp_path)
    os.kill(workers[evaluator].process.pid, end)
    workers[evaluator].process.join(60)
    assert saved == [5] and {it.process.exitcode for it in workers} == {-signal.SIGTERM, -end}
    resumed = launch.run(evaluate_beside_a_signal, is_split)
    launch.environment["COTUNE_DISABLE"] = 1
    unbroken = launch.run(evaluate_beside_a_signal, is_split)[0][1]
    assert resumed == [(6, pytest.approx(unbroken, abs=1e-6))] * 2
