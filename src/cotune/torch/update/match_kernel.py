"""The pass of `Matching` in plain numpy: its definition, and the fallback for `_native`."""

from contextlib import suppress
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cotune.codecs.streaming.outliers import EXCESS_AT, PLACE_AT, Entries
from cotune.core.gradients import Floats
from cotune.torch.tensors.flat import Ints
from cotune.torch.tensors.memory import bytes_at

# For each run: where it starts in a flat gradient, its k, and the least square of an outlier.
MATCH = np.dtype([("place", "i8"), ("kept", "f4"), ("floor", "f4")])
# Other squares could round to less than was taken off for them, or overflow.
_SMALLEST, _LARGEST = np.float32(1e-30), np.float32(1e30)
# A shorter momentum foretells mostly noise.
_STEADY_BETA = 0.8
# A running maximum's square counts as so many times the mean square.
_MAXIMUM = 24.0
# Outliers take the tail on which a maximum lives, so the other values keep so many times their k.
_TAIL = np.float32(1.375)
# A correction is rounded, so it leaves at least this share of a second moment.
_LEAST_LEFT = np.float32(1 / 4)


class Rule(NamedTuple):
    """Of a parameter group. Its second moment becomes `beta2` times itself, plus `gain2` g²."""

    is_maximum: bool
    # Only one that is added to the gradient.
    decay: float
    beta1: float
    beta2: float
    gain2: float
    eps: float


class Pooling(NamedTuple):
    matches: NDArray[Any]
    # The fields of `Corrections`.
    places: Ints
    firsts: Floats
    squares: Floats
    booked: Floats
    # Outliers are counted, and listed while there is room.
    found: Entries
    counted: Ints
    # Only for a native step, which scales the gradient by it first.
    boost: float
    limit: float
    kept_of_outlier: float
    is_late: bool


def scales_of(rule: Rule, steps: float) -> tuple[np.float32, np.float32]:
    """After so many steps, the factors that make both moments' sizes those of a square."""
    steps, steady = max(steps, 1), 0.0
    if rule.beta1 >= _STEADY_BETA:
        steady = 1 / ((1 - rule.beta1**steps) * (1 - rule.beta1**steps))
    age = _MAXIMUM if rule.is_maximum else 1 - rule.beta2**steps if rule.beta2 < 1 else steps
    return np.float32(steady), np.float32(1 / age)


@np.errstate(all="ignore")
def match_slowly(runs: Ints, terms: NDArray[np.float64], pooling: Pooling, /) -> None:
    """A run is its count, its steps so far, and the addresses of the four arrays that it takes."""
    rule = Rule(*terms.tolist())
    for (count, steps, *places), (start, kept, floor) in zip(
        runs.tolist(), pooling.matches, strict=True
    ):
        gradient, weights, first, second = (
            np.frombuffer(bytes_at(at, 4 * count) if at else bytearray(4 * count), np.float32)
            for at in places
        )
        _correct(rule, pooling, start, first if places[2] else first.copy(), second)
        slope, (steadiness, youth) = gradient, scales_of(rule, steps)
        if rule.decay:  # Rounded once, as the optimizer's is.
            slope = (weights.astype(float) * np.float32(rule.decay) + gradient).astype(np.float32)
        square, floor = slope * slope, max(floor, np.float32(rule.eps * rule.eps), _SMALLEST)
        is_sound = (square > _SMALLEST) & (square < _LARGEST)
        limit = np.float32(pooling.limit) * youth
        bar = (second * second if rule.is_maximum else second) * limit + floor
        is_out = (square > bar) & is_sound
        _list(pooling, start + np.flatnonzero(is_out), slope[is_out], square[is_out], bar[is_out])
        kept = min(kept * _TAIL, np.float32(1)) if rule.is_maximum else kept
        lost = np.where(is_out, np.float32(pooling.kept_of_outlier), kept) - np.float32(1)
        lack = np.where(is_sound, lost * (square - np.minimum(first**2 * steadiness, square)), 0)
        if rule.is_maximum:  # No maximum can be lowered, so the momentum makes up for the gradient.
            cut = np.where(is_sound, slope - np.copysign(np.sqrt(square + lack), slope), 0)
            first += cut * np.float32((1 - rule.beta1) / rule.beta1)
            gradient -= cut
        else:
            second += lack * np.float32(rule.gain2 / rule.beta2)


def _correct(rule: Rule, pooling: Pooling, start: int, first: Floats, second: Floats) -> None:
    heard = slice(*pooling.places.searchsorted([start, start + len(second)]))
    at, squares = pooling.places[heard] - start, pooling.squares[heard]
    kept1, kept2 = (rule.beta1, rule.beta2) if pooling.is_late else (1, 1)
    first[at] += pooling.firsts[heard] * np.float32((1 - rule.beta1) * kept1)
    old, booked = second[at], pooling.booked[heard]
    # That bounds the step by the corrected momentum, even if the script has reset both moments.
    least = np.maximum(squares, booked) * _LEAST_LEFT
    if rule.is_maximum:  # A value's rounding must not raise it.
        new = np.sqrt(np.where(squares > 2 * booked, squares, least)) * np.float32(kept2)
        second[at] = np.maximum(old, new)
    else:
        gain = np.float32(rule.gain2 * kept2)
        second[at] = np.max([old + (squares - booked) * gain, old * _LEAST_LEFT, least * gain], 0)


def _list(pooling: Pooling, places: Ints, values: Floats, squares: Floats, bars: Floats) -> None:
    """A float's bits are about its logarithm, so the excess is in quarters of an octave."""
    excess = np.minimum((squares.view(np.uint32) - bars.view(np.uint32)) >> 21, 255)
    entries = places.astype(np.uint64) << PLACE_AT | excess << EXCESS_AT
    room = pooling.found[int(pooling.counted[0]) :][: len(entries)]
    room[:] = (entries | values.view(np.uint32) >> 16)[: len(room)]
    pooling.counted[0] += len(entries)


match_runs = match_slowly
if not TYPE_CHECKING:
    with suppress(ImportError):
        from cotune.torch.update._native import match_runs  # noqa: F401
