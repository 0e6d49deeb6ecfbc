"""A pod's rare large gradient values, on the wire.

A part is a header and a deflated body. The body has the gaps between the values' places, byte by
byte, and then a byte for each value: its sign, and how many half-octaves it lies under the largest.
Outliers come in rows, so most gaps are alike and take next to nothing.
"""

import struct
import zlib
from collections.abc import Iterable
from functools import lru_cache
from itertools import accumulate
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from cotune.core.gradients import Floats

# An entry has a value's place, a byte for how far it is out, and its first 16 bits.
Entries: TypeAlias = NDArray[np.uint64]
PLACE_AT, EXCESS_AT = 24, 16
_PLACE_BITS, _SIGN = 64 - PLACE_AT, 1 << 15

# The count, a gap's bytes, the largest's level, and the share of a square that its sender booked.
_HEADER = struct.Struct("<IBHf")
_LEVEL_AT, _DEEPEST = 6, 127
# Of a level's 23 bits of mantissa, that of its middle.
_MIDDLE = 0x1F8000
# Shards take turns at so many places.
_STRIPE_AT = PLACE_AT + 13
# A value takes about so many bits. Any further try at fitting a part leaves this margin.
_USUAL_BITS, _MARGIN = 9, 0.95
_TINY = 1e-9


class Outliers(NamedTuple):
    places: NDArray[np.int64]
    values: Floats
    booked: float


class Corrections(NamedTuple):
    """By place, what makes one pod's moments those of the pods' mean."""

    places: NDArray[np.int64]
    # The mean less the pod's own value; the mean's square; and what the pod has booked of that.
    firsts: Floats
    squares: Floats
    booked: Floats


NO_CORRECTIONS = Corrections(np.empty(0, np.int64), *np.empty((3, 0), np.float32))


def pack(found: Entries, booked: float, room: int, shard: int = 0, shards: int = 1) -> bytes:
    """Those of a shard that are furthest out, and fit in `room` bytes. Their order is no matter."""
    if shards > 1:
        found = found[(found >> _STRIPE_AT) % shards == shard]
    count = min(len(found), 8 * (room - _HEADER.size) // _USUAL_BITS)
    while count > 0:
        if count < len(found):
            ranks = (found & ((1 << PLACE_AT) - 1 - _SIGN)) << _PLACE_BITS | found >> PLACE_AT
            found = found[np.argpartition(ranks, -count)[-count:]]
        if len(part := _packed(np.sort(found), booked)) <= room:
            return part
        count = int(count * _MARGIN * room / len(part))
    return b""


def _packed(entries: Entries, booked: float) -> bytes:
    halves = entries.astype(np.uint16)
    levels = (halves & (_SIGN - 1)) >> _LEVEL_AT
    top = int(levels.max())
    if not (is_near := top - levels <= _DEEPEST).all():
        return _packed(entries[is_near], booked)
    gaps = np.diff(entries >> PLACE_AT, prepend=np.uint64(0)).astype("<u8")
    width = -(-int(gaps.max()).bit_length() // 8)
    planes = gaps.view(np.uint8).reshape(-1, 8).T[:width].tobytes()
    codes = ((top - levels) | halves >> 15 << 7).astype(np.uint8)
    deflate = zlib.compressobj(1, wbits=-9, memLevel=6, strategy=zlib.Z_RLE)
    # Each block has a code of its own.
    body = deflate.compress(planes), deflate.flush(zlib.Z_BLOCK), deflate.compress(codes.data)
    return b"".join([_HEADER.pack(len(entries), width, top, booked), *body, deflate.flush()])


def unpack(part: bytes) -> Outliers:
    """Raises ValueError unless `pack` could have made it."""
    try:
        count, width, top, booked = _HEADER.unpack_from(part)
        size = count * (width + 1)
        body = zlib.decompressobj(wbits=-9).decompress(part[_HEADER.size :], size + 1)
    except (struct.error, zlib.error) as error:
        raise ValueError("a part of outliers is malformed") from error
    rows, gaps = np.frombuffer(body, np.uint8).reshape(width + 1, count), np.zeros((count, 8), "u1")
    gaps[:, :width] = rows[:width].T
    return Outliers(gaps.view("<i8")[:, 0].cumsum(), _values(top)[rows[width]], booked)


@lru_cache(64)
def _values(top: int) -> Floats:
    """By code."""
    codes = np.arange(256, dtype=np.uint32)
    bits = codes >> 7 << 31 | (top - (codes & _DEEPEST)) << (16 + _LEVEL_AT) | _MIDDLE
    return np.asarray(bits).view(np.float32)


def corrections(parts: Iterable[tuple[bytes, float, bool]]) -> tuple[Corrections, float]:
    """Each comes with its pod's share, and whether that is this pod. All pods keep one order.

    Also returns how far the usual outlier is common to the pods: 0 if it is one's alone, up to 1.
    A pod that has not sent a value is taken to have had that share of it.
    """
    heard = [(unpack(part), share, is_own) for part, share, is_own in parts]
    every, counts = np.concatenate([it.places for it, *_ in heard]), [len(it[0][0]) for it in heard]
    values = np.concatenate([it.values for it, *_ in heard], dtype=float)
    shares = np.repeat([share for _, share, _ in heard], counts)
    order = every.argsort(kind="stable")  # It merges runs that are in order.
    is_new, at = np.diff(every[order], prepend=-1) > 0, np.empty_like(order)
    at[order], places = is_new.cumsum() - 1, every[order[is_new]]
    mean, (own, booked) = np.bincount(at, shares * values), np.zeros((2, len(places)))
    for (its, _, is_own), stop in zip(heard, accumulate(counts), strict=True):
        if is_own:
            span = slice(stop - len(its.values), stop)
            own[at[span]] += values[span]
            booked[at[span]] += its.booked * np.square(values[span])
    in_common = 0.0
    if len(places) <= len(every) * 3 / 4:  # Or else most are one pod's alone.
        others = (np.abs(mean[at] / values) - shares) / np.maximum(1 - shares, _TINY)
        in_common = float(np.partition(others, len(others) // 2)[len(others) // 2].clip(0, 1))
        senders = np.bincount(at, shares)
        unsent = in_common * mean / np.maximum(senders, _TINY)
        mean, unsent = mean + (1 - senders) * unsent, unsent * (booked == 0)
        own, booked = own + unsent, booked + unsent * unsent
    return Corrections(places, *np.array([mean - own, mean * mean, booked], np.float32)), in_common
