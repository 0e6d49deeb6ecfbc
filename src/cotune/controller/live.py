"""The live report's content: the last half hour, as the leading replica knows it."""

from collections import defaultdict, deque
from collections.abc import Iterator
from operator import attrgetter

from cotune.controller.core.controller import Controller
from cotune.controller.core.job import Job
from cotune.controller.core.status import ENDED, job_status
from cotune.core.configuration import Configuration
from cotune.core.measurements import LinkSample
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
from cotune.history.report.formats import duration

WINDOW_S = 1800.0
# Drawing a job takes about 10 ms of the leader's time.
JOBS_SHOWN = 50
_KEPT_SAMPLES = 1800
_KEPT_DECISIONS = 2000


class Recent:
    """What this term has seen. Steps are not here, as jobs' traces outlast a term."""

    def __init__(self, now: float) -> None:
        self._since = now
        self._links: dict[int, deque[LinkPoint]] = defaultdict(lambda: deque(maxlen=_KEPT_SAMPLES))
        self._decisions: deque[DecisionContent] = deque(maxlen=_KEPT_DECISIONS)

    def sampled(self, now: float, sample: LinkSample, capacity: float) -> None:
        room, fleet = sample.seconds * capacity, sample.fleet_bytes or 0.0
        point = LinkPoint(now, (sample.total_bytes - fleet) / room, fleet / room)
        self._links[sample.pod].append(point)

    def decided(self, now: float, configuration: Configuration) -> None:
        self._decisions.append(DecisionContent(now, configuration))

    def content(self, controller: Controller, now: float, matching: str) -> Content:
        """Of the jobs whose names contain `matching`: live ones first."""
        jobs = [job for job in controller.jobs.values() if job.saved.spec]
        jobs = [job for job in jobs if matching.lower() in job.name.lower()]
        jobs.sort(key=lambda job: (job.name != matching, not job.live, job.name))
        steps = {job: list(_steps(job, now - WINDOW_S)) for job in jobs[:JOBS_SHOWN]}
        starts = (points[-1].at - points[-1].seconds for points in steps.values() if points)
        origin = max(now - WINDOW_S, min([self._since, *starts]))
        shown = {job.name for job in steps}
        return Content(
            title="cotune",
            subtitle=f"Policy {controller.fleet.policy} · the last {duration(now - origin)}",
            duration=now - origin,
            figures=_figures(controller, now),
            links=[
                LinkContent(
                    f"Pod {pod}", [p._replace(at=p.at - origin) for p in points if p.at > origin]
                )
                for pod, points in sorted(self._links.items())
            ],
            jobs=[_job(job, points, origin, now) for job, points in steps.items()],
            decisions=[
                DecisionContent(at - origin, configuration)
                for at, configuration in self._decisions
                if at > origin and configuration.job in shown
            ],
            faults=sorted(
                (
                    FaultContent(began - origin, ended - origin, "a restart or a retry", held)
                    for job in steps
                    for began, ended, _ in job.books.account.holds
                    if ended > origin and (held := {job.name: ended - began})
                ),
                key=attrgetter("at"),
            ),
            notes=list(self._notes(controller, len(jobs), origin)),
            totals=controller.totals(),
        )

    def _notes(self, controller: Controller, matches: int, origin: float) -> Iterator[str]:
        if matches > JOBS_SHOWN:
            yield f"{JOBS_SHOWN} of {matches} jobs are shown. Filter by name to see others."
        if self._since > origin:
            yield "Links and decisions are shown from when this replica took the lead."
        if any(sample.fleet_bytes is None for sample in controller.links.samples.values()):
            yield "Where a monitor cannot tell the fleet's bytes apart, they count as tenants'."


def _figures(controller: Controller, now: float) -> list[Figure]:
    live = [job_status(job, now) for job in controller.jobs.values() if job.live]
    live = [job for job in live if job.state not in ENDED]
    held_up = sum(job.state != "running" for job in live)
    frozen = controller.tuner.frozen
    return [
        Figure("Jobs", f"{len(live):,}", f"{sum(job.workers for job in live):,} workers"),
        Figure("Not running", f"{held_up:,}", bad=held_up > 0),
        Figure("Tuning", "Frozen" if frozen else "On", bad=frozen),
    ]


def _steps(job: Job, since: float) -> Iterator[StepPoint]:
    """Newest first."""
    for span in reversed(job.trace.spans()):
        if span.ended_at <= since:
            return
        yield StepPoint(span.ended_at, span.seconds, span.setting, span.loss)


def _job(job: Job, newest_first: list[StepPoint], origin: float, now: float) -> JobContent:
    status = job_status(job, now)
    steps = [point._replace(at=point.at - origin) for point in reversed(newest_first)]
    ended = job.books.account.ended_at if status.state in ENDED else now
    return JobContent(
        name=job.name,
        workers=status.workers,
        began=max(0.0, steps[0].at - steps[0].seconds) if steps else 0.0,
        ended=max(0.0, ended - origin),
        state=status.state,
        failure=status.failure,
        totals=status.totals,
        own=status.own,
        advised=status.advised,
        target_loss=status.target_loss,
        restarts=job.generation - 1,
        steps=steps,
    )
