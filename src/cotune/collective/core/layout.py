"""How a model's values are cut into tiles, and which worker holds each."""

from bisect import bisect_right
from collections.abc import Iterator
from functools import lru_cache
from itertools import accumulate
from math import prod
from typing import NamedTuple

from cotune.codecs.chunks import Chunk, split
from cotune.collective.core.duties import assign
from cotune.collective.core.plan import Plan
from cotune.core.gradients import Shapes


class Slice(NamedTuple):
    """The values `[start, stop)` of one flattened tensor."""

    tensor: int
    start: int
    stop: int


class ShardLayout:
    """The tiles depend only on the shapes: not on the codec, nor on which workers take part.

    Each machine deals all tiles among its workers, and those of one worker are its *shard*. So
    state that is kept by shard is spread within a machine, and repeated on the pod's others.
    """

    def __init__(self, shapes: Shapes) -> None:
        self.shapes = shapes
        # Where each tensor starts in the flat gradient, and then where that ends.
        self.offsets = tuple(accumulate(map(prod, shapes), initial=0))
        self.size = self.offsets[-1]
        self.tiles = split(shapes)

    def shard(self, plan: Plan, rank: int) -> tuple[Chunk, ...]:
        """The tiles that `rank` holds for its machine."""
        pod, duties = plan.pod(rank), assign(plan, rank, self.tiles)
        return tuple(duty.chunk for duty in duties if pod.holder(rank, duty.number) == rank)

    def owned(self, plan: Plan, rank: int) -> tuple[Chunk, ...]:
        """The part of its shard that `rank` codes for its whole pod."""
        return tuple(duty.chunk for duty in assign(plan, rank, self.tiles) if duty.owner == rank)

    def slices(self, tile: Chunk) -> Iterator[Slice]:
        for tensor in range(bisect_right(self.offsets, tile.start) - 1, tile.tensors):
            start, stop = self.offsets[tensor : tensor + 2]
            if start < stop:
                yield Slice(tensor, max(tile.start - start, 0), min(tile.stop, stop) - start)


@lru_cache(4)
def layout_of(shapes: Shapes) -> ShardLayout:
    return ShardLayout(shapes)
