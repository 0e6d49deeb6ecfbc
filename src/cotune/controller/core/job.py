"""One job as the controller knows it: what is saved, what its lead says, and what is still owed.

Other modules read a job's fields, and change them only by telling it of an event.
"""

from math import inf, isfinite

from msgspec.structs import replace

from cotune.controller.core.bookkeeper import Bookkeeper
from cotune.controller.core.findings import Findings
from cotune.controller.core.holders import Holders
from cotune.controller.core.lease import (
    ANSWER_S,
    SILENCE_SAVED_EVERY_S,
    Lease,
    Rations,
    SilentLaunch,
)
from cotune.controller.core.progress import StepEstimate
from cotune.controller.core.records import JobRecord, success_in
from cotune.controller.core.saved_trace import SavedTrace
from cotune.controller.core.spoilage import Spoilage
from cotune.controller.core.store_search import StoreSearch
from cotune.controller.core.testimony import Testimony
from cotune.controller.core.thinning import older_of
from cotune.controller.core.trace import Trace
from cotune.core.accounts import Account
from cotune.core.configuration import Configuration, Grant, Position, Reason, Setting
from cotune.core.entries import END_LOST, EXITED, Ending, JobOutcome, Manifest
from cotune.core.jobs import FleetSpec, JobSpec
from cotune.core.measurements import Measurement
from cotune.core.messages import (
    LONGEST_WINDING_DOWN_S,
    ORIGIN,
    GenerationRequest,
    Launches,
    Report,
    Standstill,
    Update,
)
from cotune.core.overrides import NO_OVERRIDES, Overrides
from cotune.core.tickets import Address
from cotune.tuning.policy import Decision, JobView

# An end is then written for a job whose lead has said goodbye, and that nobody has launched again.
FORSAKEN_AFTER_S = 600.0
# For so long, refusals may be of uploads that began before a checkpoint's room was free.
_FREEING_S = 2.0
CANCELLED = Reason("cancelled", "an operator cancelled the job")


