"""Holds the policy: tells it of jobs and their steps, and vets what it decides."""

from collections import Counter
from collections.abc import Iterator, Mapping
from math import inf

from msgspec.structs import replace

from cotune.controller.core.author import keeping, switches
from cotune.controller.core.job import FORSAKEN_AFTER_S, Job
from cotune.controller.core.links import Links
from cotune.controller.core.origins import origin_of
from cotune.controller.core.records import FleetRecord, Memory
from cotune.controller.core.rules import FROZEN, within_limits
from cotune.controller.core.turns import Turns
from cotune.core.configuration import Reason
from cotune.core.jobs import FleetSpec, JobSpec
from cotune.core.messages import GenerationRequest, Report
from cotune.tuning.grants import GRANT_TOLERANCE, FairGrants, is_stale
from cotune.tuning.planning.damping import most_moves
from cotune.tuning.policy import Decision, JobView, Policy

_OBSERVED = Reason("share", "the jobs that share its links changed")
_CAPPED = Reason("fleet-cap", "the link's cap on the fleet must hold all of its jobs")


class Tuner:
    def __init__(
        self,
        now: float,
        fleet: FleetSpec,
        policy: Policy,
        links: Links,
        jobs: Mapping[str, Job],
        shared: FleetRecord,
    ) -> None:
        self.policy = policy
        self.frozen = shared.frozen
        # The policy has chosen a setting, or lost a job, since its shared memory was last saved.
        self.has_lesson = False
        self._fleet, self._name = fleet, fleet.policy
        self._links = links
        self._jobs = jobs
        # How many jobs the last plan had.
        self.planned = 0
        self.turns = Turns(jobs, fleet.control_interval)
        if shared.memory and shared.policy == fleet.policy:
            policy.restore_shared(now, shared.memory)
        for job in jobs.values():
            if job.holds_share and job.saved.spec:
                self._admit(now, job, job.saved.spec)

    @property
    def has_jobs(self) -> bool:
        return any(job.admitted for job in self._jobs.values())

    def fleet_record(self) -> FleetRecord:
        self.has_lesson = False
        return FleetRecord(self.frozen, self._name, self.policy.shared_memory())

    def memory(self, job: Job) -> Memory:
        learned = self.policy.job_memory(job.name) if job.admitted else job.memory
        return Memory(self._name, job.observed, learned or b"")

    def release(self, now: float, job: Job) -> None:
        if job.admitted:
            job.release(self.policy.job_memory(job.name))
            self.policy.retire(now, job.name)
            self.has_lesson = True

    def reweigh(self, now: float, job: Job) -> None:
        if spec := job.admitted:
            self.release(now, job)
            self._admit(now, job, spec)

    def observe(self, now: float, job: Job, report: Report, prices: bool = True) -> None:
        if not job.admitted and job.live and job.latest.spec:
            self._admit(now, job, job.latest.spec)
        ends, counted = job.books.ends(now, report), job.books.account.position
        for measurement, ended_at in zip(report.measurements, ends, strict=True):
            if job.admitted and prices:
                job.books.price(now, job.admitted, measurement.setting, self.policy, self.planned)
            if job.take_in(measurement, ended_at) and job.admitted:
                self.policy.observe_step(now, measurement)
        if job.books.account.position > counted:
            job.books.account.settle()

    def open_generation(self, now: float, job: Job, request: GenerationRequest) -> Decision:
        if job.admitted != request.spec:
            self.release(now, job)
            self._admit(now, job, request.spec)
        (cause, _, step, _), newest = origin_of(job, request), job.newest
        if cause == "diverged" and job.confirmed and job.confirmed.setting == job.pinned:
            job.pin(None)  # Or the job would diverge again and again.
        self.has_lesson |= newest is not None
        was_left = job.lease.silence(now) > FORSAKEN_AFTER_S and not request.holds
        job.books.restarts(now, cause, request.spec.default, had_ended=was_left or not job.live)
        decision = self.policy.start(now, job.name, cause, step, _Views(self._jobs, self.frozen))
        is_kept = self.frozen and cause != "diverged"
        if is_kept and newest and newest.setting not in decision.failed:
            return replace(keeping(newest, FROZEN), failed=decision.failed)
        return decision

    def plan(self, now: float, searches: bool = True) -> None:
        """Set each job's `decision`. Unless it `searches`, only to keep limits and caps."""
        for job in self._jobs.values():
            job.propose(None)
            if not (job.holds_share or job.request):
                self.release(now, job)
        views = dict(_Views(self._jobs, self.frozen))
        self.planned = len(views)
        # Planned moves give way to the cuts for which a job waits.
        cuts, moved = self._links.cuts(), Counter[int]()
        by_gain = sorted(cuts, key=lambda job: cuts[job] - job.granted)
        cuts = {job: cuts[job] for job in by_gain if self._takes_turn(now, job, moved)}
        for name, each in views.items():
            each.share = self._links.share(self._jobs[name], each.spec)
            gives_way = moved and any(moved[pod] for pod in self._most_moves(each.spec))
            each.changeable &= not (gives_way or self.turns.are_taken(now, each.spec))
        for decision in self.policy.plan(now, views) if searches else ():
            view = views.get(decision.job)
            if view is None or not view.changeable or view.spec.mode == "observe":
                continue
            job = self._jobs[decision.job]
            allowed = within_limits(now, decision, job, view.spec, self.frozen)
            job.propose(allowed)
            moved.update(self._most_moves(view.spec).keys())
            self.has_lesson |= switches(view.current, allowed)
        self._overrule(now, views, moved)
        for job, ceiling in cuts.items():
            assert job.newest
            decision = job.decision or keeping(job.newest, _CAPPED)
            job.propose(replace(decision, grant=decision.grant.lowered(ceiling)))

    def correction(self, now: float, job: Job) -> Decision | None:
        """The change that a job needs if its setting is one that it may not keep."""
        spec, newest = job.latest.spec, job.newest
        if not (job.changeable and spec and newest):
            return None
        decision = within_limits(now, keeping(newest, newest.reason), job, spec, self.frozen)
        return decision if switches(newest, decision) else None

    def _overrule(self, now: float, views: Mapping[str, JobView], moved: Counter[int]) -> None:
        equal = FairGrants(self._fleet, (view.spec for view in views.values()))
        for name, view in views.items():
            job = self._jobs[name]
            observed = view.changeable and view.spec.mode == "observe"
            is_due = observed and is_stale(view.current.grant, equal.of(view.spec))
            if is_due and self._takes_turn(now, job, moved):
                job.propose(replace(keeping(view.current, _OBSERVED), grant=equal.of(view.spec)))
            job.propose(job.decision or self.correction(now, job))
            # The policy lowers no floor while it is frozen, but other tenants' share must hold.
            if self.frozen and job.changeable:
                decision = job.decision or keeping(view.current, _OBSERVED)
                floor = equal.of(view.spec).floor
                if decision.grant.floor > floor * (1 + GRANT_TOLERANCE):
                    job.propose(replace(decision, grant=replace(decision.grant, floor=floor)))

    def _most_moves(self, spec: JobSpec) -> dict[int, float]:
        """In one pass, on those of a job's capped links that have a limit."""
        most = {pod: most_moves(jobs) for pod, jobs in self._links.sharers(spec).items()}
        return {pod: limit for pod, limit in most.items() if limit < inf}

    def _takes_turn(self, now: float, job: Job, moved: Counter[int]) -> bool:
        """Whether its ceiling may change in this pass. If so, it is counted in `moved`."""
        assert job.latest.spec
        if not (limits := self._most_moves(spec := job.latest.spec)):
            return True
        if any(moved[pod] >= limits[pod] for pod in limits) or self.turns.were_used(now, spec):
            return False
        moved.update(limits.keys())
        return True

    def _admit(self, now: float, job: Job, spec: JobSpec) -> None:
        self.policy.admit(now, replace(spec, weight=job.weight_for(spec)), job.memory or None)
        job.admit(spec)


class _Views(Mapping[str, JobView]):
    """The jobs that the policy holds. A start seldom needs more than one of thousands."""

    def __init__(self, jobs: Mapping[str, Job], frozen: bool) -> None:
        self._jobs, self._frozen = jobs, frozen

    def __getitem__(self, name: str) -> JobView:
        job = self._jobs[name]
        if not (job.admitted and job.live):
            raise KeyError(name)
        return job.view(self._frozen)

    def __iter__(self) -> Iterator[str]:
        return (name for name, job in self._jobs.items() if job.admitted and job.live)

    def __len__(self) -> int:
        return sum(1 for _ in self)
