"""The rungs that send each value as a floating-point number."""

from collections.abc import Sequence

import numpy as np

from cotune.codecs.codec import Bytes, Codec, Into, write
from cotune.core.gradients import Floats


class Floating(Codec):
    def __init__(self, count: int, dtype: type[np.generic]) -> None:
        self._dtype = np.dtype(dtype)
        self.size = count * self._dtype.itemsize

    def encode(self, values: Floats, seed: int) -> Bytes:
        """In fp32 this is a view of `values`, not a copy."""
        return values.astype(self._dtype, copy=False).view(np.uint8)

    def decode(self, payload: Bytes, out: Floats, into: Into) -> None:
        write(payload.view(self._dtype), out, into)

    @np.errstate(invalid="ignore", over="ignore")
    def add_up(self, payloads: Sequence[Bytes], out: Floats) -> None:
        """The first two in one pass over memory."""
        first, *others = (payload.view(self._dtype) for payload in payloads)
        if not others:
            write(first, out, Into.REPLACE)
        for values in others:
            first = np.add(first, values, out=out, dtype=np.float32)