class Job:
    def __init__(
        self,
        name: str,
        record: JobRecord,
        now: float,
        fleet: FleetSpec,
        archived: bool = False,
    ) -> None:
        self.name, self._max_weight = name, fleet.max_weight
        control_interval = fleet.control_interval
        # Leads hear only of `saved`. `latest` is ahead of it while a write is in flight.
        self.saved = self.latest = record
        # The ledger holds it as one archived record, until it is next written.
        self.archived = archived
        self.saved_trace = SavedTrace(now)
        # The newest measurement that the policy has been given. It never decreases.
        self.observed = ORIGIN
        # The policy holds the job under `admitted`, or the job holds the policy's `memory`.
        self.admitted: JobSpec | None = None
        self.memory: bytes | None = None
        self.spoilage = Spoilage()
        self.counts_steps = False
        self.books = Bookkeeper(record.account or Account())

        # These go into the next record. Nothing undoes `cancelled`.
        self.confirmed = record.confirmed
        self.proven = record.proven
        self.pinned, self.weight, self.overrides = record.pinned, record.weight, record.overrides
        self._terms_given = record.terms_given
        self.cancelled = record.cancelled
        self.lapsed, self._last_words = record.lapsed, record.last_words
        self._silent_s = record.silent_s
        self.rations = record.rations
        self.concluded = record.concluded
        self.seed: Manifest | None = None

        # From the store.
        self.findings, self.store_search = Findings(), StoreSearch(control_interval)
        # The store, or the lead of its newest generation, has shown what the ledger lacks.
        self.surveyed = False
        # The record that an operator has made of a stray snapshot.
        self.adopted: JobRecord | None = None

        # From the lead.
        self.progress = StepEstimate(now, control_interval)
        self.lease = Lease(now, control_interval, record.silent_s)
        self.testimony, self.holders = Testimony(), Holders(self.lease.awaited_s)
        # What a lead last said to hold the job up, and when.
        self._standstill: tuple[Standstill | None, float] = None, now
        # It has reported from the newest generation, and sent every measurement.
        self.in_touch = False
        # A lead that is connected speaks for workers that wait to go on.
        self.has_waiters = False
        # As in `Report`.
        self.joining, self.is_refused = frozenset[int](), False
        self.ended_generation = 0
        # Set when the newest one's own lead says so, unless it was only to save.
        self.winds_down_until, self._has_rounds = -inf, True
        # Until when the newest generation's gateways may not know that its lead has exited.
        self.leaderless_until = -inf
        # Its last loss was not finite; that, or its last step was skipped.
        self._diverged = self.unhealthy = False

        # Owed to the ledger. `opening` is the policy's answer to `request`, and goes with it.
        self.request: GenerationRequest | None = None
        self.opening: Decision | None = None
        # Since when the request has waited for another copy of the job to save, or stop sending.
        self._evicting_since, self._has_silent_door = inf, False
        self._awaited: Position | None = None
        self._asker_waited_s = 0.0
        self.decision: Decision | None = None
        # Of the newest generation or carried into it, and later than every kept checkpoint.
        self.manifest: Manifest | None = None
        self.finishing: Ending | None = None
        self._end_at = -inf
        self._missed_entry = 0
        self._commands: list[int] = []
        # A record is due even if no entry is.
        self.must_save = False

        self._trial_began_at, self._gave_room_at = now, -inf
        self._gave_room_for: Position | None = None

    @property
    def trace(self) -> Trace:
        return self.saved_trace.trace

    @property
    def newest(self) -> Configuration | None:
        entry = self.latest.entry
        return entry.configuration if entry else None

    @property
    def generation(self) -> int:
        return self.latest.generation

    @property
    def number(self) -> int:
        return self.latest.number

    @property
    def live(self) -> bool:
        entry = self.latest.entry
        return entry is not None and entry.kind != "finish"

    @property
    def ending(self) -> Ending | None:
        if self.live:
            return (success_in(self.concluded) or EXITED) if self.lapsed == "exited" else None
        return self.latest.entry.ending if self.latest.entry else None

    @property
    def outcome(self) -> JobOutcome | None:
        if self.cancelled:
            return "cancelled"
        if ending := self.ending:
            return ending.outcome
        return None if self.live or not self.number else "finished"

    @property
    def is_stopped(self) -> bool:
        return self.latest.has_exited and self.with_account(self.latest).is_stopped

    @property
    def only_seems_ended(self) -> bool:
        """Its lead is gone, but others wait for a replacement."""
        is_over = self.live and self.lapsed and self.ended_generation >= self.generation
        return self.has_waiters and bool(self.ending == EXITED or is_over) and not self.cancelled

    @property
    def may_state_its_end(self) -> bool:
        """It was released as dead, but may have finished behind a cut."""
        # After a restore, one more entry could hide from its lead that others have been lost.
        return self.lapsed == "exited" and not (self.cancelled or self.latest.end_is_unknown)

    @property
    def holds_share(self) -> bool:
        return not self.lapsed and self.live

    @property
    def evicting(self) -> bool:
        return self._evicting_since < inf

    @property
    def behind(self) -> bool:
        """A lead has seen entries that this ledger lacks, so writing one would fork the log."""
        return self.testimony.number > self.number

    @property
    def is_catching_up(self) -> bool:
        """It has a later record to take up."""
        found = self.findings.merged(self.latest) is not self.latest
        return found or self.testimony.accepted or self.adopted is not None

    @property
    def pending(self) -> Configuration | None:
        """The newest version, until a round has committed under it."""
        newest, confirmed = self.newest, self.confirmed
        return None if newest and confirmed and confirmed.version == newest.version else newest

    @property
    def has_new_terms(self) -> bool:
        spec = self.saved.spec
        return bool(spec and spec.limits and spec.overrides != self.saved.overrides)

    @property
    def running(self) -> bool:
        return self.in_touch and self.ended_generation < self.generation and not self.request

    @property
    def changeable(self) -> bool:
        return (
            self.running
            and self.holds_share
            and not (self.pending or self.cancelled or self.behind)
        )

    @property
    def grants(self) -> tuple[Grant, ...]:
        """Those that its newest launch may be obeying, or be about to."""
        newest, confirmed = self.newest, self.confirmed
        if newest is None or not self.holds_share:
            return ()
        if confirmed and confirmed.version >= self.latest.first_version:
            return newest.grant, confirmed.grant
        return (newest.grant,)

    @property
    def granted(self) -> float:
        return max((grant.ceiling for grant in self.grants), default=0.0)

    @property
    def step(self) -> int:
        """The newest step that is known to have committed."""
        announced = self.progress.announced
        return announced - 1 if announced else max(self.observed[1], self.checkpoint_step)

    @property
    def other_holders(self) -> tuple[Address, ...]:
        """Beside `doors`. Until it steps or saves, a generation may lack the state it carries."""
        record, saved = self.latest, self.latest.unacknowledged or self.checkpoint
        has_it = self.generation in (self.trace.position[0], saved and saved.generation)
        return record.holders if has_it else record.holders + record.earlier_holders

    @property
    def checkpoint(self) -> Manifest | None:
        kept = self.latest.checkpoints
        return kept[-1] if kept else None

    @property
    def crossed(self) -> Manifest | None:
        """The unacknowledged snapshot, if it is due to be acknowledged."""
        record = self.latest
        if not (record.entry and record.unacknowledged):
            return None
        # After a restore, only a job that sends nothing, and has left nothing later, gets an entry.
        may_have_gone_on = self.holds_share or self.findings.lost(record)
        if record.may_be_behind(self.findings.era) and may_have_gone_on:
            return None
        # Only a generation's own entry tells its lead what to start from.
        is_unheard = record.entry.kind == "generation" and not (self.in_touch or self.lapsed)
        if is_unheard or self.findings.crossing(record) != "done":
            return None
        return replace(record.unacknowledged, is_crossing=False)

    @property
    def checkpoint_step(self) -> int:
        kept = self.saved.checkpoints
        return kept[-1].step if kept else 0

    def with_account(self, record: JobRecord) -> JobRecord:
        return replace(record, account=self.books.account)

    def has_been_on_trial(self, now: float, seconds: float) -> bool:
        """For over so long. Its steps tell of the time before a failover."""
        if not (self.confirmed and self.confirmed.risky):
            return False
        first, step_s = self.confirmed.effective_step, self.progress.step_s
        steps = self.step - first
        # The last step may have met a spike in the load. The trace is dearer, but has the mean.
        spans = self.trace.spans() if steps * step_s > seconds else ()
        if timed := [span for span in spans if span.first >= first]:
            step_s = sum(span.seconds for span in timed) / sum(span.steps for span in timed)
        return max(now - self._trial_began_at, steps * step_s) > seconds

    def trains_on(self, now: float) -> bool:
        """Its newest generation still reports, so it can save for another launch."""
        may_run = self.holds_share and self.ended_generation < self.generation
        is_heard = self.lease.silence(now) < self.lease.silent_after_s / 2
        return bool(may_run and is_heard and self.latest.doors)

    def standstill(self, now: float) -> Standstill | None:
        said, at = self._standstill
        is_fresh = now - at < self.lease.silent_after_s
        return replace(said, seconds=said.seconds + now - at) if said and is_fresh else None

    def has_halved(self, now: float) -> bool:
        """The launch that another waits for is dead, or has left that one half of its share."""
        is_unanswered = self._has_silent_door and now - self._evicting_since >= ANSWER_S
        return is_unanswered and self.lease.silence(now) >= self.lease.halved_after_s

    def pin_for(self, spec: JobSpec | None) -> Setting | None:
        """A pin binds only the launches whose options allow it."""
        return self.pinned if spec and spec.allows(self.pinned) else None

    def weight_for(self, spec: JobSpec | None) -> float:
        return self.weight or min(spec.weight if spec else 1.0, self._max_weight)

    def view(self, frozen: bool) -> JobView:
        spec, newest, confirmed = self.latest.spec, self.newest, self.confirmed
        assert spec and newest
        weight = self.weight_for(spec)
        return JobView(
            spec if weight == spec.weight else replace(spec, weight=weight),
            confirmed or newest,
            self.pending if confirmed else None,
            self.changeable and not frozen,
            self.pin_for(self.admitted or spec),
            self.step,
            self.checkpoint_step,
            self.spoilage.largest_accumulation(spec.default.accumulation),
        )

    def update(self, resend: bool = False, refusal: Reason | None = None) -> Update:
        saved, evicts = self.saved, self.request and self.evicting
        return Update(
            saved.entry,
            saved.token,
            self.saved_trace.position,
            resend,
            self.testimony.number,
            self.generation if evicts else 0,
            CANCELLED if saved.cancelled else refusal,
            self.latest.doors if evicts else (),
            saved.rations.share,
            asker=self.request.token if self.request and evicts else None,
            awaited=self._awaited if evicts else None,
            handovers=saved.carried if saved.entry and saved.entry.kind == "generation" else (),
            restores=saved.restores,
            overrides=saved.spec.overrides if saved.spec else NO_OVERRIDES,
            outdated=saved.generation * self.has_new_terms,
            asker_waited_s=self._asker_waited_s if evicts else 0.0,
            holders=self.other_holders if evicts else (),
            went_back=self.latest.went_back if evicts else 0,
        )

    def answer_inquiry(self, now: float) -> Update:
        is_gone = bool(self.ending or (self.lapsed and self.lease.has_hung_up))
        launches = Launches(self.trace.position[0], is_gone, bool(self.request), now - self._end_at)
        return replace(self.update(), doors=self.saved.doors, launches=launches)

    # What its leads do.

    def take_in(self, measurement: Measurement, ended_at: float) -> bool:
        """Note a measurement; return whether it is new to the policy."""
        position = (measurement.generation, measurement.step)
        self.progress.step_s = measurement.step_s
        if self.concluded and measurement.generation == self.generation:
            # The launch of a job that has finished ends it again with an empty round.
            has_trained = measurement.signals.loss is not None and not measurement.skipped
            if has_trained or measurement.signals.own_steps is None:
                self.concluded = None
        if position > self.trace.position:
            self.saved_trace.add(measurement, ended_at)
            if spec := self.latest.spec:
                self.books.account.charge(measurement, spec.owner, spec.workers)
            self.books.add(measurement, ended_at, self.newest, self.latest.checkpoints)
            self.spoilage.observe(measurement)
            if measurement.signals.learning_rate is not None:
                self.counts_steps = measurement.signals.counts_steps
            loss = measurement.signals.loss
            diverged = loss is not None and not isfinite(loss)
            if diverged and not self._diverged:
                # The dearest lesson is saved at once, in case lead and leader are both lost.
                self._save_at_once()
            self._diverged = diverged
            self.unhealthy = measurement.skipped or self._diverged
        if position <= self.observed:
            return False
        self.observed = position
        return True

    def hear(self, now: float, report: Report) -> bool:
        """Note where the lead stands; return whether that may call for a write."""
        # A lead that was left behind stands still, though the job may not.
        if report.generation == self.generation or not self.trains_on(now):
            self._standstill = report.standstill, now
        newest = self.newest
        if newest is None:
            return False
        self.has_waiters = report.phase != "finished" and bool(report.holds or report.standstill)
        self._confirm(now, newest, report.committed)
        self.holders.hear(now, report, newest.generation)
        if report.request:
            self.store_search.asked(now, is_new=self.request is None)
        if report.left == newest.generation:
            if report.generation == report.left > self.ended_generation and self._has_rounds:
                self.winds_down_until = now + min(LONGEST_WINDING_DOWN_S, report.winding_down_s)
            self.ended_generation = newest.generation
        if report.left in (newest.generation, report.generation):
            self.unbook(report.left)
        if report.generation != newest.generation:
            return self.must_save
        # Others may have its share by now, which a report that was held up must not take back.
        if self.lapsed == "exited" and (report.generation, report.clock) <= self._last_words:
            return self.must_save
        if (
            not (self.live or (self.may_state_its_end and report.phase == "finished"))
            or report.is_stuck
        ):
            return self.must_save
        self.in_touch = self.surveyed = True
        self.joining, self.is_refused = report.joining, report.is_refused
        self.unbook(newest.generation)
        if report.announced >= self.progress.announced:
            self.progress.reached(now, report.announced)
        if report.phase == "running":
            self.lease.renew(now)
            self.must_save |= self.lapsed is not None
            self.lapsed = None
        else:
            self.ended_generation = newest.generation
            if report.phase == "finished":
                self.finishing = self.finishing or report.ending or Ending("finished")
        if report.missed and report.witnessed == self.number and report.taken < newest.version:
            self._missed_entry = report.witnessed
        manifest, kept = report.checkpoint, self.checkpoint
        kept_step = kept.step if kept else 0
        has_failed = report.ending and report.ending.outcome == "failed"
        has_ended_well = report.phase == "finished" and not has_failed
        is_undone = newest.undoes == newest.generation and not has_ended_well
        if (
            manifest
            and is_undone
            and self.confirmed
            and manifest.step >= self.confirmed.effective_step
        ):
            manifest = None  # It was saved for the next launch, and holds the trial.
        if manifest and manifest.step > kept_step and manifest != self.latest.unacknowledged:
            is_ours = manifest.generation == newest.generation
            if is_ours or manifest.position == self.latest.upload:
                self.manifest = manifest
        return bool(self.must_save or self.finishing or self._missed_entry or self.manifest)

    def gives_room(self, now: float, report: Report) -> bool:
        """Whether one more older checkpoint goes, as the store has refused an upload."""
        if now < self._gave_room_at + _FREEING_S or not older_of(self.latest.checkpoints):
            return False
        if report.room_for and report.room_for == self._gave_room_for:
            return False  # Somebody else has taken that room, and would take more.
        self._gave_room_at, self._gave_room_for = now, report.room_for
        return True

    def requested(self, request: GenerationRequest) -> None:
        self._ask(request)
        if set(request.doors) & set(self.latest.doors):  # It has a worker of the last launch.
            self.unbook(self.generation)

    def waits_for_copy(
        self, now: float, sending: bool, report: Report, awaited: Position | None
    ) -> None:
        if self.request and report.request and self.request.token == report.request.token:
            self._asker_waited_s = report.waited_s
        self._awaited = awaited
        self._evicting_since = min(now, self._evicting_since) if sending else inf
        self._has_silent_door = report.unanswered == self.generation

    def fell_silent(self) -> None:
        """Its newest launch is dead, or sends at half its rate."""
        assert self.latest.spec
        pods = tuple(self.latest.spec.pod_sizes)
        rest = self.rations.share, pods, self.latest.token or 0, self.latest.doors
        self.rations = self.rations.with_silent(SilentLaunch(self.generation, self.granted, *rest))
        self.lapsed, self.must_save = "silent", True

    def widen(self) -> None:
        self.rations, self.must_save = self.rations.widened(), True

    def lost_touch(self) -> None:
        self.in_touch = False

    def disconnected(self) -> None:
        self.in_touch, self.has_waiters, self._standstill = False, False, (None, -inf)
        self._ask(None)

    def withdraw(self, last: Report) -> None:
        if last.request:
            self.drop_request(last.request.token)

    def drop_request(self, token: int) -> None:
        if self.request and self.request.token == token:
            self._ask(None)

    def hung_up(self, now: float, last: Report, unnoticed_s: float) -> None:
        """Its connection has closed. Were it dead, its gateways might send on for `unnoticed_s`."""
        self.holders.hung_up(now, last)
        self.withdraw(last)
        asked_for_it = last.request and last.request.token == self.latest.token
        if last.phase != "running" and self.generation in (last.generation, last.left):
            self.in_touch, self.leaderless_until = False, now
            self.lease.said_goodbye(now)
            self._last_words = max(self._last_words, (last.generation, last.clock))
        elif asked_for_it or last.generation == self.generation:
            held_s = unnoticed_s if last.phase == "running" else 0.0
            self.lease.hung_up(now, held_s)
            self.in_touch, self.leaderless_until = False, now + held_s

    def tick(self, now: float, may_be_sending: bool) -> None:
        self.store_search.tick(now)
        if not self.live:
            return
        if self.lapsed != "exited" and (lapse := self.lease.lapse(now)) not in (None, self.lapsed):
            if lapse == "silent" and may_be_sending:
                self.fell_silent()
            self.lapsed, self.must_save = lapse, True
        is_forsaken = now - self.progress.heard_at > FORSAKEN_AFTER_S and not self.has_waiters
        if self.lapsed == "exited" and is_forsaken:
            self.finishing = self.finishing or EXITED
        # Or leaders that each last less than a lease would keep a second launch waiting for ever.
        silence, is_awaited = self.lease.silence(now), self.request and self.evicting
        if silence < self._silent_s - SILENCE_SAVED_EVERY_S / 2:
            self._silent_s, self.must_save = 0.0, True
        elif is_awaited and not self.lapsed and silence >= self._silent_s + SILENCE_SAVED_EVERY_S:
            self._silent_s, self.must_save = silence, True

    def save_steps(self) -> None:
        self.must_save = True

    def survey(self, now: float, findings: Findings) -> None:
        self.store_search.looked(now, findings.crossing(self.latest) == "missing")
        self.findings, self.surveyed = findings, True

    # What an operator does.

    def commanded(self, command_id: int) -> None:
        self._commands.append(command_id)
        self.must_save = True

    def seeded(self, checkpoint: Manifest, own_step: int | None) -> None:
        self.seed = checkpoint
        self.books.account.odometer.add(checkpoint.step, own_step or checkpoint.step)

    def adopt(self, record: JobRecord | None) -> None:
        self.adopted = record

    def pin(self, setting: Setting | None) -> None:
        self.pinned = setting

    def weigh(self, weight: float | None) -> None:
        self.weight = weight

    def override(self, overrides: Overrides) -> None:
        self.overrides = overrides

    def note_terms(self, now: float, era: str) -> None:
        """They outrank all earlier ones, whichever clock dated those."""
        last, _ = max(self._terms_given, self.findings.merged(self.latest).terms_given)
        self._terms_given = max(now, last + 1), era

    def cancel(self) -> None:
        self.cancelled, self.rations = True, Rations(self.rations.share)
        self._ask(None)

    def write_off(self, now: float) -> None:
        """Those of its launches that are silent are dead."""
        self.rations = Rations(self.rations.share)
        is_silent = self.lease.silence(now) > self.lease.silent_after_s
        if self.live and (is_silent or self.lapsed or self.lease.has_hung_up):
            self.lapsed = self.lapsed or "silent" if self.has_waiters else "exited"

    # What the policy does.

    def admit(self, spec: JobSpec) -> None:
        self.admitted, self.memory = spec, None

    def release(self, memory: bytes | None, observed: Position = ORIGIN) -> None:
        self.admitted, self.memory = None, memory
        self.observed = max(self.observed, observed)

    def propose(self, decision: Decision | None) -> None:
        self.decision = decision
        self._heed(decision)

    def propose_opening(self, decision: Decision) -> Decision:
        self.opening = decision
        self._heed(decision)
        return decision

    def _heed(self, decision: Decision | None) -> None:
        """A trial that is cut short goes back to what is proven, without asking the policy."""
        if decision and self.proven in decision.failed:
            self.proven = None

    # What is written. Each of these settles the debt that it returns.

    def take_manifest(self) -> Manifest | None:
        manifest, self.manifest = self.manifest, None
        return manifest

    def take_ending(self, now: float) -> Ending | None:
        ending = Ending("cancelled") if self.cancelled else self.finishing
        if self.lapsed == "exited" and ending and not (self.cancelled or ending.is_presumed):
            self.lapsed = None  # Its lead has stated this end.
        if ending and ending.outcome == "failed":
            ending = success_in(self.concluded) or ending
        elif ending and not (self.cancelled or success_in(self.concluded)):
            self.concluded = None  # It has succeeded at last, though it may have taken no step.
        if ending:
            self.finishing, self._missed_entry, self.decision, self._end_at = None, 0, None, now
        return ending

    def take_change(self) -> tuple[bool, Decision | None]:
        """Whether its lead missed the newest entry's step, and what the policy wants."""
        missed, self._missed_entry = self._missed_entry, 0
        decision, self.decision = self.decision, None
        return missed == self.number, decision

    def catch_up(self, now: float) -> JobRecord:
        record = self.adopted or self.findings.merged(self.latest)
        if record is not self.latest:
            self.confirmed, self.proven, self.pinned = (
                record.confirmed,
                record.proven,
                record.pinned,
            )
            self.lapsed, self.concluded = record.lapsed, record.concluded
            self.rations = record.rations
            if record.terms_given >= self._terms_given:
                self.weight, self.overrides = record.weight, record.overrides
                self._terms_given = record.terms_given
            self.cancelled |= record.cancelled
            if (theirs := self.findings.record) and theirs.account:
                self.books.account = theirs.account
            self.adopted = self.finishing = self.manifest = None
            self.lease.renew(now)
            self._ask(None)  # Its lead asks again, once it has seen this entry.
        self.progress.announced = 0
        return self.testimony.adopt(record) if self.testimony.accepted else record

    def generation_opened(self, now: float, configuration: Configuration) -> None:
        if self.confirmed and self.confirmed.version == configuration.version:
            # It keeps the version, but others may have taken some of its ceiling.
            self.confirmed = replace(self.confirmed, grant=configuration.grant)
        self.winds_down_until = -inf
        self._has_rounds = not (self.request and self.request.only_saves)
        if self.latest.end_is_unknown and not (self.is_stopped or success_in(self.ending)):
            self.concluded = END_LOST
        elif self.ending or (self.number and not self.live):
            self.concluded = EXITED if self.is_stopped else self.ending or Ending("finished")
        elif self.checkpoint and not self.number:  # A fork, too, only waits to be launched.
            self.concluded = EXITED
        elif self.request and not self.request.holds and self.with_account(self.latest).is_saved:
            self.concluded = self.concluded or EXITED  # No leader need have seen it stop.
        self._ask(None)
        self.decision = self.lapsed = None
        self.rations = self.rations.widened()
        self._diverged = self.unhealthy = self.in_touch = False
        self._missed_entry, self._silent_s, self.leaderless_until = 0, 0.0, -inf
        self.lease.renew(now)
        self.progress.reached(now, configuration.effective_step)

    def staged(self, record: JobRecord, serial: int) -> None:
        self.latest = replace(
            record,
            checkpoints=(self.seed,) if self.seed else record.checkpoints,
            confirmed=self.confirmed,
            proven=self.proven,
            pinned=self.pinned,
            weight=self.weight,
            overrides=self.overrides,
            terms_given=self._terms_given,
            cancelled=self.cancelled,
            lapsed=self.lapsed,
            last_words=self._last_words,
            silent_s=self._silent_s,
            rations=self.rations,
            concluded=self.concluded,
            serial=serial,
        )
        self.seed, self.must_save = None, False

    def batched(self) -> list[int]:
        """`latest` is in a transaction. Returns the commands that are done once that is saved."""
        commands, self._commands, self.archived = self._commands, [], False
        return commands

    def written(self, position: Position) -> bool:
        """Return whether the store should hear of it."""
        before, self.saved = self.saved, self.latest
        self.saved_trace.written(position)
        entry = self.saved.entry
        is_news = entry and entry is not before.entry and entry.kind not in ("change", "deferral")
        return bool(is_news) or self.saved.checkpoints != before.checkpoints

    def _ask(self, request: GenerationRequest | None) -> None:
        self.request, self.opening = request, None
        if not request:
            self._evicting_since = inf
            self.store_search.restart()
            self.holders.forget_request()

    def unbook(self, generation: int) -> None:
        """The launch of this generation is no longer silent: it has stopped, or is back."""
        if any(silent.generation == generation for silent in self.rations.silent):
            self.rations, self.must_save = self.rations.without(generation), True

    def _save_at_once(self) -> None:
        self.must_save = True
        self.saved_trace.schedule()

    def _confirm(self, now: float, newest: Configuration, committed: int) -> None:
        confirmed = self.confirmed
        if committed != newest.version or (confirmed and confirmed.version == committed):
            return
        if not (confirmed and confirmed.risky):
            self._trial_began_at = now
        # Others may now be given what it has left, so a new leader must not book that for it too.
        self.must_save |= bool(confirmed and confirmed.grant.ceiling > newest.grant.ceiling)
        self.confirmed = newest
        self.progress.landed()
        if newest.risky:
            # Or a failover and a lost lead together would have the trial deferred, and run again.
            self._save_at_once()
        elif not newest.why_empty:
            self.proven = newest.setting
