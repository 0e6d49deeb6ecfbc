import numpy as np
from numpy.typing import NDArray

def copy_runs(table: NDArray[np.int64], past_cache: bool, /) -> None: ...
