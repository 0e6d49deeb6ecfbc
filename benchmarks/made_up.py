"""Made-up models for `suite.py`, with curves, harms and signals that the corpus lacks."""

import math
import random
from collections.abc import Callable
from itertools import product

import numpy as np

from cotune.core.configuration import Setting
from cotune.lab.scenario.generator import Model
from cotune.lab.scenario.generator.recordings import log_uniform
from cotune.lab.scenario.recording import Row, Run
from cotune.tuning.limits import STREAMED_BITS

# The target lies at a progress of 1. Every function of progress is an array over this one.
PROGRESS = 1.2 * np.linspace(0, 1, 400) ** 2
ROWS = 45
LADDERS = (
    (32, 16, 8, 4, 2, 1, 0.5, 0.25, 0.125, 0.0625),
    (32, 4, 1, 0.25, 0.03125),
    (16, 10, 5, 2.5, 1.25, 0.4),
    (32, 8, 3, 0.8, 0.1),
    (32, 16, 8, 2, 1),
)
ACCUMULATIONS = ((1, 2, 4, 8, 16), (1, 2, 4), (1, 3, 9, 27), (2, 4, 8, 16, 32), (1, 2, 5, 10, 20))
STREAMED = ((), *[STREAMED_BITS] * 3, (1, 0.4, 0.1), (2, 0.5, 0.25))


def sigmoid(values):
    return (1 + np.tanh(values / 2)) / 2


def curve(draws: random.Random):
    """Falls from 1 at the start to 0 at the target."""
    x, kind = PROGRESS, draws.choice(("power", "power", "two-speed", "stairs", "late", "line"))
    if kind == "power":
        shape = (1 + log_uniform(draws, 10, 400) * x) ** -draws.uniform(0.15, 0.8)
    elif kind == "two-speed":
        quick, slow = log_uniform(draws, 15, 80), draws.uniform(0.7, 2.5)
        shape = draws.uniform(0.5, 4) * np.exp(-quick * x) + np.exp(-slow * x)
    elif kind == "stairs":
        drops = [draws.uniform(0.15, 0.95) for _ in range(draws.randint(1, 3))]
        shape = 2 * np.exp(-25 * x) - 0.25 * x
        shape += sum(draws.uniform(0.4, 1) * sigmoid((at - x) / 0.035) for at in drops)
    elif kind == "late":
        shape = sigmoid((draws.uniform(0.15, 0.4) - x) / 0.05) - 0.35 * x
    else:
        shape = -x + 0.2 * x**2
    if draws.random() < 0.15:
        spike = np.exp(-(((x - draws.uniform(0.3, 0.7)) / 0.02) ** 2))
        shape = shape + 0.08 * np.ptp(shape) * spike
    at_target = np.interp(1, x, shape)
    return (shape - at_target) / (shape[0] - at_target)


def batching(draws: random.Random):
    """The critical batch, and the progress of one update at each accumulation."""
    critical = log_uniform(draws, 0.4, 60) * log_uniform(draws, 0.7, 12) ** (PROGRESS - 0.5)
    sharpness = draws.choice((0.6, 1, 1, 3))
    return critical, lambda batch: (batch**-sharpness + critical**-sharpness) ** (-1 / sharpness)


def when(draws: random.Random):
    """The part of a run in which some harm is at work."""
    late = sigmoid((PROGRESS - draws.uniform(0.25, 0.65)) / 0.04)
    return draws.choice((np.ones_like(late), np.ones_like(late), late, late, 1 - late))


def harm(draws: random.Random, ladder) -> Callable[[Setting], np.ndarray]:
    """How many times slower than exact steps of the same batch a setting is."""
    lossy = [bits for bits in ladder if bits < 4]
    onset = draws.choice([0, *lossy, *lossy, *[bits for bits in ladder[1:] if bits >= 4][-1:]])
    first, steepness = log_uniform(draws, 1.2, 3), draws.choice((0, 0.1, 0.25))
    alone, with_batch = draws.random() < 0.12, draws.choice((-0.3, 0, 0, 0.2))
    usual, rung_part, streamed_part = draws.uniform(0, 0.03), when(draws), when(draws)
    # At one bit, and about as one over the bits. A few suffer far more than any real model.
    drift, bend = log_uniform(draws, 0.002, 0.08), draws.uniform(0.7, 1.2)

    def slowdown(setting: Setting):
        if setting.streams:
            return 1 + min(drift / setting.bits**bend, 2) * streamed_part
        rung = 0.0
        if setting.bits == onset or (setting.bits < onset and not alone):
            rung = (
                first * (onset / setting.bits) ** steepness - 1
            ) * setting.accumulation**with_batch
        mild = 1 + usual * max(0, math.log2(4 / setting.bits))
        return mild * (1 + min(rung, 2) * rung_part)

    return slowdown


