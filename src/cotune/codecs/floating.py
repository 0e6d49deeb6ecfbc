"""The rungs that send each value as a floating-point number."""

from collections.abc import Sequence

import numpy as np

from cotune.codecs.codec import Bytes, Codec, Into, write
from cotune.codecs.kernels import decode, encode
from cotune.core.gradients import Floats

# The lowest such rung.
FLOAT_BITS = 16


class Float32(Codec):
    keeps_zeros = True

    def __init__(self, count: int) -> None:
        self.size = 4 * count

    def encode(self, values: Floats, seed: int) -> Bytes:
        """A view of `values`, not a copy."""
        return values.view(np.uint8)

    def decode(self, payload: Bytes, out: Floats, into: Into) -> None:
        write(payload.view(np.float32), out, into)

    def add(self, payload: Bytes, total: Floats, out: Floats) -> None:
        self.add_up([total.view(np.uint8), payload], out)

    @np.errstate(invalid="ignore", over="ignore")
    def add_up(self, payloads: Sequence[Bytes], out: Floats) -> None:
        """The first two in one pass over memory."""
        total, *others = (payload.view(np.float32) for payload in payloads)
        if not others:
            np.copyto(out, total)
        for values in others:
            total = np.add(total, values, out=out)


class BFloat16(Codec):
    keeps_zeros = True

    def __init__(self, count: int) -> None:
        self.size = 2 * count

    def encode(self, values: Floats, seed: int) -> Bytes:
        payload = np.empty(self.size, np.uint8)
        encode(values, payload, 16, seed)
        return payload

    def decode(self, payload: Bytes, out: Floats, into: Into) -> None:
        decode(payload, out, 16, 0, into)
