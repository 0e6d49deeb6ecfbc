"""A worker's passes in a mirrored step, where it also makes those of other pods' ranks.

A rank's micro-batches are its *place*. Every pod must get the same bits from a place, so its passes
draw numbers that follow from the job's seed, and see only what that place has written to the model.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import chain
from math import sqrt
from operator import is_
from typing import Any

import numpy as np
import torch.distributed as dist
from torch import Tensor
from torch.utils._pytree import tree_leaves

from cotune.core.gradients import Floats
from cotune.torch import groups
from cotune.torch.contents import digest
from cotune.torch.generators import Seeding, States, mix
from cotune.torch.source import Source
from cotune.torch.tensors.buffers import Buffers, Offered, Value
from cotune.torch.tensors.notes import ABSENT
from cotune.worker.trainer import Assignment

_COLLECTIVE = (
    "mirror=True is not supported: the script makes a collective across pods inside a step, where "
    "all pods are at the same micro-batch. Make it after the step, or leave the keyword out"
)


@dataclass(frozen=True)
class Part:
    """Of a worker's sum, as the rank that owns it would have measured it."""

    count: float
    norm: float
    # Its values at the noise sketch's coordinates, unless it is all of the sum.
    sample: Floats | None = None
    is_own: bool = True


@dataclass
class _Place:
    passes: int = 0
    count: float = 0.0
    sample: Any = 0.0
    # What its passes have written to the modules' tables. While it is shown, what they overwrote.
    attributes: dict[tuple[int, str], list[Any]] = field(default_factory=dict)
    buffers: dict[str, Value] = field(default_factory=dict)

    def swap_attributes(self) -> None:
        for (_, name), entry in self.attributes.items():
            table, value = entry
            entry[1] = table.get(name, ABSENT)
            if value is ABSENT:
                table.pop(name, None)
            else:
                table[name] = value


