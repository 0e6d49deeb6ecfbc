"""Commands that run a scenario in virtual time."""

from pathlib import Path
from typing import Annotated

import typer

from cotune.cli.output import JsonFlag, print_json
from cotune.cli.summary import print_results

app = typer.Typer()

ScenarioPath = Annotated[Path, typer.Argument(metavar="SCENARIO", help="A scenario file.")]
Seed = Annotated[int | None, typer.Option(min=0, help="Replaces the scenario's seed.")]


@app.command()
def simulate(
    path: ScenarioPath,
    policy: Annotated[
        str, typer.Option(help="joint, a rival, or fixed:BITS:ACCUMULATION.")
    ] = "joint",
    seed: Seed = None,
    out: Annotated[Path | None, typer.Option(help="A folder for the run's history.")] = None,
    as_json: JsonFlag = False,
) -> None:
    """Run a scenario in virtual time."""
    from cotune.history.files import HistoryWriter
    from cotune.history.results import results
    from cotune.scenario.loading import load
    from cotune.simulator import simulation

    events = simulation.simulate(load(path, seed), policy)
    if out is not None:
        HistoryWriter(out, "simulator").write_all(events)
    outcome = results(events)
    (print_json if as_json else print_results)(outcome)
    if outcome.violations:
        raise typer.Exit(1)
