"""Runs a copy of the script's DataLoader, whose processes draw on after a restart as they would."""

import re
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, suppress
from copy import copy
from dataclasses import dataclass
from functools import partial
from itertools import chain, islice
from multiprocessing import Pipe
from multiprocessing.connection import Connection
from typing import Any, ClassVar, TypeAlias, cast

import msgspec
import torch
from torch.utils.data import DataLoader, IterableDataset, get_worker_info
from torch.utils.data._utils import worker

from cotune.torch import strays
from cotune.torch.finds import Finds
from cotune.torch.generators import Generators, Seeding, States, mix
from cotune.torch.likeness import hashes
from cotune.torch.search import (
    LATE,
    ROOM_BYTES,
    Search,
    late_in,
    refuse_unmade,
    search_in_process,
    with_remade,
)
from cotune.torch.tensors.memory import raw
from cotune.torch.tools import swapped

# Among a process's states, this holds the counts of its own copy of the dataset.
_COUNTS = "counts"
_EPOCH = re.compile(r"_*(cur(rent)?_)?epoch(_?(count|counter|idx|index))?")
_TURN, _OF_PROCESS = "turn", re.compile(r"(\d+): (.*)")

# By generator, a hash of its state just after PyTorch and `worker_init_fn` had seeded a process.
_Origins: TypeAlias = dict[str, int]
# From a process: its number; its states now, as it began and as it opened a stream; and a batch.
_Loaded: TypeAlias = tuple[int, States, States | None, States | None, _Origins, Any]


class Loan(msgspec.Struct):
    """Another rank's processes. Only a new process can tell which of its generators are alike."""

    label: int
    states: dict[int, States]
    origins: dict[int, _Origins]

    def states_for(
        self, process: int, generators: Generators, origins: _Origins, is_stream: bool
    ) -> States:
        """Those that were seeded alike are the lender's, and the others get new numbers."""
        theirs, began = self.states.get(process, {}), self.origins.get(process, {})
        own, now = generators.capture(), hashes(theirs)
        if is_stream:  # It is read again, with the seeds that it had if no epoch has moved them.
            own = {name: it for name, it in own.items() if now.get(name, -1) != began.get(name)}
        alike = {_COUNTS, *(name for name, _ in origins.items() & began.items())}
        shared = {name: it for name, it in theirs.items() if name in alike}
        return generators.branches(own, mix(self.label, process)) | shared


class Processes(msgspec.Struct):
    """Where a loader's processes stand, after the batches that the script has taken."""

    # The state of the generator from which PyTorch drew their seeds.
    seeding: bytes = b""
    states: dict[int, States] = msgspec.field(default_factory=dict)
    at_opening: dict[int, States] = msgspec.field(default_factory=dict)
    # The process that loads the next batch.
    turn: int = 0
    origins: dict[int, _Origins] = msgspec.field(default_factory=dict)
    # For the processes that have no states yet.
    loan: Loan | None = None

    def copy(self) -> "Processes":
        by_process = dict(self.states), dict(self.at_opening)
        return Processes(self.seeding, *by_process, self.turn, dict(self.origins), self.loan)

    def lent(self, label: int, seeder_is_alike: bool, reopens: bool) -> "Processes":
        """For another rank, which may have used the first numbers of its own."""
        fresh = bytes(raw(torch.Generator().manual_seed(label).get_state()))
        loan = Loan(label, self.at_opening if reopens else self.states, self.origins)
        return Processes(self.seeding * seeder_is_alike or fresh, turn=self.turn, loan=loan)


def counting(loader: DataLoader[Any]) -> DataLoader[Any]:
    """A stream's loader that gives each batch after the number of its samples, or None."""
    counted = copy(loader)
    counted.collate_fn = partial(_count, loader.collate_fn, loader.batch_size is not None)
    return counted


def _count(collate: Callable[[Any], Any], is_batched: bool, samples: Any) -> tuple[int | None, Any]:
    return len(samples) if is_batched else None, collate(samples)


def fetch(dataset: Any, key: Any, is_batched: bool = True) -> Any:
    """What PyTorch would give to the collate function."""
    if not is_batched:
        return dataset[key]
    fetch_all = getattr(dataset, "__getitems__", None)
    return fetch_all(key) if fetch_all else [dataset[index] for index in key]


