"""What rank 0 does besides training: it starts generations, decides rounds and ends the job."""

import asyncio
import contextlib
import logging
import math
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterable, Iterator

from cotune.collective.core.plan import Plan
from cotune.core.configuration import Setting
from cotune.core.entries import Ending, Manifest, outcome_of
from cotune.core.jobs import JobSpec
from cotune.core.measurements import Measurement, Parts, Transfer
from cotune.core.messages import Report, Update
from cotune.core.tickets import Address
from cotune.history.events import CheckpointAcknowledged, RecipeDeclared
from cotune.transport.uplink import Uplink
from cotune.worker.context import Context
from cotune.worker.core import lead as ledger_side
from cotune.worker.core.parts import parts_of
from cotune.worker.core.round import Sequel
from cotune.worker.core.round_health import NON_FINITE_LIMIT, Health
from cotune.worker.core.round_messages import (
    Cut,
    Finished,
    Objection,
    OwnPart,
    Present,
    Ready,
    Setback,
    Start,
    Stop,
    Uploaded,
)
from cotune.worker.core.round_roster import Roster
from cotune.worker.core.round_uploads import Uploads
from cotune.worker.gathering import Gathering
from cotune.worker.local import Stepped
from cotune.worker.meeting import host_job
from cotune.worker.relay import source_rank
from cotune.worker.tasks import Tasks
from cotune.worker.trainer import Applied

# How often a job that cannot go on says what it is waiting for.
REMINDER_S = 30.0
# How long a job that has failed waits for the ledger to record that.
LAST_WORD_S = 2.0

_log = logging.getLogger(__name__)


