"""Jobs that must restart under another setting take turns, as planned moves do."""

from collections.abc import Mapping
from math import inf

from cotune.controller.core.job import Job
from cotune.core.jobs import JobSpec
from cotune.tuning.grants import spine_pods
from cotune.tuning.planning.damping import most_moves

# Planned moves give way for this many intervals after a restart has taken or missed its turn.
_GIVE_WAY = 1.5


class Turns:
    def __init__(self, jobs: Mapping[str, Job], control_interval: float) -> None:
        self._jobs, self._interval = jobs, control_interval
        # By pod: when jobs have moved of late, and when a restart last asked to.
        self._moves: dict[int, list[float]] = {}
        self._asked_at: dict[int, float] = {}

    def moved(self, now: float, spec: JobSpec) -> None:
        for pod in spine_pods(spec):
            self._moves[pod] = [*self._recent(now, pod), now]

    def take(self, now: float, spec: JobSpec) -> bool:
        """Whether a restart may move its job now. If so, the move is counted."""
        running = [job.admitted for job in self._jobs.values() if job.admitted]
        has_turn = True
        for pod in spine_pods(spec):
            most = most_moves(sum(pod in spine_pods(each) for each in running))
            if most < inf:
                self._asked_at[pod] = now
                has_turn &= len(self._recent(now, pod)) < most
        if has_turn:
            self.moved(now, spec)
        return has_turn

    def are_taken(self, now: float, spec: JobSpec) -> bool:
        """Whether restarts have the turns on any of a job's links."""
        asked = (self._asked_at.get(pod, -inf) for pod in spine_pods(spec))
        return now - max(asked, default=-inf) < _GIVE_WAY * self._interval

    def _recent(self, now: float, pod: int) -> list[float]:
        return [at for at in self._moves.get(pod, ()) if now - at < self._interval]
