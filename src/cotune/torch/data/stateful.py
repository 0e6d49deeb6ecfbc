"""Saves and restores a loader, and its parts, by their own `state_dict`."""

from collections.abc import Iterator, Mapping
from contextlib import AbstractContextManager, nullcontext
from itertools import count
from typing import Any, TypeAlias, cast

import msgspec
from msgspec.structs import replace
from torch.utils.data import DataLoader, IterableDataset

from cotune.core.errors import InputError
from cotune.torch.checkpoint import snapshots
from cotune.torch.contents import digest
from cotune.torch.data import anatomy
from cotune.torch.data.stateful_processes import StatefulProcesses
from cotune.torch.generators import Generators, States

# Packed, by the path to each part.
PartStates: TypeAlias = dict[str, bytes]

# They go twice into a rank's own part of a checkpoint, which must fit in one message.
MOST_BYTES = 192 * 1024
_END = object()


def resumes_by_state(loader: object) -> bool:
    return anatomy.has_state(loader) and not anatomy.is_stock(loader)


class StatefulParts:
    """Those inside a loader: its samplers, datasets, collate function and their helpers."""

    def __init__(self, parts: Mapping[str, Any], is_declared: bool) -> None:
        """If the data `is_declared`, it does without a state that no checkpoint can hold."""
        self.parts: dict[str, Any] = {}
        # Of those that give an order, before any reading.
        self.unread: PartStates = {}
        for path, part in parts.items():
            if _is_torchdatas(part):
                continue  # Asking would open it, and a replay does as well.
            try:
                state, self.parts[path] = _pack(path, part), part
            except InputError:
                if not is_declared:
                    raise
            else:
                self.unread |= {path: state} if anatomy.gives_order(part) else {}
        # One is a dataset or a collate function, say. A trainer's own part is not counted.
        self.see_samples = len(self.parts) > len(self.unread)

    @property
    def order_is_whole(self) -> bool:
        """Those that give an order are inside Lightning's wrapper, which splits what they give."""
        return bool(self.unread) and all(".dataset._sampler" in path for path in self.unread)

    def capture(self) -> PartStates:
        states = {path: _pack(path, part) for path, part in self.parts.items()}
        _require_room("the loader's parts", sum(map(len, states.values())))
        return states

    def restore(self, states: PartStates) -> None:
        """Only where they differ: a sampler that loads its place may skip to it at its next use."""
        for path, part in self.parts.items():
            if path in states and states[path] != _pack(path, part):
                _load(part, states[path])

    def without_orders(self, states: PartStates) -> PartStates:
        return {path: state for path, state in states.items() if path not in self.unread}


class Cursor(msgspec.Struct):
    """A loader's state just before a read, and the generators that the read found."""

    state: bytes
    generators: States
    # Of what it gave. None if the epoch's first read drew no random number.
    digest: int | None = None
    # Of the generators in each of the loader's processes.
    processes: dict[int, States] = {}

    @classmethod
    def of(cls, state: object) -> "Cursor":
        return cls(snapshots.pack({"loader": state}), {})

    def bare(self) -> "Cursor":
        """To open its epoch anew, with the script's generators as they are then."""
        return Cursor(self.state, {}, processes=self.processes)

    def unpacked(self) -> Any:
        return snapshots.unpack([self.state])[0]["loader"]


class _Named:
    """Stands for the loader in the script's `state`, where releases up to 0.4.0 saved it."""

    def __init__(self) -> None:
        # It is a batch too far on, except between epochs.
        self.saved: Cursor | None = None

    def state_dict(self) -> dict[str, Any]:
        return {}

    def load_state_dict(self, state: Any, /) -> None:
        self.saved = Cursor.of(state) if state else self.saved


