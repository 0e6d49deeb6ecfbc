"""Datasets whose `set_epoch` builds on what it did before, as a shuffle in place does.

A resume tells them every earlier epoch again, so their own code puts all of their parts in order.
"""

import logging
import sys
from collections.abc import Callable, Iterator, Sequence
from copy import copy
from typing import Any, NamedTuple

import numpy as np
from torch import Tensor
from torch.utils.data import Dataset, IterableDataset

from cotune.core.errors import InputError
from cotune.torch.data import rehearsal, twists
from cotune.torch.data.generators import Generators, States, parts_of
from cotune.torch.saving import datasets, variants

# Of the generators' whole states in a log, which is in each bookmark: 30 to 60 large ones.
MOST_BYTES, _SMALL_BYTES = 200_000, 256
# Past this, a state is logged by how far it has gone on, though that takes a search.
_SHORT_LOG_BYTES = MOST_BYTES // 8
# A larger array is not copied, so a process cannot take back a shuffle of it.
_LARGEST_COPY = 1 << 28
_PATIENCE_S = 15.0
_BUILDS_ON = 2

LOST = (
    "the order that the dataset's set_epoch gave this epoch cannot be had again, so samples would "
    "be lost or repeated. Give it a generator of its own; load the weights from an export, and "
    "train under a new job name"
)

_log = logging.getLogger(__name__)


class Told(NamedTuple):
    epoch: int
    # The generators that `set_epoch` moved, as it found them. Empty: as it had left them.
    generators: States
    # Those that it found further on from there.
    further: dict[str, twists.Further] = {}  # noqa: RUF012


def is_dataset(part: object) -> bool:
    return hasattr(type(part), "__getitem__") and not isinstance(part, IterableDataset)


class Telling:
    """`find_generators` notes any that a dataset has made or replaced."""

    def __init__(self, generators: Generators, find_generators: Callable[[], None]) -> None:
        self._generators, self._find_generators = generators, find_generators
        # For a bookmark, and from one. It stays empty for datasets that forget earlier epochs.
        self.log: list[Told] = []
        # What this process's datasets have heard, and where the last of it left the generators.
        self._heard: list[Told] = []
        self._left: States = {}
        # Where each generator was left by the last telling that moved it.
        self._ends: States = {}
        self._first: _Arrangement | None = None
        self._is_tried = False
        # The log has been dropped, so the datasets' order cannot be had again.
        self.is_lost = False

    def catch_up(self, parts: Sequence[Any], epoch: int) -> bool:
        """Call it before `tell`. True if it may have moved the generators, or found more."""
        if not self._is_tried and parts:
            self._is_tried = True
            if self.log or builds_on(parts, epoch, self._generators):
                self._first = _Arrangement(parts)
        if not self._first:
            return False
        earlier = [it for it in self.log if it.epoch < epoch]
        wanted = [*(it.epoch for it in earlier), epoch]
        if [it.epoch for it in self._heard] != wanted[: len(self._heard)]:
            self._first.restore()
            self._heard, self._ends = [], {}
            self._find_generators()
        for told in earlier[len(self._heard) :]:
            ends, further = self._ends, told.further
            found = {n: twists.follow(ends[n], further[n]) for n in further.keys() & ends.keys()}
            self._generators.restore(ends | found | {n: s for n, s in told.generators.items() if s})
            self.tell(parts, told.epoch)
            self._find_generators()
        return True

    def tell(self, parts: Sequence[Any], epoch: int) -> None:
        if not self._first:
            return _tell(parts, epoch)
        if self._heard and self._heard[-1].epoch == epoch:
            self._generators.restore(self._left)
            self.log = self._heard
            return
        before = self._generators.capture()
        _tell(parts, epoch)
        after = self._generators.capture().items()
        self._left = {name: state for name, state in after if state != before[name]}
        self.log = self._heard = [*self._heard, self._told(epoch, before)]
        self._ends |= self._left
        if self._logged_bytes > MOST_BYTES:
            self.log, self._first, self.is_lost = [], None, True
            words = "from epoch %d on a resume cannot repeat the dataset's order, and is refused"
            _log.warning(f"{words} in mid-epoch: give its set_epoch a generator of its own", epoch)

    def _told(self, epoch: int, before: States) -> Told:
        told, is_long = Told(epoch, {}, {}), self._logged_bytes > _SHORT_LOG_BYTES
        for name in self._left:
            state, end = before[name], self._ends.get(name, b"")
            if state != end and is_long and (further := twists.between(end, state)):
                told.further[name] = further
            else:
                told.generators[name] = b"" if state == end else state
        return told

    @property
    def _logged_bytes(self) -> int:
        sizes = (len(state) for it in self._heard for state in it.generators.values())
        return sum(size for size in sizes if size > _SMALL_BYTES)


def _tell(parts: Sequence[Any], epoch: int) -> None:
    for part in parts:
        part.set_epoch(epoch)


def builds_on(
    parts: Sequence[Any],
    epoch: int,
    generators: Generators,
    tell: Callable[[Sequence[Any], int], object] = _tell,
) -> bool:
    """A copy of the process tells that epoch before and after the next. False if in doubt."""
    if sys.platform != "linux":
        return False
    if (code := rehearsal.fork(_PATIENCE_S)) is not None:
        return code == _BUILDS_ON

    def after(*epochs: int) -> None:
        for each in epochs:
            with generators.seeded(each):
                tell(parts, each)

    # What they hold comes first, as reading a sample may end the copy.
    for look in _held, lambda parts: list(map(variants.samples_of, parts)):
        after(epoch)
        if (first := look(parts)) == look(parts):
            after(epoch + 1, epoch)
            if look(parts) != first:
                rehearsal.leave(_BUILDS_ON)
    rehearsal.leave(0)


def _held(parts: Sequence[Any]) -> object:
    return list(map(datasets.marks, parts))


class _Arrangement:
    """What the datasets held at first, for a job that goes back to an earlier epoch."""

    def __init__(self, parts: Sequence[Any]) -> None:
        self._parts, self._digest = parts, _held(parts)
        self._kept = [(vars(it), {*vars(it)}, dict(_copies(vars(it)))) for it in _holders(parts)]

    def restore(self) -> None:
        for attributes, names, kept in self._kept:
            for name in attributes.keys() - names:
                del attributes[name]
            for name, (value, items) in kept.items():
                attributes[name] = value
                if items is not None:
                    value[:] = items
        if _held(self._parts) != self._digest:
            raise InputError(
                "the job must go back to an earlier epoch, but cannot undo what the dataset's "
                "set_epoch has done since; launch it again"
            )


def _holders(parts: Sequence[Any]) -> list[object]:
    inner = (it for part in parts for it in parts_of(part, "").values() if isinstance(it, Dataset))
    return list({id(it): it for it in (*parts, *inner) if hasattr(it, "__dict__")}.values())


def _copies(attributes: dict[str, Any]) -> Iterator[tuple[str, tuple[Any, Any]]]:
    """Each value, and a copy of its items if those could be moved."""
    for name, value in attributes.items():
        if isinstance(value, Tensor) and value.ndim and not value.is_sparse:
            if value.nbytes <= _LARGEST_COPY:
                is_free = value.is_contiguous() and not value.requires_grad
                yield name, (value, value.clone() if is_free else None)
        elif type(value) is np.ndarray and value.ndim and value.flags.writeable:
            if value.nbytes <= _LARGEST_COPY:
                yield name, (value, value.copy())
        else:
            yield name, (value, copy(value) if isinstance(value, list) else None)
