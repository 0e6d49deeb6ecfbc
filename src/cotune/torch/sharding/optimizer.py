"""Steps this worker's shard of the parameters, with the optimizer's state in shared memory.

The machine has that state twice. A step reads one *half* and fills the other, so one that is cut
short has spoiled nothing. `optimizer.state` holds views of a window on the committed half.
"""

import inspect
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.optim import Optimizer

from cotune.core.gradients import Floats
from cotune.torch.sharding.elementwise import SCALARS, state_names
from cotune.torch.sharding.gradient import SharedGradient
from cotune.torch.sharding.group import MachineGroup
from cotune.torch.tensors.flat import Copy
from cotune.torch.tensors.memory import address, is_flat
from cotune.transport.segments import Segment, Window, whole_pages

# An unfused step makes many passes, and with so few values they stay in the cache.
_BATCH_VALUES = 1 << 17

# For each parameter, the number of its group and the names of its state.
Grouping = list[tuple[int, tuple[str, ...]]]


def grouping(optimizer: Optimizer, parameters: Sequence[Tensor]) -> Grouping | None:
    """None unless the optimizer has each of them just once."""
    found: dict[int, tuple[int, tuple[str, ...]]] = {}
    for number, group in enumerate(optimizer.param_groups):
        found |= dict.fromkeys(map(id, group["params"]), (number, state_names(optimizer, group)))
    has_twins = len(found) < sum(len(group["params"]) for group in optimizer.param_groups)
    groups = [found[key] for key in map(id, parameters) if key in found]
    return None if has_twins or len(groups) < len(parameters) else groups


class _Half:
    """By name, a `Copy` or else a number for each parameter."""

    def __init__(self, group: MachineGroup, names: Sequence[str], memory: Floats) -> None:
        packing, moments = group.packing, [name for name in names if name not in SCALARS]
        *parts, rest = np.split(memory, packing.size * np.arange(1, len(moments) + 1))
        self.moments = {name: Copy(packing, it) for name, it in zip(moments, parts, strict=True)}
        self.scalars = rest[: len(SCALARS) * len(packing.sizes)].reshape(len(SCALARS), -1)

    def tensor(self, name: str, index: int) -> Tensor:
        if name in SCALARS:
            return torch.from_numpy(self.scalars[SCALARS.index(name), index, ...])
        return self.moments[name].view(index)


class _Unit(NamedTuple):
    """A stretch of one parameter, which the optimizer takes for a whole one."""

    number: int
    tensor: int
    span: slice