class StatefulLoader:
    """A loader whose state says where its next reading begins.

    The job is a batch ahead of the script, so it notes the state before each read.
    """

    def __init__(self, loader: Any, generators: Generators) -> None:
        self._loader, self._generators = loader, generators
        # By the number of the epoch's batches that came before.
        self._cursors: dict[int, Cursor] = {}
        # The next `read` begins there.
        self.start: tuple[int, Cursor] | None = None
        self.first: Cursor | None = None
        self.named = _Named()
        self._batches: Iterator[Any] | None = None
        self._after_read = b""
        has_processes = _is_torchdatas(loader) and loader.num_workers
        self._processes = StatefulProcesses(loader) if has_processes else None

    def _hooked(self) -> AbstractContextManager[None]:
        return self._processes.hooked() if self._processes else nullcontext()

    def _iterator(self) -> Iterator[Any]:
        with self._hooked():
            return cast(Iterator[Any], iter(self._loader))

    def _state(self) -> bytes:
        with self._hooked():  # Asking may open it.
            return _pack("loader", self._loader)

    def cursors(self, drawn_from: set[str]) -> dict[int, Cursor]:
        return {
            number: replace(
                it, generators={n: s for n, s in it.generators.items() if n in drawn_from}
            )
            for number, it in self._cursors.items()
        }

    def holds_place(self, cursor: Cursor) -> bool:
        """If not, its epoch is read again.

        torchdata miscounts what it skips of a stream that has no state, and the state of one of
        Hugging Face's leaves out a shuffle's buffer.
        """
        loader = self._loader
        if not (_is_torchdatas(loader) and isinstance(loader.dataset, IterableDataset)):
            return True
        if hasattr(loader.dataset, "state_dict"):
            return anatomy.has_state(loader.dataset)
        state = cursor.unpacked()
        by_process = state.get("_snapshot", {}).get("_worker_snapshots", {"": state}).values()
        return any((it.get("fetcher_state") or {}).get("dataset_iter_state") for it in by_process)

    def keep_last(self, cursors: int) -> None:
        self._cursors = dict([*self._cursors.items()][-cursors:])

    def set_by_script(self) -> bytes:
        """Its state, if that has changed since the last read."""
        state = self._after_read and self._state()
        return b"" if state == self._after_read else state

    def restore(self, set_by_script: bytes) -> None:
        if set_by_script and set_by_script != self.set_by_script():
            _load(self._loader, set_by_script)
            self._batches = None

    def read(self, passed: int) -> tuple[int, Iterator[Any]]:
        """How many of the epoch's batches it has passed, and the rest."""
        (passed, start), self.start = self.start or (passed, None), None
        self._cursors, opening = {}, self._generators.capture()
        self._open(start)
        return passed, self._read_on(passed, start, opening)

    def _open(self, start: Cursor | None) -> None:
        if self._processes and start:
            self._processes.begin_with(start.processes)
        elif self._processes:
            self._processes.end_epoch()
        if start:
            _load(self._loader, start.state)
        self._batches = self._iterator()

    def _read_on(self, passed: int, start: Cursor | None, opening: States) -> Iterator[Any]:
        self._generators.restore(start.generators if start else {})
        may_shuffle = bool(start and start.digest is not None)
        for number in count(passed):
            state = start.state if start else self._state()
            processes = dict(self._processes.states) if self._processes else {}
            cursor = Cursor(state, self._generators.capture(), processes=processes)
            self._cursors[number] = cursor
            batch = self._next_again(start, number, opening) if start else self._next()
            start, self.first = None, self.first or cursor
            may_shuffle |= not number and self._generators.capture() != cursor.generators
            cursor.digest = digest(batch) or 0 if may_shuffle else None
            self._after_read = self._state()
            if batch is _END:
                return
            yield batch

    def _next_again(self, start: Cursor, number: int, opening: States) -> Any:
        batch = self._next()
        if batch is _END and not number:  # That state was of the last epoch's end.
            self._open(None)
        elif start.digest is not None and start.digest != digest(batch):
            # Its first read may shuffle, and must then find the generators as the epoch's did.
            self._generators.restore(opening)
            self._open(start)
        else:
            return batch
        return self._next()

    def _next(self) -> Any:
        if self._batches is None:
            self._batches = self._iterator()
        batch = next(self._batches, _END)
        if self._processes and batch is _END:
            self._processes.end_epoch()
        elif self._processes:
            self._processes.note(batch)
        return batch


def _is_torchdatas(loader: object) -> bool:
    home = getattr(getattr(type(loader), "state_dict", None), "__module__", None) or ""
    return home.startswith("torchdata.") and isinstance(loader, DataLoader)


def _pack(path: str, part: Any) -> bytes:
    packed = snapshots.pack({path: part.state_dict()})
    _require_room(path, len(packed))
    return packed


def _load(part: Any, packed: bytes) -> None:
    [state] = snapshots.unpack([packed])[0].values()
    part.load_state_dict(state)


def _require_room(name: str, size: int) -> None:
    if size > MOST_BYTES:
        raise InputError(
            f"the state_dict of {name} takes {size:,} bytes, and a checkpoint holds {MOST_BYTES:,} "
            'for each rank\'s data: derive the order from the epoch, and pass data_order="epoch"'
        )
