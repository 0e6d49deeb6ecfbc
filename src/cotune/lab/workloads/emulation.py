"""Real training by the product's own step and codecs, with all pods in one process.

Each pod is a `Job` of one worker. Only the network and the step loop's messages are left out.
"""

import math
import os
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from itertools import chain
from typing import Any
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace
from torch import Tensor

from cotune.codecs import ladder
from cotune.codecs.chunks import split
from cotune.codecs.interface import Coder
from cotune.core.configuration import Setting
from cotune.core.errors import CotuneError
from cotune.core.gradients import Floats, Shapes
from cotune.core.measurements import Signals
from cotune.lab.workloads.script import Script
from cotune.lab.workloads.workload import Workload
from cotune.torch.generators import Generators
from cotune.torch.local import LocalSteps
from cotune.torch.step import Step
from cotune.torch.updates import StepResult
from cotune.worker.trainer import Commit, Contribution, PodSeat, Sending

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
        self._coders: list[list[Coder]] = [[] for _ in self._chunks]

    def add(self, pod_sums: Sequence[Floats], bits: float, step: int, out: Floats) -> None:
        if bits != self._bits:
            self._change_rung(bits)
        for chunk, coders in zip(self._chunks, self._coders, strict=True):
            span = slice(chunk.start, chunk.stop)
            payloads = [coder.encode(pod_sums[pod][span], step) for pod, coder in enumerate(coders)]
            if self._pods > 2:
                payloads = [coders[0].merge(payloads)]
            for coder in coders:
                coder.finish(payloads, out[span])
                coder.commit()

    def scale_residuals(self, share: float) -> None:
        if share < 1:
            for coder in chain.from_iterable(self._coders):
                coder.scale_residuals(share)

    def _change_rung(self, bits: float) -> None:
        self._bits = bits
        for chunk, coders in zip(self._chunks, self._coders, strict=True):
            coders[:] = [
                ladder.coder(bits, chunk.shapes, pod, chunk.start, replacing=replaced)
                for pod, replaced in enumerate(coders or [None] * self._pods)
            ]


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
        self.local = LocalSteps(self.learner)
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

    def send(self, setting: Setting) -> Sending:
        with self.turn():
            rank, workers = self.learner.rank, self.learner.workers
            return self.local.send(setting, PodSeat((rank,), workers, heads=True, leads=not rank))

    def step_alone(self, setting: Setting, crossed: bool) -> StepResult:
        learner = self.learner
        setting = learner.updater.within(learner.goal, learner.state.progress, setting)
        commit = replace(_verdict([self.contribute(setting)]), crossed=crossed)
        np.copyto(learner.gradients.total, learner.gradients.local)
        self.script.note(result := self.local.apply(commit, setting))
        return result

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
    """Assign to `setting` to switch, from the next round on. `options` go to each pod's `Job`.

    Under local steps `model` is the first pod's, until `finish`.
    """

    def __init__(
        self, workload: Workload, setting: Setting, seed: int, pods: int = PODS, **options: Any
    ) -> None:
        self.setting = setting
        self.pods = [EmulatedPod(workload, seed, rank, pods, **options) for rank in range(pods)]
        first = self.pods[0]
        self.model, self.optimizer = first.script.model, first.script.optimizer
        self.shapes = first.learner.gradients.shapes
        self.spine = EmulatedSpine(self.shapes, pods)
        self.steps = self.rounds = 0
        # Of the round of local steps that is under way.
        self._open: tuple[Setting, Commit] | None = None
        self._steps_in_round = 0
        # How many local steps a crossing takes. The whole round is the worst case for learning.
        self.crossing_steps = math.inf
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
        while not self._open and (self.setting.local_steps > 1 or self.pods[0].local.apart):
            if self._send():
                raise CotuneError("the job has finished")
        if not self._open:
            return self._step_together()
        self._steps_in_round += 1
        setting, is_finite = self._open[0], not self._open[1].non_finite_ranks
        results = [
            pod.step_alone(setting, is_finite and self.has_crossed(rank, self._steps_in_round))
            for rank, pod in enumerate(self.pods)
            if pod.local.stepping
        ]
        if not any(pod.local.stepping for pod in self.pods):
            self._merge()
        return results[0]

    def finish(self) -> None:
        """Ends the job at once, so that all pods hold the same weights."""
        for pod in self.pods:
            pod.local.closing = pod.learner.stop_requested = True
        if self._open:
            self._merge()
        while self.pods[0].local.changes and not self._send():
            pass

    def has_crossed(self, rank: int, steps: int) -> bool:
        """Whether a pod holds the round's result by the end of so many of its steps."""
        return steps >= self.crossing_steps

    def _send(self) -> bool:
        """Opens a round, and merges it at once if it has no steps. True if that ends the job."""
        self.rounds, self._steps_in_round = self.rounds + 1, 0
        sent = [pod.send(self.setting) for pod in self.pods]
        commit = _verdict([each.contribution for each in sent])
        if bits := sent[0].bits:
            first, *others = arrays = [pod.local.arrays for pod in self.pods]
            self.spine.add([each.gradient for each in arrays], bits, self.rounds, first.result)
            for other in others:
                np.copyto(other.result, first.result)
            if not np.isfinite(first.result).all():
                commit = Commit(commit.tally, tuple(range(len(sent))), commit.offer)
        self._open = self.setting, commit
        return not any(each.stepping for each in sent) and self._merge()

    def _merge(self) -> bool:
        assert self._open
        commit, self._open = self._open[1], None
        applied, *_ = [pod.local.merge(commit) for pod in self.pods]
        self.spine.scale_residuals(applied.residual_share)
        self.signals = applied.signals
        self.codec_errors.update(self.signals.codec_errors)
        return applied.finished

    def _step_together(self) -> StepResult:
        self.rounds += 1
        contributions = [pod.contribute(self.setting) for pod in self.pods]
        first, *others = gradients = [pod.learner.gradients for pod in self.pods]
        pod_sums = [each.local for each in gradients]
        self.spine.add(pod_sums, self.setting.bits, self.rounds, first.total)
        for other in others:
            np.copyto(other.total, first.total)
        commit = _verdict(contributions)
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
