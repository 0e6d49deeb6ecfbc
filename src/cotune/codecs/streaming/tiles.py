"""Dense matrices cross as low-rank factors, a tile at a time. journal/streamed-factors.md says why.

A tile is some whole rows of a matrix. One shard's coder has it, but its blocks lie in all shards.
So a piece lists the tiles that factors can serve, and all of a pod's coders go by the lists that
have landed. No block holds both a tile's values and others: what both coders sent would overshoot,
by more at each step.
"""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import NamedTuple, TypeAlias

import numpy as np

from cotune.codecs.streaming.blocks import Ints, bytes_worth_more
from cotune.codecs.streaming.factors import BOOKS, GROUP, SURVEY_STEPS, Term
from cotune.codecs.streaming.kernels import tile_kernels
from cotune.codecs.streaming.layout import BLOCK, RUN, Shard
from cotune.codecs.streaming.payload import HEADER
from cotune.core.gradients import Floats, Shapes

# A larger tile needs fewer bits, but more passes.
TILE_VALUES, TILE_ROWS = 2**18, 64
LEAST_SIDE, LEAST_VALUES = 16, 2**12
# A tile is taken for a table if this share of its gradient is zero. Blocks serve those better.
MOST_IDLE = 3 / 4
# From so many bits a step on, blocks leave little enough, and take less time.
MOST_BITS = 2.0
# A step of one bit seeks at most so many groups of factors in a tile, and others by their root.
GROUPS_OF_A_BIT = 4.5
# A factor is lengthened by up to this share, about as much as its rounding takes from it.
STRETCH = 0.3
# A step must have so many for each level of a factor, or the factor might fit in no piece.
_LEAST_BITS_OF_A_LEVEL = 16
# The most that these take on the wire, beside the bytes that they hold.
_FACTOR_BYTES, _TILE_BYTES, _PIECE_BYTES = 3, 6, 12 + HEADER.size

# By tile.
Factors: TypeAlias = dict[int, list[bytes]]
# The energy that a byte of it removes, its tile, and a factor.
_Candidate: TypeAlias = tuple[float, int, bytes]


