"""One worker's side of a sharded update, through all generations."""

import asyncio
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from torch.optim import Optimizer

from cotune.codecs.streaming.outliers import Entries
from cotune.collective import cores
from cotune.torch.checkpoint.optimizer_undo import Earlier
from cotune.torch.sharding.elementwise import is_elementwise
from cotune.torch.sharding.gradient import SharedGradient
from cotune.torch.sharding.group import MachineGroup, places
from cotune.torch.sharding.optimizer import Grouping, ShardedOptimizer
from cotune.torch.sharding.written import Written
from cotune.torch.tensors.flat import Copy
from cotune.torch.tensors.gradients import Gradients
from cotune.torch.tensors.hashes import Spread
from cotune.torch.tensors.mapped import Mapped
from cotune.torch.tensors.memory import PLAIN_TYPES, share_memory
from cotune.torch.update.lookahead import Lookahead
from cotune.torch.update.matching import Matching
from cotune.worker.machine import Machine

# With fewer, the waits between the phases cost more than sharding saves.
LEAST_VALUES = 1 << 22
_COUNT_BYTES = 8


class _Left(NamedTuple):
    """By the last generation. Only summed steps leave `weights`."""

    ranks: tuple[int, ...]
    sharded: ShardedOptimizer
    weights: list[Copy]

    def place(self) -> bytes:
        state = self.sharded.place()
        return repr((state, places(self.weights))).encode() if state else b""


