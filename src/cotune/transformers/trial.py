"""Finds out how a loss depends on the number of labels that it is told."""

import math
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor
from torch.autograd import forward_ad
from torch.utils._pytree import tree_map_only

from cotune.core.errors import InputError
from cotune.torch.generators import Generators

_UNKNOWN_COUNT = (
    "is not supported, as workers learn each other's numbers only after a step: pass "
    "average_tokens_across_devices=False"
)
# FSDP2 asks these of each argument, to cast it and to hook its gradient.
_ASKED_BY_FSDP = "__get__", "is_floating_point"


class Trial(ExitStack):
    """Make it just before a pass, and enter it around that.

    `pod` are the workers that shard the model. All of them must make the trial in the same pass.
    """

    def __init__(self, told: Tensor, pod: dist.ProcessGroup | None) -> None:
        super().__init__()
        self._told, self._pod, self._generators = told, pod, Generators({})
        self._random_state = self._generators.capture()
        self._was_read, self._hides_slope, count = False, False, told.float()
        if pod:  # Any backward pass would run FSDP2's collectives, so the slope goes forward.
            self.enter_context(forward_ad.dual_level())
            self._count = forward_ad.make_dual(count, torch.ones(()))  # type: ignore[no-untyped-call]
        else:
            self._count = count.requires_grad_()
        trial = self

        class Watched(Tensor):
            @classmethod
            def __torch_function__(
                cls, call: Any, _: Any, args: Any = (), kwargs: Any = None
            ) -> Any:
                with torch._C.DisableTorchFunctionSubclass():
                    if pod and call.__name__ in _ASKED_BY_FSDP:
                        return call(*args, **kwargs or {})
                    trial._was_read = True
                    if pod and _is_checkpointed():  # It would be recomputed with no slope.
                        trial._hides_slope = True
                        return call(*args, **kwargs or {})
                    args, kwargs = tree_map_only(cls, lambda _: trial._count, (args, kwargs or {}))
                    if call in (Tensor.numpy, Tensor.__array__, Tensor.__float__):
                        args = args[0].detach(), *args[1:]
                    return call(*args, **kwargs)

        self.watched = (told if pod else self._count).as_subclass(Watched)

    def divides(self, loss: Tensor, loss_if_told: Callable[[Tensor], float]) -> bool | None:
        """None if this loss cannot tell, nor that of another worker of the pod."""
        value = loss.item()
        can_tell, share = math.isfinite(value) and bool(value), 0.0
        if self._was_read and (can_tell or self._pod):
            if (slope := self._slope(loss)) is not None:
                share = -float(slope * self._told) / (value or 1)
            else:  # It was read as a plain number, maybe only for a log.
                share = 2 * (1 - self._again(lambda: loss_if_told(2 * self._told)) / (value or 1))
        self.close()
        is_partly = min(abs(share), abs(share - 1)) > max(1e-5, 4 * torch.finfo(loss.dtype).eps)
        if can_tell and is_partly:
            raise InputError(
                f"a loss of which only a part is divided by num_items_in_batch {_UNKNOWN_COUNT}"
            )
        verdict = torch.tensor(int(share > 0.5) if can_tell else -1)
        if self._pod:
            dist.all_reduce(verdict, dist.ReduceOp.MAX, self._pod)
        return None if verdict < 0 else bool(verdict)

    def _slope(self, loss: Tensor) -> Tensor | None:
        slope: Tensor | None
        if self._pod:
            slope = forward_ad.unpack_dual(loss).tangent  # type: ignore[no-untyped-call]
        else:
            [slope] = torch.autograd.grad(loss, self._count, retain_graph=True, allow_unused=True)
        return None if slope is None or self._hides_slope else slope.detach()

    def _again(self, repeat: Callable[[], float]) -> float:
        """With the same random numbers, and without moving them on."""
        with self._generators.seeded(0):
            self._generators.restore(self._random_state)
            return repeat()


def _is_checkpointed() -> bool:
    """PyTorch refuses to disable the hooks of saved tensors while some are set."""
    try:
        with torch.autograd.graph.disable_saved_tensors_hooks(""):
            return False
    except RuntimeError:
        return True
