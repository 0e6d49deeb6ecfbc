"""What the exchange asks of a codec."""

from collections.abc import Sequence
from typing import Protocol

from cotune.core.gradients import Floats

Payload = bytes | bytearray | memoryview


class Coder(Protocol):
    """Sums one chunk of the gradient across pods. Each pod has one, and it keeps that pod's state.

    A round calls `begin`; for each phase `encode` and then `absorb`; then `finish`; and `commit`
    if the round is applied. State that outlives a round, such as a residual, changes only in
    `commit`, so `begin` after an abort starts clean.

    With two pods, each absorbs both pods' payloads. With more, the chunk's owner passes all of them
    to `merge`, and every pod absorbs that one result. Pods that absorb the same payloads in the same
    order finish with the same bits, on any processor.
    """

    phases: int

    def size(self, phase: int) -> int:
        """Bytes in any payload of this phase."""

    def begin(self, pod_sum: Floats, step: int) -> None:
        """Start a round. `pod_sum` is only read, and stays as it is until `finish`."""

    def encode(self, phase: int) -> Payload: ...

    def merge(self, phase: int, payloads: Sequence[Payload]) -> Payload:
        """Decode, add and encode again."""

    def absorb(self, phase: int, payloads: Sequence[Payload]) -> None: ...

    def finish(self, out: Floats) -> None:
        """Write the sum over pods."""

    def commit(self) -> None: ...
