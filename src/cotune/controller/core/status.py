"""What an operator sees of the fleet and of one job. Its steps are those that its script counts."""

from collections import defaultdict
from collections.abc import Iterable
from math import inf, isfinite
from typing import Literal, get_args

from msgspec import Struct
from msgspec.structs import replace

from cotune.controller.core.advice import advise, terms_of, why_not
from cotune.controller.core.commands import unknown_job
from cotune.controller.core.controller import Controller
from cotune.controller.core.job import Job
from cotune.controller.core.links import Links
from cotune.controller.core.placement import Profile, profile_of
from cotune.controller.core.records import JobRecord
from cotune.controller.core.trace import Span
from cotune.core.accounts import Account, Hold, Straggler, Suggestion, Totals, Usage, is_overdue
from cotune.core.configuration import Configuration, Setting
from cotune.core.entries import OF_CHECKPOINTS, Entry, EntryKind, JobOutcome, Manifest
from cotune.core.jobs import Mode
from cotune.core.messages import Standstill
from cotune.core.odometer import Odometer, in_own_steps
from cotune.core.overrides import NO_OVERRIDES, Overrides
from cotune.tuning.policy import Assessment

JobState = Literal[
    "running",
    "stalled",
    "starting",
    "waiting-for-cap",
    "waiting-for-copy",
    "restarting",
    "out-of-reach",
    "ledger-behind",
    "forking",
    "forked",
    "stopped",
    JobOutcome,
]
ENDED: tuple[JobState, ...] = ("stopped", *get_args(JobOutcome))

_HELD_S = 10.0


class JobStatus(Struct, frozen=True, kw_only=True):
    name: str
    state: JobState
    # Why it failed.
    failure: str | None
    workers: int
    pods: tuple[int, ...]
    mode: Mode | None
    generation: int
    step: int
    # The exchanges that made those steps, and the length of the last.
    rounds: int
    step_s: float | None
    # The mean over the last few steps. JSON has no NaN, so divergence is told apart.
    loss: float | None
    diverged: bool
    target_loss: float | None
    current: Configuration | None
    pending: Configuration | None
    pinned: Setting | None
    restarts: int = 0
    # The steps of the kept checkpoints, oldest first.
    checkpoints: tuple[int, ...]
    silent_s: float
    # The owner's own setting; and for a job that is not tuned, the one that it would be given.
    own: Setting | None
    advised: Setting | None
    totals: Totals
    # How often, by its last step, what a streaming pod had not landed could not be kept.
    dropped_distances: int = 0
    # Why it takes no step, if its lead knows.
    standstill: Standstill | None = None
    # As the tuner counts it.
    weight: float = 1.0
    # Its lead's connection has closed with no goodbye, as at a kill.
    has_hung_up: bool = False
    # The store refused its last save, and it trains on.
    saves_refused: bool = False
    # If so, `loss` is of other data than its target.
    target_is_held_out: bool = False
    owner: str = ""
    # The operator's terms, and whether the job has yet to take them up.
    overrides: Overrides = NO_OVERRIDES
    has_new_terms: bool = False
    # Once its steps have been timed.
    profile: Profile | None = None

    @property
    def running_profile(self) -> Profile | None:
        return self.profile if self.state == "running" else None


class LinkStatus(Struct, frozen=True, kw_only=True):
    pod: int
    capacity: float
    fleet_cap: float | None
    # The sum of the ceilings that jobs may be obeying.
    granted: float
    monitor: Literal["none", "fresh", "stale"]
    # Shares of the capacity, by its monitor. Without one, the fleet's is as its jobs report.
    load: float | None
    fleet_load: float
    # By job, the part of `granted` that is kept for silent launches.
    stranded: dict[str, float] = {}


class FleetStatus(Struct, frozen=True, kw_only=True):
    policy: str
    frozen: bool
    jobs: tuple[JobStatus, ...]
    links: tuple[LinkStatus, ...]
    # Jobs that ended long ago. Each still has at least its last checkpoint.
    archived: tuple[str, ...]
    # Of all jobs, archived ones too. Times count once for each worker.
    totals: Totals
    # By owner, of deleted jobs too.
    usage: dict[str, Usage] = {}


