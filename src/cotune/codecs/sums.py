"""The loops of a pod's sum in plain numpy: their definition, and the fallback for `_sums`.

A *term* of a sum is plain float32, plain bfloat16 or packed, and its length tells which. A packed
term has a head byte for each run of 64 values, and then each run's body:

- `ZEROS`: none.
- `FLOATS` or `HALVES`: the values in float32 or bfloat16.
- Else the run is *coarse*. The head is its largest exponent, and each value is a byte: a sign, four
  bits of exponent and three of mantissa. A run is never coarse if that would lose a value.

So zeros stay zeros, and no other value errs by more than a seventeenth of itself. Adam, which
divides each by its own size, then magnifies no error.
"""

import numpy as np
from numpy.typing import NDArray

from cotune.codecs.interface import Payload
from cotune.core.gradients import Floats, Values

RUN, ZEROS, FLOATS, HALVES = 64, 0, 1, 255
# Below a run's largest exponent; and the largest magnitude that cannot round to infinity.
OCTAVES, LARGEST_ROUNDED = 15, 0x7F70


def room(values: Values) -> int:
    """The most bytes that `pack` writes."""
    return _runs(len(values)) * (1 + values.itemsize * RUN)


def pack(values: Values, payload: memoryview, coarse: bool, /) -> int:
    """Returns the bytes written. Only bfloat16 can be made `coarse`; else this is exact."""
    runs = np.pad(values, (0, -len(values) % RUN)).reshape(-1, RUN)
    bodies = np.zeros((len(runs), 4 * RUN), np.uint8)
    bodies[:, : values.itemsize * RUN] = runs.view(np.uint8)
    if values.dtype == np.float32:
        heads = np.where((runs.view(np.uint32) << 1).any(axis=1), FLOATS, ZEROS)
    else:
        magnitudes = (runs & 0x7FFF).astype(np.int32)
        rounded = (magnitudes + 7 + (magnitudes >> 4 & 1)) >> 4
        heads, most = rounded.max(axis=1) >> 3, magnitudes.max(axis=1)
        codes = np.where(magnitudes, rounded - 8 * (heads[:, None] - OCTAVES), 0)
        loses = ((magnitudes > 0) & (codes <= 0)).any(axis=1)
        heads[(not coarse) | (most > LARGEST_ROUNDED) | (heads <= OCTAVES) | loses] = HALVES
        heads[most == 0] = ZEROS
        bodies[heads != HALVES, :RUN] = (codes | runs >> 8 & 0x80)[heads != HALVES]
    packed = np.concatenate([heads.astype(np.uint8), bodies[_filled(heads)]])
    payload[: len(packed)] = packed.data
    return len(packed)


@np.errstate(invalid="ignore", over="ignore")
def add_up(terms: list[Payload], out: Values, cold: bool = False, /) -> bool:
    """In order, in float32, and rounded once. Returns whether all of `out` is finite.

    A plain term may be `out` itself. `cold` hints that `out` will leave the cache unread.
    """
    total = np.zeros(len(out), np.float32)
    for term in terms:
        total += _values(np.frombuffer(term, np.uint8), len(out))
    if out.dtype == np.float32:
        out[:] = total
        return bool(np.isfinite(total).all())
    words = total.view(np.uint32)
    out[:] = np.where(np.isnan(total), 0x7FC0, (words + 0x7FFF + (words >> 16 & 1)) >> 16)
    return bool(np.isfinite(_widened(out)).all())


def _values(term: NDArray[np.uint8], count: int) -> Floats:
    if len(term) in (4 * count, 2 * count):
        return term.view(np.float32) if len(term) == 4 * count else _widened(term.view(np.uint16))
    heads, rest = term[: _runs(count), None].astype(np.int32), term[_runs(count) :]
    if len(heads) < _runs(count) or (filled := _filled(heads.ravel())).sum() != len(rest):
        raise ValueError(f"a term has {len(term)} bytes, which do not hold {count} values")
    bodies = np.zeros(filled.shape, np.uint8)
    bodies[filled] = rest
    codes, signs = bodies[:, :RUN] & 0x7F, (bodies[:, :RUN] >> 7).astype(np.int32)
    coarse = np.where(codes, (codes + 8 * (heads - OCTAVES)) << 4, 0) | signs << 15
    halves = np.where(heads == HALVES, bodies.view(np.uint16)[:, :RUN], coarse)
    return np.where(heads == FLOATS, bodies.view(np.float32), _widened(halves)).ravel()[:count]


def _widened(halves: Values) -> Floats:
    return (halves.astype(np.uint32) << 16).view(np.float32)


def _filled(heads: NDArray[np.integer]) -> NDArray[np.bool_]:
    """Which of each run's `4 * RUN` bytes are in the payload."""
    widths = np.select([heads == ZEROS, heads == FLOATS, heads == HALVES], [0, 4, 2], 1)
    return np.asarray(np.arange(4 * RUN) < RUN * widths[:, None])


def _runs(count: int) -> int:
    return -(-count // RUN)
