"""Commands that run a scenario in virtual time, compare policies on one, or make one up."""

import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from cotune.cli.output import JsonFlag, console, print_json, progress_console
from cotune.cli.summary import print_comparison, print_results
from cotune.core.errors import CotuneError, InputError

if TYPE_CHECKING:
    from cotune.history.results import Results

app = typer.Typer()

_ENDING_SIGNALS = signal.SIGINT, signal.SIGTERM, signal.SIGHUP

ScenarioPath = Annotated[Path, typer.Argument(metavar="SCENARIO", help="A scenario file.")]
PolicyName = Annotated[
    str, typer.Option(help="joint, a rival, or fixed:BITS:ACCUMULATION[:LANDING].")
]
Seed = Annotated[int | None, typer.Option(min=0, help="Replaces the scenario's seed.")]


@app.command()
def simulate(
    path: ScenarioPath,
    policy: PolicyName = "joint",
    seed: Seed = None,
    out: Annotated[Path | None, typer.Option(help="A folder for the run's history.")] = None,
    as_json: JsonFlag = False,
) -> None:
    """Run a scenario in virtual time. Exits 1 if a promise is broken."""
    from cotune.lab.scenario.loading import load
    from cotune.lab.simulator.comparison import run_policy

    results = run_policy(load(path, seed), policy, out)
    print_json(results) if as_json else print_results(results)
    raise typer.Exit(1 if results.violations else 0)


@app.command()
def compare(
    path: ScenarioPath,
    policy: Annotated[
        list[str] | None, typer.Option(help="A rival to run; repeat it for more. By default, all.")
    ] = None,
    live: Annotated[bool, typer.Option("--live", help="Run each live, one after another.")] = False,
    scale: Annotated[float | None, typer.Option(help="As for `run`; needs --live.")] = None,
    seed: Seed = None,
    out: Annotated[
        Path | None, typer.Option(help="A folder for the plot and each policy's history.")
    ] = None,
    as_json: JsonFlag = False,
) -> None:
    """Run a scenario under joint and its rivals; print a table and draw a plot."""
    from cotune.lab.plot import plot_comparison
    from cotune.lab.scenario.loading import load
    from cotune.lab.simulator import comparison
    from cotune.lab.simulator.hindsight import compute_only_s
    from cotune.tuning.policies import FORETOLD

    if scale is not None and not live:
        raise InputError("--scale only goes with --live; a simulation is the same at any scale")
    scenario = load(path, seed)
    rivals = policy or [each for each in comparison.POLICIES if not (live and each in FORETOLD)]
    policies = list(dict.fromkeys(["joint", *rivals]))
    comparison.check_names(scenario, policies)
    folder = out or default_folder(path)
    if live:
        options = [f"--seed={scenario.seed}", *([f"--scale={scale}"] if scale else [])]
        runs = {each: _run_live(path, each, folder, options) for each in policies}
        results = {each: outcome for each, (outcome, _) in runs.items()}
        failed = [each for each, (_, status) in runs.items() if status]
    else:
        results, failed = comparison.compare(scenario, policies, out), []
    limit_s = compute_only_s(scenario)
    if as_json:
        print_json({"policies": results, "compute_only_s": limit_s})
    else:
        print_comparison(results, limit_s)
    if out or live or not as_json:
        plot = plot_comparison(results, limit_s, folder / "comparison.png")
        (progress_console if as_json else console).print(f"Plot: {plot}", soft_wrap=True)
    for each in failed:
        progress_console.print(" ".join([f"The run of {each} failed.", *results[each].notes]))
    raise typer.Exit(1 if failed or any(each.violations for each in results.values()) else 0)


def default_folder(scenario: Path) -> Path:
    return Path("runs", f"{scenario.stem}-{time.strftime('%Y%m%d-%H%M%S')}")


def _run_live(path: Path, policy: str, folder: Path, options: list[str]) -> "tuple[Results, int]":
    """In a process of its own, since a live run moves its process into a sandbox for good."""
    from cotune.history.results import Results

    progress_console.print(f"Running {policy} live.", style="bold")
    command = ["run", f"--policy={policy}", f"--out={folder / policy}", "--json", *options]
    printed, status = run_to_its_end([sys.executable, "-m", "cotune", *command, "--", str(path)])
    if not printed:
        raise CotuneError(f"the live run of {policy} failed with status {status}")
    return msgspec.json.decode(printed, type=Results), status


def run_to_its_end(command: list[str]) -> tuple[bytes, int]:
    """A signal is passed on, once, and ends this process only when the other has cleaned up."""
    heard: list[int] = []
    heeded = (it for it in _ENDING_SIGNALS if signal.getsignal(it) != signal.SIG_IGN)
    before = {it: signal.signal(it, lambda number, _: heard.append(number)) for it in heeded}
    try:
        with subprocess.Popen(command, stdout=subprocess.PIPE, process_group=0) as child:
            printed, passed_on = None, 0
            while printed is None:
                for number in heard[passed_on:]:
                    child.send_signal(signal.SIGTERM if number == signal.SIGHUP else number)
                    passed_on += 1
                with suppress(subprocess.TimeoutExpired):
                    printed, _ = child.communicate(timeout=0.2)
    finally:
        for number, handler in before.items():
            signal.signal(number, handler)
    if heard:
        raise typer.Exit(128 + heard[0])
    return printed, child.returncode


@app.command()
def generate(
    recordings: Annotated[list[Path], typer.Argument(help="Recordings of real training.")],
    out: Annotated[Path, typer.Option(help="A folder for the scenario and its recordings.")],
    seed: Annotated[int, typer.Option(min=0, help="Decides the whole scenario.")] = 0,
) -> None:
    """Make up an uneven scenario, and print its path."""
    from cotune.lab.scenario import generator

    console.print(str(generator.generate(seed, recordings, out)), soft_wrap=True)
