"""The results of a run, live or simulated, worked out from its history alone."""

import math
from collections.abc import Sequence
from statistics import geometric_mean

from msgspec import Struct
from msgspec.structs import replace

from cotune.core.accounts import Totals, fleet_totals
from cotune.history.check import Violation, check
from cotune.history.events import Event
from cotune.history.results.herding import Herding, herding
from cotune.history.results.holds import late_starts
from cotune.history.results.links import (
    LinkLoad,
    free_capacity_used,
    link_load,
    tenants_kept,
    tenants_kept_worst,
)
from cotune.history.results.recovery import Failover, Settling, failovers, settling
from cotune.history.results.regroups import Regroup, regroups
from cotune.history.results.timeline import JobTimeline, Timeline

__all__ = ["JobResult", "Results", "results"]

SECONDS_PER_HOUR = 3600


class JobResult(Struct, frozen=True, kw_only=True):
    name: str
    reached: bool
    time_to_loss_s: float | None
    changes: int
    restarts: int
    workers: int
    # The rounds that it ran, any done again too; and its last step, as its script counts.
    steps: int
    own_steps: int
    repeated_bad_trials: int
    totals: Totals


class Results(Struct, frozen=True, kw_only=True):
    policy: str
    scenario: str
    kind: str
    scale: float
    # None if any job is unfinished: such a run has failed.
    geomean_s: float | None
    worker_hours: float
    # The job that took longest, or an unfinished one.
    worst_job: JobResult | None
    jobs: list[JobResult]
    # Of those that reached their targets, the last to; and those that did not.
    last_job: str | None
    unfinished: list[str]
    # Times count once for each worker.
    totals: Totals
    links: list[LinkLoad]
    tenants_kept: float
    tenants_kept_worst_10s: float
    free_capacity_used: float | None
    herding: Herding
    settling: Settling
    failovers: list[Failover]
    regroups: list[Regroup]
    repeated_bad_trials: int
    violations: list[Violation]
    # The promises for which the history held any evidence.
    promises_checked: list[str]
    notes: list[str]


def results(events: Sequence[Event]) -> Results:
    """`events` are in order of time."""
    run, verdict = Timeline.of(events), check(events)
    late_s = dict(late_starts(run))
    jobs = [_job_result(job, late_s.get(name, 0.0)) for name, job in run.jobs.items()]
    times = [job.time_to_loss_s for job in jobs if job.time_to_loss_s is not None]
    finished = bool(times) and len(times) == len(jobs)
    worker_seconds = sum(job.workers * (job.ended - job.submitted) for job in run.jobs.values())
    reached = [job for job in run.jobs.values() if job.reached]
    return Results(
        policy=run.started.fleet.policy,
        scenario=run.started.scenario,
        kind=run.started.kind,
        scale=run.started.scale,
        geomean_s=geometric_mean(times) if finished else None,
        worker_hours=worker_seconds / SECONDS_PER_HOUR,
        worst_job=max(jobs, key=lambda job: job.time_to_loss_s or math.inf, default=None),
        jobs=jobs,
        last_job=max(reached, key=lambda job: job.ended).name if reached else None,
        unfinished=[job.name for job in jobs if not job.reached],
        totals=fleet_totals((job.totals, job.workers) for job in jobs),
        links=[link_load(link) for link in run.links],
        tenants_kept=min(map(tenants_kept, run.links), default=1.0),
        tenants_kept_worst_10s=min(map(tenants_kept_worst, run.links), default=1.0),
        free_capacity_used=free_capacity_used(run),
        herding=herding(run),
        settling=settling(run),
        failovers=failovers(run),
        regroups=regroups(events),
        repeated_bad_trials=sum(job.repeated_bad_trials for job in jobs),
        violations=verdict.violations,
        promises_checked=[promise for promise, count in verdict.evidence.items() if count],
        notes=run.notes,
    )


def _job_result(job: JobTimeline, late_s: float) -> JobResult:
    return JobResult(
        name=job.name,
        reached=job.reached,
        time_to_loss_s=job.ended - job.submitted if job.reached else None,
        changes=max(len(job.versions) - 1, 0),
        restarts=job.restarts,
        workers=job.workers,
        steps=len(job.steps),
        own_steps=job.own_steps,
        repeated_bad_trials=_repeated_bad_trials(job),
        totals=replace(job.account.totals, faults_s=job.account.totals.faults_s + late_s),
    )


def _repeated_bad_trials(job: JobTimeline) -> int:
    """A job enters a setting by switching to it, or by restarting in it."""
    repeats, previous = 0, None
    for event in job.steps if job.failed else ():
        step = event.measurement
        stay = step.generation, step.setting
        if stay != previous and step.setting in job.failed:
            # The step in which a setting first fails may also be the first under it.
            repeats += job.failed[step.setting] < event.at - step.step_s / 2
        previous = stay
    return repeats
