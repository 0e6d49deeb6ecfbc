"""Spaces moves by when they are saved. Jobs that must restart under another setting take turns."""

from collections.abc import Mapping
from math import inf

from cotune.controller.core.job import Job
from cotune.core.jobs import JobSpec
from cotune.tuning.grants import spine_pods
from cotune.tuning.planning.damping import most_moves

# Planned moves give way for this many intervals after a restart has taken or missed its turn.
_GIVE_WAY = 1.5
# A pass moves no job until so many intervals after the last move was saved. The rest of one is left
# for that move's write.
_PASS_GAP = 0.95


class Turns:
    def __init__(self, jobs: Mapping[str, Job], control_interval: float) -> None:
        self._jobs, self._interval = jobs, control_interval
        # By pod: when moves were saved of late, and when a restart last asked to move.
        self._saved_at: dict[int, list[float]] = {}
        self._asked_at: dict[int, float] = {}
        # A pod for each move that is being written.
        self._unsaved: list[int] = []

    def moved(self, spec: JobSpec) -> None:
        self._unsaved += self._limits(spec)

    def written(self, now: float) -> None:
        for pod in self._unsaved:
            self._saved_at[pod] = [*self._recent(now, pod), now]
        self._unsaved = []

    def take(self, now: float, spec: JobSpec) -> bool:
        """Whether a restart may move its job now. If so, the move is counted."""
        limits = self._limits(spec)
        self._asked_at |= dict.fromkeys(limits, now)
        if has_turn := all(self._count(now, pod) < most for pod, most in limits.items()):
            self.moved(spec)
        return has_turn

    def are_taken(self, now: float, spec: JobSpec) -> bool:
        """By restarts, or by the last pass."""
        asked = (self._asked_at.get(pod, -inf) for pod in spine_pods(spec))
        is_wanted = any(now - at < _GIVE_WAY * self._interval for at in asked)
        return is_wanted or self.were_used(now, spec)

    def were_used(self, now: float, spec: JobSpec) -> bool:
        """After a stall, the last pass's moves may have just been saved."""
        return any(self._count(now, pod, _PASS_GAP) for pod in spine_pods(spec))

    def _limits(self, spec: JobSpec) -> dict[int, float]:
        """The most moves in an interval, on those of its links that have a limit."""
        running = [spine_pods(job.admitted) for job in self._jobs.values() if job.admitted]
        most = {pod: most_moves(sum(pod in each for each in running)) for pod in spine_pods(spec)}
        return {pod: limit for pod, limit in most.items() if limit < inf}

    def _count(self, now: float, pod: int, intervals: float = 1.0) -> int:
        return len(self._recent(now, pod, intervals)) + self._unsaved.count(pod)

    def _recent(self, now: float, pod: int, intervals: float = 1.0) -> list[float]:
        return [at for at in self._saved_at.get(pod, ()) if now - at < intervals * self._interval]
