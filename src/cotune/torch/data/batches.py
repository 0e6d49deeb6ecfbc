"""The script's loader, read as its own loop would read it, and made resumable."""

import math
import sys
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence, Sized
from copy import deepcopy
from itertools import chain, cycle, islice
from typing import Any, Generic, TypeVar, cast

from torch.utils.data import (
    BatchSampler,
    DataLoader,
    DistributedSampler,
    IterableDataset,
    RandomSampler,
    SequentialSampler,
)

from cotune.core.errors import InputError
from cotune.torch import contents
from cotune.torch.data import dealing
from cotune.torch.data.attributes import Attributes, Changes
from cotune.torch.data.bookmark import Bookmark, Layout, format_1_draws, refuse_mid_epoch
from cotune.torch.data.generators import Generators, States, mix, parts_of
from cotune.torch.data.loading import Loading, Processes
from cotune.torch.data.order import SAMPLED_INDICES, Draws, Order
from cotune.torch.data.places import Places
from cotune.torch.data.sameness import digest_dataset

Batch = TypeVar("Batch")

OF_SAMPLERS = "loader.generator", "loader.sampler", "loader.batch_sampler"


class Batches(Generic[Batch]):
    """This worker's micro-batches.

    A position is how much of the epoch's order is done, by all workers together: in samples, or in
    batches if the loader has no batch size. `others` may hold more generators to save.
    """

    def __init__(
        self,
        loader: Iterable[Batch],
        rank: int,
        workers: int,
        seed: int | None,
        sharded: bool | None,
        others: Iterable[object] = (),
    ) -> None:
        if isinstance(loader, Iterator):
            raise InputError("the loader can be read only once; pass a DataLoader or a list")
        self._loader = cast(Any, loader)
        self._rank, self._workers, self._seed = rank, workers, seed
        stock = isinstance(loader, DataLoader) and type(loader).__iter__ is DataLoader.__iter__
        self._indexed = stock and not isinstance(self._loader.dataset, IterableDataset)
        copied = self._indexed or (stock and self._loader.persistent_workers)
        self._loading = Loading(self._loader) if copied else None
        self._layout = Layout(rank, workers, _batch_size(loader))

        parts = parts_of(loader, "loader")
        for number, other in enumerate(others):
            parts |= parts_of(other, f"other {number}", depth=1)
        self._generators = Generators(parts)
        if seed is not None:
            self._generators.restore(Generators({}).from_seed(seed % 2**32))
        self._origins = {name: mix(state) for name, state in self._generators.capture().items()}

        dataset = self._loader.dataset if self._indexed else None
        self._attributes = Attributes([p for p in _epoch_parts(loader) if p is not dataset])
        self._at_opening: Changes = {}

        samplers = (part for path, part in parts.items() if path.startswith(OF_SAMPLERS))
        self._interleaved = any(isinstance(part, DistributedSampler) for part in samplers)
        self._sharded = self._interleaved or not self._indexed if sharded is None else sharded
        self._dealt = not self._sharded and workers > 1
        self._guessed = sharded is None
        strided = self._indexed and dealing.is_strided(loader, rank, workers)
        # Any worker can load any batch.
        self.elastic = self._dealt or strided or workers == 1
        self._even = self._dealing = dealing.Deal(dealing.rows_of((), workers))
        # The batch size, if any worker can also load any part of a batch; else 0.
        by_sample = self.elastic and self._indexed and sys.platform == "linux"
        self.resizable = (self._layout.batch_size or 0) if by_sample else 0
        # If set, `state_dict` gives the state before the step under way, until `step_done`.
        self.keeps_marks = False
        self._mark: Callable[[], bytes | None] | None = None
        # Equal on all workers if they hold the same data, which dealing it out assumes.
        self.fingerprint = 0
        # If set, so must the first batches of a dealt stream be, however they were augmented.
        self.compares_streams = False
        self._data_digest: int | None = None

        self._epoch: int | None = None
        self._draws: Draws | None = None
        self._next_opening: States = {}
        # What a checkpoint gave. It waits for the first step, as the script may draw until then.
        self._loaded: Mapping[str, Any] | None = None
        self._mine: Iterator[Any] = iter(())
        # Batches, or their indices: those read but not yet taken, and those not yet being loaded.
        self._ahead: deque[Any] = deque()
        self._unfed: deque[Any] = deque()
        self._batches: Iterator[Batch] = iter(())

    @property
    def per_epoch(self) -> int | None:
        """The micro-batches that a worker takes in an epoch, if the loader tells."""
        try:
            batches = len(self._loader)
        except (TypeError, NotImplementedError):
            return None
        return -(-batches // self._workers) if self._dealt else batches

    @property
    def more(self) -> bool:
        return bool(self._ahead) or self._read()

    def take(self) -> tuple[Batch, int]:
        """The next micro-batch, and how many samples it holds. Call it only if there is `more`."""
        item = self._ahead.popleft()
        batch = next(self._batches) if self._indexed else item
        if self._indexed and self._loader.batch_sampler is not None and isinstance(item, Sized):
            return batch, len(item)
        return batch, contents.rows(batch) or 1

    @property
    def next_share(self) -> float:
        """The next micro-batch's size over the loader's, if it was resized; else 1."""
        item = self._ahead[0]
        return len(item) / self.resizable if isinstance(item, dealing.Resized) else 1.0

    def whole_and_parts(self, whole: int, part: int) -> list[Batch]:
        """Some of the next samples as one batch, and as two. Call it in a copy of the process."""
        dataset, indices = self._loader.dataset, list(islice(cycle(self._ahead[0]), whole))
        fetch = getattr(dataset, "__getitems__", None)
        samples = fetch(indices) if fetch else [dataset[index] for index in indices]
        cuts = samples, samples[:part], samples[part:]
        return [self._loader.collate_fn(deepcopy(each)) for each in cuts]

    def span(self, accumulation: float) -> int:
        """How far a step moves the position."""
        return round(accumulation * self._workers) * (self._layout.batch_size or 1)

    def assign(
        self, quotas: Sequence[int], pods: tuple[int, ...] = (), sizes: tuple[int, ...] = ()
    ) -> None:
        """By rank, micro-batches a step or their sizes; empty if alike. Call it before `seek`."""
        rows = dealing.rows_of(quotas, self._workers, pods)
        deal = dealing.Deal(rows, sizes, pods if sizes else ())
        if deal != self._dealing and self._epoch is not None:
            self.rewind()
        self._dealing = deal

    def places(self, position: int, micro_batches: int) -> Places:
        """Of the step that begins there."""
        return Places(self._dealing.rows, position, self._layout.batch_size or 1, micro_batches)

    def rewind(self) -> None:
        """The next `seek` opens the loader again, as it was before the step under way."""
        self._loaded = self.state_dict()

    def step_done(self) -> None:
        self._mark = None

    @property
    def order_drawn(self) -> object:
        """Changes whenever the epoch's order has drawn something that a replay would need."""
        return self._epoch, self._draws and len(self._draws.jumps)

    def seek(self, epoch: int, position: int) -> int:
        """Call it before each step. Returns the position, which format 1 kept in batches."""
        if self._loaded is not None:
            saved = self._loaded["bookmark"]
            self._mark = (lambda: saved) if self.keeps_marks and saved else None
            position = self._take_up(saved, epoch, position)
        if self.keeps_marks and self._mark is None:
            self._mark = self.bookmark().freeze()
        if epoch != self._epoch:
            self._open(epoch, position)
        return position

    def close(self) -> None:
        """Ends the loader's processes. Each would stall the garbage collector for seconds."""
        self._mine = self._batches = iter(())
        if self._loading:
            self._loading.restart(self._loading.processes)

    def offer(self) -> States:
        """Dealt batches need one order, though the ranks' generators may differ."""
        if not self._dealt:
            return {}
        if self._loaded is None or self._loaded["bookmark"] is None:
            return self._generators.capture()
        saved = Bookmark.unpack(self._loaded["bookmark"])
        return saved.next_opening or saved.generators

    def adopt(self, opening: States) -> None:
        self._next_opening = opening

    def state_dict(self) -> Mapping[str, Any]:
        if self._loaded is not None:
            return self._loaded
        return {"bookmark": (self._mark or self.bookmark().freeze())()}

    def bookmark(self) -> Bookmark:
        return Bookmark(
            self._layout,
            self._origins,
            self._generators.capture(),
            self._draws,
            self._next_opening,
            self._loading.processes if self._loading else Processes(),
            self._attributes.changes(),
            self._at_opening,
        )

    def load_state_dict(self, state: Mapping[str, Any] | None, /) -> None:
        self._loaded = state or {"bookmark": None}

    def _take_up(self, saved: bytes | None, epoch: int, position: int) -> int:
        has_run = self._epoch is not None
        self._loaded = self._epoch = self._data_digest = None
        if saved is None:
            return self._take_up_format_1(epoch, position)
        mark = Bookmark.unpack(saved)
        apart = set()
        attributes = mark.attributes_at_opening if position else mark.attributes
        if mark.layout.rank != self._rank:
            apart = mark.lend(self._generators, self._origins, self._rank)
        if self._sharded and not mark.layout.same_place(
            self._layout
        ):  # Its lists name its own part.
            attributes = {key: value for key, value in attributes.items() if isinstance(value, int)}
        self._attributes.restore(attributes, undo_others=has_run)
        if position:
            assert mark.draws
            self._fit(mark.layout, mark.draws, apart)
        self._origins, self._draws = mark.origins, mark.draws
        self._generators.restore(mark.generators)
        if self._loading:
            self._loading.restart(mark.processes)
        return position

    def _take_up_format_1(self, epoch: int, position: int) -> int:
        reader = None if self._indexed else self._rank * self._sharded
        self._draws = format_1_draws(self._generators, self._seed or 0, epoch, reader)
        if epoch or position:  # Or else the job would draw its first numbers again.
            label = mix(epoch, position)
            self._generators.restore(self._generators.branches(self._generators.capture(), label))
            self._next_opening = self._generators.branches(self._next_opening, label)
        if self._loading:
            self._loading.restart(Processes())
        return position * (self._layout.batch_size or 1)

    def _fit(self, then: Layout, draws: Draws, apart: set[str]) -> None:
        """Refuses to go on in mid-epoch unless the samples that are done can be told."""
        now = self._layout
        rebatched = then.batch_size != now.batch_size
        can_rebatch = self._indexed and then.batch_size and now.batch_size and not draws.is_lazy
        if rebatched and not can_rebatch:
            raise refuse_mid_epoch(f"its batch size was {then.batch_size}, not {now.batch_size}")
        if self._sharded and not (self._interleaved and self._indexed):
            if then.workers != now.workers:
                raise refuse_mid_epoch(f"split the data {then.workers} ways, not {now.workers}")
            if apart & draws.drawn_from:
                raise refuse_mid_epoch(f"lacks rank {now.rank}'s order (export on every rank)")
        elif self._sharded and then.workers != now.workers and not now.batch_size:
            raise refuse_mid_epoch(f"was batched for {then.workers} workers, not {now.workers}")
        if rebatched or (self._sharded and then != now):
            draws.reads, draws.digest = 0, None

    def _open(self, epoch: int, position: int) -> None:
        self._epoch, self._batches = epoch, iter(())
        self._ahead.clear()
        self._unfed.clear()
        before, self._at_opening = self._generators.capture(), self._attributes.changes()
        for part in _epoch_parts(self._loader):
            if hasattr(part, "set_epoch"):
                part.set_epoch(epoch)
        if position:
            self._generators.restore(before)
        else:
            opening = self._generators.capture()
            if self._dealt:  # What set_epoch has seeded stays so.
                unseeded = {name for name in before if opening[name] == before[name]}
                # No rank offers any if an epoch is cut short, or its last step has no batch.
                last = self._draws.opening if self._draws else {}
                shared = self._next_opening or self._generators.branches(last, epoch)
                opening |= {name: state for name, state in shared.items() if name in unseeded}
            self._draws = Draws(opening, sampled=SAMPLED_INDICES)
        assert self._draws
        if self._dealt:
            self._draws.private = set(before)
        order = self._order(self._draws, epoch, resumed=position > 0)
        done = -((self._rank - position) // self._workers) if self._sharded else position
        self._mine = self._skip(order, done)
        order.replaying = False
        if self._dealt:
            self._mine = self._deal(self._mine)
        elif self._dealing != self._even or self._is_out_of_step(position):
            batching = self._loader.batch_sampler
            self._mine = dealing.strides(batching, position, self._dealing, self._rank)
        if not any(self._rank in row for row in self._dealing.rows):
            self._mine = iter(())
        if self._indexed and self._loading:
            self._batches = self._loading.indexed(self._feed())
        else:
            self._read()

    def _order(self, draws: Draws, epoch: int, resumed: bool) -> Order:
        """Draws from the generators just as `iter(loader)` does."""
        loader, loading = self._loader, self._loading

        def start() -> Iterator[Any]:
            if loading is None:
                return iter(cast(Iterable[Any], loader))
            sampler = loader.sampler if loader.batch_sampler is None else loader.batch_sampler
            indices: Iterator[Any] = iter(sampler)
            seeding = loading.draw_seed() if loading.draws_seed(epoch) else None
            if not resumed:
                loading.begin_epoch(seeding)
            if not self._indexed:
                return loading.stream()
            return iter(sampler) if seeding and loader.num_workers else indices

        before = loading.seeder.get_state() if loading else None
        # Hashing all of a stream would cost too much, and another order shows at once.
        checked = math.inf if self._indexed else 0 if isinstance(loader, Sequence) else 1
        stock = self._indexed and _has_stock_samplers(loader)
        order = Order(
            self._generators, draws, start, checked=checked, replaying=resumed, stock=stock
        )
        if self._indexed and loading and loading.draws_seed(epoch) and not resumed:
            assert before is not None
            if before.equal(loading.seeder.get_state()):  # The order had another rank's generator.
                loading.begin_epoch(loading.draw_seed())
        return order

    def _skip(self, order: Order, done: int) -> Iterator[Any]:
        size = self._layout.batch_size or 1
        order.skip(done // size)
        if not done % size:
            return order
        rest = chain(next(order, [])[done % size :], chain.from_iterable(order))
        return iter(BatchSampler(rest, size, self._loader.batch_sampler.drop_last))

    def _deal(self, order: Iterator[Any]) -> Iterator[Any]:
        deal = self._dealing
        hands = dealing.hands(order, deal.rows)
        row, first = next(hands, ((), []))
        if self._indexed:
            if self._guessed and self._data_digest is None:
                self._data_digest = digest_dataset(self._loader, first, self._generators)
            # A sampler's own generator, if the script seeds it by rank, is meant to differ.
            own = [origin for name, origin in self._origins.items() if name.startswith(OF_SAMPLERS)]
            self.fingerprint = mix(contents.digest(first), self._data_digest, self._guessed and own)
        elif self.compares_streams:
            self.fingerprint = mix(contents.digest(first))
        rows = chain([(row, first)], hands)
        return chain.from_iterable(deal.take(self._rank, *each) for each in rows)

    def _is_out_of_step(self, position: int) -> bool:
        """After uneven steps, each rank's own sampler would drop other samples at the end."""
        drops = getattr(getattr(self._loader, "batch_sampler", None), "drop_last", False)
        whole_rows = position % (self._workers * (self._layout.batch_size or 1)) == 0
        return self.elastic and self._workers > 1 and not whole_rows and drops

    def _read(self) -> bool:
        found = list(islice(self._mine, 1))
        self._ahead.extend(found)
        if self._indexed:
            self._unfed.extend(found)
        return bool(found)

    def _feed(self) -> Iterator[Any]:
        while self._unfed or self._read():
            yield self._unfed.popleft()


def _batch_size(loader: object) -> int | None:
    batch_sampler = getattr(loader, "batch_sampler", None)
    if batch_sampler is not None:
        return batch_sampler.batch_size if type(batch_sampler) is BatchSampler else None
    size = getattr(loader, "batch_size", None)
    return size if isinstance(size, int) else None


def _has_stock_samplers(loader: Any) -> bool:
    batching = loader.batch_sampler
    sampler = batching.sampler if type(batching) is BatchSampler else None
    return type(sampler) in (SequentialSampler, RandomSampler, DistributedSampler)


def _epoch_parts(loader: object) -> list[Any]:
    batch_sampler = getattr(loader, "batch_sampler", None)
    samplers = getattr(loader, "sampler", None), getattr(batch_sampler, "sampler", None)
    parts = loader, getattr(loader, "dataset", None), batch_sampler, *samplers
    return list({id(part): part for part in parts}.values())
