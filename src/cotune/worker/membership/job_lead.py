"""What the lead does besides training: it starts generations, decides rounds and ends the job."""

import asyncio
import logging
import time
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from cotune.core import harm
from cotune.core.configuration import Setting
from cotune.core.entries import Ending, Manifest, outcome_of
from cotune.core.jobs import JobSpec, StartCause
from cotune.core.measurements import Measurement
from cotune.core.messages import ORIGIN, Report
from cotune.core.terms import under
from cotune.history.events import CheckpointAcknowledged, RecipeDeclared, Regrouped
from cotune.transport import Channel
from cotune.worker.abilities import follows
from cotune.worker.context import Context
from cotune.worker.core import lead_work as ledger_side
from cotune.worker.core.handover import uploaders
from cotune.worker.core.heartbeat import TICK_S, Doubt, Senses
from cotune.worker.core.lead import Lead
from cotune.worker.core.life import CourseEvent
from cotune.worker.core.measuring import with_slowest
from cotune.worker.core.mirror import UNLIKE
from cotune.worker.core.pauses import PauseDetector
from cotune.worker.core.rendezvous import Rendezvous, newest_of
from cotune.worker.core.round import Sequel
from cotune.worker.core.round_health import NON_FINITE_LIMIT, Health
from cotune.worker.core.round_messages import (
    Cut,
    Differing,
    Hello,
    Objection,
    Orders,
    Proxy,
    Ready,
    Setback,
    Start,
    Stop,
    Uploaded,
)
from cotune.worker.core.round_roster import RESTART_S, Roster
from cotune.worker.core.round_uploads import Uploads
from cotune.worker.core.solo_lead import SoloLead
from cotune.worker.core.spine_wait import SpineWait
from cotune.worker.core.standstill import listed
from cotune.worker.core.steering import Steering
from cotune.worker.membership.controller_link import ControllerLink
from cotune.worker.membership.convener import Convener
from cotune.worker.membership.departure import OVERDUE_SHARE
from cotune.worker.membership.dissent import Dissent
from cotune.worker.membership.gathering import Gathering
from cotune.worker.membership.outage import Outage
from cotune.worker.membership.shutdown import Shutdown
from cotune.worker.membership.timekeeper import Timekeeper
from cotune.worker.membership.watchdog import Watchdog
from cotune.worker.trainer import Applied, ShowsSteps

# Before a save, streaming pods get this long to end at a commit, where none is a step ahead.
LAST_STEPS_S = 2.0
_UNACKNOWLEDGED = (
    "step %d is on two machines of a pod, and a relaunch can use it. It will be acknowledged once"
    " the store nodes have copied it to another pod"
)

_log = logging.getLogger(__name__)


