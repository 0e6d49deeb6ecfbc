"""Reads a loader's order by a deal."""

from collections.abc import Iterator
from copy import copy
from itertools import cycle, islice
from typing import Any

from torch.utils.data import BatchSampler, DistributedSampler

from cotune.torch.dealing import Deal, Rows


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


def strides(batching: Any, done: int, deal: Deal, rank: int) -> Iterator[list[Any]]:
    """This rank's batches of the whole order, after its first `done` samples."""
    own, size = batching.sampler, batching.batch_size
    whole = copy(own)
    whole.num_replicas, whole.rank, whole.num_samples = 1, 0, own.total_size
    end = own.num_samples // size * size * own.num_replicas if batching.drop_last else None
    for row, hand in hands(islice(whole, done, end), deal.rows, size):
        if batching.drop_last and len(hand) < size * len(row):  # Fewer, and still whole.
            batches = [hand[place * size : (place + 1) * size] for place in range(len(row))]
        else:
            batches = [hand[place :: len(row)] for place in range(len(row))]
        yield from filter(None, deal.take(rank, row, batches))