class Mirror:
    """It does nothing in a step of another kind."""

    def __init__(
        self, rank: int, data: Source[Any], buffers: Buffers, sample: Callable[[], Floats]
    ) -> None:
        """`sample` reads the sum so far."""
        self._rank, self._data, self._buffers, self._sample = rank, data, buffers, sample
        # Why this launch must mirror no more.
        self.refusal = ""
        # The step under way is to be done again, as a plain sum.
        self.objects = False
        # The hash of the weights as the passes began, if a write to them is an objection.
        self.weights: int | None = None
        # The `id`s of the attribute tables of modules that only count, as a trainer's metrics do.
        self.counters: set[int] = set()
        # Besides the model's modules, these have attributes that a pass may write to.
        self.holders: list[object] = []
        # The workers whose passes wait for each other in collectives, as under FSDP2.
        self.lockstep: dist.ProcessGroup | None = None
        self._seeding: Seeding | None = None
        self._shown = rank
        self.begin(Assignment((rank,)), 0, 0)

    def begin(self, assignment: Assignment, epoch: int, position: int) -> None:
        """Once the step's data is dealt."""
        self.end_pass()
        self.is_on, self.objects, self.weights = assignment.mirrors, False, None
        self.lane = lane = assignment.places(self._rank)
        idle = {it for it in lane if self.is_on and not assignment.places(it)}
        # A lane's first worker stands in for those that have no lane.
        self._own = {self._rank} | (idle if self._rank == min({*lane} - idle, default=0) else set())
        self._turns = self._data.turns(epoch, position) if self.is_on else iter(())
        self._known: list[tuple[int, int]] = []
        self._begins_at = epoch, position
        # The names of the generators that all of `lockstep` hold alike, once a pass has asked.
        self._alike: set[str] | None = None
        self._places = {self._rank: _Place()}
        self._sampled: Any = 0.0
        self._passed: set[int] = set()

    def place_of(self, number: int) -> int:
        """Of this worker's micro-batches in the step."""
        return self._turn(number)[0] if self.is_on else self._rank

    def is_replica(self, number: int) -> bool:
        return self.place_of(number) not in self._own

    def seed_of(self, number: int) -> int:
        return self._turn(number)[1]

    def _turn(self, number: int) -> tuple[int, int]:
        while len(self._known) <= number:
            self._known.append(next(self._turns))
        return self._known[number]

    def begin_pass(self, number: int) -> None:
        if not self.is_on:
            return
        self.end_pass()
        place, seed = self._turn(number)
        self._passed.add(place)
        self._show(place)
        self._places[place].passes += 1
        self._tables = [*self._buffers.tables(), *map(vars, self.holders)]
        self._seen = [*map(dict.copy, self._tables)]
        alike = self._draws_of_row(number // len(self.lane))
        self._seeding = self._data.seeding(seed, "pass")
        if alike:
            self._data.set_states(alike)
        if place not in self._own:
            self.bar_collectives()

    def _draws_of_row(self, row: int) -> States:
        """A draw may choose a layer, so generators that a sharded pod holds alike must stay so."""
        if not self.lockstep:
            return {}
        if self._alike is None:
            own = {(name, mix(state)) for name, state in self._data.states().items()}
            everyone = [own] * self.lockstep.size()
            dist.all_gather_object(everyone, own, self.lockstep)
            self._alike = {name for name, _ in own.intersection(*everyone)}
        seeding = self._data.seeding(mix(self._data.deal.seed, *self._begins_at, row), "row")
        states = self._data.states()
        seeding.end()
        return {name: state for name, state in states.items() if name in self._alike}

    def bar_collectives(self) -> None:
        """Until a pass begins or ends. One would give each pod its own values twice, or hang."""
        groups.refusal.set(_COLLECTIVE * self.is_on)

    def count(self, count: float) -> None:
        self._places[self._shown].count += count

    def end_pass(self) -> None:
        groups.refusal.set("")
        if not self._seeding:
            return
        self._seeding.end()
        self._seeding, place, sample = None, self._places[self._shown], self._sample()
        with np.errstate(invalid="ignore", over="ignore"):
            place.sample, self._sampled = place.sample + (sample - self._sampled), sample
        if not _are_unchanged(self._seen, self._tables):
            for old, table in zip(self._seen, self._tables, strict=True):
                for name in old.keys() | table.keys():
                    if (was := old.get(name, ABSENT)) is not table.get(name, ABSENT):
                        place.attributes.setdefault((id(table), name), [table, was])
        self._show(self._rank)

    def _show(self, place: int) -> None:
        if place == self._shown:
            return
        old, new = self._places[self._shown], self._places.setdefault(place, _Place())
        old.buffers, self._shown = self._buffers.written(), place
        old.swap_attributes()
        self._buffers.take_back(old.buffers)
        new.swap_attributes()
        self._buffers.write(new.buffers)

    @property
    def first_place(self) -> int:
        return min(self._passed, default=self._rank)

    def offer_buffers(self) -> Offered:
        """Those of the first place, as in any step. The script still sees its own rank's."""
        first, offered = self.first_place, None
        if first != self._rank and self._buffers.has_some:
            self._show(first)
            offered = self._buffers.offer_changes()
            self._show(self._rank)
        own = self._buffers.offer_changes()
        if self.is_on and self._buffers.too_large():
            self.refuse("its passes change buffers that are too large to share")
        return own if offered is None else offered

    def look_for_memory(self) -> None:
        """A replica begins a step with this rank's attributes, so none may carry a hidden state."""
        own = self._places[self._rank]
        for other in (it for it in self._places.values() if it is not own):
            for key in own.attributes.keys() & other.attributes.keys():
                (table, theirs), name = other.attributes[key], key[1]
                is_models = "_buffers" in table and id(table) not in self.counters
                is_due = is_models and other.passes == own.passes
                if is_due and _lasting(table.get(name)) != _lasting(theirs):
                    self.refuse(f"each rank's passes leave another tensor in a module's {name!r}")

    def take_back(self) -> None:
        """What this rank's passes have assigned, as they will come again."""
        self._places[self._rank].swap_attributes()
        self._places[self._rank].attributes.clear()

    def refuse(self, why: str) -> None:
        self.refusal, self.objects = why, True

    def parts(self, count: float, norm: float, unscale: float) -> list[Part]:
        """Of a sum over `count`. A place's norm is estimated by its share of the sampled values."""
        if not (self.is_on and count and self._passed):
            return [Part(count, norm)]
        whole, parts = _norm(self._sampled), []
        for rank in sorted(self._passed):
            place = self._places[rank]
            share = _norm(place.sample) / whole if whole else sqrt(place.count / count)
            parts.append(Part(place.count, norm * share, place.sample * unscale, rank in self._own))
        return parts


def _lasting(value: object) -> list[object]:
    """Its tensors' hashes, but for those in a graph, which the backward pass has freed."""
    tensors = (it for it in tree_leaves(value) if isinstance(it, Tensor))
    return [digest(it) for it in tensors if not it.requires_grad]


def _norm(values: Floats) -> float:
    return sqrt(np.square(values, dtype=np.float64).sum())


def _are_unchanged(old: list[dict[str, Any]], new: list[dict[str, Any]]) -> bool:
    """No Python runs for each module."""
    values = (chain.from_iterable(map(dict.values, it)) for it in (old, new))
    return [*map(len, old)] == [*map(len, new)] and all(map(is_, *values))
