"""The script's loader, read as its own loop would read it, and made resumable."""

import sys
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence, Sized
from contextlib import contextmanager
from copy import deepcopy
from itertools import chain, cycle, islice, takewhile
from typing import Any, NamedTuple, cast

from torch.utils.data import BatchSampler, DistributedSampler

from cotune.core.errors import InputError
from cotune.torch import contents, dealing
from cotune.torch.checkpoint.state import Progress
from cotune.torch.data import anatomy, strides
from cotune.torch.data.anatomy import OF_SAMPLERS
from cotune.torch.data.bookmark import Bookmark, Layout, format_1_draws, with_own_paths
from cotune.torch.data.contract import DataOrder
from cotune.torch.data.loading import Processes, fetch
from cotune.torch.data.order import SAMPLED_INDICES, Draws, Loaded
from cotune.torch.data.reader import Reader
from cotune.torch.data.refit import Refit, Split
from cotune.torch.data.sameness import OTHER_DATA, UNSPLIT_DATA, digest_dataset, digest_whole
from cotune.torch.data.stateful import Cursor, PartStates
from cotune.torch.data.tape import Tape
from cotune.torch.generators import States, mix, parts_of
from cotune.torch.likeness import Comparison
from cotune.torch.source import Batch, Part, Source, Worker
from cotune.torch.strays import LOST


class _Opening(NamedTuple):
    """Of the step under way, once its epoch is open."""

    position: int
    generators: States
    processes: Processes
    states: PartStates


