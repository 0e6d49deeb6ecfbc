from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

def step_runs(
    runs: NDArray[np.int64],
    groups: bytes,
    factor: float,
    scratch: NDArray[np.float32],
    take_roots: Callable[[], object] | None,
    /,
) -> None: ...
