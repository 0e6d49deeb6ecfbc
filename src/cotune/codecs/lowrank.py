"""The rungs below 1 bit: each matrix as a product of two thin, coarsely rounded factors."""

from math import prod

import numpy as np

from cotune.codecs.codec import Bytes, Into, deliver
from cotune.codecs.rotated import Rotated
from cotune.core.gradients import Floats, Shapes

FACTOR_BITS = 4
TOP = 2**FACTOR_BITS - 1
# Products of codes then add up exactly in fp32, in whatever order a BLAS takes them.
LARGEST_RANK = 2**24 // TOP**2


class Factored:
    def __init__(self, rows: int, columns: int, rank: int) -> None:
        self._rows, self._columns, self._rank = rows, columns, rank
        self.size = (rows + columns) * rank // 2 + 4

    def _factors(self, payload: Bytes) -> tuple[Floats, Floats]:
        codes = np.concatenate([payload[4:] & TOP, payload[4:] >> 4])
        levels = (codes.astype(np.float32) * 2 - TOP).reshape(-1, self._rank)
        return levels[: self._rows], levels[self._rows :]

    @np.errstate(all="ignore")
    def encode(self, values: Floats, seed: int, previous: Bytes | None) -> Bytes:
        payload = np.zeros(self.size, np.uint8)
        matrix = values.reshape(self._rows, self._columns)
        right = np.random.default_rng(seed).standard_normal((self._columns, self._rank), np.float32)
        if previous is not None:
            right += self._factors(previous)[1]
        left = matrix @ right
        if not np.isfinite(left).all():
            payload[:4].view("<f4")[0] = np.nan
            return payload
        left = np.linalg.qr(left)[0]
        right = matrix.T @ left
        steps = [np.abs(factor).max() / TOP + 1e-30 for factor in (left, right)]
        codes = np.rint((np.concatenate([left / steps[0], right / steps[1]]) + TOP) / 2)
        low, high = codes.astype(np.uint8).reshape(2, -1)
        payload[:4].view("<f4")[0] = steps[0] * steps[1]
        payload[4:] = low | high << 4
        return payload

    def decode(self, payload: Bytes, out: Floats, into: Into) -> None:
        left, right = self._factors(payload)
        deliver((left @ right.T).ravel() * payload[:4].view("<f4")[0], out, into)


class LowRank:
    feedback = 1.0

    def __init__(self, shapes: Shapes, bits: float) -> None:
        self._parts: list[tuple[slice, slice, Factored | Rotated]] = []
        start = self.size = 0
        for shape in shapes:
            count = prod(shape)
            part: Factored | Rotated = Rotated(count, 1)
            if len(shape) == 2:
                rank = 2 * max(1, round(bits * count / (2 * FACTOR_BITS * sum(shape))))
                factored = Factored(shape[0], shape[1], rank)
                if factored.size < part.size and rank <= min(shape):
                    part = factored
            self._parts.append(
                (slice(start, start + count), slice(self.size, self.size + part.size), part)
            )
            start, self.size = start + count, self.size + part.size

    def encode(self, values: Floats, seed: int, previous: Bytes | None) -> Bytes:
        return np.concatenate(
            [
                part.encode(values[where], seed, None if previous is None else previous[span])
                for where, span, part in self._parts
            ]
        )

    def decode(self, payload: Bytes, out: Floats, into: Into) -> None:
        for where, span, part in self._parts:
            part.decode(payload[span], out[where], into)
