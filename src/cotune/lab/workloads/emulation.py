"""Real training through the real codecs, with every pod emulated in one process."""

from collections.abc import Iterator
from itertools import chain, islice

import numpy as np

from cotune.codecs import ladder
from cotune.codecs.chunks import split
from cotune.codecs.probe import probe
from cotune.collective.core.norms import norm_sketch
from cotune.core.configuration import Setting
from cotune.core.gradients import Floats, Shapes
from cotune.lab.workloads.workload import Workload
from cotune.torch.clipping import Clipping
from cotune.torch.gradients import Gradients
from cotune.torch.lookahead import Lookahead
from cotune.torch.statistics import Statistics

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
            span = slice(chunk.start, chunk.stop)
            payloads = [coder.encode(pod_sums[pod, span], step) for pod, coder in enumerate(coders)]
            for coder in coders:
                coder.finish(payloads, out[span])
                coder.commit()

    def scale_residuals(self, share: float) -> None:
        for coder in chain.from_iterable(self._coders):
            coder.scale_residuals(share)


class EmulatedJob:
    """One job at one fixed setting."""

    def __init__(self, workload: Workload, setting: Setting, seed: int) -> None:
        self._workload, self._setting = workload, setting
        self.model = workload.seeded_model(seed)
        self.optimizer = workload.optimizer(self.model.parameters())
        self._lookahead = Lookahead(self.optimizer)
        self._clipping = Clipping(workload.max_grad_norm)
        self._gradients = Gradients(self.model, self.optimizer)
        self._statistics = Statistics(self._gradients, self.optimizer, rungs=())
        self._pod_sums: Floats = np.zeros((PODS, len(self._gradients.local)), np.float32)
        self._samples = shuffled(workload.samples, seed)
        self.shapes = self._gradients.shapes
        self.spine = EmulatedSpine(setting.bits, self.shapes)
        self.steps = 0
        # In units of the batch at accumulation 1, as workers report it.
        self.noise_scale: float | None = None

    def step(self) -> None:
        self.steps += 1
        count, sketches, used = 0, [], np.zeros_like(self._gradients.used)
        for pod_sum in self._pod_sums:
            pod_count = self._accumulate()
            pod_sum[:] = self._gradients.local
            sketches.append(self._statistics.sketch(pod_count, self.steps))
            count += pod_count
            used += self._gradients.used
        self.spine.add(self._pod_sums, self.steps, self._gradients.total)
        self._update(count, used)
        in_samples = self._statistics.noise_scale(np.sum(sketches, axis=0))
        self.noise_scale = in_samples and in_samples * self._setting.accumulation / count

    def codec_error(self) -> float | None:
        """What a worker's probe would report for this job's rung, on the last gradient."""
        errors = probe(self._gradients.local, self.shapes, [self._setting.bits], self.steps)
        return errors[0][1] if errors else None

    def _accumulate(self) -> int:
        total = 0
        self._gradients.begin()
        with self._gradients.collected_during_backward():
            for _ in range(self._setting.accumulation):
                samples = list(islice(self._samples, max(1, self._workload.batch_size // PODS)))
                loss, count = self._workload.loss(self.model, self._workload.batch(samples))
                self._gradients.backward(loss, ready=None)
                total += int(count)
        self._gradients.end()
        return total

    def _update(self, count: int, used: Floats) -> None:
        bits = self._setting.bits
        sketch = np.sum([norm_sketch(each, bits, self.steps) for each in self._pod_sums], axis=0)
        self._clipping.apply(self._gradients.total, count, sketch, bits, self.steps)
        self.spine.scale_residuals(self._clipping.take_residual_share())
        self._gradients.hand_to_optimizer(used)
        for group in self.optimizer.param_groups:
            group["lr"] = self._workload.rate_at(self.steps, self._setting.accumulation)
        self._lookahead.step(bits)
