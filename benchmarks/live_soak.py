"""Runs jobs live under faults, and fails if any node's memory, files or descriptors keep growing.

python -m benchmarks.live_soak --minutes 120

Each figure is the median of a sixth of the run. The first third is for warming up, and the last
third may not be above the second by more than the slack. Exits with 1 if one is, if a promise is
broken, or if under half of the jobs finish.
"""

import argparse
import json
import re
import subprocess
import sys
import time
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from statistics import median

import psutil

SCENARIO = Path(__file__).parents[1] / "scenarios/live/soak.toml"
SAMPLE_EVERY_S = 5
KILL_EVERY_S = 90
PARTS = 6
MB = 1e6
# The larger of a share and an amount, by the last word of a figure's name.
SLACK_SHARE, SLACK = 0.05, {"MB": 5, "descriptors": 5, "files": 30}

Sample = dict[str, float]


def scenario_of(minutes: int) -> str:
    """The file has a short job and a random fault for every ten seconds."""
    text = SCENARIO.read_text().replace('"../', f'"{SCENARIO.parents[1]}/')
    text = re.sub(r"(?m)^deadline = .*", f'deadline = "{minutes} min"', text)
    text = re.sub(r"(?m)^count = .*", f"count = {6 * minutes}", text)
    for at in range(KILL_EVERY_S, 60 * minutes, KILL_EVERY_S):
        target = f"worker:long:{at // KILL_EVERY_S % 4}"
        text += f'\n[[faults]]\nat = "{at} s"\ndo = "kill"\ntarget = "{target}"\nduration = "2 s"\n'
    return text


def node_of(process: psutil.Process) -> str | None:
    if process.name() == "etcd" and (parent := process.parent()):
        return f"{node_of(parent)}'s etcd"
    command = process.cmdline()
    return command[-1] if "cotune.cluster.node" in command else None


def sample(run: psutil.Process, out: Path) -> Sample:
    """Memory leaves out mapped files."""
    usage: Sample = {}
    for process in run.children(recursive=True):
        with suppress(psutil.Error):
            if node := node_of(process):
                memory = process.memory_info()
                usage[f"{node} memory, MB"] = (memory.rss - memory.shared) / MB
                usage[f"{node} descriptors"] = process.num_fds()
    for disk in out.glob(".disks-*/cluster/nodes/*/disk"):
        node = disk.parent.name.replace("-", ":")
        with suppress(OSError):
            blocks = [path.stat().st_blocks for path in disk.rglob("*")]
            usage[f"{node} files"], usage[f"{node} disk, MB"] = len(blocks), sum(blocks) * 512 / MB
    return usage


def medians(samples: list[Sample], name: str, parts: int) -> list[float]:
    series = [each[name] for each in samples if name in each]
    cuts = [len(series) * part // parts for part in range(parts + 1)]
    return [median(series[a:b] or [0]) for a, b in pairwise(cuts)]


def growing(samples: list[Sample]) -> list[str]:
    found = []
    for name in sorted(set().union(*samples)):
        _, before, after = medians(samples, name, 3)
        if after - before > max(SLACK_SHARE * before, SLACK[name.split()[-1]]):
            found.append(f"{name}: {before:.0f}, then {after:.0f}")
    return found


def soak(minutes: int, out: Path, scale: float) -> dict[str, object]:
    out.mkdir(parents=True)
    (scenario := out / "soak.toml").write_text(scenario_of(minutes))
    command = [sys.executable, "-m", "cotune", "run", scenario, "--out", out / "run", "--json"]
    command += ["--workers-per-process", "1", "--scale", str(scale)]
    samples = []
    with (out / "results.json").open("w") as results, (out / "usage.log").open("w") as log:
        run = psutil.Popen(command, stdout=results)
        while run.poll() is None:
            with suppress(psutil.Error):
                samples.append(sample(run, out / "run"))
                print(json.dumps(samples[-1]), file=log, flush=True)
            time.sleep(SAMPLE_EVERY_S)
    if run.returncode not in (0, 1):
        raise subprocess.CalledProcessError(run.returncode, command)
    outcome = json.loads((out / "results.json").read_text())
    finished, jobs = sum(job["reached"] for job in outcome["jobs"]), len(outcome["jobs"])
    names, grown = sorted(set().union(*samples)), growing(samples)
    return {
        **{name: [round(each) for each in medians(samples, name, PARTS)] for name in names},
        "jobs finished": f"{finished} of {jobs}",
        "violations": outcome["violations"],
        "notes": outcome["notes"],
        "growing": grown,
        "passed": bool(names) and not (grown or run.returncode) and 2 * finished >= jobs,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=int, default=120)
    parser.add_argument("--out", type=Path, default="runs/soak", help="a new folder")
    parser.add_argument("--scale", type=float, default=2000, help="divides every size and rate")
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    report = soak(arguments.minutes, arguments.out, arguments.scale)
    lines = (f"{name:36} {value}" for name, value in report.items())
    print(json.dumps(report) if arguments.json else "\n".join(lines))
    sys.exit(not report["passed"])


if __name__ == "__main__":
    main()
