"""A job's workers as one actor, around the real `Lead` and the replay of its recording."""

import itertools
import math
from collections.abc import Callable, Iterable
from enum import Enum, auto
from functools import partial

from cotune.core.configuration import Configuration, Grant, Position, Stamp
from cotune.core.entries import Ending, Manifest
from cotune.core.jobs import StartCause
from cotune.core.measurements import Measurement
from cotune.core.messages import Report, Update
from cotune.history import events as ev
from cotune.lab.scenario.replay import Replay
from cotune.lab.simulator.clock import Timer
from cotune.lab.simulator.control_plane import ControlPlane
from cotune.lab.simulator.gateways import Gateways
from cotune.lab.simulator.participants import Participants
from cotune.lab.simulator.setbacks import Setbacks
from cotune.lab.simulator.steps import Steps
from cotune.lab.simulator.storage import Snapshot, Storage
from cotune.lab.simulator.world import World
from cotune.worker.core.lead import Lead
from cotune.worker.core.lead_work import Acknowledged, Alarm, Begin, Cut, Dismissed, Regroup, Work
from cotune.worker.core.round_health import Health

# The roll call, the ledger's write, and the new links.
REGROUP_S = 0.2


class Phase(Enum):
    UNSUBMITTED = auto()
    # Waiting for enough workers to be there.
    GATHERING = auto()
    # Waiting for a generation, and then for its state.
    STARTING = auto()
    TRAINING = auto()
    # At its target or given up, though the ledger may not know yet.
    OVER = auto()


