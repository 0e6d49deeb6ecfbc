"""Notices a change of recipe that shows only in a buffer, such as another `rope_theta`.

A buffer that a relaunch builds otherwise may instead have been drawn with no seed, and must then
come back. Only the script can say which.
"""

from collections.abc import Callable, Mapping

import torch
from torch import Tensor

from cotune.core.errors import InputError
from cotune.torch.tensors.memory import digest


class BuiltBuffers:
    def __init__(self, buffers: Callable[[], Mapping[str, Tensor]]) -> None:
        self._buffers = buffers
        self._built = {name: digest(it) for name, it in buffers().items() if _is_plain(it)}
        # One name for each value, as every layer may have its own copy.
        self._own = {
            name: it for it, name in {it: name for name, it in self._built.items()}.items()
        }
        # As the stage's first launch built them.
        self._first: Mapping[str, int] = self._own

    def state_dict(self) -> Mapping[str, int]:
        return self._first

    def load_state_dict(self, saved: Mapping[str, int] | None, /) -> None:
        self._first = self._own | dict(saved or {})  # Earlier releases hashed fewer, or none.

    def admit(self, first: Mapping[str, int], saved: Mapping[str, Tensor]) -> None:
        """Before a load. It passes over a buffer whose hash shows that training has changed it."""
        present, values = self._buffers(), {*first.values()}
        for name in sorted(self._built.keys() & saved.keys() & present.keys()):
            was, now, built = saved[name], present[name], self._built[name]
            firsts = {first[name]} if name in first else values
            if built in firsts or digest(now) != built or (its := digest(was)) == built:
                continue
            if its != first.get(name, its):
                continue
            # One of another size is a cache, which is not loaded.
            if (was.shape, was.dtype) == (now.shape, now.dtype) and not _is_rounding(was, now):
                raise InputError(
                    f"the script now builds the buffer {name} otherwise. If it is drawn at random, "
                    'or training moves it, pass keep=["buffers"] to take the checkpoint\'s. If you '
                    'have changed it, undo that, or go on from its weights with stage="NAME"'
                )


def _is_plain(buffer: Tensor) -> bool:
    return type(buffer) is Tensor and buffer.is_cpu and not buffer.is_quantized


def _is_rounding(one: Tensor, other: Tensor) -> bool:
    """Another machine's. The cosine of a large angle magnifies it."""
    if one.itemsize == 1 or not (one.is_floating_point() or one.is_complex()):
        return False
    most = max(1e-3, torch.finfo(one.dtype).eps)
    if one.dim() == 1:
        return torch.allclose(one, other, most, 0)
    return bool((one - other).abs().double().mean() <= most * one.abs().double().mean())
