"""What every rung of the ladder provides."""

from enum import IntEnum
from typing import Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from cotune.core.gradients import Floats

Bytes: TypeAlias = NDArray[np.uint8]


class Into(IntEnum):
    """What decoding does to the values already in its output."""

    SUBTRACT = -1
    REPLACE = 0
    ADD = 1


class Codec(Protocol):
    """Turns one chunk's values into `size` bytes and back. It keeps no state between calls.

    Decoding gives the same bits on every processor. A value that is not finite decodes as not
    finite, and may take others in its chunk with it.
    """

    size: int
    # The share of its error that is added to the next step's values.
    feedback: float

    def encode(self, values: Floats, seed: int, previous: Bytes | None) -> Bytes:
        """`previous` is this sender's payload in the last applied step, as a place to start."""

    def decode(self, payload: Bytes, out: Floats, into: Into) -> None: ...


def deliver(values: NDArray[np.generic], out: Floats, into: Into) -> None:
    with np.errstate(invalid="ignore", over="ignore"):
        if into is Into.REPLACE:
            np.copyto(out, values)
        else:
            (np.add if into is Into.ADD else np.subtract)(out, values, out=out)
