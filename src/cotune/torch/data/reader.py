"""Opens the loader for an epoch: anew, or again as a checkpoint had it, with a check."""

import math
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from copy import deepcopy
from itertools import chain, islice, product, repeat, starmap
from typing import Any

from torch.utils.data import BatchSampler, IterableDataset

from cotune.core.errors import InputError
from cotune.torch.data import anatomy, contract, lasting
from cotune.torch.data.bookmark import Bookmark, Layout, refuse_mid_epoch
from cotune.torch.data.contract import DataOrder, OtherOrder
from cotune.torch.data.copying import copy_batch, may_reuse_memory
from cotune.torch.data.loading import Loading, Processes, counting
from cotune.torch.data.order import Draws, Loaded, Order
from cotune.torch.data.own_counts import OwnCounts
from cotune.torch.data.refit import Refit
from cotune.torch.data.stateful import (
    PartStates,
    StatefulLoader,
    StatefulParts,
    resumes_by_state,
)
from cotune.torch.data.tape import Tape
from cotune.torch.generators import Generators, States, mix, parts_of


class Reader:
    def __init__(
        self,
        loader: Any,
        generators: Generators,
        data_order: DataOrder | None,
        named: Iterable[object],
    ) -> None:
        contract.require_data_order(data_order)
        self._loader, self._generators, self.data_order = loader, generators, data_order
        stock = anatomy.is_stock(loader)
        self.is_indexed = anatomy.is_indexed(loader)
        copied = self.is_indexed or (stock and loader.persistent_workers)
        self.loading = Loading(loader) if copied else None
        self._copies = may_reuse_memory(loader)
        held = parts_of(loader, "loader")
        self.data = data = anatomy.data_parts(loader)
        self._lasting = lasting.LastingLoaders(held)
        self._counts = OwnCounts(data.values())

        seeks = resumes_by_state(loader)
        self.stateful = StatefulLoader(loader, generators) if seeks else None
        saved_as_it_is = {
            id(it) for it in named if not (anatomy.gives_order(it) or hasattr(it, "set_epoch"))
        }
        with_state = {
            path: part
            for path, part in ({} if seeks else data).items()
            if anatomy.has_state(part) and id(part) not in saved_as_it_is
        }
        self.parts = StatefulParts(with_state, is_declared=bool(data_order))
        self.has_state = bool(seeks or self.parts.parts)
        self._at_opening: PartStates = {}

        direct = anatomy.direct_parts(loader)
        counters = [it for it in direct if it is not (loader.dataset if self.is_indexed else None)]
        self._unsaved = contract.Unsaved([] if seeks else counters + anatomy.inner_samplers(held))
        # Nothing in it can carry an order from one epoch to the next.
        self._is_stock = all(
            anatomy.is_librarys(it, "__iter__") and not isinstance(it, IterableDataset)
            for it in filter(anatomy.gives_order, data.values())
        )
        # The job calls their `set_epoch`, unless a trainer has opened that epoch.
        self.told = [it for it in (*direct, *anatomy.inner_parts(held)) if hasattr(it, "set_epoch")]
        self.number_of: Callable[[int], int] = int
        self.opened_by_trainer: int | None = None
        # The parts' states are then of after those calls.
        self.trainer_tells = False
        # Comes before each opening. It returns how many of the epoch's batches the loader is past.
        self.before_opening: Callable[[int], int] = lambda _: 0
        # That call restores the loaders' states as the epoch began.
        self.trainer_has_states = False
        # Makes an epoch of what a loader gives: its batches, or their indices.
        self.as_epoch: Callable[[Iterator[Any]], Iterator[Any]] = iter
        # The last that this process has read, and whether it has since a checkpoint, to its end.
        self._epoch: int | None = None
        self._has_caught_up = False
        self.draws: Draws | None = None

    @property
    def is_trainers(self) -> bool:
        return self.as_epoch is not iter

    def refuse_unchecked(self, epochs: int | None) -> None:
        """In a job of one epoch, a resume repeats the only call that the job has made."""
        if not self.data_order and (epochs != 1 or self.trainer_tells):
            contract.refuse_unchecked(part for part in self.told if not anatomy.has_state(part))

    def without_loader(self, objects: Mapping[str, Any]) -> dict[str, Any]:
        """Of the script's `state`. The loader's own is ahead of the script, so the job saves it."""
        stand_ins = {id(self._loader): self.stateful.named} if self.stateful else {}
        return {name: stand_ins.get(id(it), it) for name, it in objects.items()}

    def saved(self, draws: Draws | None) -> dict[str, Any]:
        """Its fields of a bookmark."""
        fields: dict[str, Any] = {
            "attributes": self._unsaved.changes() | self._counts.saved(),
            "lasting": self._lasting.openings,
            "states": self.parts.capture(),
            "states_at_opening": self._at_opening,
        }
        if self.stateful and draws:
            fields["cursors"] = self.stateful.cursors(draws.drawn_from)
            fields["set_by_script"] = self.stateful.set_by_script()
        return fields

    def admit(self, mark: Bookmark) -> None:
        if self.data_order == "any" and mark.draws:
            mark.draws.digest = None
        elif mark.told or mark.has_lost_told:
            raise InputError(
                "the checkpoint is of 0.4.0, and lacks what the dataset's set_epoch has built up "
                f"over the epochs: {contract.ADD_STATE}. {contract.ACCEPT}"
            )

    def begin(self, epoch: int) -> States:
        """Returns the generators that `set_epoch` moved, as it found them. A new one's is empty."""
        before, self._at_opening = self._generators.capture(), self.parts.capture()
        self._counts.begin()
        told = self.told
        if epoch == self.opened_by_trainer:  # A declared dataset hears it as it would at a resume.
            told = [it for it in told if self.data_order == "epoch" and not anatomy.gives_order(it)]
        self._tell(epoch, told)
        if self.trainer_tells:
            self._at_opening = self.parts.capture()
        after = self._generators.capture()
        return {name: before.get(name, b"") for name in after if after[name] != before.get(name)}

    def resume_processes(self, epoch: int, mark: Bookmark, layout: Layout) -> None:
        is_own = mark.layout.rank == layout.rank
        self._lasting.openings = dict(mark.lasting) if is_own else {}
        if not self.stateful:
            self._lasting.resume(epoch, self._generators, mix(epoch, layout.rank))
        # A stream's processes that have read the last epoch again hold all that it left in them.
        if self.loading and not (self._has_caught_up and self._epoch == epoch - 1):
            self.loading.restart(mark.processes.copy())

    def reopen(
        self,
        epoch: int,
        done: int,
        mark: Bookmark,
        layout: Layout,
        has_its_order: bool,
        refit: Refit | None,
    ) -> tuple[Draws, Tape]:
        """In mid-epoch, after `done` of the batches that this worker reads."""
        if mark.cursors and not (has_its_order and min(mark.cursors) <= done):
            raise refuse_mid_epoch(f"lacks the state of rank {layout.rank}'s loader")
        self._require_processes(epoch, mark, layout)
        draws, tape = self._replay([epoch], done, mark, layout, refit=refit)
        self._counts.restore(mark.attributes, epoch + 1)
        self._restore(mark, has_its_order and mark.layout.batch_size == layout.batch_size)
        if mark.layout == layout and not self.data_order:
            self._unsaved.refuse_lost(mark.attributes)
        return draws, tape

    def come_to(self, epoch: int, mark: Bookmark, layout: Layout, has_its_order: bool) -> bool:
        """Leaves the loader as it was before that epoch. True if it had to read it for that."""
        has_read = self._come_to(epoch, mark, layout, has_its_order)
        if mark.draws and mark.draws.epoch == epoch:
            self._counts.reopen(mark.attributes, epoch)
        else:
            self._counts.restore(mark.attributes, epoch)
        return has_read

    def _come_to(self, epoch: int, mark: Bookmark, layout: Layout, has_its_order: bool) -> bool:
        self.admit(mark)
        if self._epoch == (epoch - 1 if epoch else None):
            self._restore(mark, has_its_order)
            return False
        if not epoch:
            self._start_again(layout)
        elif not has_its_order:
            if (mark.cursors or self.parts.unread.keys() & mark.states) and not self.data_order:
                raise InputError(
                    f"the checkpoint lacks the state of rank {layout.rank}'s loader, for "
                    f"{layout.workers} workers. Launch it as it was, or pass "
                    'data_order="epoch" if the loader may begin this epoch afresh'
                )
        elif self.stateful and self.stateful.named.saved and not mark.cursors:
            self.stateful.start = 0, self.stateful.named.saved
        elif mark.draws and (mark.cursors or not self.trainer_has_states):
            self._read_last_epoch(epoch, mark, mark.draws, layout)
        if mark.draws and mark.draws.epoch == epoch:  # It was opened, but no step was done in it.
            mark.states, mark.set_by_script = mark.states_at_opening, b""
            if self.stateful and has_its_order and 0 in mark.cursors:
                self.stateful.start = 0, mark.cursors[0].bare()
        self._restore(mark, has_its_order)
        self._epoch = epoch - 1 if epoch else None
        return True

    def order(
        self, draws: Draws, epoch: int, resumed: bool = False, refit: Refit | None = None
    ) -> Order:
        """Draws from the generators just as `iter(loader)` does."""
        loader, loading = self._loader, self.loading
        self._epoch, self.draws, self._has_caught_up = epoch, draws, False
        before = loading.seeder.get_state() if loading else None
        # Hashing all of a stream would cost too much, and another order shows at once.
        checked = math.inf if self.is_indexed else 0 if isinstance(loader, Sequence) else 1
        order = Order(
            self._generators,
            draws,
            lambda: self.as_epoch(self._start(epoch, resumed, refit)),
            checked=checked,
            replaying=resumed,
            stock=self.is_indexed and anatomy.has_stock_samplers(loader),
        )
        if self.is_indexed and loading and loading.draws_seed(epoch) and not resumed:
            assert before is not None
            if before.equal(loading.seeder.get_state()):  # The order had another rank's generator.
                loading.begin_epoch(loading.draw_seed(epoch))
        return order

    def kept(self, samples: int | None, batch: Any) -> Loaded:
        return Loaded(samples, copy_batch(batch) if self._copies else batch)

    def _start(self, epoch: int, resumed: bool, refit: Refit | None) -> Iterator[Any]:
        loader, loading = self._loader, self.loading
        passed = self.before_opening(epoch)
        if loading is None:
            return self._batches(epoch, passed)
        sampler = loader.sampler if loader.batch_sampler is None else loader.batch_sampler
        indices: Iterator[Any] = iter(sampler)
        seeding = loading.draw_seed(epoch) if loading.draws_seed(epoch) else None
        if not resumed:
            loading.begin_epoch(seeding)
        if not self.is_indexed:
            return starmap(self.kept, loading.stream())
        if refit:
            return refit.batches(sampler, self._generators, self.parts)
        indices = iter(sampler) if seeding and loader.num_workers else indices
        if type(sampler) is BatchSampler:
            return indices
        # A loop over a sampler that is its own iterator would open it again.
        return map(copy_batch, map(next, repeat(indices)))

    def _batches(self, epoch: int, passed: int) -> Iterator[Loaded]:
        """Of a loader that the job cannot copy."""
        batches = loader = self._loader
        threads = _threads()
        if self.stateful:
            passed, batches = self.stateful.read(passed)
        counted = counting(loader) if anatomy.is_stock(loader) else zip(repeat(None), batches)
        items = chain(repeat(Loaded(None, None), passed), starmap(self.kept, counted))
        if _threads() - threads:
            # A new thread may draw the shuffle at any time before its first batch, and only within
            # a read are the generators the order's.
            items = chain([*islice(items, 1)], items)
        saves_itself = self.is_trainers or self.stateful
        return items if saves_itself else self._lasting.noting_end(epoch, items)

    def _tell(self, epoch: int, parts: Iterable[Any]) -> None:
        for part in parts:
            part.set_epoch(self.number_of(epoch))
        if any(not type(part).__module__.startswith("torch.") for part in self.told):
            self._generators.add(parts_of(self._loader, "loader"))  # It may have made new ones.

    def _restore(self, mark: Bookmark, has_its_order: bool) -> None:
        """What the script has set since the epoch began, which no replay brings back."""
        self.parts.restore(mark.states if has_its_order else self.parts.without_orders(mark.states))
        if self.stateful and has_its_order:
            self.stateful.restore(mark.set_by_script)

    def _require_processes(self, epoch: int, mark: Bookmark, layout: Layout) -> None:
        """The generators in a wrapped loader's, as that epoch began."""
        is_excused = self.is_trainers or self.stateful or self.data_order
        is_needed = self._lasting and epoch and mark.layout.rank == layout.rank and not is_excused
        if is_needed and not all(mark.lasting.get(epoch, [b""])):
            raise InputError(f"{lasting.UNSAVED}. {contract.ACCEPT}")

    def _start_again(self, layout: Layout) -> None:
        """A process that has read the loader goes back to the job's start."""
        if self.stateful and self.stateful.first:
            self.stateful.start = 0, self.stateful.first.bare()
        elif not (self._is_stock or self.data_order == "any"):
            assert self._epoch is not None
            processes = self.loading.processes if self.loading else Processes()
            own = Bookmark(layout, {}, {}, self.draws, {}, processes, **self.saved(self.draws))
            self._replay([self._epoch], 1, own, layout, reads_all=self.is_indexed)

    def _read_last_epoch(self, epoch: int, mark: Bookmark, draws: Draws, layout: Layout) -> None:
        """If a new process gives the same order, that does not depend on earlier epochs."""
        then, has_state = mark.layout, bool(self.stateful or self.parts.unread)
        is_same_size = (then.workers, then.batch_size) == (layout.workers, layout.batch_size)
        is_checked = not self._is_stock or (self.is_indexed and draws.epoch is not None)
        self._require_processes(epoch, mark, layout)
        if not (has_state or (is_checked and is_same_size and self.data_order != "any")):
            return
        batches = draws.reads - 1
        if not is_same_size:
            batches = batches * (then.batch_size or 1) // (layout.batch_size or 1) + layout.workers
            draws.digest = None
        # Epoch 0 is the same in any new process, so only reading it through gives what it leaves.
        reads_all = self.is_indexed or has_state or epoch == 1 or bool(self._lasting)
        lasts = [epoch - 1, epoch] if draws.epoch is None else [draws.epoch]
        self._replay(lasts, batches if reads_all else 1, mark, layout, reads_all=reads_all)
        self._has_caught_up = reads_all and not self.is_indexed and self._epoch == epoch - 1
        if then == layout and not self.data_order:
            self._unsaved.refuse_lost(mark.attributes)

    def _replay(
        self,
        epochs: Sequence[int],
        done: int,
        mark: Bookmark,
        layout: Layout,
        reads_all: bool = True,
        refit: Refit | None = None,
    ) -> tuple[Draws, Tape]:
        """Reads what the bookmark had, of the first of `epochs` that gives the same order."""
        assert mark.draws
        # A sampler's state may be its place, which at an opening is still the last epoch's end.
        afresh = mark.states_at_opening | self.parts.unread
        openings = [mark.states_at_opening, afresh][: 1 + (afresh != mark.states_at_opening)]
        own = self._generators.capture()
        for epoch, states in product(epochs, openings):
            draws, self._epoch = deepcopy(mark.draws), None
            self.resume_processes(epoch, mark, layout)
            self._tell_again(epoch, states, draws.told, mark.generators | own)
            self._counts.reopen(mark.attributes, epoch)
            draws.epoch = epoch
            if self.stateful and any(map(self.stateful.holds_place, mark.cursors.values())):
                number = max(number for number in mark.cursors if number <= done)
                self.stateful.start, draws.digest = (number, mark.cursors[number]), None
            elif epoch and self._lasting.hide_order and not self.stateful:
                draws.digest = None
            with suppress(OtherOrder):
                tape = Tape(self.order(draws, epoch, True, refit), self._generators)
                tape.wind(done)
                tape.read_to(draws.reads - 1 if reads_all else 0)
                mark.states_at_opening = self._at_opening = states
                return draws, tape
        raise contract.refuse_other_order()

    def _tell_again(self, epoch: int, states: PartStates, found: States, after: States) -> None:
        """`set_epoch` finds the generators as it did, and may make some of those in `after`."""
        self.parts.restore({} if self.trainer_tells else states)
        self._generators.restore(found)
        self._tell(epoch, self.told)
        self.parts.restore(states if self.trainer_tells else {})
        self._generators.restore(after)


def _threads() -> set[threading.Thread]:
    """But for those that feed a loader's processes."""
    return {it for it in threading.enumerate() if it.name != "QueueFeederThread"}