class Choice(Struct, frozen=True):
    """An entry of the job's log, without the checkpoint's shards."""

    number: int
    kind: EntryKind
    configuration: Configuration
    checkpoint_step: int | None
    # The committed steps that a generation began behind, and why.
    given_up: str | None = None


class Steps(Struct, frozen=True, kw_only=True):
    """One round, or the mean loss and worst codec error of several in a row."""

    generation: int
    first: int
    last: int
    setting: Setting
    loss: float | None
    diverged: bool
    learning_rate: float | None
    sent_bits: float | None = None
    codec_error: float | None
    skipped: int
    step_s: float


class Explanation(Struct, frozen=True, kw_only=True):
    job: JobStatus
    steps: tuple[Steps, ...]
    entries: tuple[Choice, ...]
    # The policy's present view: what it prefers, what that beats, and what is ruled out.
    assessments: tuple[Assessment, ...]
    # Why each setting that looks faster than the preferred one is not.
    passed_over: tuple[tuple[Setting, str], ...]
    advice: tuple[Suggestion, ...]
    terms: str
    # Its last few steps, or all if it has ended; and the share of their time on the spine in which
    # its ceiling set the pace, if this leader has seen any.
    lately: Totals
    capped: float | None
    frozen: bool
    # The time since its last step, if another should have been reported by now.
    overdue_s: float = 0.0
    # The rank that most of the wait for the slowest worker in `lately` was for.
    straggler: Straggler | None = None


_LOSS_STEPS = 10


def fleet_status(controller: Controller, now: float) -> FleetStatus:
    users = defaultdict[int, list[Job]](list)
    for job in controller.jobs.values():
        for pod in controller.links.pods_booked(job):
            users[pod].append(job)
    links = controller.links
    return FleetStatus(
        policy=controller.fleet.policy,
        frozen=controller.tuner.frozen,
        jobs=tuple(job_status(job, now) for _, job in sorted(controller.jobs.items())),
        links=tuple(_link_status(links, pod, users[pod], now) for pod in links.specs),
        archived=tuple(controller.archived),
        totals=controller.totals(),
        usage=controller.usage(),
    )


def job_status(job: Job, now: float) -> JobStatus:
    spec = job.saved.spec or (job.request.spec if job.request else None)
    recent, odometer = job.trace.last_steps(_LOSS_STEPS), job.books.account.odometer
    losses = [span.loss for span in recent if span.loss is not None and isfinite(span.loss)]
    record = _labelled(job)
    kept = {each.step: record.own_step(each) for each in record.checkpoints}
    return JobStatus(
        name=job.name,
        state=(state := _state(job, now)),
        failure=job.ending.why or None if job.ending and state in get_args(JobOutcome) else None,
        workers=spec.workers if spec else 0,
        pods=tuple(sorted(spec.pod_sizes)) if spec else (),
        mode=spec.mode if spec else None,
        generation=job.generation,
        step=_own_steps(job.step, kept, odometer),
        rounds=job.step,
        step_s=recent[-1].seconds if recent else None,
        loss=sum(losses) / len(losses) if losses else None,
        diverged=bool(recent) and recent[-1].diverged,
        target_loss=spec.target_loss if spec else None,
        current=job.confirmed and in_own_steps(job.confirmed, odometer),
        pending=in_own_steps(job.pending, odometer) if job.pending and job.live else None,
        restarts=max(job.generation - 1 - job.latest.saves - job.books.account.switches, 0),
        pinned=job.pin_for(spec),
        checkpoints=tuple(kept.values()),
        silent_s=now - job.progress.heard_at,
        own=spec.default if spec else None,
        advised=job.books.account.advised,
        totals=replace(job.books.account.totals),
        dropped_distances=job.books.account.dropped_distances,
        standstill=job.standstill(now) or _held_start(job, now),
        weight=job.weight_for(spec),
        saves_refused=job.live and job.is_refused,
        has_hung_up=job.live and job.lapsed == "silent" and job.lease.has_hung_up,
        target_is_held_out=bool(spec and spec.target_is_held_out),
        owner=spec.owner if spec else "",
        overrides=job.saved.overrides,
        has_new_terms=job.has_new_terms,
        profile=profile_of(spec, job.weight_for(spec), job.books) if spec else None,
    )