class Loading:
    def __init__(self, loader: DataLoader[Any]) -> None:
        self.processes = Processes()
        # If the script's loader has drawn the first epoch's seed already, the state before that.
        self.first_seeding = b""
        self._user_loader = loader
        self._feed = _Feed()
        self._loader: DataLoader[Any] | None = None
        # A stream's process tells its counts here as it ends an epoch, as no batch follows.
        self._ends: Connection | None = None
        # By process, its generators before its first batch.
        self._first: dict[int, States] = {}
        # In a twin: the worker's iterator, which must never try to end the worker's processes.
        self._inherited: object = None
        self._generators = Generators({})
        self._search: Search | None = None
        # In a twin: the generators that only the dataset's own code can make.
        self._unmade: set[str] = set()
        # Of the script's process, whose other generators a forked one may draw from too.
        self.finds: Finds | None = None
        self.origins: dict[str, int] = {}
        self._has_loaded = False

    @property
    def seeder(self) -> torch.Generator:
        return self._user_loader.generator or torch.default_generator

    def restart(self, processes: Processes) -> None:
        self.processes, self._loader, self._first = processes, None, {}

    def close(self) -> None:
        """An epoch that is open may still hold a stream's processes."""
        if self._loader is not None and (lasting := self._loader._iterator) is not None:
            cast(Any, lasting)._shutdown_workers()
        self.restart(self.processes)

    def states(self) -> States:
        """Of its processes' generators, and whose turn it is."""
        if not (count := self._user_loader.num_workers):
            return {}
        return _flatten(self.processes.states) | {_TURN: b"%d" % (self.processes.turn % count)}

    def first_states(self) -> States:
        return _flatten(self._first)

    def take_states(self, states: States) -> States:
        """In a twin. It returns those that are not of its processes."""
        rest, held = dict(states), self.processes.states
        self.processes.turn = int(rest.pop(_TURN, self.processes.turn))
        for match in filter(None, map(_OF_PROCESS.fullmatch, states)):
            held[int(match[1])] = held.get(int(match[1]), {}) | {match[2]: rest.pop(match[0])}
        return rest

    def do_without_processes(self, batches: object) -> None:
        """In a twin, which can start none. It loads each batch as its process would have."""
        loader = self._user_loader
        if self._inherited or not loader.num_workers:
            return
        late = [*map(late_in, self.processes.states.values())]
        self._inherited, self.processes.states = (batches, self._loader), {}
        if loader.worker_init_fn:
            with self._as_process(0):
                loader.worker_init_fn(0)
        parts = loader.dataset, loader.collate_fn
        self._generators, search = search_in_process(*parts, loader.num_workers)
        for each in late:  # The other rank's processes have made the same.
            search.make(each)
        self._search, self._unmade = search, {it for each in late for it in search.unmade(each)}

    def _as_process(self, number: int) -> AbstractContextManager[None]:
        count, dataset = self._user_loader.num_workers, self._user_loader.dataset
        info = worker.WorkerInfo(id=number, num_workers=count, seed=0, dataset=dataset)
        return swapped(worker, _worker_info=info)

    def _load_here(self, indices: Any) -> Any:
        loader, generators, states = self._user_loader, self._generators, self.processes.states
        process = self.processes.turn % loader.num_workers
        if self._search and self._unmade:
            take_back = self._search.rehearsal(self._unmade)
            with self._as_process(process):
                samples = fetch(loader.dataset, indices, loader.batch_sampler is not None)
                self._search.open_parts(self._unmade)
            loader.collate_fn(samples)
            take_back()
            self._unmade = set()
        own, threads = generators.capture(), torch.get_num_threads()
        generators.restore(states.get(process, {}))
        torch.set_num_threads(1)
        with self._as_process(process):  # In here, collating would make shared memory.
            samples = fetch(loader.dataset, indices, loader.batch_sampler is not None)
        batch = loader.collate_fn(samples)
        torch.set_num_threads(threads)
        states[process], self.processes.turn = generators.capture(), process + 1
        generators.restore(own)
        return batch

    def draws_seed(self, epoch: int) -> bool:
        return epoch == 0 or not self._user_loader.persistent_workers

    def draw_seed(self, epoch: int) -> bytes:
        """Moves the script's generator as opening its loader would; returns the state before."""
        if self.first_seeding and not epoch:
            return self.first_seeding
        before = bytes(raw(self.seeder.get_state()))
        torch.empty((), dtype=torch.int64).random_(generator=self.seeder)
        return before

    def begin_epoch(self, seeding: bytes | None) -> None:
        """`seeding` is None where the processes outlive the epoch."""
        if seeding is None:
            self.processes.at_opening, self.processes.turn = dict(self.processes.states), 0
        else:
            self.restart(Processes(seeding))

    def stream(self) -> Iterator[Any]:
        """An IterableDataset's batches, from the start of the epoch, as `counting` gives them."""
        self._told_ends()  # Of an epoch that was cut short.
        batches = self._batches({"batch_size": self._user_loader.batch_size}, 0, [])
        return chain(batches, self._note_ends())

    def _note_ends(self) -> Iterator[Any]:
        for process, counts in self._told_ends():
            states = self.processes.states
            states[process] = states.get(process, {}) | {_COUNTS: counts}
        yield from ()

    def _told_ends(self) -> list[tuple[int, bytes]]:
        told = []
        while self._ends and self._ends.poll():
            told.append(msgspec.msgpack.decode(self._ends.recv_bytes()))
        return told

    def indexed(self, indices: Iterator[Any], seeds: Iterator[int] | None = None) -> Iterator[Any]:
        """Each of `seeds` is for the process that loads that batch."""
        if self._inherited:
            return map(self._load_here, indices)
        # PyTorch begins with process 0, so those whose turn is past first load a batch to drop.
        first = list(islice(indices, 1))
        decoys = first * (self.processes.turn % max(self._user_loader.num_workers, 1))
        indices = chain(first, indices)
        self._feed.indices = chain(decoys, map(_Seeded, indices, seeds) if seeds else indices)
        if self._user_loader.batch_sampler is None:
            return self._batches({"sampler": self._feed, "batch_size": None}, len(decoys), first)
        return self._batches({"batch_sampler": self._feed}, len(decoys), first)

    def _batches(self, order: dict[str, Any], decoys: int, first: list[Any]) -> Iterator[Any]:
        if self._loader is None:
            self._loader = self._copy(order, decoys, first)
        batches = islice(self._loader, decoys, None)
        return map(self._note_process, batches) if self._loader.num_workers else batches

    def _note_process(self, loaded: _Loaded) -> Any:
        process, states, first, at_opening, origins, batch = loaded
        self.processes.states[process], self.processes.origins[process] = states, origins
        if first:
            self._first[process] = first
        if at_opening:
            self.processes.at_opening[process] = at_opening
        self.processes.turn, self._has_loaded = process + 1, True
        return batch

    def _copy(self, order: dict[str, Any], decoys: int, first: list[Any]) -> DataLoader[Any]:
        loader, processes = self._user_loader, self.processes
        streams = "batch_sampler" not in order and "sampler" not in order
        states = processes.at_opening if streams else processes.states
        states = {at: with_remade(it, processes.states.values()) for at, it in states.items()}
        collate = (counting(loader) if streams else loader).collate_fn
        hooks = InProcess(loader.worker_init_fn, loader.collate_fn, collate, states, decoys)
        hooks.first, hooks.is_batched = first, loader.batch_sampler is not None
        hooks.lasts, hooks.loan = loader.persistent_workers, processes.loan
        if self.finds and loader.num_workers:
            hooks.inherited = self.finds.inherited(self.origins)
            hooks.may_refuse = not (self._has_loaded or self.finds.is_waived)
        if streams:
            self._ends, hooks.ends = Pipe(duplex=False)
            self._open_end = hooks.ends  # Or else the pipe would end with these processes.
        seeding = processes.seeding or raw(self.seeder.get_state())
        generator = torch.Generator()
        generator.set_state(torch.frombuffer(bytearray(seeding), dtype=torch.uint8))
        return DataLoader(
            loader.dataset,
            **order,
            drop_last=streams and loader.drop_last,
            generator=generator,
            num_workers=loader.num_workers,
            collate_fn=hooks.collate if loader.num_workers else collate,
            worker_init_fn=hooks.start,
            pin_memory=loader.pin_memory,
            timeout=loader.timeout,
            multiprocessing_context=loader.multiprocessing_context,
            prefetch_factor=loader.prefetch_factor,
            persistent_workers=loader.persistent_workers,
        )


