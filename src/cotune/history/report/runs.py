"""A report's content, from a run's history."""

from collections import defaultdict, deque
from collections.abc import Iterator, Sequence
from operator import attrgetter

from cotune.history.events import Event
from cotune.history.report.content import (
    Content,
    DecisionContent,
    FaultContent,
    Figure,
    JobContent,
    LinkContent,
    LinkPoint,
    StepPoint,
)
from cotune.history.report.formats import clock, count
from cotune.history.results import Results, results
from cotune.history.results.timeline import JobTimeline, LinkTimeline, Timeline


def content_of(events: Sequence[Event]) -> Content:
    run, outcome = Timeline.of(events), results(events)
    origin = run.started.at
    workers = sum(job.workers for job in run.jobs.values())
    facts = [outcome.kind.capitalize(), f"policy {outcome.policy}"]
    facts += [count(len(run.jobs), "job"), count(workers, "worker"), clock(run.ended - origin)]
    if outcome.scale != 1:
        facts.append(f"bytes and rates divided by {outcome.scale:g}")
    decisions = (
        DecisionContent(at - origin, configuration)
        for job in run.jobs.values()
        for at, configuration in job.versions
    )
    return Content(
        title=outcome.scenario,
        subtitle=" · ".join(facts),
        duration=run.ended - origin,
        figures=list(_figures(outcome)),
        links=_links(run),
        jobs=[_job(job, origin) for job in run.jobs.values()],
        decisions=sorted(decisions, key=attrgetter("at")),
        faults=_faults(run),
        violations=[str(violation) for violation in outcome.violations],
        notes=outcome.notes,
    )


def _figures(outcome: Results) -> Iterator[Figure]:
    if outcome.geomean_s is None:
        unfinished = count(sum(not job.reached for job in outcome.jobs), "job")
        yield Figure("Time to loss", "Failed", f"{unfinished} unfinished", bad=True)
    else:
        yield Figure("Time to loss", f"{outcome.geomean_s:,.0f} s", "geometric mean over jobs")
    if (worst := outcome.worst_job) and worst.time_to_loss_s:
        yield Figure("Slowest job", f"{worst.time_to_loss_s:,.0f} s", worst.name)
    yield Figure("Worker-hours", f"{outcome.worker_hours:,.1f}")
    worst_window = f"{outcome.tenants_kept_worst_10s:.1%} in the worst 10 s"
    yield Figure("Other tenants kept", f"{outcome.tenants_kept:.1%}", worst_window)
    reversals = f"{outcome.herding.reversals_per_job_minute:.2f} reversals a job-minute"
    yield Figure("Largest move", f"{outcome.herding.largest_move:.0%}", reversals)
    checked = f"{count(len(outcome.promises_checked), 'promise')} checked"
    yield Figure("Violations", str(len(outcome.violations)), checked, bad=bool(outcome.violations))


def _links(run: Timeline) -> list[LinkContent]:
    """Each pod's busier direction. Pods whose links look the same share a chart."""
    busier: dict[int, LinkTimeline] = {}
    for link in sorted(run.links, key=lambda each: each.fleet_bytes.sum()):
        busier[link.spec.pod] = link
    alike: dict[tuple[LinkPoint, ...], list[str]] = defaultdict(list)
    for pod, link in sorted(busier.items()):
        times = link.edges[1:] - run.started.at
        columns = (times, link.delivered / link.capacity, link.fleet_bytes / link.capacity)
        alike[tuple(map(LinkPoint, *(column.tolist() for column in columns)))].append(str(pod))
    return [
        LinkContent(f"{'Pods' if len(pods) > 1 else 'Pod'} {', '.join(pods)}", points)
        for points, pods in alike.items()
    ]


def _job(job: JobTimeline, origin: float) -> JobContent:
    steps = ((event.at - origin, event.measurement) for event in job.steps)
    return JobContent(
        name=job.name,
        workers=job.workers,
        began=job.submitted - origin,
        ended=job.ended - origin,
        state="reached" if job.reached else "unfinished",
        target_loss=job.target_loss,
        restarts=max(job.generations - 1, 0),
        steps=[StepPoint(at, step.step_s, step.setting, step.signals.loss) for at, step in steps],
    )


def _faults(run: Timeline) -> list[FaultContent]:
    faults: list[FaultContent] = []
    unhealed: dict[str, deque[int]] = defaultdict(deque)
    for event in run.faults:
        at, text = event.at - run.started.at, f"{event.do} {event.target}"
        if not event.healed:
            unhealed[text].append(len(faults))
            faults.append(FaultContent(at, None, text))
        elif unhealed[text]:
            index = unhealed[text].popleft()
            faults[index] = faults[index]._replace(until=at)
    return faults
