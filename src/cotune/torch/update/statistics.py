"""What the tuner wants to know about each step's gradient, at a small part of a step's cost."""

from collections.abc import Sequence

import numpy as np
import torch
from torch.optim import Optimizer

from cotune.codecs.probe import probe
from cotune.collective.core.statistics import NoiseScale, NoiseSketch
from cotune.core.gradients import Floats
from cotune.torch.update.gradients import Gradients

REWEIGH_EVERY = 16
PROBE_EVERY = 16
# Keeps a coordinate that has had almost no gradient yet from outweighing all the others.
SMALLEST_MOMENT_SHARE = 0.01


class Statistics:
    """Build it anew after a restore, so that restarted and surviving workers agree."""

    def __init__(self, gradients: Gradients, optimizer: Optimizer, rungs: Sequence[float]) -> None:
        self._gradients, self._optimizer, self._rungs = gradients, optimizer, rungs
        self._sketch = NoiseSketch(len(gradients.local))
        self._noise_scale = NoiseScale()
        self._weights: Floats | None = None

    def sketch(self, count: float, step: int) -> Floats:
        if self._weights is None or step % REWEIGH_EVERY == 0:
            self._weights = self._adam_weights()
        return self._sketch.tally(self._gradients.local, count, step, self._weights)

    def noise_scale(self, sketch: Floats) -> float | None:
        """In the units of the counts."""
        return self._noise_scale.update(sketch)

    def codec_errors(self, step: int) -> tuple[tuple[float, float], ...]:
        if len(self._rungs) < 2 or step % PROBE_EVERY != 1:
            return ()
        return probe(self._gradients.local, self._gradients.shapes, self._rungs, step)

    def _adam_weights(self) -> Floats | None:
        """Squares weighted by 1/sqrt(v) predict Adam's critical batch; plain ones fall short."""
        coordinates = self._sketch.coordinates
        roots = np.zeros(len(coordinates), np.float32)
        start = 0
        for parameter in self._gradients.parameters:
            moment = self._optimizer.state.get(parameter, {}).get("exp_avg_sq")
            if moment is not None and moment.shape == parameter.shape:
                first, last = np.searchsorted(coordinates, (start, start + parameter.numel()))
                picked = torch.from_numpy(coordinates[first:last] - start)
                roots[first:last] = moment.take(picked).float().sqrt().numpy()
            start += parameter.numel()
        mean = float(roots.mean())
        if not mean > 0:
            return None
        return np.sqrt(1 / (roots / mean + SMALLEST_MOMENT_SHARE), dtype=np.float32)
