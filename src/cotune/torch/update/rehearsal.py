"""Works out, on a sample, how streaming would move the weights beside how a sum would.

Streaming loses a share of the progress, the gap. That raises the final loss by as much as the loss
then still falls. journal/rehearsals.md has the runs behind each number here.
"""

import math
from collections import deque
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from cotune.collective.core.statistics import Sampled
from cotune.core.gradients import Floats, Shapes
from cotune.core.harm import MEASURED_PODS
from cotune.torch.checkpoint.loss_curve import LossCurve
from cotune.torch.streaming.symptoms import UnevenClips

# A rehearsal's steps. The first few only fill the second moments, and as many may be missing.
STEPS, _FILLING = 16, 4
# Of such stretches, these are rehearsed, and then one in so many.
_FIRST_STRETCHES, _EVERY = {1, 2, 3, 4, 6, 8, 12, 24}, 16
# So many values, from at most so many matrices, of at least this size.
_VALUES, _TENSORS, _SMALLEST = 1024, 16, 256
# Moving elsewhere counts for this share of moving less far.
_ASIDE = 1 / 2
# Late pieces feed a gradient that swings from step to step. The share that does counts so often.
_SWING = 2.0
# Momentum overshoots for a while after a switch, so a job with fewer steps left does not begin.
_FEWEST_LEFT = 64
# No sample shows what few bits cost, which is a gap of up to this.
_CODERS_GAP = 0.15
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
        self._sizes, random = sizes[chosen], np.random.default_rng(0)
        count = min(_VALUES // len(chosen), sizes.max())
        drawn = random.integers(self._sizes[:, None], size=(len(chosen), count))
        self._picks = ((sizes.cumsum() - sizes)[chosen, None] + np.sort(drawn)).ravel()
        self._steps: dict[int, NDArray[np.float64]] = {}
        self._stretch = 0, [0]
        self._clips, self._clip_factors = UnevenClips(), dict[int, float]()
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

    def sample(self, gradient: Sampled, step: int, pod: int, pods: list[int]) -> Floats:
        """For the tally, in which each pod's workers add up. It is empty on most steps."""
        stretch = math.ceil(step / STEPS)
        is_due = stretch in _FIRST_STRETCHES or stretch % _EVERY == 0
        if not (is_due and 1 < len(pods) <= MEASURED_PODS):
            return np.empty(0, np.float32)
        rows = np.zeros((len(pods), len(self._picks)), np.float32)
        rows[pods.index(pod)] = gradient.take(self._picks)
        return rows.ravel()

    def observe(
        self,
        step: int,
        parts: Floats,
        clip_factor: float,
        shares: Mapping[int, float],
        curve: LossCurve,
        streams: bool,
    ) -> None:
        """`parts` are the pods', of the mean gradient before its clip."""
        if self._stretch != (stretch := (math.ceil(step / STEPS), sorted(shares))):
            self._stretch, self._steps, self._clip_factors = stretch, {}, {}
        if len(parts) == len(shares) * len(self._picks) and np.isfinite(parts).all():
            self._steps[step] = parts.astype(float).reshape(len(shares), len(self._sizes), -1)
            self._clip_factors[step] = clip_factor
        if step % STEPS == 0 and len(self._steps) >= STEPS - _FILLING:
            weights = np.array([shares[pod] for pod in sorted(shares)])
            steps = np.stack([*self._steps.values()])
            gap = max(_gap(steps, weights, self._sizes), _SWING * _swing(steps.sum(axis=1)))
            passes = _harm(gap, curve, streams) <= self._tolerance * (_SLACK if streams else 1)
            passes &= streams or not self._would_clip_unevenly(steps, weights)
            # A loss often pauses in a warm-up, so a job begins only on a second pass in a row.
            self.passed_on = len(shares) * (passes and (streams or self._has_passed))
            self._has_passed = passes

    @np.errstate(all="ignore")
    def _would_clip_unevenly(self, parts: NDArray[np.float64], shares: NDArray[np.float64]) -> bool:
        totals = np.linalg.norm(parts.sum(axis=1), axis=(1, 2))
        own = np.nan_to_num(np.linalg.norm(parts, axis=(2, 3)) / shares)
        matched = np.nan_to_num(own * np.linalg.norm(totals) / np.sqrt((own**2 @ shares).sum()))
        steps = zip(matched.tolist(), totals.tolist(), self._clip_factors.values(), strict=True)
        return [self._clips.observe(*each) for each in steps][-1]


def _harm(gap: float, curve: LossCurve, streams: bool) -> float:
    steepness = max(curve.steepness, _LEAST_STEEPNESS)
    has_levelled = streams or curve.earlier_fall >= steepness
    unseen = 0.0 if has_levelled else _UNSEEN_STEEPNESS
    return _HARM * max(max(gap, _CODERS_GAP) * steepness, gap * unseen)


@np.errstate(all="ignore")
def _gap(
    parts: NDArray[np.float64], shares: NDArray[np.float64], sizes: NDArray[np.int64]
) -> float:
    """The worst tensor's, for an optimizer that divides each value by its running size.

    `parts` are by step, pod, tensor and value.
    """
    total, own = parts.sum(axis=1), np.nan_to_num(parts / shares[:, None, None])
    summed, apart = _moves(total), np.tensordot(_moves(own), shares, (1, 0))
    # As in `Match`, one factor lengthens the steps of all tensors.
    kept = np.square(total).sum(axis=0) / np.tensordot(shares, np.square(own).sum(axis=0), 1)
    is_live = np.isfinite(kept)
    match = (sizes @ is_live.sum(axis=1) / (sizes @ kept.sum(axis=1, where=is_live))) ** 0.5
    errors = match * apart - summed
    path, error = summed.sum(axis=0), errors.sum(axis=0)
    length = np.square(path).sum(axis=1)
    along = np.abs((error * path).sum(axis=1)) / length
    # Less each step's own square, it is the part that does not cancel over the steps.
    lasting = (np.square(error) - np.square(errors).sum(axis=0)).sum(axis=1).clip(0)
    gaps = np.fmax(along, _ASIDE * np.sqrt(lasting / length))[length > 0]
    return float(gaps.max()) if len(gaps) else math.inf


@np.errstate(all="ignore")
def _swing(gradients: NDArray[np.float64]) -> float:
    """The share of a step's gradient that the next step's takes back."""
    sized = np.nan_to_num(gradients / np.linalg.norm(gradients, axis=0))
    return float(-(sized[1:] * sized[:-1]).sum() / (np.square(sized).sum() or 1))


def _moves(gradients: NDArray[np.float64]) -> NDArray[np.float64]:
    squares = (np.square(gradients).cumsum(axis=0).T / np.arange(1, len(gradients) + 1)).T
    return np.asarray(np.nan_to_num(gradients / np.sqrt(squares))[_FILLING:])
