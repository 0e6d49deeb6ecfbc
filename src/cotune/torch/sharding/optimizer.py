"""Steps this worker's shard of the parameters just as the optimizer would."""

import inspect
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import nullcontext
from itertools import compress, groupby
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.optim import Optimizer

from cotune.torch.checkpoint.optimizer_undo import Earlier
from cotune.torch.sharding.elementwise import state_names
from cotune.torch.sharding.gradient import SharedGradient
from cotune.torch.sharding.group import MachineGroup
from cotune.torch.sharding.state import Names, SharedState, Unit, fits
from cotune.torch.tensors.flat import Copy, Ints, copy_bytes
from cotune.torch.update.lookahead import OFFSET, Lookahead, Move
from cotune.torch.update.matching import Matching, Part, sparing_gradients
from cotune.torch.update.native import NativeStep, runs_of

# An unfused step makes many passes, and so few values stay in a core's cache.
_BATCH_VALUES = 1 << 17
_FUSED_BATCH_VALUES = 1 << 24


class Grouping(NamedTuple):
    """All that decides how a shard is cut."""

    # For each parameter, the number of its group and the names of its state.
    groups: list[int]
    names: Names
    batch_values: int

    @classmethod
    def of(cls, optimizer: Optimizer, group: MachineGroup, looks_ahead: bool) -> "Grouping | None":
        """None unless the optimizer has each parameter just once, and no other with a gradient."""
        groups, numbers = optimizer.param_groups, dict[int, int]()
        for number, each in enumerate(groups):
            numbers |= dict.fromkeys(map(id, each["params"]), number)
        found = [numbers[key] for key in map(id, group.packing.parameters) if key in numbers]
        has_twins = len(numbers) < sum(len(each["params"]) for each in groups)
        if has_twins or len(found) < len(group.packing.parameters):
            return None
        if len(numbers) > len(found):
            known = set(map(id, group.packing.parameters))
            others = (it for each in groups for it in each["params"] if id(it) not in known)
            if any(it.grad is not None for it in others):
                return None
        names = [state_names(optimizer, each) for each in groups]
        is_one_pass = all(each.get("fused") for each in groups) and not looks_ahead
        size = _FUSED_BATCH_VALUES if is_one_pass else _BATCH_VALUES * torch.get_num_threads()
        return cls(found, [names[number] for number in found], size)


