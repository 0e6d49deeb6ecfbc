"""Loaders with `persistent_workers` inside a loop of the script's own, which the job cannot copy.

Such a loader draws its processes' seed only when it first opens, and so shuffles otherwise then.
"""

import logging
import sys
import threading
import traceback
from collections.abc import Iterator, Mapping
from contextlib import suppress
from itertools import chain
from typing import Any

from torch.utils.data import DataLoader, IterableDataset
from torch.utils.data.dataloader import _MultiProcessingDataLoaderIter

from cotune.torch.data import anatomy
from cotune.torch.generators import Generators
from cotune.torch.loader_processes import open_idle, restore, states_of

_PATIENCE_S = 2.0
UNSAVED = (
    "the generators of persistent_workers cannot be saved while a wrapper leaves their loader "
    "unfinished or reads it in a thread, so a resume would draw other numbers: read it to its end, "
    "or pass persistent_workers=False"
)

_log = logging.getLogger(__name__)


class LastingLoaders:
    def __init__(self, parts: Mapping[str, object]) -> None:
        hidden = () if anatomy.is_stock(parts["loader"]) else parts.values()
        loaders = [it for it in hidden if isinstance(it, DataLoader) and it.persistent_workers]
        indexed = [it for it in loaders if not isinstance(it.dataset, IterableDataset)]
        self._unopened = [it for it in indexed if it._iterator is None]
        self._loaders = loaders
        self._holders = {id(it) for it in hidden if hasattr(it, "__dict__")}
        self._lingering: set[threading.Thread] = set()
        # By epoch, for each loader: the generators in its processes as that began, if known.
        self.openings: dict[int, list[bytes]] = {}
        # Their processes may draw other numbers after a resume, so an order shows in no batch.
        self.hide_order = bool(indexed) and all(map(anatomy.has_stock_samplers, indexed))

    def __bool__(self) -> bool:
        return bool(self._loaders)

    def resume(self, epoch: int, generators: Generators, seed: int) -> None:
        """Leaves each as an unbroken run would have it before that epoch: opened, or not."""
        for loader in self._unopened:
            if not epoch:
                loader._iterator = None
            elif loader._iterator is None:
                with generators.seeded(seed):
                    open_idle(loader)
        if epoch in self.openings and not self._has_other_reader():
            for loader, states in zip(self._loaders, self.openings[epoch], strict=False):
                if states:
                    if not _is_at_rest(loader):  # The wrapper may yet wait for those batches.
                        loader._iterator = None
                    restore(loader, states)

    def noting_end(self, epoch: int, items: Iterator[Any]) -> Iterator[Any]:
        return chain(items, self._end(epoch)) if self._loaders else items

    def _end(self, epoch: int) -> Iterator[Any]:
        self.openings = {at: states for at, states in self.openings.items() if at == epoch}
        if not self._has_other_reader():
            each = [states_of(it) if _is_at_rest(it) else b"" for it in self._loaders]
            self.openings[epoch + 1] = each
        if not epoch and not all(self.openings.get(1, [b""])):
            _log.warning("%s. A resume is refused until then", UNSAVED)
        yield from ()

    def _has_other_reader(self) -> bool:
        """A thread of the wrapper's would take the processes' answers, or lose its batches."""
        for thread in filter(self._may_read, threading.enumerate()):
            if thread not in self._lingering:  # One that has just given the last batch is ending.
                with suppress(RuntimeError):
                    thread.join(_PATIENCE_S)
            if thread.is_alive():
                self._lingering.add(thread)
                return True
        return False

    def _may_read(self, thread: threading.Thread) -> bool:
        top = sys._current_frames().get(thread.ident or 0)
        if top is None or thread is threading.current_thread():
            return False
        held = (it for frame, _ in traceback.walk_stack(top) for it in [*frame.f_locals.values()])
        return not self._holders.isdisjoint(map(id, held))


def _is_at_rest(loader: DataLoader[Any]) -> bool:
    """Its processes are PyTorch's own, and owe no batch."""
    iterator = loader._iterator
    if type(iterator) is not _MultiProcessingDataLoaderIter:
        return False
    return not (iterator._tasks_outstanding and any(iterator._workers_status))
