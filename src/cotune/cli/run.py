"""cotune run: play a scenario live, with real processes, sockets, disks and emulated links."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from cotune.cli.check import print_verdict
from cotune.cli.output import JsonFlag, console, print_json, progress_console
from cotune.cli.simulate import PolicyName, ScenarioPath, Seed, default_folder
from cotune.cli.summary import print_results
from cotune.core.errors import InputError

if TYPE_CHECKING:
    from cotune.history.results import Results
    from cotune.lab.scenario.model import Scenario
    from cotune.lab.testbed.machines import Machines

app = typer.Typer()

_INTERRUPTED = 130


@app.command()
def run(
    path: ScenarioPath,
    policy: PolicyName = "joint",
    scale: Annotated[
        float | None,
        typer.Option(help="Divides every byte count and rate. By default it fits this machine."),
    ] = None,
    workers_per_process: Annotated[
        int | None, typer.Option(min=1, help="Replay workers that share a process.")
    ] = None,
    machines: Annotated[
        str | None,
        typer.Option(
            metavar="A,B,...",
            help="Spread the run over these machines. Give each the same command.",
        ),
    ] = None,
    seed: Seed = None,
    out: Annotated[
        Path | None, typer.Option(help="A folder for the history and logs; by default in runs/.")
    ] = None,
    as_json: JsonFlag = False,
) -> None:
    """Run a scenario live. Exits 1 if a promise is broken or a worker fails by itself."""
    from cotune.lab.scenario.loading import load
    from cotune.lab.testbed.machines import Machines

    scenario = load(path, seed)
    out = out or default_folder(path)
    spread = None if machines is None else Machines.find(machines.split(","))
    clean = play(scenario, policy, out, scale, workers_per_process, spread)
    if spread and spread.this != 0:
        progress_console.print("This machine's part is done. The first machine has the results.")
        raise typer.Exit(0 if clean else 1)
    outcome = conclude(out, as_json)
    raise typer.Exit(0 if clean and not outcome.violations else 1)


def play(
    scenario: "Scenario",
    policy: str,
    out: Path,
    scale: float | None = None,
    workers_per_process: int | None = None,
    machines: "Machines | None" = None,
) -> bool:
    """Run it in a sandbox, showing progress. False if a worker failed with no fault to blame."""
    from cotune.cli.progress import following
    from cotune.lab.simulator.comparison import resolve
    from cotune.lab.testbed.preflight import prepare
    from cotune.lab.testbed.run import run_scenario
    from cotune.tuning.policies import make_policy

    scenario, policy = resolve(scenario, policy)
    make_policy(policy, scenario.fleet(policy))
    if scale is not None and not 1 <= scale < float("inf"):
        raise InputError(f"--scale must be at least 1, not {scale:g}")
    if out.exists() and not out.is_dir():
        raise InputError(f"{out} is not a folder")
    if any(out.glob("*.jsonl")):
        raise InputError(f"{out} already holds a history; give --out another folder")
    prepare(scenario)
    progress_console.print("Starting the controllers, the store and the links.")
    try:
        with following(out, progress_console):
            return run_scenario(scenario, policy, out, scale, workers_per_process, machines)
    except KeyboardInterrupt:
        progress_console.print(f"Stopped. The history so far is in {out}.")
        sys.exit(_INTERRUPTED)


def conclude(out: Path, as_json: bool) -> "Results":
    """Print the results and the check's verdict."""
    from cotune.history.check import check
    from cotune.history.files import read_history
    from cotune.history.results import results

    events = read_history(out)
    outcome = results(events)
    if as_json:
        print_json(outcome)
    else:
        console.print()
        print_results(outcome)
        console.print(f"\ncotune check {out}", style="bold", soft_wrap=True)
        print_verdict(check(events))
    return outcome
