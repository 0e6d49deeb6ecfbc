"""What no policy may overrule in a grant: the links' caps, and their monitors."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from math import inf, isfinite

from msgspec.structs import replace

from cotune.controller.core.job import Job
from cotune.core.configuration import Grant
from cotune.core.jobs import FleetSpec, JobSpec
from cotune.core.measurements import LinkSample

# A monitor that has been silent for this many control intervals is stale.
STALE_INTERVALS = 3
# No ceiling is below this share of its link, so that every round ends.
LOWEST_CEILING = 1e-4
# A job starts as soon as this part of its equal share of a cap is free, and grows from there.
_STARTING_ROOM = 0.25
# Sums of ceilings carry rounding errors.
_ROUNDING = 1e-9


@dataclass
class _Use:
    """The jobs that use a capped link or wait to, as they were last counted."""

    granted: dict[Job, float] = field(default_factory=dict)
    total: float = 0.0
    waiting: set[Job] = field(default_factory=set)

    def count(self, job: Job, pod: int) -> None:
        self.total -= self.granted.pop(job, 0.0)
        self.waiting.discard(job)
        if is_on(pod, job):
            self.granted[job] = granted = job.granted
            self.total += granted
            if job.request:
                self.waiting.add(job)


class Links:
    """Bounds on grants. A ceiling counts against a cap from when its write begins until a round
    has committed under a lower one, so at no moment do the ceilings in force exceed the cap."""

    def __init__(self, fleet: FleetSpec) -> None:
        self.specs = {link.pod: link for link in fleet.links}
        self.caps = {link.pod: link.fleet_cap for link in fleet.links if link.fleet_cap is not None}
        self.sampled_at = {link.pod: -inf for link in fleet.links if link.monitored}
        self.samples: dict[int, LinkSample] = {}
        self.stale_after_s = STALE_INTERVALS * fleet.control_interval
        self.recount(())

    def recount(self, jobs: Iterable[Job]) -> None:
        self._use = {pod: _Use() for pod in self.caps}
        for job in jobs if self.caps else ():
            self.count(job)

    def count(self, job: Job) -> None:
        """Call whenever a job may have come to hold more. What it gives up can wait a recount."""
        for pod, use in self._use.items():
            use.count(job, pod)

    def capacity(self, spec: JobSpec) -> float:
        known = [self.specs[pod].capacity for pod in spec.pod_sizes if pod in self.specs]
        return min(known, default=inf)

    def is_stale(self, now: float, pod: int) -> bool:
        return now - self.sampled_at.get(pod, now) > self.stale_after_s

    def bounded(self, now: float, grant: Grant, job: Job, spec: JobSpec) -> Grant:
        """As much of a grant as the monitors and caps allow."""
        # A silent launch cannot hear of a lower ceiling.
        least = max(LOWEST_CEILING * self.capacity(spec), job.silent_launch.ceiling)
        if isfinite(least) and not grant.ceiling >= least:
            grant = replace(grant, ceiling=least)
        held = job.newest.grant.ceiling if job.newest else 0.0
        if held and any(self.is_stale(now, pod) for pod in spec.pod_sizes):
            grant = grant.lowered(held)
        room, kept = self.room(job, spec), max(min(held, job.granted), job.silent_launch.ceiling)
        return grant.lowered(room if room > kept * (1 + _ROUNDING) else kept)

    def room(self, job: Job, spec: JobSpec) -> float:
        """The highest ceiling that the caps leave for a job."""
        room = inf
        for pod in self.caps.keys() & spec.pod_sizes.keys():
            use = self._use[pod]
            free = self.caps[pod] - (use.total - use.granted.get(job, 0.0))
            # What is freed for a job that waits to start must not be taken by another.
            if not job.request and use.waiting:
                free = min(free, self._share(pod))
            room = min(room, free)
        return room

    def may_be_using_grant(self, job: Job) -> bool:
        """Whether a second copy, started now, could pass the job's grant together with the first.

        No two can pass a ceiling as high as the link.
        """
        spec = job.latest.spec
        may_run = job.holds_share and job.ended_generation < job.generation
        return bool(spec and may_run and job.granted < self.capacity(spec))

    def lets_run(self, pending: Grant, job: Job, spec: JobSpec) -> bool:
        """Others may have taken the room that it names, or a silent launch never heard of it."""
        has_room = job.holds_share or pending.ceiling <= self.room(job, spec)
        return has_room and pending.ceiling >= job.silent_launch.ceiling

    def lets_start(self, grant: Grant, job: Job, spec: JobSpec) -> bool:
        """Whether a generation may begin under this grant, which `bounded` may have lowered."""
        before = job.latest.spec
        if job.holds_share and before and before.pod_sizes.keys() >= spec.pod_sizes.keys():
            return True
        if max(grant.ceiling, job.granted) > self.room(job, spec) * (1 + _ROUNDING):
            return False
        is_pending = job.pending and job.pending.grant == grant  # So it can be no higher.
        asked = job.opening.grant.ceiling if job.opening and not is_pending else grant.ceiling
        shares = [self._share(pod) for pod in self.caps.keys() & spec.pod_sizes.keys()]
        return not shares or grant.ceiling >= _STARTING_ROOM * min(asked, *shares)

    def cuts(self) -> dict[Job, float]:
        """Lower ceilings that would let waiting jobs start, or fit a cap that has been lowered."""
        cuts: dict[Job, float] = {}
        for pod, cap in self.caps.items():
            use = self._use[pod]
            if use.total > cap * (1 + _ROUNDING) or any(job.opening for job in use.waiting):
                share = self._share(pod)
                for job in use.granted:
                    if job.changeable and job.granted > share * (1 + _ROUNDING):
                        cuts[job] = min(share, cuts.get(job, inf))
        return cuts

    def _share(self, pod: int) -> float:
        return self.caps[pod] / max(1, len(self._use[pod].granted))


def is_on(pod: int, job: Job) -> bool:
    """Whether the job uses a pod's link, or waits to."""
    spec, request = job.latest.spec, job.request
    uses = (job.holds_share or job.silent_launch.ceiling) and spec and pod in spec.pod_sizes
    return bool(uses or (request and pod in request.spec.pod_sizes))
