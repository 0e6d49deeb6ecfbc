"""A model and an optimizer that come back as they were saved, beyond what PyTorch restores."""

from collections.abc import Mapping
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer


class OptimizerPart:
    def __init__(self, optimizer: Optimizer) -> None:
        self._optimizer = optimizer

    def state_dict(self) -> Mapping[str, Any]:
        return self._optimizer.state_dict()

    def load_state_dict(self, saved: Any) -> None:
        optimizer = self._optimizer
        optimizer.load_state_dict(saved)
        if type(optimizer).load_state_dict is not Optimizer.load_state_dict:
            return
        for group, saved_group in zip(optimizer.param_groups, saved["param_groups"], strict=True):
            for parameter, number in zip(group["params"], saved_group["params"], strict=True):
                # Loading has cast all state to the parameter's type, fp32 master weights too.
                for name, value in saved["state"].get(number, {}).items():
                    is_like = isinstance(value, Tensor) and value.shape == parameter.shape
                    is_flat = is_like and value.is_contiguous() and parameter.is_contiguous()
                    if is_like and group.get("fused") and not is_flat:
                        # A fused step reads it in the parameter's order, whatever its strides.
                        value = torch.empty_like(parameter, dtype=value.dtype).copy_(value)
                    optimizer.state[parameter][name] = value


class ModelPart:
    def __init__(self, model: nn.Module) -> None:
        self._model = model

    def state_dict(self) -> Mapping[str, Any]:
        return self._model.state_dict()

    def load_state_dict(self, saved: Any) -> None:
        for name, buffer in self._model.named_buffers(remove_duplicate=False):
            if name in saved and saved[name].shape != buffer.shape:
                owner, _, attribute = name.rpartition(".")  # It changed size in training.
                setattr(
                    self._model.get_submodule(owner), attribute, buffer.new_empty(saved[name].shape)
                )
        self._model.load_state_dict(saved)


class PassingBuffers:
    """The buffers that a state dict leaves out, though training may change them."""

    def __init__(self, model: nn.Module) -> None:
        self._model = model

    def state_dict(self) -> dict[str, Tensor]:
        return {
            f"{prefix}.{name}": buffer
            for prefix, module in self._model.named_modules()
            for name, buffer in module.named_buffers(recurse=False)
            if name in module._non_persistent_buffers_set and buffer.layout == torch.strided
        }

    def load_state_dict(self, saved: Mapping[str, Tensor]) -> None:
        for name, buffer in self.state_dict().items():
            # One of another size is a cache, which its module fills again.
            fits = name in saved and saved[name].shape == buffer.shape
            if fits and not torch.equal(buffer, saved[name].to(buffer.dtype)):
                buffer.detach().copy_(saved[name])
