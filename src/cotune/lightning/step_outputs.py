"""The lists in which a module or a callback gathers its steps' outputs, for the epoch's end.

Lightning's manual recommends them, though its checkpoint leaves them out. A job saves after any
step, so its relaunch may go straight to a hook that reads them.
"""

import logging
from collections.abc import Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from itertools import accumulate
from operator import is_
from typing import Any

import torch
from lightning.pytorch.trainer import call
from torch import Tensor
from torch.utils._pytree import tree_leaves

from cotune.core.errors import InputError
from cotune.torch.checkpoint import snapshots
from cotune.torch.tools import swapped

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
        # The open epoch has steps of an earlier launch, whose outputs are not all here; how many.
        self._lacks_some, self._lost_at = False, 0

    def watch(self) -> None:
        """Before an epoch's first step in this launch."""
        self._watched = {name for name, it in self._attributes() if not any(_lists(it).values())}

    def now(self) -> dict[str, Any]:
        held = {name: _lists(it) for name, it in self._attributes() if name in self._watched}
        lists = [[name, key, [*it]] for name in held for key, it in held[name].items() if it]
        at = [self._trainer.fit_loop.open_epoch, *(len(it) for *_, it in lists)]
        return {"lists": lists, "place": self._place, "is whole": not self._lacks_some, "at": at}

    def take_back(self, noted: Mapping[str, Any]) -> None:
        """To what `now` gave, as an aborted step's outputs come again."""
        before = {(name, key): outputs for name, key, outputs in noted["lists"]}
        for name, value in self._attributes():
            for key, held in _lists(value).items() if name in self._watched else ():
                held[:] = before.get((name, key), ())

    def restore(self, saved: Mapping[str, Any] | None) -> None:
        """As a launch begins inside an epoch: every rank gets all of its own, or none gets any."""
        if self._trainer.strategy.reduce_boolean_decision(self._is_own(saved)):
            self._restored = [(it, [*it]) for it in self._fill(saved)]
        else:
            self._go_without(saved)

    def go_back(self, saved: Mapping[str, Any]) -> None:
        """The running job has loaded a checkpoint, so later steps' outputs come again."""
        if saved.get("at") == self.now()["at"]:
            return
        self.take_back({"lists": ()})
        if self._is_own(saved):
            self._fill(saved)
        else:
            self._go_without(saved)

    def _is_own(self, saved: Any) -> bool:
        """Up to 0.5.1 they were not saved. After a kill or a resize, they are another rank's."""
        return bool(saved and saved["is whole"] and saved["place"] == self._place)

    def _go_without(self, saved: Any) -> None:
        self._lacks_some, self._lost_at = True, self._trainer.global_step
        if saved and (saved["lists"] or not saved["is whole"]):
            _log.warning("lists of step outputs begin empty in mid-epoch, as under stock")

    def _fill(self, saved: Any) -> list[list[Any]]:
        owners, filled = self._owners(), []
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
                filled.append(held)
        return filled

    @contextmanager
    def explained(self) -> Iterator[None]:
        """Around hooks that may read the lists."""
        try:
            yield
        except Exception as error:
            if self._lacks_some:
                error.add_note(
                    "The job has resumed inside this epoch, without its earlier steps' outputs. "
                    "If this hook reads a list of those, let it pass over an empty one. Or pass "
                    'keep=["step"], which leaves out `on_train_epoch_end` here, as stock does.'
                )
            raise

    def ending(self, is_waived: bool) -> AbstractContextManager[None]:
        """Stock leaves out the end of an epoch in which a relaunch has no step to take."""
        if not (is_waived and self._lacks_some and self._trainer.global_step == self._lost_at):
            return nullcontext()
        _log.warning("`on_train_epoch_end` is left out, as that epoch's outputs are lost")
        return swapped(call, _call_callback_hooks=_no_hook, _call_lightning_module_hook=_no_hook)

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
    """For a checkpoint: all of the lists, or none."""
    leaves = (it for *_, its in outputs["lists"] for each in its for it in tree_leaves(each))
    sizes = accumulate(getattr(it, "nbytes", 1) for it in leaves)
    if all(size <= ROOM_BYTES for size in sizes):  # So that nothing large is copied.
        lists = [[name, key, _stacked(its)] for name, key, its in outputs["lists"]]
        with suppress(InputError):
            snapshots.check_storable({"lists": lists})
            if len(snapshots.pack({"lists": lists})) <= ROOM_BYTES:
                return {**outputs, "lists": lists}
    return {**outputs, "lists": [], "is whole": False}


def _no_hook(*_: object, **__: object) -> None:
    pass


def _lists(value: Any) -> Mapping[Any, list[Any]]:
    """A dict may hold one for each figure."""
    if isinstance(value, list):
        return {None: value}
    return {key: it for key, it in value.items() if type(it) is list and type(key) in (str, int)}


def _stacked(outputs: list[Any]) -> Any:
    """A loss takes far less room than a tensor's name."""
    kinds = {(it.shape, it.dtype) if type(it) is Tensor else None for it in outputs}
    return torch.stack(outputs).detach() if len(kinds) == 1 and None not in kinds else outputs
