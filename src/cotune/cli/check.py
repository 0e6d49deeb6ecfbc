"""cotune check: judge a run's history against the six promises."""

from pathlib import Path
from typing import Annotated

import typer

from cotune.cli.output import JsonFlag, console, print_json
from cotune.core.errors import InputError
from cotune.history.check import PROMISES, Verdict, check
from cotune.history.files import read_history

app = typer.Typer()


@app.command("check")
def check_command(
    folder: Annotated[Path, typer.Argument(metavar="DIR", help="A run's history folder.")],
    json: JsonFlag = False,
) -> None:
    """Check a run's history against the six promises. Exits 1 and names the first breach."""
    verdict = check(read_history(folder))
    if not (verdict.violations or any(verdict.evidence.values())):
        raise InputError(f"the history in {folder} holds nothing to check: no job ran in it")
    print_json(verdict) if json else print_verdict(verdict)
    raise typer.Exit(1 if verdict.violations else 0)


def print_verdict(verdict: Verdict) -> None:
    broken = {violation.promise for violation in verdict.violations}
    for promise, (statement, unit) in PROMISES.items():
        count = verdict.evidence[promise]
        if promise in broken:
            console.print(f"BROKEN       {statement}", style="bold red")
        elif count:
            console.print(f"kept         {statement} ({count:,} {unit})", soft_wrap=True)
        else:
            console.print(f"not checked  {statement} (no {unit})", style="yellow", soft_wrap=True)
    if verdict.counts_sending:
        share = verdict.counts_bound / verdict.counts_sending
        console.print(f"Grants bound in {share:.1%} of the byte counts in which a job sent.")
    if verdict.violations:
        total = len(verdict.violations)
        console.print(f"First breach of {total}: {verdict.violations[0]}", soft_wrap=True)
