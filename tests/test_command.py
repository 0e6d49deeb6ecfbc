import os
import subprocess
import sys
from importlib.metadata import version


def test_the_command_starts_no_pool_of_blas_threads():
    environment = {k: v for k, v in os.environ.items() if not k.endswith("_NUM_THREADS")}
    code = "import cotune.cli.main, scipy.linalg, psutil; print(psutil.Process().num_threads())"
    assert subprocess.check_output([sys.executable, "-c", code], env=environment) == b"1\n"


def test_it_tells_its_version():
    told = subprocess.check_output([sys.executable, "-m", "cotune", "--version"], text=True)
    assert told == f"cotune {version('cotune')}\n"
