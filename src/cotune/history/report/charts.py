"""Turns a report's content into shapes, in a box that is WIDTH by HEIGHT with y running down."""

import itertools
import math
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cotune.core.configuration import Setting
from cotune.history.report.content import Content, JobContent, LinkPoint, StepPoint

WIDTH, HEIGHT = 1000, 100
LINK_POINTS, LOSS_POINTS = 500, 80
MAX_TICKS = 10
TICK_STEPS = (1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21600, 43200, 86400)
# A loss curve's first plunge would flatten the rest, so the top of its chart cuts off this share.
LOSSES_CUT_OFF = 0.03
# The hue of the lightest shade and of the darkest, in degrees.
BITS_HUES, BATCH_HUES, LOCAL_HUES = (175, 275), (100, 30), (350, 310)


class Stay(NamedTuple):
    """A stretch that a job spent in one setting."""

    began: float
    ended: float
    setting: Setting


class LossChart(NamedTuple):
    path: str
    target_y: float | None
    highest: float
    lowest: float


class Charts:
    def __init__(self, content: Content) -> None:
        self._duration = max(content.duration, 1.0)
        settings = {step.setting for job in content.jobs for step in job.steps}
        # Darker always means fewer bytes.
        self.bits_colours = _ramp(BITS_HUES, sorted({each.bits for each in settings}, reverse=True))
        self.batch_colours = _ramp(BATCH_HUES, sorted({each.accumulation for each in settings}))
        local_steps = sorted({each.local_steps for each in settings})
        self.local_colours = _ramp(LOCAL_HUES, local_steps) if max([1, *local_steps]) > 1 else {}

    def x(self, at: float) -> float:
        return round(min(max(at / self._duration, 0.0), 1.0) * WIDTH, 1)

    def width(self, began: float, ended: float | None) -> float:
        return round((WIDTH if ended is None else self.x(ended)) - self.x(began), 1)

    def ticks(self) -> range:
        least = self._duration / MAX_TICKS
        days = TICK_STEPS[-1] * math.ceil(least / TICK_STEPS[-1])
        step = next((step for step in TICK_STEPS if step >= least), days)
        return range(0, math.ceil(self._duration - step / 3), step)

    def link_areas(self, points: Sequence[LinkPoint]) -> tuple[str, str]:
        """The outlines of other tenants' share, and of theirs and the fleet's together."""
        if not points:
            return "", ""
        times, tenants, fleet = _thinned(np.array(points), LINK_POINTS).T
        xs = [self.x(at) for at in times]
        lower, upper = (
            f"M{xs[0]},{HEIGHT}L{_coordinates(xs, HEIGHT * (1 - np.minimum(shares, 1)))}V{HEIGHT}Z"
            for shares in (tenants, tenants + fleet)
        )
        return lower, upper

    def stays(self, steps: Iterable[StepPoint]) -> Iterator[Stay]:
        """Those wide enough to see. A wait between steps, as in a restart, leaves a gap."""
        stay: Stay | None = None
        for at, seconds, setting, _ in steps:
            began = at - seconds
            if stay and self.width(stay.ended, began) < 1:
                if setting == stay.setting or self.width(stay.began, stay.ended) < 0.5:
                    stay = Stay(stay.began, at, setting)
                    continue
                began = stay.ended
            if stay:
                yield stay
            stay = Stay(began, at, setting)
        if stay:
            yield stay

    @staticmethod
    def loss_chart(job: JobContent) -> LossChart | None:
        """Across the job's own life. The line breaks where the loss was not finite."""
        known = np.array([(step.at, step.loss) for step in job.steps if step.loss is not None])
        if not len(known) or not np.isfinite(known[:, 1]).any():
            return None
        times, losses = _thinned(known, LOSS_POINTS).T
        finite = known[np.isfinite(known[:, 1]), 1]
        shown = losses[np.isfinite(losses)] if np.isfinite(losses).any() else finite
        targets = [] if job.target_loss is None else [job.target_loss]
        lowest = float(min([shown.min(), *targets]))
        highest = float(max([np.quantile(shown, 1 - LOSSES_CUT_OFF), *targets]))

        def y(loss: float) -> float:
            return round(HEIGHT * (highest - loss) / (highest - lowest or 1), 1)

        xs = (times - job.began) / max(job.ended - job.began, 1e-9) * WIDTH
        pieces = itertools.groupby(zip(xs, losses, strict=True), lambda p: math.isfinite(p[1]))
        path = "".join(
            "M" + " ".join(f"{x:.0f},{y(loss):g}" for x, loss in piece)
            for is_finite, piece in pieces
            if is_finite
        )
        return LossChart(path, y(targets[0]) if targets else None, highest, lowest)


def _thinned(rows: NDArray[np.float64], most: int) -> NDArray[np.float64]:
    """At most that many rows, each the mean of some neighbours."""
    return np.array([part.mean(axis=0) for part in np.array_split(rows, min(most, len(rows)))])


def _coordinates(xs: Iterable[float], ys: Iterable[float]) -> str:
    return " ".join(f"{x:g},{y:.1f}" for x, y in zip(xs, ys, strict=True))


def _ramp(hues: tuple[float, float], values: Sequence[float]) -> dict[float, str]:
    """Shades from light to dark, evenly spaced to the eye."""
    colours = {}
    for index, value in enumerate(values):
        depth = index / (len(values) - 1) if len(values) > 1 else 0.5
        hue = hues[0] + depth * (hues[1] - hues[0])
        colours[value] = f"oklch({0.91 - 0.52 * depth:.2f} {0.08 + 0.07 * depth:.2f} {hue:.0f})"
    return colours
