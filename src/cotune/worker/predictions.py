"""The passes of a twinned step over whole gradients. Each reads them once, a piece at a time."""

import asyncio
from collections.abc import Callable, Mapping
from functools import reduce
from operator import xor
from typing import TypeVar

from xxhash import xxh3_64_intdigest

from cotune.codecs.kernels import add_up
from cotune.collective import cores
from cotune.core.gradients import Floats, Values

Found = TypeVar("Found")

# It begins the reason for a miss if no later step would have a twin either.
FOR_GOOD = "a worker can have no twin: "
# A piece stays in a core's own cache.
_PIECE = 1 << 16
# A pass over more would hold up the sockets.
_MOST_INLINE = 1 << 23


async def digest_of(gradient: Values) -> int:
    return reduce(xor, await _by_piece(len(gradient), lambda at: _hash(gradient[at], at)))


async def add_lane(
    rank: int, own: Values, predicted: Mapping[int, Values], lane: Floats
) -> dict[int, int]:
    """Adds them in the order of the ranks, and returns the digests of the predictions.

    A twin could write to its memory at any time. So what is hashed and added is one copy.
    """

    def add(at: slice) -> dict[int, int]:
        terms = {each: values[at].copy() for each, values in predicted.items()}
        hashes = {each: _hash(term, at) for each, term in terms.items()}
        terms[rank] = own[at]
        add_up([terms[each].data for each in sorted(terms)], lane[at])
        return hashes

    pieces = await _by_piece(len(own), add)
    return {each: reduce(xor, (it[each] for it in pieces)) for each in predicted}


def _hash(piece: Values, at: slice) -> int:
    return xxh3_64_intdigest(piece.data, at.start)


async def _by_piece(count: int, work: Callable[[slice], Found]) -> list[Found]:
    pieces = [slice(start, start + _PIECE) for start in range(0, count or 1, _PIECE)]
    if count <= _MOST_INLINE:
        return [*map(work, pieces)]
    return await asyncio.to_thread(cores.each, work, pieces)
