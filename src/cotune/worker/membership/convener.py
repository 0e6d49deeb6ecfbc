"""Turns the answers to a lead's roll call into a request for a generation."""

import asyncio
import logging
from collections.abc import Callable, Iterable

from cotune.core.jobs import StartCause
from cotune.core.messages import TOKEN_BITS
from cotune.history.events import GenerationAsked
from cotune.worker.context import Context
from cotune.worker.core.handover import Inventory
from cotune.worker.core.lead import Lead
from cotune.worker.core.lead_work import Work
from cotune.worker.core.pod_state import has_stray_stash, joinable_pods, wait_s
from cotune.worker.core.rendezvous import UNKNOWN_POD, Rendezvous, newest_of
from cotune.worker.core.round_messages import Present, Start
from cotune.worker.core.round_roster import Roster
from cotune.worker.core.round_uploads import Uploads
from cotune.worker.core.steering import Steering
from cotune.worker.membership.gathering import Gathering
from cotune.worker.membership.shutdown import Shutdown
from cotune.worker.membership.vacancy import landmarks
from cotune.worker.membership.vetting import Vetting
from cotune.worker.trainer import HasOwnPart

_log = logging.getLogger(__name__)


class Convener:
    """`last` began this worker's last generation. The callbacks are its `JobLead`'s."""

    def __init__(
        self,
        context: Context,
        last: Start | None,
        lead: Lead,
        roster: Roster,
        gathering: Gathering,
        shutdown: Shutdown,
        steering: Steering,
        uploads: Uploads,
        perform: Callable[[Iterable[Work]], None],
        review: Callable[[], None],
        end_generation: Callable[[StartCause, str], None],
    ) -> None:
        self._placement, self._trainer = context.placement, context.trainer
        self._recorder, self._randomness = context.recorder, context.randomness
        self._holdings, self._slices = context.holdings, context.slices
        self._has_rank_state, self._last = context.has_rank_state, last
        self._lead, self._roster, self._gathering = lead, roster, gathering
        self._shutdown, self._steering, self._uploads = shutdown, steering, uploads
        self._perform, self._end_generation = perform, end_generation
        self._clock, self._vetting = asyncio.get_running_loop().time, Vetting(context, review)
        # By rank, as of the last generation.
        self.pods = last.pods if last else (UNKNOWN_POD,) * self._placement.workers
        self.launch_id = last.launch if last else 1 + self._randomness.getrandbits(30)
        # The group for which a generation was last requested, or that is in it.
        self.rendezvous: Rendezvous | None = None
        # The generation that any cause for going back is about.
        self.blamed = 0

    def close(self) -> None:
        self._vetting.close()

    def is_gathered(self) -> bool:
        rendezvous, answers = self.rendezvous, self._roster.gathered(self._clock())
        return bool(
            rendezvous
            and rendezvous.gathered == answers
            and rendezvous.is_asked_to_save == self._roster.is_asked_to_save
        )

    def _take_stock(self, answers: dict[int, Present]) -> Inventory | None:
        """None while backups are being fetched."""
        place, trainer, recovery = self._placement, self._trainer, self._roster.recovery
        if recovery.is_waiting(answers):
            return None
        own_shard = isinstance(trainer, HasOwnPart)
        personal = own_shard and not trainer.elastic
        backups = *self._holdings.backups.values(), *recovery.parts
        needs = own_shard, personal, backups, self._has_rank_state, self._slices
        held = Inventory(answers, place.workers, trainer.shards, *needs)
        if held.wanted and (keeper := recovery.ask(held.keepers, place.pod)) is not None:
            self._gathering.post([(keeper, held.wanted)])
            return None
        return held

    def _ranks_of(self, pod: int) -> list[int]:
        """To a new process, any regular rank that has yet to answer may be of that pod."""
        place, answers = self._placement, self._roster.answers

        def may_be_there(rank: int) -> bool:
            if self.pods[rank] != UNKNOWN_POD:
                return self.pods[rank] == pod
            return (
                answers[rank].pod == pod if rank in answers else rank < place.workers - place.extras
            )

        return [*filter(may_be_there, range(place.workers))]

    def _unheard_pods(self, generation: int) -> set[int]:
        """Those that may still send in that generation. A rank that was not in it cannot."""
        ranks, last = self._roster.unheard, self._last
        if last and last.configuration.generation == generation:
            ranks &= set(last.participants)
        return {self.pods[rank] for rank in ranks} - {UNKNOWN_POD}

    def _seeks_parts(self, answers: dict[int, Present], held: Inventory) -> bool:
        """Whether the job is yet to wait or ask for what it lacks of its last step."""
        roster, ranks = self._roster, sorted(held.without_state)
        must_go_back = roster.cause in ("diverged", "undone")
        lacking = sorted(held.lost_pods - joinable_pods(answers))
        if held.lost_pods and not lacking and not (roster.wants_stashes or must_go_back):
            self._gathering.post(roster.ask_for_stashes())
            self._perform(self._lead.end_generation(self._clock()))
            return True
        pods = lacking or sorted(held.lost_pods)
        needed = [*map(self._ranks_of, pods), *([rank] for rank in ranks)]
        seconds = max(wait_s(self._placement.checkpoint_every), roster.restart_s * bool(ranks))
        if not roster.wait_for(self._clock(), needed, seconds, self._holdings.may_stash_until):
            return False
        whom = f"the streaming pods {pods}" if pods else f"ranks {ranks}"
        _log.warning("waiting for %s, as going on without them means going back", whom)
        return True

    def regroup_alone(self, answers: dict[int, Present]) -> bool:
        """Whether these, who all hold the last step, are now the group."""
        if (held := self._take_stock(answers)) and held.live:
            place, job = self._placement, (self.pods, self._steering.spec, self.launch_id)
            self.rendezvous = Rendezvous(
                place.rank, answers, held, *job, False, True, True, place.extras
            )
        return bool(held and held.live)

    def request(self) -> None:
        """Call whenever the answers may have changed, while no generation runs."""
        now, place = self._clock(), self._placement
        self._shutdown.turn_away_strangers()
        if self._roster.launch.state == "standing by":
            self.rendezvous = None
            return self._shutdown.give_way() if self._roster.leaving else None
        self._shutdown.save_for_the_absent()
        live = (its.live.position[1] for its in self._roster.answers.values() if its.live)
        newest = max(live, default=0)
        if is_saved := 0 < newest <= self._lead.saved_step:  # Going back then costs nothing.
            self._roster.stop_waiting()
        answers = self._roster.gathered(now)
        if not answers or place.rank not in answers or self.is_gathered():
            return
        if self._roster.cause in ("diverged", "undone") and newest_of(answers)[0] > self.blamed:
            return self._end_generation("lost-worker", "the job has gone on under another lead")
        if not (any(newest_of(answers)) or self._vetting.has_passed()):
            return
        if not (held := self._take_stock(answers)):
            return
        lost = [self._ranks_of(pod) for pod in held.lost_pods]
        if self._roster.take_back(now, held.without_state.union(*lost)):
            return self.request()
        if not is_saved and self._seeks_parts(answers, held):
            return
        spec, saving = self._steering.spec, self._roster.is_asked_to_save
        save = saving, self._roster.is_quorum(answers), self._shutdown.save_can_wait
        rendezvous = Rendezvous(
            place.rank, answers, held, self.pods, spec, self.launch_id, *save, place.extras
        )
        self.rendezvous, self.launch_id = rendezvous, rendezvous.launch
        # All open a launch, so that they know its heirs.
        rendezvous.may_rest = self._lead.expects_rest and bool(rendezvous.after)
        self._lead.inherit(rendezvous.setbacks)
        if held.without_state and newest > self._lead.checkpoint_step:
            words = "step %d can be neither saved nor trained on without the `state` of ranks %s"
            _log.warning(words, newest, sorted(held.without_state))
        cause = self._roster.cause
        if rendezvous.has_diverged:
            cause, self.blamed = "diverged", rendezvous.after
        elif rendezvous.saving and cause != "diverged":
            cause = "pre-empted"
        self._roster.note_cause(cause)
        has_step = any(it and it[1] for it in (*rendezvous.held, rendezvous.stashed))
        if rendezvous.saving and not (has_step or cause == "diverged"):
            # A later lead may still be saving, and take these in. And a pod's part is not lost for
            # being found in another pod: that rank may be started again in its own.
            may_save = self._lead.knows_later(rendezvous.after) or has_stray_stash(answers)
            if self._roster.leaving and not is_saved and may_save:
                self.rendezvous = None
                return
            # A generation would only give up what others may hold.
            return self._shutdown.release(None)
        token = rendezvous.launch << TOKEN_BITS
        token |= self._randomness.getrandbits(TOKEN_BITS)
        unopposed, whole = self._roster.is_unopposed(answers), self._roster.is_whole(answers)
        senders = rendezvous.senders(place.near_pods)
        participants = (
            rendezvous.after,
            rendezvous.held,
            unopposed,
            whole,
            landmarks(place, rendezvous.sure_to_work),
            rendezvous.stashed,
            rendezvous.stashed_life,
            rendezvous.saving,
            len(self._unheard_pods(rendezvous.after)),
            self._uploads.survivor(senders) if senders else None,
            rendezvous.lost,
            max(its.rested_in for its in answers.values()),
        )
        self._recorder.record(
            GenerationAsked, rendezvous.launch, cause, rendezvous.after, rendezvous.spec
        )
        self._perform(
            self._lead.request_generation(now, rendezvous.spec, cause, token, *participants)
        )
