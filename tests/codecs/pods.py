"""The coders of one chunk in several pods."""

import numpy as np

from cotune.codecs.ladder import coder, spec_of
from cotune.core.configuration import Setting

SHAPES = ((96,), (96, 160), (7,), (3, 5), (128, 64))
SIZE = 96 + 96 * 160 + 7 + 15 + 128 * 64


def coder_at(bits, shapes=SHAPES, pod=0):
    return coder(spec_of(Setting(bits, 1)), shapes, pod)


class Pods:
    def __init__(self, bits, count=2, shapes=SHAPES):
        self.is_floating = bits >= 16
        self.coders = [coder_at(bits, shapes, pod) for pod in range(count)]

    def round(self, sums, step, commit=True):
        """The result, after checking that all pods have the same bits."""
        payloads = [bytes(each.encode(sums[pod], step)) for pod, each in enumerate(self.coders)]
        if self.is_floating and sums.all():
            assert {len(payload) for payload in payloads} == {self.coders[0].size}
        if len(payloads) > 2:
            payloads = [bytes(self.coders[-1].merge(payloads))]
        results = np.full_like(sums, 7)
        for each, out in zip(self.coders, results, strict=True):
            each.finish(payloads, out)
            if commit:
                each.commit()
        assert len({result.tobytes() for result in results}) == 1
        return results[0]

    def residual(self):
        senders = [sender for each in self.coders for sender in (each.own, each.merged)]
        return sum(sender.residual for sender in senders if sender.residual is not None)


def gradients(steps, pods=2, seed=0):
    return np.random.default_rng(seed).standard_normal((steps, pods, SIZE), np.float32)


def relative_error(values, exact):
    return np.sum((values - exact) ** 2) / np.sum(exact**2)