class JobActor:
    def __init__(
        self, world: World, control: ControlPlane, replay: Replay, over: Callable[[], None]
    ) -> None:
        self.job = job = replay.job
        self.phase = Phase.UNSUBMITTED
        self.stopped = False
        self._world, self._clock, self._record = world, world.clock, world.record
        self._control = control
        self.replay = replay
        self._over = over
        self._interval = world.scenario.control_interval
        self._gateways = Gateways(world.spine, job.pod_sizes, world.scenario.network.store_pod)
        self._steps = Steps(world, job, self._gateways, self._commit)
        self._storage = Storage(world, job, self._gateways)
        self._lead, self._health = self._new_lead()
        self._tokens = itertools.count(1)
        self._why: tuple[StartCause, str] = "first", "the job's lead has started"
        # Why the generation is to end at its next commit.
        self._regroup: tuple[StartCause, str] | None = None
        self._participants = Participants(job.spec())
        # In the workers' memory, beside the replay's own state.
        self._live: Position | None = None
        self._copy: tuple[Position, Snapshot] | None = None
        self._share = 1.0
        self._restart: Timer | None = None
        self._configuration: Configuration
        self._generation = self._step = self._digest = self._cut_version = 0
        self._counted_at = -math.inf
        self._setbacks = Setbacks(world, replay)

    @property
    def stepping(self) -> bool:
        return self.phase is Phase.TRAINING and self._participants.is_whole

    @property
    def busy(self) -> bool:
        """Whether the job gets on without waiting for a node or a link."""
        return self.stepping and not self._gateways.crossing

    @property
    def obstacle(self) -> str:
        if not self._participants.is_whole:
            return "too many of its workers never came back"
        if self.phase is Phase.TRAINING:
            return "other tenants leave it nothing of a link"
        return "the controller or the store never came back"

    def submit(self) -> None:
        job = self.job
        now = self._clock.now
        self._record(
            ev.JobSubmitted(now, job.name, job.workers, job.pods_used, job.target_loss, job.weight)
        )
        self.phase = Phase.GATHERING
        self._review(lead_returned=True)

    def tick(self) -> None:
        self._perform(self._lead.tick(self._clock.now, whole=self._participants.is_whole))

    def connected(self) -> None:
        self._perform(self._lead.connected(self._clock.now))

    def receive(self, update: Update) -> None:
        self._perform(self._lead.receive(self._clock.now, update))

    def fail(self, rank: int, dies: bool) -> None:
        """It stalls the round until it is back, or counts as lost."""
        participants = self._participants
        if self.stepping and rank in participants.ranks:
            self._steps.abort()
            why = f"rank {rank} {'was lost' if dies else 'fell silent'}"
            self._record(ev.RoundAborted(self._clock.now, self.job.name, 0, self._stamp(), why))
        self._clock.at(participants.fail(self._clock.now, rank, dies), self._review)
        if self.phase in (Phase.UNSUBMITTED, Phase.OVER):
            return
        if rank == participants.lead:
            self._control.disconnect(self.job.name, exited=dies)
        if dies and rank in participants.ranks:
            self._end_generation("lost-worker", f"rank {rank} was lost")
        if dies and rank == participants.lead:
            self._lead, self._health = self._new_lead()

    def heal(self, rank: int, died: bool) -> None:
        if died and self.phase is not Phase.UNSUBMITTED:
            self._clock.after(self.job.restart, self.heal, rank, False)
            return
        stalled = not self.stepping
        self._participants.heal(rank)
        if self.stepping and stalled:
            self._steps.redo()
        self._review(lead_returned=rank == self._participants.lead)

    def give_up(self, why: str) -> None:
        self._record(ev.Note(self._clock.now, f"Job {self.job.name} cannot finish: {why}."))
        self._steps.abort()
        self._storage.abandon()
        self.phase = Phase.OVER
        self._perform(self._lead.finish(self._clock.now, Ending("failed", why)))
        self._over()

    def _review(self, lead_returned: bool = False) -> None:
        participants, now = self._participants, self._clock.now
        if self.phase in (Phase.UNSUBMITTED, Phase.OVER):
            return
        if lead_returned and participants.lead in participants.present:
            self._control.connect(self.job.name, self)
        if not participants.can_start(now):
            return
        if self.phase is not Phase.GATHERING and not participants.is_whole:
            self._end_generation("lost-worker", "ranks have fallen silent")
        if self.phase is Phase.GATHERING:
            self._request_generation()
        elif participants.present != participants.ranks:
            self._regroup = self._regroup or ("rejoined", "ranks have joined")

    def _request_generation(self) -> None:
        participants = self._participants
        participants.rendezvous()
        if participants.lead not in participants.ranks:
            participants.lead, (self._lead, self._health) = (
                min(participants.ranks),
                self._new_lead(),
            )
            self._control.connect(self.job.name, self)
        if not participants.holders & participants.ranks:
            self._live = self._copy = None
        self.phase, self._regroup = Phase.STARTING, None
        held = self._live, self._copy[0] if self._copy else None
        now, spec, token = self._clock.now, self.job.spec(), next(self._tokens)
        cause, after = self._why[0], self._generation
        self._record(ev.GenerationAsked(now, self.job.name, 0, cause, after, spec))
        self._perform(self._lead.request_generation(now, spec, cause, token, after, held))

    def _end_generation(self, cause: StartCause, why: str) -> None:
        if self.phase is Phase.TRAINING:
            self._why = cause, why
        self.phase = Phase.GATHERING
        self._clock.cancel(self._restart)
        self._steps.abort()
        self._storage.abandon()
        self._perform(self._lead.end_generation(self._clock.now))

    def _perform(self, work: Iterable[Work]) -> None:
        for item in work:
            match item:
                case Report():
                    self._control.report(self.job.name, item)
                case Begin():
                    self._begin(item)
                case Regroup(cause, why):
                    self._regroup = cause, why
                case Cut():
                    self._cut_version = item.version
                    self._obey(item.version, item.grant)
                case Acknowledged(checkpoint):
                    self._storage.collect(checkpoint)
                    told = self.job.name, checkpoint.generation, checkpoint.step
                    self._record(ev.CheckpointAcknowledged(self._clock.now, *told))
                case Alarm(reason):
                    self._record(ev.Note(self._clock.now, f"Job {self.job.name}: {reason.text}."))
                case Dismissed(reason):
                    if self.phase is not Phase.OVER:
                        self.give_up(reason.text)
                    self.stopped = True
                    self._control.disconnect(self.job.name, exited=True)

    def _new_lead(self) -> tuple[Lead, Health]:
        return Lead(self._interval), Health(self.job.spec().default.accumulation)

    def _begin(self, begin: Begin) -> None:
        configuration = self._configuration = begin.configuration
        self._generation = configuration.generation
        self._step, self._cut_version = configuration.effective_step, 0
        self._obey(configuration.version, configuration.grant)
        if self._generation > 1:
            regrouped = self.job.name, self._generation, *self._why, self._participants.absent
            self._record(ev.Regrouped(self._clock.now, *regrouped))
        if begin.carried is None:
            lost = partial(self.give_up, "no store node holds its checkpoint")
            self._storage.download(begin.checkpoint, partial(self._enter_generation, None), lost)
            return
        goes_on = begin.carried == self._live
        state = self._state() if goes_on or not self._copy else self._copy[1]
        loads = not (goes_on and self._participants.ranks <= self._participants.holders)
        load_s = loads * self._storage.cost.load_s
        self._restart = self._clock.after(
            REGROUP_S + load_s, self._enter_generation, begin.carried, state
        )

    def _state(self) -> Snapshot:
        return Snapshot(self.replay.cursor, self._digest, self.replay.credit)

    def _enter_generation(self, carried: Position | None, state: Snapshot) -> None:
        self.replay.cursor, self._digest, self.replay.credit = state
        now, name, generation = self._clock.now, self.job.name, self._generation
        if carried != self._live:
            self._copy = None
        self._live, self._participants.holders = (
            (generation, self._step - 1),
            self._participants.ranks,
        )
        self._health.begin(self._lead.checkpoint_step)
        origin = carried[0] if carried else 0
        self._record(ev.GenerationEntered(now, name, 0, *self._live, self._digest, origin))
        spec = self.job.spec()
        self._record(ev.RecipeDeclared(now, name, generation, spec.default, spec.harmless))
        self.phase = Phase.TRAINING
        if self._configuration.why_empty:
            return self._run_empty_round()
        self._begin_step(self._lead.decide(now, self._step - 1, None).orders.copy)
        if not self._participants.is_whole:
            self._steps.abort()

    def _run_empty_round(self) -> None:
        stamp = Stamp(self._generation, self._step, 0, self._configuration.version)
        ran = self.job.name, 0, stamp, self._configuration.setting, self._digest
        self._record(ev.RoundApplied(self._clock.now, *ran, empty=True))
        regroup = self._lead.committed_empty_round()
        self._end_generation(regroup.cause, regroup.why)
        self._review()

    def _begin_step(self, copies: bool, saves: bool = False) -> None:
        pause_s, setting = saves * self._storage.cost.pause_s, self._configuration.setting
        if copies and self._live:
            self._copy = self._live, self._state()
            pause_s += self._storage.cost.copy_s
        micro_batches, self._share = self._participants.shares(setting.accumulation)
        self._steps.begin(setting, micro_batches, pause_s)

    def _obey(self, version: int, grant: Grant) -> None:
        self._count_bytes()
        self._gateways.obey(grant)
        self._steps.grant = grant
        gateway = self.job.name, 0, self.job.pods[0]
        self._record(ev.GrantHeard(self._clock.now, *gateway, version, 1, self._generation))

    def _count_bytes(self) -> None:
        now = self._counted_at = self._clock.now
        sent = self._gateways.sent_in_rounds
        self._record(ev.SpineCounted(now, self.job.name, self.job.pods[0], sent))

    def _stamp(self) -> Stamp:
        current = self._configuration
        return Stamp(current.generation, self._step, self._steps.attempts - 1, current.version)

    def _commit(self) -> None:
        now = self._clock.now
        lead, step, current = self._lead, self._step, self._configuration
        measurement = self._apply()
        if self.replay.reached:
            self._perform(lead.committed(now, measurement))
            self._finish()
            return
        (following, snapshot_due, orders), work = lead.step(
            now, measurement, self.job.checkpoint_every
        )
        self._perform(work)
        if why := self._health.diverged(measurement):
            self._recover(why)
        elif self._setbacks.hopeless:
            self.give_up(f"its loss has long stood still, now at {current.setting}")
        elif self._regroup:
            self._end_generation(*self._regroup)
            self._review()
        else:
            if snapshot_due:
                self._upload(self._uploaded)
            if following is not current and following.version >= self._cut_version:
                self._obey(following.version, following.grant)
            self._step, self._configuration = step + 1, following
            self._begin_step(orders.copy, snapshot_due)

    def _apply(self) -> Measurement:
        now, name, steps = self._clock.now, self.job.name, self._steps
        stamp, setting, parts = self._stamp(), self._configuration.setting, steps.parts
        if streamed_bits := steps.streamed_bits if setting.kind.sends_weights else None:
            self.replay.stream(setting, streamed_bits, self._share)
        else:
            self.replay.advance(setting, self._share)
        self._live = stamp.generation, stamp.step
        self._digest = hash((self._digest, stamp.step, stamp.version))
        measurement = Measurement(
            name,
            stamp.generation,
            stamp.step,
            stamp.version,
            setting,
            step_s=now - steps.began,
            compute_s=steps.compute_s,
            codec_s=parts.coding_s,
            transfers=steps.transfers,
            signals=self.replay.signals(streamed_bits),
            attempts=steps.attempts,
            parts=parts,
        )
        warrant = self._configuration.warrant
        self._record(ev.RoundApplied(now, name, 0, stamp, setting, self._digest, warrant=warrant))
        self._record(ev.StepMeasured(now, measurement))
        self._setbacks.observe(measurement)
        if now >= self._counted_at + self._interval:
            self._count_bytes()
        return measurement

    def _recover(self, why: str) -> None:
        if self._health.hopeless:
            self.give_up(f"{why}, as it had before")
        else:
            self._end_generation("diverged", why)
            self._review()

    def _upload(self, done: Callable[[Manifest | None], None]) -> None:
        self._storage.upload(self._configuration.generation, self._step, self._state(), done)

    def _uploaded(self, manifest: Manifest | None) -> None:
        self._perform(self._lead.uploaded(self._clock.now, manifest))

    def _finish(self) -> None:
        """The job's time ends here, but its last checkpoint still takes its share of the spine."""
        self._record(ev.TargetReached(self._clock.now, self.job.name, self._step))
        self.phase = Phase.OVER
        self._storage.abandon()

        def saved(manifest: Manifest | None) -> None:
            self._uploaded(manifest)
            self._perform(self._lead.finish(self._clock.now, Ending("reached")))

        self._upload(saved)
        self._over()
