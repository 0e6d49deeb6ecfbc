"""One live run: jobs on one spine, each with workers in every pod."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from math import ceil
from pathlib import Path
from typing import NamedTuple

import tomlkit

from cotune.core.errors import CotuneError
from cotune.history.files import read_history
from cotune.lab.workloads.catalogue import find

from .suite import LOAD_S, LOADS, PODS, RACES

BENCHMARKS = Path(__file__).resolve().parents[1]
FAST_SPINE = 10e9 / 8
LONGEST_RUN_S = 3600
FAILOVER_S = 10


class RunFailed(CotuneError):
    pass


class Entry(NamedTuple):
    model: str
    race: str
    # A peer, `alone` or `cotune`.
    method: str
    options: dict
    batches: int
    seed: int
    # The workers in each of its pods. By default, one in each of the race's.
    pod_sizes: tuple[int, ...] = ()
    # Seconds from the run's start until the job is submitted. By default, once all have loaded.
    arrives_s: float | None = None
    # Sleep in each micro-batch.
    padding_s: float = 0.0

    @property
    def layout(self):
        return tuple(self.pod_sizes) or (1,) * RACES[self.race].pods

    @property
    def workers(self):
        return sum(self.layout)

    def in_one_pod(self):
        """The largest pod's workers split the same batch evenly, in passes that are no larger."""
        workers = max(self.layout)
        passes = ceil(self.workers / workers)
        padding_s = self.padding_s * self.workers / (workers * passes)
        options = self.options | {"passes": passes}
        return self._replace(options=options, pod_sizes=(workers,), padding_s=padding_s)


class Spine(NamedTuple):
    # In bytes a second.
    rate: float = FAST_SPINE
    # Other tenants' share from each time on, and when that begins again.
    loads: tuple[tuple[float, float], ...] = ()
    cycle_s: float = 0.0
    protect_tenants: bool = True
    round_trip_s: float = 0.0
    # When the leading controller is killed, for FAILOVER_S.
    failovers_s: tuple[float, ...] = ()
    # Jobs take the pods in turn. Otherwise all begin with pod 0, whose link is then the bottleneck.
    spreads_jobs: bool = True

    @classmethod
    def congested(cls, rate, round_trip_s=0.0):
        loads = tuple((turn * LOAD_S, load) for turn, load in enumerate(LOADS))
        return cls(rate, loads, len(LOADS) * LOAD_S, round_trip_s=round_trip_s)

    def placed(self, number, layout, pods):
        """A job's keys in a scenario with so many pods."""
        first = number * len(layout) * self.spreads_jobs
        keys = {"workers": sum(layout), "pods": [(first + n) % pods for n in range(len(layout))]}
        # An older checkout has no such key.
        return keys | ({"pod_sizes": list(layout)} if len(set(layout)) > 1 else {})

    def tables(self, pods):
        """Its part of a scenario."""
        network = {"pods": pods, "spine": f"{self.rate * 8e-6:.2f} Mb/s"}
        if self.round_trip_s:  # An older checkout has no such key.
            network["round_trip"] = f"{self.round_trip_s:g} s"
        points = [[f"{at:g} s", load] for at, load in self.loads]
        tenant = {"transport": "udp", "load": points, "repeat": f"{self.cycle_s:g} s"}
        kill = {"do": "kill", "target": "controller:leader", "duration": f"{FAILOVER_S} s"}
        return {
            "network": network | {"protect_tenants": self.protect_tenants},
            "background": [tenant] if points else [],
            "faults": [kill | {"at": f"{at:g} s"} for at in self.failovers_s],
        }


class Ran(NamedTuple):
    outcomes: list[dict]
    # What `cotune run --json` printed. None for a peer.
    results: dict | None
    # cotune's history, if it was asked for.
    events: list
    # What its workers have noted for `time_spent`.
    marks: list


def scenario(entries, spine, folder):
    table = {"name": "peers", "seed": entries[0].seed, "jobs": []}
    processes = sum(entry.workers for entry in entries)
    pods = max(PODS, *(len(entry.layout) for entry in entries))
    for number, entry in enumerate(entries):
        told = {"entry": entry, "folder": str(folder), "number": number, "processes": processes}
        job = {"name": f"{entry.model}-{number}", "model": entry.model}
        job |= {"target_loss": find(entry.model).target_loss, "options": {"told": json.dumps(told)}}
        table["jobs"].append(job | spine.placed(number, entry.layout, pods))
    return tomlkit.dumps(table | spine.tables(pods))


def run(entries, spine, checkout=None, out=None, policy="joint", with_events=False):
    """All entries have one method. cotune is that of `checkout`, or else this one.

    Its history and logs are kept in the folder `out`, if that is given.
    """
    first, source = entries[0], Path(checkout or BENCHMARKS.parent).resolve() / "src"
    name, results = first.model if len(entries) == 1 else "fleet", None
    with tempfile.TemporaryDirectory(prefix=f"{name}-{first.race}-") as temporary:
        folder = Path(temporary)
        (path := folder / "scenario.toml").write_text(scenario(entries, spine, folder))
        if first.method == "cotune":
            options = "--scale=1", f"--policy={policy}", "--out", folder / "run", "--json"
            finished = _python(source, "races.command", "run", path, *options)
            if out:
                shutil.copytree(folder, out / folder.name)
            # A job that stops short of a target makes the command exit with 1, and still print.
            results = json.loads(finished.stdout or "null")
            if results and results["violations"]:
                raise RunFailed(f"the run broke a promise: {results['violations'][0]}")
        else:
            finished = _python(source, "races.launcher", path)
        outcomes = [folder / f"outcome-{number}.json" for number in range(len(entries))]
        if lost := [number for number, outcome in enumerate(outcomes) if not outcome.exists()]:
            logs = folder.glob(f"run/logs/job-{lost[0]}-rank-*.log")
            words = "".join(text[-1500:] for text in (finished.stderr, *map(Path.read_text, logs)))
            raise RunFailed(f"{entries[lost[0]].model} gave no outcome: {words}")
        events = read_history(folder / "run") if with_events and results else []
        marks = read_history(folder / "marks") if events else []
        return Ran([json.loads(it.read_text()) for it in outcomes], results, events, marks)


def _python(source, module, *arguments):
    paths = [str(source), str(BENCHMARKS), *filter(None, [os.environ.get("PYTHONPATH")])]
    try:
        return subprocess.run(
            [sys.executable, "-m", module, *arguments],
            env=os.environ | {"PYTHONPATH": os.pathsep.join(paths)},
            capture_output=True,
            text=True,
            timeout=LONGEST_RUN_S,
        )
    except subprocess.TimeoutExpired as error:
        raise RunFailed(str(error)) from None
