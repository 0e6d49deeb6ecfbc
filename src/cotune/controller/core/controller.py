"""The leading replica's whole logic. Events come in; writes and sends come out.

One `Controller` is made from the ledger at each election, and is discarded with the leadership.
All that is owed goes out in one transaction at a time, and no lead hears of it until it is saved.
"""

from collections.abc import Collection, Iterator, Mapping
from itertools import islice
from math import inf

from msgspec.structs import replace

from cotune.controller.core import records
from cotune.controller.core.admission import MAX_LIVE_JOBS, spec_fault
from cotune.controller.core.author import Author, switches
from cotune.controller.core.batch import Batch
from cotune.controller.core.commands import apply_command, require_at_rest, unknown_job
from cotune.controller.core.findings import Findings, Located
from cotune.controller.core.job import Job
from cotune.controller.core.links import Links
from cotune.controller.core.origins import awaited_by, is_outdone
from cotune.controller.core.records import FleetRecord, JobRecord
from cotune.controller.core.retention import WHOLE_ENDED_JOBS, Retention
from cotune.controller.core.shelf import load_jobs
from cotune.controller.core.stamps import closing, stamped
from cotune.controller.core.thinning import older_allowed, older_of, thinned
from cotune.controller.core.tuner import Tuner
from cotune.controller.core.vacancies import Vacancies
from cotune.controller.core.work import (
    Collect,
    Command,
    Delete,
    Done,
    Freeze,
    Reserve,
    Seed,
    Send,
    StepDown,
    Weigh,
    Work,
)
from cotune.controller.core.writer import Writer
from cotune.core.accounts import Totals, Usage, fleet_totals, total_usage
from cotune.core.configuration import Reason
from cotune.core.errors import InputError
from cotune.core.jobs import FleetSpec
from cotune.core.measurements import LinkSample
from cotune.core.messages import LEDGER_BEHIND, REPORT_GAP, GenerationRequest, Report, Update
from cotune.core.terms import under
from cotune.core.transactions import Outcome
from cotune.tuning.policy import Policy

# What has been learned is saved with each change of setting, and this often. Leads keep the rest.
SAVE_EVERY_S = 30.0
_TRACES_A_WRITE = 8
# A report costs about as much as the step in it, so a large fleet sends fewer, fuller ones.
_REPORTS_AN_INTERVAL = 300
# While so many launches wait for the leader itself, or its reports queue up, it prices no steps and
# plans only at one tick in so many.
_RUSH_JOBS, _RUSH_PLAN_EVERY, _RUSH_LASTS_S = 50, 5, 2.0
_SUPERSEDED = Reason("refused", "another lead has begun this job, and was launched after this one")


