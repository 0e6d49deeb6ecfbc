"""Sums a chunk across pods with any codec, and keeps the error that is still to be sent."""

import struct
from collections.abc import Sequence

import numpy as np
from xxhash import xxh32_intdigest

from cotune.codecs.codec import Bytes
from cotune.codecs.interface import Payload, Usage
from cotune.codecs.payloads import Bodies, Format
from cotune.core.gradients import Floats, Shapes


class Sender:
    """One stream of payloads. What a step's payload leaves out is added to the next step's.

    Where a step's value is zero nothing is sent, and the residual waits for a step where it is not.
    """

    def __init__(self, format: Format, seed: int, pod_index: int, stage: int) -> None:
        self._format = format
        self._identity, self._number = (seed, pod_index, stage), 2 * pod_index + stage
        self.residual: Floats | None = None
        # The round in progress works in a second buffer, so that an abort loses nothing.
        self._owed: Floats | None = None
        self._sent: Bodies | None = None

    def encode(self, values: Floats, step: int) -> Bytes:
        seed = xxh32_intdigest(struct.pack("<4q", *self._identity, step))
        if not self._format.feedback:
            return self._format.write(self._number, values, values, seed)[0]
        with np.errstate(invalid="ignore", over="ignore"):
            self._owed = np.add(values, 0 if self.residual is None else self.residual, self._owed)
        payload, self._sent = self._format.write(self._number, values, self._owed, seed)
        return payload

    def settle(self) -> None:
        """Take what was sent from what was owed."""
        if self._sent is not None and self._owed is not None:
            self._format.subtract(self._sent, self._owed)

    def abandon(self) -> None:
        self._sent = None

    def commit(self) -> None:
        if self._sent is not None:
            self.residual, self._owed, self._sent = self._owed, self.residual, None


class SummingCoder:
    """The `Coder` of every rung: each pod sends one payload, and the decoded payloads are added."""

    def __init__(self, bits: float, shapes: Shapes, pod_index: int, seed: int) -> None:
        self._format = Format(bits, shapes)
        self.bits, self.size = bits, self._format.size
        self.own = Sender(self._format, seed, pod_index, 0)
        self.merged = Sender(self._format, seed, pod_index, 1)
        self._step, self.usage = 0, Usage()

    def take_residuals(self, other: "SummingCoder") -> None:
        self.own.residual, self.merged.residual = other.own.residual, other.merged.residual

    def encode(self, pod_sum: Floats, step: int) -> Payload:
        self._step = step
        self.abandon()
        payload = self.own.encode(pod_sum, step)
        self.usage = Usage(len(pod_sum), len(payload))
        return payload.data

    def abandon(self) -> None:
        self.usage = Usage()
        self._format.abandon()
        self.own.abandon()
        self.merged.abandon()

    def add(self, total: Floats, payloads: Sequence[Payload], out: Floats) -> Floats:
        for payload in payloads:
            self._format.add(self._format.read(payload), total, out)
            total = out
        return total

    def merge(self, payloads: Sequence[Payload]) -> Payload:
        total = np.empty(self._format.count, np.float32)
        self._format.add_up(list(map(self._format.read, payloads)), total)
        payload = self.merged.encode(total, self._step)
        self.usage = self.usage._replace(merged_bytes=len(payload))
        return payload.data

    def finish(self, payloads: Sequence[Payload], out: Floats) -> None:
        read = list(map(self._format.read, payloads))
        self._format.add_up(read, out)
        self._format.follow(read)
        # Here and not in `commit`, as most chunks finish while the backward pass still runs.
        self.own.settle()
        self.merged.settle()

    def commit(self) -> None:
        self.own.commit()
        self.merged.commit()
        self._format.advance()

    def scale_residuals(self, share: float) -> None:
        for sender in self.own, self.merged:
            if sender.residual is not None:
                sender.residual *= share
