"""`python -m rigs.table SEED...` runs the whole table at each seed, on a cluster of its own."""

import argparse
import re
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from itertools import groupby
from multiprocessing import get_context
from pathlib import Path

from rigs.table.plans import KINDS, WAYS, cells
from rigs.table.running import run_group


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--only", default="", help="a pattern for ROW-INTERFACE-KIND-SEED")
    parser.add_argument("--jobs", type=int, default=4, help="cells that run at a time")
    parser.add_argument("--keep", type=Path, help="a new folder, for the workers' logs and files")
    given = parser.parse_args()
    every = (it for seed in given.seeds for it in cells(seed, KINDS + WAYS))
    chosen = [it for it in every if re.search(given.only, str(it))]
    # Those with the same stock twin run in one process.
    groups = [[*each] for _, each in groupby(sorted(chosen), lambda cell: cell[:2])]
    with nullcontext(given.keep) if given.keep else tempfile.TemporaryDirectory() as folder:
        command = [sys.executable, "-m", "cotune"]
        cluster = ["--cluster", Path(folder, "cluster")]
        try:
            subprocess.run([*command, "up", "--detach", *cluster], check=True)
            with ProcessPoolExecutor(given.jobs, get_context("spawn")) as pool:
                verdicts = sum(pool.map(partial(run_group, Path(folder)), groups), Counter())
        finally:
            subprocess.run([*command, "down", *cluster], check=True)
    print(dict(verdicts))
    return bool(verdicts["WRONG"])


if __name__ == "__main__":
    sys.exit(main())