class Controller:
    """`stored` is all that the ledger holds under `records.STATE`.

    With `has_store`, a `Collect` must be answered with `surveyed`, or no job can be launched.
    """

    def __init__(
        self,
        fleet: FleetSpec,
        policy: Policy,
        stored: Mapping[str, bytes],
        now: float,
        has_store: bool = False,
    ) -> None:
        self.fleet, self._has_store = fleet, has_store
        self.links, self.vacancies = Links(fleet), Vacancies()
        self.jobs = load_jobs(stored, now, fleet)
        self.links.recount(self.jobs.values())
        shared = FleetRecord()
        if records.FLEET in stored:
            shared = records.decode(records.FLEET, stored[records.FLEET], FleetRecord)
        self.tuner = Tuner(now, fleet, policy, self.links, self.jobs, shared)
        self._author = Author(self.links, self.tuner.open_generation, self.tuner.turns, has_store)
        self.era = stored.get(records.ERA, b"").decode()
        self._retention = Retention(stored, shared, fleet.ended_jobs_kept, self.era)
        self._writer = Writer(stored.get(records.SERIAL))
        # Jobs that may owe the ledger something, the longest waiting first.
        self._owing: dict[Job, None] = {}
        # Those that owe only their latest steps, for which no entry should wait.
        self._unsaved: dict[Job, None] = {}
        # Jobs that must make room in the store, and how many older checkpoints each keeps.
        self._older_allowed: dict[str, int] = {}
        # Otherwise only an upload that the store refuses shows it to be full.
        self._is_room_measured = False
        self._launching: set[Job] = set()
        self._searches_skipped, self._rushed_until = -1, -inf
        self._batch = Batch()
        self._fleet_commands: list[int] = []
        self._fleet_due_at = now + SAVE_EVERY_S
        for index, job in enumerate(self.jobs.values()):
            job.saved_trace.schedule(now + SAVE_EVERY_S * (index + 1) / len(self.jobs))

    @property
    def archived(self) -> Collection[str]:
        return self._retention.archive.keys()

    def hurry(self, now: float) -> None:
        self._rushed_until = now + _RUSH_LASTS_S

    def totals(self) -> Totals:
        """Of every job that the ledger holds."""
        specs = ((job, job.latest.spec) for job in self.jobs.values())
        present = [(job.books.account.totals, spec.workers) for job, spec in specs if spec]
        return fleet_totals([*present, (self._retention.totals(), 1)])

    def usage(self) -> dict[str, Usage]:
        """By owner, of every job that there has ever been."""
        accounts = ((job.books.account, job.latest.spec) for job in self.jobs.values())
        present = [account.by_owner(spec.workers) for account, spec in accounts if spec]
        return total_usage([*present, *self._retention.usages()])

    def find(self, now: float, name: str) -> Job | None:
        """The job, which is brought back from the archive if it is there."""
        job = self.jobs.get(name)
        if job is None and (job := self._retention.revive(name, now, self.fleet)):
            self.jobs[name] = job
        return job

    def report(self, now: float, name: str, report: Report) -> list[Work]:
        """A report from a lead that has proved to be of job `name`."""
        if report.inquires:
            known = self.find(now, name)
            return [Send(name, known.answer_inquiry(now) if known else Update(), inquirers=True)]
        job = self.find(now, name) or self._add(now, name)
        is_stranger = job.latest.has_begun and report.life not in (None, job.latest.life)
        # After a restore, the cancel may be of an earlier job of this name.
        is_early = job.cancelled and report.request and self._is_unsurveyed(job)
        work: list[Work] = [self._send(job)] if is_stranger else []
        if not (is_stranger or is_early):
            work = self._hear(now, job, report)
        is_waiting = is_stranger or report.request or job.behind or report.witnessed > job.number
        if is_waiting and self._is_unsurveyed(job) and not self.is_emptying(name):
            work.append(Collect(name, job.with_account(job.saved), is_awaited=True))
        return work

    def _hear(self, now: float, job: Job, report: Report) -> list[Work]:
        if report.witnessed > job.number or job.behind:
            return self._hear_witness(job, report)
        if report.entry:  # A late copy: that entry has been adopted since.
            return []
        if report.follows is not None and report.follows > job.trace.position:
            job.lost_touch()
            return [self._send(job, resend=True)]
        self.tuner.observe(now, job, report, prices=now > self._rushed_until)
        if report.more:
            job.lost_touch()
            return []
        was_in_touch = job.in_touch
        owes = job.hear(now, report)
        # A pin may have reached a new leader before the job's lead did.
        if job.pinned and not was_in_touch and (correction := self.tuner.correction(now, job)):
            job.propose(correction)
            owes = True
        if report.needs_room and not self._is_room_measured and job.gives_room(now, report):
            self._older_allowed[job.name], owes = len(older_of(job.latest.checkpoints)) - 1, True
        refusal = report.request and self._hear_request(job, report.request)
        self.links.count(job)
        if refusal and report.request:  # Another launch of the job may be training.
            return [_refusing(job, report.request.token, refusal)]
        work: list[Work] = []
        if report.supersedes is not None:
            job.drop_request(report.supersedes)
            work.append(_refusing(job, report.supersedes, _SUPERSEDED))
        saved = job.saved
        awaited = awaited_by(now, job, job.request) if job.request else None
        evicted = bool(job.request and (awaited or self.links.may_be_using_grant(job)))
        job.waits_for_copy(now, evicted, report, awaited)
        has_news = report.joining or (saved.entry and report.witnessed < saved.entry.number)
        # A launch that is back from silence must hear at once that its other half is gone.
        is_due = saved.cancelled or evicted or has_news or saved.rations.share < saved.rations.due
        if is_due or job.has_new_terms or self.links.awaits_cut_of(job):
            work.append(self._send(job))
        if owes or job.request:
            self._owing[job] = None
            work += self._write(now)
        return work

    def hung_up(self, now: float, name: str, last: Report) -> None:
        """The connection of the lead that sent `last` was closed by it, or by a firewall."""
        if job := self.jobs.get(name):
            job.hung_up(now, last, self.links.unnoticed_exit_s(job))

    def withdraw(self, name: str, last: Report) -> None:
        """The connection that brought `last` has ended. If its lead lives, it will ask again."""
        if job := self.jobs.get(name):
            job.withdraw(last)

    def disconnected(self, name: str) -> None:
        """No lead of the job is connected any more."""
        if job := self.jobs.get(name):
            job.disconnected()
            if job.latest == JobRecord() and not job.behind and job not in self._owing:
                self.tuner.release(job.progress.heard_at, job)
                del self.jobs[name]

    def link_sample(self, now: float, sample: LinkSample) -> bool:
        """Return whether it was used. One that spans a pause of its monitor is not."""
        links = self.links
        if sample.pod not in links.sampled_at or not 0 < sample.seconds <= links.stale_after_s:
            return False
        links.sampled_at[sample.pod], links.samples[sample.pod] = now, sample
        self.tuner.policy.observe_link(now, sample)
        return True

    def tick(self, now: float) -> list[Work]:
        """Call once every control interval."""
        for job in self.jobs.values():
            job.tick(now, self.links.may_be_using_grant(job))
        self.links.recount(self.jobs.values())
        for job in filter(self.links.lets_widen, self.jobs.values()):
            job.widen()
            self.links.count(job)
        self._launching = {
            it for it in self._launching if it.request and not (it.opening or it.evicting)
        }
        every = 1 if now > self._rushed_until else _RUSH_PLAN_EVERY
        self._searches_skipped = (self._searches_skipped + 1) % every
        self.tuner.plan(now, searches=not self._searches_skipped)
        for job in self.jobs.values():
            if job.decision or job.must_save or job.request or _is_ending(job):
                self._owing[job] = None
            if job.saved_trace.lags and job.saved_trace.is_due(now):
                self._unsaved[job] = None
        retries = [] if self._writer.busy else self._retention.retries(now)
        asks = [
            Send(job.name, replace(self._send(job).update, silent_doors=doors))
            for job, doors in self.vacancies.to_try(now, self.jobs.values())
        ]
        return [*retries, *asks, *self._write(now)]

    def store_has_room(self, now: float, spare_bytes: float) -> list[Work]:
        """Uploads may take at most this much. If that is little, older checkpoints give way."""
        self._is_room_measured = True
        jobs = [*filter(self._may_thin, self.jobs.values())]
        kept = {job.name: job.latest.checkpoints for job in jobs}
        allowed = older_allowed(kept, [job.name for job in jobs if job.live], spare_bytes)
        self._older_allowed |= allowed
        self._owing |= dict.fromkeys(self.jobs[name] for name in allowed)
        return self._write(now)

    def _may_thin(self, job: Job) -> bool:
        """Any other may have failed or stopped, and its newest checkpoint may be a ruined one."""
        trains = job.in_touch and job.ended_generation < job.generation
        return bool(trains or self._retention.closing(job.latest)) and not job.behind

    def record(self, now: float, name: str) -> JobRecord:
        """As saved. Blank for a job that the ledger does not hold."""
        return (self.find(now, name) or self._blank(now, name)).saved

    def to_review(self) -> Iterator[tuple[str, JobRecord]]:
        """The jobs that a new leader compares with the store, each as it is when its turn comes."""
        return ((name, self.jobs[name].saved) for name in list(self.jobs) if name in self.jobs)

    def surveyed(self, now: float, name: str, findings: Findings) -> list[Work]:
        """What the store holds of a job, which the ledger may never have heard of."""
        if self._is_forgotten(self.jobs.get(name) or self._blank(now, name)):
            if self._retention.spares(name, findings):
                self._retention.release(name)
            elif self.is_emptying(name):
                return []
            else:
                findings = Findings()
        is_news = findings.record or findings.own_steps or "done" in findings.crossings.values()
        job = self.find(now, name) if is_news else self.jobs.get(name)
        if findings.record and (job is None or findings.replaces(job.with_account(job.latest))):
            job = self._succeed(now, name)
        if job:
            job.survey(now, findings)
            self._retention.is_due |= job.latest.has_ended
            if job.request or job.is_catching_up or findings.own_steps or job.crossed:
                self._owing[job] = None
        return self._write(now)

    def spares(self, name: str, findings: Findings) -> bool:
        """Whether a `Collect` with no record must delete nothing after all."""
        return not self.is_emptying(name) or self._retention.spares(name, findings)

    def is_emptying(self, name: str) -> bool:
        return name in self._retention.uncollected

    def checkpoint(
        self,
        now: float,
        name: str,
        step: int | None,
        findings: Findings,
        adopts: bool = False,
        before: int | None = None,
    ) -> Located:
        job = self._named(now, name, findings)
        return findings.locate(
            name, findings.merged(job.with_account(job.saved)), step, adopts, before
        )

    def emptied(self, name: str) -> None:
        """A `Collect` with no record has been done."""
        self._retention.release(name)

    def command(
        self, now: float, command_id: int, command: Command, findings: Findings | None = None
    ) -> list[Work]:
        """`Done` follows once it is saved. Raises `InputError` if it cannot be obeyed.

        `Reserve`, `Seed`, `Adopt` and `Delete` go by `findings`, if there is a store.
        """
        if isinstance(command, Freeze):
            self.tuner.frozen = command.frozen
            self._fleet_commands.append(command_id)
            return self._write(now)
        if isinstance(command, Delete):
            self._delete(now, command.job, findings or Findings())
            self._fleet_commands.append(command_id)
            return self._write(now)
        if isinstance(command, Reserve | Seed):
            job = self.find(now, command.job) or self._blank(now, command.job)
        else:
            job = self._named(now, command.job, findings or Findings())
        if self.is_emptying(command.job):
            raise InputError(f"an old job named {command.job!r} is still being deleted")
        if findings:
            job.survey(now, findings)
        apply_command(now, job, command, self._retention.last_life, self.era)
        if isinstance(command, Weigh):
            self.tuner.reweigh(now, job)
        self.jobs[job.name] = job
        job.commanded(command_id)
        job.propose(self.tuner.correction(now, job))
        self._owing[job] = None
        return self._write(now)

    def written(self, now: float, transaction_id: int, outcome: Outcome) -> list[Work]:
        if not self._writer.awaits(transaction_id):
            return []
        if outcome is not Outcome.SAVED:
            return [StepDown(f"a write ended as {outcome}")]
        self._writer.saved(now)
        self.tuner.turns.written(now)
        return self._announce(now) + self._write(now)

    def _send(self, job: Job, resend: bool = False, refusal: Reason | None = None) -> Send:
        capacity = self.links.unlimited(spec) if (spec := job.saved.spec) else inf
        life = job.saved.life if job.saved.has_begun else None
        update = replace(job.update(resend, refusal), capacity=capacity, life=life)
        gap = min(max(REPORT_GAP, self.tuner.planned / _REPORTS_AN_INTERVAL), 1.0)
        job.progress.reports_every(gap * self.fleet.control_interval)
        update = replace(update, report_gap=gap, room_for=self.links.room_for(job))
        return Send(job.name, replace(update, makes_way=self.links.awaits_cut_of(job)))

    def _delete(self, now: float, name: str, findings: Findings) -> None:
        job = self.find(now, name)
        # A repeat may follow a failover that hid the first one's success, or a late upload.
        if self._retention.refusal(job or self._blank(now, name)):
            if not (self.is_emptying(name) or findings.may_have_record):
                self._retention.forget(name, JobRecord())
            return
        if job is None:
            # With a record or a snapshot, it may be a job that a restore has hidden.
            if not findings.has_own_objects or findings.may_have_record or findings.positions:
                raise unknown_job(name, self.jobs)
            return self._retention.forget(name, JobRecord())
        require_at_rest(job, job in self._owing)
        if findings.outlives(records.Doom.of(name, job.latest)):
            raise InputError(
                f"the store has a later record of job {name!r}, which the leader has yet to take"
                " up; see `cotune status`, and try again"
            )
        del self.jobs[name]
        self._retention.forget(name, job.with_account(job.latest))

    def _named(self, now: float, name: str, findings: Findings) -> Job:
        """Blank if only the store knows it."""
        if job := self.find(now, name):
            return job
        job = self._blank(now, name)
        if self._is_forgotten(job) or not (findings.record or findings.strays):
            raise unknown_job(name, self.jobs)
        return job

    def _is_forgotten(self, job: Job) -> bool:
        is_absent = job.name not in self.archived
        return self.is_emptying(job.name) or (is_absent and bool(self._retention.refusal(job)))

    def _is_unsurveyed(self, job: Job) -> bool:
        return self._has_store and not job.surveyed

    def _absence(self, job: Job) -> str | None:
        """Why the name has no job to launch. After a restore, only the store can tell."""
        if job.latest.is_forking and not (job.is_catching_up or job.seed):
            return "its fork is under way, or was cut short; repeat `cotune fork` if need be"
        return self._retention.refusal(job)

    def _succeed(self, now: float, name: str) -> Job:
        """A job that only the store knows, in place of any earlier one of its name."""
        old = self.jobs.get(name)
        if old and old.latest.is_blank:
            return old
        if old:
            self._owing.pop(old, None)
            self._batch.jobs.pop(old, None)
            self._fleet_commands += old.batched()
            self.tuner.release(now, old)
        job = self.jobs[name] = Job(name, JobRecord(), now, self.fleet, archived=bool(old))
        if old:
            self.links.recount(self.jobs.values())
        return job

    def _blank(self, now: float, name: str) -> Job:
        return Job(name, JobRecord(), now, self.fleet)

    def _add(self, now: float, name: str) -> Job:
        job = self.jobs[name] = self._blank(now, name)
        return job

    def _hear_witness(self, job: Job, report: Report) -> list[Work]:
        """The ledger lacks entries that a lead has seen: hold the job, and have the lead say so."""
        job.lost_touch()
        if why := self._absence(job):  # Its entry would name a deleted checkpoint.
            is_sure = not self._is_unsurveyed(job)
            return [self._send(job, refusal=Reason("refused", why))] * is_sure
        spec = report.spec
        usable = spec and not spec_fault(job.name, spec, self.links.specs)
        job.testimony.hear(report, spec if usable else None)
        if job.cancelled and job.testimony.evidence:  # Its end must follow its lead's entry.
            job.testimony.accept()
            self._owing[job] = None
        return [] if job.testimony.evidence else [self._send(job)]

    def _hear_request(self, job: Job, request: GenerationRequest) -> Reason | None:
        """Note a request for a generation, or return why the job may not run."""
        if request.after > job.generation:
            lost = f"its workers were in generation {request.after}, which the ledger does not hold"
            return Reason(LEDGER_BEHIND, lost)
        if job.cancelled or request.after < job.generation or request.token == job.latest.token:
            return None
        is_fresh = not (request.live or job.is_catching_up)
        if is_fresh and (why := job.findings.refusal(job.latest)):
            return Reason("refused", why)
        if is_outdone(request, job.request):
            return None
        repeated = job.request and job.request.token == request.token
        absence = self._absence(job)
        if repeated or self.is_emptying(job.name) or (absence and self._is_unsurveyed(job)):
            return None
        fault = spec_fault(job.name, request.spec, self.links.specs) or absence
        if not (fault or request.holds or request.live):  # Those must be able to save.
            fault = self.links.refusal(job, request.spec)
            if job.overrides.given and request.spec.limits is None:
                fault = "cotune 0.5.1 cannot follow its terms; upgrade, or see `cotune terms`"
        if not job.live and len(self.jobs) > MAX_LIVE_JOBS + WHOLE_ENDED_JOBS:
            fault = f"the cluster already has {MAX_LIVE_JOBS} jobs"
        if fault:
            return Reason("refused", fault)
        spec = under(request.spec, job.overrides).after(job.latest.spec)
        job.requested(replace(request, spec=spec))
        self._launching.add(job)
        return None

    def _write(self, now: float) -> list[Work]:
        if len(self._launching) >= _RUSH_JOBS:
            self.hurry(now)
        if self._writer.busy:
            return []
        batch = self._batch = Batch(max(len(self._launching), len(self._owing)))
        while self._owing and not batch.full:
            job = next(iter(self._owing))
            del self._owing[job]
            self._stage(now, job, batch)
        for job in list(islice(self._unsaved, _TRACES_A_WRITE)):
            del self._unsaved[job]
            if job not in batch.jobs and self.jobs.get(job.name) is job:
                job.save_steps()
                self._stage(now, job, batch)
        if self._retention.is_due or any(not job.live for job in batch.jobs):
            self._retention.expire(self.jobs, self._owing, batch)
        self._retention.stage_forgotten(batch)
        periodic = now >= self._fleet_due_at and bool(batch.put or self.tuner.has_jobs)
        has_news = self.tuner.has_lesson or self._retention.has_news
        if periodic or has_news or self._fleet_commands or batch.collections:
            batch.put_fleet(self._retention.noted_in(self.tuner.fleet_record()))
            batch.commands += self._fleet_commands
            self._fleet_commands, self._fleet_due_at = [], now + SAVE_EVERY_S
        if not batch.put:
            return []
        return [self._writer.begin(now, batch.put, tuple(batch.delete))]

    def _stage(self, now: float, job: Job, batch: Batch) -> None:
        """Add what a job owes to the batch: an entry, and with it the lesson that caused it."""
        is_found, stated = job.is_catching_up, job.finishing
        record = self._author.next_record(now, job, self._writer.latency_s, self.tuner.frozen)
        if (most_older := self._older_allowed.pop(job.name, None)) is not None and self._may_thin(
            job
        ):
            record = record or job.latest
            record = replace(record, checkpoints=thinned(record.checkpoints, most_older))
        if record is None and not job.must_save and job.findings.labelled(job.latest) is job.latest:
            return
        before = job.newest
        record, serial = (
            stamped(now, self.era, job, record or job.latest, is_found),
            self._writer.next_serial,
        )
        closed = None if is_found else closing(job, record, stated, (self.era, serial))
        job.staged(replace(record, closed=closed), serial)
        self.links.count(job)
        if not job.live and not job.request:
            self.tuner.release(now, job)
        batch.put_job(job)
        due = job.saved_trace.is_due(now) or not job.running or not job.live
        if due or (before and job.newest and switches(before, job.newest)):
            batch.put_memory(job, self.tuner.memory(job))
        if due:
            self._unsaved.pop(job, None)
            batch.put_trace(job)
            job.saved_trace.schedule(now + SAVE_EVERY_S)

    def _announce(self, now: float) -> list[Work]:
        """The batch is saved, so the world may hear of it."""
        batch = self._batch
        work: list[Work] = []
        for job, position in batch.jobs.items():
            before = job.saved
            is_news = job.written(position) or job.saved.life != before.life
            has_new_terms = job.saved.checkpoints and job.saved.terms_given != before.terms_given
            if is_news or has_new_terms or job.saved.cancelled != before.cancelled:
                work.append(Collect(job.name, job.with_account(job.saved)))
            work.append(self._send(job))
            if job.request or job.decision or _is_ending(job) or job.is_catching_up:
                self._owing[job] = None
        work += batch.collections.values()
        return work + [Done(command_id) for command_id in batch.commands]


def _refusing(job: Job, token: int, refusal: Reason) -> Send:
    return Send(job.name, replace(job.update(refusal=refusal), asker=token), token)


def _is_ending(job: Job) -> bool:
    return bool(job.finishing or (job.cancelled and job.live))
