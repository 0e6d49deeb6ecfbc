"""A report's content, from a run's history."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise
from math import inf
from operator import attrgetter

from cotune.core.accounts import Totals
from cotune.core.errors import InputError
from cotune.core.jobs import FleetSpec
from cotune.core.odometer import in_own_steps
from cotune.history.events import FORMAT, Event, RunEnded, RunStarted, StepMeasured
from cotune.history.report.content import (
    Content,
    DecisionContent,
    Figure,
    JobContent,
    LinkContent,
    LinkPoint,
    StepPoint,
)
from cotune.history.report.formats import clock, count, some
from cotune.history.results import Results, results
from cotune.history.results.holds import episodes
from cotune.history.results.timeline import JobTimeline, LinkTimeline, Timeline


def content_of(events: Sequence[Event]) -> Content:
    is_run = any(isinstance(event, RunStarted) for event in events)
    if not is_run:
        events = [_beginning(events), *events]
    run, outcome = Timeline.of(events), results(events)
    origin = run.started.at
    workers = sum(job.workers for job in run.jobs.values())
    facts = [outcome.kind.capitalize()] + [f"policy {outcome.policy}"] * is_run
    facts += [count(len(run.jobs), "job"), count(workers, "worker"), clock(run.ended - origin)]
    if outcome.scale != 1:
        facts.append(f"bytes and rates divided by {outcome.scale:g}")
    decisions = (each for job in run.jobs.values() for each in _decisions(job))
    gaps = list(_gaps(run, events, is_run))
    return Content(
        title=outcome.scenario,
        subtitle=" · ".join(facts),
        began=origin,
        ended=run.ended,
        figures=list(_figures(run, outcome, is_run, is_whole=not gaps)),
        links=_links(run),
        jobs=[_job(run.jobs[job.name], job.totals, is_run) for job in outcome.jobs],
        decisions=sorted(decisions, key=attrgetter("at")),
        faults=episodes(run, outcome.regroups),
        violations=[str(violation) for violation in outcome.violations],
        notes=outcome.notes,
        totals=outcome.totals,
        last_job=outcome.last_job,
        unfinished=outcome.unfinished,
        gaps=gaps,
    )


def _decisions(job: JobTimeline) -> Iterator[DecisionContent]:
    """No version is skipped, so each has run that is not beyond the newest step's."""
    newest = max((event.measurement.version for event in job.steps), default=0)
    for at, saved in job.versions:
        has_run = saved.version <= newest and not saved.why_empty
        yield DecisionContent(at, in_own_steps(saved, job.account.odometer), has_run)


def _beginning(events: Sequence[Event]) -> RunStarted:
    """For a history that jobs wrote on a cluster of their own, where no harness runs."""
    if not events:
        raise InputError("this history holds no events")
    steps = (each.at - each.measurement.step_s for each in events if isinstance(each, StepMeasured))
    return RunStarted(min([events[0].at, *steps]), FORMAT, "live", "History", FleetSpec(()), ())


def _gaps(run: Timeline, events: Sequence[Event], is_run: bool) -> Iterator[str]:
    if not is_run:
        yield "Nothing says how the run began, so links, faults and time to loss are not known."
    elif not any(isinstance(event, RunEnded) for event in reversed(events)):
        yield "Nothing says that the run ended: it is still going, or was cut short."
    if run.jobs and not run.entries:
        yield "It holds nothing from the ledger, so decisions and how jobs ended are not known."
    if names := [job.name for job in run.jobs.values() if _lacks_steps(job)]:
        yield f"Steps of {some(names)} are missing, as when a worker's file is."


def _lacks_steps(job: JobTimeline) -> bool:
    steps = [event.measurement for event in job.steps]
    if not steps:
        return job.reached or len(job.versions) > 1
    # A lead that is lost may not have written its last step.
    skips = (b.step - a.step > 1 + (b.generation > a.generation) for a, b in pairwise(steps))
    counted = job.accounted.position if job.accounted else (0, 0)
    return any(skips) or counted > (steps[-1].generation, steps[-1].step)


def _figures(run: Timeline, outcome: Results, is_run: bool, is_whole: bool) -> Iterator[Figure]:
    if is_run:
        if outcome.geomean_s is None:
            short = f"{count(len(outcome.unfinished), 'job')} unfinished"
            yield Figure("Time to loss", "None", f"{short}: {some(outcome.unfinished)}", bad=True)
        else:
            yield Figure("Time to loss", f"{outcome.geomean_s:,.0f} s", "geometric mean over jobs")
        if (worst := outcome.worst_job) and worst.time_to_loss_s:
            yield Figure("Slowest job", f"{worst.time_to_loss_s:,.0f} s", worst.name)
        if last := outcome.last_job:
            yield Figure("Last to finish", clock(run.jobs[last].ended - run.started.at), last)
        yield Figure("Worker-hours", f"{outcome.worker_hours:,.1f}")
    if run.links:
        worst_window = f"{outcome.tenants_kept_worst_10s:.1%} in the worst 10 s"
        yield Figure("Other tenants kept", f"{outcome.tenants_kept:.1%}", worst_window)
        reversals = f"{outcome.herding.reversals_per_job_minute:.2f} reversals a job-minute"
        yield Figure("Largest move", f"{outcome.herding.largest_move:.0%}", reversals)
    checked = f"{count(len(outcome.promises_checked), 'promise')} checked"
    if (failed := len(outcome.violations)) and not is_whole:
        yield Figure("Violations", "Not known", f"{count(failed, 'check')} failed", bad=True)
    else:
        yield Figure("Violations", str(failed), checked, bad=bool(failed))


def _links(run: Timeline) -> list[LinkContent]:
    """Each pod's busier direction. Pods whose links look the same share a chart."""
    busier: dict[int, LinkTimeline] = {}
    for link in sorted(run.links, key=lambda each: each.fleet_bytes.sum()):
        busier[link.spec.pod] = link
    alike: dict[tuple[LinkPoint, ...], list[str]] = defaultdict(list)
    for pod, link in sorted(busier.items()):
        shares = link.delivered / link.capacity, link.fleet_bytes / link.capacity
        columns = (link.edges[1:], link.seconds, *shares)
        alike[tuple(map(LinkPoint, *(column.tolist() for column in columns)))].append(str(pod))
    return [
        LinkContent(f"{'Pods' if len(pods) > 1 else 'Pod'} {', '.join(pods)}", points)
        for points, pods in alike.items()
    ]


def _job(job: JobTimeline, totals: Totals, is_run: bool) -> JobContent:
    steps, account = ((event.at, event.measurement) for event in job.steps), job.account
    unknown = "unfinished" if is_run else "end unknown"
    state = job.ending.outcome if job.ending else "finished" if job.left_at < inf else unknown
    ended = job.steps[-1].at if job.steps and not is_run else min(job.ended, job.left_at)
    return JobContent(
        name=job.name,
        workers=job.workers,
        began=job.submitted,
        ended=ended,
        state="reached" if job.reached and state == unknown else state,
        failure=job.ending.why if job.ending else None,
        totals=totals,
        advised=account.advised,
        target_loss=job.target_loss,
        target_is_held_out=job.target_is_held_out,
        restarts=job.restarts,
        step=job.own_steps,
        steps=[
            StepPoint(at, step.step_s, step.setting, step.signals.loss, step.signals.sent_bits)
            for at, step in steps
        ],
    )
