"""FSDP2's collectives, waited for where a signal's handler can run.

A save needs every worker of a pod, and one may be waiting for another that has stopped to save.
"""

from typing import Any

import torch.distributed as dist
from torch import Tensor

from cotune.torch.peers import watch


class _Watched:
    def __init__(self, stock: Any) -> None:
        self._stock, self.allocate = stock, stock.allocate


class _AllGather(_Watched):
    def __call__(self, async_op: bool = False, **given: Any) -> Any:
        work = self._stock(**given, async_op=True)
        if async_op:
            return work
        watch(work)
        work.wait()
        return None


class _ReduceScatter(_Watched):
    def __call__(self, output_tensor: Tensor, input_tensor: Tensor, group: Any, op: Any) -> None:
        """Just as gloo's own, which cannot be watched."""
        watch(work := dist.all_reduce(whole := input_tensor.clone(), op, group, async_op=True))
        work.wait()
        output_tensor.copy_(whole.view(group.size(), -1)[group.rank()])


def watched_collectives(param_group: object) -> dict[str, object]:
    """By attribute. The script's own stay, and an older PyTorch has none."""
    kinds = {"DefaultAllGather": _AllGather, "DefaultReduceScatter": _ReduceScatter}
    held = ((name, it, kinds.get(type(it).__name__)) for name, it in vars(param_group).items())
    return {name: kind(it) for name, it, kind in held if kind}
