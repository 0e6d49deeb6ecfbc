"""How a gradient lies in memory."""

from typing import TypeAlias

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

Floats: TypeAlias = NDArray[np.float32]

# Tensors lie end to end in one flat fp32 array, in about the order that a backward pass ends them.
Shapes: TypeAlias = tuple[tuple[int, ...], ...]


class StandIn(Struct, frozen=True):
    """The gradient that a replay worker's short check vector stands for.

    Its bytes really cross the spine. Its codec time and its transfers inside a pod are waited out.
    """

    gradient_bytes: int
    worker_link: float
    codec_speed: float
