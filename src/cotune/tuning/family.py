"""Jobs that learn together. A job without a family is a family of one."""

import math
from collections.abc import Collection

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from cotune.core.configuration import Setting
from cotune.core.jobs import JobSpec
from cotune.tuning.arrays import Reals
from cotune.tuning.failures import Failure, suspicion
from cotune.tuning.learner import MAX_ROWS, Learner, most_telling
from cotune.tuning.trace import Trace

_MAX_FAILURES = 24
# A refit is due when the members have, on average, advanced this far in phase.
_REFIT_PHASE = 0.12


class Heritage(Struct, array_like=True):
    """What a family keeps of jobs that have ended."""

    traces: list[Trace] = []
    failures: list[Failure] = []


class Family:
    def __init__(self, heritage: Heritage | None = None) -> None:
        self.heritage = heritage or Heritage()
        self.traces: dict[str, Trace] = {}
        self.failures = list(self.heritage.failures)
        self.target: float | None = None
        self._settings = {block.setting for t in self.heritage.traces for block in t.blocks}
        self._settings |= {failure.setting for failure in self.failures}
        self._own_codecs = False
        self._learner: Learner | None = None
        self._suspicion: Reals = np.zeros(0)
        # Which settings some member has trained under for a while.
        self.tried: set[Setting] = set()
        # Phase that members have advanced since the last fit; infinite if a refit cannot wait.
        self.news = 0.0
        # Members look again when these rise: in good time after a fit, at once after an alarm.
        self.fits = self.alarms = 0
        # True from when history is loaded until it has been fitted.
        self.is_unfitted = bool(self.heritage.traces)

    @property
    def learner(self) -> Learner:
        if self._learner is None:
            self._learner = Learner(self._settings, self._own_codecs)
            self._suspicion = suspicion(self._learner.grid, self.failures, self._all_traces())
        return self._learner

    @property
    def urgency(self) -> float:
        """At 1 or more, a refit is due."""
        if self.is_unfitted:
            return math.inf
        return self.news / (_REFIT_PHASE * math.pow(len(self.traces) or 1, 0.75))

    def suspicion_of(self, settings: Collection[Setting]) -> Reals:
        """The chance that each would fail."""
        if not self.failures:
            return np.zeros(len(settings))
        indices = self.learner.grid.indices(settings)
        return self._suspicion[indices]

    def join(self, spec: JobSpec, trace: Trace) -> None:
        self.traces[spec.name] = trace
        self._own_codecs = spec.own_codecs
        if self.target is None:
            self.target = spec.target_loss
        settings = {*spec.offered, *(block.setting for block in trace.blocks)}
        if not settings <= self._settings:
            self._settings |= settings
            self._learner = None
            self.is_unfitted = self.is_unfitted or self.fits > 0
        self.is_unfitted = self.is_unfitted or bool(trace.blocks)

    def leave(self, job: str) -> None:
        traces = [*self.heritage.traces, self.traces.pop(job)]
        self.heritage = Heritage(most_telling(traces, MAX_ROWS * 2 // 3), list(self.failures))

    def blame(self, failure: Failure) -> None:
        """Keep one failure of each kind for each setting, with the least doubt of any witness."""
        others = []
        for other in self.failures:
            if (other.setting, other.kind) != (failure.setting, failure.kind):
                others.append(other)
            elif other.job != failure.job:
                failure = replace(failure, doubt=min(failure.doubt, other.doubt))
        self.failures = [*others, failure][-_MAX_FAILURES:]
        if failure.setting not in self._settings:
            self._settings.add(failure.setting)
            self._learner = None
        self._suspicion = suspicion(self.learner.grid, self.failures, self._all_traces())
        self.alarms += 1

    def refit(self, learning: bool) -> int:
        """Returns the number of blocks that it took in. Without `learning`, the prior stands."""
        traces, learner = self._all_traces(), self.learner
        if learning:
            learner.fit(traces, self.target)
        if self.failures:
            self._suspicion = suspicion(learner.grid, self.failures, traces)
        self.tried = {block.setting for trace in traces for block in trace.blocks[:-2]}
        self.fits += 1
        self.alarms += self.is_unfitted
        self.news, self.is_unfitted = 0.0, False
        return min(MAX_ROWS, sum(len(trace.blocks) for trace in traces))

    def _all_traces(self) -> list[Trace]:
        return [*self.heritage.traces, *self.traces.values()]
