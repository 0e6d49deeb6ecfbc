"""Small scripts on emulated pods."""

import os
from unittest.mock import patch

import torch

from cotune.core.configuration import Setting
from cotune.lab.workloads import emulation
from cotune.torch import Job
from cotune.torch.boundary import StepBoundary
from cotune.torch.engines.posting import PostingTrainer

STREAMED, SUMMED = Setting(4, 1, landing="split"), Setting(32, 1)


class Script:
    """`loss_of` takes the model and a batch, and gives a loss and its count."""

    def __init__(self, model, optimizer, loader, loss_of, **options):
        self.model, self.optimizer, self._loss_of = model, optimizer, loss_of
        self.job = Job(model, optimizer, loader, **{"epochs": 100, **options})

    def feed(self, step):
        for batch in step:
            loss, count = self._loss_of(self.model, batch)
            step.backward(loss, count=count)


class InlineTrainer(PostingTrainer):
    """The step loop's trainer for an emulated pod. It serves each call at once."""

    def __init__(self, pod):
        with patch("cotune.torch.engines.posting.Streamed", lambda *_: pod.streamed):
            super().__init__(pod.learner, pod.learner.rank, StepBoundary(pod.learner))
        self.is_set_up, self._turn = True, pod.turn

    async def _call(self, work, *_, **__):
        self._learner.assignment = self._assignment
        with self._turn():
            return work()


def emulated(make_script, setting=STREAMED, pods=2):
    """`make_script` is given each rank in turn."""

    def script(*_):
        torch.manual_seed(0)
        return make_script(int(os.environ["RANK"]))

    with patch.object(emulation, "Script", script):
        return emulation.EmulatedJob(None, setting, 0, pods)


def trained(job, steps, after_step=lambda result: None):
    for _ in range(steps):
        after_step(job.step())
    job.finish()
    return job.model
