"""The live report's content: the last half hour, as the leading replica knows it."""

import struct
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from operator import attrgetter

from msgspec.structs import replace

from cotune.controller.core.controller import Controller
from cotune.controller.core.job import Job
from cotune.controller.core.status import ENDED, job_status, present_hold
from cotune.controller.core.trace import Span
from cotune.core.configuration import Configuration, Reason
from cotune.core.entries import OF_CHECKPOINTS, Entry
from cotune.core.measurements import LinkSample
from cotune.core.odometer import in_own_steps
from cotune.history.report.content import (
    Content,
    DecisionContent,
    Figure,
    JobContent,
    LinkContent,
    LinkPoint,
    StepPoint,
)
from cotune.history.report.formats import count, duration, some
from cotune.history.results.holds import Episodes

WINDOW_S = 1800.0
# Drawing a job takes about 10 ms of the leader's time.
JOBS_SHOWN = 50
_KEPT_SAMPLES = 1800
# In the ledger, a restart carries the reason of the last decision.
_AS_BEFORE = Reason("restarted", "the job started again, at the setting that it had")
# A `LinkPoint`, in a fifth of the memory.
_POINT = struct.Struct("4d")


class Recent:
    """The links as this term has seen them. All else is from the ledger, and outlasts a term."""

    def __init__(self, now: float) -> None:
        self._since = now
        self._links: dict[int, bytearray] = defaultdict(bytearray)

    def sampled(self, now: float, sample: LinkSample, capacity: float) -> None:
        room, fleet = sample.seconds * capacity, sample.fleet_bytes or 0.0
        point = LinkPoint(now, sample.seconds, (sample.total_bytes - fleet) / room, fleet / room)
        packed = self._links[sample.pod]
        packed += _POINT.pack(*point)
        del packed[: -_KEPT_SAMPLES * _POINT.size]

    def content(
        self, controller: Controller, now: float, first: str, log: Callable[[str], Iterable[Entry]]
    ) -> Content:
        """Where not all jobs fit, those whose names contain `first` come first, then live ones."""
        jobs = [job for job in controller.jobs.values() if job.saved.spec or job.saved.checkpoints]
        jobs.sort(key=lambda j: (j.name != first, first.lower() not in j.name.lower(), not j.live))
        shown = sorted(jobs[:JOBS_SHOWN], key=lambda job: (not job.live, job.name))
        spans, since = {job: job.trace.spans() for job in shown}, now - WINDOW_S
        steps = {job: _steps(spans[job], since) for job in shown}
        starts = (points[0].at - points[0].seconds for points in steps.values() if points)
        origin = max(since, min([self._since, *starts]))
        decisions = (each for job in shown for each in _decisions(job, spans[job], log, now))
        faults = Episodes()
        for job in shown:
            for hold in filter(None, [*job.books.account.holds, present_hold(job, now)]):
                faults.add(job.name, hold)
        links = [self._link(controller, pod, now, origin) for pod in controller.links.specs]
        return Content(
            title="cotune",
            subtitle=f"Policy {controller.fleet.policy} · the last {duration(now - origin, 2)}"
            " · times are UTC",
            began=origin,
            ended=now,
            figures=list(_figures(controller, now, links)),
            links=links,
            jobs=[_job(job, points, origin, now) for job, points in steps.items()],
            decisions=sorted((each for each in decisions if each.at > since), key=attrgetter("at")),
            faults=[each for each in faults.in_order() if each.end > origin],
            notes=list(self._notes(controller, len(jobs), origin, first)),
            totals=controller.totals(),
        )

    def _link(self, controller: Controller, pod: int, now: float, origin: float) -> LinkContent:
        links, warning = controller.links, ""
        silent_s = now - max(links.sampled_at.get(pod, now), self._since)
        if silent_s > links.stale_after_s:
            warning = f"its monitor is stale: silent for {duration(silent_s, 2)}"
        kept = map(LinkPoint._make, _POINT.iter_unpack(self._links[pod]))
        points = [each for each in kept if each.at > origin]
        return LinkContent(f"Pod {pod}", points, links.specs[pod].monitored, warning)

    def _notes(
        self, controller: Controller, jobs: int, origin: float, wanted: str
    ) -> Iterator[str]:
        if wanted and (ended := [it for it in controller.archived if wanted.lower() in it.lower()]):
            yield f"{ended[0]} ended too long ago to be drawn. `cotune explain` still tells of it."
        if jobs > JOBS_SHOWN:
            yield f"{JOBS_SHOWN} of {jobs} jobs are shown. Filter by name to see others."
        if self._since > origin and controller.links.sampled_at:
            yield "Links are measured from when this replica took the lead."
        if any(sample.fleet_bytes is None for sample in controller.links.samples.values()):
            yield "Where a monitor cannot tell the fleet's bytes apart, they count as tenants'."


