"""Two ways to factor a pod's sum of one matrix: sum 4-bit partials first, or factor first.

Factoring first, each worker multiplies its own matrix and residual by the shared factor, and the
pod sums three thin products in turn. Times are one core's, for each worker, and leave out sockets.
"""

import cotune.cli  # noqa: F401  # isort: skip (one BLAS thread)

import time
from itertools import product

import numpy as np
from ml_dtypes import bfloat16

from cotune.codecs.chunks import split
from cotune.codecs.codec import Into
from cotune.codecs.factored import Factored
from cotune.codecs.parts import layout_for
from cotune.codecs.stages import Stages

SHAPE, STEPS = (768, 3072), 20


class Spread:
    """A sum of matrices that is never formed. It counts the bytes of the products."""

    __array_ufunc__ = None

    def __init__(self, matrices, sent):
        self.matrices, self.sent = matrices, sent

    def reshape(self, *_):
        return self

    @property
    def T(self):
        return Spread([matrix.T for matrix in self.matrices], self.sent)

    def __rmatmul__(self, factor):
        total = sum(factor @ matrix for matrix in self.matrices)
        self.sent.append(2 * total.nbytes)  # Up the tree, and down.
        return total


def factor_first(bits, gradients):
    """The work on thin factors is done once here, though every worker would do it."""
    codec, sent = Factored(layout := layout_for(bits, SHAPE)), []
    residuals, out = np.zeros_like(gradients), np.zeros(gradients[0].size, np.float32)
    for step in range(STEPS):
        residuals += gradients
        payload = codec.encode(Spread(residuals, sent), step)
        share = payload.copy()
        weights = share[: 2 * layout.rank].view(bfloat16)
        weights[:] = weights.astype(np.float32) / len(gradients)
        for residual in residuals:
            codec.decode(share, residual.ravel(), Into.SUBTRACT)
            codec.add_up([payload] * 2, out)
            codec.follow([payload] * 2)
        codec.advance()
    return sum(sent) / STEPS + 2 * len(payload)


def sum_first(bits, gradients):
    (chunk,), flat = split((SHAPE,)), gradients.reshape(len(gradients), -1)
    owner, *others = everyone = [Stages(bits, chunk, 0, rank) for rank in range(len(flat))]
    out = np.zeros_like(flat[0])
    for step in range(STEPS):
        partials = [each.partial(own, step) for each, own in zip(others, flat[1:], strict=True)]
        payload = owner.across.encode(owner.add(flat[0], partials, out), step)
        for each in everyone:
            each.finish([payload] * 2, out)
            each.commit()
    return len(partials[0]) + 2 * len(payload)


for bits, workers, design in product((0.5, 0.125, 0.03125), (4, 16), (sum_first, factor_first)):
    gradients = 1 + np.random.default_rng(0).random((workers, *SHAPE), np.float32)
    began = time.thread_time()
    sent = design(bits, gradients)
    ns = 1e9 * (time.thread_time() - began) / STEPS / gradients.size
    print(bits, workers, design.__name__, f"{8 * sent / gradients[0].size:.2f} bits, {ns:.2f} ns")
