"""Finds how a script has sharded its pod, and takes the exchange between pods from FSDP2."""

from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from functools import cached_property
from typing import Any

import torch.distributed as dist
from torch import nn
from torch.optim import Optimizer

from cotune.core.errors import CotuneError, InputError
from cotune.torch.tensors.memory import is_sharded
from cotune.torch.tools import swapped
from cotune.torch.update.optimizers import tensors_in
from cotune.torch.update.several import as_one, members

_MESH = "shard it on a mesh of (pods, workers in a pod), with each pod's ranks in a row"


class ShardedPod:
    """Its `size` workers have consecutive ranks. This one is at `place` among them."""

    def __init__(self, model: nn.Module, group: dist.ProcessGroup) -> None:
        self.group, self.size, self.place = group, group.size(), group.rank()
        self.ranks = dist.get_process_group_ranks(group)
        first = dist.get_rank() // self.size * self.size
        if self.ranks != [*range(first, first + self.size)] or dist.get_world_size() % self.size:
            raise InputError(f"the ranks {self.ranks} cannot share a model: {_MESH}")
        self._modules = _sharded_modules(model)
        # Or else only the optimizer is sharded.
        self.shards_model = any(map(is_sharded, model.parameters()))

    @classmethod
    def find(
        cls, model: nn.Module, optimizer: Optimizer, given: dist.ProcessGroup | None
    ) -> "ShardedPod | None":
        """None if every worker holds all of both."""
        for module in _sharded_modules(model):
            module.reshard()  # A forward pass with no backward pass leaves whole parameters.
        groups = [each.process_group for each in members(optimizer) if _is_zero(each)]  # type: ignore[attr-defined]
        if any(map(is_sharded, model.parameters())):
            trained = ((n, p) for n, p in model.named_parameters() if p.requires_grad)
            groups += (_group_of(name, parameter) for name, parameter in trained)
            if not any(_sharded_modules(model)):
                raise InputError("DTensor is supported only as `fully_shard` makes it")
        groups += [given] if given else []
        if len({tuple(dist.get_process_group_ranks(each)) for each in groups}) > 1:
            raise InputError(f"all of a job must be sharded among the same workers: {_MESH}")
        return cls(model, groups[0]) if groups else None

    def reshard(self) -> None:
        """After an evaluation, a save may have done so on only some workers of the pod."""
        for module in self._modules:
            module.reshard()

    @contextmanager
    def unreplicated(self) -> Iterator[None]:
        """In here FSDP2 leaves the pod's mean, as if there were no other pod."""
        with ExitStack() as undo:
            for each in self._param_groups:
                if getattr(each, "gradient_divide_factor", None):  # The job divides by the counts.
                    undo.enter_context(swapped(each, gradient_divide_factor=None))
                if hasattr(each.mesh_info, "replicate_process_group"):
                    undo.enter_context(swapped(each.mesh_info, replicate_process_group=self._alone))
            yield
        self.reshard()

    def require_summed(self) -> None:
        """A gradient that FSDP2 still holds would go into the next step."""
        for group in self._param_groups:
            held = [group._partial_reduce_output]
            for each in group.fsdp_params:
                whole = getattr(each, "_unsharded_param", None)
                held += each.unsharded_accumulated_grad, getattr(whole, "grad", None)
            if any(each is not None for each in held):
                raise CotuneError(
                    "FSDP2 has not summed the step's last backward pass: remove "
                    "set_requires_gradient_sync and set_requires_all_reduce, or pass `step.is_last`"
                )

    @cached_property
    def _param_groups(self) -> list[Any]:
        """Up to PyTorch 2.10, a module has at most one."""
        states = [module._get_fsdp_state() for module in self._modules]
        each = (getattr(it, "_fsdp_param_groups", None) or [it._fsdp_param_group] for it in states)
        return [group for groups in each for group in groups if group]

    def replicas(self) -> dist.ProcessGroup:
        """A new group of the workers that hold the same shard. Call it on all ranks together."""
        everyone = range(dist.get_world_size())
        columns = [[*everyone[place :: self.size]] for place in range(self.size)]
        return dist.new_subgroups_by_enumeration(columns, backend="gloo")[0]  # type: ignore[no-untyped-call,no-any-return]

    def twin(self) -> dist.ProcessGroup:
        """A new group of this pod's workers. Call it on all ranks together."""
        return dist.new_subgroups(self.size, backend="gloo")[0]  # type: ignore[no-untyped-call,no-any-return]

    @cached_property
    def _alone(self) -> dist.ProcessGroup:
        return dist.new_subgroups(1, backend="gloo")[0]  # type: ignore[no-untyped-call,no-any-return]


def own_part_of(optimizer: Optimizer) -> Optimizer:
    """`ZeroRedundancyOptimizer` has no state to give until all ranks have gathered it."""
    if not any(map(_is_zero, members(optimizer))):
        return optimizer
    return as_one([each.optim if _is_zero(each) else each for each in members(optimizer)])  # type: ignore[attr-defined]


def refuse_sharded_state(states: Iterable[tuple[str, object]]) -> None:
    for name, state in states:
        if any(map(is_sharded, tensors_in(state))):
            raise InputError(f"state {name!r} has sharded tensors: pass it in `shared`")


def _is_zero(optimizer: Optimizer) -> bool:
    return any(kind.__name__ == "ZeroRedundancyOptimizer" for kind in type(optimizer).__mro__)


def _sharded_modules(model: nn.Module) -> list[Any]:
    return [each for each in model.modules() if hasattr(each, "_get_fsdp_state")]


def _group_of(name: str, parameter: Any) -> dist.ProcessGroup:
    if not is_sharded(parameter):
        raise InputError(f"{name} is not sharded, as others are: call fully_shard on the model too")
    *outer, inner = parameter.placements
    if not (inner.is_shard() and len(outer) < 2 and all(each.is_replicate() for each in outer)):
        raise InputError(f"{name} is placed as {parameter.placements}: {_MESH}")
    return parameter.device_mesh.get_group(len(outer))  # type: ignore[no-any-return]
