"""What all commands share: with --json, standard output is one object and nothing else."""

import sys
from typing import Annotated, Any

import msgspec
import typer
from rich.console import Console
from rich.text import Text

JsonFlag = Annotated[bool, typer.Option("--json", help="Print one JSON object and nothing else.")]


def printable(text: str, but: str = "\n") -> str:
    """Names, reasons and errors are users' text, whose escape codes a terminal would obey."""
    return "".join(it if it.isprintable() or it in but else repr(it)[1:-1] for it in text)


class _TextConsole(Console):
    def render_str(self, text: str, **options: Any) -> Text:
        return super().render_str(printable(text), **options)


console = _TextConsole(markup=False, emoji=False, highlight=False)
progress_console = _TextConsole(stderr=True, markup=False, emoji=False, highlight=False)


def print_json(value: object) -> None:
    sys.stdout.flush()
    sys.stdout.buffer.write(msgspec.json.encode(value) + b"\n")
    sys.stdout.buffer.flush()
