"""How closely the simulator matches live runs of the same scenario.

    cotune run SCENARIO --policy P --out DIR
    python benchmarks/agreement.py SCENARIO DIR [DIR ...]

Each live history is set beside a simulation under the same policy and seed. Besides the result,
it compares the parts of a mean step, which show where any gap comes from.
"""

import cotune.cli  # noqa: F401  # isort: skip  # One BLAS thread, as the command has.

import argparse
import json
from collections.abc import Sequence
from pathlib import Path
from statistics import fmean

from cotune.history.events import Event, StepMeasured
from cotune.history.files import read_history
from cotune.history.results import results
from cotune.history.results.timeline import Timeline
from cotune.lab.scenario.loading import load
from cotune.lab.simulator.simulation import simulate


def figures(events: Sequence[Event]) -> dict[str, float | None]:
    outcome = results(events)
    steps = [event.measurement for event in events if isinstance(event, StepMeasured)]
    crossing = [max((each.busy_s for each in step.transfers), default=0.0) for step in steps]
    return {
        "geomean_s": outcome.geomean_s,
        "worker_hours": outcome.worker_hours,
        "slowest_job_s": outcome.worst_job and outcome.worst_job.time_to_loss_s,
        "steps": len(steps),
        "step_s": fmean(step.step_s for step in steps),
        "compute_s": fmean(step.compute_s for step in steps),
        "crossing_s": fmean(crossing),
        "tenants_kept": outcome.tenants_kept,
        "free_capacity_used": outcome.free_capacity_used,
    }


def compare(scenario: Path, folder: Path) -> dict[str, object]:
    history = read_history(folder)
    fleet = Timeline.of(history).started.fleet
    live, simulated = figures(history), figures(simulate(load(scenario, fleet.seed), fleet.policy))
    ratios = {
        name: round(ours / theirs, 3)
        for name in live
        if (ours := simulated[name]) and (theirs := live[name])
    }
    return {"policy": fleet.policy, "live": live, "simulated": simulated, "ratio": ratios}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("scenario", type=Path)
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    runs = {str(folder): compare(options.scenario, folder) for folder in options.folders}
    if options.json:
        print(json.dumps(runs))
        return
    for folder, run in runs.items():
        print(f"{folder}, under {run['policy']}\n{'':20}{'live':>10}{'simulated':>10}{'ratio':>8}")
        for name, ratio in run["ratio"].items():
            print(f"{name:20}{run['live'][name]:10.3f}{run['simulated'][name]:10.3f}{ratio:8.3f}")


if __name__ == "__main__":
    main()
