"""Kills, pauses, wipes and rolls back real nodes under write load; no saved write may be lost.

python -m benchmarks.cluster_soak ledger --replicas 5 --episodes 40
python -m benchmarks.cluster_soak store
"""

import argparse
import asyncio
import json
import random
import shutil
import statistics
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))

from rigs.cluster import Rig
from rigs.soak import EPISODES, soak_ledger, soak_store


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=["ledger", "store"])
    parser.add_argument("--replicas", type=int, choices=[3, 5], default=3)
    parser.add_argument("--episodes", type=int, default=40)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    episodes = [EPISODES[number % len(EPISODES)] for number in range(options.episodes)]
    random.Random(options.seed).shuffle(episodes)
    kind, run = ("controller", soak_ledger) if options.part == "ledger" else ("store", soak_store)
    folder = Path(tempfile.mkdtemp(prefix="cotune-soak-"))
    try:
        with Rig(folder, kind, options.replicas) as rig:
            soak, writes = asyncio.run(run(rig, episodes, options.seed))
    except Exception as error:
        error.add_note(f"The logs and disks are in {folder}")
        raise
    shutil.rmtree(folder)
    recovery = {
        name: {"median": round(statistics.median(times), 2), "worst": round(max(times), 2)}
        for name, times in soak.recoveries.items()
    }
    result = {"writes_checked": writes, "faults": soak.faults, "seconds_until_all_serve": recovery}
    print(json.dumps(result, indent=None if options.json else 2))


if __name__ == "__main__":
    main()