class JobLead:
    """`last` began this worker's last generation."""

    def __init__(
        self, context: Context, fingerprint: int, last: Start | None, senses: Senses
    ) -> None:
        place, self._trainer, self._recorder, self._tasks, self._randomness, *_ = context
        self._placement = place
        self._steering = Steering(context.spec, place.workers, self._trainer.elastic)
        self._clock, self._senses = asyncio.get_running_loop().time, senses
        ticket, workers, live = place.ticket, place.workers, context.holdings.live
        kind = Lead if ticket.controllers else SoloLead
        saves, launched_at = place.keeps_checkpoints, None if last else context.holdings.born_at
        self._lead = kind(ticket.control_interval, saves, context.winding_down_s, launched_at)
        self._controller = ControllerLink(context, self._lead, self._perform)
        self._roster = Roster(
            self._clock(),
            workers,
            context.least,
            fingerprint,
            self._randomness.getrandbits(62),
            gone=set(range(workers)) - {place.rank, *last.participants[1:]} if last else (),
            committed=live.position if live else ORIGIN,
            restart_s=min(RESTART_S, place.patience / 2),
            extras=place.extras,
            save_waits_s=OVERDUE_SHARE * place.grace,
            grace_s=place.grace,
        )
        self._course, self._launch = self._roster.course, self._roster.launch
        if last and last.participants[0] != place.rank:
            self._roster.probation.blame(self._clock(), last.participants[0])
        listeners = self._review, self._on_uploaded, self._on_failed
        self._gathering = Gathering(context, self._roster, *listeners, senses)
        self._watchdog = Watchdog(
            context, self._roster, last, self._gathering, self._set_aside, self._review
        )
        self._shutdown = Shutdown(
            context, self._lead, self._roster, self._gathering, self._perform, self._review
        )
        self.fail, self.hurry = self._shutdown.fail, self._roster.hurry
        self.note_reset = self._roster.note_reset
        self._health = Health(context.spec.default.accumulation)
        self._spine_wait, self._uploads = SpineWait(), Uploads(self._trainer.shards)
        # The ranks that could upload a snapshot.
        self._uploaders: list[int] = []
        self._gateways: list[int] = []
        self.absent_parts: dict[int, bytes] = {}
        parts = self._lead, self._roster, self._gathering, self._shutdown, self._steering
        callbacks = self._perform, self._review, self._end_generation
        self._convener = Convener(context, last, *parts, self._uploads, *callbacks)
        self._dissent = Dissent(*parts[:4], self._end_generation)
        watched = self._lead, self._roster, self._controller, self._watchdog, self._shutdown
        self._timekeeper = Timekeeper(context, *watched, self._perform)
        self._context, self._outage = context, Outage(place, *parts[:2], self._controller)
        self._enter(generation=0, restored_step=0)
        self._timers = [*map(self._tasks.start, (self._timekeeper.run(), self._watch()))]

    def _enter(self, generation: int, restored_step: int) -> None:
        self._generation, self._restored_step = generation, restored_step
        self._vote: Ready | None = None
        self._pauses = PauseDetector(self._clock(), time.process_time())
        self._setback = Setback(())
        self._cut: Cut | None = None
        self._relay_cut: Callable[[Cut], None] | None = None
        # All have taken up one state. At the very start, each has its own weights.
        self._has_one_start = restored_step > 0
        self._reached, self._last_step = False, 0
        # Only ranks whose scripts are not done with the step may upload, and this is one of them.
        self.blocks_upload = False
        self._wants_proof = self._is_empty = False
        # The ranks that keep a generation which only saves from opening.
        self._fetching = (
            self._convener.rendezvous.awaited if self._convener.rendezvous else set[int]()
        )

    @property
    def running(self) -> int:
        """The generation that is under way, or 0."""
        return self._generation if self._roster.running else 0

    @property
    def connected(self) -> set[int]:
        return self._roster.connected

    @property
    def lacks_ranks(self) -> bool:
        return bool(self._roster.missing(self._clock()))

    @property
    def is_ending(self) -> bool:
        return self._launch.is_ending

    @property
    def is_outnumbered(self) -> bool:
        """The job would do better under another lead."""
        return self._watchdog.is_outnumbered and self._launch.state == "going"

    @property
    def holds_up_save(self) -> bool:
        """Its own worker is still fetching the state or cannot save it, so another should lead."""
        if self.running and self.blocks_upload:
            return True
        is_fetching = self.running and self._placement.rank in self._fetching
        return bool(is_fetching) and not self._shutdown.save_can_wait

    @property
    def saving(self) -> bool:
        return self._course.state == "saving"

    async def attend(self, channel: Channel, hello: Hello | Proxy) -> None:
        if isinstance(hello, Proxy):
            return await self._controller.use_proxy(channel)
        self._controller.note_idle(hello.idle_s)
        await self._shutdown.attend(channel, hello)

    def send_newcomers_on(self) -> None:
        self._gathering.send_newcomers_on(self._lead.saved_step)

    async def close(self) -> None:
        for timer in self._timers:
            timer.cancel()
        self._convener.close()
        self._shutdown.close()
        try:
            await self._shutdown.see_off()
        finally:
            self._roster.end_job(Stop("its lead has given way"))  # Nobody is told so.
            self._gathering.close()
            await self._controller.close()

    def _set_aside(self, why: str) -> bool:
        if can_regroup := not self._controller.lacks_leader:
            self._end_generation("lost-worker", why)
        return can_regroup

    def _on_failed(self, failure: Stop) -> None:
        self._shutdown.on_failed(failure)

    def relay_cuts(self, relay: Callable[[Cut], None]) -> None:
        self._relay_cut = relay
        if self._cut:
            relay(self._cut)

    def decide(self, vote: Ready) -> Sequel | Objection | None:
        """Every worker is ready. Nothing here waits, least of all for the controller."""
        step, now, course = vote.stamp.step, self._clock(), self._course
        opening = step == self._restored_step
        if vote.stamp.generation != self.running:
            return None
        if vote.digest is None:
            why = f"the workers' weights differ after step {step if opening else step - 1}"
            if not opening or self._has_one_start:
                self._dissent.hear(Differing(self.running, why))
            return Objection(vote.stamp, why)
        if opening and (self.saving or course.is_trained):
            self._fetching = set()
            unsaved = self._placement.keeps_checkpoints and step > self._lead.checkpoint_step
            following = self._lead.announce(step + 1)
            chosen = tuple(self._gateways) if self._uploads.is_left_to_gateways else ()
            orders = Orders(last=self.saving, settle=True, uploaders=chosen)
            sequel = Sequel(following, unsaved, orders)
        elif course.reason and (course.is_stopping or (course.is_trained and self._roster.joiners)):
            # Every worker has applied the last step.
            self._end_generation(*course.reason)
            return None
        elif course.is_trained and self._roster.is_alone:
            self._end_generation("rejoined", "its pod has trained to the end alone")
            return None
        elif course.is_trained:
            course.on("confirm")
            self._review_uploads()
            return Sequel(self._lead.announce(step), snapshot=False)
        elif self._is_empty:
            return Sequel(self._lead.announce(self._restored_step + 1), snapshot=False)
        else:
            self._vote = vote
            self._roster.note_commit((self._generation, step))
            # No other generation could begin, so this one goes on.
            stays = self._controller.lacks_leader and not opening
            if stays and self._steering.pods_differ:
                self._lead.stream_on(step + 1)
            saves = self._placement.keeps_checkpoints and not (opening or course.reason)
            saves &= not self._roster.is_alone
            sequel = self._lead.decide(
                now, step, self._placement.checkpoint_every if saves else None
            )
            sequel = self._order(now, sequel, opening, stays, vote.needs_all)
            if sequel.snapshot and (
                chosen := self._uploads.choose(self._uploaders, self._gateways)
            ):
                sequel = sequel._replace(orders=replace(sequel.orders, uploaders=chosen))
        if sequel.snapshot:
            self._uploads.expect(step)
        return sequel

    def _order(
        self, now: float, sequel: Sequel, opening: bool, stays: bool, needs_all: bool
    ) -> Sequel:
        course = self._course
        if unites := self._steering.unites(sequel.configuration.setting):
            course.regroup("rejoined", "the pods go back to one model")
        rests = self._rest_or_wake(sequel.configuration.setting.kind.rests)
        if course.allows("stop") and (unites or rests or not opening) and not stays:
            course.on("stop")
        given = opening, course.is_stopping, self._trainer.resizable, not needs_all
        return self._steering.order(now, sequel, *given)

    def _rest_or_wake(self, rests: bool) -> bool:
        """Whether some of the group are to rest. Until they do, its steps are plain sums."""
        roster, group = self._roster, self._convener.rendezvous
        if not (group and rests):
            if roster.awake:
                self._wake()
            return False
        if pods := sorted(group.plan.pods.keys() - group.awake_pods):
            self._course.regroup("rejoined", f"pods {pods} are to rest")
        return bool(pods)

    def _wake(self) -> None:
        resting, self._roster.awake = self._roster.resting, frozenset()
        if resting and resting <= self._roster.joiners:
            self._course.regroup("rejoined", f"ranks {listed(resting)} have rested, and return")
        self._admit_joiners()

    def applied(
        self,
        setting: Setting,
        step_s: float,
        update_s: float,
        applied: Applied,
        vote: Ready | None,
        voted: float,
    ) -> None:
        """The lead has applied the step that was decided last. A streamed one brings a `vote`."""
        self._vote = vote or self._vote
        assert self._vote
        now, steering = self._clock(), self._steering
        if applied.needs_all_passes:
            steering.keep_even()
        if applied.needs_one_model and steering.spec.may_stream:
            steering.spec = steering.spec.as_one_model()
            if self.running and not setting.kind.pods_differ and len(set(self._convener.pods)) > 1:
                # So that the tuner hears of it.
                self._course.regroup("rejoined", "the optimizer needs one model")
        if cause := applied.no_mirror:
            # A script that minds others' micro-batches would mind them as much if those rested.
            spec = steering.spec.without_rest() if cause != UNLIKE else steering.spec
            # The script's spec lacks what a ticket's terms or an operator's have opened.
            mirrors = spec.may_go_alone or setting.kind.can_go_alone
            if (mirrors and not spec.why_unmirrored) or spec.offered != steering.spec.offered:
                _log.warning("the job mirrors no more, as %s", cause)
                steering.spec = spec.without_mirroring(cause)
                if self.running and not applied.finished:
                    self._course.regroup("rejoined", cause)
        if (cause := applied.no_twins) and not steering.spec.why_untwinned:
            _log.warning("the job has twins no more, as %s", cause)
            steering.spec = steering.spec.without_twins(cause)
            if self.running and not applied.finished:
                self._course.regroup("rejoined", cause)
        for doubt in (it for it in applied.doubts if it not in steering.spec.doubts):
            steering.spec = steering.spec.doubted(doubt)
        told = (self._convener.rendezvous or steering).spec.doubts
        if untold := [it for it in applied.doubts if it not in told]:
            if must_leave := not steering.spec.permits(setting, None):
                _log.warning("unless it is pinned, the job leaves %s, as %s", setting, untold[-1])
            # It waits for a controller. But the tuner must hear of an edit before it rounds a step.
            if self.running and not applied.finished and (must_leave or harm.Doubt.EDITS in untold):
                self._course.regroup("rejoined", untold[-1].value)
        if self.running and applied.finished:
            self._course.on("finish")
            self._roster.probation.pardon(now, range(self._placement.workers))  # All get the end.
            self._watchdog.is_outnumbered = False
            self._wake()
        elif len(self._roster.awake) > 1:
            # Its own pod can rest once one of rank 0's leads.
            self._watchdog.is_outnumbered |= 0 in self._roster.participants
        self._reached = applied.reached
        self._wants_proof = applied.signals.unproven and not applied.finished
        self._shutdown.has_veterans = True
        measurement = steering.measure(now, self._vote, setting, step_s, update_s, applied.signals)
        measurement = replace(measurement, paused_s=self._pauses.take(now, time.process_time()))
        if rendezvous := self._convener.rendezvous:
            measurement = with_slowest(measurement, self._vote, rendezvous.answers)
        self._gathering.post([*steering.tell_slow()])
        self._recorder.measured(measurement)
        self._watchdog.step(step_s, self._vote.compute_s, setting.accumulation)
        if self._convener.rendezvous and (
            hint := self._spine_wait.hint(self._convener.rendezvous.spec, measurement)
        ):
            _log.warning("%s", hint)
        if follows(self._trainer, ShowsSteps):
            self._trainer.measured(measurement)
        self._perform(self._lead.committed(now, measurement, voted))
        if not self._roster.running:
            return
        self._share_setback(measurement)
        is_saved = applied.finished and self._placement.keeps_checkpoints
        why, is_in_doubt = self._health.diverged(measurement), self._lead.weights_in_doubt
        if is_saved and is_in_doubt and not why:
            why = self._health.diverged_at_end(measurement.step, steering.spec.default)
        if why:
            self._on_divergence(why)
        elif is_saved and is_in_doubt:
            self._shutdown.end_job(Stop(self._unsaved(measurement.step, "its loss was not finite")))
        elif is_saved and not (self._course.is_stopping or self._roster.is_alone):
            self._last_step = measurement.step
            self._uploads.expect(measurement.step)

    def applied_empty_round(self) -> None:
        self._perform([self._lead.committed_empty_round()])

    def _share_setback(self, measurement: Measurement) -> None:
        earlier = self._setback.steps
        steps = (*earlier[-NON_FINITE_LIMIT:], measurement) if self._lead.weights_in_doubt else ()
        if steps or earlier:
            self._setback = Setback(steps)
            self._gathering.post(self._roster.share(self._setback))

    def _on_divergence(self, why: str) -> None:
        if self._health.hopeless or not self._placement.ticket.controllers:
            self._shutdown.end_job(Stop(why))
        else:
            self._end_generation("diverged", why)

    def _end_generation(self, cause: StartCause, why: str) -> None:
        self._convener.blamed = self._generation
        self._gathering.post(self._roster.end_generation(cause, why))
        self._perform(self._lead.end_generation(self._clock()))

    def _review(self) -> None:
        """Call whenever a rank may have come, gone or answered."""
        roster, course = self._roster, self._course
        if not roster.running and self._dissent.holds_job_up():
            return
        self._shutdown.offer_newest()
        self._perform(self._lead.ask_for_links(self._clock(), roster.connected_pods))
        roster.unbooked_pods = self._lead.unbooked_pods
        if self._outage.lasts(self._clock()) and not course.is_trained:
            if self._go_alone():
                return
        elif roster.is_alone and not self._lead.last_step:
            self._end_generation("lost-worker", "the job has gone on without its pod")
        elif roster.is_alone:
            course.regroup("rejoined", "its pod has trained alone")
        if self._outage.may_be_replaced(self._clock()):
            self._end_generation("lost-worker", "the pods that rest may go on without this one")
        if roster.running and self._controller.lacks_leader:
            return  # No other generation could begin, and this one may yet go on.
        self._gathering.post(roster.review(self._clock()))
        if not roster.running:
            return self._convener.request()
        if self._fetching and not (self._shutdown.save_can_wait or self.holds_up_save):
            return self._end_generation("pre-empted", "the save cannot wait for ranks that lag")
        if course.is_trained and not (roster.leaving or roster.joiners or self.lacks_ranks):
            # Its last step is being saved already, so no round will show that a cut is in force.
            is_storing = course.state == "storing" and self._uploads.is_awaited
            if is_storing and self._lead.must_make_way(self._clock()):
                self._end_generation("rejoined", "other jobs wait for a part of its grant")
            return
        if self.saving or self._launch.is_closed:
            return
        if roster.is_asked_to_save:
            if self._wants_proof and self._shutdown.save_can_wait and not self.lacks_ranks:
                return
            # After a step without a finite loss, the next few show whether the weights are sound.
            why = f"ranks {sorted(roster.leaving)} are being ended"
            if not roster.leaving:
                parting = self._launch.parting
                why = parting.why if parting else "other workers wait for its steps"
            left_s = LAST_STEPS_S - roster.leaving_for(now := self._clock())
            can_step = not (course.is_trained or roster.missing(now) or self._lead.weights_in_doubt)
            needed_s = self._steering.step_s * (2 - course.is_stopping)
            if self._steering.pods_differ and can_step and left_s > needed_s:
                course.regroup("pre-empted", why)
            elif not self._lead.weights_in_doubt:
                self._end_generation("pre-empted", why)
        elif self._admit_joiners() and course.reason and course.is_trained:
            # Streaming pods that are cut short as they settle might have to go back.
            has_settled = course.state == "storing"
            if has_settled or self.lacks_ranks:
                self._end_generation(*course.reason)

    def _go_alone(self) -> bool:
        """Whether its pod now trains by itself. Streaming pods each hold a part of the state."""
        roster, now, live = self._roster, self._clock(), self._context.holdings.live
        if not roster.running:
            if live and live.finished:  # The others are to get the last weights too.
                return True
            group = self._outage.group()
            if group and self._convener.regroup_alone(group):
                self._perform(self._lead.go_alone(now, self._begun))
        elif (lost := roster.lost(now) & {*roster.participants}) and not self._steering.pods_differ:
            self._end_generation("lost-worker", f"ranks {sorted(lost)} were lost")
        return roster.is_alone

    def _admit_joiners(self) -> bool:
        if joiners := sorted(self._roster.joiners):
            self._course.regroup("rejoined", f"ranks {joiners} have joined")
        return bool(joiners)

    def await_rank_0(self) -> None:
        """This worker was to give the first weights, and has found that its own are others."""
        self._note_lack_of_start(self._generation + 1)
        self._end_generation("lost-worker", "its first weights were missing")

    def _note_lack_of_start(self, generation: int) -> None:
        _log.warning("waiting for rank 0, as no other here has the job's first weights")
        self._roster.lacked_start, self._convener.rendezvous = generation, None

    def _may_lose_start(self, rendezvous: Rendezvous) -> bool:
        """Ranks that lack the first weights, and may not make them, would be a quorum."""
        known, answers = rendezvous.beginning, rendezvous.answers.items()
        lacking = [*rendezvous.absent, *(rank for rank, its in answers if not its.has_start)]
        return bool(known and known.may_differ and self._roster.is_quorum({*lacking} - {0}))

    def _begin(self, begin: ledger_side.Begin) -> None:
        rendezvous, roster = self._convener.rendezvous, self._roster
        self._begun, is_alone = begin, begin.configuration.generation == self._generation
        if not (rendezvous and (is_alone or self._convener.is_gathered())):  # So it stays unused.
            self._convener.rendezvous = None
            return self._perform(self._lead.end_generation(self._clock()))
        generation, step = begin.configuration.generation, begin.configuration.effective_step - 1
        if rendezvous.saving and step <= self._lead.saved_step:
            return self._shutdown.release(step, unused=generation)
        if rendezvous.giver(begin) is None:
            self._note_lack_of_start(generation)
            return self._perform(self._lead.end_generation(self._clock()))
        roster.awake = frozenset()
        if awake := rendezvous.awake_part(begin):
            rendezvous = self._convener.rendezvous = awake
            roster.awake = awake.awake_pods
            if begin.upload and not self._uploads.survivor(
                awake.senders(self._placement.near_pods)
            ):
                self._lead.drop_snapshot()
                begin = replace(begin, upload=None)
        if self._may_lose_start(rendezvous) and not (self._lead.saved_step or rendezvous.saving):
            self._lead.save_soon()
        self._convener.pods, carried = (
            rendezvous.pods,
            rendezvous.carried(begin, self._placement.rank),
        )
        since = carried.made_in if carried and rendezvous.saving else 0
        self._enter(generation, step)
        self._is_empty = bool(begin.configuration.why_empty)
        new = {rank for rank, its in rendezvous.answers.items() if its.is_new}
        self._uploads.enter(generation, since, bool(begin.upload), rendezvous.participants, new)
        self.absent_parts = rendezvous.absent_parts(begin)
        self._uploaders = uploaders(rendezvous.plan, self._placement.near_pods)
        self._gateways = list(filter(rendezvous.plan.share, self._uploaders))
        self._wants_proof = bool(carried and carried.wants_proof)
        self._steering.enter(
            rendezvous.participants,
            rendezvous.pods,
            rendezvous.redone(begin),
            carried,
            new,
            bool(awake),
            is_alone,
        )
        self._steering.inherit(self._clock(), rendezvous.answers)
        purpose: CourseEvent = "save" if rendezvous.saving else "train"
        if rendezvous.saving:
            self._lead.hurry()
        elif (
            carried and carried.finished and carried.in_doubt and self._placement.keeps_checkpoints
        ):
            return self._shutdown.end_job(Stop(self._unsaved(step, "its loss was not finite")))
        elif carried and carried.finished:
            purpose, self._reached = "finish", carried.reached
            self._last_step = step * self._placement.keeps_checkpoints
        elif carried and carried.in_doubt:
            self._lead.doubt()
        self._health.begin(self._lead.checkpoint_step)
        if (spec := under(rendezvous.spec, begin.overrides)).even_shares:
            self._steering.keep_even()
        if is_alone:
            words = "pod %d trains on alone after step %d; any new generation without it wins"
            _log.warning(words, self._placement.pod, step)
        else:
            self._tell_of(begin, rendezvous, spec)
        self._watchdog.enter(rendezvous)
        roster.probation.pardon(self._clock(), rendezvous.answers)
        roster.ration(self._controller.share())
        may_go_alone = spec.may_go_alone and self._context.may_lose_pods
        starts = rendezvous.starts(roster.call, begin, may_go_alone)
        self._outage.enter(starts[self._placement.rank])
        self._gathering.post(roster.start(starts, purpose, is_alone))
        self._review_uploads()

    def _tell_of(self, begin: ledger_side.Begin, rendezvous: Rendezvous, spec: JobSpec) -> None:
        roster, generation, step = self._roster, self._generation, self._restored_step
        recipe = spec.default, spec.harmless, spec.finite
        self._recorder.record(RecipeDeclared, generation, *recipe, rendezvous.launch)
        if generation > 1:
            self._recorder.record(
                Regrouped, generation, roster.cause, roster.why, rendezvous.absent
            )
        level = logging.INFO if roster.cause == "first" else logging.WARNING
        words = "generation %d resumes after step %d, with %d workers: %s"
        _log.log(level, words, generation, step, len(rendezvous.participants), roster.why)
        if begin.given_up:
            _log.warning("%s", begin.given_up.told(step + 1))

    def _on_uploaded(self, report: Uploaded) -> None:
        if report.needs_room:
            refused = report.generation, report.step
            return self._perform(self._lead.ask_for_room(self._clock(), refused))
        if report.is_retried:
            self._lead.refused(self._clock(), self._placement.checkpoint_every)
            return
        self._uploads.add(report)
        self._review_uploads()

    def _review_uploads(self) -> None:
        if not self._roster.running:
            return
        outcome = self._uploads.conclude()
        if self._uploads.falls_to_gateways(outcome) and (self.saving or self._last_step):
            why = "a pod has lost its store nodes, so its gateways must upload"
            return self._end_generation("pre-empted" if self.saving else "rejoined", why)
        match outcome:
            case Manifest() as manifest:
                self._perform(self._lead.uploaded(self._clock(), manifest))
            case Uploaded(step=step, error=error) if step == self._last_step:
                return self._shutdown.end_unsaved(Stop(self._unsaved(step, error)))
            case Uploaded(step=step, error=error, is_refused=is_refused):
                _log.error("%s", self._unsaved(step, error))
                self._perform(self._lead.uploaded(self._clock(), None))
                if self.saving:
                    return self._shutdown.release(None)
                if is_refused and self._lead.refused(
                    self._clock(), self._placement.checkpoint_every
                ):
                    why = f"the store keeps refusing its saves: {error}"
                    return self._shutdown.wind_up(Stop(self._unsaved(step, why)))
        is_stored = self._course.state == "storing" and not self._uploads.is_awaited
        if is_stored and self._launch.allows("close"):
            self._launch.on("close")
            self._timekeeper.await_end(self._last_step)
            ending = Ending(outcome_of(self._steering.spec.target_loss, self._reached))
            self._perform(self._lead.finish(self._clock(), ending))

    def _unsaved(self, step: int, why: str) -> str:
        newest = self._lead.checkpoint_step
        left = f"its newest checkpoint is of step {newest}" if newest else "it has no checkpoint"
        return f"step {step} is not saved, and {left}: {why}"

    async def _watch(self) -> None:
        roster = self._roster
        while True:
            await asyncio.sleep(TICK_S)
            self._pauses.tick(self._clock(), time.process_time())
            if self.is_ending:
                doubt = Doubt.NONE
            elif roster.running:
                is_unled = roster.awake and self._controller.lacks_leader
                doubt = max(self._senses.doubt(), Doubt.IDLE if is_unled else Doubt.NONE)
            else:
                has_run = any(newest_of(roster.answers))
                doubt = Doubt.TROUBLE if roster.is_asked_to_save else Doubt(Doubt.IDLE * has_run)
            doubt = doubt if roster.may_lose_some or doubt >= Doubt.TROUBLE else Doubt.NONE
            self._watchdog.tick(doubt, self._steering.far_slower)
            self._gathering.probe(doubt)
            self._gathering.post(roster.ration(self._controller.share()))
            self._review()

    def _perform(self, work: Iterable[ledger_side.Work]) -> None:
        for item in work:
            match item:
                case Report():
                    self._controller.send(item)
                case ledger_side.Begin():
                    self._begin(item)
                case ledger_side.Regroup("undone", why) if self.running and not self.saving:
                    self._course.regroup("undone", why)
                case ledger_side.Regroup(cause, why) if self._roster.running:
                    self._end_generation(cause, why)
                case ledger_side.NewTerms() if self.running and not self.saving:
                    self._course.regroup("rejoined", "an operator has changed the job's terms")
                case ledger_side.Cut(version, grant):
                    self._cut = Cut(version, grant)
                    if self._relay_cut and self._roster.running:
                        self._relay_cut(self._cut)
                case ledger_side.Knock():
                    self._controller.knock(item)
                case ledger_side.Evicted(launch):
                    self._shutdown.on_evicted(launch, self._convener.launch_id)
                case ledger_side.Refused(reason):
                    rendezvous, self._convener.rendezvous = self._convener.rendezvous, None
                    self._shutdown.on_refused(reason, rendezvous.suspects if rendezvous else [])
                case ledger_side.Acknowledged(manifest):
                    self._recorder.record(
                        CheckpointAcknowledged, manifest.generation, manifest.step
                    )
                    if self.saving and self._roster.running:
                        self._shutdown.release(manifest.step)
                case ledger_side.Listed(manifest) if self.saving and self._roster.running:
                    _log.warning(_UNACKNOWLEDGED, manifest.step)
                    self._shutdown.release(manifest.step)
                case ledger_side.Dismissed(reason):
                    self._shutdown.dismiss(reason)
                case ledger_side.Alarm(reason):
                    _log.error("refusing the controller's word: %s", reason.text)
