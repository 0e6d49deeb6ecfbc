"""Draws the settings of 40 like jobs under `joint`, as the load changes (simulated).

python benchmarks/winning_setting.py docs/winning-setting.png
"""

import cotune.cli  # noqa: F401  # isort: skip  # One BLAS thread, as the command has.

import tempfile
from pathlib import Path

import numpy as np
import typer
from matplotlib.figure import Figure
from suite import CORPUS

from cotune.history.report.knobs import KNOBS
from cotune.history.results.timeline import Timeline
from cotune.lab.scenario.generator import indexed, write_toml
from cotune.lab.scenario.loading import load
from cotune.lab.simulator.simulation import simulate

RECORDING = CORPUS.resolve() / "lion-lm.csv"
LOADS, LOAD_S = (0.5, 0.95, 0.75, 0.9, 0.3), 150


def changing_load(folder):
    """Forty copies of a small language model, at Larkspur's sizes."""
    model = indexed(RECORDING.parent)[RECORDING]()
    job = {"name": "lm", "count": 40, "workers": 128, "gradient": "1.5 GB", "compute": "400 ms"}
    job |= {"recording": str(RECORDING), "target_loss": model.target_loss, "family": "lm"}
    tables = [
        ("", {"name": "changing-load", "seed": 1}),
        ("[network]", {"pods": 2, "spine": "100 Gb/s"}),
        ("[[background]]", {"load": [[f"{n * LOAD_S} s", x] for n, x in enumerate(LOADS)]}),
        ("[[jobs]]", job | {"loss_noise": model.loss_noise, "compute_jitter": 0.05}),
    ]
    write_toml(folder / "changing-load.toml", tables)
    return load(folder / "changing-load.toml")


def plot(path, folder):
    jobs = Timeline.of(simulate(changing_load(folder), "joint")).jobs.values()
    seconds = np.arange(1, LOAD_S * len(LOADS))
    figure = Figure(figsize=(8, 6.5), layout="constrained")
    top, *panels = figure.subplots(4, sharex=True, height_ratios=(1, 1.5, 1.5, 1))
    top.fill_between(seconds, 100 * np.take(LOADS, seconds // LOAD_S), step="post", color="0.7")
    top.set(ylabel="other tenants, %", ylim=(0, 100), xlim=(0, seconds[-1]))
    top.set_title("The settings of 40 like jobs under joint; darker is more jobs", loc="left")
    for axes, knob in zip(panels, KNOBS, strict=True):
        used = set()
        for job in jobs:
            values = [getattr(step.measurement.setting, knob.field) for step in job.steps]
            ends = [step.at for step in job.steps]
            axes.plot(ends, values, drawstyle="steps-pre", color="C0", alpha=0.09, linewidth=3)
            used |= set(values)
        axes.set(ylabel=knob.label, yscale="linear" if knob.names else "log")
        axes.set_yticks(sorted(used), [knob.text(value) for value in sorted(used)])
        axes.minorticks_off()
    panels[-1].set_xlabel("seconds")
    figure.savefig(path, dpi=110)


def main(path: Path) -> None:
    with tempfile.TemporaryDirectory() as folder:
        plot(path, Path(folder))


if __name__ == "__main__":
    typer.run(main)
