"""Buffers that a pass registers and no step updates, which a new process's module makes again.

It may make them from another batch, so the saved values take their place as it registers them.
To register them beforehand would skip whatever else the module sets up with them.
"""

from collections.abc import Iterable, Mapping
from functools import cache
from weakref import WeakKeyDictionary

from torch import Tensor, nn
from torch.nn.modules.module import register_module_buffer_registration_hook

# By module, the saved values of those that it has yet to register.
_due: WeakKeyDictionary[nn.Module, dict[str, Tensor]] = WeakKeyDictionary()


def expect(module: nn.Module, name: str, saved: Tensor) -> None:
    _listen()
    _due.setdefault(module, {})[name] = saved.clone()


def expected(module: nn.Module) -> Mapping[str, Tensor]:
    return _due.get(module, {}) if _due else {}


def forget(modules: Iterable[nn.Module]) -> None:
    for module in modules if _due else ():
        _due.pop(module, None)


def _on_registration(module: nn.Module, name: str, made: Tensor | None) -> Tensor | None:
    """One of another shape follows this launch's batches, and stays."""
    if made is None or name not in expected(module):
        return None
    saved = _due[module].pop(name)
    return saved if (saved.shape, saved.dtype) == (made.shape, made.dtype) else None


@cache
def _listen() -> None:
    register_module_buffer_registration_hook(_on_registration)  # type: ignore[arg-type]
