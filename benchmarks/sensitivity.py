"""How much each constant of the tuner matters, by changing many at random (simulated).

    python benchmarks/sensitivity.py run --seeds 200:300 --runs 4000 > runs.jsonl
    python benchmarks/sensitivity.py fit runs.jsonl

Each run lowers, keeps or raises every constant. A regression with one level for each scenario then
gives each change's own effect. Use seeds that no reported result uses.
"""

import cotune.cli  # noqa: F401  # isort: skip  # One BLAS thread, as the command has.

import json
import math
import multiprocessing
import random
import signal
import sys
import tempfile
from functools import partial
from pathlib import Path

import numpy as np
import typer
from suite import CORPUS, scenario_path

from cotune.lab.scenario.loading import load
from cotune.lab.simulator.comparison import run_policy

# A constant is multiplied or divided by this; one between 0 and 1 has its odds changed instead.
FACTOR = 1.7
CHANGED_SHARE = 0.4
NOT_OF_JOINT = ("fixed",)
LONGEST_RUN_S = 90
# A run's distance from its scenario's median is cut off here, as one stall can double a time.
OUTLIER = {"time": 0.3, "hours": 0.4, "reversals": 0.5, "settling": 30, "repeats": 2}

app = typer.Typer(add_completion=False)


def tuner_modules():
    names = [name for name in sys.modules if name.startswith("cotune.tuning.")]
    return [sys.modules[name] for name in sorted(names) if not name.endswith(NOT_OF_JOINT)]


def constants():
    """Each number of the tuner, by the module that defines it."""
    found = {}
    for module in tuner_modules():
        source = Path(module.__file__).read_text().splitlines()
        assigned = " ".join(line.partition("=")[0] for line in source if " = " in line)
        for name, value in vars(module).items():
            if name.isupper() and type(value) is float and 0 < value < 1e4 and name in assigned:
                found[f"{module.__name__.rpartition('.')[2]}.{name}"] = value
    return found


def changed(value, way):
    factor = FACTOR**way
    return value * factor / (1 - value + value * factor) if value < 1 else value * factor


def set_constant(key, old, new):
    home, name = key.split(".")
    for module in tuner_modules():
        imports_it = not name.startswith("_") and getattr(module, name, None) == old
        if module.__name__.endswith(f".{home}") or imports_it:
            setattr(module, name, new)


def run_once(path):
    """Runs in a process of its own, so that no change or cache outlives it."""
    values, draws = constants(), random.SystemRandom()
    ways = {key: draws.choice((-1, 1)) for key in values if draws.random() < CHANGED_SHARE}
    for key, way in ways.items():
        set_constant(key, values[key], changed(values[key], way))
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.alarm(LONGEST_RUN_S)
    try:
        results = run_policy(load(path), "joint")
    except (KeyboardInterrupt, ArithmeticError, ValueError, np.linalg.LinAlgError):
        return {"scenario": path.stem, "ways": ways}
    return {
        "scenario": path.stem,
        "ways": ways,
        "time": math.log(results.geomean_s or math.inf),
        "hours": math.log(results.worker_hours),
        "reversals": results.herding.reversals_per_job_minute,
        "settling": results.settling.settings_s or 0.0,
        "repeats": results.repeated_bad_trials,
    }


@app.command()
def run(seeds: str = "200:300", runs: int = 1000):
    print(json.dumps({"constants": constants()}), flush=True)
    context = multiprocessing.get_context("fork")
    with tempfile.TemporaryDirectory() as folder, context.Pool(maxtasksperchild=1) as pool:
        make = partial(scenario_path, models="traps", corpus=CORPUS, folder=Path(folder))
        paths = pool.map(make, range(*map(int, seeds.split(":"))))
        for outcome in pool.imap_unordered(run_once, random.choices(paths, k=runs)):
            print(json.dumps(outcome), flush=True)


def effects(runs, columns, measure):
    """Each column's effect on a measure, and its standard error."""
    scenarios = np.array([run["scenario"] for run in runs])
    y = np.array([run.get(measure, math.inf) for run in runs], float)
    x = np.array([[run["ways"].get(key) == way for key, way in columns] for run in runs], float)
    for scenario in set(scenarios):
        rows = scenarios == scenario
        offset = np.nan_to_num(y[rows] - np.median(y[rows]))
        y[rows] = np.clip(offset, -OUTLIER[measure], OUTLIER[measure])
        y[rows] -= y[rows].mean()
        x[rows] -= x[rows].mean(axis=0)
    slopes = np.linalg.lstsq(x, y, rcond=None)[0]
    return slopes, np.std(y - x @ slopes) * np.sqrt(np.diag(np.linalg.pinv(x.T @ x)))


@app.command()
def fit(files: list[Path], least_z: float = 2.0):
    lines = [json.loads(line) for file in files for line in file.read_text().splitlines()]
    values, runs = lines[0]["constants"], [line for line in lines if "ways" in line]
    columns = [(key, way) for key in values for way in (-1, 1)]
    fits = {measure: effects(runs, columns, measure) for measure in OUTLIER}
    slopes, errors = fits["time"]
    failed = sum("time" not in run for run in runs)
    print(f"{len(runs)} runs, {failed} failed; time is known to {np.median(errors):.2%}")
    print(f"{'':52}", *(f"{measure:>9}" for measure in OUTLIER))
    for index in np.argsort(slopes):
        if abs(slopes[index]) >= least_z * errors[index]:
            key, way = columns[index]
            change = f"{key} {values[key]:.3g} -> {changed(values[key], way):.3g}"
            print(f"{change:52}", *(f"{fits[measure][0][index]:+9.4f}" for measure in OUTLIER))


if __name__ == "__main__":
    app()
