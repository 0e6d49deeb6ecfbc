"""Each worker steps a shard from its own values, so all must show that theirs are the same."""

from collections.abc import Iterable
from numbers import Number
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.optim import Optimizer

from cotune.torch.sharding.gradient import SharedGradient
from cotune.torch.sharding.optimizer import ShardedOptimizer
from cotune.torch.tensors.flat import Copy
from cotune.torch.tensors.hashes import digest
from cotune.torch.tensors.memory import raw, share_memory

_NUMERIC = Number, Tensor, tuple, list


class Written(NamedTuple):
    """What a script may have changed in the machine's one copy."""

    weights: bool
    state: bool
    gradients: bool

    @classmethod
    def of(
        cls, sharded: ShardedOptimizer, shown: Copy | None, gradient: SharedGradient
    ) -> "Written":
        return cls(not shown, not sharded.lasting_state(), bool(gradient.changed()))

    def digest(self, optimizer: Optimizer) -> bytes:
        """Of that, the options and the build. Empty if tensors that the step writes overlap."""
        groups = optimizer.param_groups
        stepped = [each for group in groups for each in group["params"] if each.grad is not None]
        states = (optimizer.state.get(each, {}) for each in stepped * self.state)
        moved = stepped * self.weights + _dense(it[name] for it in states for name in sorted(it))
        if share_memory(moved):
            return b""
        read = _dense(each.grad for each in stepped * self.gradients)
        options = (group.get(name) for group in groups for name in sorted(optimizer.defaults))
        numbers: list[Any] = [it for it in options if isinstance(it, _NUMERIC)]
        packed = np.hstack(numbers).astype(np.float64).tobytes()
        # Another build may round otherwise, and would spoil its neighbours' weights too.
        packed += f"{torch.__version__} {torch.backends.cpu.get_cpu_capability()}".encode()
        return digest([memoryview(packed), *map(raw, moved + read)]).to_bytes(8)


def _dense(values: Iterable[object]) -> list[Tensor]:
    return [it for it in values if isinstance(it, Tensor) and it.layout == torch.strided]