def _own_steps(rounds: int, kept: dict[int, int], odometer: Odometer) -> int:
    """The newest checkpoint tells more than an odometer that has not got past it."""
    newest, seen = max(kept, default=0), max(odometer.marks, default=(0, 0))[0]
    least = kept.get(newest, 0) if seen <= newest else 0
    return kept.get(rounds, max(odometer.after(rounds), least))


def explain(
    controller: Controller, now: float, name: str, first: int, last: int, log: Iterable[Entry]
) -> Explanation:
    """`log` is the job's kept entries, in order."""
    job = find_job(controller, now, name)
    odometer, record = job.books.account.odometer, _labelled(job)
    entries = [
        Choice(
            entry.number,
            entry.kind,
            in_own_steps(entry.configuration, odometer),
            record.own_step(saved) if (saved := _named_by(entry)) else None,
            _given_up(entry, odometer),
        )
        for entry in log
    ]
    entries = _in_range(entries, first, last)
    steps = (_steps(span, odometer) for span in job.trace.spans())
    spec, account, recent = job.admitted, job.books.account, job.books.recent
    assessments = tuple(controller.tuner.policy.assess(name)) if spec else ()
    advice, passed_over, lately = account.suggestions, [], Account()
    if spec and assessments and recent:
        advice, left_s = advise(spec, assessments, recent), assessments[0].left_s or 0
        faster = (each for each in assessments if (each.left_s or inf) < left_s)
        passed_over = [
            (e.setting, why_not(spec, e.setting, recent)) for e in faster if not e.ruled_out
        ]
    for step in recent:
        lately.add(step, 0.0)
    lately = lately if recent and job.live else account
    slow = lately.straggler
    transfers = [each for step in recent for each in step.transfers]
    busy_s = sum(each.busy_s for each in transfers)
    return Explanation(
        job=job_status(job, now),
        steps=tuple(each for each in steps if each.last >= first and each.first <= last),
        entries=tuple(entries),
        assessments=assessments,
        passed_over=tuple(passed_over),
        advice=advice,
        terms=terms_of(latest, job.pin_for(latest)) if (latest := job.latest.spec) else "",
        lately=replace(lately.totals),
        capped=sum(each.capped_s for each in transfers) / busy_s if busy_s else None,
        frozen=controller.tuner.frozen,
        overdue_s=now - hold.began if (hold := present_hold(job, now)) else 0.0,
        straggler=slow if slow and slow.lead_s > lately.totals.stragglers_s / 2 else None,
    )


def present_hold(job: Job, now: float) -> Hold | None:
    account = job.books.account
    if not job.live or not account.step_s or account.is_rest or _state(job, now) in ENDED:
        return None
    # Only this leader's clock can show that it stands still, but the last one's tells since when.
    seen = account.ended_at if job.books.recent else job.progress.known_since
    began = min(account.ended_at or seen, seen)
    return Hold(began, now, "overdue") if is_overdue(now - seen, account.step_s) else None


def _named_by(entry: Entry) -> Manifest | None:
    return entry.unacknowledged if entry.kind == "unacknowledged" else entry.checkpoint


def _in_range(entries: list[Choice], first: int, last: int) -> list[Choice]:
    """With the decision that is in force as the range begins, and any deferral of it."""

    def step(entry: Choice) -> int:
        if entry.kind in OF_CHECKPOINTS and entry.checkpoint_step is not None:
            return entry.checkpoint_step
        return entry.configuration.effective_step

    earlier = [entry for entry in entries if step(entry) < first]
    decided = [entry.number for entry in earlier if entry.kind in ("generation", "change")]
    deferred = [entry.number for entry in earlier if entry.kind == "deferral"]
    in_force = decided[-1:] + [number for number in deferred[-1:] if [number] > decided[-1:]]
    return [entry for entry in entries if first <= step(entry) <= last or entry.number in in_force]


