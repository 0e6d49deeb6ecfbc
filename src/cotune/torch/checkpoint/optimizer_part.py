"""An optimizer that comes back as it was saved, in the objects that the script may hold."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from copy import deepcopy
from typing import Any

import torch
from torch import Tensor
from torch.optim import Optimizer

from cotune.core.errors import InputError
from cotune.storage.checkpoints.weights import uncompiled_name
from cotune.torch.checkpoint.optimizer_undo import Earlier, Undo, is_simple
from cotune.torch.generators import parts_of
from cotune.torch.tensors.flat import Backup
from cotune.torch.update.optimizers import tensors_in
from cotune.torch.update.several import BY_PLACE, Optimizers, members

# A checkpoint of 0.3.0 or before has neither.
_IN_MODELS_ORDER, _INNER = "in the model's order", "inner optimizers"
# A line for each of its parameters, in that order. One of 0.6.0 or before lacks it.
_NAMES = "parameters' names"


class OptimizerPart:
    """PyTorch knows a parameter by its place in its group, which a set leaves to chance. Here each
    group is in the order of `parameters`, and as that may be left to chance too, a load goes by
    their `names`."""

    def __init__(
        self, optimizer: Optimizer, parameters: Iterable[Tensor], names: Iterable[str] = ()
    ) -> None:
        self._optimizer = optimizer
        self._places = {parameter: place for place, parameter in enumerate(parameters)}
        self._named = dict(zip(map(uncompiled_name, names), self._places, strict=False))
        stepped = {it for group in optimizer.param_groups for it in group["params"]}
        self._names = [name for name, parameter in self._named.items() if parameter in stepped]
        held = parts_of(optimizer, "", depth=3, without=(Tensor, torch.nn.Module)).values()
        self._all = [each for each in held if isinstance(each, Optimizer)]
        # The state before an update that is not committed yet, and the memory for its tensors.
        self._before: Undo | Mapping[str, Any] | None = None
        self._backup = Backup()

    def state_dict(self) -> Mapping[str, Any]:
        """Without an update that is not committed."""
        if isinstance(self._before, Undo):
            with self._before.shown():
                return self._present()
        return self._before or self._present()

    @property
    def order(self) -> list[int]:
        """Of the model's parameters, whatever a wrapper puts before their names."""
        names = [*self._named]
        return sorted(range(len(names)), key=names.__getitem__)

    def numbered(self) -> dict[int, Tensor]:
        """The parameters, by the keys of their state in a `state_dict` of PyTorch's own."""
        every = members(self._optimizer)
        with self._in_order():
            return {
                number * len(every) + place: parameter
                for place, each in enumerate(every)
                for number, parameter in enumerate(
                    p for it in each.param_groups for p in it["params"]
                )
                if _is_stock(each)
            }

    def begin_update(self, copies_state: bool = True) -> None:
        """Unless it `copies_state`, call `copy_state` before that changes."""
        optimizer = self._optimizer
        if self._all == [optimizer] and _is_stock(optimizer) and is_simple(optimizer):
            self._before = Undo(optimizer, self._backup)
        else:
            state = self._present()
            tensors = {id(each): each for each in tensors_in(state)}
            copies = self._backup.take([*tensors.values()])
            self._before = deepcopy(state, dict(zip(tensors, copies, strict=True)))
        if copies_state:
            self.copy_state()

    def copy_state(self, earlier: Earlier | None = None) -> None:
        if isinstance(self._before, Undo):
            self._before.copy_state(earlier)

    @property
    def is_uncommitted(self) -> bool:
        return bool(self._before)

    def commit_update(self) -> None:
        self._before = None

    def take_update_back(self) -> bool:
        """False if there was none."""
        if was_updated := bool(self._before):
            self.load_state_dict(self.state_dict())
        return was_updated

    def uncommitted(self) -> Mapping[str, Any] | None:
        """The state with such an update, for a stash."""
        return self._present() if self._before else None

    def load_state_dict(self, saved: Any) -> None:
        self._before, self._backup = None, Backup()  # The optimizer may now hold those tensors.
        self._load(saved)

    def load_moments(self, saved: Any) -> None:
        """The rates and other options stay, as a schedule may have moved them since."""
        groups = [group for each in self._all for group in each.param_groups]
        options = [deepcopy({key: it[key] for key in it.keys() - BY_PLACE}) for it in groups]
        self.load_state_dict(saved)
        for group, its in zip(groups, options, strict=True):
            group.update(_keeping_tensors(group, its))

    def _present(self) -> Mapping[str, Any]:
        with self._in_order():
            saved = {**self._optimizer.state_dict(), _IN_MODELS_ORDER: True}
            saved[_NAMES] = "\n".join(self._names)
            inner = [each.state_dict() for each in self._unsaved()]
        return saved | {_INNER: inner} if inner else saved

    def _load(self, saved: Any) -> None:
        saved = dict(saved)
        is_sorted, inner = saved.pop(_IN_MODELS_ORDER, False), saved.pop(_INNER, ())
        unsaved, places = self._unsaved(), self._places_by(saved.pop(_NAMES, "").splitlines())
        with self._in_order(is_sorted, places), _same_objects(self._all):
            for optimizer, state in (self._optimizer, saved), *zip(unsaved, inner, strict=False):
                _load(optimizer, state)

    def _places_by(self, saved: list[str]) -> dict[Tensor, int] | None:
        """None if the names tell nothing, as a wrapper has changed them."""
        if dropped := self._named.keys() & {*saved} - {*self._names}:
            raise InputError(
                f"the checkpoint's optimizer trained {min(dropped)}, and this one does not. Undo "
                'that, or go on from its weights with stage="NAME"'
            )
        if {*saved} != {*self._names}:
            return None
        return {self._named[name]: place for place, name in enumerate(saved)}

    def _unsaved(self) -> list[Optimizer]:
        """Those inside a wrapper that has no `state_dict` of its own to save them."""
        outer, *inner = self._all
        return [each for each in inner if _is_stock(outer) and each.state is not outer.state]

    @contextmanager
    def _in_order(
        self, is_wanted: bool = True, saved: Mapping[Tensor, int] | None = None
    ) -> Iterator[None]:
        stock = (each for each in self._all if is_wanted and _is_stock(each))
        groups = {id(group): group for each in stock for group in each.param_groups}.values()
        before = [{key: it[key] for key in BY_PLACE if key in it} for it in groups]
        for group, lists in zip(groups, before, strict=True):
            places = [(saved or self._places).get(parameter, -1) for parameter in group["params"]]
            order = sorted(range(len(places)), key=places.__getitem__)
            group.update({key: [items[at] for at in order] for key, items in lists.items()})
        try:
            yield
        finally:
            for group, lists in zip(groups, before, strict=True):
                group.update(lists)


