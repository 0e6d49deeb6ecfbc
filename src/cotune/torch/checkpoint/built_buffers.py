"""Notices a change of recipe that shows only in a buffer, such as another `rope_theta`.

A buffer that a relaunch builds otherwise may instead have been drawn at random, and must then come
back. Only its values tell the two apart.
"""

import logging
from collections.abc import Callable, Mapping

import torch
from torch import Tensor

from cotune.core.errors import InputError
from cotune.torch.tensors.memory import digest

# No fewer random numbers than these are sure not to look like a formula's.
_FEWEST = 8

_log = logging.getLogger(__name__)


class BuiltBuffers:
    def __init__(self, buffers: Callable[[], Mapping[str, Tensor]]) -> None:
        self._buffers = buffers
        built = ((digest(it), name) for name, it in buffers().items() if _is_real(it))
        # One name for each value, as every layer may have its own copy.
        self._own = {name: it for it, name in dict(built).items()}
        # As the stage's first launch built them.
        self._first: Mapping[str, int] = self._own

    def state_dict(self) -> Mapping[str, int]:
        return self._first

    def load_state_dict(self, saved: Mapping[str, int] | None, /) -> None:
        self._first = saved or self._own

    def admit(self, first: Mapping[str, int], saved: Mapping[str, Tensor]) -> None:
        """Before a load. It passes over any buffer that has changed since it was built."""
        present, overruled = self._buffers(), []
        for name in sorted(first.keys() & self._own.keys() & saved.keys() & present.keys()):
            was, now = saved[name], present[name]
            built = first[name], self._own[name]
            if built[0] == built[1] or built != (digest(was), digest(now)):
                continue
            if (was.shape, was.dtype) != (now.shape, now.dtype) or _is_rounding(was, now):
                continue
            if _is_computed(was) and _is_computed(now):
                raise InputError(
                    f"the checkpoint is of another recipe: the script now computes the buffer "
                    f"{name} otherwise. Undo that to resume; or, to go on from its weights with "
                    'this recipe, pass stage="NAME"'
                )
            overruled.append(name)
        if overruled:
            words = "the buffer %s is built otherwise, and is taken for random, so it is restored"
            _log.warning(f'{words}. If you have changed it, pass stage="NAME"', overruled[0])


def _is_real(buffer: Tensor) -> bool:
    is_plain = type(buffer) is Tensor and buffer.is_cpu
    return is_plain and buffer.itemsize > 1 and (buffer.is_floating_point() or buffer.is_complex())


def _is_computed(buffer: Tensor) -> bool:
    """It is a constant, a smooth curve, or some powers; or RoPE's table, whose angles are such."""
    values = buffer.detach().real.flatten().double()
    if len(values) < 2:
        return False
    steps = values.diff()
    is_curve = len(values) >= _FEWEST and _keeps_sign(steps) and _keeps_sign(steps.diff())
    is_table = values[0] == 1 and _are_powers(values[values != 1][:_FEWEST].acos())
    return bool(is_curve or is_table or (values[0] == 1 and _are_powers(values)) or not steps.any())


def _are_powers(values: Tensor) -> bool:
    """By the first four that differ, which may have been rounded to 16 bits."""
    falls = -torch.unique_consecutive(values)[:4].log().diff()
    return len(falls) == 3 and bool(falls.min() > 0.8 * falls.max() > 0)


def _keeps_sign(values: Tensor) -> bool:
    return bool((values >= 0).all() or (values <= 0).all())


def _is_rounding(one: Tensor, other: Tensor) -> bool:
    """Another machine's. The cosine of a large angle magnifies it."""
    most = max(1e-3, torch.finfo(one.dtype).eps)
    if one.dim() == 1:
        return torch.allclose(one, other, most, 0)
    return bool((one - other).abs().double().mean() <= most * one.abs().double().mean())
