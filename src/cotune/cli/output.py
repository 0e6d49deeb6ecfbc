"""What all commands share: with --json, standard output is one object and nothing else."""

import sys
from typing import Annotated

import msgspec
import typer
from rich.console import Console

JsonFlag = Annotated[bool, typer.Option("--json", help="Print one JSON object and nothing else.")]

# Markup is off because job names and reasons are text.
console = Console(markup=False, highlight=False)
progress_console = Console(stderr=True, markup=False, highlight=False)


def print_json(value: object) -> None:
    sys.stdout.flush()
    sys.stdout.buffer.write(msgspec.json.encode(value) + b"\n")
    sys.stdout.buffer.flush()