def trap(draws: random.Random, grid: list[Setting]) -> Callable[[Setting], bool]:
    """Settings at least as bold as one of them, in one knob or two. Never the owner's."""
    own = max(grid, key=lambda each: (not each.streams, each.bits, -each.accumulation))
    edge = draws.choice(
        [each for each in grid if each.bits < 4 and each.accumulation > own.accumulation]
    )

    def coarser(each: Setting) -> bool:
        return each.streams == edge.streams and each.bits <= edge.bits

    tests = [
        coarser,
        coarser,
        lambda each: each.accumulation >= edge.accumulation,
        lambda each: coarser(each) and each.accumulation < edge.accumulation,
    ]
    return draws.choice(tests)


def reporting(draws: random.Random):
    """What workers would report of the critical batch and of a rung. NaN is nothing."""
    kind = draws.choice(["all"] * 5 + ["loss only"] * 2 + ["wrong"])
    noise_off, error_off = log_uniform(draws, 0.5, 2), log_uniform(draws, 0.5, 2)
    if kind == "wrong":
        noise_off, error_off = (log_uniform(draws, 5, 30) ** draws.choice((-1, 1)) for _ in "ab")
    if kind == "loss only":
        noise_off = error_off = math.nan

    def report(setting: Setting, critical):
        error = error_off * min(0.97, 0.9 * 3.2**-setting.bits) * (setting.bits < 32)
        return noise_off * critical, error

    return report


def settings(draws: random.Random) -> list[Setting]:
    ladder, batches = draws.choice(LADDERS), draws.choice(ACCUMULATIONS)
    summed = [Setting(float(bits), batch) for bits, batch in product(ladder, batches)]
    streamed = product(draws.choice(STREAMED), batches)
    return summed + [Setting(float(bits), batch, landing="split") for bits, batch in streamed]


def model(draws: random.Random) -> Model:
    grid, shape, (critical, gain) = settings(draws), curve(draws), batching(draws)
    slowdown_of = harm(draws, list(dict.fromkeys(each.gradient_bits for each in grid)))
    report = reporting(draws)
    fall = log_uniform(draws, 0.02, 20)
    target = fall * draws.choice((0.1, 0.4, 1, 3, -0.5))
    widths = np.diff(PROGRESS, prepend=0)
    scale = (
        log_uniform(draws, 200, 2500) / (widths / gain(grid[0].accumulation))[PROGRESS <= 1].sum()
    )
    levels_off, diverges = (
        trap(draws, grid) if draws.random() < chance else lambda _: False for chance in (0.3, 0.2)
    )
    ceiling, cliff, warning = (
        draws.uniform(0.4, 0.97),
        draws.uniform(0.05, 0.9),
        draws.random() < 0.5,
    )
    runs = []
    for setting in grid:
        slowdown = slowdown_of(setting)
        luck = np.exp(
            np.interp(PROGRESS, (0, 0.4, 0.8, 1.2), [draws.gauss(0, 0.02) for _ in "abcd"])
        )
        steps = np.cumsum(scale * widths * slowdown * luck / gain(setting.accumulation))
        reached = PROGRESS
        if levels_off(setting):
            # It nears its ceiling ever more slowly, and is recorded for three times as long.
            steps = 3 * steps
            reached = (np.maximum(3 * PROGRESS, 1e-9) ** -5 + ceiling**-5) ** -0.2
        losses, last = np.interp(reached, PROGRESS, shape), steps[-1]
        if diverges(setting):
            last = np.interp(cliff, PROGRESS, steps)
            losses = losses + warning * 0.3 * sigmoid((PROGRESS - cliff) / 0.01)
        listed = np.unique(np.round(last * np.linspace(0, 1, ROWS) ** 1.4))
        columns = target + fall * losses, *report(setting, critical)
        cells = (np.interp(listed, steps, np.broadcast_to(each, steps.shape)) for each in columns)
        rows = [Row(*row) for row in np.column_stack([listed, *cells]).tolist()]
        runs.append(Run.of(setting, rows, listed[-1] + 1 if diverges(setting) else math.inf))
    return Model("made-up", runs, target, fall * log_uniform(draws, 0.004, 0.12))
