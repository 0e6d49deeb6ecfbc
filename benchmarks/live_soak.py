"""Runs a scenario live, and watches from outside whether memory, open files or disks keep growing.

Each figure is the highest in each sixth of the run.
"""

import argparse
import json
import subprocess
import sys
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import psutil

SAMPLE_EVERY_S = 10
PARTS = 6
MB = 1e6


def role(process: psutil.Process) -> str | None:
    command = process.cmdline()
    if process.name() == "etcd":
        return process.name()
    if "cotune.cluster.node" in command:
        return command[-1].partition(":")[0]
    if "cotune.lab.testbed.monitor" in command:
        return "monitor"
    return "worker" if "cotune.lab.testbed.fork_server" in command else None


def disk_bytes(folder: Path) -> int:
    total = 0
    for path in folder.rglob("*"):
        with suppress(OSError):
            total += path.stat().st_blocks * 512
    return total


def sample(run: psutil.Process, out: Path) -> dict[str, float]:
    """Of each kind of process, the largest. Memory leaves out mapped files."""
    usage: dict[str, float] = defaultdict(float)

    def note(name: str, value: float) -> None:
        usage[name] = max(usage[name], value)

    for process in run.children(recursive=True):
        with suppress(psutil.Error):
            if kind := role(process):
                memory = process.memory_info()
                note(f"{kind} memory, MB", (memory.rss - memory.shared) / MB)
                note(f"{kind} open files", process.num_fds())
    for kind, name in (("controller", "ledger"), ("store", "store")):
        for disk in out.glob(f".disks-*/cluster/nodes/{kind}-*/disk"):
            note(f"{name} on disk, MB", disk_bytes(disk) / MB)
    return usage


def soak(scenario: Path, out: Path) -> dict[str, object]:
    command = [sys.executable, "-m", "cotune", "run", scenario, "--out", out, "--json"]
    command += ["--workers-per-process", "1"]
    out.mkdir(parents=True, exist_ok=True)
    samples, started = [], time.monotonic()
    with (out / "results.json").open("w") as results:
        run = psutil.Popen(command, stdout=results)
        while run.poll() is None:
            with suppress(psutil.Error, OSError):
                samples.append(sample(run, out))
                with (out / "usage.log").open("a") as log:
                    print(json.dumps(samples[-1]), file=log)
            time.sleep(SAMPLE_EVERY_S)
    if run.returncode not in (0, 1):
        raise subprocess.CalledProcessError(run.returncode, command)
    outcome = json.loads((out / "results.json").read_text())
    parts = [
        samples[len(samples) * i // PARTS : len(samples) * (i + 1) // PARTS] for i in range(PARTS)
    ]
    return {
        "minutes": round((time.monotonic() - started) / 60, 1),
        "jobs_finished": sum(job["reached"] for job in outcome["jobs"]),
        "jobs": len(outcome["jobs"]),
        "violations": outcome["violations"],
        "notes": outcome["notes"],
        "peaks": {
            name: [round(max((each.get(name, 0) for each in part), default=0)) for part in parts]
            for name in sorted(set().union(*samples))
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, nargs="?", default="scenarios/live/soak.toml")
    parser.add_argument("--out", type=Path, default="runs/soak")
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    report = soak(arguments.scenario, arguments.out)
    if arguments.json:
        print(json.dumps(report))
        return
    peaks = report.pop("peaks")
    for name, value in (report | peaks).items():
        print(f"{name:26} {value}")


if __name__ == "__main__":
    main()
