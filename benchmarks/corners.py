"""Writes scenarios that each push one thing to an extreme, to find where the tuner breaks.

    python benchmarks/corners.py DIR
    python benchmarks/suite.py DIR/*.toml --policy best-fixed

The generator draws typical fleets. These are the unusual ones: odd grids, odd loss curves, odd
hardware and odd links, each a small change to one plain scenario.
"""

import cotune.cli  # noqa: F401  # isort: skip  # One BLAS thread, as the command has.

import argparse
import math
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple

import numpy as np

from cotune.core.configuration import Setting
from cotune.lab.scenario.generator import Table, write_toml
from cotune.lab.scenario.recording import Run
from cotune.lab.scenario.recording_csv import write_recording

ROWS = 60
# Runs go on to this multiple of the progress that reaches the target.
OVERRUN = 1.3


def quantiser_error(bits: float) -> float:
    return 1.7 / (4**bits - 1)


class Model(NamedTuple):
    """A run needs steps x (1 + critical / accumulation) x cost(bits) steps to reach progress 1."""

    bits: tuple[float, ...] = (32, 16, 8, 4, 2, 1, 0.5, 0.25)
    accumulations: tuple[int, ...] = (1, 2, 4, 8, 16, 32)
    steps: float = 120
    critical: float = 8
    curve: Callable[[float], float] = lambda progress: 1.5 + 4 / math.sqrt(1 + 30 * progress)
    cost: Callable[[float], float] = lambda bits: 1 + 0.25 * quantiser_error(bits)
    error: Callable[[float], float] = quantiser_error
    # The noise scale that is reported, over the true critical batch.
    honesty: float = 1.0
    offered: Callable[[float, int], bool] = lambda bits, accumulation: True
    # The progress at which a setting stalls, and at which it diverges.
    stalls: Callable[[float, int], float] = lambda bits, accumulation: math.inf
    diverges: Callable[[float, int], float] = lambda bits, accumulation: math.inf

    def runs(self) -> Iterable[Run]:
        grid = ((bits, batch) for bits in self.bits for batch in self.accumulations)
        return (self._run(*setting) for setting in grid if self.offered(*setting))

    def _run(self, bits: float, accumulation: int) -> Run:
        needed = self.steps * (1 + self.critical / accumulation) * self.cost(bits)
        end = math.ceil(needed * min(self.diverges(bits, accumulation), OVERRUN))
        steps = np.unique(np.ceil(1 + (end - 1) * np.linspace(0, 1, ROWS) ** 1.5)).tolist()
        plateau = self.stalls(bits, accumulation)
        return Run(
            Setting(float(bits), accumulation),
            tuple(steps),
            tuple(self.curve(min(step / needed, plateau)) for step in steps),
            (self.critical * self.honesty,) * len(steps),
            (self.error(bits),) * len(steps),
            end + 1 if self.diverges(bits, accumulation) < OVERRUN else math.inf,
        )


class Corner(NamedTuple):
    """Each model gets six jobs, unless `jobs` says otherwise."""

    models: tuple[Model, ...] = (Model(), Model(critical=3, steps=250))
    jobs: tuple[Table, ...] = ({}, {})
    load: tuple[tuple[int, float], ...] = ((0, 0.8), (150, 0.93), (300, 0.72), (450, 0.88))
    network: Table | None = None
    top: Table | None = None
    faults: tuple[Table, ...] = ()


def model(**changes: object) -> Corner:
    return Corner(models=(Model(**changes),) * 2)


def jobs(**keys: object) -> Corner:
    return Corner(jobs=(keys, keys))


def steady(corner: Corner, load: float) -> Corner:
    return corner._replace(load=((0, load),))


def at(progress: float, where: Callable[[float, int], bool]) -> Callable[[float, int], float]:
    return lambda bits, accumulation: progress if where(bits, accumulation) else math.inf


def lone(corner: Corner) -> Corner:
    return corner._replace(models=corner.models[:1], jobs=({"count": 1},))


def plateau_then_drop(progress: float) -> float:
    return 1 + 2 * math.exp(-20 * progress) + 1.5 / (1 + math.exp(-14 * (0.8 - progress)))


def with_spike(progress: float) -> float:
    return Model().curve(progress) + 1.2 * math.exp(-(((progress - 0.4) / 0.04) ** 2))


FAILOVERS = tuple(
    {"at": f"{second} s", "do": "kill", "target": "controller:leader", "duration": "10 s"}
    for second in range(40, 900, 45)
)
STALLS = model(stalls=at(0.3, lambda bits, _: bits <= 1), cost=lambda _: 1)
DIVERGES = model(diverges=at(0.3, lambda bits, _: bits <= 1), cost=lambda _: 1)

