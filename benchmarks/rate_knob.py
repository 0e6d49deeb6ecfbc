"""What the rate knob gains in the simulator: `joint` without priorities, without turns, or both.

    python benchmarks/rate_knob.py scenarios/larkspur.toml scenarios/larkspur-measured.toml

Ceilings stay open under `joint`, so there is nothing of theirs to take away.
"""

import cotune.cli  # noqa: F401  # isort: skip (one BLAS thread)

import argparse
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import fmean, geometric_mean

from cotune.history.events import StepMeasured
from cotune.history.results import results
from cotune.lab.scenario.loading import load
from cotune.lab.simulator.simulation import simulate
from cotune.transport import pacing

VARIANTS = {
    "joint": ("joint", pacing.INSISTENCE),
    "no priorities": ("joint-no-priority", pacing.INSISTENCE),
    "no turns": ("joint", 0.0),
    "neither": ("joint-no-priority", 0.0),
}


def run(path, seed, variant):
    """The time to loss, and the share of all steps' time that was spent waiting for the spine."""
    policy, pacing.INSISTENCE = VARIANTS[variant]
    events = simulate(load(path, seed), policy)
    steps = [event.measurement for event in events if isinstance(event, StepMeasured)]
    waited = sum(step.parts.spine_s for step in steps) / sum(step.step_s for step in steps)
    return results(events).geomean_s, waited


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("scenarios", type=Path, nargs="+")
    parser.add_argument("--seeds", type=int, default=4)
    options = parser.parse_args()
    seeds = range(1, 1 + options.seeds)
    with ProcessPoolExecutor() as pool:
        runs = {
            (path, variant): [pool.submit(run, path, seed, variant) for seed in seeds]
            for path in options.scenarios
            for variant in VARIANTS
        }
        for (path, variant), futures in runs.items():
            seconds, waited = zip(*(future.result() for future in futures), strict=True)
            joint = [future.result()[0] for future in runs[path, "joint"]]
            ratios = [ours / its for ours, its in zip(seconds, joint, strict=True)]
            print(
                f"{path.stem}, {variant}: {geometric_mean(seconds):.1f} s,"
                f" {geometric_mean(ratios):.3f} of joint ({min(ratios):.3f} to {max(ratios):.3f}),"
                f" {fmean(waited):.0%} waiting for the spine"
            )


if __name__ == "__main__":
    main()
