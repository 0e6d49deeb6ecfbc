"""Gathers the commands. Each imports what it needs when it runs, so that all start quickly."""

import sys
from io import TextIOWrapper
from typing import Annotated

import typer

from cotune.cli import check, cluster, operate, planning, record, report, run, simulate
from cotune.cli.output import printable
from cotune.core.errors import CotuneError

app = typer.Typer(
    help="Tune gradient precision, send rate and accumulation together, for a fleet of jobs.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)


def _print_version(asked: bool) -> None:
    if asked:
        from importlib.metadata import version

        print(f"cotune {version('cotune')}")
        raise typer.Exit


@app.callback()
def options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Print the version.")
    ] = False,
) -> None:
    pass


for module in (simulate, run, check, report, cluster, operate, planning, record):
    app.add_typer(module.app)


def main() -> None:
    # A job's name may not fit the terminal's encoding.
    if isinstance(sys.stdout, TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")
    try:
        app(prog_name="cotune")
    except (CotuneError, OSError) as error:
        print("cotune:", printable(str(error)), file=sys.stderr)
        sys.exit(2)