def _is_stock(optimizer: Optimizer) -> bool:
    kind = type(optimizer)
    saves, loads = kind.state_dict, kind.load_state_dict
    return saves is Optimizer.state_dict and loads is Optimizer.load_state_dict


def _load(optimizer: Optimizer, saved: dict[str, Any]) -> None:
    if isinstance(optimizer, Optimizers):
        for member, its in optimizer.split(saved):
            _load(member, its)
        return
    optimizer.load_state_dict(saved)
    if type(optimizer).load_state_dict is not Optimizer.load_state_dict:
        return
    for group, saved_group in zip(optimizer.param_groups, saved["param_groups"], strict=True):
        for parameter, number in zip(group["params"], saved_group["params"], strict=True):
            # Loading has cast all state to the parameter's type, fp32 master weights too.
            for name, value in saved["state"].get(number, {}).items():
                is_like = isinstance(value, Tensor) and value.shape == parameter.shape
                is_flat = is_like and value.is_contiguous() and parameter.is_contiguous()
                if is_like and group.get("fused") and not is_flat:
                    # A fused step reads it in the parameter's order, whatever its strides.
                    value = torch.empty_like(parameter, dtype=value.dtype).copy_(value)
                optimizer.state[parameter][name] = value


@contextmanager
def _same_objects(optimizers: Iterable[Optimizer]) -> Iterator[None]:
    """PyTorch loads into new groups and a new `state`, but a script or wrapper holds the old."""
    owners = [each for each in optimizers if {"param_groups", "state"} <= vars(each).keys()]
    before = [(each.param_groups, list(each.param_groups), each.state) for each in owners]
    yield
    for optimizer, (held, groups, state) in zip(owners, before, strict=True):
        if len(groups) == len(optimizer.param_groups):
            for group, loaded in zip(groups, optimizer.param_groups, strict=True):
                _refill(group, _keeping_tensors(group, loaded))
            held[:], optimizer.param_groups = groups, held
        optimizer.state = _refill(state, optimizer.state)


def _keeping_tensors(group: dict[str, Any], loaded: dict[str, Any]) -> dict[str, Any]:
    """A script may fill a rate that is a tensor."""
    for key, value in loaded.items():
        old = group.get(key)
        if isinstance(old, Tensor) and isinstance(value, Tensor) and old.shape == value.shape:
            old.detach().copy_(value)
            loaded[key] = old
    return loaded


def _refill(old: Any, new: Any) -> Any:
    if old is not new:
        old.clear()
        old.update(new)
    return old
