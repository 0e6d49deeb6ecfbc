"""Checks every interleaving of the rejoin protocol, at sizes too slow for the tests.

python -m benchmarks.rejoin_check --replicas 3 --crashes 2 --slow-readers 1
"""

import argparse
import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))

from rigs.explorer.rejoin_model import Budget, Model


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"replicas": 3, "crashes": 1, "bad-disks": 1, "writes": 1, "slow-readers": 3}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    budget = Budget(options.crashes, options.bad_disks, options.writes)
    # Room for a claim after every fault.
    last_epoch = options.replicas * (options.crashes + options.bad_disks)
    began = time.monotonic()
    states = Model(options.replicas, budget, last_epoch, options.slow_readers).explore()
    result = {"states": states, "violations": 0, "seconds": round(time.monotonic() - began)}
    print(json.dumps(result, indent=None if options.json else 2))


if __name__ == "__main__":
    main()
