"""The coder of a settling, after which the pods drop what is left of their pseudo-gradients.

So it keeps to a bound, where a step's coder keeps to a budget: each value is rounded to a grid that
is a fraction of its tensor's own step, and Zstandard codes the levels. Weights are one flat array,
in which tensors begin at `starts`. journal/settling.md has the reasons.
"""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import TypeAlias

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from cotune.core.gradients import Floats

Ints: TypeAlias = NDArray[np.int64]

# One step in so many is measured, by up to so many values of a tensor and about so many in all.
_EVERY, _FEWEST, _MOST, _IN_ALL = 8, 4, 256, 1 << 16
# At so many bits the grid is one step. Each further bit halves it.
_BITS_OF_A_STEP = 2
# Of the estimated step. A sample errs by a few percent, and the bound is to hold of the true one.
_TRUSTED = 7 / 8
# So many values stay in the cache over a few passes.
_CHUNK = 1 << 15
# The level of a value that is off the grid or not finite, and so goes as it is.
_EXACT = np.int16(-(1 << 15))
# Levels seldom repeat, and short matches would cost more than they save.
_ZSTANDARD = zstandard.ZstdCompressionParameters.from_level(1, min_match=7, hash_log=6)
# A chunk is its tensors' grids, the low and the high bytes of its levels, and its exact values.
_Chunk: TypeAlias = tuple[bytes, bytes, bytes, bytes]
_read = msgspec.msgpack.Decoder(list[_Chunk]).decode


class StepSizes:
    """Each tensor's root mean square update, over the steps since the last settling."""

    def __init__(self, starts: Ints, sizes: Ints) -> None:
        counts = np.minimum(sizes, np.clip(_IN_ALL // len(sizes), _FEWEST, _MOST))
        self._tensors = tensors = np.repeat(np.arange(len(sizes)), counts)
        # Each sample is drawn from a stretch of its own.
        turns = np.arange(len(tensors)) - (np.cumsum(counts) - counts)[tensors]
        first, stop = (sizes[tensors] * (turns + n) // counts[tensors] for n in (0, 1))
        self._firsts, self._widths = starts[tensors] + first, stop - first
        self._counts = np.maximum(counts, 1)
        self.start_over()

    def start_over(self) -> None:
        self._squares, self._steps, self._measured = np.zeros(len(self._counts)), 0, 0

    @np.errstate(all="ignore")
    def observe(self, before: Floats, after: Floats) -> None:
        self._steps += 1
        if self._steps % _EVERY and self._steps.bit_count() > 1:
            return
        draws = np.random.default_rng(self._steps).random(len(self._widths))
        at = self._firsts + (draws * self._widths).astype(np.int64)
        squares = np.square(after[at] - before[at], dtype=float)
        means = np.bincount(self._tensors, squares, len(self._counts)) / self._counts
        self._squares += (self._steps - self._measured) * np.where(np.isfinite(means), means, 0)
        self._measured = self._steps

    def grids(self, bits: float) -> Floats:
        """By tensor. It is 0 if no update was seen, and any distance then goes exact."""
        steps = _TRUSTED * np.sqrt(self._squares / max(self._measured, 1))
        return np.asarray(steps * 2.0 ** (_BITS_OF_A_STEP - bits), np.float32)

    def state(self) -> tuple[bytes, int, int]:
        return self._squares.tobytes(), self._steps, self._measured

    def load(self, state: tuple[bytes, int, int]) -> None:
        squares, self._steps, self._measured = state
        self._squares = np.frombuffer(squares).copy()


@np.errstate(all="ignore")
def encode(
    own: Floats, agreed: Floats, starts: Ints, grids: Floats, shard: int, shards: int
) -> bytes:
    """What it leaves of each value is at most half of its grid."""
    compress = zstandard.ZstdCompressor(compression_params=_ZSTANDARD).compress
    chunks: list[_Chunk] = []
    for span, tensors, lengths in _chunks(starts, len(own), shard, shards):
        distance = own[span] - agreed[span]
        steps = np.rint(distance / np.repeat(grids[tensors], lengths))
        levels, off = steps.astype(np.int16), np.flatnonzero(~(np.abs(steps) < -float(_EXACT)))
        levels[off] = _EXACT * (distance[off] != 0)
        # With the sign in the lowest bit, a small level's high byte is 0.
        folded = (levels << 1 ^ levels >> 15).view(np.uint16)
        low, high = (compress(it.astype(np.uint8).data) for it in (folded, folded >> 8))
        exact = distance[off[levels[off] != 0]]
        chunks.append((grids[tensors].tobytes(), low, high, exact.tobytes()))
    return msgspec.msgpack.encode(chunks)


@np.errstate(all="ignore")
def land(
    payloads: Sequence[tuple[bytes | memoryview, float]],
    agreed: Floats,
    out: Floats,
    starts: Ints,
    shard: int,
    shards: int,
) -> None:
    """Gives `out` that shard of `agreed`, moved by each payload at its share, in this order."""
    decompressor, places = zstandard.ZstdDecompressor(), _chunks(starts, len(agreed), shard, shards)
    of_pods = [[(it, np.float32(share)) for it in _read(payload)] for payload, share in payloads]
    for (span, _, lengths), *chunks in zip(places, *of_pods, strict=True):
        # It is subtracted, as to add 0 would change the sign of a zero.
        back = np.zeros(span.stop - span.start, np.float32)
        for (grids, *planes, exact), share in chunks:
            low, high = (_expanded(it, len(back), decompressor) for it in planes)
            folded = high.astype(np.uint16) << 8 | low
            levels = (folded >> 1).view(np.int16) ^ -(folded & 1).view(np.int16)
            moves = levels * np.repeat(np.frombuffer(grids, np.float32) * share, lengths)
            if exact:
                moves[levels == _EXACT] = np.frombuffer(exact, np.float32) * share
            back -= moves
        np.subtract(agreed[span], back, out=out[span])


def _expanded(
    frame: bytes, size: int, decompressor: zstandard.ZstdDecompressor
) -> NDArray[np.uint8]:
    with suppress(zstandard.ZstdError):
        if zstandard.frame_content_size(frame) == size:
            return np.frombuffer(decompressor.decompress(frame), np.uint8)
    raise ValueError("a settling's levels are malformed")


def _chunks(
    starts: Ints, values: int, shard: int, shards: int
) -> Iterator[tuple[slice, slice, Ints]]:
    """Each one's values, its tensors, and how many values of each it has. Shards take turns."""
    for begin in range(shard * _CHUNK, values, shards * _CHUNK):
        end = min(begin + _CHUNK, values)
        first, stop = int(starts.searchsorted(begin, "right")) - 1, int(starts.searchsorted(end))
        edges = np.concatenate([[begin], starts[first + 1 : stop], [end]])
        yield slice(begin, end), slice(first, stop), edges[1:] - edges[:-1]
