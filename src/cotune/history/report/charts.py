"""Turns a report's content into shapes, in a box that is WIDTH by HEIGHT with y running down."""

import itertools
import math
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from cotune.core.accounts import is_overdue
from cotune.core.configuration import Setting
from cotune.history.report.content import Content, JobContent, LinkPoint, StepPoint
from cotune.history.report.formats import clock, time_of_day
from cotune.history.report.knobs import colours

WIDTH, HEIGHT = 1000, 100
LINK_POINTS, LOSS_POINTS = 500, 80
MAX_TICKS = 10
LAST_LOSSES = 10
# The width of a loss that has no neighbour to be joined to.
_DOT = 8
TICK_STEPS = (1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 21600, 43200, 86400)
# A loss curve's first plunge would flatten the rest, so the top of its chart cuts off this share.
LOSSES_CUT_OFF = 0.03
# A link is unmeasured where a sample begins later than this many samples after the last ended.
GAP_SAMPLES = 1.5
# Streamed bits are drawn anew once their mean over a few steps is this many doublings away.
BITS_GAIN, BITS_APART = 0.25, 0.75


class Stay(NamedTuple):
    """A stretch that a job spent in one setting."""

    began: float
    ended: float
    setting: Setting


class LinkAreas(NamedTuple):
    """Outlines: of the time that was measured; of other tenants' share; and with the fleet's."""

    measured: str
    tenants: str
    both: str


class LossChart(NamedTuple):
    path: str
    target_y: float | None
    highest: float
    lowest: float
    last: float | None


class Charts:
    def __init__(self, content: Content) -> None:
        self._began, self._duration = content.began, max(content.ended - content.began, 1.0)
        # A live page has no start, and a failover must not move its times.
        self._zero = 0.0 if content.live else content.began
        self._clock = time_of_day if content.live else clock
        self.colours = colours(it.setting for job in content.jobs for it in _as_sent(job.steps))

    def clock(self, at: float) -> str:
        return self._clock(at - self._zero)

    def x(self, at: float) -> float:
        return round(min(max((at - self._began) / self._duration, 0.0), 1.0) * WIDTH, 1)

    def width(self, began: float, ended: float | None) -> float:
        return round((WIDTH if ended is None else self.x(ended)) - self.x(began), 1)

    def ticks(self) -> list[float]:
        least, began = self._duration / MAX_TICKS, self._began - self._zero
        days = TICK_STEPS[-1] * math.ceil(least / TICK_STEPS[-1])
        step = next((step for step in TICK_STEPS if step >= least), days)
        first, end = math.ceil(began / step) * step, math.ceil(began + self._duration * 0.9)
        return [self._zero + each for each in range(first, end, step)]

    def bands(self, setting: Setting) -> list[str]:
        return [shades[knob.read(setting)] for knob, shades in self.colours.items()]

    def link_areas(self, points: Sequence[LinkPoint]) -> LinkAreas:
        if not points:
            return LinkAreas("", "", "")
        rows, areas = np.array(points), ["", "", ""]
        gaps = np.diff(rows[:, 0]) > rows[1:, 1] * (1 + GAP_SAMPLES)
        for part in np.split(rows, np.flatnonzero(gaps) + 1):
            most = math.ceil(LINK_POINTS * len(part) / len(rows))
            times, _, tenants, fleet = _thinned(part, most).T
            left, right = self.x(part[0, 0] - part[0, 1]), self.x(part[-1, 0])
            areas[0] += f"M{left},0H{right}V{HEIGHT}H{left}Z"
            for index, shares in enumerate((tenants, tenants + fleet), 1):
                ys = HEIGHT * (1 - np.clip(shares, 0, 1))
                line = _coordinates([left, *map(self.x, times), right], [ys[0], *ys, ys[-1]])
                areas[index] += f"M{left},{HEIGHT}L{line}V{HEIGHT}Z"
        return LinkAreas(*areas)

    def stays(self, steps: Iterable[StepPoint]) -> Iterator[Stay]:
        """Those wide enough to see. A wait between steps, as in a restart, leaves a gap."""
        stay: Stay | None = None
        for at, seconds, setting, *_ in _as_sent(steps):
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
        """Across the job's own life. The line breaks at a standstill, and at a NaN."""
        life_s = max(job.ended - job.began, 1e-9)
        stretches = list(_stretches([it for it in job.steps if it.loss is not None], life_s))
        known = np.concatenate(stretches)[:, 1] if stretches else np.empty(0)
        if not len(finite := known[np.isfinite(known)]):
            return None
        lines = [_thinned(it, math.ceil(LOSS_POINTS * len(it) / len(known))) for it in stretches]
        losses = np.concatenate(lines)[:, 1]
        shown = losses[np.isfinite(losses)] if np.isfinite(losses).any() else finite
        targets = [] if job.target_loss is None or job.target_is_held_out else [job.target_loss]
        lowest = float(min([shown.min(), *targets]))
        highest = float(max([np.quantile(shown, 1 - LOSSES_CUT_OFF), *targets]))

        def y(loss: float) -> float:
            return round(HEIGHT * (highest - loss) / (highest - lowest or 1), 1)

        def drawn(points: Iterable[NDArray[np.float64]]) -> str:
            xys = [((at - job.began) / life_s * WIDTH, y(loss)) for at, loss in points]
            dash = f"H{xys[0][0] - _DOT:.0f}" * (len(xys) == 1)
            return "M" + " ".join(f"{x:.0f},{height:g}" for x, height in xys) + dash

        path = "".join(
            drawn(piece)
            for line in lines
            for is_finite, piece in itertools.groupby(line, lambda it: math.isfinite(it[1]))
            if is_finite
        )
        recent = [step.loss for step in job.steps[-LAST_LOSSES:] if step.loss is not None]
        last = sum(recent) / len(recent) if recent else None
        return LossChart(path, y(targets[0]) if targets else None, highest, lowest, last)


def _stretches(steps: Sequence[StepPoint], life_s: float) -> Iterator[NDArray[np.float64]]:
    """The times and losses between the standstills that are long enough to see."""
    ends, seconds = np.array([(it.at, it.seconds) for it in steps]).reshape(-1, 2).T
    waits = np.diff(ends) - seconds[1:]
    seen = np.flatnonzero(waits > life_s / LOSS_POINTS).tolist()
    cuts = [index + 1 for index in seen if is_overdue(waits[index], seconds[index])]
    rows = np.array([(it.at, it.loss) for it in steps])
    return filter(len, np.split(rows, cuts))


def _as_sent(steps: Iterable[StepPoint]) -> Iterator[StepPoint]:
    """A streamed setting's bits follow the link, so they are halved to about what was sent."""
    for setting, stay in itertools.groupby(steps, lambda step: step.setting):
        shown, doublings, mean = setting, 0, 0.0
        for step in stay:
            if setting.kind.sends_weights and step.sent_bits:
                mean += BITS_GAIN * (math.log2(step.sent_bits / setting.step_bits) - mean)
            if abs(mean - doublings) > BITS_APART:
                doublings = round(mean)
                shown = replace(setting, bits=setting.bits * 2.0**doublings)
            yield step._replace(setting=shown) if doublings else step


def _thinned(rows: NDArray[np.float64], most: int) -> NDArray[np.float64]:
    """At most that many rows, each the mean of some neighbours."""
    return np.array([part.mean(axis=0) for part in np.array_split(rows, min(most, len(rows)))])


def _coordinates(xs: Iterable[float], ys: Iterable[float]) -> str:
    return " ".join(f"{x:g},{y:.1f}" for x, y in zip(xs, ys, strict=True))
