"""One worker's side of a sharded update, through all generations."""

import asyncio

from torch.optim import Optimizer

from cotune.collective import cores
from cotune.torch.sharding.elementwise import is_elementwise
from cotune.torch.sharding.gradient import SharedGradient
from cotune.torch.sharding.group import MachineGroup
from cotune.torch.sharding.optimizer import ShardedOptimizer, grouping
from cotune.torch.tensors.flat import Copy
from cotune.torch.tensors.gradients import Gradients
from cotune.torch.tensors.hashes import Spread
from cotune.torch.tensors.memory import PLAIN_TYPES
from cotune.worker.machine import Machine

# With fewer, the waits between the phases cost more than sharding saves.
LEAST_VALUES = 1 << 22


class Sharding:
    """Each generation is `join`, `start`, its steps, and `end`. All but `join` may wait for the
    machine's other workers, and run on the script's thread."""

    def __init__(self, gradients: Gradients, optimizer: Optimizer) -> None:
        self._gradients, self._optimizer = gradients, optimizer
        self._joined: tuple[Machine, asyncio.AbstractEventLoop] | None = None
        self.group: MachineGroup | None = None
        self._gradient: SharedGradient | None = None
        self.end()

    def join(self, machine: Machine) -> None:
        self._joined = machine, asyncio.get_running_loop()

    def start(self, may_step: bool) -> None:
        """Unless it `may_step` the optimizer, only a streaming pod's weights are sharded."""
        joined, self._joined, packing = self._joined, None, self._gradients.packing
        are_plain = all(type(it) in PLAIN_TYPES and it.is_cpu for it in packing.parameters)
        if not (joined and len(joined[0].ranks) > 1 and packing.size >= LEAST_VALUES and are_plain):
            return
        self.group = group = MachineGroup(*joined, packing)
        can_step = may_step and is_elementwise(self._optimizer) and packing.addresses() is not None
        if not group.agree("start", can_step):
            return
        summed, scaled = (group.allocate(self._gradients.local.nbytes) for _ in range(2))
        if summed and scaled:
            self._gradient = SharedGradient(group, summed, scaled)
            self._gradients.share(self._gradient)

    def end(self) -> None:
        """The optimizer's state stays where it is, as no worker writes there again."""
        if self.group:
            self.group.leave()
        self._gradients.share(None)
        self.group = None
        self._gradient = None
        self._sharded: ShardedOptimizer | None = None
        self._weights: Copy | None = None
        # A step has been taken, which the optimizer's state does not show yet.
        self.is_pending = False
        # For the hash after a summed step. It is shared out if the update was.
        self.spread: Spread = cores.each

    def compare(self, digest: int) -> None:
        """Before a summed step. Each owner steps its own copy, which would hide a difference."""
        self.spread = cores.each
        if self.group:
            self.group.require_equal(digest)

    def step(self) -> bool:
        """In place of the optimizer's, for a summed step. If False, nothing has changed."""
        if self.group and self._gradient and not self._weights:
            self._weights = self.group.allocate_copy()
        if not (self.group and self._weights and self.step_into(self._weights)):
            return False
        self.commit()
        self._weights.write_parameters()
        self.spread = self.group.spread
        return True

    def step_into(self, weights: Copy, stretch: float = 1.0) -> bool:
        """Leaves the model as it is, and the optimizer's state too until the `commit`."""
        if not (self.group and self.group.is_active and self._gradient):
            return False
        sharded = self._planned(self.group)
        has_stepped = bool(sharded and sharded.step(self._gradient, weights, stretch))
        self.is_pending = self.group.agree("step", has_stepped)
        return self.is_pending

    def commit(self) -> None:
        if self._sharded and self.is_pending:
            self._sharded.commit()
        self.is_pending = False

    def _planned(self, group: MachineGroup) -> ShardedOptimizer | None:
        """A script may add a hook, or regroup its parameters, at any step."""
        optimizer = self._optimizer
        groups = is_elementwise(optimizer) and grouping(optimizer, group.packing.parameters)
        if not groups:
            return None
        if not (self._sharded and self._sharded.groups == groups):
            segment = group.allocate(ShardedOptimizer.size(groups, group))
            self._sharded = ShardedOptimizer(optimizer, groups, group, segment) if segment else None
        return self._sharded
