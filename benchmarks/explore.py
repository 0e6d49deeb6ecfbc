"""Runs the protocol explorer's long campaign, or its exhaustive checks. Exits 1 on any breach.

python benchmarks/explore.py --schedules 10000
python benchmarks/explore.py --first 782 --schedules 1     # one schedule again
python benchmarks/explore.py --exhaustive
"""

import cotune.cli  # noqa: F401  # isort: skip  # One BLAS thread, as the command has.

import argparse
import json
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import msgspec

sys.path.insert(0, str(Path(__file__).parents[1]))

from rigs.explorer.exhaustive import Counterexample, visit
from rigs.explorer.recorded import Schedule
from rigs.explorer.round_model import RoundModel
from rigs.explorer.schedule import Outcome, explore
from rigs.explorer.switch_model import SwitchModel

MODELS = [
    (RoundModel, {"parents": [None, 0], "steps": 3, "faults": 3}),
    (RoundModel, {"parents": [None, 0, 1], "steps": 2, "faults": 2}),
    (RoundModel, {"parents": [None, 0, 0], "steps": 2, "faults": 2}),
    (RoundModel, {"parents": [None, 0, 0, 2], "steps": 2, "faults": 1}),
    *(
        (RoundModel, {"parents": tree, "steps": 2, "faults": n, "heads": heads, "one_trip": steps})
        for tree, heads, n in (([None, 0, 1], [0, 1], 2), ([None, 0, 0, 2], [0, 2], 1))
        for steps in ([1, 2], [1], [2])
    ),
    (SwitchModel, {"steps": 5, "versions": 3, "failovers": 0, "crashes": 0}),
    (SwitchModel, {"steps": 4, "versions": 2, "failovers": 1, "crashes": 0}),
    (SwitchModel, {"steps": 2, "versions": 2, "failovers": 1, "crashes": 1}),
    (SwitchModel, {"steps": 3, "versions": 2, "failovers": 0, "crashes": 1}),
]


def modes(options):
    """The arguments of `explore` that are not at their defaults."""
    kinds = {"has_rank_state": options.rank_state, "shares_memory": options.machines}
    kinds |= {"mirrors": options.mirrors, "twins": options.twins, "grows": options.grows}
    kinds |= {"rests": options.rests, "has_outages": options.outages, "is_patient": options.patient}
    chosen = {name: True for name, is_so in kinds.items() if is_so}
    return chosen | ({"marks_steps": False} if options.no_snapshots else {})


def keep(options, outcome):
    schedule = Schedule(outcome.seed, modes(options), outcome.faults)
    with options.keep.open("ab") as file:
        file.write(msgspec.json.encode(schedule) + b"\n")


def run_schedule(options, seed):
    try:
        return explore(seed, **modes(options))
    except Exception:
        return Outcome(seed, [f"crash: {traceback.format_exc()}"], Counter())


def run_model(index):
    model, size = MODELS[index]
    try:
        return {"model": model.__name__, **size, "states": visit(model(**size))}
    except Counterexample as found:
        return {"model": model.__name__, **size, "breach": str(found)}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--schedules", type=int, default=10_000)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--machines", action="store_true", help="workers share memory")
    parser.add_argument("--rank-state", action="store_true", help="scripts pass `state`")
    parser.add_argument("--grows", action="store_true", help="extra workers come and go")
    parser.add_argument("--patient", action="store_true", help="rare checkpoints, long evaluations")
    parser.add_argument("--no-snapshots", action="store_true", help="busy scripts have none")
    parser.add_argument("--mirrors", action="store_true", help="most steps are mirrored")
    parser.add_argument("--twins", action="store_true", help="most steps are twinned")
    parser.add_argument("--rests", action="store_true", help="in most steps, some pods rest")
    parser.add_argument("--outages", action="store_true", help="the whole spine goes down")
    parser.add_argument("--keep", type=Path, help="add each failing schedule's faults to this file")
    parser.add_argument("--exhaustive", action="store_true")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()

    began = time.monotonic()
    with ProcessPoolExecutor(options.processes) as pool:
        if options.exhaustive:
            models = list(pool.map(run_model, range(len(MODELS))))
            result = {"models": models, "breaches": [each for each in models if "breach" in each]}
        else:
            seeds = range(options.first, options.first + options.schedules)
            seen, breaches = Counter(), []
            for outcome in pool.map(partial(run_schedule, options), seeds, chunksize=25):
                seen += outcome.seen
                breaches += [f"seed {outcome.seed}: {each}" for each in outcome.breaches[:1]]
                if outcome.breaches and options.keep:
                    keep(options, outcome)
            result = {
                "schedules": len(seeds),
                "seen": dict(sorted(seen.items())),
                "breaches": breaches,
            }
    result["seconds"] = round(time.monotonic() - began, 1)
    print(json.dumps(result, indent=None if options.json else 2))
    return bool(result["breaches"])


if __name__ == "__main__":
    sys.exit(main())
