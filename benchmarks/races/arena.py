"""One live run: jobs that start together on one spine, each with a worker in every pod."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

import tomlkit

from cotune.core.errors import CotuneError
from cotune.lab.workloads.catalogue import find

from .suite import LOAD_S, LOADS, RACES

BENCHMARKS = Path(__file__).resolve().parents[1]
FAST_SPINE = 10e9 / 8
LONGEST_RUN_S = 3600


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


def scenario(entries, congested_rate, folder):
    pods, spine = RACES[entries[0].race].pods, f"{(congested_rate or FAST_SPINE) * 8e-6:.2f} Mb/s"
    table = {"name": "peers", "seed": entries[0].seed, "jobs": []}
    table["network"] = {"pods": pods, "spine": spine, "protect_tenants": True}
    if congested_rate:
        points = [[f"{turn * LOAD_S} s", load] for turn, load in enumerate(LOADS)]
        cycle = f"{len(LOADS) * LOAD_S} s"
        table["background"] = [{"transport": "udp", "load": points, "repeat": cycle}]
    for number, entry in enumerate(entries):
        told = {"entry": entry, "folder": str(folder), "number": number, "jobs": len(entries)}
        job = {"name": f"{entry.model}-{number}", "model": entry.model, "workers": pods}
        job |= {"target_loss": find(entry.model).target_loss, "options": {"told": json.dumps(told)}}
        table["jobs"].append(job)
    return tomlkit.dumps(table)


def run(entries, congested_rate, checkout=None, out=None):
    """Each job's outcome. With no rate, the spine is fast and idle.

    All entries have one method and race. cotune is that of `checkout`, or else this one.
    Its history and logs are kept in the folder `out`, if that is given.
    """
    first, source = entries[0], Path(checkout or BENCHMARKS.parent).resolve() / "src"
    name = first.model if len(entries) == 1 else "fleet"
    with tempfile.TemporaryDirectory(prefix=f"{name}-{first.race}-") as temporary:
        folder = Path(temporary)
        (path := folder / "scenario.toml").write_text(scenario(entries, congested_rate, folder))
        if first.method == "cotune":
            arguments = "run", path, "--scale=1", "--out", folder / "run", "--json"
            finished = _python(source, "races.command", *arguments)
            if out:
                shutil.copytree(folder, out / folder.name)
            # A job that stops short of a target makes the command exit with 1, and still print.
            if finished.stdout and (violations := json.loads(finished.stdout)["violations"]):
                raise RunFailed(f"the run broke a promise: {violations[0]}")
        else:
            finished = _python(source, "races.launcher", path)
        outcomes = [folder / f"outcome-{number}.json" for number in range(len(entries))]
        if lost := [number for number, outcome in enumerate(outcomes) if not outcome.exists()]:
            logs = folder.glob(f"run/logs/job-{lost[0]}-rank-*.log")
            words = "".join(text[-1500:] for text in (finished.stderr, *map(Path.read_text, logs)))
            raise RunFailed(f"{entries[lost[0]].model} gave no outcome: {words}")
        return [json.loads(outcome.read_text()) for outcome in outcomes]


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
