"""Forgets the jobs that ended longest ago, so that ledger, memory and store stay bounded."""

from collections.abc import Container, Iterable
from math import inf

from cotune.control.job import Job
from cotune.control.work import Collect

KEPT_ENDED_JOBS = 200
# With the store out of order for longer than this many jobs take to end, their objects stay.
_MAX_UNCOLLECTED = 200
_RETRY_S = 30.0


class Retention:
    def __init__(self, uncollected: Iterable[str]) -> None:
        # Forgotten jobs that may still have objects in the store. No job may take such a name, as
        # its checkpoints would be deleted with the old ones.
        self.uncollected = list(uncollected)
        self._retry_at = -inf

    def expire(self, jobs: dict[str, Job], busy: Container[Job]) -> list[str]:
        """Remove the oldest ended jobs from `jobs`, and name them."""
        ended = [job for job in jobs.values() if (job.number or job.cancelled) and not job.live]
        ended.sort(key=lambda job: job.latest.serial)
        names = [
            job.name
            for job in ended[:-KEPT_ENDED_JOBS]
            if job.saved is job.latest and not (job.request or job.behind or job in busy)
        ]
        for name in names:
            del jobs[name]
        self.uncollected = (self.uncollected + names)[-_MAX_UNCOLLECTED:]
        return names

    def retries(self, now: float) -> list[Collect]:
        """Call only while all that has been expired is saved."""
        if now < self._retry_at:
            return []
        self._retry_at = now + _RETRY_S
        return [Collect(name, ()) for name in self.uncollected]