def _figures(controller: Controller, now: float, links: list[LinkContent]) -> Iterator[Figure]:
    live = [job_status(job, now) for job in controller.jobs.values() if job.live]
    live = [job for job in live if job.state not in ENDED]
    held_up = sum(job.state != "running" for job in live)
    workers = sum(job.workers for job in live)
    frozen = controller.tuner.frozen
    yield Figure("Jobs", f"{len(live):,}", f"launched with {count(workers, 'worker')}")
    yield Figure("Held up", f"{held_up:,}", bad=held_up > 0)
    ended = (job for job in controller.jobs.values() if job.outcome == "failed")
    if failed := sorted(job.name for job in ended if job_status(job, now).state == "failed"):
        yield Figure("Failed", f"{len(failed):,}", some(failed), bad=True)
    if stopped := sorted(job.name for job in controller.jobs.values() if job.is_stopped):
        yield Figure("Stopped", f"{len(stopped):,}", some(stopped))
    yield Figure("Tuning", "Frozen" if frozen else "On", bad=frozen)
    if stale := [link.name for link in links if link.warning]:
        yield Figure("Stale monitors", str(len(stale)), ", ".join(stale), bad=True)


def _steps(spans: list[Span], since: float) -> list[StepPoint]:
    return [
        StepPoint(
            stay.ended_at,
            stay.seconds,
            stay.setting,
            span.loss,
            None if span.several else span.sent_bits,
        )
        for span in spans
        for stay in span.stays
        if stay.ended_at > since
    ]


def _decisions(
    job: Job, spans: list[Span], log: Callable[[str], Iterable[Entry]], now: float
) -> Iterator[DecisionContent]:
    """The ledger keeps no times, so each is dated by the step at which it took effect."""
    versions: dict[tuple[int, int], Configuration] = {}
    decided = saving = None
    for entry in log(job.name):
        each = entry.configuration
        saving = each.generation if entry.only_saves else saving
        if each.generation == saving:
            continue
        is_repeat, decided = decided == (each.reason, each.setting), (each.reason, each.setting)
        if entry.kind == "generation" and is_repeat:
            each = replace(each, reason=_AS_BEFORE)
        if entry.kind not in OF_CHECKPOINTS or not versions:
            versions[each.generation, each.version] = each
    newest = job.confirmed.version if job.confirmed else 0
    for each in versions.values():
        position = (each.generation, each.effective_step)
        index = bisect_left(spans, position, key=attrgetter("generation", "last"))
        at = now if job.live else job.books.account.ended_at
        if index < len(spans):
            span = spans[index]
            ahead = min((span.last + 1 - each.effective_step) / span.steps, 1.0)
            at = span.ended_at - span.seconds * ahead
        has_run = each.version <= newest and not each.why_empty
        yield DecisionContent(at, in_own_steps(each, job.books.account.odometer), has_run)


def _job(job: Job, steps: list[StepPoint], origin: float, now: float) -> JobContent:
    status = job_status(job, now)
    ended = job.books.account.ended_at if status.state in ENDED else now
    return JobContent(
        name=job.name,
        workers=status.workers,
        began=max(origin, steps[0].at - steps[0].seconds) if steps else ended,
        ended=ended,
        state=status.state,
        failure=status.failure,
        totals=status.totals,
        advised=status.advised,
        target_loss=status.target_loss,
        target_is_held_out=status.target_is_held_out,
        restarts=status.restarts,
        step=status.step,
        steps=steps,
    )
