"""Checks, on a resume at another size, that the samples which are done still open the order."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from copy import copy
from dataclasses import dataclass
from itertools import chain, cycle, islice
from typing import Any

from torch.utils.data import BatchSampler, DistributedSampler

from cotune.core.errors import InputError
from cotune.torch.data.bookmark import Layout, refuse_mid_epoch
from cotune.torch.data.order import Draws
from cotune.torch.data.stateful import StatefulParts
from cotune.torch.generators import Generators
from cotune.torch.source import RESPLIT


@dataclass(frozen=True)
class Split:
    """How a loader is shared among the workers."""

    is_indexed: bool
    is_sharded: bool
    splitter: DistributedSampler[Any] | None

    @property
    def is_scripts(self) -> bool:
        """The job cannot tell which samples each worker gets."""
        return self.is_sharded and not (self.splitter is not None and self.is_indexed)

    def refit(
        self, then: Layout, now: Layout, draws: Draws, apart: set[str], position: int
    ) -> "Refit | None":
        """Refuses to go on in mid-epoch unless the samples that are done can be told."""
        rebatched = then.batch_size != now.batch_size
        can_rebatch = self.is_indexed and then.batch_size and now.batch_size and not draws.is_lazy
        if rebatched and not can_rebatch:
            raise refuse_mid_epoch(f"its batch size was {then.batch_size}, not {now.batch_size}")
        is_resplit = self.is_sharded and then.workers != now.workers
        if self.is_scripts:
            if is_resplit:
                refusal = refuse_mid_epoch(f"split the data {then.workers} ways, not {now.workers}")
                raise InputError(
                    f'{refusal}, or pass data_order="any" to begin it anew. '
                    f"{RESPLIT}, to go on exactly"
                )
            if apart & draws.drawn_from:
                raise refuse_mid_epoch(f"lacks rank {now.rank}'s order (export on every rank)")
        elif is_resplit and not now.batch_size:
            raise refuse_mid_epoch(f"was batched for {then.workers} workers, not {now.workers}")
        # Another rank's digest says nothing of this one's part, and that rank checks its own.
        is_known = not self.is_sharded or then.same_place(now)
        refit = Refit(then, now, copy(draws), position, self.splitter if is_resplit else None)
        if rebatched or (self.is_sharded and then != now):
            draws.reads, draws.digest = 0, None
        return refit if is_resplit or (rebatched and is_known) else None


@dataclass(frozen=True)
class Refit:
    """`draws` is what the loader gave under `then`, before its digest was dropped."""

    then: Layout
    now: Layout
    draws: Draws
    position: int
    # Splits the order, if it is now to split it between another number of workers.
    splitter: DistributedSampler[Any] | None

    def batches(
        self, batching: BatchSampler, generators: Generators, parts: StatefulParts
    ) -> Iterator[list[Any]]:
        """Those of `batching`. It reads the sampler once, unless that is split anew."""
        size, reads = self.then.batch_size or 1, max(self.draws.reads - 1, 0)
        if self.splitter is None:
            head = earlier = list(islice(samples := iter(batching.sampler), reads * size))
        else:
            most = max(reads * size * self.then.workers, self.position) + self.now.workers
            # It reads a little further, to learn whether a split would drop any of those.
            spare, before = self.then.workers + self.now.workers, generators.capture()
            states = parts.capture()
            with _unsplit(self.splitter, batching.sampler):
                whole = list(islice(batching.sampler, most + spare))
            generators.restore(before)
            parts.restore(states)
            ends = self.splitter.drop_last if len(whole) < most + spare else None
            whole = whole[:most] if ends is None else whole
            earlier = whole if self.was_dealt else _part(whole, self.then, ends)
            expected = _part(whole, self.now, ends)
            head = list(islice(samples := iter(batching.sampler), len(expected)))
            if head != expected:
                raise self._refusal("its sampler does not split one order by turns")
        # The loader may have dropped a short batch at the end.
        cuts = (islice(BatchSampler(earlier, size, drops), reads) for drops in (False, True))
        if self.draws.digest is not None and self.draws.digest not in map(self.draws.fold, cuts):
            raise self._refusal("the order is another at this size")
        yield from BatchSampler(chain(head, samples), batching.batch_size, batching.drop_last)

    @property
    def was_dealt(self) -> bool:
        """Only then does an order have all generators to itself."""
        return self.draws.private >= {"python", "numpy", "torch"}

    def _refusal(self, why: str) -> InputError:
        then = self.then
        return refuse_mid_epoch(f"{why} (workers: {then.workers}, batch size: {then.batch_size})")


def _part(whole: list[Any], layout: Layout, drops: bool | None) -> list[Any]:
    """A rank's samples. `drops` is None if the order goes on."""
    length = len(whole)
    if drops is not None:
        length += -(length % layout.workers) if drops else -length % layout.workers
    padded: Iterable[Any] = cycle(whole)
    return list(islice(padded, layout.rank, length, layout.workers))


@contextmanager
def _unsplit(splitter: Any, sampler: object) -> Iterator[None]:
    """Afterwards both are as they were, even if they count their readings."""
    size = len(splitter.dataset)
    before = [(vars(each), dict(vars(each))) for each in (splitter, sampler)]
    vars(splitter).update(num_replicas=1, rank=0, num_samples=size, total_size=size)
    try:
        yield
    finally:
        for attributes, values in before:
            attributes.update(values)
