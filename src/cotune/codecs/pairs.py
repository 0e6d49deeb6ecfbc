"""The loops of a pod's sum in plain numpy: their definition, and the fallback for `_native`.

A *pair* is a float that really holds two values in bfloat16. A squeezed payload has a head byte for
each run of 64 values, and then each run's body:

- `ZEROS`: none.
- `WHOLE`: the values as they are.
- Else the head is the run's largest exponent, and each value is a byte: its sign, four bits of
  exponent and three of mantissa. A run is sent whole if that would lose any of its values.

So zeros stay zeros, and no other value errs by more than a seventeenth of itself. Adam, which
divides each by its own size, then magnifies no error.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from cotune.codecs.codec import Bytes
from cotune.codecs.interface import Payload
from cotune.codecs.reference import decode, encode
from cotune.core.gradients import Floats

RUN, ZEROS, WHOLE = 64, 0, 255
# Below a run's largest exponent; and the largest magnitude that cannot round to infinity.
OCTAVES, LARGEST_ROUNDED = 15, 0x7F70


def room(pairs: int) -> int:
    """The most bytes that `squeeze` writes."""
    return _runs(pairs) * (1 + 2 * RUN)


def squeeze(pairs: Floats, payload: Bytes, exact: bool, /) -> int:
    """Returns the bytes written. If `exact`, it only leaves out zeros."""
    halves = np.pad(pairs.view(np.uint16), (0, -2 * len(pairs) % RUN)).reshape(-1, RUN)
    magnitudes = (halves & 0x7FFF).astype(np.int32)
    rounded = (magnitudes + 7 + (magnitudes >> 4 & 1)) >> 4
    heads, most = rounded.max(axis=1) >> 3, magnitudes.max(axis=1)
    codes = np.where(magnitudes, rounded - 8 * (heads[:, None] - OCTAVES), 0)
    loses = ((magnitudes > 0) & (codes <= 0)).any(axis=1)
    heads[exact | (most > LARGEST_ROUNDED) | (heads <= OCTAVES) | loses] = WHOLE
    heads[most == 0] = ZEROS
    bodies = halves.view(np.uint8).copy()
    bodies[heads != WHOLE, :RUN] = (codes | halves >> 8 & 0x80)[heads != WHOLE]
    packed = np.concatenate([heads.astype(np.uint8), bodies[_filled(heads)]])
    payload[: len(packed)] = packed
    return len(packed)


def add_pairs(terms: Sequence[Payload], out: Floats, /) -> None:
    """In order, in fp32, and rounded once. A term is squeezed unless it is as long as `out`."""
    total = np.zeros(2 * len(out), np.float32)
    for term in terms:
        data = np.frombuffer(term, np.uint8)
        decode(data if len(data) == out.nbytes else _expand(data, len(out)), total, 16, 0, 1)
    encode(total, out.view(np.uint8), 16, 0)


def _expand(payload: Bytes, pairs: int) -> Bytes:
    heads, rest = payload[: _runs(pairs)].astype(np.int32), payload[_runs(pairs) :]
    if len(heads) < _runs(pairs) or (filled := _filled(heads)).sum() != len(rest):
        raise ValueError(f"a term does not hold {2 * pairs} values")
    bodies = np.zeros(filled.shape, np.uint8)
    bodies[filled] = rest
    codes, signs = bodies[:, :RUN] & 0x7F, (bodies[:, :RUN] >> 7).astype(np.int32)
    halves = np.where(codes, (codes + 8 * (heads[:, None] - OCTAVES)) << 4, 0) | signs << 15
    bodies.view(np.uint16)[heads != WHOLE] = halves[heads != WHOLE]
    return bodies.ravel()[: 4 * pairs]


def _filled(heads: NDArray[np.int32]) -> NDArray[np.bool_]:
    """Which of each run's `2 * RUN` bytes are in the payload."""
    sizes = np.select([heads == ZEROS, heads == WHOLE], [0, 2 * RUN], RUN)
    return np.arange(2 * RUN) < sizes[:, None]


def _runs(pairs: int) -> int:
    return -(-2 * pairs // RUN)
