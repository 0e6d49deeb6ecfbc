"""A signal comes while one rank still evaluates, and the other has asked for its next step."""

import os
import signal
import time

import pytest
import torch
from torch.utils.data import DataLoader, Sampler

from cotune.torch import Job
from cotune.torch.engines import preemption
from cotune.worker.core import handover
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
            preemption._PATIENCE_S, preemption._PATIENT_SHARE = 0.1, 0.02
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
    launch.environment["COTUNE_DISABLE"] = 1
    assert resumed == [pytest.approx(launch.run(script, has_sampler)[0], abs=1e-6)] * 2