class Tile(NamedTuple):
    tensor: int
    # In the tensor, and in a flat gradient.
    span: slice
    flat: slice
    width: int

    @property
    def values(self) -> int:
        return int(self.span.stop - self.span.start)

    @property
    def rows(self) -> int:
        return self.values // self.width

    def within(self, shard: Shard) -> tuple[Floats, Floats, int]:
        return shard.own[self.tensor][self.span], shard.agreed[self.tensor][self.span], self.width

    def blocks(self, shard: Shard) -> slice:
        """Those of the shard's that hold its values."""

        def before(block: int) -> int:
            turns, rest = divmod(block, shard.shards * RUN)
            return turns * RUN + min(max(rest - shard.number * RUN, 0), RUN)

        start = int(shard.table[self.tensor, 0]) + self.span.start
        return slice(before(start // BLOCK), before(-(-(start + self.values) // BLOCK)))


@dataclass(slots=True)
class _Notes:
    """Of a tile."""

    books: Floats
    surveys: int = 0
    # Of its rows' steepness.
    root: float = 0.0
    fits: bool = False
    # Of its last candidates. If none was, or if it does not fit, it rests for some steps.
    taken: int = 0
    rest: int = 0


def deal(shapes: Shapes, shards: int) -> list[list[Tile]]:
    """Each tile goes to the shard that has the fewest values so far."""
    dealt: list[list[Tile]] = [[] for _ in range(shards)]
    loads, start = [0] * shards, 0
    for tensor, shape in enumerate(shapes):
        rows, width = math.prod(shape[:1]), math.prod(shape[1:])
        if min(rows, width) >= LEAST_SIDE and rows * width >= LEAST_VALUES:
            count = -(-rows // max(TILE_VALUES // width, TILE_ROWS))
            unit = math.lcm(width, BLOCK)
            cuts = {rows * n // count * width // unit * unit for n in range(count)}
            for a, b in pairwise([*sorted(cuts), rows * width]):
                shard = loads.index(min(loads))
                dealt[shard].append(Tile(tensor, slice(a, b), slice(start + a, start + b), width))
                loads[shard] += b - a
        start += rows * width
    return dealt


def land(
    tiles: Sequence[Tile], shard: Shard, pieces: Iterable[tuple[Factors, float, bool]]
) -> None:
    """Each piece's factors come with its pod's share, and whether that is this pod."""
    by_tile: dict[int, list[Term]] = {}
    for factors, share, is_own in pieces:
        for number, sent in factors.items():
            by_tile.setdefault(number, []).extend([(factor, share, is_own) for factor in sent])
    for number, terms in by_tile.items():
        tile_kernels.land(*tiles[number].within(shard), tuple(terms))


class Search:
    """For factors of one shard's tiles. A list of those is a bit for each."""

    def __init__(self, tiles: Sequence[Tile]) -> None:
        self.tiles, self._listed, self.listed_values = tiles, 0, 0
        # Only the worker that codes the shard keeps the rest up.
        self._notes = [_Notes(np.zeros((BOOKS, it.rows), np.float32)) for it in tiles]
        # The worthiest first, each with the bytes of the blocks that are worth more.
        self._candidates: list[tuple[_Candidate, int]] = []
        # The tiles that factors can serve.
        self.fitting = b""

    def follow(self, listed: bytes) -> list[tuple[Tile, bool]]:
        """Returns the tiles that have joined the list or left it, and whether each is now in it."""
        before, self._listed = self._listed, int.from_bytes(listed, "little")
        numbers = range(len(self.tiles) if (changed := before ^ self._listed) else 0)
        changes = [
            (self.tiles[n], bool(self._listed >> n & 1)) for n in numbers if changed >> n & 1
        ]
        self.listed_values += sum(it.values if joins else -it.values for it, joins in changes)
        return changes

    def run(
        self,
        shard: Shard,
        gradient: Floats | None,
        flying: Sequence[Factors],
        needs: Ints,
        bits: float,
        noise_share: float,
    ) -> None:
        """Finds a step's candidates, beside the blocks' `needs`."""
        self._candidates, self.fitting = [], b""
        if gradient is None or bits >= MOST_BITS or not self.tiles:
            return
        roots = [math.log(notes.root) for notes in self._notes if notes.root]
        weighing = math.exp(sum(roots) / max(len(roots), 1)), 1 + STRETCH * noise_share
        rank, room = max(round(GROUPS_OF_A_BIT * bits**0.5), 1) * GROUP, bits * shard.blocks * BLOCK
        candidates, fitting = list[_Candidate](), 0
        for number, (tile, notes) in enumerate(zip(self.tiles, self._notes, strict=True)):
            if _LEAST_BITS_OF_A_LEVEL * (tile.rows + tile.width) > room:
                continue
            notes.rest -= 1
            if notes.rest < 0:
                wanted = min(notes.taken // GROUP * GROUP + GROUP, rank) * (
                    self._listed >> number & 1
                )
                ahead = tuple([(it, 0.0, True) for sent in flying for it in sent.get(number, ())])
                survey = gradient[tile.flat], notes.books, notes.surveys % SURVEY_STEPS
                found, _, notes.root, idle = tile_kernels.search(
                    *tile.within(shard), ahead, *survey, wanted, *weighing
                )
                notes.surveys, notes.taken = notes.surveys + 1, 0
                is_table = idle > MOST_IDLE * min(notes.surveys / SURVEY_STEPS, 1)
                notes.fits = found is not None and not is_table
                notes.rest = bool(wanted) if notes.fits else SURVEY_STEPS
                if found and notes.fits:
                    candidates += [(gain, number, factor) for gain, factor in found]
            fitting |= notes.fits << number
        self.fitting = fitting.to_bytes(-(-len(self.tiles) // 8), "little") if fitting else b""
        if candidates:
            candidates.sort(reverse=True)
            worths = np.array([gain * weighing[0] for gain, _, _ in candidates])
            self._candidates = [*zip(candidates, bytes_worth_more(needs, worths), strict=True)]

    def take(self, size: int) -> tuple[Factors, int, int]:
        """The factors for a piece of so many bytes, and the bytes that they leave to blocks.

        It also gives the bytes of the blocks that are worth more than the least candidate.
        """
        earned = HEADER.size + (self._candidates[-1][1] if self._candidates else 0)
        factors: Factors = {}
        size -= (_PIECE_BYTES + len(self.fitting)) * bool(self.tiles)
        candidates, self._candidates = self._candidates, []
        for candidate, reserved in candidates:
            _, number, factor = candidate
            cost = len(factor) + _FACTOR_BYTES + _TILE_BYTES * (number not in factors)
            if cost + reserved > size:
                self._candidates.append((candidate, reserved))
                continue
            factors.setdefault(number, []).append(factor)
            notes, size = self._notes[number], size - cost
            notes.taken, notes.rest = notes.taken + 1, 0
        self._candidates = [(it, max(reserved - size, 0)) for it, reserved in self._candidates]
        return factors, size + HEADER.size * bool(self.tiles), earned
