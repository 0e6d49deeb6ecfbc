"""What no policy may overrule in a grant: the links' caps, and their monitors."""

from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from math import inf, isfinite

from msgspec.structs import replace

from cotune.controller.core.job import Job
from cotune.controller.core.lease import HOLDING_BACK_S, LOST_LEAD_S
from cotune.core.configuration import Grant
from cotune.core.jobs import FleetSpec, JobSpec
from cotune.core.measurements import LinkSample
from cotune.core.messages import GenerationRequest
from cotune.tuning.grants import LOWEST_CEILING, Claims

# A monitor that has been silent for this many control intervals is stale.
STALE_INTERVALS = 3
# A job starts as soon as this part of its fair share of a cap is free, and grows from there.
_STARTING_ROOM = 0.25
# Sums of ceilings carry rounding errors.
_ROUNDING = 1e-9


@dataclass
class _Use:
    """The jobs that use a capped link or wait to, as they were last counted."""

    booked: dict[Job, float] = field(default_factory=dict)
    total: float = 0.0
    # The part of that which no cut can reach.
    stranded: dict[Job, float] = field(default_factory=dict)
    # Those that are due a share of the rest; and of them, those that have yet to get it.
    sharing: dict[Job, tuple[float, float]] = field(default_factory=dict)
    waiting: set[Job] = field(default_factory=set)
    claims: Claims = field(default_factory=Claims)

    def forget(self, job: Job) -> None:
        self.total -= self.booked.pop(job, 0.0)
        self.stranded.pop(job, None)
        if claim := self.sharing.pop(job, None):
            self.claims.count(*claim, -1)
        self.waiting.discard(job)


