"""The optimizers that the workloads share, and two that PyTorch does not offer as one object."""

from collections.abc import Iterable
from functools import partial
from typing import Any

import torch
from torch import nn
from torch.optim import SGD, Adam, AdamW, Optimizer

from cotune.lab.workloads.workload import Unavailable

adam = partial(Adam, fused=True)
adamw = partial(AdamW, fused=True)
sgd = partial(SGD, momentum=0.9, fused=True)


class Lion(Optimizer):
    """Steps by the sign of the momentum (Chen et al., 2023)."""

    def __init__(self, parameters: Iterable[nn.Parameter], weight_decay: float = 0.0) -> None:
        super().__init__(parameters, {"lr": 1e-4, "weight_decay": weight_decay})

    @torch.no_grad()
    def step(self, closure: Any = None) -> Any:
        for group in self.param_groups:
            for weight in (weight for weight in group["params"] if weight.grad is not None):
                if not (state := self.state[weight]):
                    state["exp_avg"] = torch.zeros_like(weight)
                weight.mul_(1 - group["lr"] * group["weight_decay"])
                weight.sub_(state["exp_avg"].lerp(weight.grad, 0.1).sign_(), alpha=group["lr"])
                state["exp_avg"].lerp_(weight.grad, 0.01)


class MuonWithAdamW(Optimizer):
    """Muon for the `hidden` ones among the matrices, and AdamW for the rest, at one rate."""

    def __init__(self, parameters: Iterable[nn.Parameter], hidden: slice) -> None:
        if not hasattr(torch.optim, "Muon"):
            raise Unavailable("Muon needs PyTorch 2.9 or later, as in cotune's extra `lab`")
        weights = list(parameters)
        matrices = [weight for weight in weights if weight.ndim == 2][hidden]
        rest = [weight for weight in weights if not any(weight is matrix for matrix in matrices)]
        self._parts = torch.optim.Muon(matrices, adjust_lr_fn="match_rms_adamw"), AdamW(rest)
        super().__init__([part.param_groups[0] for part in self._parts], {})

    def step(self, closure: Any = None) -> Any:
        for part, group in zip(self._parts, self.param_groups, strict=True):
            # Loading a state replaces both objects, so the parts are given them anew.
            part.param_groups, part.state = [group], self.state
            part.step()