def _given_up(entry: Entry, odometer: Odometer) -> str | None:
    if not (lost := entry.given_up):
        return None
    first = odometer.during(entry.configuration.effective_step)
    return replace(lost, last=max(first, odometer.after(lost.last))).told(first)


def find_job(controller: Controller, now: float, name: str) -> Job:
    if job := controller.find(now, name):
        return job
    raise unknown_job(name, controller.jobs)


def _labelled(job: Job) -> JobRecord:
    return job.findings.labelled(job.with_account(job.saved))


def _held_start(job: Job, now: float) -> Standstill | None:
    """Why a lead's request for a generation has not been granted, which only the leader knows."""
    if not job.request or (waited_s := job.holders.waited_s(now)) < _HELD_S:
        return None
    if job.evicting:
        return Standstill("launch", "earlier workers may hold later steps, or still send", waited_s)
    if job.opening:
        return Standstill("cap", "other jobs have yet to make room on its links", waited_s)
    return Standstill("store", "the store has yet to show which checkpoint is its last", waited_s)


def _state(job: Job, now: float) -> JobState:
    if job.cancelled:
        return "cancelled"
    if job.behind:
        return "ledger-behind"
    if job.latest.is_forking:
        return "forking"
    if job.request and job.evicting:
        return "waiting-for-copy"
    if job.request:
        return "waiting-for-cap" if job.opening else "starting"
    if job.latest.entry is None:
        return "forked" if job.latest.checkpoints else "starting"
    if job.is_stopped:
        return "stopped"
    is_stalled = (standstill := job.standstill(now)) and standstill.is_fault
    if job.only_seems_ended:
        return "stalled" if is_stalled else "restarting"
    if outcome := job.outcome:
        return outcome
    if job.in_touch and not job.running:
        return "restarting"
    if is_stalled:
        return "stalled"
    silent = now - job.progress.heard_at > job.lease.silent_after_s
    if job.lease.has_hung_up and not (job.in_touch or silent or job.lapsed):
        return "restarting"
    return "running" if job.running and not silent else "out-of-reach"


def _steps(span: Span, odometer: Odometer) -> Steps:
    return Steps(
        generation=span.generation,
        first=odometer.during(span.first),
        last=max(odometer.after(span.last), odometer.during(span.first)),
        setting=span.setting,
        loss=None if span.diverged else span.loss,
        diverged=span.diverged,
        learning_rate=span.learning_rate,
        sent_bits=span.sent_bits,
        codec_error=span.codec_error,
        skipped=span.skipped,
        step_s=span.seconds / span.steps,
    )


def _link_status(links: Links, pod: int, jobs: list[Job], now: float) -> LinkStatus:
    link, is_stale = links.specs[pod], links.is_stale(now, pod)
    load, fleet_rate = None, sum(_send_rate(job, pod) for job in jobs if job.running)
    if not is_stale and (sample := links.samples.get(pod)):
        load = sample.total_bytes / sample.seconds / link.capacity
        if sample.fleet_bytes is not None:
            fleet_rate = sample.fleet_bytes / sample.seconds
    return LinkStatus(
        pod=pod,
        capacity=link.capacity,
        fleet_cap=link.fleet_cap,
        granted=sum(links.booked(job, pod) for job in jobs),
        monitor="none" if not link.monitored else "stale" if is_stale else "fresh",
        load=load,
        fleet_load=fleet_rate / link.capacity,
        stranded={job.name: held for job in jobs if (held := links.stranded(job, pod))},
    )


def _send_rate(job: Job, pod: int) -> float:
    steps = job.books.recent
    sent = sum(each.sent_bytes for step in steps for each in step.transfers if each.pod == pod)
    return sent / (sum(step.step_s for step in steps) or inf)
