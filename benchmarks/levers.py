"""What each knob and each part of the search contributes, and what is left to gain (simulated).

    python benchmarks/levers.py --seeds 1000:1030 --json
    python benchmarks/levers.py --plot docs/winning-setting.png

Each figure is a policy's time to loss over `joint`'s, on the congested scenarios of `suite.py`,
whose cache it shares. A run that does not finish is counted apart.
"""

import argparse
import json
import os
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from statistics import geometric_mean

import cotune.cli  # noqa: F401  # isort: skip (one BLAS thread)
import numpy as np
import suite
from matplotlib.figure import Figure
from msgspec.structs import replace

from cotune.history.results.timeline import Timeline
from cotune.lab.scenario.generator import generate, write_toml
from cotune.lab.scenario.loading import load
from cotune.lab.simulator.simulation import simulate
from cotune.tuning.policies import SEARCHES

POLICIES = [*SEARCHES, "bandit", "best-fixed", "oracle"]
UNLIMITED = "oracle, unlimited spine"
LOADS, LOAD_S = (0.5, 0.95, 0.75, 0.9, 0.3), 150


def unlimited(scenario):
    network = replace(scenario.network, spine=1e3 * scenario.network.spine)
    return replace(scenario, backgrounds=(), network=network)


def ratios(cases):
    table = {}
    for policy in cases[0].runs:
        pairs = [(case.runs[policy].geomean_s, case.runs["joint"].geomean_s) for case in cases]
        finished = [theirs / ours for theirs, ours in pairs if theirs and ours]
        table[policy] = {
            "over_joint": geometric_mean(finished) if finished else None,
            "unfinished": len(pairs) - len(finished),
        }
    return table


def measure(seeds, cache, processes):
    with ProcessPoolExecutor(processes) as pool:
        paths = pool.map(partial(generate, recordings=suite.RECORDINGS, folder=cache), seeds)
        paths = [path for path in paths if suite.congested(load(path))]
        cases = suite.run_all(pool, paths, POLICIES, cache)
        run = partial(suite.run, policy="oracle", sources=suite.fingerprint("oracle"), cache=cache)
        bounds = pool.map(run, [unlimited(case.scenario) for case in cases])
        for case, bound in zip(cases, bounds, strict=True):
            case.runs[UNLIMITED] = bound
    groups = {"all": cases, "honest": [], "misleading": []}
    for case in cases:
        groups["misleading" if "misleading" in case.scenario.name else "honest"].append(case)
    return {f"{name} ({len(group)})": ratios(group) for name, group in groups.items() if group}


def changing_load(folder):
    """Forty copies of the small language model, at Larkspur's sizes."""
    job = {"name": "lm", "count": 40, "workers": 128, "gradient": "1.5 GB", "compute": "400 ms"}
    job |= {"recording": str(suite.RECORDINGS[0].resolve()), "target_loss": 2.0, "family": "lm"}
    tables = [
        ("", {"name": "changing-load", "seed": 1}),
        ("[network]", {"pods": 2, "spine": "100 Gb/s"}),
        ("[[background]]", {"load": [[f"{n * LOAD_S} s", x] for n, x in enumerate(LOADS)]}),
        ("[[jobs]]", job | {"loss_noise": 0.22, "compute_jitter": 0.05}),
    ]
    write_toml(folder / "changing-load.toml", tables)
    return load(folder / "changing-load.toml")


def plot(path, folder):
    jobs = Timeline.of(simulate(changing_load(folder), "joint")).jobs.values()
    seconds = np.arange(1, LOAD_S * len(LOADS))
    figure = Figure(figsize=(8, 5.5), layout="constrained")
    top, *panels = figure.subplots(3, sharex=True, height_ratios=(1, 1.5, 1.5))
    top.fill_between(seconds, 100 * np.take(LOADS, seconds // LOAD_S), step="post", color="0.7")
    top.set(ylabel="other tenants, %", ylim=(0, 100), xlim=(0, seconds[-1]))
    top.set_title("The settings of 40 like jobs under joint; darker is more jobs", loc="left")
    for axes, knob in zip(panels, ("bits", "accumulation"), strict=True):
        used = set()
        for job in jobs:
            values = [getattr(step.measurement.setting, knob) for step in job.steps]
            ends = [step.at for step in job.steps]
            axes.plot(ends, values, drawstyle="steps-pre", color="C0", alpha=0.09, linewidth=3)
            used |= set(values)
        axes.set(ylabel=knob, yscale="log")
        axes.set_yticks(sorted(used), [f"{value:g}" for value in sorted(used)])
        axes.minorticks_off()
    panels[-1].set_xlabel("seconds")
    figure.savefig(path, dpi=110)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--seeds", default="0:30", help="FIRST:END, without END itself")
    parser.add_argument("--plot", type=Path, help="only draw the winning setting, to this file")
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--cache", type=Path, default=Path(tempfile.gettempdir()) / "cotune-suite")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    options.cache.mkdir(parents=True, exist_ok=True)
    if options.plot:
        plot(options.plot, options.cache)
        return
    groups = measure(range(*map(int, options.seeds.split(":"))), options.cache, options.processes)
    if options.json:
        print(json.dumps(groups))
        return
    print(f"{'':26}", *(f"{name:>20}" for name in groups))
    for policy in [*POLICIES[1:], UNLIMITED]:
        cells = (group[policy] for group in groups.values())
        texts = (
            f"{cell['over_joint'] or 0:.3f}"
            + f", {cell['unfinished']} failed" * (cell["unfinished"] > 0)
            for cell in cells
        )
        print(f"{policy:26}", *(f"{text:>20}" for text in texts))


if __name__ == "__main__":
    main()
