"""Running statistics on their way over the spine, as their change in a byte a value.

Whole, BatchNorm's can outweigh the streamed weights. What rounding leaves out, the next batches
make up, as each average goes on from the rounded value. journal/streaming-step.md has the figures.
"""

import math
from itertools import accumulate, pairwise

import msgspec
import numpy as np

from cotune.core.gradients import Floats
from cotune.torch.update.buffers import RUNNING_AVERAGES, Buffers, Offered

# No buffer has these places.
_KEYS = dict(zip(RUNNING_AVERAGES, (-1, -2), strict=True))
# The largest change is scaled to under this power of two, which leaves 30 more below it.
_TOP_EXPONENT = 15


class _Drift(msgspec.Struct, array_like=True):
    places: list[int]
    exponent: int
    # The upper byte of each scaled change in fp16.
    codes: bytes


_decode = msgspec.msgpack.Decoder(_Drift).decode


@np.errstate(all="ignore")
def shrink(offered: Offered, buffers: Buffers) -> Offered:
    shrunk = dict(offered)
    for attribute, changed in buffers.running_averages(offered).items():
        new, old = _floats(*changed.values()), _floats(*map(buffers.agreed, changed))
        change = new - old
        if not math.isfinite(largest := float(np.abs(change).max(initial=0))):
            continue
        exponent = math.frexp(largest)[1] - _TOP_EXPONENT
        halves = np.ldexp(change, -exponent).astype(np.float16).view(np.uint16)
        drift = _Drift([*changed], exponent, ((halves + 0x80) >> 8).astype(np.uint8).tobytes())
        # A variance that falls nearly to zero could be rounded past it.
        if attribute == "running_mean" or (2 * (old + _change(drift)) >= new).all():
            shrunk = {key: value for key, value in shrunk.items() if key not in changed}
            shrunk[_KEYS[attribute]] = msgspec.msgpack.encode(drift)
    return shrunk


def expand(offered: Offered, buffers: Buffers) -> Offered:
    """Gives the same bytes on every worker, as each has the same agreed buffers."""
    whole = dict(offered)
    for key in _KEYS.values():
        if isinstance(packed := whole.pop(key, None), bytes):
            drift = _decode(packed)
            old = [buffers.agreed(place) for place in drift.places]
            new = (_floats(*old) + _change(drift)).tobytes()
            spans = pairwise(accumulate(map(len, old), initial=0))
            whole |= zip(drift.places, (new[start:stop] for start, stop in spans), strict=True)
    return whole


def _floats(*parts: bytes) -> Floats:
    return np.frombuffer(b"".join(parts), np.float32)


def _change(drift: _Drift) -> Floats:
    halves = np.frombuffer(drift.codes, np.uint8).astype(np.uint16) << 8
    return np.ldexp(halves.view(np.float16).astype(np.float32), drift.exponent)
