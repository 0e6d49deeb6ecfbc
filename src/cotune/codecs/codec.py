"""What every rung of the ladder provides."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from enum import IntEnum
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from cotune.core.gradients import Floats

Bytes: TypeAlias = NDArray[np.uint8]


class Into(IntEnum):
    """What decoding does to the values already in its output."""

    SUBTRACT = -1
    REPLACE = 0
    ADD = 1


class Codec(ABC):
    """Turns a run of values into `size` bytes and back.

    Decoding gives the same bits on every processor. A value that is not finite decodes as not
    finite, and may take others of its run with it.
    """

    size: int
    # Whether a sender adds what one step's payload left out to the next step's values.
    feedback = False
    # Whether a zero decodes as zero, whatever its neighbours.
    keeps_zeros = False

    @abstractmethod
    def encode(self, values: Floats, seed: int) -> Bytes: ...

    @abstractmethod
    def decode(self, payload: Bytes, out: Floats, into: Into) -> None: ...

    def add(self, payload: Bytes, total: Floats, out: Floats) -> None:
        """`out` may be `total`, and then numpy copies nothing."""
        np.copyto(out, total)
        self.decode(payload, out, Into.ADD)

    def add_up(self, payloads: Sequence[Bytes], out: Floats) -> None:
        for index, payload in enumerate(payloads):
            self.decode(payload, out, Into.ADD if index else Into.REPLACE)

    def follow(self, payloads: Sequence[Bytes]) -> None:  # noqa: B027
        """Learn from a round's final payloads, of which there may be none."""

    def advance(self) -> None:  # noqa: B027
        """The last round was applied. Only here may state change, and alike in every pod."""


@np.errstate(invalid="ignore", over="ignore")
def write(values: Floats, out: Floats, into: Into) -> None:
    if into is Into.REPLACE:
        np.copyto(out, values)
    else:
        (np.add if into is Into.ADD else np.subtract)(out, values, out=out)
