"""Real training by the product's own step and codecs, with all pods in one process.

Each pod is a `Job` of one worker. Only the network and the step loop's messages are left out.
"""

import os
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from itertools import chain
from typing import Any
from unittest.mock import patch

import numpy as np
from torch import Tensor

from cotune.codecs import ladder
from cotune.codecs.chunks import split
from cotune.codecs.stages import Stages
from cotune.core.configuration import Setting
from cotune.core.errors import CotuneError
from cotune.core.gradients import Floats, Shapes
from cotune.core.measurements import Signals
from cotune.lab.workloads.script import Script
from cotune.lab.workloads.workload import Workload
from cotune.torch.generators import Generators
from cotune.torch.step import Step
from cotune.torch.updates import StepResult
from cotune.worker.trainer import Commit, Contribution

PODS = 2


def shuffled(samples: int, seed: int) -> Iterator[int]:
    """Sample numbers without end, in a new order each epoch."""
    random = np.random.default_rng(seed)
    while True:
        yield from random.permutation(samples).tolist()


class EmulatedSpine:
    """Sums the pods' gradients as the exchange would."""

    def __init__(self, shapes: Shapes, pods: int = PODS) -> None:
        self._chunks, self._pods = split(shapes), pods
        self._bits: float | None = None
        # By chunk, then by pod.
        self._stages: list[list[Stages]] = [[] for _ in self._chunks]

    def add(
        self, pod_sums: Sequence[Floats], bits: float, step: int, out: Floats, finite: bool = True
    ) -> None:
        """Unless the pods' parts and their sum are `finite`, the residuals stay as they were."""
        if bits != self._bits:
            self._change_rung(bits)
        for chunk, stages in zip(self._chunks, self._stages, strict=True):
            span, coders = slice(chunk.start, chunk.stop), [each.across for each in stages]
            payloads = [coder.encode(pod_sums[pod][span], step) for pod, coder in enumerate(coders)]
            if self._pods > 2:
                payloads = [coders[0].merge(payloads)]
            for coder in coders:
                coder.finish(payloads, out[span])
        if finite and np.isfinite(out).all():
            for each in chain.from_iterable(self._stages):
                each.commit()

    def scale_residuals(self, share: float) -> None:
        if share < 1:
            for each in chain.from_iterable(self._stages):
                each.across.scale_residuals(share)

    def _change_rung(self, bits: float) -> None:
        self._bits = bits
        for chunk, stages in zip(self._chunks, self._stages, strict=True):
            before: Sequence[Stages | None] = stages or [None] * self._pods
            stages[:] = [Stages(bits, chunk, pod, pod, each) for pod, each in enumerate(before)]


class EmulatedPod:
    """A rank's script, and the `Engine` under it, which only keeps what the step contributes."""

    def __init__(self, workload: Workload, seed: int, rank: int, pods: int, **options: Any) -> None:
        launch = {"RANK": str(rank), "WORLD_SIZE": str(pods)}
        with patch.dict(os.environ, launch | {"COTUNE_TICKET": "", "COTUNE_RESUME": ""}):
            self.script = Script(workload, seed, **options)
        self.learner = self.script.job._learner
        # A job with no ticket would probe no rung.
        self.learner.rungs = ladder.RUNGS
        self.learner._forget_statistics()
        self._hooks = ExitStack()
        self._hooks.enter_context(self.learner.gradients.collected_during_backward())
        self._generators = Generators({})
        self._drawn = self._generators.capture()

    @contextmanager
    def turn(self) -> Iterator[None]:
        """Each rank has the global generators to itself, as it would in a process of its own."""
        self._generators.restore(self._drawn)
        yield
        self._drawn = self._generators.capture()

    def contribute(self, setting: Setting) -> Contribution:
        with self.turn():
            step = Step(self.learner, self, setting, lambda _: None)
            self.script.feed(step)
            step.commit()
        return self._contribution

    def apply(self, commit: Commit, setting: Setting) -> tuple[StepResult, Signals]:
        result, signals = self.learner.apply(commit, setting)
        self.script.note(result)
        return result, signals

    def next_step(self) -> None:
        pass

    def backward(self, loss: Tensor, last: bool) -> None:
        self.learner.gradients.backward(loss, ready=None)

    def end_backward(self) -> None:
        pass

    def commit(self, contribution: Contribution, setting: Setting) -> None:
        self._contribution = contribution

    def close(self) -> None:
        self._hooks.close()


class EmulatedJob:
    """Assign to `setting` to switch, from the next round on. `options` go to each pod's `Job`."""

    def __init__(
        self, workload: Workload, setting: Setting, seed: int, pods: int = PODS, **options: Any
    ) -> None:
        self.setting = setting
        self.pods = [EmulatedPod(workload, seed, rank, pods, **options) for rank in range(pods)]
        first = self.pods[0]
        self.model, self.optimizer = first.script.model, first.script.optimizer
        self.shapes = first.learner.gradients.shapes
        self.spine = EmulatedSpine(self.shapes, pods)
        self.steps = 0
        # What the lead would report of the last round, and the latest error probed for each rung.
        self.signals = Signals(None)
        self.codec_errors: dict[float, float] = {}
        with first.turn():
            offer = first.learner.offer_start() or b""
        for pod in self.pods:
            with pod.turn():
                pod.learner.adopt_start(offer)

    def step(self) -> StepResult:
        """One update."""
        self.steps += 1
        if self.setting.local_steps > 1 or self.setting.landing:
            raise CotuneError(f"the emulation cannot train at {self.setting}")
        return self._step_together()

    def finish(self) -> None:
        """Ends the job at once. All pods hold the same weights."""

    def _step_together(self) -> StepResult:
        contributions = [pod.contribute(self.setting) for pod in self.pods]
        first, *others = gradients = [pod.learner.gradients for pod in self.pods]
        pod_sums = [each.local for each in gradients]
        commit = _verdict(contributions)
        finite = not commit.non_finite_ranks
        self.spine.add(pod_sums, self.setting.bits, self.steps, first.total, finite)
        for other in others:
            np.copyto(other.total, first.total)
        (result, self.signals), *_ = [pod.apply(commit, self.setting) for pod in self.pods]
        self.spine.scale_residuals(self.pods[0].learner.updater.clipping.take_residual_share())
        self.codec_errors.update(self.signals.codec_errors)
        return result


@np.errstate(invalid="ignore", over="ignore")
def _verdict(contributions: Sequence[Contribution]) -> Commit:
    return Commit(
        np.sum([each.tally for each in contributions], axis=0),
        tuple(rank for rank, each in enumerate(contributions) if not each.finite),
        next((each.offer for each in contributions if each.offer is not None), b""),
    )
