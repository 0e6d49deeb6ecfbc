"""Jobs that learn together: those that their owner names as one, or that share model and recipe."""

import math
from collections.abc import Iterable

import numpy as np
from msgspec import Struct

from cotune.core.configuration import Setting
from cotune.tuning.arrays import Grid, Reals, knobs
from cotune.tuning.learning.failures import Failure, suspicion
from cotune.tuning.learning.fit import Fit
from cotune.tuning.learning.observations import History
from cotune.tuning.learning.stalls import lowest_falling
from cotune.tuning.learning.timing import Timing
from cotune.tuning.learning.trace import MOST_BLOCKS, Trace

# A fit takes time as the cube of its blocks, so it takes the most telling jobs' and no more.
MOST_FITTED = 6 * MOST_BLOCKS
_KEPT_TRACES, _KEPT_FAILURES = 3, 32


class Heritage(Struct, array_like=True):
    """What a family keeps for its later jobs."""

    # Of jobs that have ended, each with its recipe.
    traces: list[tuple[str, Trace]] = []
    failures: list[Failure] = []
    # The furthest that each knob has been through a whole trial.
    tried: list[float] = []
    # By recipe.
    timings: dict[str, Timing] = {}


class Family:
    def __init__(self, heritage: Heritage | None = None) -> None:
        self.heritage = heritage or Heritage()
        self.histories: dict[str, History] = {}
        self.fit: Fit | None = None
        # These count, so that a job can tell whether it has missed any.
        self.fits = self.alarms = 0
        # Blocks begun since the last fit; infinite when a trial has ended.
        self.news = 0.0
        self._suspicions: dict[tuple[Setting, ...], Reals] = {}

    def join(self, job: str, recipe: str, trace: Trace) -> None:
        self.histories[job] = History(recipe, trace)
        # A job that comes back brings the trace that it left, which must not count twice.
        self.heritage.traces = [
            (name, kept)
            for name, kept in self.heritage.traces
            if (name, kept.batches, kept.progress) != (recipe, trace.batches, trace.progress)
        ]
        if trace.blocks or (self.heritage.traces and not self.fit):
            self.news = math.inf

    def leave(self, job: str) -> None:
        recipe, trace = self.histories.pop(job)
        if trace.blocks:
            kept = [*self.heritage.traces, (recipe, trace)]
            self.heritage.traces = sorted(kept, key=lambda each: _worth(each[1]))[-_KEPT_TRACES:]

    def blame(self, failure: Failure) -> None:
        if failure not in self.heritage.failures:
            self.heritage.failures = [*self.heritage.failures, failure][-_KEPT_FAILURES:]
            self.alarms += 1
            self._suspicions.clear()

    def note_tried(self, setting: Setting) -> None:
        reach = knobs([setting])[0]
        self.heritage.tried = np.maximum(reach, self.heritage.tried or reach).tolist()
        self.news, self.alarms = math.inf, self.alarms + 1

    @property
    def urgency(self) -> float:
        """At 1 or more, a new fit is due."""
        return self.news / max(2, len(self.histories))

    def refit(self) -> int:
        """Returns the blocks that it took."""
        self.news, self.fits = 0.0, self.fits + 1
        self._suspicions.clear()
        chosen, blocks = [], 0
        for history in sorted(self.all_histories(), key=lambda each: -_worth(each.trace)):
            if history.trace.blocks and blocks + len(history.trace.blocks) <= MOST_FITTED:
                chosen.append(history)
                blocks += len(history.trace.blocks)
        if sum(block.loss.count > 0 for each in chosen for block in each.trace.blocks) > 2:
            try:
                self.fit = Fit(chosen, self.fit)
            except np.linalg.LinAlgError:  # Losses that span too many orders of magnitude.
                self.fit = None
        return blocks

    def suspicion_of(self, grid: Grid) -> Reals:
        if not self.heritage.failures:
            return np.zeros(len(grid))
        if grid.settings not in self._suspicions:
            self._suspicions[grid.settings] = suspicion(
                grid, self.heritage.failures, self._healthy()
            )
        return self._suspicions[grid.settings]

    def has_passed(self, setting: Setting, loss: float) -> bool:
        """Whether any job's loss has been seen to fall from below this one, under the setting."""
        return self._healthy().get(setting, math.inf) < loss

    def _healthy(self) -> dict[Setting, float]:
        healthy: dict[Setting, float] = {}
        for history in self.all_histories():
            for setting, loss in lowest_falling(history.trace).items():
                healthy[setting] = min(loss, healthy.get(setting, loss))
        return healthy

    def all_histories(self) -> Iterable[History]:
        return [*self.histories.values(), *(History(*each) for each in self.heritage.traces)]


def _worth(trace: Trace) -> float:
    """A trace tells more the further it goes, and the more settings it has lately been through."""
    recent = {block.setting for block in trace.blocks[-MOST_BLOCKS // 3 :]}
    return math.log1p(trace.progress) + len(recent) / 2
