"""Saves the generators in the processes of loaders with `persistent_workers`.

These are the loaders that the job cannot copy: an evaluation's, and those that a trainer combines
or a script wraps.
"""

import traceback
import zlib
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from copy import copy
from dataclasses import dataclass, field
from typing import Any

import msgspec
from torch.utils.data import DataLoader, _DatasetKind, get_worker_info
from torch.utils.data._utils.worker import _ResumeIteration

from cotune.torch.generators import Generators, States
from cotune.torch.search import late_in, search_in_process


class Evaluations:
    """A loader draws its processes' seed only when it first opens, so no relaunch may do that."""

    def __init__(self, rank: int) -> None:
        self._rank = rank
        self._states: dict[str, bytes] = {}
        # Those that a checkpoint gave, and that no loader has taken up yet.
        self._due: set[str] = set()
        self._read: dict[str, Any] = {}

    @contextmanager
    def evaluating(self) -> Iterator[None]:
        yield
        read, self._read = self._read, {}
        self._states |= {name: states_of(loader) for name, loader in read.items()}

    def will_read(self, name: str, loader: object) -> None:
        if _lasts(loader):
            if name in self._due:
                self._due.remove(name)
                restore(loader, self._states[name])
            self._read[name] = loader

    def has_read(self, name: str, loader: Any) -> None:
        """Before training began, which a relaunch may or may not do again."""
        if _lasts(loader) and loader._iterator is not None and name not in self._due:
            self._states[name] = states_of(loader)

    def state_dict(self) -> dict[str, Any]:
        return {"rank": self._rank, "states": dict(self._states)}

    def load_state_dict(self, saved: Any, /) -> None:
        states = saved["states"] if saved else {}
        self._states = {name: it * (saved["rank"] == self._rank) for name, it in states.items()}
        self._due = set(states)


class Epochs:
    """A job resumes an epoch by reading it again, so the processes go back to where it began."""

    def __init__(self, loaders: Sequence[object], rank: int) -> None:
        self._loaders = list(filter(_lasts, loaders))
        self._state: dict[str, Any] = {"rank": rank, "epoch": -1, "opening": [], "ending": []}
        self._is_loaded = False

    def open(self, epoch: int) -> None:
        at, held = self._state["epoch"], self._state
        openings = {at - 1: held.get("earlier", []), at: held["opening"], at + 1: held["ending"]}
        opening, earlier = openings.get(epoch, []), openings.get(epoch - 1, [])
        if epoch <= at or self._is_loaded:
            for loader, states in zip(self._loaders, opening, strict=False):
                restore(loader, states)
        self._state = held | {"epoch": epoch, "earlier": earlier, "opening": opening, "ending": []}
        self._is_loaded = False

    def end(self) -> None:
        """The last batch has been read."""
        self._state = self._state | {"earlier": [], "ending": list(map(states_of, self._loaders))}

    def state_dict(self) -> Mapping[str, Any]:
        return self._state

    def load_state_dict(self, saved: Any, /) -> None:
        """In the epoch that is open, the job may read on without a word."""
        own = self._state
        if saved and saved["rank"] == own["rank"] and saved["epoch"] != own["epoch"]:
            self._state, self._is_loaded = saved, True


def states_of(loader: Any) -> bytes:
    """Between two readings."""
    return zlib.compress(msgspec.msgpack.encode(_ask(loader, {})), level=1)


def restore(loader: Any, packed: bytes) -> None:
    if loader._iterator is None:
        with Generators({"own": loader.generator}).seeded(0):
            open_idle(loader)
    if packed:
        _ask(loader, msgspec.msgpack.decode(zlib.decompress(packed), type=dict[int, States]))


def open_idle(loader: DataLoader[Any]) -> None:
    """With nothing to load, as a sampler may count the times that it is read."""
    idle = copy(loader)
    vars(idle).update(sampler=(), batch_sampler=None if loader.batch_sampler is None else ())
    loader._iterator = idle._get_iterator()
    loader._iterator._index_sampler = loader._index_sampler


def _lasts(loader: Any) -> bool:
    return isinstance(loader, DataLoader) and loader.persistent_workers


def _ask(loader: Any, states: Mapping[int, States]) -> dict[int, States]:
    """Each process takes its own of `states`, and answers after all that it had yet to load."""
    if (iterator := loader._iterator) is None:
        return {}
    queues, answers = iterator._index_queues, dict[int, States]()
    for number, queue in enumerate(queues):
        queue.put(_Question(states.get(number, {}), iterator._shared_seed))
    while len(answers) < len(queues):
        if isinstance(answer := iterator._get_data()[0], _Answer):
            answers[answer.process] = answer.states
    return answers


@dataclass(frozen=True)
class _Answer(_ResumeIteration):
    """PyTorch's process sends back whatever tells it that a new reading begins."""

    process: int = 0
    states: States = field(default_factory=dict)


@dataclass
class _Question:
    """It turns into the answer as the process takes it from its queue."""

    states: States
    seed: int | None

    def __reduce__(self) -> tuple[Any, ...]:
        return _answer, (self.states, self.seed)


def _answer(states: States, seed: int | None) -> _Answer:
    info = get_worker_info()
    assert info is not None
    frames = (frame for frame, _ in traceback.walk_stack(None))
    collate = next(it.f_locals["collate_fn"] for it in frames if "collate_fn" in it.f_locals)
    generators, search = search_in_process(info.dataset, collate, info.num_workers)
    search.make(late_in(states))
    generators.restore(states)
    _skip_one_opening()
    return _Answer(seed, info.id, generators.capture() | search.packed(takes_all=True))


def _skip_one_opening() -> None:
    """The process would open its dataset next, and a stream may count the times."""
    kind: Any = _DatasetKind
    stock = vars(kind)["create_fetcher"]
    kind.create_fetcher = lambda *_: setattr(kind, "create_fetcher", stock)
