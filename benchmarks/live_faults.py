"""Runs a scenario with random faults live, under several seeds at once, and sums up the histories.

Exits 1 unless every job finished with no breach.
"""

import argparse
import json
import subprocess
import sys
from collections import Counter
from pathlib import Path

from cotune.history.events import Fault, RoundApplied
from cotune.history.files import read_history
from cotune.history.results import results


def start(scenario: Path, seed: int, out: Path) -> subprocess.Popen[bytes]:
    out.mkdir(parents=True)
    command = ["cotune", "run", str(scenario), "--seed", str(seed), "--out", str(out)]
    with (out / "progress.log").open("w") as log:
        return subprocess.Popen([sys.executable, "-m", *command], stdout=log, stderr=log)


def summary(out: Path) -> dict[str, object]:
    events = read_history(out)
    outcome = results(events)
    faults = [event for event in events if isinstance(event, Fault) and not event.healed]
    return {
        "faults": len(faults),
        "by_action": dict(Counter(fault.do for fault in faults)),
        "by_target": dict(Counter(fault.target.partition(":")[0] for fault in faults)),
        "jobs_unfinished": [job.name for job in outcome.jobs if not job.reached],
        "restarts": sum(job.restarts for job in outcome.jobs),
        "worker_rounds": sum(isinstance(event, RoundApplied) for event in events),
        "repeated_bad_trials": outcome.repeated_bad_trials,
        "violations": [str(violation) for violation in outcome.violations],
        "notes": outcome.notes,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, nargs="?", default="scenarios/live/faults.toml")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--out", type=Path, default="runs/faults")
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    folders = {seed: arguments.out / str(seed) for seed in arguments.seeds}
    runs = [start(arguments.scenario, seed, folder) for seed, folder in folders.items()]
    codes = [run.wait() for run in runs]
    summaries = {seed: summary(folder) for seed, folder in folders.items()}
    print(json.dumps(summaries, indent=None if arguments.json else 2))
    sys.exit(any(codes) or any(each["jobs_unfinished"] for each in summaries.values()))


if __name__ == "__main__":
    main()
