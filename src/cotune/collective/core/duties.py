"""What one worker does for each chunk of a gradient."""

from collections.abc import Sequence
from typing import NamedTuple

from cotune.codecs.chunks import Chunk
from cotune.collective.core.plan import Plan


class Duty(NamedTuple):
    chunk: Chunk
    # Names the chunk in labels and in the plan, and so chooses its tree.
    number: int
    owner: int
    # None for the owner.
    parent: int | None
    children: tuple[int, ...]


def assign(plan: Plan, rank: int, chunks: Sequence[Chunk]) -> list[Duty]:
    """Chunks differ in size, so each takes the next number of the lane with the fewest values."""
    pod = plan.pod(rank)
    lanes = min(each.lanes for each in plan.pods.values())
    values, numbers = [0] * lanes, list(range(lanes))
    duties = []
    for chunk in chunks:
        lane = values.index(min(values))
        number = numbers[lane]
        values[lane] += chunk.stop - chunk.start
        numbers[lane] += lanes
        tree = pod.owner(number), pod.parent(rank, number), pod.children(rank, number)
        duties.append(Duty(chunk, number, *tree))
    return duties