class Batches(Source[Batch]):
    """This worker's micro-batches.

    A position is how much of the epoch's order is done, by all workers together: in samples, or in
    batches if the loader has no batch size. `others` may hold more generators to save. `named` are
    the objects that the script has asked to be saved.
    """

    _of_order = OF_SAMPLERS

    def __init__(
        self,
        loader: Iterable[Batch],
        rank: int,
        workers: int,
        seed: int | None,
        sharded: bool | None,
        others: Iterable[object] = (),
        data_order: DataOrder | None = None,
        named: Iterable[object] = (),
    ) -> None:
        if isinstance(loader, Iterator):
            raise InputError("the loader can be read only once; pass a DataLoader or a list")
        self._loader = cast(Any, loader)
        self._rank, self.workers, self._seed = rank, workers, seed
        self.batch_size = anatomy.batch_size(loader)
        self._layout = Layout(rank, workers, self.batch_size)

        parts = parts_of(loader, "loader")
        # What a sampler or a stream makes, it makes again as its epoch is replayed.
        names = ("dataset", "collate_fn") if anatomy.is_indexed(loader) else ()
        watched = {f"loader.{name}": getattr(loader, name) for name in names}
        worker = Worker(rank, workers, seed, [*others], named := [*named])
        self._generators, self.finds = worker.generators(parts, watched)
        self.generators = self._generators
        self._origins = {name: mix(state) for name, state in self._generators.capture().items()}
        self.comparison = Comparison(self._generators, workers)

        self.reader = reader = Reader(loader, self._generators, data_order, named)
        self._indexed, self._loading = reader.is_indexed, reader.loading
        if self._loading:
            self._loading.finds, self._loading.origins = self.finds, self._origins

        self._splitter = anatomy.splitter(parts)
        is_split = self._splitter is not None or not self._indexed
        self._sharded = is_split if sharded is None else sharded
        self._dealt = not self._sharded and workers > 1
        self._split = Split(self._indexed, self._sharded, self._splitter)
        self._guessed = sharded is None
        # It is taken to hold this worker's own part, unless it turns out to hold the lead's.
        self._doubted = anatomy.whole_loaders_within(parts) if self._guessed and workers > 1 else []
        self._doubted_digest: int | None = None
        strided = self._indexed and strides.is_strided(loader, rank, workers)
        if strided and (it := self._splitter):
            self.order = mix(it.shuffle, it.shuffle and it.seed, it.total_size)
        self.elastic = self._dealt or strided or workers == 1
        self._even = self.deal = dealing.Deal(dealing.rows_of((), workers))
        # The batch size, if any worker can also load any part of a batch; else 0.
        by_sample = self.elastic and self._indexed and sys.platform == "linux"
        self.resizable = (self.batch_size or 0) if by_sample else 0
        self._mark: Callable[[], bytes | None] | None = None
        self._opening: _Opening | None = None
        # If set, the workers' first batches of a dealt stream must be equal, however augmented.
        self.compares_streams = False
        # If set, an epoch ends where a batch can no longer be dealt to each worker.
        self.drops_short_round = False
        self._data_digest: int | None = None
        self._backed_up: object = None

        self._epoch: int | None = None
        self._draws: Draws | None = None
        self._refit: Refit | None = None
        self._next_opening: States = {}
        # What a checkpoint gave. It waits for the first step, as the script may draw until then.
        self._loaded: Mapping[str, Any] | None = None
        self._loaded_is_own = False
        # It was rewound between two steps, and has loaded no state since.
        self._stands = False
        # What `resized` gave, until a step has been done from it.
        self._resized: Mapping[str, Any] | None = None
        # Of the open epoch: its order; the earliest position that it can still give; the offer
        # that it was opened with; and whether a step has been done in it.
        self._tape: Tape | None = None
        self._earliest = 0
        self._opened_with: States = {}
        self._has_stepped = self._deal_is_stale = False
        self._mine: Iterator[Any] = iter(())
        # Batches, or their indices: those read but not yet taken, and those not yet being loaded.
        self._ahead: deque[Any] = deque()
        self._unfed: deque[Any] = deque()
        self._batches: Iterator[Batch] = iter(())
        # Of the batches to come, if they are mirrored and this process loads them.
        self._seeds: Iterator[int] | None = None

    @property
    def is_irreplaceable(self) -> bool:  # type: ignore[override]
        """A backup is of an earlier step, and no replay brings a state exactly up to date."""
        if not self.elastic:
            return self.reader.has_state or self.reader.trainer_has_states
        # All draw the whole order, but a dataset or collate function sees only this rank's samples.
        return self._indexed and self.workers > 1 and self.reader.parts.see_samples

    @property
    def has_state(self) -> bool:
        return self.reader.has_state

    @property
    def per_epoch(self) -> int | None:
        try:
            batches = len(self._loader)
        except (TypeError, NotImplementedError):
            return None
        return -(-batches // self.workers) if self._dealt else batches

    def split_by(self, sampler: DistributedSampler[Any]) -> None:
        """Before the first step of one worker, whose trainer has only now added that sampler."""
        self._splitter, self._split = sampler, Split(self._indexed, self._sharded, sampler)

    def cut(self, items: Iterator[Any], reads_on: bool) -> Iterator[Any]:
        """Ends them at the loader's length. If it `reads_on`, a loader that ends there does end."""
        length = self.per_epoch
        yield from islice(items, length and length * (self.workers if self._dealt else 1))
        if reads_on or self._indexed:
            next(items, None)

    @property
    def more(self) -> bool:
        return bool(self._ahead) or self._read()

    def may_have(self, count: int) -> bool:
        return not self._indexed or all(self._read() for _ in range(count - len(self._ahead)))

    @property
    def next_samples(self) -> int | None:
        if not self._ahead:
            return None
        item = self._ahead[0]
        return self._count_indices(item) if self._indexed else self._count_loaded(item)

    def _count_indices(self, item: Any) -> int | None:
        is_batch = self._loader.batch_sampler is not None and isinstance(item, Sized)
        return len(item) if is_batch else None

    def _count_loaded(self, item: Loaded) -> int:
        return item.samples or min(contents.rows(item.batch) or 1, self.batch_size or sys.maxsize)

    @property
    def is_used_up(self) -> bool:
        return bool(self._dealt and self._tape and self._tape.is_at_end)

    def keep_pace(self, position: int, micro_batches: int) -> None:
        if self._dealt and self._tape and not self.deal.has_share(self._rank):
            self._tape.read_past(position // (self.batch_size or 1) + micro_batches)

    def take(self) -> tuple[Batch, int]:
        item = self._ahead.popleft()
        if self._indexed:
            # A trainer may load several before it uses the first.
            make = self.reader.kept if self.reader.is_trainers else Loaded
            seeding = self._seeds and self.seeding(next(self._seeds), "load")
            try:
                item = make(self._count_indices(item), next(self._batches))
            finally:
                if seeding:
                    seeding.end()
        elif self._tape and self.keeps_marks and not isinstance(self._loader, Sequence):
            self._tape.protect(item)
        return item.batch, self._count_loaded(item)

    @property
    def next_share(self) -> float:
        """The next micro-batch's size over the loader's, if it was resized; else 1."""
        item = self._ahead[0]
        return len(item) / self.resizable if isinstance(item, dealing.Resized) else 1.0

    def whole_and_parts(self, whole: int, part: int) -> list[Batch]:
        """Some of the next samples as one batch, and as two. Call it in a copy of the process."""
        samples = fetch(self._loader.dataset, list(islice(cycle(self._ahead[0]), whole)))
        cuts = samples, samples[:part], samples[part:]
        return [self._loader.collate_fn(deepcopy(each)) for each in cuts]

    def assign(self, deal: dealing.Deal) -> None:
        self._deal_is_stale |= deal != self.deal
        self.deal = deal

    def spent(self, progress: Progress, micro_batches: int) -> set[int]:
        """By number, this worker's in a step of so many that must add no gradient."""
        if not progress.spent:
            return set()
        own = takewhile(micro_batches.__gt__, (n for n, _ in self.deal.turns(self._rank)))
        places = enumerate(progress.position + n * (self.batch_size or 1) for n in own)
        return {n for n, at in places if any(start <= at < stop for start, stop in progress.spent)}

    def unsaved(self, named: Mapping[str, Part]) -> dict[str, Part]:
        return self.reader.without_loader(named)

    def start(self, epochs: int | None, evenly: bool) -> None:
        super().start(epochs, evenly)
        self.reader.refuse_unchecked(epochs)
        if (
            evenly
            and self._dealt
            and not self.reader.is_trainers
            and (self.per_epoch is None or len(self._loader) % self.workers)
        ):
            raise InputError(
                "a sharded model needs as many batches on every worker: use a DistributedSampler, "
                f"or a loader whose length is a multiple of {self.workers}"
            )

    def rewind(self) -> None:
        """Between steps it stays as it is: new processes would repeat an unknown generator."""
        is_between = self._has_stepped and not (self._loaded or self._mark or self._opening)
        self._stands = is_between and self.deal.has_share(self._rank)
        if not self._stands:
            self._load_own()

    def _load_own(self) -> None:
        if self._loaded is None:
            self._loaded, self._loaded_is_own = self.state_dict(), True

    def give_again(self, position: int) -> None:
        """From that position, which is inside the step under way."""
        self._deal_is_stale = True
        self._deal_from(position)

    @property
    def suits_twins(self) -> bool:
        """A stream's place is in the processes that read it."""
        is_apart = not self._indexed and bool(getattr(self._loader, "num_workers", None))
        return super().suits_twins and not is_apart

    def stand_in(self, rank: int) -> None:
        super().stand_in(rank)
        if self._loading and self._indexed:
            self._loading.do_without_processes(self._batches)
        # No deal is then that of its own sampler.
        self._even, self._deal_is_stale, self.keeps_marks = dealing.Deal(()), True, False

    def states(self) -> States:
        return super().states() | (self._loading.states() if self._loading else {})

    def first_states(self) -> States:
        return self._loading.first_states() if self._loading else {}

    def set_states(self, states: States) -> None:
        super().set_states(self._loading.take_states(states) if self._loading else states)

    def step_done(self) -> None:
        self._mark = self._opening = self._resized = None
        self._earliest, self._has_stepped = self._earliest + 1, True
        self.finds.search.refresh(may_wait=True)
        if self.reader.stateful:
            self.reader.stateful.keep_last(2 * self.workers if self._dealt else 1)

    def backup(self, anew: bool) -> Mapping[str, Any] | None:
        """One is due whenever the epoch's order has drawn something that a replay would need."""
        drawn = self._epoch, self._draws and len(self._draws.jumps)
        if self.elastic or self.is_irreplaceable or (drawn == self._backed_up and not anew):
            return None
        self._backed_up = drawn
        return {"bookmark": self.bookmark().freeze()()}

    def seek(self, epoch: int, position: int) -> int:
        saved, is_redone, is_backup = None, self._loaded_is_own, False
        self.finds.search.refresh(may_wait=self._loaded is None)
        if self._stands:
            self._renew_fingerprint(epoch, position)
        elif self._loaded is not None and self._can_go_on(epoch, position):
            self._go_on(position)
        elif self._loaded is not None:
            packed, is_backup = self._caught_up(self._loaded, position), "later" in self._loaded
            self._mark = (lambda: packed) if self.keeps_marks and packed else None
            saved = Bookmark.unpack(packed) if packed else None
            resized = self._resized = self._loaded if "anew" in self._loaded else None
            if saved and resized:
                saved.draws, saved.cursors, saved.set_by_script, position = None, {}, b"", 0
            has_run, position = self._epoch is not None, self._take_up(saved, epoch, position)
            if saved and not (is_redone or position):
                self._take_strays(saved, epoch, position, has_run, is_backup)
            if resized and resized["anew"] and self.reader.stateful:
                self.reader.stateful.start = 0, Cursor(resized["anew"], {})
        before = None
        if self.keeps_marks and self._mark is None:
            self._mark = (before := self.bookmark()).freeze()
        if epoch != self._epoch:
            before = self._opening = None
            self._open(epoch, position, saved)
        if self._deal_is_stale:
            before = None
            self._deal_from(position)
        if saved and not is_redone:
            if position:  # Only now, as the epoch's replay may have drawn from them.
                self._take_strays(saved, epoch, position, has_run, is_backup)
            self._take_late(saved, epoch, position, is_backup)
        if self._opening is None:
            self._begin_step(position, before)
        return position

    def _take_strays(
        self, mark: Bookmark, epoch: int, position: int, has_run: bool, is_backup: bool
    ) -> None:
        strays, saved, label = (
            self.finds.strays,
            mark.found.strays,
            mix(self._rank, epoch, position),
        )
        if is_backup:
            strays.borrow(saved, label)
        elif mark.layout.rank == self._rank:
            strays.restore(saved)
        elif has_run:
            strays.share(saved)
        else:
            strays.borrow(saved, label)

    def _take_late(self, mark: Bookmark, epoch: int, position: int, is_backup: bool) -> None:
        """The generators that the script makes only as it goes."""
        search, late, loader = self.finds.search, mark.found.late, self._loader
        is_own = mark.layout.rank == self._rank and not is_backup
        search.refresh()
        search.renew(unmade := search.unmade(late), mix(self._rank, epoch, position))
        if unmade and self._indexed and not loader.num_workers and self.more:
            take_back, states = search.rehearsal(late), self.reader.parts.capture()
            loader.collate_fn(
                fetch(loader.dataset, self._ahead[0], loader.batch_sampler is not None)
            )
            search.open_parts(unmade)
            take_back()
            self.reader.parts.restore(states)
        if is_own:
            self._generators.restore({it: mark.generators[it] for it in unmade})
            saved = mark.found.strays, *mark.processes.states.values()
            self.finds.require_whole(search.unmade(late), saved)

    def close(self) -> None:
        """Ends the loader's processes. Each would stall the garbage collector for seconds."""
        self._mine = self._batches = iter(())
        if self._loading:
            self._loading.close()

    def offer(self) -> States:
        """Dealt batches need one order, though the ranks' generators may differ."""
        if not self._dealt:
            return {}
        if self._stands and self._next_opening:  # The script may have drawn since it was agreed.
            return self._next_opening
        if self._loaded is None or self._loaded["bookmark"] is None:
            return self._generators.capture()
        saved = Bookmark.unpack(self._loaded["bookmark"])
        return saved.next_opening or saved.generators

    def adopt(self, opening: States) -> None:
        self._next_opening = opening

    def open_next_from(self, share: Callable[[States], States]) -> None:
        """The script may have drawn since the last step's offer. `share` gives all ranks one's."""
        if not self._dealt:
            return
        self._next_opening = share(self._generators.capture())
        if self._loaded and self._loaded["bookmark"]:
            mark = Bookmark.unpack(self._loaded["bookmark"])
            mark.next_opening = self._next_opening
            self._loaded = {**self._loaded, "bookmark": mark.freeze()()}

    def offer_doubted(self) -> int | None:
        if self._doubted and self._doubted_digest is None:
            each = (digest_whole(it, self._generators, self._origins) for it in self._doubted)
            self._doubted_digest = mix(*each)
        return self._doubted_digest

    def compare_doubted(self, leads: int | None) -> None:
        """On any rank but the lead. All then find that their fingerprints differ."""
        if leads is not None and leads == self.offer_doubted():
            self.fingerprint = 1

    @property
    def disagreement(self) -> str:
        return UNSPLIT_DATA if self._doubted else OTHER_DATA

    def state_dict(self) -> Mapping[str, Any]:
        return self.freeze()()

    def freeze(self) -> Callable[[], Mapping[str, Any]]:
        if held := self._loaded or self._resized:
            return lambda: held
        if not self._mark:
            self.finds.search.refresh()
        packed = self._mark or self.bookmark().freeze()
        return lambda: {"bookmark": packed()}

    def bookmark(self) -> Bookmark:
        return Bookmark(
            self._layout,
            self._origins,
            self._generators.capture(),
            self._draws,
            self._next_opening,
            self._loading.processes if self._loading else Processes(),
            likeness=self.comparison.likeness,
            found=self.finds.saved(),
            **self.reader.saved(self._draws),
        )

    def resized(self, own: Any, everyone: Iterable[Any]) -> Any:
        """Data that the script splits opens its epoch anew, from any state that it can give."""
        if not (self._split.is_scripts and own["bookmark"]):
            return own
        if not (self.reader.stateful and hasattr(self._loader, "resplit_state")):
            return {**own, "anew": b""} if self.reader.data_order == "any" else own
        everyone = [*everyone]
        marks = [Bookmark.unpack(each["bookmark"]).cursors for each in everyone]
        if not all(marks):  # It has not been read yet.
            return own
        cursors = (
            Cursor(it["anew"], {}) if "anew" in it else at[min(at)]
            for it, at in zip(everyone, marks, strict=True)
        )
        state = self._loader.resplit_state([each.unpacked() for each in cursors])
        return {**own, "anew": Cursor.of(state).state}

    def finished(self, own: Any, other: Any) -> Any:
        """All ranks draw one order, so they set the same states. Only the generators differ."""
        if not (self.elastic and own["bookmark"] and other["bookmark"]):
            return own
        mark, theirs = Bookmark.unpack(own["bookmark"]), Bookmark.unpack(other["bookmark"])
        mark.states, mark.set_by_script = theirs.states, theirs.set_by_script
        mark.attributes = theirs.attributes
        return {**own, "bookmark": mark.freeze()()}

    def with_draws(self, state: Any, drawn: States) -> Any:
        if self._loaded or not state["bookmark"]:
            return state
        mark = Bookmark.unpack(state["bookmark"])
        mark.generators |= drawn
        return {**state, "bookmark": mark.freeze()()}

    def load_state_dict(self, state: Mapping[str, Any] | None, /) -> None:
        if self._stands:
            self._stands = False
            self._load_own()
        self._loaded_is_own &= state == self._loaded
        self._loaded = state or {"bookmark": None}
        if self.reader.is_trainers and not self._loaded_is_own and self._loaded["bookmark"]:
            paths = *self._generators.capture(), *self.reader.parts.parts
            packed = with_own_paths(self._loaded["bookmark"], self.workers, paths)
            self._loaded = {**self._loaded, "bookmark": packed}

    @contextmanager
    def drawing_on(self, epoch: int, position: int) -> Iterator[None]:
        """What the script sets in the loader's parts between epochs outlasts the checkpoint too."""
        if not (packed := self._loaded and self._loaded["bookmark"]):
            yield
            return
        mark = Bookmark.unpack(packed)
        is_own = mark.layout.rank == self._rank
        self.finds.search.make(mark.found.late)
        self._generators.restore(mark.generators if is_own else {})
        if not position:
            self._come_to(epoch, mark)
        put_strays_back, keeps_strays = self.finds.strays.keeping(), LOST not in mark.found.strays
        self.finds.strays.restore(mark.found.strays if is_own else {})
        yield
        self.finds.search.refresh()
        if is_own:
            mark.generators |= self._generators.capture()
            mark.found.strays |= self.finds.strays.capture() if keeps_strays else {}
        put_strays_back()  # A stream that is read again must find them as they were.
        if not position:
            now = self.bookmark()
            mark.states, mark.set_by_script = now.states, now.set_by_script
        if is_own or not position:
            self.load_state_dict({**self.state_dict(), "bookmark": mark.freeze()()})

    def _caught_up(self, loaded: Mapping[str, Any], position: int) -> bytes | None:
        """The bookmark that was loaded. A backup comes with another rank's of a `later` step."""
        packed: bytes | None = loaded["bookmark"]
        if not (packed and (later := loaded.get("later")) and later["bookmark"]):
            return packed
        mark, theirs = Bookmark.unpack(packed), Bookmark.unpack(later["bookmark"])
        self.finds.search.make(theirs.found.late)
        held = self._generators.capture(theirs.found.late.keys() & self._generators.names)
        mark.generators, mark.found = held | mark.generators, theirs.found
        mark.catch_up(theirs, self._generators, loaded["step"], opens=not position)
        if self._indexed:  # A stream's processes come to where they were as it is read again.
            mark.processes = self._borrow_processes(theirs, mix(self._rank, loaded["step"]), False)
        return mark.freeze()()

    def _alike_in(self, mark: Bookmark) -> States:
        return mark.alike_with(self._rank, self._origins, self.comparison.likeness)

    def _borrow_processes(self, mark: Bookmark, label: int, is_mid_epoch: bool) -> Processes:
        """From another rank. Of a dealt stream, that one used no batch of this one's."""
        if not self._loading or (self._dealt and not self._indexed):
            return mark.processes
        is_alike = self._generators.name_of(self._loading.seeder) in self._alike_in(mark)
        return mark.processes.lent(label, is_alike, reopens=is_mid_epoch and not self._indexed)

    def _can_go_on(self, epoch: int, position: int) -> bool:
        """Whether the open order serves the state that was loaded, with no replay."""
        assert self._loaded
        if not self._tape or epoch != self._epoch or position < self._earliest:
            return False
        if self._opening and self._opening.position == position and not self._tape.can_undo_step:
            return False
        is_at_start = self._opening and not (epoch or position)
        if self._loaded_is_own or is_at_start:
            return position > 0 or self._next_opening == self._opened_with
        if not (self._has_stepped and (packed := self._loaded["bookmark"])):
            return False
        theirs = Bookmark.unpack(packed).draws
        return not self._dealt or bool(
            theirs and self._draws and theirs.opening == self._draws.opening
        )

    def _renew_fingerprint(self, epoch: int, position: int) -> None:
        """A worker that has just come takes its own here."""
        self._stands, self._data_digest = False, None
        if self._dealt and self._tape and epoch == self._epoch:
            with self._tape.keeping_place():
                self._deal(self._skip(self._done(position)))

    def _go_on(self, position: int) -> None:
        assert self._loaded
        packed, self._loaded, self._loaded_is_own = self._loaded["bookmark"], None, False
        self._data_digest, self._deal_is_stale = None, True
        if self._tape and (opening := self._opening) and opening.position == position:
            self._tape.undo_step()
            self._generators.restore(opening.generators)
            if self._loading and self._indexed:
                self._loading.restart(opening.processes.copy())
                self.reader.parts.restore(self.reader.parts.without_orders(opening.states))
        else:
            self._mark = self._opening = None
            if (mark := Bookmark.unpack(packed)).layout.rank != self._rank:
                # It has missed steps, which moved on the generators that all ranks hold alike.
                self._generators.restore(self._alike_in(mark))
                self.finds.strays.share(mark.found.strays)

    def _begin_step(self, position: int, before: Bookmark | None) -> None:
        """`before` is given if nothing has been drawn since."""
        assert self._tape
        self._tape.begin_step(self._done(position) // (self.batch_size or 1))
        self._earliest = position
        if self.keeps_marks:
            generators = before.generators if before else self._generators.capture()
            processes = self._loading.processes.copy() if self._loading else Processes()
            states = before.states if before else self.reader.parts.capture()
            self._opening = _Opening(position, generators, processes, states)

    def _take_up(self, mark: Bookmark | None, epoch: int, position: int) -> int:
        has_run = self._epoch is not None
        if mark and not position:
            self._come_to(epoch, mark)
        self._loaded = self._epoch = self._data_digest = self._refit = None
        self._loaded_is_own = False
        if mark is None:
            return self._take_up_format_1(epoch, position)
        apart = set()
        self.finds.search.make(mark.found.late)
        if mark.layout.rank != self._rank:
            label = mix(self._rank, epoch, position)
            mark.processes = self._borrow_processes(mark, label, position > 0)
            apart = mark.lend(self._generators, self._origins, self._alike_in(mark), label)
            own = self._generators.capture() if has_run else {}  # A process that lives keeps these.
            mark.generators |= {name: own[name] for name in apart & own.keys()}
        self.reader.admit(mark)
        if position:
            assert mark.draws
            self._refit = self._split.refit(mark.layout, self._layout, mark.draws, apart, position)
        self._origins, self._draws = mark.origins, mark.draws
        if self._loading:
            self._loading.origins = self._origins
        self.comparison.take_verdicts(mark.likeness)
        self._generators.restore(mark.generators)
        return position

    def _come_to(self, epoch: int, mark: Bookmark) -> None:
        if self.reader.come_to(epoch, mark, self._layout, self._has_order_of(mark)):
            self._tape = None

    def _has_order_of(self, mark: Bookmark) -> bool:
        """Whether this worker reads what the one that saved it did, and not another part."""
        if mark.layout.workers != self.workers and self.reader.parts.order_is_whole:
            return True
        return not self._sharded or mark.layout.same_place(self._layout)

    def _take_up_format_1(self, epoch: int, position: int) -> int:
        reader = None if self._indexed else self._rank * self._sharded
        self._draws = format_1_draws(self._generators, self._seed or 0, epoch, reader)
        if epoch or position:  # Or else the job would draw its first numbers again.
            label = mix(epoch, position)
            self._generators.restore(self._generators.branches(self._generators.capture(), label))
            self._next_opening = self._generators.branches(self._next_opening, label)
        if self._loading:
            self._loading.restart(Processes())
        return position * (self.batch_size or 1)

    def _open(self, epoch: int, position: int, saved: Bookmark | None) -> None:
        self._epoch, self._batches, self._has_stepped = epoch, iter(()), False
        if position:
            mark, refit, self._refit = saved or self.bookmark(), self._refit, None
            assert mark.draws
            if self._dealt:
                mark.draws.private = {*self._generators.capture(), *mark.draws.private}
            done = self._done(position) // (self.batch_size or 1)
            self._draws, self._tape = self.reader.reopen(
                epoch, done, mark, self._layout, self._has_order_of(mark), refit
            )
        else:
            if saved:
                self.reader.resume_processes(epoch, saved, self._layout)
            self._draws = self._first_draws(epoch, self.reader.begin(epoch))
            self._tape = Tape(self.reader.order(self._draws, epoch), self._generators)
        self._deal_from(position)

    def _first_draws(self, epoch: int, told: States) -> Draws:
        opening, self._opened_with = self._generators.capture(), self._next_opening
        if self._dealt:  # What set_epoch has seeded stays so.
            unseeded = opening.keys() - told.keys()
            # No rank offers any if an epoch is cut short, or its last step has no batch.
            last = self._draws.opening if self._draws else {}
            shared = self._next_opening or self._generators.branches(last, epoch)
            opening |= {name: state for name, state in shared.items() if name in unseeded}
        private = set(opening) if self._dealt else set()
        found = {name: state for name, state in told.items() if state}
        return Draws(opening, private, sampled=SAMPLED_INDICES, told=found, epoch=epoch)

    def _done(self, position: int) -> int:
        """Of the order that this worker reads."""
        return -((self._rank - position) // self.workers) if self._sharded else position

    def _deal_from(self, position: int) -> None:
        if self._loading and self._indexed and self._deal_is_stale:
            self._loading.restart(self._loading.processes)
        self._batches, self._deal_is_stale = iter(()), False
        self._ahead.clear()
        self._unfed.clear()
        self._mine = self._skip(self._done(position))
        if self._dealt:
            self._mine = self._deal(self._mine)
        elif self.deal != self._even or self._is_out_of_step(position):
            batching = self._loader.batch_sampler
            self._mine = strides.strides(batching, position, self.deal, self._rank)
        if not self.deal.has_share(self._rank):
            self._mine = iter(())
        if self._indexed and self._loading:
            turns, is_apart = self.turns(self._epoch or 0, position), self._loader.num_workers
            seeds = None if self.deal.lane is None else (seed for _, seed in turns)
            self._seeds, seeds = (None, seeds) if is_apart else (seeds, None)
            self._batches = self._loading.indexed(self._feed(), seeds)
        else:
            self._read()

    def _skip(self, done: int) -> Iterator[Any]:
        size, order = self.batch_size or 1, self._tape
        assert order
        order.wind(done // size)
        if not done % size:
            return order
        order.read_to(done // size + 1)
        rest = chain(next(order, [])[done % size :], chain.from_iterable(order))
        drops = self._loader.batch_sampler.drop_last or self.drops_short_round
        return iter(BatchSampler(rest, size, drops))

    def _deal(self, order: Iterator[Any]) -> Iterator[Any]:
        deal = self.deal
        hands = strides.hands(order, deal.rows)
        row, first = next(hands, ((), []))
        if self._indexed:
            if self._guessed and self._data_digest is None:
                put_strays_back = self.finds.strays.keeping()
                self._data_digest = digest_dataset(self._loader, first, self._generators)
                put_strays_back()
            # A sampler's own generator, if the script seeds it by rank, is meant to differ.
            own = [origin for name, origin in self._origins.items() if name.startswith(OF_SAMPLERS)]
            self.fingerprint = mix(contents.digest(first), self._data_digest, self._guessed and own)
        elif self.compares_streams:
            self.fingerprint = mix(contents.digest([each.batch for each in first]))
        rows: Iterable[Any] = chain([(row, first)], hands)
        if self.drops_short_round:
            rows = (it for it in rows if len(it[0]) == len(it[1]))
        return chain.from_iterable(deal.take(self._rank, *each) for each in rows)

    def _is_out_of_step(self, position: int) -> bool:
        """After uneven steps, each rank's own sampler would drop other samples at the end."""
        drops = getattr(getattr(self._loader, "batch_sampler", None), "drop_last", False)
        whole_rows = position % (self.workers * (self.batch_size or 1)) == 0
        return self.elastic and self.workers > 1 and not whole_rows and drops

    def _read(self) -> bool:
        found = list(islice(self._mine, 1))
        self._ahead.extend(found)
        if self._indexed:
            self._unfed.extend(found)
        return bool(found)

    def _feed(self) -> Iterator[Any]:
        while self._unfed or self._read():
            yield self._unfed.popleft()