def _flatten(by_process: dict[int, States]) -> States:
    return {f"{at}: {name}": it for at, states in by_process.items() for name, it in states.items()}


class _Feed(Iterable[Any]):
    indices: Iterator[Any]

    def __iter__(self) -> Iterator[Any]:
        return self.indices


@dataclass
class _Seeded:
    """It turns into its indices as the process takes it from its queue."""

    indices: Any
    seed: int

    def __reduce__(self) -> tuple[Any, ...]:
        return _seed_process, (self.indices, self.seed)


def _seed_process(indices: Any, seed: int) -> Any:
    InProcess.running.seed(seed)
    return indices


@dataclass
class InProcess:
    """Gives a process its generators back, and sends their states along with each batch."""

    running: ClassVar["InProcess"]
    user_start: Callable[[int], None] | None
    user_collate: Callable[[Any], Any]
    make_batch: Callable[[Any], Any]
    states: dict[int, States]
    decoys: int
    # The indices of a batch, if there is one.
    first: Sequence[Any] = ()
    is_batched: bool = False
    # The process outlives the epoch, so no `set_epoch` reaches it, and it may count them itself.
    lasts: bool = False
    ends: Connection | None = None
    loan: Loan | None = None
    # None unless the process is a fork.
    inherited: dict[str, list[Any]] | None = None
    # It is a relaunch's, and not one that goes on after a fault.
    may_refuse: bool = False

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"inherited": None}

    def start(self, process: int) -> None:
        if self.user_start:
            self.user_start(process)
        info = get_worker_info()
        assert info is not None
        self._process, self._dataset, self._batches = process, info.dataset, 0
        self._seeding: Seeding | None = None
        InProcess.running = self
        self._find_generators(info.num_workers)
        saved = self._take_up(self.states.get(process, {}))
        self._after_decoy = self._generators.capture() | saved
        self._generators.restore(self._after_decoy)
        self._undo_decoy = self._rehearsal(()) if process < self.decoys else None
        self._at_opening: States | None = None
        self._first_counts = _counts(info.dataset)
        for name, count in msgspec.json.decode(saved.get(_COUNTS, b"{}")).items():
            setattr(info.dataset, name, count)
        if self.lasts and isinstance(info.dataset, IterableDataset):
            self._watch_openings()

    def _find_generators(self, processes: int) -> None:
        self._generators, self._search = search_in_process(
            self._dataset, self.user_collate, processes
        )
        self._origins = hashes(self._generators.capture())
        known, room = self._generators.held.values(), ROOM_BYTES // processes
        if self.inherited is None:
            self._strays = strays.Strays.find(known, room)
        else:
            self._strays = strays.Strays.among(self.inherited, known, room)

    def _take_up(self, saved: States) -> States:
        """Makes the generators that it had, and returns their states."""
        loan, process, search = None if saved else self.loan, self._process, self._search
        theirs = loan.states.get(process, {}) if loan else saved
        search.make(late := late_in(theirs))
        names = {it for it in theirs.keys() - {_COUNTS, LATE} if not it.startswith(strays.PREFIX)}
        # A dataset may also make or seed its generators as it loads a process's first batch.
        if self.first and (loan or names - Generators({}).names):
            take_back = self._rehearsal(None if loan else names)
            self.make_batch(fetch(self._dataset, self.first[0], self.is_batched))
            search.open_parts(search.unmade(late))
            take_back()
        if (unmade := search.unmade(late)) and self.may_refuse and not loan:
            raise refuse_unmade(min(unmade))
        search.renew(unmade, mix(theirs, loan and loan.label))
        if not loan:
            self._strays.restore(saved)
            return saved
        if any(it.startswith(strays.PREFIX) for states in loan.states.values() for it in states):
            self._strays.renew(self._strays.named, mix(loan.label, process))
        is_stream = isinstance(self._dataset, IterableDataset)
        return loan.states_for(process, self._generators, self._origins, is_stream)

    def _rehearsal(self, wanted: Collection[str] | None) -> Callable[[], object]:
        take_back, put_back = self._search.rehearsal(wanted), self._strays.keeping()
        return lambda: [undo() for undo in (take_back, put_back)]

    def _watch_openings(self) -> None:
        """A stream may count, or draw, after its last batch. Only this process's class changes."""
        kind: Any = type(self._dataset)
        opens = kind.__iter__

        def noting(stream: object) -> Any:
            if stream is not self._dataset:
                return opens(stream)
            self._at_opening = self._states()
            return then_tell(opens(stream))

        def then_tell(samples: Iterator[Any]) -> Iterator[Any]:
            with suppress(StopIteration):
                while True:  # A loop over a stream that is its own iterator would open it again.
                    yield next(samples)
            assert self.ends
            self.ends.send_bytes(msgspec.msgpack.encode((self._process, self._states()[_COUNTS])))

        kind.__iter__ = noting

    def _states(self) -> States:
        states = self._generators.capture() | self._strays.capture() | self._search.packed()
        if self.lasts:
            counts, is_stream = _counts(self._dataset), isinstance(self._dataset, IterableDataset)
            # Any other number may be its rank, or a descriptor that was -1.
            moved = {n for n, it in self._first_counts.items() if 0 <= it != counts.get(n)}
            kept = (n for n in counts if _EPOCH.fullmatch(n) or (is_stream and n in moved))
            states[_COUNTS] = msgspec.json.encode({name: counts[name] for name in kept})
        return states

    def seed(self, seed: int) -> None:
        """For one batch."""
        self._seeding = self._generators.seeding(mix(seed, "load"))

    def collate(self, samples: Any) -> _Loaded:
        batch, self._batches = self.make_batch(samples), self._batches + 1
        if seeding := self._seeding:
            self._seeding = None
            seeding.end()
        if undo := self._undo_decoy:
            self._undo_decoy = None
            undo()
        self._search.refresh(may_wait=True)
        at_opening, self._at_opening = self._at_opening, None
        first = self._after_decoy if self._batches == 1 else None
        return self._process, self._states(), first, at_opening, self._origins, batch


def _counts(dataset: object) -> dict[str, int]:
    return {name: it for name, it in getattr(dataset, "__dict__", {}).items() if type(it) is int}
