"""Gradients with some of the structure of real ones, and the coders of several pods."""

from math import prod

import numpy as np

from cotune.codecs.ladder import coder
from cotune.codecs.spec import CodecSpec, Form

SHAPES = ((96,), (100, 163), (), (3, 5), (0, 4), (128, 16, 8))
SIZE = sum(map(prod, SHAPES))
CAUTIOUS, BOLD = CodecSpec(Form.CAUTIOUS, bound=0.25), CodecSpec(Form.BOLD, bound=0.8)
WHITENED = CodecSpec(Form.CAUTIOUS, bound=0.25, whitened=True)
SPECS = {"cautious": CAUTIOUS, "whitened": WHITENED, "bold": BOLD}


def gradient(seed, shapes=SHAPES, rank=3, unevenness=1.0):
    """Noise plus a few strong directions, in rows and columns of lastingly unlike sizes."""
    random, lasting, parts = np.random.default_rng(seed), np.random.default_rng(0), []
    for shape in filter(prod, shapes):
        rows = shape[0] if len(shape) > 1 else 1
        columns = prod(shape) // rows
        strong = random.normal(size=(rows, rank)) @ random.normal(size=(rank, columns))
        sizes = np.exp(
            unevenness * np.add.outer(*(lasting.normal(size=n) for n in (rows, columns)))
        )
        parts.append(((random.normal(size=(rows, columns)) + strong) * sizes).ravel())
    return np.concatenate(parts, dtype=np.float32)


def matrix(values):
    """The first matrix of `SHAPES`."""
    return values[96 : 96 + 16300].reshape(100, 163)


class Pods:
    def __init__(self, spec, count=1, shapes=SHAPES):
        self.shapes, self.step = shapes, 0
        self.coders = [coder(spec, shapes, pod) for pod in range(count)]

    def switch(self, spec):
        old = enumerate(self.coders)
        self.coders = [coder(spec, self.shapes, pod, replacing=each) for pod, each in old]

    def round(self, *sums, commit=True):
        """The result, after checking that all pods have the same bits."""
        pairs = zip(self.coders, sums, strict=True)
        self.payloads = payloads = [bytes(each.encode(own, self.step)) for each, own in pairs]
        if len(payloads) > 2:
            payloads = [bytes(self.coders[-1].merge(payloads))]
        results = np.full_like(sums, 7)
        for each, out in zip(self.coders, results, strict=True):
            each.finish(payloads, out)
            if commit:
                each.commit()
        assert len({result.tobytes() for result in results}) == 1
        self.step += commit
        self.bits = 8 * len(self.payloads[0]) / len(sums[0])
        return results[0]

    def residual(self):
        senders = [sender for each in self.coders for sender in (each.own, each.merged)]
        return sum(sender.residual for sender in senders if sender.residual is not None)
