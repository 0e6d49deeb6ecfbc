import numpy as np
from numpy.typing import NDArray

def copy_runs(table: NDArray[np.int64], past_cache: bool, /) -> None: ...
def scale_runs(
    table: NDArray[np.int64],
    factor: float,
    widths: tuple[int, int],
    past_cache: bool,
    squares: NDArray[np.float64],
    /,
) -> None: ...
