"""The cotune command."""

import os

# Before numpy loads. The planner's matrices are small: a pool of BLAS threads only spins on them,
# and makes a simulation ten times slower. Commands that want more cores use processes.
for _variable in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"):
    os.environ.setdefault(_variable, "1")
