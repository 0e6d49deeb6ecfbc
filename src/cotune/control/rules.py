"""What no policy may overrule: owners' limits and modes, pins, freezes, and the links' caps."""

from collections.abc import Collection, Iterable
from math import inf, isfinite

from msgspec.structs import replace

from cotune.control.job import Job
from cotune.core.configuration import Grant, Reason, Setting
from cotune.core.jobs import FleetSpec, JobSpec
from cotune.core.measurements import LinkSample
from cotune.tuning.policy import Decision

# A monitor that has been silent for this many control intervals is stale.
STALE_INTERVALS = 3
# No ceiling is below this share of its link, so that every round ends.
LOWEST_CEILING = 1e-4
# A job starts as soon as this part of its equal share of a cap is free, and grows from there.
_STARTING_ROOM = 0.25
# Sums of ceilings carry rounding errors.
_ROUNDING = 1e-9


def forced_setting(job: Job, spec: JobSpec, frozen: bool) -> tuple[Setting, Reason] | None:
    """The setting that a job must have, whatever the policy wants."""
    newest = job.newest
    if job.pinned in spec.offered:
        return job.pinned, Reason("pinned", f"an operator pinned the job at {job.pinned}")
    if spec.mode != "full":
        return spec.default, Reason("mode", f"in mode {spec.mode} the job keeps its own setting")
    if frozen and newest and newest.risky:
        # A trial publishes no checkpoint, so it must not be frozen in place.
        setting = job.proven if job.proven in spec.offered else spec.default
        return setting, Reason("frozen", "tuning is frozen, which ends the trial")
    return None


def within_limits(decision: Decision, job: Job, spec: JobSpec, frozen: bool) -> Decision:
    """The decision, with a setting that the job's owner and the operator allow."""
    forced, newest = forced_setting(job, spec, frozen), job.newest
    if forced is None and decision.setting not in spec.offered:
        setting = newest.setting if newest and newest.setting in spec.offered else spec.default
        forced = setting, Reason("limits", f"{decision.setting} is outside the owner's limits")
    keeps_setting = newest is not None and newest.setting == decision.setting
    if forced is None or (keeps_setting and forced[0] == decision.setting and not decision.risky):
        return decision
    return Decision(job.name, forced[0], decision.grant, forced[1])


def lowered(grant: Grant, ceiling: float) -> Grant:
    if grant.ceiling <= ceiling:
        return grant
    return replace(grant, ceiling=ceiling, floor=min(grant.floor, ceiling))


class Links:
    """Bounds on grants. A ceiling counts against a cap from when its write begins until a round
    has committed under a lower one, so at no moment do the ceilings in force exceed the cap."""

    def __init__(self, fleet: FleetSpec) -> None:
        self.specs = {link.pod: link for link in fleet.links}
        self.caps = {link.pod: link.fleet_cap for link in fleet.links if link.fleet_cap is not None}
        self.sampled_at = {link.pod: -inf for link in fleet.links if link.monitored}
        self.samples: dict[int, LinkSample] = {}
        self.stale_after_s = STALE_INTERVALS * fleet.control_interval

    def capacity(self, spec: JobSpec) -> float:
        known = [self.specs[pod].capacity for pod in spec.pod_sizes if pod in self.specs]
        return min(known, default=inf)

    def is_stale(self, now: float, pod: int) -> bool:
        return now - self.sampled_at.get(pod, now) > self.stale_after_s

    def bounded(
        self, now: float, grant: Grant, job: Job, spec: JobSpec, jobs: Collection[Job]
    ) -> Grant:
        """As much of a grant as the monitors and caps allow."""
        least = LOWEST_CEILING * self.capacity(spec)
        if isfinite(least) and not grant.ceiling >= least:
            grant = replace(grant, ceiling=least)
        held = job.newest.grant.ceiling if job.newest else 0.0
        if held and any(self.is_stale(now, pod) for pod in spec.pod_sizes):
            grant = lowered(grant, held)
        return lowered(grant, max(self.room(job, spec, jobs), min(held, job.granted)))

    def room(self, job: Job, spec: JobSpec, jobs: Collection[Job]) -> float:
        """The highest ceiling that the caps leave for a job."""
        room = inf
        for pod in self.caps.keys() & spec.pod_sizes.keys():
            sharing = [other for other in jobs_on(pod, jobs) if other is not job]
            free = self.caps[pod] - sum(other.granted for other in sharing)
            # What is freed for a job that waits to start must not be taken by another.
            if not job.request and any(other.request for other in sharing):
                free = min(free, self.caps[pod] / (len(sharing) + 1))
            room = min(room, free)
        return room

    def lets_start(self, grant: Grant, job: Job, spec: JobSpec, jobs: Collection[Job]) -> bool:
        """Whether a generation may begin under this grant, which `bounded` may have lowered."""
        before = job.latest.spec
        if job.live and before and before.pod_sizes.keys() >= spec.pod_sizes.keys():
            return True
        if max(grant.ceiling, job.granted) > self.room(job, spec, jobs) * (1 + _ROUNDING):
            return False
        asked = job.opening.grant.ceiling if job.opening else grant.ceiling
        shares = [self._share(pod, jobs) for pod in self.caps.keys() & spec.pod_sizes.keys()]
        return not shares or grant.ceiling >= _STARTING_ROOM * min(asked, *shares)

    def cuts(self, jobs: Collection[Job]) -> dict[Job, float]:
        """Lower ceilings that would let waiting jobs start, or fit a cap that has been lowered."""
        cuts: dict[Job, float] = {}
        for pod, cap in self.caps.items():
            sharing = list(jobs_on(pod, jobs))
            over = sum(job.granted for job in sharing) > cap * (1 + _ROUNDING)
            if over or any(job.opening for job in sharing):
                share = cap / len(sharing)
                for job in sharing:
                    if job.changeable and job.granted > share * (1 + _ROUNDING):
                        cuts[job] = min(share, cuts.get(job, inf))
        return cuts

    def _share(self, pod: int, jobs: Collection[Job]) -> float:
        return self.caps[pod] / sum(1 for _ in jobs_on(pod, jobs))


def jobs_on(pod: int, jobs: Iterable[Job]) -> Iterable[Job]:
    """The jobs that use a pod's link, or wait to."""
    for job in jobs:
        spec = job.latest.spec
        if (job.live and spec and pod in spec.pod_sizes) or (
            job.request and pod in job.request.spec.pod_sizes
        ):
            yield job
