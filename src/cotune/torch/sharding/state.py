"""State that is kept for each parameter, such as an optimizer's, in a machine's shared memory.

The machine has it twice. A step reads one *half* and fills the other, so one that is cut short has
spoiled nothing. The script's dictionaries hold views of a window on the committed half.
"""

from array import array
from collections.abc import Callable, Iterable, Sequence
from itertools import count
from operator import is_, itemgetter
from typing import Any, NamedTuple, Self, TypeAlias, TypeGuard

import numpy as np
import torch
from torch import Tensor

from cotune.core.gradients import Floats
from cotune.torch.sharding.elementwise import SCALARS
from cotune.torch.sharding.group import MachineGroup
from cotune.torch.tensors.flat import Copy, Ints, Packing
from cotune.torch.tensors.memory import address, is_flat, may_have_views
from cotune.torch.tensors.rows import flat_places
from cotune.transport.segments import Segment, Window, whole_pages

States: TypeAlias = dict[Tensor, dict[str, Any]]
# Of each parameter's state.
Names: TypeAlias = list[tuple[str, ...]]


class Unit(NamedTuple):
    """A stretch of one flattened parameter, which an optimizer can take for a whole one."""

    tensor: int
    span: slice


class _Half:
    """By name, a `Copy` or else a number for each parameter."""

    def __init__(self, packing: Packing, moments: Sequence[str], memory: Floats) -> None:
        *parts, rest = np.split(memory, packing.size * np.arange(1, len(moments) + 1))
        self.moments = {name: Copy(packing, it) for name, it in zip(moments, parts, strict=True)}
        self.memory = memory
        self.scalars = rest[: len(SCALARS) * len(packing.sizes)].reshape(len(SCALARS), -1)

    def tensor(self, name: str, index: int) -> Tensor:
        if name in SCALARS:
            return torch.from_numpy(self.scalars[SCALARS.index(name), index, ...])
        return self.moments[name].view(index)


class _Mapped(NamedTuple):
    """The tensors of one name that view the window, by their parameters' ids."""

    tensors: dict[int, Tensor]
    addresses: "array[int]"


