"""A pod's rare large gradient values, on the wire.

A part is a header and a compressed body. The body has the gaps between the values' places, byte by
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
import zstandard
from numpy.typing import NDArray

from cotune.core.gradients import Floats

# An entry has a value's place, a byte for how far it is out, and its first 16 bits.
Entries: TypeAlias = NDArray[np.uint64]
Ints: TypeAlias = NDArray[np.int64]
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
# Of more than twice so many, a sample of about so many says what they have in common.
_SAMPLED, _SAMPLED_RUN = 1 << 15, 4093
# Zstandard is several times quicker than deflate, and from so many values on as tight.
_MANY = 1 << 12
_ZSTANDARD = zstandard.ZstdCompressionParameters.from_level(1, min_match=7, hash_log=6)


class Outliers(NamedTuple):
    places: Ints
    values: Floats
    booked: float


class Corrections(NamedTuple):
    """By place, what makes one pod's moments those of the pods' mean."""

    places: Ints
    # The mean less the pod's own value; the mean's square; and what the pod has booked of that.
    firsts: Floats
    squares: Floats
    booked: Floats


_Part: TypeAlias = tuple[Outliers, float, bool]
NO_CORRECTIONS = Corrections(np.empty(0, np.int64), *np.empty((3, 0), np.float32))


def pack(found: Entries, booked: float, room: int, shard: int = 0, shards: int = 1) -> bytes:
    """Those of a shard that are furthest out, and fit in `room` bytes. Their order is no matter."""
    if shards > 1:
        stripes = found >> _STRIPE_AT
        found = found[stripes - stripes // shards * shards == shard]  # numpy's `%` is slow.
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
    planes = gaps.view(np.uint8).reshape(-1, 8).T[:width]
    codes = ((top - levels) | halves >> 15 << 7).astype(np.uint8)
    return _HEADER.pack(len(entries), width, top, booked) + _compressed(planes, codes.tobytes())


def _compressed(planes: NDArray[np.uint8], codes: bytes) -> bytes:
    """Each block has a code of its own."""
    if len(codes) < _MANY:
        deflate = zlib.compressobj(1, wbits=-9, memLevel=6, strategy=zlib.Z_RLE)
        first = deflate.compress(planes.tobytes()) + deflate.flush(zlib.Z_BLOCK)
        return first + deflate.compress(codes) + deflate.flush()
    stream = zstandard.ZstdCompressor(compression_params=_ZSTANDARD).compressobj()
    end = zstandard.COMPRESSOBJ_FLUSH_BLOCK
    blocks = [stream.compress(it.tobytes()) + stream.flush(end) for it in planes]
    return b"".join([*blocks, stream.compress(codes), stream.flush()])


def unpack(part: bytes) -> Outliers:
    """Raises ValueError unless `pack` could have made it."""
    try:
        count, width, top, booked = _HEADER.unpack_from(part)
        body, most = part[_HEADER.size :], count * (width + 1) + 1
        if count < _MANY:
            body = zlib.decompressobj(wbits=-9).decompress(body, most)
        else:
            body = zstandard.ZstdDecompressor().decompress(body, most)
    except (struct.error, zlib.error, zstandard.ZstdError) as error:
        raise ValueError("a part of outliers is malformed") from error
    *planes, codes = np.frombuffer(body, np.uint8).reshape(width + 1, count)
    gaps = np.zeros((count, 8), np.uint8)
    for byte, plane in enumerate(planes[:8]):
        gaps[:, byte] = plane
    return Outliers(gaps.view("<i8")[:, 0].cumsum(), _values(top).take(codes), booked)


@lru_cache(64)
def _values(top: int) -> Floats:
    """By code."""
    codes = np.arange(256, dtype=np.uint32)
    bits = codes >> 7 << 31 | (top - (codes & _DEEPEST)) << (16 + _LEVEL_AT) | _MIDDLE
    return np.asarray(bits).view(np.float32)


class Heard:
    """Each part comes with its pod's share, and whether that is this pod. All pods keep one order.

    Of many outliers, a worker merges only those that it needs.
    """

    def __init__(self, parts: Iterable[tuple[bytes, float, bool]] = ()) -> None:
        self._parts = sample = [(unpack(part), share, is_own) for part, share, is_own in parts]
        if (turns := sum(len(it.places) for it, *_ in sample) // _SAMPLED) > 1:
            end = max(it.places[-1] for it, *_ in sample)
            starts = np.arange(0, end + 1, turns * _SAMPLED_RUN)
            sample = self._within(starts, starts + _SAMPLED_RUN)
        # How far the usual outlier is common to the pods: 0 if it is one's alone, up to 1.
        merged, self.in_common = _merged(sample) if sample else (NO_CORRECTIONS, 0.0)
        self._all = None if turns > 1 else merged

    def corrections(self, starts: Ints, sizes: Ints) -> Corrections:
        """At least those in these stretches of the model, which do not overlap."""
        if self._all:
            return self._all
        order = np.lexsort((sizes, starts))
        return _merged(self._within(starts[order], (starts + sizes)[order]), self.in_common)[0]

    def _within(self, starts: Ints, stops: Ints) -> list[_Part]:
        parts = []
        for (places, values, booked), share, is_own in self._parts:
            firsts = places.searchsorted(starts)
            counts = places.searchsorted(stops) - firsts
            at = np.arange(counts.sum()) + (firsts + counts - counts.cumsum()).repeat(counts)
            parts.append((Outliers(places[at], values[at], booked), share, is_own))
        return parts


def _merged(heard: list[_Part], in_common: float | None = None) -> tuple[Corrections, float]:
    """A pod that has not sent a value is taken to have had the share of it that is in common."""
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
    if in_common is None and 0 < len(places) <= len(every) * 3 / 4:  # Or most are one pod's alone.
        others = (np.abs(mean[at] / values) - shares) / np.maximum(1 - shares, _TINY)
        in_common = float(np.partition(others, len(others) // 2)[len(others) // 2].clip(0, 1))
    if in_common:
        senders = np.bincount(at, shares)
        unsent = in_common * mean / np.maximum(senders, _TINY)
        mean, unsent = mean + (1 - senders) * unsent, unsent * (booked == 0)
        own, booked = own + unsent, booked + unsent * unsent
    changes = np.array([mean - own, mean * mean, booked], np.float32)
    return Corrections(places, *changes), in_common or 0.0
