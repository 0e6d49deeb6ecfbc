"""Random numbers that depend on a sample's number alone, whichever batch it is in."""

from collections.abc import Sequence

import numpy as np
import torch
from torch import Tensor


class Draws:
    """Each tensor has a row for each sample."""

    def __init__(self, samples: Sequence[int]) -> None:
        self._randoms = [np.random.default_rng(sample) for sample in samples]

    def uniform(self, *shape: int) -> Tensor:
        return torch.from_numpy(np.stack([r.random(shape, np.float32) for r in self._randoms]))

    def normal(self, *shape: int) -> Tensor:
        rows = [random.standard_normal(shape, np.float32) for random in self._randoms]
        return torch.from_numpy(np.stack(rows))

    def below(self, limit: int, *shape: int) -> Tensor:
        return (self.uniform(*shape).double() * limit).long()
