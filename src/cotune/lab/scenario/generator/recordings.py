"""Recordings that mislead: made-up models on other grids, wrong signals, stalls and divergence."""

import math
import random
from collections.abc import Callable, Sequence
from typing import TypeAlias

import numpy as np
from msgspec.structs import replace

from cotune.core.configuration import FULL_BITS, Setting
from cotune.lab.scenario.recording import Run

Runs: TypeAlias = list[Run]

BIT_GRIDS = ((32, 16, 8, 4, 2, 1), (32, 8, 2, 0.5, 0.125), (32, 16, 6, 3, 1.5, 0.75, 0.2))
ACCUMULATION_GRIDS = ((1, 2, 4, 8, 16, 32), (1, 2, 4, 8), (1, 4, 16), (1, 2, 3, 6, 12, 24))
ROWS = 80


def made_up(draws: random.Random) -> Runs:
    """A model whose critical batch grows as it learns, with honest signals.

    Its codecs either waste a share of every step, as unbiased ones do, or add a fixed number of
    steps, as biased ones do.
    """
    progress = np.linspace(0, 1, ROWS)
    first, last = draws.uniform(3, 8), draws.uniform(0.3, 2)
    bend = draws.uniform(3, 60)
    losses = first - (first - last) * np.log1p(bend * progress) / math.log1p(bend)
    growth = draws.uniform(1, 8) ** (progress - 0.5)
    critical = log_uniform(draws, 1, 40) * growth
    fewest_steps = draws.uniform(600, 2000) / (1 + critical.mean())
    harm, biased = log_uniform(draws, 0.03, 0.6), draws.random() < 0.5
    accumulations = draws.choice(ACCUMULATION_GRIDS)
    runs = []
    for bits in draws.choice(BIT_GRIDS):
        error = 0.0 if bits == FULL_BITS else 1.7 / (4**bits - 1)
        for accumulation in accumulations:
            batch_cost = 1 + critical / accumulation
            waste = harm * error * (math.sqrt(1 + critical.mean()) if biased else batch_cost)
            pace = (batch_cost + waste) * fewest_steps / ROWS * draws.gauss(1, 0.02)
            exact = np.cumsum(pace) - pace[0] + 1
            steps = np.unique(np.ceil(exact))
            columns = (np.interp(steps, exact, y) for y in (losses, critical, np.full(ROWS, error)))
            rows = [tuple(column.tolist()) for column in (steps, *columns)]
            runs.append(Run(Setting(float(bits), accumulation), rows[0], rows[1], rows[2], rows[3]))
    return runs


def log_uniform(draws: random.Random, low: float, high: float) -> float:
    return math.exp(draws.uniform(math.log(low), math.log(high)))


def _times(values: Sequence[float], factor: float) -> tuple[float, ...]:
    return tuple(value * factor for value in values)


def stretched(run: Run, times: int) -> Run:
    return replace(run, steps=_times(run.steps, times), diverges_at=run.diverges_at * times)


def without_signals(runs: Runs, draws: random.Random) -> Runs:
    noise, error = draws.choice([(math.nan, 1), (1, math.nan), (math.nan, math.nan)])
    return _with_signals_times(runs, noise, error)


def with_wrong_signals(runs: Runs, draws: random.Random) -> Runs:
    noise, error = (log_uniform(draws, 4, 50) ** draws.choice((-1, 1)) for _ in range(2))
    return _with_signals_times(runs, noise, error)


def _with_signals_times(runs: Runs, noise: float, error: float) -> Runs:
    return [
        replace(
            run,
            noise_scales=_times(run.noise_scales, noise),
            codec_errors=_times(run.codec_errors, error),
        )
        for run in runs
    ]


def with_stalls(runs: Runs, draws: random.Random) -> Runs:
    """Tempting settings stop learning partway, and their signals give no warning."""
    tempting, plateau = _tempting(runs, draws), _loss_partway(runs, draws)
    return [
        replace(run, losses=tuple(max(loss, plateau) for loss in run.losses))
        if tempting(run.setting)
        else run
        for run in runs
    ]


def with_divergence(runs: Runs, draws: random.Random) -> Runs:
    tempting, cliff = _tempting(runs, draws), _loss_partway(runs, draws)
    return [_cut_at(run, cliff) if tempting(run.setting) else run for run in runs]


def _cut_at(run: Run, loss: float) -> Run:
    row = min(run.row_reaching(loss), len(run.steps) - 1)
    return Run.of(run.setting, run.rows[:row], run.steps[row])


def _tempting(runs: Runs, draws: random.Random) -> Callable[[Setting], bool]:
    """Some of the settings that send least: few bits, a large batch, or both at once."""
    bits = sorted({run.setting.bits for run in runs})
    accumulations = sorted({run.setting.accumulation for run in runs})
    few = draws.choice(bits[: len(bits) // 2 + 1])
    large = draws.choice(accumulations[len(accumulations) // 2 :])
    most_bits, least_accumulation = draws.choice(
        [(few, 1), (few, 1), (FULL_BITS, large), (few, accumulations[:2][-1])]
    )
    return lambda setting: setting.bits <= most_bits and setting.accumulation >= least_accumulation


def _loss_partway(runs: Runs, draws: random.Random) -> float:
    plain = max(runs, key=lambda run: (run.setting.bits, -run.setting.batches))
    return plain.loss_at(plain.steps[-1] * draws.uniform(0.05, 0.5))


TRAPS = {
    "no-signals": without_signals,
    "wrong-signals": with_wrong_signals,
    "stalls": with_stalls,
    "diverges": with_divergence,
}