class ShardedOptimizer:
    """A step is `step`, a wait for the other workers, and `commit`, which alone shows it."""

    def __init__(
        self, optimizer: Optimizer, groups: Grouping, group: MachineGroup, segment: Segment
    ) -> None:
        """`segment` has the bytes that `size` asks for."""
        self._optimizer, self.groups, self._group = optimizer, groups, group
        self._packing, self._segment, names = group.packing, segment, _names(groups)
        memory = segment.bytes.view(np.float32).reshape(2, -1)
        self._halves, self._committed = [_Half(group, names, half) for half in memory], 0
        self._window = Window(memory[0].nbytes)
        self._shown = _Half(group, names, self._window.bytes.view(np.float32))
        # By parameter: the tensors of its state that view the window, with their addresses.
        self._mapped: list[dict[str, tuple[Tensor, int]]] = [{} for _ in groups]
        # The parameters whose state is to become such views at the commit.
        self._unmapped: list[int] = []
        self._units = list(self._cut())
        self._batches = list(self._batched())
        self._indices = np.array([unit.tensor for unit in self._units], np.intp)
        self._firsts = np.array([unit.span.start == 0 for unit in self._units], np.bool_)
        # Each unit counts its steps by itself.
        self._scalars = np.zeros((len(SCALARS), len(self._units)), np.float32)
        self._states = [[self._state(it, half) for it in self._units] for half in self._halves]
        self._views: dict[Copy, list[Tensor]] = {}
        self._weights: list[Tensor] = []
        self._weights_at: object = None

    @staticmethod
    def size(groups: Grouping, group: MachineGroup) -> int:
        moments = len(set(_names(groups)) - set(SCALARS))
        return 2 * whole_pages(4 * (moments * group.packing.size + len(SCALARS) * len(groups)))

    @torch.no_grad()
    def step(self, gradient: SharedGradient, into: Copy, stretch: float = 1.0) -> bool:
        """Fills its shard of `into` with the weights after a step `stretch` times as long.

        False if the script has given some tensor a form that cannot be sharded.
        """
        weights, gradients = self._own_weights(), self._gradients(gradient)
        if weights is None or gradients is None or (fresh := self._copy_state()) is None:
            return False
        stepped, states = self._views_of(into), self._states[1 - self._committed]
        stand_in = object.__new__(type(self._optimizer))
        vars(stand_in).update(vars(self._optimizer))
        # The wrapper around it runs hooks, and would take longer than a batch's step.
        step = inspect.unwrap(type(stand_in).step)
        for number, units in self._batches:
            span = slice(units[0].number, units[-1].number + 1)
            torch._foreach_copy_(stepped[span], weights[span])
            for each, its_gradient in zip(stepped[span], gradients[span], strict=True):
                each.grad = its_gradient
            held = [{} if it.tensor in fresh else states[it.number] for it in units]
            stand_in.state = defaultdict(dict, zip(stepped[span], held, strict=True))
            stand_in.param_groups = [
                self._optimizer.param_groups[number] | {"params": stepped[span]}
            ]
            step(stand_in)
            for unit, made in zip(units, held, strict=True) if fresh else ():
                for name, tensor in made.items() if unit.tensor in fresh else ():
                    states[unit.number][name].copy_(tensor)
            for old, new in zip(weights[span], stepped[span], strict=True) if stretch != 1 else ():
                torch.lerp(old, new, stretch, out=new)
        scalars = self._halves[1 - self._committed].scalars
        scalars[:, self._indices[self._firsts]] = self._scalars[:, self._firsts]
        return True

    def commit(self) -> None:
        self._committed = 1 - self._committed
        self._window.show(self._segment, self._committed * len(self._window.bytes))
        for index in self._unmapped:
            state = self._optimizer.state[self._packing.parameters[index]]
            for name in self.groups[index][1]:
                view = self._shown.tensor(name, index)
                if state.get(name) is None:
                    state[name] = view
                else:  # The script may hold that object.
                    state[name].data = view
                self._mapped[index][name] = state[name], address(view)
        self._optimizer._opt_called = True  # type: ignore[attr-defined]  # Or a scheduler warns.

    def _copy_state(self) -> set[int] | None:
        """Into the other half, as the script sees it. Returns the parameters that have none yet."""
        fresh, foreign, self._unmapped = set(), {}, []
        for index, parameter in enumerate(self._packing.parameters):
            names, state = self.groups[index][1], self._optimizer.state.get(parameter, {})
            if self._is_mapped(index, state):
                continue
            if all(state.get(name) is None for name in names):
                fresh.add(index)
            elif all(
                _fits(state.get(it), () if it in SCALARS else parameter.shape) for it in names
            ):
                foreign[index] = state
            else:
                return None
            if index in foreign or parameter.grad is not None:
                self._unmapped.append(index)
        # Reading through the window would fault all its pages in, at every step.
        old = self._halves[self._committed] if self._window.is_unwritten else self._shown
        for name, new in self._halves[1 - self._committed].moments.items():
            if len(fresh) + len(foreign) < len(self.groups):
                self._group.copy_shard(new, old.moments[name])
        self._scalars[:] = old.scalars[:, self._indices]
        for unit in self._units if foreign else ():
            if state := foreign.get(unit.tensor):
                for name, tensor in self._states[1 - self._committed][unit.number].items():
                    tensor.copy_(
                        state[name] if name in SCALARS else state[name].view(-1)[unit.span]
                    )
        return fresh

    def _is_mapped(self, index: int, state: dict[str, Any]) -> bool:
        mapped = self._mapped[index]
        for name, (tensor, place) in list(mapped.items()):
            if address(tensor) != place:
                del mapped[name]
            elif state.get(name) is not tensor:  # The script may keep it, and it must not move on.
                tensor.data = tensor.clone()
                del mapped[name]
        return len(mapped) == len(self.groups[index][1])

    def _own_weights(self) -> list[Tensor] | None:
        if (addresses := self._packing.addresses()) is None:
            return None
        if addresses is not self._weights_at:
            parameters, self._weights_at = self._packing.parameters, addresses
            self._weights = [parameters[it.tensor].data.view(-1)[it.span] for it in self._units]
        return self._weights

    def _gradients(self, shared: SharedGradient) -> list[Tensor | None] | None:
        """By unit. A hook may have changed any `.grad`."""
        changed = shared.changed()
        if not all(it is None or _fits(it, self._packing.shapes[n]) for n, it in changed.items()):
            return None
        gradients: list[Tensor | None] = [*self._views_of(shared.scaled)]
        for unit in self._units if changed else ():
            if unit.tensor in changed:
                its = changed[unit.tensor]
                gradients[unit.number] = None if its is None else its.view(-1)[unit.span]
        return gradients

    def _views_of(self, copy: Copy) -> list[Tensor]:
        if copy not in self._views:
            self._views[copy] = [
                torch.from_numpy(copy.flat[it.tensor][it.span]) for it in self._units
            ]
        return self._views[copy]

    def _state(self, unit: _Unit, half: _Half) -> dict[str, Tensor]:
        return {
            name: torch.from_numpy(
                self._scalars[SCALARS.index(name), unit.number, ...]
                if name in SCALARS
                else half.moments[name].flat[unit.tensor][unit.span]
            )
            for name in self.groups[unit.tensor][1]
        }

    def _cut(self) -> Iterator[_Unit]:
        spans = (
            (index, slice(at, min(at + _BATCH_VALUES, stop)))
            for index, start, stop in self._group.shard
            for at in range(start, stop or 1, _BATCH_VALUES)
        )
        in_groups = sorted(spans, key=lambda span: self.groups[span[0]][0])
        return (_Unit(number, *span) for number, span in enumerate(in_groups))

    def _batched(self) -> Iterator[tuple[int, list[_Unit]]]:
        for number, units in groupby(self._units, lambda unit: self.groups[unit.tensor][0]):
            batch, size = list[_Unit](), 0
            for unit in units:
                batch.append(unit)
                if (size := size + unit.span.stop - unit.span.start) >= _BATCH_VALUES:
                    yield number, batch
                    batch, size = [], 0
            if batch:
                yield number, batch


def _names(groups: Grouping) -> list[str]:
    return sorted({name for _, names in set(groups) for name in names})


def _fits(tensor: object, shape: Sequence[int]) -> bool:
    is_plain = isinstance(tensor, Tensor) and tensor.layout == torch.strided and is_flat(tensor)
    return is_plain and (tensor.dtype, tensor.shape) == (torch.float32, shape)  # type: ignore[attr-defined]
