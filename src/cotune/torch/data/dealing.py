"""Shares an epoch's order among workers that may each take another number of micro-batches.

A step's micro-batches are dealt in rows, each with a place for every rank. Whatever the quotas, the
steps done are a prefix of the order, so each sample comes once. A place that its rank cannot fill
goes to another of the same pod if it can, so a streaming pod keeps its samples through a fault.
"""

from collections.abc import Iterator, Sequence
from copy import copy
from itertools import cycle, islice
from typing import Any, TypeAlias

from torch.utils.data import BatchSampler, DistributedSampler

Rows: TypeAlias = tuple[tuple[int, ...], ...]


def rows_of(quotas: Sequence[int], workers: int, pods: Sequence[int] = ()) -> Rows:
    if len(set(quotas)) <= 1:
        return (tuple(range(workers)),)
    depth = -(-sum(quotas) // workers)
    by_pod = sorted(range(workers), key=pods.__getitem__ if pods else None)
    takers = {(row, rank): rank for rank in by_pod for row in range(min(quotas[rank], depth))}
    vacant = [(row, rank) for rank in by_pod for row in range(quotas[rank], depth)]
    spare = [rank for rank in by_pod for _ in range(depth, quotas[rank])]
    takers.update(zip(vacant, spare, strict=False))
    return tuple(
        tuple(takers[row, rank] for rank in range(workers) if (row, rank) in takers)
        for row in range(depth)
    )


def hands(order: Iterator[Any], rows: Rows, each: int = 1) -> Iterator[tuple[Any, list[Any]]]:
    """Each row, and the items that it takes."""
    for row in cycle(rows):
        if not (hand := list(islice(order, each * len(row)))):
            return
        yield row, hand


def is_strided(loader: Any, rank: int, workers: int) -> bool:
    """Whether the ranks' batches are known to be strides through one order."""
    batching = getattr(loader, "batch_sampler", None)
    sampler = batching.sampler if type(batching) is BatchSampler else None
    if not isinstance(sampler, DistributedSampler):
        return False
    is_stock = type(sampler).__iter__ is DistributedSampler.__iter__
    return is_stock and (sampler.rank, sampler.num_replicas) == (rank, workers)


def strides(batching: Any, done: int, rows: Rows, rank: int) -> Iterator[list[Any]]:
    """This rank's batches of the whole order, after its first `done` samples."""
    own, size = batching.sampler, batching.batch_size
    whole = copy(own)
    whole.num_replicas, whole.rank, whole.num_samples = 1, 0, own.total_size
    end = own.num_samples // size * size * own.num_replicas if batching.drop_last else None
    for row, hand in hands(islice(whole, done, end), rows, size):
        for place in (place for place, taker in enumerate(row) if taker == rank):
            if batching.drop_last and len(hand) < size * len(row):  # Fewer, and still whole.
                batch = hand[place * size : (place + 1) * size]
            else:
                batch = hand[place :: len(row)]
            if batch:
                yield batch
