"""The same planner, told each job's recording and compute, and the loads and arrivals ahead.

`oracle` is told what each setting costs just ahead, and `informed` only over the whole run, so that
it cannot ride a recording's noise.
"""

import numpy as np

from cotune.core.jobs import FleetSpec
from cotune.lab.rivals.future import Future
from cotune.tuning.arrays import Reals
from cotune.tuning.learning.belief import Belief
from cotune.tuning.learning.trace import Mean
from cotune.tuning.levers import Levers
from cotune.tuning.outlook import Outlook
from cotune.tuning.planning.board import JobEntry
from cotune.tuning.search import SearchPolicy

_LEVELS = 160
_LOAD_AHEAD_S = (1.0, 16.0)
# Recordings are smoothed over a window from this share of the progress so far, to this one.
_WINDOW = (0.97, 1.15)
_LEAST_WINDOW = 4.0


class _Recording:
    """The steps that each offered setting takes to each of many losses."""

    def __init__(self, future: Future, belief: Belief) -> None:
        job, first = belief.spec.name, future.first_loss(belief.spec.name)
        target = belief.spec.target_loss or 0.0
        self.losses = target + (first - target) * np.linspace(1, 0, _LEVELS) ** 2
        levels = self.losses.tolist()
        self.steps = np.array([future.steps_to(job, each, levels) for each in belief.grid.settings])
        # Progress is counted in the steps of a middling setting.
        reaching = self.steps[np.isfinite(self.steps[:, -1])]
        self.progress: Reals = np.median(reaching, axis=0) if len(reaching) else np.zeros(_LEVELS)

    def outlook(self, loss: float, timed: Outlook, whole_run: bool) -> Outlook:
        progress = float(np.interp(-loss, -self.losses, self.progress))
        end = int(np.searchsorted(self.progress, _WINDOW[1] * progress + _LEAST_WINDOW))
        end = min(max(end, 1), _LEVELS - 1)
        start = min(int(np.searchsorted(self.progress, _WINDOW[0] * progress)), end - 1)
        if whole_run:
            start, end = 0, _LEVELS - 1
        fails = np.isinf(self.steps[:, end])
        steps = np.where(fails, 1e3, self.steps[:, end] - np.nan_to_num(self.steps[:, start]))
        made = self.progress[end] - self.progress[start]
        return timed._replace(
            log_rounds=np.log((steps + 0.1) / (made + 0.1)),
            reluctance=0 * timed.reluctance,
            unproven=timed.unproven & False,
            ruled_out=fails * 1.0,
            recipe_work_s=0.0,
            progress_left=max(float(self.progress[-1]) - progress, 1.0),
        )


class OraclePolicy(SearchPolicy):
    def __init__(self, fleet: FleetSpec, future: Future, whole_run: bool) -> None:
        super().__init__(fleet, Levers(learning=False, checks=False))
        self._future, self._whole_run = future, whole_run
        self._recordings: dict[str, _Recording] = {}

    def retire(self, now: float, job: str) -> None:
        super().retire(now, job)
        self._recordings.pop(job, None)

    def _opening(self, now: float, belief: Belief) -> Reals:
        """It makes no promise about harm, so it opens where a usual job would be best off."""
        return self._timed_opening(now, belief)

    def _terms(self, now: float, seat: JobEntry) -> tuple[float, float]:
        """Jobs that come in the same interval are on no board yet."""
        pace, price = super()._terms(now, seat)
        interval_s, own = self._fleet.control_interval, self._beliefs[seat.name].spec.pod_sizes
        arrivals = self._future.arrivals(now - interval_s, now + interval_s)
        crowd = max(sum(len(pods) > 1 and pod in pods for pods in arrivals) for pod in own)
        return pace + max(crowd - 1, 0) * self._pace_alone(now, seat), price

    def _capacity(self, now: float) -> Reals:
        start, end = (now + seconds for seconds in _LOAD_AHEAD_S)
        free = [self._future.free_capacity(link.pod, start, end) for link in self._fleet.links]
        return np.maximum(free, [1e-4 * link.capacity for link in self._fleet.links])

    def _outlook(self, belief: Belief) -> Outlook:
        job = belief.spec.name
        if job not in self._recordings:
            self._recordings[job] = _Recording(self._future, belief)
            timing = belief.memory.timing
            told = {
                float(belief.spec.default.accumulation): Mean(self._future.micro_batch_s(job), 1)
            }
            timing.micro_batch_s = timing.micro_batch_s or told
        if belief.spec.target_loss is None:  # It runs its budget at any setting.
            return super()._outlook(belief)
        return self._recordings[job].outlook(
            self._future.best_loss(job), super()._outlook(belief), self._whole_run
        )