class ShardedOptimizer:
    """A step is `step`, a wait for the other workers, and `commit`, which alone shows it."""

    def __init__(self, optimizer: Optimizer, grouping: Grouping, group: MachineGroup) -> None:
        self._optimizer, self.grouping = optimizer, grouping
        self._state: SharedState | None = None
        self.move_to(group)

    def move_to(self, group: MachineGroup) -> None:
        """It keeps the state's memory, which no worker outside the group may have."""
        self._group, grouping = group, self.grouping
        self._packing, size = group.packing, grouping.batch_values
        units = (
            Unit(index, slice(at, min(at + size, stop)))
            for index, start, stop in group.shard
            for at in range(start, stop or 1, size)
        )
        self._units = sorted(units, key=lambda unit: grouping.groups[unit.tensor])
        self._batches = list(self._batched())
        if self._state:
            self._state.assign(group, self._units)
        self._state = self._state or SharedState.allocate(group, grouping.names, self._units)
        self._offsets: SharedState | None = None
        self._views: dict[Copy, list[Tensor]] = {}

    def place(self) -> tuple[str, int] | None:
        return self._state.place(self._optimizer.state) if self._state else None

    def moment(self, name: str) -> Copy | None:
        return self._state.unwritten(name, self._optimizer.state) if self._state else None

    def drop_writes(self) -> None:
        if self._state:
            self._state.drop_writes()

    def lasting_state(self) -> Earlier | None:
        return self._state.lasting(self._optimizer.state) if self._state else None

    @torch.no_grad()
    def step(
        self,
        gradient: SharedGradient,
        shown: Copy | None,
        into: Copy,
        ahead: Lookahead | None,
        matching: Matching | None,
    ) -> bool:
        """Fills this worker's shard of `into` with the new weights. `shown` may have the old.

        False if the script has given some tensor a form that cannot be sharded.
        """
        self._ahead, state, offsets = ahead, self._state, self._begin_offsets(ahead)
        places, changed = (
            self._packing.addresses(),
            gradient.changed(),
        )  # As a hook may any `.grad`.
        fit = all(it is None or fits(it, self._packing.shapes[n]) for n, it in changed.items())
        if not (state and offsets is not None and places is not None and fit):
            return False
        if not state.begin(self._optimizer.state):
            return False
        self._matching = matching
        if matching:
            matching.read(self._optimizer)
        native = None if ahead else NativeStep.of(self._optimizer, bool(matching))
        if native and (native.starts_at_zero or not state.fresh):
            old = shown.address + 4 * self._packing.starts if shown else places
            self._step_natively(state, native, gradient.places(changed), old, into)
        else:
            self._set_gradients(self._views_of(into), gradient, changed)
            self._step_copies(state, shown, into, offsets)
        state.end()
        self._used = [each.grad is not None for each in self._packing.parameters]
        return True

    def _step_natively(
        self, state: SharedState, native: NativeStep, gradients: Ints, weights: Ints, into: Copy
    ) -> None:
        """It reads the old values where they lie. Each array has a parameter's address."""
        at, counts = state.indices, state.stops - state.starts
        wholes = weights, into.address + 4 * self._packing.starts
        (_, steps), *moments = (state.places(it) if it else (0 * at, 0 * at) for it in native.names)
        parts = [it[at] + 4 * state.starts for it in wholes], *moments
        (old, new), groups = np.array(parts).transpose(1, 2, 0), np.array(self.grouping.groups)[at]
        runs = runs_of(counts, groups, gradients[at] + 4 * state.starts, steps, old, new, 0 * new)
        self._group.make_ready(into.values)
        idle = gradients[at] == 0
        kept = idle[:, None] & (new != 0)
        copy_bytes(new[kept], old[kept], 4 * counts[kept.nonzero()[0]])
        matching, stepped = self._matching, (at[~idle], state.starts[~idle], counts[~idle])
        pooling = matching and matching.pooling(*stepped, matching.boost)
        with pooling or nullcontext() as pooled:
            native.run(runs[~idle], pooling=pooled)

    def _step_copies(
        self, state: SharedState, shown: Copy | None, into: Copy, offsets: list[dict[str, Tensor]]
    ) -> None:
        stepped, states = self._views_of(into), state.copies()
        if shown:
            self._group.copy_shard(into, shown)
        else:
            self._group.read_shard(into)
        for group, numbers in self._batches:
            moves = self._moves(group, numbers, stepped, offsets)
            fresh = {
                n: dict[str, Tensor]() for n in numbers if self._units[n].tensor in state.fresh
            }
            batch = {stepped[n]: fresh.get(n, states[n]) for n in numbers}
            options, matching = self._optimizer.param_groups[group], self._matching
            writes = matching and matching.writes_gradients(self._optimizer, options)
            # A whole step needs the gradients as they were, if this one is given up.
            with sparing_gradients(batch if writes or options.get("foreach") else ()):
                if matching:
                    units = (self._units[number] for number in numbers)
                    pairs = zip(units, batch.items(), strict=True)
                    parts = [Part(it.tensor, it.span.start, *held) for it, held in pairs]
                    matching.prepare(self._optimizer, options, parts)
                self._step_batch(group, batch)
            for number, made in fresh.items():
                for name, tensor in made.items():
                    states[number][name].copy_(tensor)
            for number, move in moves.items():
                if (offset := move.finish(proportional=True)) is not None:
                    offsets[number][OFFSET].copy_(offset)

    def commit(self) -> None:
        assert self._state
        parameters, groups = self._packing.parameters, self.grouping.groups
        begun = (index for index in self._state.fresh if self._used[index])
        self._state.commit(self._optimizer.state, begun)
        if (ahead := self._ahead) and self._offsets:
            begun = (n for n in self._offsets.fresh if ahead.moves(groups[n], parameters[n]))
            self._offsets.commit(ahead.state, begun)
        torch.autograd.graph.increment_version([*compress(parameters, self._used)])
        self._optimizer._opt_called = True  # type: ignore[attr-defined]  # Or a scheduler warns.

    def _step_batch(self, group: int, states: dict[Tensor, dict[str, Tensor]]) -> None:
        stand_in = object.__new__(type(self._optimizer))
        vars(stand_in).update(vars(self._optimizer), state=defaultdict(dict, states))
        its: dict[str, Any] = {**self._optimizer.param_groups[group], "params": [*states]}
        stand_in.param_groups = [its]
        if self._ahead and (updates := self._ahead.updates.get(group)):
            its["lr"] = its["lr"] * (1 + updates)
        # The wrapper around it runs hooks, and would take longer than a small batch's step.
        inspect.unwrap(type(stand_in).step)(stand_in)

    def _begin_offsets(self, ahead: Lookahead | None) -> list[dict[str, Tensor]] | None:
        if not ahead:
            self._offsets = None
            return []
        names: Names = [(OFFSET,)] * len(self._packing.parameters)
        self._offsets = self._offsets or SharedState.allocate(self._group, names, self._units)
        offsets = self._offsets
        return offsets.copies() if offsets and offsets.begin(ahead.state) else None

    def _moves(
        self, group: int, numbers: range, stepped: list[Tensor], offsets: list[dict[str, Tensor]]
    ) -> dict[int, Move]:
        if not (self._ahead and self._offsets and (updates := self._ahead.updates.get(group))):
            return {}
        fresh, moved = self._offsets.fresh, (n for n in numbers if stepped[n].grad is not None)
        had = {n: None if self._units[n].tensor in fresh else offsets[n][OFFSET] for n in moved}
        return {number: Move(stepped[number], offset, updates) for number, offset in had.items()}

    def _set_gradients(
        self, stepped: Sequence[Tensor], shared: SharedGradient, changed: dict[int, Tensor | None]
    ) -> None:
        views = self._views_of(shared.scaled)
        for each, view, (index, span) in zip(stepped, views, self._units, strict=True):
            if index not in changed:
                each.grad = view
            else:
                each.grad = None if (its := changed[index]) is None else its.view(-1)[span]

    def _views_of(self, copy: Copy) -> list[Tensor]:
        if copy not in self._views:
            self._views[copy] = [torch.from_numpy(copy.flat[n][span]) for n, span in self._units]
        return self._views[copy]

    def _batched(self) -> Iterator[tuple[int, range]]:
        """Each is a group's number, and those of some of its units."""
        groups, start, size = self.grouping.groups, 0, 0
        for group, units in groupby(enumerate(self._units, 1), lambda it: groups[it[1].tensor]):
            for stop, (_, span) in units:
                if (size := size + span.stop - span.start) >= self.grouping.batch_values:
                    yield group, range(start, stop)
                    start, size = stop, 0
            if start < stop:
                yield group, range(start, stop)
                start, size = stop, 0
