"""What no policy may overrule: no harm, owners' limits and modes, pins, freezes and links' caps."""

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
# A risky setting is ended after this long, so that checkpoints go on.
LONGEST_TRIAL_S = 300.0
# Sums of ceilings carry rounding errors.
_ROUNDING = 1e-9


def within_limits(
    now: float, decision: Decision, job: Job, spec: JobSpec, frozen: bool
) -> Decision:
    """The decision, with a setting that the owner and the operator allow, and that does no harm."""
    newest = job.newest
    if forced := _forced(now, job, spec, frozen) or _objection(decision, job, spec):
        setting, reason = forced
        if not (newest and newest.setting == decision.setting == setting) or decision.risky:
            decision = Decision(job.name, setting, decision.grant, reason)
    warrant = "pin" if decision.setting == job.pinned else decision.warrant
    strays = spec.needs_evidence(decision.setting) if newest else decision.setting != spec.default
    return replace(decision, warrant=warrant if strays else None)


def _forced(now: float, job: Job, spec: JobSpec, frozen: bool) -> tuple[Setting, Reason] | None:
    """The setting that a job must have, whatever the policy wants."""
    if job.pinned in spec.offered:
        return job.pinned, Reason("pinned", f"an operator pinned the job at {job.pinned}")
    if spec.mode != "full":
        return spec.default, Reason("mode", f"in mode {spec.mode} the job keeps its own setting")
    # A trial publishes no checkpoint, so it must not stay in place.
    if job.newest and job.newest.risky:
        if frozen:
            return _safe(job.proven, spec), Reason(
                "frozen", "tuning is frozen, which ends the trial"
            )
        if job.on_trial_s(now) > LONGEST_TRIAL_S:
            return _safe(job.proven, spec), Reason("overdue", "the trial held checkpoints back")
    return None


def _objection(decision: Decision, job: Job, spec: JobSpec) -> tuple[Setting, Reason] | None:
    """What a job runs instead, if a policy may not give it this setting."""
    wanted, held = decision.setting, job.newest.setting if job.newest else None
    if wanted not in spec.offered:
        return _safe(held, spec), Reason("limits", f"{wanted} is outside the owner's limits")
    if decision.warrant == "rival":
        return None
    if decision.warrant != "evidence":
        if held is None and wanted != spec.default:
            return spec.default, Reason("opening", "a job starts from its owner's recipe")
        if spec.needs_evidence(wanted):
            return _safe(held, spec), Reason("harm", f"nothing shows that {wanted} does no harm")
    largest = job.spoilage.largest_accumulation(spec.default.accumulation)
    if wanted.accumulation > largest:
        fitting = (s for s in spec.harmless if s.bits == wanted.bits and s.accumulation <= largest)
        why = Reason("spoilage", f"bad micro-batches would spoil too many steps at {wanted}")
        return _safe(max(fitting, default=None), spec), why
    return None


def _safe(setting: Setting | None, spec: JobSpec) -> Setting:
    return setting if setting in spec.offered and not spec.needs_evidence(setting) else spec.default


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

    def may_be_using_grant(self, job: Job) -> bool:
        """Whether a second copy, started now, could pass the job's grant together with the first.

        No two can pass a ceiling as high as the link.
        """
        spec = job.latest.spec
        may_run = job.holds_share and job.ended_generation < job.generation
        return bool(spec and may_run and job.granted < self.capacity(spec))

    def lets_start(self, grant: Grant, job: Job, spec: JobSpec, jobs: Collection[Job]) -> bool:
        """Whether a generation may begin under this grant, which `bounded` may have lowered."""
        before = job.latest.spec
        if job.holds_share and before and before.pod_sizes.keys() >= spec.pod_sizes.keys():
            return True
        if max(grant.ceiling, job.granted) > self.room(job, spec, jobs) * (1 + _ROUNDING):
            return False
        is_pending = job.pending and job.pending.grant == grant  # So it can be no higher.
        asked = job.opening.grant.ceiling if job.opening and not is_pending else grant.ceiling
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
        if (job.holds_share and spec and pod in spec.pod_sizes) or (
            job.request and pod in job.request.spec.pod_sizes
        ):
            yield job
