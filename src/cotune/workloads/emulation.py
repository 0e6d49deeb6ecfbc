"""Real training through the real codecs, with every pod emulated in one process."""

from collections.abc import Iterator
from itertools import islice

import numpy as np
import torch
from torch import nn

from cotune.codecs import ladder
from cotune.codecs.chunks import split
from cotune.core.configuration import Setting
from cotune.core.gradients import Floats, Shapes
from cotune.workloads.workload import Workload

PODS = 2


def shuffled(samples: int, seed: int) -> Iterator[int]:
    """Sample numbers without end, in a new order each epoch."""
    random = np.random.default_rng(seed)
    while True:
        yield from random.permutation(samples).tolist()


class EmulatedSpine:
    """Sums the pods' gradients as the exchange would, without the network."""

    def __init__(self, bits: float, shapes: Shapes) -> None:
        self._chunks = split(shapes)
        self._coders = [
            [ladder.coder(bits, chunk.shapes, pod, chunk.start) for pod in range(PODS)]
            for chunk in self._chunks
        ]

    def add(self, pod_sums: Floats, step: int, out: Floats) -> None:
        for chunk, coders in zip(self._chunks, self._coders, strict=True):
            for coder, pod_sum in zip(coders, pod_sums, strict=True):
                coder.begin(pod_sum[chunk.start : chunk.stop], step)
            for phase in range(coders[0].phases):
                payloads = [coder.encode(phase) for coder in coders]
                for coder in coders:
                    coder.absorb(phase, payloads)
            for coder in coders:
                coder.finish(out[chunk.start : chunk.stop])
                coder.commit()


class EmulatedJob:
    """One job at one fixed setting."""

    def __init__(self, workload: Workload, setting: Setting, seed: int) -> None:
        self.workload, self.setting = workload, setting
        self.model = workload.seeded_model(seed)
        self.parameters = [p for p in self.model.parameters() if p.requires_grad][::-1]
        self.optimizer = workload.optimizer(self.parameters)
        self.shapes: Shapes = tuple(tuple(parameter.shape) for parameter in self.parameters)
        size = sum(parameter.numel() for parameter in self.parameters)
        # The last step's gradients: each pod's exact sum, its count, and the decoded mean.
        self.pod_sums: Floats = np.zeros((PODS, size), np.float32)
        self.counts = [0] * PODS
        self.mean: Floats = np.zeros(size, np.float32)
        self.spine = EmulatedSpine(setting.bits, self.shapes)
        self.steps = 0
        self._samples = shuffled(workload.samples, seed)

    def step(self) -> None:
        self.steps += 1
        self.counts = [self._accumulate(pod_sum) for pod_sum in self.pod_sums]
        self.spine.add(self.pod_sums, self.steps, self.mean)
        self.mean /= sum(self.counts)
        self._update()

    def _accumulate(self, pod_sum: Floats) -> int:
        pod_sum.fill(0)
        self._point_gradients_at(pod_sum)
        total = 0
        for _ in range(self.setting.accumulation):
            samples = list(islice(self._samples, self.workload.batch_size // PODS))
            loss, count = self.workload.loss(self.model, self.workload.batch(samples))
            torch.autograd.backward(loss)
            total += count
        return total

    def _update(self) -> None:
        self._point_gradients_at(self.mean)
        if self.workload.max_grad_norm is not None:
            nn.utils.clip_grad_norm_(self.parameters, self.workload.max_grad_norm)
        for group in self.optimizer.param_groups:
            group["lr"] = self.workload.rate_at(self.steps, self.setting.accumulation)
        self.optimizer.step()

    def _point_gradients_at(self, flat: Floats) -> None:
        pieces = torch.split(torch.from_numpy(flat), [p.numel() for p in self.parameters])
        for parameter, piece in zip(self.parameters, pieces, strict=True):
            parameter.grad = piece.view_as(parameter)
