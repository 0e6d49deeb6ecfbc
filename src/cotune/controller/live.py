"""The live report's content: the last half hour, as the leading replica knows it."""

from collections import defaultdict, deque
from collections.abc import Iterator

from cotune.controller.core.controller import Controller
from cotune.controller.core.job import Job
from cotune.controller.core.status import job_status
from cotune.core.configuration import Configuration
from cotune.core.measurements import LinkSample
from cotune.history.report.content import (
    Content,
    DecisionContent,
    Figure,
    JobContent,
    LinkContent,
    LinkPoint,
    StepPoint,
)

WINDOW_S = 1800.0
# Drawing a job takes about 10 ms of the leader's time.
JOBS_SHOWN = 50
_KEPT_SAMPLES = 1800
_KEPT_DECISIONS = 2000
_REFRESH_S = 10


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
        jobs = [job for job in controller.jobs.values() if job.saved.spec and matching in job.name]
        jobs.sort(key=lambda job: (not job.live, job.name))
        steps = {job: list(_steps(job, now - WINDOW_S)) for job in jobs[:JOBS_SHOWN]}
        starts = (points[-1].at - points[-1].seconds for points in steps.values() if points)
        origin = max(now - WINDOW_S, min([self._since, *starts]))
        shown = {job.name for job in steps}
        return Content(
            title="cotune",
            subtitle=f"Live · policy {controller.fleet.policy} · the last {now - origin:,.0f} s",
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
            notes=list(self._notes(controller, len(jobs), origin)),
            refresh_s=_REFRESH_S,
        )

    def _notes(self, controller: Controller, matches: int, origin: float) -> Iterator[str]:
        if matches > JOBS_SHOWN:
            yield f"{JOBS_SHOWN} of {matches} jobs are shown. Add ?jobs=TEXT to choose by name."
        if self._since > origin:
            yield "Links and decisions are shown from when this replica took the lead."
        if any(sample.fleet_bytes is None for sample in controller.links.samples.values()):
            yield "Where a monitor cannot tell the fleet's bytes apart, they count as tenants'."


def _figures(controller: Controller, now: float) -> list[Figure]:
    live = [job_status(job, now) for job in controller.jobs.values() if job.live]
    held_up = sum(job.state != "running" for job in live)
    frozen = controller.tuner.frozen
    return [
        Figure("Jobs", f"{len(live):,}", f"{sum(job.workers for job in live):,} workers"),
        Figure("Not running", f"{held_up:,}", bad=held_up > 0),
        Figure("Tuning", "Frozen" if frozen else "On", bad=frozen),
    ]


def _steps(job: Job, since: float) -> Iterator[StepPoint]:
    """Newest first. Leads report only durations, so these are laid back from the last report."""
    at = job.progress.heard_at
    for span in reversed(job.trace.spans()):
        if at <= since:
            return
        yield StepPoint(at, min(span.seconds, at - since), span.setting, span.loss)
        at -= span.seconds


def _job(job: Job, newest_first: list[StepPoint], origin: float, now: float) -> JobContent:
    assert job.saved.spec
    is_running = job_status(job, now).state == "running"
    steps = [point._replace(at=point.at - origin) for point in reversed(newest_first)]
    return JobContent(
        name=job.name,
        workers=job.saved.spec.workers,
        began=steps[0].at - steps[0].seconds if steps else 0.0,
        ended=max(0.0, (now if job.live else job.progress.heard_at) - origin),
        state="ended" if job.outcome else "running" if is_running else "unfinished",
        target_loss=job.saved.spec.target_loss,
        restarts=job.generation - 1,
        steps=steps,
    )
