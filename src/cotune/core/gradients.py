"""How a gradient lies in memory."""

from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

Floats: TypeAlias = NDArray[np.float32]
# float32; or bfloat16, which numpy lacks, as uint16.
Values: TypeAlias = NDArray[Any]

# Tensors lie end to end in one flat fp32 array, in about the order that a backward pass ends them.
Shapes: TypeAlias = tuple[tuple[int, ...], ...]
