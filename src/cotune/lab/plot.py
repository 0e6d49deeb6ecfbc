"""The plot that `cotune compare` draws."""

from collections.abc import Mapping
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import FuncFormatter, LogLocator, NullFormatter

from cotune.core.errors import InputError
from cotune.history.results import Results

OURS, THEIRS, FAILED = "#0b6bcb", "#7a8699", "#c0392b"


def plot_comparison(
    policies: Mapping[str, Results], compute_only_s: float | None, path: Path
) -> Path:
    """One row a policy: each job's time to loss, and their geometric mean. The first is ours."""
    first = next(iter(policies.values()))
    rows = sorted(policies.items(), key=lambda item: item[1].geomean_s or float("inf"))
    figure = Figure(figsize=(9, 1.3 + 0.45 * len(rows)), layout="constrained")
    axes = figure.add_subplot(xscale="log", ylim=(len(rows) - 0.4, -0.8))
    for row, (_, results) in enumerate(rows):
        _draw_row(axes, row, results, first)
    if compute_only_s:
        axes.axvline(compute_only_s, color=THEIRS, linestyle=":")
        axes.text(compute_only_s, -0.5, " compute alone", color=THEIRS, fontsize="small")
    axes.set_yticks(range(len(rows)), [name for name, _ in rows])
    axes.xaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    axes.xaxis.set_major_formatter(FuncFormatter(lambda seconds, _: f"{seconds:,g}"))
    axes.xaxis.set_minor_formatter(NullFormatter())
    axes.set_xlabel("seconds to target loss: each job, and the geometric mean")
    axes.set_title(f"{first.scenario} ({first.kind})", loc="left", parse_math=False)
    axes.grid(axis="x", alpha=0.3)
    axes.tick_params(left=False)
    axes.spines[["top", "right", "left"]].set_visible(False)
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        figure.savefig(path, dpi=130)
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}") from None
    return path


def _draw_row(axes: Axes, row: int, results: Results, first: Results) -> None:
    colour = OURS if results is first else THEIRS
    times = [job.time_to_loss_s for job in results.jobs if job.time_to_loss_s]
    axes.scatter(times, [row] * len(times), s=14, color=colour, alpha=0.35, linewidths=0)
    if results.geomean_s is None:
        label, colour = f"{len(results.jobs) - len(times)} unfinished", FAILED
    else:
        axes.scatter(results.geomean_s, row, s=260, marker="|", color=colour, linewidths=3)
        label = f"{results.geomean_s:,.0f} s"
        if first.geomean_s and results is not first:
            label += f"  ({results.geomean_s / first.geomean_s:.2f}x)"
    axes.text(1.01, row, label, transform=axes.get_yaxis_transform(), va="center", color=colour)
