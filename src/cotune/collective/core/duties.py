"""What one worker does for each chunk of a gradient. It is planned once a generation."""

from collections.abc import Sequence
from typing import NamedTuple

from cotune.codecs.chunks import Chunk
from cotune.collective.core.plan import Plan
from cotune.core.labels import Kind, Label


class Duty(NamedTuple):
    chunk: Chunk
    # Names the chunk in labels and in the plan, and so chooses its tree.
    number: int
    owner: int
    # None for the owner.
    parent: int | None
    children: tuple[int, ...]
    # Its owner in each pod, and the one that adds up all payloads if there are more than two.
    owners: tuple[int, ...]
    merger: int
    # The worker of this pod that carries it over the spine.
    gateway: int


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
        duties.append(Duty(chunk, number, *tree, *_across(plan, rank, number, plan.owners(number))))
    return duties


def assign_own_shard(plan: Plan, rank: int, chunks: Sequence[Chunk]) -> list[Duty]:
    """For pods of equal size that have reduce-scattered by themselves: `chunks` are one shard's."""
    ranks = plan.pod(rank).ranks
    place = ranks.index(rank)
    owners = tuple(pod.ranks[place] for pod in plan.pods.values())
    numbers = range(place, len(chunks) * len(ranks), len(ranks))
    return [
        Duty(chunk, number, rank, None, (), *_across(plan, rank, number, owners))
        for chunk, number in zip(chunks, numbers, strict=True)
    ]


def departures(rank: int, duties: Sequence[Duty]) -> list[Label]:
    """What `rank` sends over the spine in a step of one trip, given all of its pod's duties."""
    return [
        Label(Kind.POD_SUM, duty.owner, target, duty.number)
        for duty in duties
        if duty.gateway == rank
        for target in duty.owners
        if target != duty.owner and (len(duty.owners) == 2 or duty.merger in (duty.owner, target))
    ]


def _across(
    plan: Plan, rank: int, number: int, owners: tuple[int, ...]
) -> tuple[tuple[int, ...], int, int]:
    turn, _ = plan.route(number)
    return owners, owners[turn % len(owners)], plan.gateway(rank, number)
