"""The rungs from 8 bits to 1: rotated quantisation, unbiased from 2 bits up."""

from math import ceil, pi

import numpy as np

from cotune.codecs import reference
from cotune.codecs.codec import Bytes, Codec, Into
from cotune.codecs.kernels import decode, encode
from cotune.core.gradients import Floats

SEED_BYTES = 4
# Above this the error is too small to be worth a second copy of the gradient.
MOST_BITS_WITH_FEEDBACK = 2
# At 1 bit the unbiased scale leaves so much error that feedback more than doubles the noise. This
# share of it leaves the least, and feedback makes up the shortfall.
ONE_BIT_SHRINKAGE = 2 / pi


class Rotated(Codec):
    """The payload is the rotation's seed, and then the blocks that `reference` describes."""

    def __init__(self, count: int, bits: int) -> None:
        self._bits = bits
        blocks = ceil(count / reference.BLOCK)
        self.size = SEED_BYTES + blocks * reference.block_bytes(bits)
        self.feedback = bits <= MOST_BITS_WITH_FEEDBACK

    def encode(self, values: Floats, seed: int) -> Bytes:
        payload = np.empty(self.size, np.uint8)
        payload[:SEED_BYTES].view("<u4")[0] = seed
        encode(values, payload[SEED_BYTES:], self._bits, seed)
        if self._bits == 1:
            scales = payload[SEED_BYTES:].view(reference.block_layout(1))["scale"]
            with np.errstate(invalid="ignore"):
                scales[:] = scales.astype(np.float32) * np.float32(ONE_BIT_SHRINKAGE)
        return payload

    def decode(self, payload: Bytes, out: Floats, into: Into) -> None:
        seed = int(payload[:SEED_BYTES].view("<u4")[0])
        decode(payload[SEED_BYTES:], out, self._bits, seed, into)
