"""cotune report: a run's history as one HTML page."""

from pathlib import Path
from typing import Annotated

import typer

from cotune.cli.output import JsonFlag, console, print_json
from cotune.core.errors import InputError

app = typer.Typer()


@app.command()
def report(
    folder: Annotated[Path, typer.Argument(metavar="DIR", help="A run's history folder.")],
    out: Annotated[
        Path | None, typer.Option(help="The file to write; by default report.html in DIR.")
    ] = None,
    as_json: JsonFlag = False,
) -> None:
    """Write one HTML file with a run's links, jobs, faults and decisions, and print its path."""
    from cotune.history.files import read_history
    from cotune.history.report.page import render
    from cotune.history.report.runs import content_of

    page = render(content := content_of(read_history(folder)))
    path = out or folder / "report.html"
    try:
        path.write_text(page, encoding="utf-8")
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}") from None
    if as_json:
        jobs = [{"name": j.name, "state": j.state, "totals": j.totals} for j in content.jobs]
        links = [{"name": each.name, **each.loads} for each in content.links if each.points]
        ends = {"last_job": content.last_job, "unfinished": content.unfinished}
        told = {"report": str(path), "totals": content.totals, "jobs": jobs, "links": links}
        print_json(told | ends)
    else:
        console.print(str(path), soft_wrap=True)
