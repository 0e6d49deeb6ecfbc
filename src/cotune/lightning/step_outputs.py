"""The lists in which a module or a callback gathers its steps' outputs, for the epoch's end.

Lightning's manual recommends them, though its checkpoint leaves them out. A job saves after any
step, so its relaunch may go straight to a hook that reads them.
"""

import logging
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from operator import is_
from typing import Any

import torch
from torch import Tensor
from torch.utils._pytree import tree_leaves

from cotune.core.errors import InputError
from cotune.torch.checkpoint import snapshots

# In a rank's own part of a checkpoint. An output may hold every prediction.
ROOM_BYTES = 256 * 1024

_log = logging.getLogger(__name__)


class StepOutputs:
    def __init__(self, trainer: Any) -> None:
        self._trainer, self._place = trainer, [trainer.global_rank, trainer.world_size]
        # The attributes that were empty as the epoch's steps began. Any other outlasts epochs.
        self._watched: set[str] = set()
        # The lists that have got an earlier launch's outputs, each with those.
        self._restored: list[tuple[list[Any], list[Any]]] = []
        # The open epoch has steps of an earlier launch, whose outputs are not all here.
        self._lacks_some = False

    def watch(self) -> None:
        """Before an epoch's first step in this launch."""
        self._watched = {name for name, it in self._attributes() if not any(_lists(it).values())}

    def now(self) -> dict[str, Any]:
        held = {name: _lists(it) for name, it in self._attributes() if name in self._watched}
        lists = [[name, key, [*it]] for name in held for key, it in held[name].items() if it]
        return {"lists": lists, "place": self._place, "is whole": not self._lacks_some}

    def take_back(self, noted: Mapping[str, Any]) -> None:
        """To what `now` gave, as an aborted step's outputs come again."""
        before = {(name, key): outputs for name, key, outputs in noted["lists"]}
        for name, value in self._attributes():
            for key, held in _lists(value).items() if name in self._watched else ():
                held[:] = before.get((name, key), ())

    def restore(self, saved: Mapping[str, Any] | None) -> None:
        """As a launch begins inside an epoch. Up to 0.5.1 they were not saved."""
        self._lacks_some = not (saved and saved["is whole"])
        if not saved:
            return
        if self._lacks_some or (saved["lists"] and saved["place"] != self._place):
            _log.warning("this epoch's lists of step outputs are not as in an unbroken run")
        owners = self._owners()
        for name, key, outputs in saved["lists"]:
            owner, _, attribute = name.rpartition(".")
            if owner not in owners:
                continue
            # `on_train_epoch_start` may have made it, and does not come again.
            held = vars(owners[owner]).setdefault(attribute, [] if key is None else {})
            if key is not None and isinstance(held, dict):
                held = held.setdefault(key, [])
            if held == []:  # Otherwise the script has restored it.
                held += outputs
                self._watched.add(name)
                self._restored.append((held, [*held]))

    @contextmanager
    def explained(self) -> Iterator[None]:
        """Around hooks that may read the lists."""
        try:
            yield
        except Exception as error:
            if self._lacks_some:
                error.add_note(
                    "The job has resumed inside this epoch, and its checkpoint lacks some steps' "
                    "outputs. If this hook reads a list of those, let it pass over an empty one."
                )
            raise

    def end_epoch(self) -> None:
        """A list that the epoch's end has left alone is the script's own, and so starts again."""
        for held, earlier in self._restored:
            if len(held) >= len(earlier) and all(map(is_, held, earlier)):
                del held[: len(earlier)]
        self._restored, self._lacks_some = [], False

    def _owners(self) -> dict[str, object]:
        own = (
            it for it in self._trainer.callbacks if not type(it).__module__.startswith("lightning.")
        )
        return {"module": self._trainer.lightning_module} | {it.state_key: it for it in own}

    def _attributes(self) -> Iterator[tuple[str, Any]]:
        for owner, its in self._owners().items():
            held = vars(its).items()
            yield from ((f"{owner}.{n}", it) for n, it in held if isinstance(it, list | dict))


def fitting(outputs: Mapping[str, Any]) -> dict[str, Any]:
    """For a checkpoint: of each list, the latest outputs that its share of the room can hold."""
    room = ROOM_BYTES / (len(outputs["lists"]) or 1)
    latest = [(name, key, len(its), _latest(its, room)) for name, key, its in outputs["lists"]]
    # Lists of one length may be read in pairs, as predictions and targets are.
    counts: dict[int, int] = {}
    for *_, length, kept in latest:
        counts[length] = min(counts.get(length, length), len(kept))
    lists = [[name, key, kept[len(kept) - counts[length] :]] for name, key, length, kept in latest]
    is_whole = all(length == count for length, count in counts.items())
    return {**outputs, "lists": lists, "is whole": outputs["is whole"] and is_whole}


def _lists(value: Any) -> Mapping[Any, list[Any]]:
    """A dict may hold one for each figure."""
    if isinstance(value, list):
        return {None: value}
    return {key: it for key, it in value.items() if type(it) is list and type(key) in (str, int)}


def _latest(outputs: Any, room: float) -> Any:
    count, size = 0, 0
    for each in reversed(outputs):  # So that nothing large is copied.
        if (size := size + sum(getattr(it, "nbytes", 1) for it in tree_leaves(each))) > room:
            break
        count += 1
    while count:
        kept = _stacked([*outputs[-count:]])
        try:
            snapshots.check_storable({"outputs": kept})
        except InputError:
            break
        if len(snapshots.pack({"outputs": kept})) <= room:
            return kept
        count //= 2
    return []


def _stacked(outputs: list[Any]) -> Any:
    """A loss takes far less room than a tensor's name."""
    kinds = {(it.shape, it.dtype) if type(it) is Tensor else None for it in outputs}
    return torch.stack(outputs).detach() if len(kinds) == 1 and None not in kinds else outputs
