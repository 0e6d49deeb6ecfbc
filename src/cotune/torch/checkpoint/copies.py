"""Copies and comparisons of what a `state_dict` gives."""

from copy import deepcopy
from typing import Any

import torch
from torch import Tensor

from cotune.torch.checkpoint.trees import fingerprint


def copied(state: Any) -> Any:
    with _DetachingCopies():
        return deepcopy(state)


def is_same(one: object, other: object) -> bool:
    return fingerprint({"it": one}, "held")[0] == fingerprint({"it": other}, "held")[0]


class _DetachingCopies(torch.overrides.TorchFunctionMode):
    """PyTorch refuses a deep copy of a tensor that is a part of a graph."""

    def __torch_function__(self, call: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
        if call is Tensor.__deepcopy__:
            return args[0].detach().clone()
        return call(*args, **kwargs or {})