class SharedState:
    """A step is `begin`, changes through `copies` or `places`, `end`, a wait, and `commit`."""

    @classmethod
    def allocate(cls, group: MachineGroup, names: Names, units: Sequence[Unit]) -> Self | None:
        values = len(_moments(names)) * group.packing.size + len(SCALARS) * len(names)
        segment = group.allocate(2 * whole_pages(4 * values))
        return cls(group, names, units, segment) if segment else None

    def __init__(
        self, group: MachineGroup, names: Names, units: Sequence[Unit], segment: Segment
    ) -> None:
        self.names, self._segment = names, segment
        self._parameters, packing = group.packing.parameters, group.packing
        memory, moments = segment.bytes.view(np.float32).reshape(2, -1), _moments(names)
        self._halves, self._committed = [_Half(packing, moments, half) for half in memory], 0
        self.assign(group, units)
        self._open_window()

    def assign(self, group: MachineGroup, units: Sequence[Unit]) -> None:
        self._group, self._units = group, units
        spans = [(index, span.start, span.stop) for index, span in units]
        self.indices, self.starts, self.stops = np.array(spans, np.int64).reshape(-1, 3).T
        # Each unit counts its steps by itself.
        self._scalars = np.zeros((len(SCALARS), len(units)), np.float32)
        self._by_unit: dict[_Half, list[dict[str, Tensor]]] = {}
        # In this step, the parameters that have no state yet, and those whose state lies elsewhere.
        self.fresh: set[int] = set()
        self._foreign: dict[int, dict[str, Any]] = {}

    def place(self, states: States) -> tuple[str, int] | None:
        """Of the committed half, unless those no longer lie there."""
        return (self._segment.handle.name, self._committed) if self._is_intact(states) else None

    def unwritten(self, name: str, states: States) -> Copy | None:
        """Just what those hold under that name. It is mapped already, and their window is not."""
        is_all = name in self._mapped and len(self._mapped[name].tensors) == len(self.names)
        is_same = is_all and self._is_intact(states) and self._window.is_unwritten
        return self._halves[self._committed].moments[name] if is_same else None

    def lasting(self, states: States) -> Callable[[Tensor, str], Tensor] | None:
        """Gives copies from the committed half, if that has all that those hold."""
        is_all = sum(map(len, states.values())) == sum(
            len(it.tensors) for it in self._mapped.values()
        )
        if not (is_all and self._is_intact(states) and self._window.is_unwritten):
            return None
        half, indices = self._halves[self._committed], dict(zip(map(id, self._parameters), count()))
        return lambda parameter, name: half.tensor(name, indices[id(parameter)]).clone()

    def begin(self, states: States) -> bool:
        """Takes the state as the script sees it. False if that does not fit."""
        if not self._is_intact(states):  # The script may keep what it has taken out.
            self._window.keep()
            self._open_window()
        self.fresh, self._foreign = set(), {}
        for index in self._unmapped:
            parameter = self._parameters[index]
            names, state = self.names[index], states.get(parameter, {})
            if all(state.get(name) is None for name in names):
                self.fresh.add(index)
            elif all(fits(state.get(it), () if it in SCALARS else parameter.shape) for it in names):
                self._foreign[index] = state
            else:
                return False
        self._new = self._halves[1 - self._committed]
        self._group.make_ready(self._new.memory)
        # Reading through the window would fault all its pages in, at every step.
        self._old = self._halves[self._committed] if self._window.is_unwritten else self._shown
        self._scalars[:] = self._old.scalars[:, self.indices]
        return True

    def copies(self) -> list[dict[str, Tensor]]:
        """Of each unit's state."""
        if len(self.fresh) + len(self._foreign) < len(self.names):
            for name, new in self._new.moments.items():
                self._group.copy_shard(new, self._old.moments[name])
        if self._new not in self._by_unit:
            self._by_unit[self._new] = [self._of(n, self._new) for n in range(len(self._units))]
        copies = self._by_unit[self._new]
        for (index, span), copy in zip(self._units, copies, strict=True) if self._foreign else ():
            for name, tensor in copy.items() if index in self._foreign else ():
                whole = self._foreign[index][name]
                tensor.copy_(whole if name in SCALARS else whole.view(-1)[span])
        return copies

    def places(self, name: str) -> tuple[Ints, Ints]:
        """By unit, the addresses of its old values and of its new. A fresh state's are zeros."""
        if name in SCALARS:
            values, at = self._scalars[SCALARS.index(name)], np.arange(len(self._units))
            old = values.ctypes.data + 4 * at
        else:
            values = self._new.moments[name].values
            at = self._group.packing.starts[self.indices] + self.starts
            old = self._old.moments[name].address + 4 * at
        new = values.ctypes.data + 4 * at
        for number, (index, span) in enumerate(self._units if self._unmapped else ()):
            if index in self.fresh:
                values[at[number] :][: 1 if name in SCALARS else span.stop - span.start] = 0
                old[number] = new[number]
            elif index in self._foreign and name in SCALARS:
                values[number] = self._foreign[index][name]
            elif index in self._foreign:
                old[number] = address(self._foreign[index][name]) + 4 * span.start
        return old, new

    def end(self) -> None:
        firsts = self.starts == 0
        self._new.scalars[:, self.indices[firsts]] = self._scalars[:, firsts]

    def commit(self, states: States, begun: Iterable[int]) -> None:
        """`begun` are the `fresh` parameters that now have a state."""
        self._committed = 1 - self._committed
        self.drop_writes()
        for index in sorted({*self._foreign, *begun}, reverse=True):  # In the model's order.
            state, key = states.setdefault(self._parameters[index], {}), id(self._parameters[index])
            self._unmapped.discard(index)
            for name in self.names[index]:
                if key in (mapped := self._mapped[name]).tensors:
                    continue
                view = self._shown.tensor(name, index)
                if state.get(name) is None:
                    state[name] = view
                elif may_have_views(state[name]):  # Moving it would cut those loose.
                    state[name].copy_(view)
                    self._unmapped.add(index)
                    continue
                else:  # The script may hold that object.
                    state[name].data = view
                mapped.tensors[key] = state[name]
                mapped.addresses.append(address(view))
        self._foreign = {}

    def drop_writes(self) -> None:
        """The script's tensors then show just the committed half."""
        self._window.show(self._segment, self._committed * len(self._window.bytes))

    def _open_window(self) -> None:
        self._window = Window(len(self._segment.bytes) // 2)
        memory = self._window.bytes.view(np.float32)
        self._shown = _Half(self._group.packing, _moments(self.names), memory)
        self._mapped = {name: _Mapped({}, array("q")) for each in set(self.names) for name in each}
        # The parameters that have, or may get, some state outside the window.
        self._unmapped = {index for index, names in enumerate(self.names) if names}

    def _is_intact(self, states: States) -> bool:
        """It runs no Python for each tensor."""
        by_id = dict(zip(map(id, states), states.values(), strict=True))
        for name, (tensors, places) in self._mapped.items():
            try:
                held = [*map(itemgetter(name), map(by_id.__getitem__, tensors))]
            except KeyError:
                return False
            if not all(map(is_, held, tensors.values())) or flat_places(held) != places:
                return False
        return True

    def _of(self, number: int, half: _Half) -> dict[str, Tensor]:
        index, span = self._units[number]
        return {
            name: torch.from_numpy(
                self._scalars[SCALARS.index(name), number, ...]
                if name in SCALARS
                else half.moments[name].flat[index][span]
            )
            for name in self.names[index]
        }


def _moments(names: Names) -> list[str]:
    return sorted({name for each in set(names) for name in each if name not in SCALARS})


def fits(tensor: object, shape: Sequence[int]) -> TypeGuard[Tensor]:
    if not (isinstance(tensor, Tensor) and tensor.layout == torch.strided and is_flat(tensor)):
        return False
    return (tensor.dtype, tensor.shape) == (torch.float32, shape)
