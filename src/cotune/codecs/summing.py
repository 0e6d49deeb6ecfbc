"""Sums a chunk across pods with any codec, and keeps the error that is still to be sent."""

import struct
from collections.abc import Sequence

import numpy as np
from xxhash import xxh32_intdigest

from cotune.codecs.codec import Bytes, Codec, Into
from cotune.codecs.interface import Payload
from cotune.core.gradients import Floats


class Sender:
    """One stream of payloads. What a step's payload leaves out is added to the next step's."""

    def __init__(self, codec: Codec, identity: tuple[int, ...]) -> None:
        self._codec = codec
        self._identity = identity
        self.residual: Floats | None = None
        # The round in progress works in a second buffer, so that an abort loses nothing.
        self._owed: Floats | None = None
        self._payload: Bytes | None = None

    def encode(self, values: Floats, step: int) -> Bytes:
        words = (*self._identity, step)
        seed = xxh32_intdigest(struct.pack(f"<{len(words)}q", *words))
        if not self._codec.feedback:
            return self._codec.encode(values, seed)
        with np.errstate(invalid="ignore", over="ignore"):
            self._owed = np.add(values, 0 if self.residual is None else self.residual, self._owed)
        self._payload = self._codec.encode(self._owed, seed)
        return self._payload

    def settle(self) -> None:
        """Take what was sent from what was owed."""
        if self._payload is not None and self._owed is not None:
            self._codec.decode(self._payload, self._owed, Into.SUBTRACT)

    def abandon(self) -> None:
        self._payload = None

    def commit(self) -> None:
        if self._payload is not None:
            self.residual, self._owed, self._payload = self._owed, self.residual, None


class SummingCoder:
    """The `Coder` of every rung: each pod sends one payload, and the decoded payloads are added."""

    def __init__(self, bits: float, codec: Codec, pod_index: int, seed: int) -> None:
        self.bits, self.size = bits, codec.size
        self.own = Sender(codec, (seed, pod_index, 0))
        self.merged = Sender(codec, (seed, pod_index, 1))
        self._codec = codec
        self._count = self._step = 0

    def take_residuals(self, other: "SummingCoder") -> None:
        self.own.residual, self.merged.residual = other.own.residual, other.merged.residual

    def encode(self, pod_sum: Floats, step: int) -> Payload:
        self._count, self._step = len(pod_sum), step
        self.merged.abandon()
        return self.own.encode(pod_sum, step).data

    def merge(self, payloads: Sequence[Payload]) -> Payload:
        total = np.empty(self._count, np.float32)
        self._codec.add_up(self._checked(payloads), total)
        return self.merged.encode(total, self._step).data

    def finish(self, payloads: Sequence[Payload], out: Floats) -> None:
        self._codec.deliver(self._checked(payloads), out)
        # Here and not in `commit`, as most chunks finish while the backward pass still runs.
        self.own.settle()
        self.merged.settle()

    def commit(self) -> None:
        self.own.commit()
        self.merged.commit()
        self._codec.advance()

    def _checked(self, payloads: Sequence[Payload]) -> list[Bytes]:
        arrays = [np.frombuffer(payload, np.uint8) for payload in payloads]
        for array in arrays:
            if len(array) != self.size:
                raise ValueError(f"a payload has {len(array)} bytes, not {self.size}")
        return arrays
