"""How much each of the tuner's constants matters, over generated scenarios (simulated).

    python benchmarks/sensitivity.py --seeds 100:300 --repeats 10 priors trials damping

Every run raises some of the named modules' constants and lowers others, at random. A regression
then gives the change in time to loss for raising, and for lowering, each one. Runs are appended to
a log, so several machines' logs can be joined and read with --repeats 0.
"""

import argparse
import importlib
import json
import math
import os
import random
import sys
import tempfile
import traceback
from collections import defaultdict
from multiprocessing import get_context
from pathlib import Path
from statistics import fmean, median

import numpy as np

from cotune.history.events import TargetReached
from cotune.scenario.generator import generate, kind_of
from cotune.scenario.loading import load
from cotune.simulator.simulation import Simulation

RECORDINGS = sorted((Path(__file__).parents[1] / "scenarios" / "recordings").glob("*.csv"))
# A constant is multiplied or divided by this; a phase is a logarithm already, so by less.
FACTOR, PHASE_FACTOR = 1.5, 1.12
MOVED_SHARE = 0.4
# Units, limits set from outside, and what other constants were derived from on import.
NOT_FREE = {"FULL_BITS", "PROGRESS_OFFSET", "RULED_OUT", "_MOVING_SHARE", "_SPACING"}
# A few runs go badly wrong whatever the constants, and must not drown the rest.
LARGEST_EFFECT = 0.12


def constants(modules: list[str]) -> list[str]:
    """Names such as `priors.PENALTY_SPREAD:0`; the number is a place in a tuple."""
    names = []
    for module in modules:
        for name, value in vars(importlib.import_module(f"cotune.tuning.{module}")).items():
            values = value if isinstance(value, tuple) else (value,)
            if name.isupper() and name not in NOT_FREE and {*map(type, values)} == {float}:
                names += [f"{module}.{name}:{place}" for place in range(len(values))]
    return names


def move(constant: str, way: int) -> None:
    module, name, place = constant.replace(":", ".").split(".")
    old = getattr(sys.modules[f"cotune.tuning.{module}"], name)
    values = list(old) if isinstance(old, tuple) else [old]
    values[int(place)] *= (PHASE_FACTOR if "PHASES" in name else FACTOR) ** way
    new = tuple(values) if isinstance(old, tuple) else values[0]
    for each in [each for key, each in sys.modules.items() if key.startswith("cotune.tuning.")]:
        if getattr(each, name, None) is old:
            setattr(each, name, new)


def run(seed: int, path: Path, names: list[str]) -> dict[str, object]:
    """In a process of its own, as it changes the modules for good."""
    draws = random.SystemRandom()
    ways = {name: draws.choice((-1, 1)) for name in names if draws.random() < MOVED_SHARE}
    for name, way in ways.items():
        move(name, way)
    scenario, ends = load(path), {}

    def record(event: object) -> None:
        if isinstance(event, TargetReached):
            ends[event.job] = event.at

    Simulation(scenario, "joint", record).run()
    times = [ends.get(job.name, scenario.deadline) - job.start for job in scenario.jobs]
    return {"seed": seed, "ways": ways, "log_time": fmean(map(math.log, times))}


def effects(runs: list[dict]) -> dict[str, tuple[float, float, float]]:
    """For each constant: the effects of lowering and of raising it, and their standard error."""
    by_seed = defaultdict(list)
    for each in runs:
        by_seed[each["seed"]].append(each["log_time"])
    usual = {seed: median(times) for seed, times in by_seed.items()}
    change = np.array([each["log_time"] - usual[each["seed"]] for each in runs])
    change = np.clip(change, -LARGEST_EFFECT, LARGEST_EFFECT)
    names = sorted({name for each in runs for name in each["ways"]})
    ways = np.array([[each["ways"].get(name, 0) for name in names] for each in runs])
    design = np.c_[ways < 0, ways > 0, np.ones(len(runs))]
    fitted, *_ = np.linalg.lstsq(design, change)
    error = float((change - design @ fitted).std() / math.sqrt(len(runs) * MOVED_SHARE / 2.7))
    return {name: (fitted[i], fitted[len(names) + i], error) for i, name in enumerate(names)}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("modules", nargs="*", help="modules of cotune.tuning")
    parser.add_argument("--seeds", default="100:200", help="FIRST:END, without END itself")
    parser.add_argument("--repeats", type=int, default=10)
    parser.add_argument("--only", choices=("honest", "misleading"), help="read only these runs")
    parser.add_argument("--log", type=Path, default=Path("sensitivity.jsonl"))
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()

    seeds = range(*map(int, options.seeds.split(":"))) if options.repeats else ()
    names = constants(options.modules)
    pool = get_context("fork").Pool(len(os.sched_getaffinity(0)), maxtasksperchild=1)
    with tempfile.TemporaryDirectory() as folder, pool, options.log.open("a") as log:
        paths = pool.starmap(generate, [(seed, RECORDINGS, Path(folder)) for seed in seeds])
        cases = list(zip(seeds, paths, strict=True)) * options.repeats
        for result in [pool.apply_async(run, (*case, names)) for case in cases]:
            try:
                print(json.dumps(result.get()), file=log, flush=True)
            except Exception:
                traceback.print_exc()

    runs = [json.loads(line) for line in options.log.read_text().splitlines()]
    if options.only:
        runs = [r for r in runs if kind_of(r["seed"]).misleading == (options.only == "misleading")]
    found = effects(runs)
    if options.json:
        print(json.dumps(found))
        return
    print(f"{len(runs)} runs\n{'':44} lowered   raised    error")
    for name, values in sorted(found.items(), key=lambda item: min(item[1][:2])):
        print(f"{name:44}", *(f"{value:+8.2%}" for value in values))


if __name__ == "__main__":
    main()
