from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from cotune.torch.update.match_kernel import Pooling

def step_runs(
    runs: NDArray[np.int64],
    groups: bytes,
    factor: float,
    scratch: NDArray[np.float32],
    take_roots: Callable[[], object] | None,
    pooling: Pooling | None,
    /,
) -> None: ...
def match_runs(runs: NDArray[np.int64], rule: NDArray[np.float64], pooling: Pooling, /) -> None: ...