CORNERS = {
    "plain": Corner(),
    "idle": steady(Corner(), 0.0),
    "steady-85": steady(Corner(), 0.85),
    "full": steady(Corner(), 1.0),
    "overfull-unmonitored": steady(Corner(network={"monitor": False}), 1.3),
    "idle-unmonitored": steady(Corner(network={"monitor": False}), 0.0),
    "idle-then-full": Corner(load=((0, 0.0), (150, 1.0), (300, 0.0), (450, 1.0))),
    "square-wave": Corner(load=tuple((5 * i, 0.95 if i % 2 else 0.3) for i in range(120))),
    "protected": Corner(network={"protect_tenants": True}, load=((0, 0.97), (200, 0.8))),
    "tiny-min-share": steady(Corner(network={"min_share": 0.01}), 1.0),
    "slow-spine": Corner(network={"spine": "10 Gb/s"}),
    "slow-workers": Corner(network={"worker_link": "10 Gb/s"}),
    "fast-workers": Corner(network={"worker_link": "1600 Gb/s"}),
    "eight-pods": Corner(network={"pods": 8}),
    "store-in-a-pod": Corner(network={"store_pod": 0}),
    "slow-control": Corner(top={"control_interval": "5 s"}),
    "lone-job": lone(Corner()),
    "lone-job-idle": steady(lone(Corner()), 0.0),
    "hundred-jobs": jobs(count=50, start_every="1 s"),
    "forty-at-once": steady(jobs(count=20, start_every="0 s", compute_jitter=0.0), 0.85),
    "half-inside-a-pod": Corner(jobs=({"pods": [0]}, {})),
    "weighted": Corner(jobs=({"weight": 3}, {})),
    "quick-compute": jobs(compute="15 ms"),
    "slow-compute": jobs(compute="4 s"),
    "giant-gradient": jobs(gradient="30 GB"),
    "tiny-gradient": jobs(gradient="20 MB"),
    "slow-codec": jobs(codec_speed="0.1 GB/s", workers=8),
    "slow-codec-idle": steady(jobs(codec_speed="0.2 GB/s", workers=8), 0.0),
    "full-overlap": jobs(overlap=1.0),
    "no-loss-noise": jobs(loss_noise=0.0),
    "loud-loss": jobs(loss_noise=0.5),
    "one-family-two-models": Corner(
        models=(Model(critical=40, steps=40), Model(critical=1, steps=500, cost=lambda _: 1)),
        jobs=({"family": "same"}, {"family": "same"}),
    ),
    "one-setting": model(bits=(8,), accumulations=(4,)),
    "far-accumulations": model(accumulations=(1, 32)),
    "triple-accumulations": model(bits=(12, 5, 1.5), accumulations=(1, 3, 9, 27)),
    "no-small-batch": model(accumulations=(4, 8, 16)),
    "sparse-grid": model(offered=lambda bits, batch: bits == 32 or batch == 1 or bits * batch == 8),
    "short-runs": model(steps=8),
    "long-runs": model(steps=1200),
    "huge-critical-batch": model(critical=200, steps=8),
    "tiny-critical-batch": model(critical=0.3, steps=800),
    "noise-scale-30x-high": model(critical=1, steps=400, honesty=30),
    "noise-scale-30x-low": model(critical=30, steps=40, honesty=1 / 30),
    "free-bits": model(cost=lambda _: 1),
    "costly-bits": model(cost=lambda bits: 1 + 3 * quantiser_error(bits)),
    "silently-costly-bits": model(cost=lambda bits: 1 + 2 / bits**2, error=lambda _: 1e-4),
    "one-bad-rung": model(cost=lambda bits: 3 if bits == 2 else 1 + 0.1 * quantiser_error(bits)),
    "straight-loss": model(curve=lambda progress: 5 - 3 * progress),
    "exponential-loss": model(curve=lambda progress: 1 + 4 * math.exp(-4 * progress)),
    "large-loss": model(curve=lambda progress: 300 * Model().curve(progress)),
    "negative-loss": model(curve=lambda progress: Model().curve(progress) - 9),
    "plateau-then-drop": model(curve=plateau_then_drop),
    "loss-spike": model(curve=with_spike),
    "stalls": STALLS,
    "stalls-at-once": model(stalls=at(0.0, lambda bits, _: bits <= 2)),
    "stalls-at-the-end": model(stalls=at(0.9, lambda bits, _: bits <= 2)),
    "stalls-with-failovers": STALLS._replace(faults=FAILOVERS),
    "stalls-alone": lone(STALLS),
    "large-batch-stalls": model(stalls=at(0.4, lambda _, batch: batch >= 4)),
    "diverges": DIVERGES,
    "diverges-at-once": model(diverges=at(0.01, lambda bits, _: bits <= 2)),
    "diverges-at-the-end": model(diverges=at(0.9, lambda bits, _: bits <= 2)),
    "diverges-with-failovers": DIVERGES._replace(faults=FAILOVERS),
    "small-batch-diverges": model(diverges=at(0.1, lambda _, batch: batch <= 4)),
}


def write(name: str, corner: Corner, folder: Path) -> None:
    load = [[f"{second} s", share] for second, share in corner.load]
    tables = [
        ("", {"name": name, "seed": 1} | (corner.top or {})),
        ("[network]", {"pods": 2, "spine": "100 Gb/s"} | (corner.network or {})),
        ("[[background]]", {"load": load, "repeat": "600 s"}),
        *(("[[faults]]", fault) for fault in corner.faults),
    ]
    for index, (each, keys) in enumerate(zip(corner.models, corner.jobs, strict=True)):
        recording = folder / f"{name}-{index}.csv"
        write_recording(recording, each.runs())
        job = {
            "name": "ab"[index],
            "count": 6,
            "workers": (128, 32)[index],
            "start_every": "10 s",
            "gradient": ("3 GB", "1.5 GB")[index],
            "compute": ("400 ms", "200 ms")[index],
            "compute_jitter": 0.05,
            "recording": recording.name,
            "target_loss": round(each.curve(1.0), 4),
            "family": recording.stem,
        }
        tables.append(("[[jobs]]", job | keys))
    write_toml(folder / f"{name}.toml", tables)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    folder = parser.parse_args().folder
    folder.mkdir(parents=True, exist_ok=True)
    for name, corner in CORNERS.items():
        write(name, corner, folder)


if __name__ == "__main__":
    main()
