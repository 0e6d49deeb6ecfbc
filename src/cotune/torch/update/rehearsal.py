"""Works out, from a sample of the gradient, what streaming's late and few bits would cost.

Streaming loses a share of the progress, the gap. That raises the final loss by as much as the loss
then still falls. journal/rehearsals.md has the runs behind each number here.
"""

import math
from collections import deque

import numpy as np
from numpy.typing import NDArray

from cotune.collective.core.statistics import Sampled
from cotune.core.gradients import Floats, Shapes
from cotune.core.harm import MEASURED_PODS
from cotune.torch.checkpoint.loss_curve import LossCurve

# A rehearsal's steps, and how many of those may be missing.
STEPS, _MISSING = 16, 4
# Of such stretches, these are rehearsed, and then one in so many.
_FIRST_STRETCHES, _EVERY = {1, 2, 3, 4, 6, 8, 12, 24}, 16
# So many values, from at most so many matrices, of at least this size.
_VALUES, _TENSORS, _SMALLEST = 1024, 16, 256
# Late pieces feed a gradient that swings from step to step. The share that does counts so often.
_SWING = 2.0
# A job with fewer steps left does not begin.
_FEWEST_LEFT = 64
# No sample shows what few bits cost, which on two pods is a gap of up to this. Tables cost more.
_CODERS_GAP, _TABLES_GAP = 0.15, 0.3
# Over a rehearsal, dense layers have an evenness of about 0.35, and tables of 0.15.
_TABLES_EVENNESS, _TABLES_SHARE = 0.22, 1 / 4
# A falling rate makes any loss this steep. One that has yet to level off may become the second.
_LEAST_STEEPNESS, _UNSEEN_STEEPNESS = 0.2, 1.0
# The most that a final loss rose by, over the gap times the steepness.
_HARM = 0.4
# Going back has its own harm, so a job that streams may read this much over its tolerance.
_SLACK = 1.5
# Over so many steps, the loss has risen if by this many standard errors beyond that.
_RISE_STEPS, _ERRORS = 32, 3


class Rehearsal:
    """All workers `sample`, and the lead judges."""

    def __init__(self, shapes: Shapes, tolerance: float, length: int | None) -> None:
        self._tolerance, self._length = tolerance, length or math.inf
        sizes = np.array([math.prod(each) for each in shapes])
        matrices = [at for at, it in enumerate(shapes) if len(it) > 1 and sizes[at] >= _SMALLEST]
        spread = np.linspace(0, len(matrices) - 1, min(len(matrices), _TENSORS - 1)).round()
        chosen = sorted({int(sizes.argmax()), *(matrices[int(at)] for at in spread)})
        # The largest stands for itself, and the others for all the rest.
        shares, largest = sizes[chosen] / sizes.sum(), sizes[chosen].argmax()
        self._shares = shares * (1 - shares[largest]) / (shares.sum() - shares[largest] or 1)
        self._shares[largest], random = shares[largest], np.random.default_rng(0)
        count = min(_VALUES // len(chosen), sizes.max())
        drawn = random.integers(sizes[chosen, None], size=(len(chosen), count))
        self._picks = ((sizes.cumsum() - sizes)[chosen, None] + np.sort(drawn)).ravel()
        self._steps: dict[int, NDArray[np.float64]] = {}
        self._stretch = 0, 0
        self._has_passed = False
        self._summed, self._streamed = (deque[float](maxlen=_RISE_STEPS) for _ in range(2))
        # On how many pods the job may stream, which may be none. None before any verdict.
        self.passed_on: int | None = None

    def verdict(self, own_steps: int, streams: bool) -> int | None:
        """As in `Signals.rehearsed_pods`."""
        return self.passed_on if streams or self._length - own_steps > _FEWEST_LEFT else 0

    def sees_rise(self, loss: float, streams: bool) -> bool:
        """Call for each step. Where noise keeps a loss level, coding's noise lifts that level."""
        (self._streamed if streams else self._summed).append(loss)
        if not streams or min(len(self._summed), len(self._streamed)) < _RISE_STEPS:
            return False
        before, now = np.array(self._summed), np.array(self._streamed)
        self._streamed.clear()
        error = math.sqrt((before.var() + now.var()) / _RISE_STEPS)
        allowed = _SLACK * self._tolerance * abs(before.mean()) + _ERRORS * error
        return bool(now.mean() - before.mean() > allowed)

    def sample(self, gradient: Sampled, step: int, pods: int) -> Floats:
        """For the tally. It is empty on most steps."""
        stretch = math.ceil(step / STEPS)
        is_due = stretch in _FIRST_STRETCHES or stretch % _EVERY == 0
        return gradient.take(self._picks[: None if is_due and 1 < pods <= MEASURED_PODS else 0])

    def observe(
        self, step: int, sample: Floats, pods: int, curve: LossCurve, streams: bool
    ) -> None:
        """The `sample` is of the mean gradient, before its clip."""
        if self._stretch != (stretch := (math.ceil(step / STEPS), pods)):
            self._stretch, self._steps = stretch, {}
        if np.isfinite(sample).all():
            self._steps[step] = sample.astype(float)
        if step % STEPS == 0 and len(self._steps) >= STEPS - _MISSING:
            samples = np.stack([*self._steps.values()])
            gap = max(_SWING * _swing(samples), _TABLES_GAP * _are_tables(samples, self._shares))
            harm = _harm(gap, pods, curve, streams)
            passes = harm <= self._tolerance * (_SLACK if streams else 1)
            # A loss often pauses in a warm-up, so a job begins only on a second pass in a row.
            self.passed_on = pods * (passes and (streams or self._has_passed))
            self._has_passed = passes


def _harm(gap: float, pods: int, curve: LossCurve, streams: bool) -> float:
    steepness = max(curve.steepness, _LEAST_STEEPNESS)
    has_levelled = streams or curve.earlier_fall >= steepness
    unseen = 0.0 if has_levelled else _UNSEEN_STEEPNESS
    return _HARM * max(max(gap, _CODERS_GAP * pods / 2) * steepness, gap * unseen)


@np.errstate(all="ignore")
def _are_tables(gradients: NDArray[np.float64], shares: NDArray[np.float64]) -> bool:
    """Whether much of the model gets its energy in bursts. `shares` are the sampled tensors'."""
    squares = np.square(gradients).reshape(len(gradients), len(shares), -1)
    energies = squares.mean(axis=0)
    evenness = np.nansum(energies**3 / np.square(squares).mean(axis=0), 1) / energies.sum(axis=1)
    return bool(shares @ (evenness < _TABLES_EVENNESS) > _TABLES_SHARE)


@np.errstate(all="ignore")
def _swing(gradients: NDArray[np.float64]) -> float:
    """The share of a step's gradient that the next step's takes back."""
    if not gradients.any():
        return math.inf
    sized = np.nan_to_num(gradients / np.linalg.norm(gradients, axis=0))
    return float(-(sized[1:] * sized[:-1]).sum() / (np.square(sized).sum() or 1))
