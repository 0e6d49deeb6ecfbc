"""One job as the controller knows it: what is saved, what its lead says, and what is still owed."""

from math import inf, isfinite

from cotune.controller.core.lease import Lease
from cotune.controller.core.progress import Progress
from cotune.controller.core.records import JobRecord
from cotune.controller.core.spoilage import Spoilage
from cotune.controller.core.trace import Trace
from cotune.core.configuration import Configuration, Reason
from cotune.core.entries import Ending, Entry, JobOutcome, Manifest
from cotune.core.jobs import JobSpec
from cotune.core.measurements import Measurement
from cotune.core.messages import ORIGIN, GenerationRequest, Report, Update
from cotune.tuning.policy import Decision, JobView

# A checkpoint is fresh enough for a risky change if going back to it would lose no more than this.
FRESH_CHECKPOINT_S = 60.0
# Until then, a lead that only seemed to have exited may still come back and go on.
FORSAKEN_AFTER_S = 600.0
EXITED = Ending("failed", "its lead exited before the job's end")
CANCELLED = Reason("cancelled", "an operator cancelled the job")


class Job:
    def __init__(self, name: str, record: JobRecord, now: float, control_interval: float) -> None:
        self.name = name
        # Leads hear only of `saved`. `latest` is ahead of it while a write is in flight.
        self.saved = self.latest = record
        # The ledger holds it as one archived record, until it is next written.
        self.archived = False
        self.trace = Trace()
        self.saved_position = self.trace.position
        # Steps since the trace was last written, and writes since it was last written whole.
        self.untraced = self.trace_parts = 0
        # The newest measurement that the policy has been given.
        self.observed = ORIGIN
        # The policy's memory, while the policy does not hold the job.
        self.memory: bytes | None = None
        self.admitted: JobSpec | None = None
        self.spoilage = Spoilage()

        # These go into the next record.
        self.confirmed = record.confirmed
        self.proven = record.proven
        self.pinned = record.pinned
        self.cancelled = record.cancelled
        self.lapsed = record.lapsed
        self.seed: Manifest | None = None

        # From the lead.
        self.progress = Progress(now, control_interval)
        self.lease = Lease(now, control_interval)
        # It has reported from the newest generation, and sent every measurement.
        self.in_touch = False
        self.ended_generation = 0
        self.heard_of = 0
        self.witnessed_entry: Entry | None = None
        self.witnessed_spec: JobSpec | None = None
        # Its last loss was not finite; that, or its last step was skipped.
        self.diverged = self.unhealthy = False

        # Owed to the ledger.
        self.request: GenerationRequest | None = None
        # The request waits for another copy of the job to stop sending.
        self.evicting = False
        self.opening: Decision | None = None
        self.decision: Decision | None = None
        self.manifest: Manifest | None = None
        self.missed_entry = 0
        self.finishing: Ending | None = None
        self.adopting = False
        self.commands: list[int] = []
        # A record is due even if no entry is.
        self.must_save = False
        self.trace_due_at = now

        self.checkpoint_saved_at = -inf
        self._trial_began_at = now

    @property
    def newest(self) -> Configuration | None:
        entry = self.latest.entry
        return entry.configuration if entry else None

    @property
    def generation(self) -> int:
        entry = self.latest.entry
        return entry.configuration.generation if entry else 0

    @property
    def number(self) -> int:
        entry = self.latest.entry
        return entry.number if entry else 0

    @property
    def live(self) -> bool:
        entry = self.latest.entry
        return entry is not None and entry.kind != "finish"

    @property
    def ending(self) -> Ending | None:
        if self.live:
            return EXITED if self.lapsed == "exited" else None
        return self.latest.entry.ending if self.latest.entry else None

    @property
    def outcome(self) -> JobOutcome | None:
        if self.cancelled:
            return "cancelled"
        if ending := self.ending:
            return ending.outcome
        return None if self.live or not self.number else "finished"

    @property
    def holds_share(self) -> bool:
        return not self.lapsed and self.live

    @property
    def behind(self) -> bool:
        """A lead has seen entries that this ledger lacks, so writing one would fork the log."""
        return self.heard_of > self.number

    @property
    def pending(self) -> Configuration | None:
        """The newest version, until a round has committed under it."""
        newest, confirmed = self.newest, self.confirmed
        return None if newest and confirmed and confirmed.version == newest.version else newest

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
    def granted(self) -> float:
        """The highest ceiling that the job may be obeying, or be about to."""
        newest, confirmed = self.newest, self.confirmed
        if newest is None or not self.holds_share:
            return 0.0
        return max(newest.grant.ceiling, confirmed.grant.ceiling if confirmed else 0.0)

    @property
    def step(self) -> int:
        """The newest step that is known to have committed."""
        announced = self.progress.announced
        return announced - 1 if announced else max(self.observed[1], self.checkpoint_step)

    @property
    def checkpoint(self) -> Manifest | None:
        kept = self.latest.checkpoints
        return kept[-1] if kept else None

    @property
    def checkpoint_step(self) -> int:
        kept = self.saved.checkpoints
        return kept[-1].step if kept else 0

    def has_fresh_checkpoint(self, now: float) -> bool:
        step = self.checkpoint_step
        if (self.step - step) * self.progress.step_s <= FRESH_CHECKPOINT_S:
            return True
        # Where steps or uploads are slow, no checkpoint is ever fresher than one just saved.
        return now - self.checkpoint_saved_at <= FRESH_CHECKPOINT_S

    def on_trial_s(self, now: float) -> float:
        """How long risky settings have been in force. Steps tell of the time before a failover."""
        if not (self.confirmed and self.confirmed.risky):
            return 0.0
        steps = self.step - self.confirmed.effective_step
        return max(now - self._trial_began_at, steps * self.progress.step_s)

    def view(self, frozen: bool) -> JobView:
        spec, newest, confirmed = self.latest.spec, self.newest, self.confirmed
        assert spec and newest
        return JobView(
            spec,
            confirmed or newest,
            self.pending if confirmed else None,
            self.changeable and not frozen,
            self.pinned,
            self.step,
            self.checkpoint_step,
            self.spoilage.largest_accumulation(spec.default.accumulation),
        )

    def update(self, resend: bool = False, refusal: Reason | None = None) -> Update:
        saved = self.saved
        return Update(
            saved.entry,
            saved.token,
            self.saved_position,
            resend,
            self.heard_of,
            self.generation if self.request and self.evicting else 0,
            CANCELLED if saved.cancelled else refusal,
        )

    def take_in(self, measurement: Measurement) -> bool:
        """Note a measurement; return whether it is new to the policy."""
        position = (measurement.generation, measurement.step)
        self.progress.step_s = measurement.step_s
        if position > self.trace.position:
            self.trace.add(measurement)
            self.spoilage.observe(measurement)
            self.untraced += 1
            loss = measurement.signals.loss
            diverged = loss is not None and not isfinite(loss)
            if diverged and not self.diverged:
                # The dearest lesson is saved at once, in case lead and leader are both lost.
                self.must_save, self.trace_due_at = True, -inf
            self.diverged = diverged
            self.unhealthy = measurement.skipped or self.diverged
        if position <= self.observed:
            return False
        self.observed = position
        return True

    def hear(self, now: float, report: Report) -> bool:
        """Note where the lead stands; return whether that may call for a write."""
        newest = self.newest
        if newest is None:
            return False
        self._confirm(now, newest, report.committed)
        if report.left == newest.generation:
            self.ended_generation = newest.generation
        if report.generation != newest.generation or not self.live:
            return self.must_save
        self.in_touch = True
        if report.announced >= self.progress.announced:
            self.progress.announced, self.progress.heard_at = report.announced, now
        if report.phase == "running":
            self.lease.renew(now)
            self.must_save |= self.lapsed is not None
            self.lapsed = None
        else:
            self.ended_generation = newest.generation
            if report.phase == "finished":
                self.finishing = self.finishing or report.ending or Ending("finished")
        if report.missed and report.witnessed == self.number and report.taken < newest.version:
            self.missed_entry = report.witnessed
        manifest, kept = report.checkpoint, self.checkpoint
        kept_step = kept.step if kept else 0
        if manifest and manifest.generation == newest.generation and manifest.step > kept_step:
            self.manifest = manifest
        return bool(self.must_save or self.finishing or self.missed_entry or self.manifest)

    def hung_up(self, now: float, last: Report) -> None:
        """The process that sent `last` has exited."""
        token = last.request.token if last.request else None
        if self.request and self.request.token == token:
            self.request = self.opening = None
        asked_for_it = last.request and token == self.latest.token
        if asked_for_it or self.generation in (last.generation, last.left):
            self.in_touch = False
            self.lease.hung_up(now)

    def review_lease(self, now: float) -> None:
        if not self.live:
            return
        if self.lapsed != "exited" and (lapse := self.lease.lapse(now)) not in (None, self.lapsed):
            self.lapsed, self.must_save = lapse, True
        if self.lapsed == "exited" and now - self.progress.heard_at > FORSAKEN_AFTER_S:
            self.finishing = self.finishing or EXITED

    def _confirm(self, now: float, newest: Configuration, committed: int) -> None:
        confirmed = self.confirmed
        if committed != newest.version or (confirmed and confirmed.version == committed):
            return
        if not (confirmed and confirmed.risky):
            self._trial_began_at = now
        self.confirmed = newest
        self.progress.landed()
        if newest.risky:
            # Or a failover and a lost lead together would have the trial deferred, and run again.
            self.must_save, self.trace_due_at = True, -inf
        else:
            self.proven = newest.setting
