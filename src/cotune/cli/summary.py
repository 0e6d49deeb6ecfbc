"""Results as tables for the terminal."""

from collections.abc import Mapping
from typing import TYPE_CHECKING

from rich import box
from rich.table import Column, Table

from cotune.cli.output import console

if TYPE_CHECKING:
    from cotune.history.results import Results


def print_results(results: "Results") -> None:
    from cotune.history.report import savings
    from cotune.history.report.formats import worker_time

    table = _table("job", "workers", "time to loss", "steps", "changes", "restarts")
    for job in results.jobs:
        counts = map(str, (job.own_steps, job.changes, job.restarts))
        table.add_row(job.name, str(job.workers), _seconds(job.time_to_loss_s), *counts)
    console.print(f"{results.scenario}, {results.kind}, under {results.policy}", style="bold")
    console.print(table)
    herding, load = results.herding, max((link.load for link in results.links), default=None)
    lines = {
        "time to loss, geometric mean": _seconds(results.geomean_s),
        "last to finish": results.last_job or "none",
        "unfinished": ", ".join(results.unfinished) or "none",
        "worker-hours": f"{results.worker_hours:,.1f}",
        "saved, by estimate": savings.saved(results.totals, worker_time) or "nothing",
        "the fullest link": "not measured" if load is None else f"{load:.0%} full on average",
        "other tenants kept": f"{results.tenants_kept:.1%}, "
        f"and {results.tenants_kept_worst_10s:.1%} in the worst 10 s",
        "herding": f"largest move {herding.largest_move:.2f}, "
        f"{herding.reversals_per_job_minute:.2f} reversals a job-minute, swing {herding.swing:.2f}",
        "repeated bad trials": str(results.repeated_bad_trials),
        "promises checked": ", ".join(results.promises_checked) or "none",
        "violations": "\n".join(map(str, results.violations)) or "none",
    }
    totals = Table.grid(padding=(0, 2))
    for name, value in lines.items():
        totals.add_row(name, value)
    console.print(totals)
    for note in results.notes:
        console.print(f"Note: {note}")


def print_comparison(
    policies: Mapping[str, "Results"], compute_only_s: float | None = None
) -> None:
    """The first policy is the one that the others are measured against."""
    first_name, first = next(iter(policies.items()))
    table = _table(
        "policy",
        "time to\nloss",
        f"over\n{first_name}",
        "worker\nhours",
        "tenants\nkept",
        "largest\nmove",
    )
    for name, results in policies.items():
        ratio = results.geomean_s and first.geomean_s and results.geomean_s / first.geomean_s
        table.add_row(
            name if name == results.policy else f"{name} ({results.policy.removeprefix('fixed:')})",
            _seconds(results.geomean_s),
            f"{ratio:.2f}" if ratio else "",
            f"{results.worker_hours:,.1f}",
            f"{results.tenants_kept:.1%}",
            f"{results.herding.largest_move:.2f}",
        )
    if compute_only_s:
        ratio = first.geomean_s and compute_only_s / first.geomean_s
        table.add_row("compute alone", _seconds(compute_only_s), f"{ratio:.2f}" if ratio else "")
    console.print(f"{first.scenario}, {first.kind}; times are geometric means", style="bold")
    console.print(table)


def _table(first: str, *numeric: str) -> Table:
    table = Table(Column(first, overflow="fold"), box=box.SIMPLE_HEAD, pad_edge=False)
    for heading in numeric:
        table.add_column(heading, justify="right")
    return table


def _seconds(seconds: float | None) -> str:
    return "unfinished" if seconds is None else f"{seconds:,.1f} s"
