"""Takes back what an aborted step has changed in modules' `get_extra_state`, which a save holds."""

from collections.abc import Iterable
from typing import Any

from torch import nn

from cotune.torch.checkpoint.copies import copied, is_same


class ExtraState:
    def __init__(self) -> None:
        self._modules: list[nn.Module] = []
        self._before: list[tuple[nn.Module, Any]] = []

    def watch(self, modules: Iterable[nn.Module]) -> None:
        stock = nn.Module.set_extra_state
        self._modules = [it for it in modules if type(it).set_extra_state is not stock]

    def begin(self) -> None:
        self._before = [(module, copied(module.get_extra_state())) for module in self._modules]

    def undo(self) -> None:
        for module, state in self._before:
            if not is_same(state, module.get_extra_state()):
                module.set_extra_state(copied(state))
