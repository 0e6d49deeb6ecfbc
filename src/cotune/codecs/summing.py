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
        self._previous: Bytes | None = None
        # The values and payload of the round in progress.
        self._pending: tuple[Floats, Bytes] | None = None
        self._spare: Floats | None = None

    def encode(self, values: Floats, step: int) -> Bytes:
        words = (*self._identity, step)
        seed = xxh32_intdigest(struct.pack(f"<{len(words)}q", *words))
        if not self._codec.feedback:
            return self._codec.encode(values, seed, None)
        with np.errstate(invalid="ignore", over="ignore"):
            owed = np.add(values, 0 if self.residual is None else self.residual, out=self._spare)
        self._spare = owed
        payload = self._codec.encode(owed, seed, self._previous)
        self._pending = owed, payload
        return payload

    def abandon(self) -> None:
        self._pending = None

    def commit(self) -> None:
        if self._pending is None:
            return
        (owed, payload), self._pending = self._pending, None
        self._codec.decode(payload, owed, Into.SUBTRACT)
        if self._codec.feedback < 1:
            owed *= self._codec.feedback
        # A step that was not finite is skipped, and must not poison the ones after it.
        if np.isfinite(owed).all():
            self.residual, self._spare, self._previous = owed, self.residual, payload


class SummingCoder:
    """The `Coder` of every rung: each pod sends one payload, and the decoded payloads are added."""

    phases = 1

    def __init__(self, codec: Codec, pod_index: int, seed: int) -> None:
        self._codec = codec
        self._own = Sender(codec, (seed, pod_index, 0))
        self._merged = Sender(codec, (seed, pod_index, 1))
        self._pod_sum: Floats = np.empty(0, np.float32)
        self._step = 0
        self._absorbed: Sequence[Payload] = ()

    def size(self, phase: int) -> int:
        return self._codec.size

    def begin(self, pod_sum: Floats, step: int) -> None:
        self._pod_sum, self._step, self._absorbed = pod_sum, step, ()
        self._own.abandon()
        self._merged.abandon()

    def encode(self, phase: int) -> Payload:
        return self._own.encode(self._pod_sum, self._step).data

    def merge(self, phase: int, payloads: Sequence[Payload]) -> Payload:
        total = np.empty_like(self._pod_sum)
        self._add(payloads, total)
        return self._merged.encode(total, self._step).data

    def absorb(self, phase: int, payloads: Sequence[Payload]) -> None:
        self._absorbed = payloads

    def finish(self, out: Floats) -> None:
        self._add(self._absorbed, out)
        self._absorbed = ()

    def commit(self) -> None:
        self._own.commit()
        self._merged.commit()

    def _add(self, payloads: Sequence[Payload], out: Floats) -> None:
        for index, payload in enumerate(payloads):
            data = np.frombuffer(payload, np.uint8)
            if len(data) != self._codec.size:
                raise ValueError(f"a payload has {len(data)} bytes, not {self._codec.size}")
            self._codec.decode(data, out, Into.ADD if index else Into.REPLACE)
