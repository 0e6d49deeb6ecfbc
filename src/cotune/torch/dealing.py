"""Shares an epoch's order among workers that may each take another number of micro-batches.

A step's micro-batches are dealt in rows, each with a place for every rank. Whatever the quotas, the
steps done are a prefix of the order, so each sample comes once. A place that its rank cannot fill
goes to another of the same pod if it can, so a streaming pod keeps its samples through a fault.
So do the samples that a slow rank sheds from its micro-batch.
"""

from collections.abc import Iterator, Sequence
from itertools import chain, cycle, islice
from typing import Any, NamedTuple, TypeAlias

from cotune.worker.trainer import Assignment

Rows: TypeAlias = tuple[tuple[int, ...], ...]


class Resized(list[Any]):
    """The indices of a batch from a row whose samples were shared out anew."""


class Deal(NamedTuple):
    rows: Rows
    # By rank, the samples in a micro-batch; empty if all have the loader's number.
    sizes: tuple[int, ...] = ()
    pods: tuple[int, ...] = ()
    # In a mirrored step: the ranks whose batches this one takes, and the job's seed.
    lane: tuple[int, ...] | None = None
    seed: int = 0

    @classmethod
    def of(cls, assignment: Assignment, rank: int, workers: int, seed: int) -> "Deal":
        rows, sizes = rows_of(assignment.quotas, workers, assignment.pods), assignment.sizes
        if assignment.mirrors:
            return cls(rows, lane=assignment.places(rank), seed=seed)
        return cls(rows, sizes, assignment.pods if sizes else ())

    def takers(self, rank: int) -> tuple[int, ...]:
        return (rank,) if self.lane is None else self.lane

    def has_share(self, rank: int) -> bool:
        return any(it in row for row in self.rows for it in self.takers(rank))

    def turns(self, rank: int) -> Iterator[tuple[int, int]]:
        """For each batch that this rank takes: how many all have taken before, and whose it is."""
        takers = cycle(chain.from_iterable(self.rows) if self.has_share(rank) else ())
        return (it for it in enumerate(takers) if it[1] in self.takers(rank))

    def take(self, rank: int, row: Sequence[int], batches: Sequence[Any]) -> list[Any]:
        """This rank's batches of a row. An epoch's ragged end is left as it is."""
        sizes, takers = self.sizes, self.takers(rank)
        if not sizes or sum(map(len, batches)) != sum(sizes):
            return [batch for taker, batch in zip(row, batches, strict=False) if taker in takers]
        by_pod = _by_pod(len(sizes), self.pods)
        shed = chain.from_iterable(batches[each][sizes[each] :] for each in by_pod)
        *earlier, own = (
            max(0, sizes[each] - len(batches[each])) for each in by_pod[: by_pod.index(rank) + 1]
        )
        taken = islice(shed, sum(earlier), sum(earlier) + own)
        return [Resized([*batches[rank][: sizes[rank]], *taken])]


def _by_pod(workers: int, pods: Sequence[int]) -> list[int]:
    return sorted(range(workers), key=pods.__getitem__ if pods else None)


def rows_of(quotas: Sequence[int], workers: int, pods: Sequence[int] = ()) -> Rows:
    if len(set(quotas)) <= 1:
        return (tuple(range(workers)),)
    depth = -(-sum(quotas) // workers)
    by_pod = _by_pod(workers, pods)
    takers = {(row, rank): rank for rank in by_pod for row in range(min(quotas[rank], depth))}
    vacant = [(row, rank) for rank in by_pod for row in range(quotas[rank], depth)]
    spare = [rank for rank in by_pod for _ in range(depth, quotas[rank])]
    takers.update(zip(vacant, spare, strict=False))
    return tuple(
        tuple(takers[row, rank] for rank in range(workers) if (row, rank) in takers)
        for row in range(depth)
    )
