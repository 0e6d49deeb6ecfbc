"""Does a job with default options train as well as under stock DDP? Live training.

Each workload runs on two pods of one worker in a private cluster, on an idle link and a slow one.

budget   the held-out loss at the end of the owner's recipe, over DDP's
target   the time from the first step to the target held-out loss, over DDP's; judging is not timed

The slow link is a `fleet_cap`, which DDP does not obey. DDP's time there is therefore the least
that it could be: its time when idle, or the time that its bytes would take, if that is more.
Exits with 1 if a limit is passed. docs/figures.md holds the figures.
"""

import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from cotune.cluster.folder import DEFAULT_FLEET, create_cluster
from cotune.lab.workloads.catalogue import CORPUS, SET_ASIDE, find
from cotune.lab.workloads.emulation import PODS

RANK_SCRIPT = Path(__file__).with_name("no_harm_rank.py")
RACES = ("budget", "target")
# The loss may end above DDP's by this share of it, or by this share of its fall if that is more.
SHARE_OF_LOSS, SHARE_OF_FALL = 0.02, 0.005
TIME_LIMIT = 1.05
# On the slow link, a gradient in fp32 takes as long to cross as this many of DDP's idle steps.
STEPS_PER_CROSSING = 8
GIVE_UP_S = 3600
ENVIRONMENT = {k: v for k, v in os.environ.items() if not k.startswith("COTUNE_")}


class RunFailed(Exception):
    pass


def cotune(*arguments):
    command = [sys.executable, "-m", "cotune", *map(str, arguments)]
    done = subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True)
    if done.returncode:
        raise RunFailed(f"cotune {arguments[0]}: {done.stderr}")


@contextmanager
def cluster(cap, history=None):
    """Gives a function from a job's name to the variables that make it join."""
    links = tuple(replace(link, fleet_cap=cap) for link in DEFAULT_FLEET.links)
    with tempfile.TemporaryDirectory() as folder:
        create_cluster(Path(folder), replace(DEFAULT_FLEET, links=links), history=history)

        def admit(job):
            cotune("ticket", job, "--out", Path(folder, job), "--cluster", folder)
            return {"COTUNE_TICKET": str(Path(folder, job)), "COTUNE_PORT": free_port()}

        try:
            cotune("up", "--detach", "--cluster", folder)
            yield admit
        finally:
            cotune("down", "--cluster", folder)


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return str(probe.getsockname()[1])


def launch(name, race, seed, variables, engine="cotune", tolerance=None):
    """What rank 0 printed."""
    master = {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": free_port(), "WORLD_SIZE": str(PODS)}
    shared = ENVIRONMENT | master | variables | {"OMP_NUM_THREADS": "1"}
    command = [sys.executable, RANK_SCRIPT, name, race, str(seed), engine, json.dumps(tolerance)]
    ranks = []
    with ExitStack() as stack:
        out, log = (stack.enter_context(tempfile.TemporaryFile("w+")) for _ in range(2))
        for rank in map(str, range(PODS)):
            own = shared | {"RANK": rank, "COTUNE_POD": rank}
            process = subprocess.Popen(command, env=own, stdout=out, stderr=log)
            ranks.append(stack.enter_context(process))
            stack.callback(process.kill)
        deadline = time.monotonic() + GIVE_UP_S
        while (codes := [process.poll() for process in ranks]) != [0] * PODS:
            if any(codes) or time.monotonic() > deadline:
                log.seek(0)
                raise RunFailed(f"{race}: exit codes {codes}: {log.read()[-2000:]}")
            time.sleep(0.2)
        out.seek(0)
        return json.loads(out.readlines()[-1])


def training_s(run):
    return run["seconds"] - run["evaluation_s"]


def verdict(race, ours, ddp, crossing_s):
    if race == "budget":
        end = ddp["last_loss"]
        slack = max(SHARE_OF_LOSS * end, SHARE_OF_FALL * (ddp["first_loss"] - end))
        mine, theirs, kept = ours["last_loss"], end, ours["last_loss"] <= end + slack
    else:
        mine, theirs = training_s(ours), max(training_s(ddp), ddp["steps"] * crossing_s)
        kept = ours["reached"] and ddp["reached"] and mine <= TIME_LIMIT * theirs
    return {"cotune": mine, "ddp": theirs, "ratio": mine / theirs, "kept": kept}


def compare(name, races, links, seed, gradient_bytes, tolerance):
    """A row for each link and race."""
    ddp = {race: launch(name, race, seed, {}, "ddp") for race in races}
    slow_s = STEPS_PER_CROSSING * ddp[races[0]]["median_step_s"]
    for link in links:
        crossing_s = slow_s if link == "slow" else 0.0
        with cluster(gradient_bytes / crossing_s if crossing_s else None) as admit:
            for race in races:
                ours = launch(name, race, seed, admit(race), tolerance=tolerance)
                runs = {"runs": {"cotune": ours, "ddp": ddp[race]}}
                row = {"workload": name, "link": link, "race": race} | runs
                yield row | verdict(race, ours, ddp[race], crossing_s)


def report(name, races, links, seed, tolerance):
    """One workload's failure is a row too, so that it costs no other its result."""
    weights = find(name).model().parameters()
    gradient_bytes, rows = sum(weight.nbytes for weight in weights if weight.requires_grad), []
    try:
        for row in compare(name, races, links, seed, gradient_bytes, tolerance):
            rows.append(row)
            line = "{workload:14} {link} {race} {cotune:8.4g} over DDP's {ddp:8.4g} = {ratio:.3f}"
            flag = "ok" if row["kept"] else "HARM"
            print(line.format(**row), flag, row["runs"]["cotune"]["settings"], file=sys.stderr)
    except RunFailed as error:
        rows.append({"workload": name, "error": str(error), "kept": False})
        print(f"{name} failed: {error}", file=sys.stderr)
    return rows


def main(
    names: Annotated[list[str] | None, typer.Argument(help="Default: the open corpus.")] = None,
    race: Annotated[list[str] | None, typer.Option(help="budget or target. Default: both.")] = None,
    idle_only: Annotated[bool, typer.Option(help="Leave out the slow link.")] = False,
    set_aside: Annotated[bool, typer.Option(help="Add those set aside: final figures.")] = False,
    seed: int = 1,
    tolerance: Annotated[float | None, typer.Option(help="0.02 lets the jobs stream.")] = None,
    at_once: Annotated[int, typer.Option(help="Workloads; each needs over two cores.")] = 1,
    as_json: Annotated[bool, typer.Option("--json")] = False,
) -> None:
    names = names or [name for name in CORPUS if set_aside or name not in SET_ASIDE]
    if not set_aside and (closed := SET_ASIDE.intersection(names)):
        raise typer.BadParameter(f"{min(closed)} is set aside for final figures: --set-aside")
    if not set(races := race or RACES) <= set(RACES):
        raise typer.BadParameter(f"a race is one of {', '.join(RACES)}")
    if unplanned := [name for name in names if find(name).budget is None]:
        raise typer.BadParameter(f"{unplanned[0]} has no budget")
    links = ("idle",) if idle_only else ("idle", "slow")
    with ThreadPoolExecutor(at_once) as pool:
        reports = pool.map(lambda name: report(name, races, links, seed, tolerance), names)
        rows = [row for some in reports for row in some]
    if as_json:
        print(json.dumps({"rows": rows}))
    sys.exit(0 if all(row["kept"] for row in rows) else 1)


if __name__ == "__main__":
    typer.run(main)
