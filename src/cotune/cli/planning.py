"""Commands that ask what would make a running fleet quicker."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from cotune.cli.cluster import ClusterOption
from cotune.cli.output import JsonFlag, console, print_json

if TYPE_CHECKING:
    from cotune.controller.core.status import FleetStatus

app = typer.Typer(rich_help_panel="Inspect and steer jobs")


@app.command()
def place(folder: ClusterOption = None, json: JsonFlag = False) -> None:
    """List the swaps of machines between jobs that would save most. It changes nothing."""
    from cotune.cli.operate_views import show_swaps
    from cotune.controller.core.placement import swaps

    found = swaps({job.name: it for job in _fleet(folder).jobs if (it := job.running_profile)})
    print_json({"swaps": found}) if json else show_swaps(found)


@app.command()
def scenario(
    steps: Annotated[int, typer.Option(min=1, help="For a job whose end is not known.")] = 1000,
    folder: ClusterOption = None,
    json: JsonFlag = False,
) -> None:
    """Print the running jobs and the links' load as a scenario, to edit and simulate."""
    import tomlkit

    from cotune.lab.scenario.snapshot import snapshot

    tables = snapshot(_fleet(folder), steps)
    print_json(tables) if json else console.print(tomlkit.dumps(tables), soft_wrap=True)


def _fleet(folder: Path | None) -> "FleetStatus":
    import asyncio

    from cotune.cluster import find_cluster, jobs
    from cotune.controller.core.status import FleetStatus
    from cotune.controller.requests import Status

    return asyncio.run(jobs.operator(find_cluster(folder)).ask(Status(), FleetStatus))
