"""Tells weights that a script has clamped or rescaled since the commit from any swapped in."""

from collections.abc import Sequence

import torch
from torch import Tensor

# In units of a type's precision: a norm, a division and a product each round.
_ROUNDING = 8


class CommittedWeights:
    def __init__(self, weights: Sequence[Tensor]) -> None:
        self._weights = weights
        self._copies: list[Tensor] = []

    def note(self) -> None:
        if not self._copies:
            self._copies = [torch.empty_like(each.data) for each in self._weights]
        torch._foreach_copy_(self._copies, [each.data for each in self._weights])

    @property
    def are_only_bounded(self) -> bool:
        """An average, or any other weights, would follow no such rule in all of their values."""
        held = (each.data for each in self._weights)
        return bool(self._copies) and all(map(_is_bounded, self._copies, held))


def _is_bounded(then: Tensor, now: Tensor) -> bool:
    """One factor for the tensor, or for each row or column, and then one clamp."""
    if torch.equal(then, now):
        return True
    if not now.is_floating_point():
        return False
    rounding = _ROUNDING * torch.finfo(now.dtype).eps
    if torch.equal(then.clamp(now.min(), now.max()), now):
        return bool(now.any())  # All zeros may be a part that is switched off.
    pair = then.float(), now.float()
    views = [[it.reshape(1, -1) for it in pair]]
    if now.ndim > 1:
        views += [[it.flatten(1) for it in pair], [it.flatten(1).T for it in pair]]
    return any(_is_scaled(old, new, rounding) for old, new in views)


def _is_scaled(then: Tensor, now: Tensor, rounding: float) -> bool:
    """By rows. Any two values are in some ratio, so a row of one shows nothing."""
    low, high = now.min(), now.max()
    is_free = (low < now) & (now < high) & (then != 0)
    if then.shape[1] < 2 or not is_free.any():
        return False
    factors = (now / then).where(is_free, torch.nan).nanmedian(1, keepdim=True).values.nan_to_num(1)
    expected = (then * factors).clamp(low, high)
    return bool((factors > 0).all()) and torch.allclose(expected, now, rounding, 0)
