"""The rungs that send each value as a floating-point number."""

import numpy as np

from cotune.codecs.codec import Bytes, Into, deliver
from cotune.core.gradients import Floats


class Floating:
    feedback = 0.0

    def __init__(self, count: int, dtype: type[np.generic]) -> None:
        self._dtype = np.dtype(dtype)
        self.size = count * self._dtype.itemsize

    def encode(self, values: Floats, seed: int, previous: Bytes | None) -> Bytes:
        """In fp32 this is a view of `values`, not a copy."""
        return values.astype(self._dtype, copy=False).view(np.uint8)

    def decode(self, payload: Bytes, out: Floats, into: Into) -> None:
        deliver(payload.view(self._dtype), out, into)