class JobLead:
    def __init__(self, context: Context, spec: JobSpec, fingerprint: int) -> None:
        placement, self._trainer, self._recorder, self._tasks, self._randomness, *_ = context
        self._placement, self._spec = placement, spec
        self._clock = asyncio.get_running_loop().time
        ticket = placement.ticket
        kind = ledger_side.Lead if ticket.controllers else ledger_side.SoloLead
        self._lead = kind(ticket.control_interval)
        self._uplink = Uplink.of_job(ticket, self._on_leader, self._on_update)
        self._roster = Roster(placement.workers, fingerprint, self._randomness.getrandbits(62))
        self._gathering = Gathering(
            self._roster, placement.workers, self._request_generation, self._on_uploaded
        )
        self._health = Health(spec.default.accumulation)
        # The answers with which a generation was last requested.
        self._requested_with: list[Present] | None = None
        self._closed_at = math.inf
        self._reached = False
        self._recorded = asyncio.Event()
        self._enter(generation=0, restored_step=0)

    def _enter(self, generation: int, restored_step: int) -> None:
        self._restored_step = restored_step
        self._uploads = Uploads(generation, self._trainer.shards)
        self._vote: Ready | None = None
        self._setback = Setback(())
        self._cut: Cut | None = None
        self._relay_cut: Callable[[Cut], None] | None = None
        self.on_own_part: Callable[[OwnPart], None] | None = None
        # Rank 0 has applied the last step; and so has every rank.
        self._trained = self._all_trained = False
        self._last_step = 0

    @contextlib.asynccontextmanager
    async def serving(self) -> AsyncIterator[Address]:
        ticket = self._placement.ticket
        server = await host_job(self._placement.lead_addresses, ticket, self._gathering.attend)
        with contextlib.closing(server):
            self._tasks.start(self._keep_time())
            self._tasks.start(self._say_what_is_awaited())
            async with self._calling_controllers():
                try:
                    yield server.address
                finally:
                    if self._roster.ending:
                        await self._gathering.see_off()
                    if isinstance(self._roster.ending, Stop):
                        await self._record_failure(self._roster.ending.why)

    @contextlib.asynccontextmanager
    async def _calling_controllers(self) -> AsyncIterator[None]:
        """It outlasts the worker's own tasks, so that the ledger can hear why they stopped."""
        calls = Tasks()
        calls.outcome.add_done_callback(lambda done: self._tasks.settle(done.exception()))
        if self._placement.ticket.controllers:
            calls.start(self._uplink.run())
        try:
            yield
        finally:
            await calls.stop()

    async def _record_failure(self, why: str) -> None:
        if self._lead.holds_generation:
            self._perform(self._lead.finish(self._clock(), Ending("failed", why)))
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._recorded.wait(), LAST_WORD_S)

    def end_job(self, ending: Finished | Stop) -> None:
        self._gathering.post(self._roster.end_job(ending))

    def relay_cuts(self, relay: Callable[[Cut], None]) -> None:
        self._relay_cut = relay
        if self._cut:
            relay(self._cut)

    def decide(self, vote: Ready) -> Sequel | Objection:
        """Every worker is ready. Nothing here waits, least of all for the controller."""
        step = vote.stamp.step
        opening = step == self._restored_step
        if vote.digest is None:
            why = f"the workers' weights differ after step {step if opening else step - 1}"
            if not opening:
                self.end_job(Stop(why))
            return Objection(vote.stamp, why)
        if self._trained:
            self._all_trained = True
            self._review_uploads()
            return Sequel(self._lead.announce(step), snapshot=False)
        self._vote = vote
        saves = self._placement.keeps_checkpoints and not opening
        every = self._placement.checkpoint_every if saves else None
        sequel = self._lead.decide(self._clock(), step, every)
        if sequel.snapshot:
            self._uploads.expect(step)
        return sequel

    def applied(
        self,
        setting: Setting,
        step_s: float,
        update_s: float,
        applied: Applied,
        stepped: Stepped | None = None,
    ) -> None:
        """Rank 0 has applied the step that was decided last."""
        assert self._vote
        self._trained, self._reached = applied.finished, applied.reached
        if not self._roster.running:
            return
        parts = parts_of(self._vote, self._placement.workers, step_s, update_s)
        measurement = _measure(self._spec.name, self._vote, setting, step_s, parts, applied)
        if stepped:
            measurement = stepped.measured(measurement, applied)
        self._recorder.measured(measurement)
        self._perform(self._lead.committed(self._clock(), measurement))
        self._share_setback(measurement)
        wait = self._lead.would_repeat_setting and not applied.finished
        if why := self._health.diverged(measurement, wait):
            self._on_divergence(why)
        elif applied.finished and self._placement.keeps_checkpoints:
            self._last_step = measurement.step
            if self._lead.weights_in_doubt:
                self.end_job(Stop(self._unsaved(measurement.step, "its loss was not finite")))
            self._uploads.expect(measurement.step)

    def _share_setback(self, measurement: Measurement) -> None:
        earlier = self._setback.steps
        steps = (*earlier[-NON_FINITE_LIMIT:], measurement) if self._lead.weights_in_doubt else ()
        if steps or earlier:
            self._setback = Setback(steps)
            self._gathering.post(self._roster.share(self._setback))

    def _on_divergence(self, why: str) -> None:
        if self._health.hopeless or not self._placement.ticket.controllers:
            self.end_job(Stop(why))
        else:
            self._gathering.post(self._roster.end_generation("diverged", why))
            self._perform(self._lead.end_generation(self._clock()))

    def _request_generation(self) -> None:
        answers = self._roster.gathered()
        if answers is None or answers == self._requested_with:
            return
        self._requested_with = answers
        spec = self._spec_for(answers)
        token = self._randomness.getrandbits(63)
        after = max(answer.last_generation for answer in answers)
        setbacks = max(
            (each.setbacks for each in answers if each.last_generation == after), key=len
        )
        self._lead.inherit(setbacks)
        cause = "diverged" if len(setbacks) >= NON_FINITE_LIMIT else self._roster.cause
        self._perform(self._lead.request_generation(self._clock(), spec, cause, token, after))

    def _spec_for(self, answers: list[Present]) -> JobSpec:
        return self._spec.placed(dict(Counter(answer.pod for answer in answers)))

    def _begin(self, begin: ledger_side.Begin) -> None:
        answers = self._roster.gathered()
        if answers is None:  # A rank went away meanwhile, so this generation stays unused.
            self._requested_with = None
            self._perform(self._lead.end_generation(self._clock()))
            return
        generation, step = begin.configuration.generation, begin.configuration.effective_step - 1
        self._enter(generation, step)
        self._health.begin(step)
        spec = self._spec_for(answers)
        self._recorder.record(RecipeDeclared, generation, spec.default, spec.harmless)
        level = logging.INFO if self._roster.cause == "first" else logging.WARNING
        _log.log(
            level, "generation %d resumes after step %d: %s", generation, step, self._roster.why
        )
        self._gathering.post(self._roster.start(list(self._starts(begin, answers))))

    def _starts(self, begin: ledger_side.Begin, answers: list[Present]) -> Iterator[Start]:
        plan = Plan([answer.pod for answer in answers], self._spec.gradient_bytes)
        for rank in range(len(answers)):
            peers = plan.peers(rank)
            source = source_rank(plan, rank)
            yield Start(
                self._roster.call,
                begin.configuration,
                begin.checkpoint,
                plan.pod_of,
                {peer: answers[peer].ports.exchange for peer in peers if peer < rank},
                None if source is None else answers[source].ports.relay,
                {peer: at for peer in peers if peer < rank and (at := answers[peer].ports.in_pod)},
            )

    def _on_uploaded(self, report: Uploaded | OwnPart) -> None:
        if isinstance(report, Uploaded):
            self._uploads.add(report)
            self._review_uploads()
        elif self.on_own_part:
            self.on_own_part(report)

    def _review_uploads(self) -> None:
        if not self._roster.running:
            return
        match self._uploads.conclude():
            case Manifest() as manifest:
                self._perform(self._lead.uploaded(self._clock(), manifest))
            case Uploaded(step=step, error=error) if step == self._last_step:
                return self.end_job(Stop(self._unsaved(step, error)))
            case Uploaded(step=step, error=error):
                _log.error("%s", self._unsaved(step, error))
                self._perform(self._lead.uploaded(self._clock(), None))
        if self._all_trained and self._uploads.awaited is None and not self._roster.closed:
            self._roster.closed, self._closed_at = True, self._clock()
            ending = Ending(outcome_of(self._spec.target_loss, self._reached))
            self._perform(self._lead.finish(self._clock(), ending))

    def _unsaved(self, step: int, why: str) -> str:
        newest = self._lead.checkpoint_step
        left = f"its newest checkpoint is of step {newest}" if newest else "it has no checkpoint"
        return f"step {step} is not saved, and {left}: {why}"

    def _on_leader(self) -> None:
        self._perform(self._lead.connected(self._clock()))

    def _on_update(self, update: Update) -> None:
        self._perform(self._lead.receive(self._clock(), update))

    async def _keep_time(self) -> None:
        patience = self._placement.patience
        while True:
            await asyncio.sleep(self._placement.ticket.control_interval)
            whole = not self._gathering.away_longer_than(0)
            self._perform(self._lead.tick(self._clock(), whole))
            if self._clock() - self._closed_at > patience:
                why = f"no controller acknowledged step {self._last_step} in {patience:g} s"
                if self._lead.checkpoint_step >= self._last_step:
                    self.end_job(Finished())
                else:
                    self.end_job(Stop(f"its end may not be saved: {why}"))
            elif not self._roster.closed and (away := self._gathering.away_longer_than(patience)):
                self.end_job(Stop(f"ranks {away} have been out of reach for {patience:g} s"))

    async def _say_what_is_awaited(self) -> None:
        while True:
            await asyncio.sleep(REMINDER_S)
            if self._roster.closed:
                _log.warning("waiting for a controller to record the job's end")
            elif away := self._gathering.away_longer_than(REMINDER_S / 2):
                _log.warning("waiting for ranks %s", away)
            elif self._roster.gathered():
                _log.warning("waiting for a controller to let the job start; see `cotune status`")

    def _perform(self, work: Iterable[ledger_side.Work]) -> None:
        for item in work:
            match item:
                case Report():
                    self._uplink.send(item)
                case ledger_side.Begin():
                    self._begin(item)
                case ledger_side.Cut(version, grant):
                    self._cut = Cut(version, grant)
                    if self._relay_cut and self._roster.running:
                        self._relay_cut(self._cut)
                case ledger_side.Acknowledged(manifest):
                    self._recorder.record(
                        CheckpointAcknowledged, manifest.generation, manifest.step
                    )
                case ledger_side.Dismissed(reason):
                    self._recorded.set()
                    well = reason.code == "finished" and self._roster.closed
                    self.end_job(Finished() if well else Stop(reason.text))
                case ledger_side.Alarm(reason):
                    _log.error("refusing the controller's word: %s", reason.text)


def _measure(
    job: str, vote: Ready, setting: Setting, step_s: float, parts: Parts, applied: Applied
) -> Measurement:
    stamp = vote.stamp
    return Measurement(
        job,
        stamp.generation,
        stamp.step,
        stamp.version,
        setting,
        step_s,
        vote.compute_s,
        vote.codec_s,
        _by_pod(vote.transfers),
        applied.signals,
        skipped=bool(vote.non_finite_ranks) or not vote.result_finite,
        attempts=stamp.attempt + 1,
        parts=parts,
    )


def _by_pod(transfers: Iterable[Transfer]) -> tuple[Transfer, ...]:
    """A pod's gateways send side by side."""
    pods: dict[int, Transfer] = {}
    for transfer in transfers:
        other = pods.get(transfer.pod, Transfer(transfer.pod, 0, 0.0))
        pods[transfer.pod] = Transfer(
            transfer.pod,
            transfer.sent_bytes + other.sent_bytes,
            max(transfer.busy_s, other.busy_s),
            max(transfer.capped_s, other.capped_s),
        )
    return tuple(pods[pod] for pod in sorted(pods))