class Links:
    """Bounds on grants. A ceiling counts against a cap from when its write begins until a round
    has committed under a lower one, so at no moment do the ceilings in force exceed the cap."""

    def __init__(self, fleet: FleetSpec) -> None:
        self._fleet, self._store_pod = fleet, fleet.store_pod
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
        asked = self._links_used(job.request.spec) if job.request else self._wanted(job)
        held, spec = self._held(job), _spec_of(job)
        for pod, use in self._use.items():
            use.forget(job)
            if booked := self.booked(job, pod):
                use.booked[job] = booked
                use.total += booked
            if stranded := self.stranded(job, pod):
                use.stranded[job] = stranded
            if spec and (pod in held or pod in asked):
                claim = use.sharing[job] = job.weight_for(spec), self._fleet.least_ceiling(spec)
                use.claims.count(*claim, 1)
            if pod in asked or (pod in held and _is_short(job)):
                use.waiting.add(job)

    def booked(self, job: Job, pod: int) -> float:
        """The most that all of a job's launches may send over a pod's link, or else its ceiling."""
        stranded, rations = self.stranded(job, pod), job.rations
        if pod not in self._held(job):
            return stranded
        newest = max(grant.usable(rations.share) for grant in job.grants)
        return max(newest + stranded, job.granted * rations.share / rations.due)

    def pods_booked(self, job: Job) -> set[int]:
        silent = (self._used(it.pods) for it in job.rations.silent)
        return {pod for pod in self._held(job).union(*silent) if self.booked(job, pod)}

    def stranded(self, job: Job, pod: int) -> float:
        silent = job.rations.silent
        return sum(it.ceiling * it.share for it in silent if pod in self._used(it.pods))

    def capacity(self, spec: JobSpec) -> float:
        known = [self.specs[pod].capacity for pod in spec.pod_sizes if pod in self.specs]
        return min(known, default=inf)

    def unlimited(self, spec: JobSpec) -> float:
        """The ceiling at which only its links hold a job, so it need leave no half to others."""
        return inf if self._capped(spec) else self.capacity(spec)

    def refusal(self, job: Job, spec: JobSpec) -> str | None:
        """Why a job may not come to share a cap: some job's pings would pass its equal part."""
        for pod in sorted(self._capped(spec) - self._held(job)):
            others = [its for it, (_, its) in self._use[pod].sharing.items() if it is not job]
            least = max([self._fleet.least_ceiling(spec), *others])
            if (share := self.caps[pod] / (len(others) + 1)) < least:
                return (
                    f"with this job, the fleet_cap of pod {pod} would leave each {share / 125:.0f}"
                    f" kb/s, and pings need a grant of {least / 125:.0f} kb/s; raise that cap"
                )
        return None

    def is_stale(self, now: float, pod: int) -> bool:
        return now - self.sampled_at.get(pod, now) > self.stale_after_s

    def bounded(self, now: float, grant: Grant, job: Job, spec: JobSpec) -> Grant:
        """As much of a grant as the monitors and caps allow."""
        stranded = self._most_stranded(job, spec)
        limit = min([self.capacity(spec), *(self.caps[pod] for pod in self._capped(spec))])
        least = max(LOWEST_CEILING * limit, self._level_with_silent(job, spec))
        least = max(least, min(self._fleet.least_ceiling(spec), limit), self._next_cut(job, spec))
        if isfinite(least) and not grant.ceiling >= least:
            grant = replace(grant, ceiling=least)
        held = job.newest.grant.ceiling if job.newest else 0.0
        if job.newest and any(self.is_stale(now, pod) for pod in self._used(spec.pod_sizes)):
            grant = grant.lowered(_covering(job.newest.grant, stranded))
        kept = held if self._stays(job, spec) or not job.request else 0.0
        room = self.room(job, spec)
        grant = grant.lowered(room if room > kept * (1 + _ROUNDING) else kept)
        # Releases up to 0.4.0 may have left a job running under a lower ceiling than that.
        return replace(grant, stranded=stranded if stranded < grant.ceiling else 0.0)

    def carried(self, now: float, grant: Grant, job: Job, spec: JobSpec) -> Grant:
        """The grant of a version that a new generation keeps. Others may have taken its room."""
        ceiling = _covering(grant, self._most_stranded(job, spec))
        if not (job.request and job.request.only_saves):
            ceiling = min(ceiling, self._cut(job))
        return self.bounded(now, replace(grant, ceiling=ceiling), job, spec).lowered(ceiling)

    def room(self, job: Job, spec: JobSpec) -> float:
        """The highest ceiling that the caps leave for a job's newest launch."""
        room = inf
        for pod in self._capped(spec):
            use = self._use[pod]
            free = self.caps[pod] - (use.total - use.booked.get(job, 0.0)) - self.stranded(job, pod)
            # What is freed for a job that waits must not be taken by another.
            if use.waiting and not (job.request or job in use.waiting):
                free = min(free, self._share(pod, job))
            room = min(room, free + self.stranded(job, pod))
        return room

    def may_be_using_grant(self, job: Job) -> bool:
        """Whether its newest launch may be sending, at a rate that others must allow for."""
        spec = job.latest.spec
        may_run = job.holds_share and job.ended_generation < job.generation
        return bool(spec and may_run and job.granted < self.unlimited(spec))

    def may_have_strays(self, now: float, job: Job, request: GenerationRequest) -> bool:
        """Whether workers that are not in the new group may still send under the last grant."""
        spec = job.latest.spec
        if not (spec and job.holds_share and job.granted < self.unlimited(spec)):
            return False
        if not request.live and request.cause == "first" and now < job.winds_down_until:
            return True
        if not request.live and now < job.leaderless_until:
            return True
        uploads = self._links_used(spec) != spec.pod_sizes.keys()
        return request.unheard_pods + uploads > 1 and job.holders.waited_s(now) < HOLDING_BACK_S

    def unnoticed_exit_s(self, job: Job) -> float:
        """How long its gateways may send to each other, or to the store, without their lead."""
        spec = job.latest.spec
        if not spec or len(spec.pod_sizes) < 2 or job.granted >= self.unlimited(spec):
            return 0.0
        only_to_lead = len(spec.pod_sizes) == 2 and min(spec.pod_sizes.values()) == 1
        return 0.0 if only_to_lead and self._store_pod is None else LOST_LEAD_S

    def lets_start(self, grant: Grant, job: Job, spec: JobSpec) -> bool:
        """Whether a generation may begin under this grant, which `bounded` may have lowered."""
        if self._stays(job, spec) or not self._capped(spec):
            return True
        asked = job.opening.grant.ceiling if job.opening else grant.ceiling
        if job.pending:  # It can be no higher than that.
            asked = min(asked, job.pending.grant.ceiling)
        stranded = self._most_stranded(job, spec)
        fair, least = self._fair(job, spec), self._fleet.least_ceiling(spec)
        enough = stranded + max(_STARTING_ROOM * min(fair, asked), min(fair, least))
        return grant.ceiling > stranded and self._fits(max(grant.ceiling, enough), job, spec)

    def room_for(self, job: Job) -> frozenset[int] | None:
        """As in `Update`."""
        for pod in self._wanted(job):
            if self.caps[pod] - self._use[pod].total < _STARTING_ROOM * self._share(pod, job):
                return frozenset()
        return job.joining if self.caps else None

    def sharers(self, spec: JobSpec) -> dict[int, int]:
        """By capped link of a job, how many share it. One whose cap is passed is left out."""
        pods = (pod for pod in self._capped(spec) if not self._is_passed(pod))
        return {pod: len(self._use[pod].sharing) for pod in pods}

    def share(self, job: Job, spec: JobSpec) -> float | None:
        """As in `JobView`."""
        return self._fair(job, spec) if self.caps and self._capped(spec) else None

    def lets_widen(self, job: Job) -> bool:
        """Whether a launch that uses less than its part of the grant may now use all of it."""
        spec = job.latest.spec
        return bool(spec and _is_short(job) and self._fits(job.granted, job, spec))

    def cuts(self) -> dict[Job, float]:
        """Lower ceilings that would let waiting jobs start, or fit a cap that has been lowered.

        A grant that leaves room for a launch that has since stopped is due again, at its ceiling.
        """
        sharing = {job: None for use in self._use.values() for job in use.sharing if job.changeable}
        due = (job for job in sharing if self._is_over(job) or self._leaves_too_much(job))
        return {job: min(job.granted, self._cut(job)) for job in due}

    def awaits_cut_of(self, job: Job) -> bool:
        """Whether others wait for room that only its next round, or generation, can free."""
        return bool(self.caps and job.pending) and self._is_over(job)

    def _is_over(self, job: Job) -> bool:
        return job.granted > self._cut(job) * (1 + _ROUNDING)

    def _cut(self, job: Job) -> float:
        """Its fair ceiling, on those of its links where others wait or the cap is passed."""
        pods = (pod for pod in self._held(job) & self.caps.keys() if self._is_crowded(pod, job))
        return min((self._share(pod, job) + self.stranded(job, pod) for pod in pods), default=inf)

    def _is_crowded(self, pod: int, job: Job) -> bool:
        waiting = self._use[pod].waiting
        is_awaited = any(not it.request or (it.opening and it is not job) for it in waiting)
        return is_awaited or self._is_passed(pod)

    def _next_cut(self, job: Job, spec: JobSpec) -> float:
        """A weight cuts a ceiling by halves, as a cut frees nothing until a round at that rate."""
        pods = self._capped(spec)
        if job.request or not (pods and job.newest) or any(map(self._is_passed, pods)):
            return 0.0
        equal = min(self._left(pod) / max(1, len(self._use[pod].sharing)) for pod in pods)
        return min(job.newest.grant.ceiling / 2, equal) if self._fair(job, spec) < equal else 0.0

    def _is_passed(self, pod: int) -> bool:
        return self._use[pod].total > self.caps[pod] * (1 + _ROUNDING)

    def _wanted(self, job: Job) -> set[int]:
        """The further capped links that it would use with the workers that wait to join it."""
        if not (job.joining and job.in_touch and job.holds_share and (spec := job.latest.spec)):
            return set()
        used = self._fleet.links_used({*spec.pod_sizes, *job.joining})
        return (used - self._held(job)) & self.caps.keys()

    def _links_used(self, spec: JobSpec) -> set[int]:
        return self._fleet.links_used(spec.pod_sizes)

    def _used(self, pods: Collection[int]) -> set[int]:
        """A job's own links, and the store's if that is capped."""
        return {pod for pod in self._fleet.links_used(pods) if pod in pods or pod in self.caps}

    def _capped(self, spec: JobSpec) -> set[int]:
        return self._links_used(spec) & self.caps.keys()

    def _held(self, job: Job) -> set[int]:
        spec = job.latest.spec
        return self._used(spec.pod_sizes) if spec and job.holds_share else set()

    def _stays(self, job: Job, spec: JobSpec) -> bool:
        """What is booked for it now covers a new generation."""
        return job.holds_share and not _is_short(job) and self._capped(spec) <= self._held(job)

    def _fits(self, ceiling: float, job: Job, spec: JobSpec) -> bool:
        return ceiling <= self.room(job, spec) * (1 + _ROUNDING)

    def _level_with_silent(self, job: Job, spec: JobSpec) -> float:
        """They hear of no cut, so only what is beyond their part is cut, and only to make room."""
        if not job.rations.silent:
            return 0.0
        theirs = max(it.ceiling for it in job.rations.silent)
        return min(theirs, self._most_stranded(job, spec) + self._fair(job, spec))

    def _most_stranded(self, job: Job, spec: JobSpec) -> float:
        """On any link of a launch. Without a cap, its ceiling stays level with theirs."""
        if not (job.rations.silent and self._capped(spec)):
            return 0.0
        return max(self.stranded(job, pod) for pod in self._used(spec.pod_sizes))

    def _leaves_too_much(self, job: Job) -> bool:
        spec, left = job.latest.spec, job.newest.grant.stranded if job.newest else 0.0
        return bool(left and spec and job.changeable and left > self._most_stranded(job, spec))

    def _fair(self, job: Job, spec: JobSpec) -> float:
        """Its share of what no silent launch holds of each cap."""
        return min((self._share(pod, job) for pod in self._capped(spec)), default=inf)

    def _share(self, pod: int, job: Job) -> float:
        return self._use[pod].claims.part(self._left(pod), job.weight_for(_spec_of(job)))

    def _left(self, pod: int) -> float:
        cap, use = self.caps[pod], self._use[pod]
        left = cap - sum(use.stranded.values())
        # No cut can keep a cap that was set below what is stranded, so none starves a job for it.
        return left if left > cap * _ROUNDING else cap


def _spec_of(job: Job) -> JobSpec | None:
    return job.request.spec if job.request else job.latest.spec


def _is_short(job: Job) -> bool:
    return job.holds_share and job.rations.share < job.rations.due


def _covering(grant: Grant, stranded: float) -> float:
    """Its ceiling, with room for what has been stranded since it was chosen."""
    return grant.ceiling + max(0.0, stranded - grant.stranded)
