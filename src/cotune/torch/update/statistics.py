"""What the tuner wants to know about each step's gradient, at a small part of a step's cost."""

from collections.abc import Callable, Mapping, Sequence
from itertools import pairwise
from math import prod
from typing import NamedTuple

import numpy as np
import torch
from torch.optim import Optimizer

from cotune.collective.core.statistics import BUCKETS, SKETCH_LENGTH, NoiseScale, NoiseSketch
from cotune.core.gradients import Floats
from cotune.torch.mirroring import Part
from cotune.torch.tensors.flat import Copy
from cotune.torch.tensors.gradients import Gradients
from cotune.torch.tensors.memory import local, to_array

REWEIGH_EVERY = 16
# Keeps a coordinate that has had almost no gradient yet from outweighing all the others.
SMALLEST_MOMENT_SHARE = 0.01
_NO_SKETCH = np.zeros(SKETCH_LENGTH, np.float32)


def streams_sketch(step: int) -> bool:
    """It outweighs all of a streaming pod's other counts, so it seldom crosses."""
    return step % 4 == 3


class _Taken(NamedTuple):
    values: Floats

    def take(self, _: object, /) -> Floats:
        return self.values


class Statistics:
    """Build it anew after a restore, so that restarted and surviving workers agree."""

    def __init__(
        self,
        gradients: Gradients,
        optimizer: Optimizer,
        shared_moment: Callable[[str], Copy | None],
    ) -> None:
        self._gradients, self._optimizer, self._shared_moment = gradients, optimizer, shared_moment
        self._sketch = NoiseSketch(len(gradients.local))
        self._starts = np.cumsum([0, *map(prod, gradients.shapes)])
        # By coordinate.
        self._parameters = np.searchsorted(self._starts, self._sketch.coordinates, "right") - 1
        self._noise_scale = NoiseScale()
        self._weights: Floats | None = None
        self._is_weighed = False

    def sample(self) -> Floats:
        """Of this worker's sum so far, in a step that is not halved."""
        values, used = self._gradients.local.take(self._sketch.coordinates), self._gradients.used
        return values if used.all() else np.where(used[self._parameters], values, np.float32(0))

    def sketch(self, parts: Sequence[Part], step: int, streams: bool) -> Floats:
        if step % REWEIGH_EVERY == 0 or not self._is_weighed:
            self._weights = self._adam_weights()
            self._is_weighed = bool(self._optimizer.state)
        if streams and not streams_sketch(step):
            return _NO_SKETCH
        tally = np.zeros(SKETCH_LENGTH, np.float32)
        for part in parts:
            gradient = self._gradients.own if part.sample is None else _Taken(part.sample)
            tally += self._sketch.tally(gradient, part.count, step, self._weights)
        tally[BUCKETS::2] /= self._gradients.pod_shards  # A sharded pod counts as one worker.
        return tally

    def noise_scale(self, sketch: Floats) -> float | None:
        """In the units of the counts."""
        return self._noise_scale.update(sketch)

    def _adam_weights(self) -> Floats | None:
        """Squares weighted by 1/sqrt(v) predict Adam's critical batch; plain ones fall short."""
        parameters, coordinates = self._gradients.parameters, self._sketch.coordinates
        moments, starts = np.zeros(len(coordinates), np.float32), self._starts
        edges = np.searchsorted(coordinates, starts)
        places = torch.from_numpy(coordinates - np.repeat(starts[:-1], np.diff(edges)))
        if shared := self._shared_moment("exp_avg_sq"):
            shifts = np.repeat(self._gradients.packing.starts - starts[:-1], np.diff(edges))
            return _weights_of(shared.values[coordinates + shifts])
        for parameter, (first, last) in zip(parameters, pairwise(edges.tolist()), strict=True):
            state = self._optimizer.state.get(parameter)
            moment = state.get("exp_avg_sq") if isinstance(state, Mapping) else None
            if self._gradients.pod_shards > 1:  # The rest is padding.
                last = first + int((places[first:last] < local(parameter).numel()).sum())
            if first < last and moment is not None and moment.shape == parameter.shape:
                moments[first:last] = to_array(local(moment).take(places[first:last]).float())
        return _weights_of(moments)


def _weights_of(moments: Floats) -> Floats | None:
    roots = np.sqrt(moments)
    mean = float(roots.mean())
    if not mean > 0:
        return None
    return np.sqrt(1 / (roots / mean + SMALLEST_MOMENT_SHARE), dtype=np.float32)
