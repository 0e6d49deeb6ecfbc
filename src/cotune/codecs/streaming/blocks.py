"""The passes over a shard in plain numpy: their definition, and the fallback for `_blocks`.

An entry codes what is left of a block's distance: random signs and a Hadamard transform make it
about Gaussian, and then its signs and the scale of least error are kept. That leaves 1 - 2/pi of
its energy, for a further pass or a later step. Values where own and agreed are equal are masked.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cotune.codecs.codec import Bytes
from cotune.codecs.streaming.layout import BLOCK, RUN, Shard
from cotune.codecs.streaming.payload import (
    ENTRY_BYTES,
    MASKED,
    NOT_FINITE,
    SCALE_UNIT,
    SIGN_BYTES,
    Entries,
)
from cotune.codecs.streaming.payload import pack as pack
from cotune.codecs.streaming.payload import unpack as unpack
from cotune.core.gradients import Floats

Ints = NDArray[np.int32]

STEEPNESS_GAIN, GROWTH_GAIN = np.float32(0.02), np.float32(0.5)
LEAST_MEAN = np.float32(1e-30)
# A float's bits are about its logarithm, and a level of need is 1/32 of an octave of them.
OCTAVE, LEVEL = 1 << 23, 1 << 18
LEVELS = 3 * 128 * OCTAVE // LEVEL
# What a pass takes from a block's need.
PASS_LEVELS = 47
# Weights still decay where there is no gradient, so no block counts as much flatter than is usual.
FLATTEST = 10 * OCTAVE
# A block that is flat at the own weights need not be so at agreed ones that are far off, as the row
# of a class that never occurs is not. It counts as usual beyond this share of their energy.
FAR_SHARE = np.float32(1 / 4)
# From here on a block's energy may overflow, so it counts as not finite.
LARGEST_SCALE = 2.0**53
# Aiming ahead lengthens a distance by at most this factor. At 2, what it leaves would not shrink.
LONGEST_AIM = np.float32(1.6)
# A block whose squared gradient is this far from its mean, as a table's rows are, moves in fits
# that no books foresee. It is then surveyed at each of so many steps.
FITFUL, WATCHED_STEPS = np.float32(16), 8
# The rows of a coder's books, which have a column for each block:
#   its energy, less what is in flight, as last seen and then carried forward
#   its energy at the last survey, less what has been sent since
#   the energy that a step adds
#   its mean squared gradient
#   the steps since it was last sent; and since it was last surveyed
#   the steps for which it is still to be watched; or -1, while factors serve in its place
#   whether it was far off at the last survey
ENERGY, SURVEYED, GROWTH, STEEPNESS, AGE, UNSEEN, WATCHED, FAR, BOOKS = range(9)


class Term(NamedTuple):
    """How much of some entries is added to each side. Distances take only `to_own`."""

    entries: Entries
    to_own: float
    to_agreed: float = 0.0


@np.errstate(all="ignore")
def measure(
    shard: Shard,
    ahead: list[Term],
    gradient: Floats | None,
    turn: tuple[int, int],
    books: Floats,
    mask_bytes: Bytes,
    needs: Ints,
    /,
) -> float:
    """Fills `needs`, and returns the largest finite energy of a block.

    It surveys the blocks in the range `turn`, and those that are watched. A `gradient` moves the
    books on by a step. A need is the level of a block's energy times the root of its steepness, or
    0 with no energy.
    """
    seen = books[WATCHED] > 0
    seen[slice(*turn)] = books[WATCHED, slice(*turn)] >= 0
    distance, zeros = _distance(shard, ahead)
    energies = _add_up(np.square(distance))
    if gradient is not None:
        books[ENERGY] += books[GROWTH]
        books[[AGE, UNSEEN]] += 1
        _, before, growth, steepness, _, steps, watched, _ = books
        squares = _add_up(np.square(_gather(shard, np.split(gradient, shard.table[1:, 2]))))
        is_steady = (squares < FITFUL * steepness) & (steepness < FITFUL * squares)
        np.copyto(
            watched, np.where(is_steady, np.maximum(watched - 1, 0), WATCHED_STEPS), where=seen
        )
        grown = np.maximum((energies - before) / steps, 0)
        for mean, gain, now in (
            (steepness, STEEPNESS_GAIN * steps, squares),
            (growth, GROWTH_GAIN, grown),
        ):
            moved = mean + gain * (now - mean)
            np.copyto(mean, moved * (moved >= LEAST_MEAN), where=seen & np.isfinite(moved))
    books[ENERGY, seen] = books[SURVEYED, seen] = energies[seen]
    books[UNSEEN, seen] = 0
    sizes = _add_up(np.square(_gather(shard, shard.agreed)))
    books[FAR, seen] = (energies > FAR_SHARE * sizes)[seen]
    mask_bytes[seen] = ((2 + np.count_nonzero(_changes(zeros), axis=1)) * zeros.any(axis=1))[seen]

    energies, steep = books[ENERGY], books[STEEPNESS].view(np.int32).astype(np.int64)
    usual = steep.sum() // max(np.count_nonzero(steep), 1)
    least = usual - FLATTEST * (books[FAR] == 0)
    levels = (energies.view(np.int32) + np.maximum(steep, least) // 2) // LEVEL + 1
    needs[:] = np.where(np.isfinite(energies), levels * (energies > 0), LEVELS - 1)
    return float(energies.max(initial=0, where=np.isfinite(energies)))


def bytes_worth_more(needs: Ints, worths: NDArray[np.float64]) -> list[int]:
    """A worth is the energy that a byte removes, times the root of a value's steepness."""
    products = worths * (ENTRY_BYTES * np.pi / 2 * BLOCK**0.5)
    levels, live = (np.log2(products) + 1.5 * 127) * (OCTAVE // LEVEL), needs[needs > 0]
    passes = np.sort(np.concatenate([live, live - PASS_LEVELS]))
    return [ENTRY_BYTES * (len(passes) - it) for it in passes.searchsorted(levels).tolist()]


def choose(
    needs: Ints, mask_bytes: Bytes, room: int, entry_bits: int, most_passes: int, out: Ints, /
) -> int:
    """Lists the blocks of the neediest passes that fit in `room` bits, and lowers their needs."""
    levels = needs[:, None] - PASS_LEVELS * np.arange(most_passes)
    blocks = np.nonzero(levels > 0)[0]
    blocks = blocks[np.argsort(-levels[levels > 0], kind="stable")]
    blocks = blocks[np.cumsum(entry_bits + 8 * mask_bytes[blocks].astype(np.int64)) <= room]
    out[: len(blocks)] = np.sort(blocks)
    needs[:] = np.maximum(needs - PASS_LEVELS * np.bincount(blocks, minlength=len(needs)), 0)
    return len(blocks)


@np.errstate(all="ignore")
def encode(shard: Shard, ahead: list[Term], aim: float, books: Floats, entries: Entries, /) -> int:
    """Fills in the scales, signs and changes of `entries`. Returns how many are masked.

    A block's distance has built up over its age, so it is taken to go on so for `aim` more steps.
    """
    distance, zeros = _distance(shard, ahead)
    chosen, flips = np.unique(entries.positions), _flips(entries)
    before, taken = _add_up(np.square(distance)), np.zeros(shard.blocks, np.float32)
    longer = np.minimum(1 + np.float32(aim) / np.maximum(books[AGE], 1), LONGEST_AIM)
    distance *= longer[:, None]
    for at in _passes(entries):
        blocks = entries.positions[at]
        turned = _hadamard(distance[blocks] * flips[at])
        entries.signs.reshape(-1, SIGN_BYTES)[at] = _packed(turned < 0)
        shape, sizes = _shape(turned < 0, flips[at], zeros[blocks]), _add_up(np.abs(turned))
        scale = sizes / np.maximum(_add_up(np.square(shape)), 1)
        code = (scale.view(np.int32) + SCALE_UNIT // 2) // SCALE_UNIT - entries.floor
        code = np.where(scale < LARGEST_SCALE, code.clip(0, NOT_FINITE - 1), NOT_FINITE)
        entries.scales[at] = code + MASKED * zeros[blocks].any(axis=1)
        distance[blocks] -= _scaled(shape, code, entries.floor, zeros[blocks])
        taken[blocks] += sizes * scale
    taken = (taken * (2 / longer - 1))[chosen]
    books[ENERGY, chosen] = np.fmax(before[chosen] - taken, 0)
    books[SURVEYED, chosen] -= taken
    books[AGE, chosen] = 0
    changes = _changes(zeros[entries.positions[entries.scales >= MASKED]])
    entries.changes[: changes.size] = changes.ravel()
    return len(changes)


@np.errstate(all="ignore")
def land(shard: Shard, terms: list[Term], /) -> None:
    """Each side adds the terms up in order, and then adds their sum where it is not zero."""
    to_own, to_agreed = np.zeros((2, shard.blocks, BLOCK), np.float32)
    for term in terms:
        for blocks, values in _decoded(term.entries):
            to_own[blocks] += np.float32(term.to_own) * values
            to_agreed[blocks] += np.float32(term.to_agreed) * values
    for tensors, moves in (shard.own, to_own), (shard.agreed, to_agreed):
        whole = _whole(shard)
        whole[_numbers(shard)] = moves
        for tensor, (start, stop) in zip(tensors, shard.table[:, :2], strict=True):
            move = whole.ravel()[start:stop]
            np.add(tensor, move, out=tensor, where=move != 0)


def _whole(shard: Shard) -> Floats:
    return np.zeros((-(-shard.table[:, 1].max(initial=0) // BLOCK), BLOCK), np.float32)


def _numbers(shard: Shard) -> NDArray[np.int64]:
    """Of the shard's blocks, in the whole model."""
    runs, places = np.divmod(np.arange(shard.blocks), RUN)
    return np.asarray((runs * shard.shards + shard.number) * RUN + places)


def _gather(shard: Shard, tensors: Sequence[Floats]) -> Floats:
    whole = _whole(shard)
    for tensor, (start, stop) in zip(tensors, shard.table[:, :2], strict=False):
        whole.ravel()[start:stop] = tensor
    return whole[_numbers(shard)]


def _distance(shard: Shard, ahead: list[Term]) -> tuple[Floats, NDArray[np.bool_]]:
    distance = _gather(shard, shard.own) - _gather(shard, shard.agreed)
    zeros = distance == 0
    _add_terms(distance, ahead)[zeros] = 0
    return distance, zeros


def _add_terms(total: Floats, terms: list[Term]) -> Floats:
    for term in terms:
        for blocks, values in _decoded(term.entries):
            total[blocks] += np.float32(term.to_own) * values
    return total


def _decoded(entries: Entries) -> Iterator[tuple[Ints, Floats]]:
    zeros = np.zeros((len(entries.positions), BLOCK), bool)
    zeros[entries.scales >= MASKED] = np.logical_xor.accumulate(_unpacked(entries.changes), axis=1)
    shape = _shape(_unpacked(entries.signs), _flips(entries), zeros)
    values = _scaled(shape, entries.scales.astype(np.int32) % MASKED, entries.floor, zeros)
    for at in _passes(entries):
        yield entries.positions[at], values[at]


def _passes(entries: Entries) -> Iterator[NDArray[np.intp]]:
    """The entries that are their block's first, then those that are its second, and so on."""
    earlier = np.arange(len(entries.positions)) - entries.positions.searchsorted(entries.positions)
    return (np.flatnonzero(earlier == each) for each in range(earlier.max(initial=-1) + 1))


def _shape(negative: NDArray[np.bool_], flips: Floats, zeros: NDArray[np.bool_]) -> Floats:
    """Whole numbers, so the order of these sums does not matter."""
    return np.where(zeros, 0, _hadamard(1 - 2 * negative.astype(np.float32)) * flips)


def _scaled(shape: Floats, codes: Ints, floor: int, zeros: NDArray[np.bool_]) -> Floats:
    scales = ((codes + floor) * SCALE_UNIT * (codes > 0)).astype(np.int32).view(np.float32)
    return np.where(zeros, 0, shape * np.where(codes == NOT_FINITE, np.nan, scales)[:, None])


def _flips(entries: Entries) -> Floats:
    """A sign for each value, from the bits of SplitMix64."""
    words = np.arange(2 * len(entries.positions), dtype=np.uint64) + (entries.seed << 32)
    return 1 - 2 * _unpacked(mixed(words).view(np.uint8)).astype(np.float32)


def mixed(words: NDArray[np.uint64]) -> NDArray[np.uint64]:
    words = (words + 1) * 0x9E3779B97F4A7C15
    words = (words ^ words >> 30) * 0xBF58476D1CE4E5B9
    words = (words ^ words >> 27) * 0x94D049BB133111EB
    return np.asarray(words ^ words >> 31, np.uint64)


def _changes(zeros: NDArray[np.bool_]) -> Bytes:
    return _packed(np.diff(zeros, axis=1, prepend=False))


def _packed(bits: NDArray[np.bool_]) -> Bytes:
    return np.packbits(bits, axis=1, bitorder="little")


def _unpacked(packed: Bytes) -> NDArray[np.bool_]:
    return np.unpackbits(packed, bitorder="little").view(bool).reshape(-1, BLOCK)


def _hadamard(blocks: Floats) -> Floats:
    for stage in range(BLOCK.bit_length() - 1):
        pairs = blocks.reshape(-1, 2, 1 << stage)
        blocks = np.stack([pairs[:, 0] + pairs[:, 1], pairs[:, 0] - pairs[:, 1]], axis=1)
    return blocks.reshape(-1, BLOCK)


def _add_up(blocks: Floats) -> Floats:
    """Each block's sum, in an order that is the same on every processor."""
    while half := blocks.shape[1] // 2:
        blocks = blocks[:, :half] + blocks[:, half:]
    return blocks[:, 0]
