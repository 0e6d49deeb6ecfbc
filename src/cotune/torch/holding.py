"""Keeps out of a checkpoint what a trainer's hooks do that the next launch will do again.

A save may come at any time, and is always of the last whole step. By then the next epoch or step
may have begun, or an evaluation may have swapped an average in.
"""

from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from copy import copy, deepcopy
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from cotune.torch.learner import Learner
from cotune.torch.saving.state import Stateful
from cotune.torch.saving.trees import fingerprint
from cotune.torch.update.optimizers import is_stock

Options = Sequence[dict[str, Any]]


class Holding:
    """What it holds lapses when the job takes a step, or loads a checkpoint."""

    def __init__(self, learner: Learner[Any], model: nn.Module) -> None:
        self._learner, self._model = learner, model
        self._optimizer = learner.updater.schedule.optimizer
        self._parts: dict[str, Stateful] = {}
        self._progress, self._step = learner.state.progress, -1
        # By part. The model's is without its parameters, which the job's hash must see.
        self._states: dict[str, Any] = {}
        self._weights: list[Tensor] = []
        # The optimizer's, as the step began and as the evaluation did.
        self._options: list[Options] = []
        # The parts that hold themselves back.
        self.frozen: Collection[str] = ()
        learner.state.wrap_parts(self._wrap)

    def _wrap(self, name: str, part: Stateful) -> Stateful:
        self._parts[name] = part
        return _Held(self, name, part)

    @contextmanager
    def over_opening(self) -> Iterator[None]:
        """Of an epoch. What changes in here is held until the epoch's first step is committed."""
        names = self._hold(without=())
        yield
        for name in names:
            if _is_same(self._states[name], self._now(name)):
                del self._states[name]
        if all(map(torch.equal, self._weights, self._learner.gradients.parameters)):
            self._weights = []

    @contextmanager
    def over_evaluation(self, in_step: bool) -> Iterator[None]:
        """If the script raises in here, all stays held for the save that follows."""
        self._lapse()
        before = dict(self._states), self._weights, list(self._options)
        without = [
            "model",
            "buffers",
        ] * in_step  # The job takes back a dropped step's.
        self._hold(without + ["optimizer"] * is_stock(self._optimizer))
        self._options.append(swap_options(self._optimizer))
        yield
        self._states, self._weights, self._options = before

    def begin_step(self) -> None:
        self._lapse()
        self._options = self._options or [swap_options(self._optimizer)]

    def take_back_options(self) -> None:
        """After an aborted step, whose hooks will be called again."""
        for options in self._options[:1]:
            if not _is_same(options, swap_options(self._optimizer)):
                swap_options(self._optimizer, deepcopy(options))

    @contextmanager
    def earlier_weights(self) -> Iterator[None]:
        """A script that leaves from in here keeps them."""
        self._lapse()
        weights, earlier = self._learner.gradients.parameters, self._weights
        later = [each.detach().clone() for each in weights] if earlier else []
        for weight, old in zip(weights, earlier, strict=False):
            weight.data.copy_(old)
        yield
        self._lapse()
        for weight, old, new in zip(weights, self._weights, later, strict=False):
            settled = weight.data - old  # A streaming job may have moved them meanwhile.
            old.copy_(weight.data)
            weight.data.copy_(new + settled)

    def state_of(self, name: str) -> Mapping[str, Any]:
        self._lapse()
        part, held = self._parts[name], self._states.get(name)
        if name == "model" and held:
            state: Any = copy(part.state_dict())
            state.update({key: value for key, value in held.items() if key in state})
            return state  # type: ignore[no-any-return]
        if name == "optimizer" and held is None and self._options:
            present = swap_options(self._optimizer, self._options[0], copies=False)
            try:
                return part.state_dict()
            finally:
                swap_options(self._optimizer, present, copies=False)
        return part.state_dict() if held is None or name == "model" else held

    def release(self) -> None:
        self._states, self._weights, self._options = {}, [], []

    def _hold(self, without: Collection[str]) -> list[str]:
        """Returns the parts that were not held yet."""
        self._lapse()
        passed = *self._states, *self.frozen, *without
        names = [name for name in self._parts if name not in passed]
        self._states = self._states | {name: _copied(self._now(name)) for name in names}
        weights = self._learner.gradients.parameters
        self._weights = self._weights or [each.detach().clone() for each in weights]
        return names

    def _now(self, name: str) -> Mapping[str, Any]:
        state = self._parts[name].state_dict()
        if name != "model":
            return state
        weights = {each.data_ptr() for each in self._model.parameters()}
        return {key: it for key, it in state.items() if _address(it) not in weights}

    def _lapse(self) -> None:
        progress = self._learner.state.progress
        if progress is not self._progress or progress.step != self._step:
            self._progress, self._step = progress, progress.step
            self.release()


class _Held:
    def __init__(self, holding: Holding, name: str, part: Stateful) -> None:
        self._holding, self._name, self._part = holding, name, part

    def state_dict(self) -> Mapping[str, Any]:
        return self._holding.state_of(self._name)

    def load_state_dict(self, saved: Any, /) -> None:
        self._holding.release()
        self._part.load_state_dict(saved)


def swap_options(optimizer: Optimizer, new: Options = (), copies: bool = True) -> Options:
    """Returns what its groups held, besides their parameters."""
    groups, fixed = optimizer.param_groups, ("params", "param_names")
    old = [{key: value for key, value in group.items() if key not in fixed} for group in groups]
    for group, options in zip(groups, new, strict=False):
        group.update(options)
    return _copied(old) if copies else old


def _copied(state: Any) -> Any:
    with _DetachingCopies():
        return deepcopy(state)


class _DetachingCopies(torch.overrides.TorchFunctionMode):
    """PyTorch refuses a deep copy of a tensor that is a part of a graph."""

    def __torch_function__(self, call: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        if call is Tensor.__deepcopy__:
            return args[0].detach().clone()
        return call(*args, **kwargs or {})


def _is_same(one: object, other: object) -> bool:
    return fingerprint({"it": one}, "held")[0] == fingerprint({"it": other}, "held")[0]


def _address(value: object) -> int | None:
    if isinstance(value, Tensor) and value.layout == torch.strided and value.numel():
        return value.data_ptr()
    return None
