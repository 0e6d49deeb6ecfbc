"""A job's workers as one actor, around the real `Lead` and the replay of its recording."""

import itertools
import math
from collections.abc import Callable, Iterable
from enum import Enum, auto

from cotune.core.configuration import Configuration, Grant, Stamp
from cotune.core.entries import Ending, Manifest
from cotune.core.jobs import StartCause
from cotune.core.measurements import Measurement
from cotune.core.messages import Report, Update
from cotune.history import events as ev
from cotune.lab.scenario.replay import Replay
from cotune.lab.simulator.clock import Timer
from cotune.lab.simulator.control_plane import ControlPlane
from cotune.lab.simulator.gateways import Gateways
from cotune.lab.simulator.setbacks import Setbacks
from cotune.lab.simulator.steps import Steps
from cotune.lab.simulator.storage import Snapshot, Storage
from cotune.lab.simulator.world import Nodes, World
from cotune.worker.core.lead import Acknowledged, Alarm, Begin, Cut, Dismissed, Lead, Work
from cotune.worker.core.round_health import Health


class Phase(Enum):
    UNSUBMITTED = auto()
    # Waiting for every worker to be there.
    GATHERING = auto()
    # Waiting for a generation, and then for its checkpoint.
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
        self._cause: StartCause = "first"
        self._workers = Nodes(job.workers)
        self._faults = 0
        self._restart: Timer | None = None
        self._configuration: Configuration
        self._generation = self._step = self._digest = self._cut_version = 0
        self._counted_at = -math.inf
        self._setbacks = Setbacks(world, replay)

    @property
    def stepping(self) -> bool:
        return self.phase is Phase.TRAINING and not self._faults

    @property
    def busy(self) -> bool:
        """Whether the job gets on without waiting for a node or a link."""
        return self.stepping and not self._gateways.crossing

    @property
    def obstacle(self) -> str:
        if self._faults:
            return "one of its workers never came back"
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
        self._resume(lead_returned=True)

    def tick(self) -> None:
        self._perform(self._lead.tick(self._clock.now, whole=not self._faults))

    def connected(self) -> None:
        self._perform(self._lead.connected(self._clock.now))

    def receive(self, update: Update) -> None:
        self._perform(self._lead.receive(self._clock.now, update))

    def fail(self, rank: int, dies: bool) -> None:
        """A worker that dies ends the generation. One that is only silent stalls the round."""
        if self.stepping:
            self._steps.abort()
            why = f"rank {rank} {'was lost' if dies else 'fell silent'}"
            self._record(ev.RoundAborted(self._clock.now, self.job.name, 0, self._stamp(), why))
        self._faults += 1
        self._workers.fail(rank)
        if self.phase in (Phase.UNSUBMITTED, Phase.OVER):
            return
        if rank == 0:
            self._control.disconnect(self.job.name, exited=dies)
        if dies:
            self._end_generation("lost-worker")
            if rank == 0:
                self._lead, self._health = self._new_lead()

    def heal(self, rank: int) -> None:
        self._faults -= 1
        self._workers.heal(rank)
        if self.stepping:
            self._steps.redo()
        if self.phase not in (Phase.UNSUBMITTED, Phase.OVER):
            self._resume(lead_returned=rank == 0)

    def give_up(self, why: str) -> None:
        self._record(ev.Note(self._clock.now, f"Job {self.job.name} cannot finish: {why}."))
        self._steps.abort()
        self._storage.abandon()
        self.phase = Phase.OVER
        self._perform(self._lead.finish(self._clock.now, Ending("failed", why)))
        self._over()

    def _resume(self, lead_returned: bool) -> None:
        if lead_returned and self._workers.is_up(0):
            self._control.connect(self.job.name, self)
        if self.phase is Phase.GATHERING and not self._faults:
            self.phase = Phase.STARTING
            now, spec, token = self._clock.now, self.job.spec(), next(self._tokens)
            self._perform(
                self._lead.request_generation(now, spec, self._cause, token, self._generation)
            )

    def _end_generation(self, cause: StartCause) -> None:
        if self.phase is Phase.TRAINING:
            self._cause = cause
        self.phase = Phase.GATHERING
        self._clock.cancel(self._restart)
        self._storage.abandon()
        self._perform(self._lead.end_generation(self._clock.now))

    def _perform(self, work: Iterable[Work]) -> None:
        for item in work:
            match item:
                case Report():
                    self._control.report(self.job.name, item)
                case Begin():
                    self._begin(item)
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
        ready_at = self._clock.now + (0.0 if self._cause == "first" else self.job.restart)

        def downloaded(state: Snapshot) -> None:
            self._restart = self._clock.at(ready_at, self._enter_generation, state)

        self._storage.download(begin.checkpoint, downloaded)

    def _enter_generation(self, state: Snapshot) -> None:
        self.replay.cursor, self._digest = state
        self._health.begin(self._step - 1)
        entered = self._configuration.generation, self._step - 1, self._digest
        self._record(ev.GenerationEntered(self._clock.now, self.job.name, 0, *entered))
        spec = self.job.spec()
        recipe = self._configuration.generation, spec.default, spec.harmless
        self._record(ev.RecipeDeclared(self._clock.now, self.job.name, *recipe))
        self.phase = Phase.TRAINING
        self._steps.begin(self._configuration.setting)
        if self._faults:
            self._steps.abort()

    def _obey(self, version: int, grant: Grant) -> None:
        self._count_bytes()
        self._gateways.obey(grant)
        self._record(ev.GrantHeard(self._clock.now, self.job.name, 0, self.job.pods[0], version, 1))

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
        (following, snapshot_due, _), work = lead.step(now, measurement, self.job.checkpoint_every)
        self._perform(work)
        if why := self._health.diverged(measurement, wait=lead.would_repeat_setting):
            self._recover(why)
        elif self._setbacks.hopeless:
            self.give_up(f"its loss has long stood still, now at {current.setting}")
        else:
            if snapshot_due:
                self._upload(self._uploaded)
            if following is not current and following.version >= self._cut_version:
                self._obey(following.version, following.grant)
            self._step, self._configuration = step + 1, following
            self._steps.begin(following.setting)

    def _apply(self) -> Measurement:
        now, name, steps = self._clock.now, self.job.name, self._steps
        stamp, setting = self._stamp(), self._configuration.setting
        self.replay.advance(setting)
        self._digest = hash((self._digest, stamp.step, stamp.version))
        measurement = Measurement(
            name,
            stamp.generation,
            stamp.step,
            stamp.version,
            setting,
            step_s=now - steps.began,
            compute_s=steps.compute_s,
            codec_s=steps.cost.codec_s,
            transfers=steps.transfers,
            signals=self.replay.signals(),
            attempts=steps.attempts,
            parts=steps.parts,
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
            self._end_generation("diverged")
            self._resume(lead_returned=False)

    def _upload(self, done: Callable[[Manifest | None], None]) -> None:
        state = Snapshot(self.replay.cursor, self._digest)
        self._storage.upload(self._configuration.generation, self._step, state, done)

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
