"""Pods that stop streaming go on with the mean of their optimizers, as a resume does."""

import os
import signal

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader

from cotune.torch import Job
from cotune.torch.engines.posting import PostingTrainer
from cotune.torch.sharding import update
from cotune.torch.streaming import uniting
from tests.pytorch.emulating import SUMMED
from tests.pytorch.launching import Launcher
from tests.pytorch.test_aborted_updates import SPLIT, checkpoint, restarted, tallying
from tests.pytorch.test_losses import once
from tests.pytorch.toys import weights

PODS = 0, 1, 1, 2, 2, 2


def momentum(pod):
    return pod.script.optimizer.state[pod.script.model[0]]["momentum_buffer"]


def test_the_next_step_is_that_of_a_resume():
    job = tallying(SPLIT, 4, momentum=0.9)
    for _ in range(3):
        job.step()
    job.finish()
    resumed = restarted(checkpoint(job), SUMMED, 4, momentum=0.9)
    job.setting = SUMMED
    job.step(), resumed.step()
    assert all(torch.equal(momentum(pod), momentum(resumed.pods[0])) for pod in job.pods)
    assert (weights(job.model) == weights(resumed.model)).all()


def test_a_snapshot_is_lent_with_the_mean_too():
    job = tallying(SPLIT, 2, momentum=0.9)
    job.step(), job.finish()
    first, second = (pod.learner.state for pod in job.pods)
    snapshot = job.pods[0].script.job.boundary.copy()[0]
    mean = uniting.mean_of_part(first, 0, 1, {1: b"".join(uniting.lend_part(second, 0, 1))})
    lent = [b"".join(uniting.lend_united(first, mean, 1, it)[0]) for it in (None, snapshot)]
    assert lent[0] == lent[1] != first.shared_shard()


def uniting_by_a_write(folder, dies):
    """The momentum after the last streamed step, and before the first summed one."""
    rank, update.LEAST_VALUES = int(os.environ["RANK"]), 0
    os.environ["COTUNE_POD"], seen = str(PODS[rank]), {}

    async def dying(*_):
        os.kill(os.getpid(), signal.SIGKILL)

    if rank == dies and once(folder, "died"):
        PostingTrainer.lend_optimizer = dying
    model = nn.ParameterList([torch.zeros(300_000), torch.zeros(7), torch.zeros(900)])
    optimizer = torch.optim.Adam(model.parameters())
    job = Job(model, optimizer, DataLoader(range(600)), max_steps=10, pin=(4, 1, "split"))

    def first_moments():
        return [it["exp_avg"][0].item() for it in optimizer.state.values()]

    for step in job.steps():
        if not step.setting.streams:
            seen.setdefault("taken", first_moments())
        for _ in step:
            step.backward((1 + PODS[rank]) * sum(it.sum() for it in model), count=1)
        if (result := step.commit()).applied and result.setting.streams:
            seen["own"] = first_moments()
        if result.applied and result.step == 3:
            model[1].data += 1
    return seen


@pytest.mark.parametrize("dies", [None, 3], ids=["unbroken", "a giver is killed"])
def test_workers_that_share_an_optimizer_all_take_the_mean(tmp_path, dies):
    launcher = Launcher(tmp_path, "cotune", len(PODS))
    launcher.environment["COTUNE_MACHINE"] = "one"
    ranks = range(len(PODS))
    workers = [launcher.start(rank, uniting_by_a_write, tmp_path, dies) for rank in ranks]
    try:
        seen = [workers[rank].result() for rank in ranks if rank != dies]
    finally:
        for worker in workers:
            worker.kill()
    own = np.array([it["own"] for it in seen])
    assert (tmp_path / "died").exists() == bool(dies) and own.std(0).min() > 0.05
    for each in seen:
        np.testing.assert_allclose(each["taken"], own.mean(0), rtol=1e-5)