class Sharding:
    """Each generation is `join`, `start`, its steps, and `end`. All but `join` may wait for the
    machine's other workers, and run on the script's thread."""

    def __init__(self, gradients: Gradients, optimizer: Optimizer) -> None:
        self._gradients, self._optimizer = gradients, optimizer
        self.mapped = Mapped(gradients.packing)
        self._joined: tuple[Machine, asyncio.AbstractEventLoop] | None = None
        self.group: MachineGroup | None = None
        self._sharded: ShardedOptimizer | None = None
        # A summed step fills the first, while the model may show the second.
        self._weights: list[Copy] = []
        self._left: _Left | None = None
        # None unless the optimizer's step is sharded.
        self._gradient: SharedGradient | None = None
        # It has taken a step that its state does not show yet. That outlasts a generation.
        self._pending: ShardedOptimizer | None = None
        self.end()

    def join(self, machine: Machine) -> None:
        self._joined = machine, asyncio.get_running_loop()

    def start(self, script_steps: bool, digest: Callable[[], int]) -> None:
        """If the `script_steps`, it may write all of `.grad`, so each worker has its own."""
        joined, self._joined, packing = self._joined, None, self._gradients.packing
        left, self._left, self.mapped.shows_shared = self._left, None, False
        self.take_back()
        if not (joined and len(joined[0].ranks) > 1 and self._can_share()):
            return
        self.group = group = MachineGroup(*joined, packing)
        can_step, size = group.agree("start", self.can_step()), self._gradients.local.nbytes
        scaled = group.allocate(size) if can_step and not script_steps else None
        if summed := group.allocate(size):
            self._gradients.share(gradient := SharedGradient(group, summed, scaled))
            if can_step:
                self._gradient, self.mapped.shows_shared = gradient, True
        if not self._gradient:
            return
        if group.takes_over(*((left.ranks, left.place()) if left else ())) and left:
            _, self._sharded, self._weights = left
            left.sharded.move_to(group)
        elif group.agree("unmoved", not self.mapped.has_moved):
            self._share_weights(group, digest())

    def _can_share(self) -> bool:
        packing = self._gradients.packing
        are_plain = all(type(it) in PLAIN_TYPES and it.is_cpu for it in packing.parameters)
        return packing.size >= LEAST_VALUES and are_plain

    def can_step(self) -> bool:
        """Whether the model and the optimizer allow that."""
        is_fit = self._can_share() and is_elementwise(self._optimizer)
        packing = self._gradients.packing
        return is_fit and packing.addresses() is not None and not share_memory(packing.parameters)

    def _share_weights(self, group: MachineGroup, digest: int) -> None:
        """Now, or the first step would need each worker's own beside all that they share."""
        if weights := group.allocate_copies(2):
            group.read_shard(weights[1])
            if group.gather(f"weights {digest}"):
                self._weights = weights
                self.mapped.show(weights[1], prefaults=True)

    def end(self) -> None:
        """The optimizer's state stays where it is, as no worker writes there before `start`."""
        if self.group and self._sharded:
            self._left = _Left(self.group.ranks, self._sharded, self._weights)
        if self.group:
            self.group.leave()
        self._gradients.share(None)
        self.group, self._gradient, self._sharded, self._weights = None, None, None, []
        self._rooms: list[Entries] = []
        # For the hash after a summed step. It is shared out if the update was.
        self.spread: Spread = cores.each

    def let_go(self) -> None:
        """After `end`, and before a load. No later generation could take that memory over."""
        self._left = None
        self.mapped.let_go()

    def drop_writes(self) -> None:
        """What this worker has written over the shared state. Load the optimizer's next."""
        if sharded := self._sharded or (self._left and self._left.sharded):
            sharded.drop_writes()

    def unwritten(self) -> Copy | None:
        """What the model holds, where that stays as it is until the end of the next step."""
        shown = self.mapped.unwritten() if self._weights else None
        return shown if shown in self._weights else None

    def moment(self, name: str) -> Copy | None:
        """That part of the optimizer's state, to read at once; if it is shared and unwritten."""
        return self._sharded.moment(name) if self._sharded else None

    def lasting_state(self) -> Earlier | None:
        """The optimizer's, if shared memory holds just that until the end of the next step."""
        return self._sharded.lasting_state() if self._sharded else None

    def compare(self, digest: int) -> None:
        """Before a summed step. Each owner steps its own copy, which would hide a difference."""
        self.spread = cores.each
        if self.group:
            self.group.require_equal(digest)

    def step(self, lookahead: Lookahead | None) -> bool:
        """In place of the optimizer's, for a summed step. If False, nothing has changed."""
        if not (self.group and self._gradient) or (lookahead and lookahead.is_ending):
            return False
        self._weights = self._weights or self.group.allocate_copies(2)
        ahead = lookahead if lookahead and any(lookahead.updates.values()) else None
        if not (self._weights and self.step_into(self._weights[0], ahead)):
            return False
        self.commit()
        self.mapped.show(self._weights[0], prefaults=True)
        self._weights.reverse()
        self.spread = self.group.spread
        return True

    def step_into(
        self, weights: Copy, ahead: Lookahead | None = None, matching: Matching | None = None
    ) -> bool:
        """Leaves the model as it is, and the optimizer's state too until the `commit`."""
        if not (self.group and self.group.is_active and self._gradient):
            return False
        if weights not in self._weights:  # The job has begun to stream.
            self._weights = []
        sharded = self._planned(self.group, bool(ahead))
        shown, gradient = self.mapped.unwritten(), self._gradient
        written = Written.of(sharded, shown, gradient) if sharded else ()
        notes = self.group.gather("plan", bytes(written))
        if not (sharded and notes and all(notes)):
            return False
        given = Written(*map(any, zip(*notes, strict=True))).digest(self._optimizer)
        rooms = self._rooms_for(self.group, matching.tensors.most_found) if matching else []
        if matching and rooms:
            matching.start_over(rooms[self.group.index])
        can_step = bool(given and (rooms or not matching))
        has_stepped = can_step and sharded.step(gradient, shown, weights, ahead, matching)
        count = (matching.count if matching else 0).to_bytes(_COUNT_BYTES)
        notes = self.group.gather("step", count + given * has_stepped) or []
        has_stepped = has_stepped and {it[_COUNT_BYTES:] for it in notes} == {given}
        self._pending = sharded if has_stepped else None
        if matching:
            counts = [int.from_bytes(it[:_COUNT_BYTES]) for it in notes] * has_stepped
            matching.take_found(
                [room[:n] for room, n in zip(rooms, counts, strict=False)], sum(counts)
            )
        return has_stepped

    def _rooms_for(self, group: MachineGroup, outliers: int) -> list[Entries]:
        """Where each worker lists those of its shard. They take memory only as they are filled."""
        if not self._rooms and (segment := group.allocate(8 * outliers * len(group.ranks))):
            entries = segment.bytes.view(np.uint64)[: outliers * len(group.ranks)]
            self._rooms = np.split(entries, len(group.ranks))
        return self._rooms

    def decline(self) -> None:
        """In place of a step, for which the others may be waiting. All then step by themselves."""
        if self.group and self._gradient:
            self.group.gather("plan")

    @property
    def is_pending(self) -> bool:
        return self._pending is not None

    def commit(self) -> None:
        if self._pending:
            self._pending.commit()
        self._pending = None

    def take_back(self) -> None:
        """In place of the `commit`."""
        self._pending = None

    def _planned(self, group: MachineGroup, looks_ahead: bool) -> ShardedOptimizer | None:
        """A script may add a hook, or regroup its parameters, at any step."""
        optimizer = self._optimizer
        grouping = Grouping.of(optimizer, group, looks_ahead) if is_elementwise(optimizer) else None
        if grouping and not (self._sharded and self._sharded.grouping == grouping):
            self._sharded = ShardedOptimizer(optimizer, grouping, group)
        return self._sharded if grouping else None
