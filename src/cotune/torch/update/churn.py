"""How long a run's steps are beside its weights: journal/bugs/the-cautious-coder-did-harm.md.

A coder's error is a share of each step. Where the loss is flat nothing pulls it back, so its square
grows as the sum of the steps' squares does, however well those cancel. That sum over the weights'
own square is the run's churn.
"""

import math
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from cotune.torch.tensors.memory import local, to_array

# Of at most so many matrices, so many rows and as many columns are sampled.
_MATRICES, _SIDE = 32, 16
# A matrix of fewer values is left out.
_FEWEST = 64


class Churn:
    def __init__(self, weights: Sequence[Tensor]) -> None:
        matrices = [each for each in weights if each.ndim > 1 and local(each).numel() >= _FEWEST]
        chosen = np.random.default_rng(0).permutation(len(matrices))[:_MATRICES]
        self._places = {matrices[index]: _grid(*_sides(matrices[index])) for index in chosen}
        # A row that decays to nothing would seem to churn, so none counts as less than at first.
        self._least: NDArray[np.float64] | None = None
        # The last step's part, until a tally has carried it.
        self.untold = 0.0

    @contextmanager
    def over_update(self, is_needed: bool) -> Iterator[None]:
        before = self._sample() if is_needed and self._places else None
        yield
        if before is not None:
            self.untold = self._of_step(before, self._sample() - before)

    @np.errstate(all="ignore")
    def _of_step(self, weights: NDArray[np.float64], steps: NDArray[np.float64]) -> float:
        sizes, steps = np.square(weights), np.square(steps)
        if self._least is None:
            # Zeros count as PyTorch's usual first weights.
            usual = [1 / 3 / _sides(each)[1] for each in self._places]
            self._least = np.where(sizes.any(axis=(1, 2)), sizes.mean(axis=(1, 2)), usual)[:, None]
        # By rows and by columns, as large ones would hide the rest.
        shares = (steps.mean(axis) / np.fmax(sizes.mean(axis), self._least) for axis in (1, 2))
        most = max(float(each.mean(axis=1).max()) for each in shares)
        return min(most, 1e9) if math.isfinite(most) else 0.0

    def _sample(self) -> NDArray[np.float64]:
        taken = [local(it).detach().take(places).double() for it, places in self._places.items()]
        return to_array(torch.stack(taken))


def _sides(weight: Tensor) -> tuple[int, int]:
    rows, *rest = local(weight).shape
    return rows, math.prod(rest)


def _grid(rows: int, columns: int) -> Tensor:
    down, across = (np.linspace(0, side - 1, _SIDE).astype(np.int64) for side in (rows, columns))
    return torch.from_numpy(down[:, None] * columns + across)
