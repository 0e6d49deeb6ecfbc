"""Builds with one defence taken out. The tests must catch every one."""

import contextlib
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from typing import Any
from unittest import mock

from msgspec.structs import replace

from cotune.codecs.spec import FP32, CodecSpec
from cotune.collective.core.inbox import Inbox, Ruling
from cotune.collective.post import Endpoint
from cotune.collective.spine import Spine
from cotune.controller.core import origins
from cotune.controller.core.controller import Controller
from cotune.controller.core.job import Job
from cotune.controller.core.work import Send, Work
from cotune.core.configuration import Configuration, Stamp
from cotune.core.entries import Manifest
from cotune.core.labels import Kind, Label
from cotune.worker.core import ballots, handover, mirror
from cotune.worker.core.crossing import Crossing, Parcel
from cotune.worker.core.heartbeat import Naps
from cotune.worker.core.lead import Lead
from cotune.worker.core.lead_work import Acknowledged, Begin
from cotune.worker.core.lead_work import Work as LeadWork
from cotune.worker.core.quotas import pod_shares
from cotune.worker.core.rendezvous import Rendezvous
from cotune.worker.core.rollback_schedule import RollbackSchedule
from cotune.worker.core.round import Obey, Round
from cotune.worker.core.round import Work as RoundWork
from cotune.worker.core.round_messages import Ballot, Committed, Ready, Spread, TreeMessage
from cotune.worker.core.round_roster import Roster
from cotune.worker.kept_sums import KeptSums
from cotune.worker.kinds.streaming import Streaming
from cotune.worker.kinds.twinning import Twinning
from cotune.worker.membership.departure import Departure
from cotune.worker.membership.job_lead import JobLead
from cotune.worker.membership.succession import Succession
from cotune.worker.parcels import Parcels, _labels
from cotune.worker.recovery import landing, shards
from cotune.worker.recovery.stash import Stash
from cotune.worker.rounds import NOTHING_SENT, Rounds
from cotune.worker.trainer import Arrivals
from rigs.explorer.cluster import Folder
from rigs.explorer.exchange import Attempt, Exchange
from rigs.explorer.model import StreamingModel

Build = AbstractContextManager[object]


class LateSwitch(Round):
    """Workers at the edge of the tree hear of each switch one step late."""

    late: Configuration | None = None

    def _on_commit(self, commit: Committed) -> RoundWork:
        if commit.stamp == self.stamp and not self._children:
            commit, self.late = replace(commit, switch_to=self.late), commit.switch_to
        return super()._on_commit(commit)


class BlindLateSwitch(LateSwitch):
    """And nobody looks at the version in a vote or verdict."""

    def receive(self, peer: int, message: TreeMessage) -> RoundWork:
        if hasattr(message, "stamp"):
            message = replace(message, stamp=replace(message.stamp, version=self.stamp.version))
        return super().receive(peer, message)


class NoResend(Round):
    def relink(self, peer: int) -> RoundWork:
        # The first connection still gets the opening vote, or no round would run at all.
        return super().relink(peer) if peer in self._parent else []


class DeafToEarlyWords(Round):
    """What a child says of the step after one that it has committed first is dropped."""

    def _is_early(self, peer: int, message: TreeMessage) -> bool:
        return False


class DeafToEarlyAborts(Round):
    def take(self, commit: Committed) -> RoundWork:
        self._abort = None
        return super().take(commit)


class Hasty(Lead):
    """Takes a version whose step has passed, at the next step instead."""

    def _consider(self, now: float, offer: Configuration) -> list[LeadWork]:
        step = max(offer.effective_step, self._announced + 1)
        return super()._consider(now, replace(offer, effective_step=step))


class Boastful(Lead):
    """Counts a checkpoint as acknowledged as soon as the store holds it."""

    def uploaded(self, now: float, manifest: Manifest | None) -> list[LeadWork]:
        return super().uploaded(now, manifest) + ([Acknowledged(manifest)] if manifest else [])


class Talkative(Controller):
    """Tells leads of a write as it sends it to the ledger."""

    def _write(self, now: float) -> list[Work]:
        work = super()._write(now)
        for job in self.jobs.values() if work else ():
            work.append(Send(job.name, replace(job.update(), entry=job.latest.entry)))
        return work


@contextlib.contextmanager
def _ruling(wrong: Callable[..., Ruling]) -> Iterator[None]:
    right = Inbox.rule
    with mock.patch.object(Inbox, "rule", lambda *args: wrong(right, *args)):
        yield


def _blind_parcels() -> Build:
    """Their versions go unread."""
    add, wait_for, get = Parcels.add, Parcels.wait_for, Crossing.get
    stack = contextlib.ExitStack()
    for owner, name, blind in (
        (Parcels, "add", lambda self, it: add(self, it._replace(stamp=_unversioned(it.stamp)))),
        (
            Parcels,
            "wait_for",
            lambda self, stamp, label: wait_for(self, _unversioned(stamp), label),
        ),
        (Crossing, "get", lambda self, stamp, label: get(self, _unversioned(stamp), label)),
    ):
        stack.enter_context(mock.patch.object(owner, name, blind))
    return stack


def _unversioned(stamp: Stamp) -> Stamp:
    return replace(stamp, version=0)


def late_switch() -> Build:
    return mock.patch("cotune.worker.core.round_pair.Round", LateSwitch)


@contextlib.contextmanager
def mixed_rounds() -> Iterator[None]:
    """Both defences are gone: the configuration in the commit, and the version in the stamp.

    Every rung is sent exact, as a payload of another rung would not even decode.
    """

    def blind(rule: Callable[..., Ruling], inbox: Inbox[Any], stamp: Stamp, label: Label) -> Ruling:
        return rule(inbox, replace(stamp, version=(inbox.stamp or stamp).version), label)

    def exact(seat: Endpoint, _: CodecSpec, before: Spine | None) -> Spine:
        return Spine(seat, FP32, before)

    with (
        mock.patch("cotune.worker.core.round_pair.Round", BlindLateSwitch),
        mock.patch("cotune.collective.exchange.Spine", exact),
        _ruling(blind),
        _blind_parcels(),
    ):
        yield


def old_frames_merged() -> Build:
    def lax(rule: Callable[..., Ruling], inbox: Inbox[Any], stamp: Stamp, label: Label) -> Ruling:
        return rule(inbox, max(stamp, inbox.stamp or stamp), label)

    return _ruling(lax)


def early_frames_dropped() -> Build:
    def impatient(rule: Callable[..., Ruling], *args: Any) -> Ruling:
        return Ruling.DROP if rule(*args) is Ruling.WAIT else rule(*args)

    return _ruling(impatient)


def verdict_not_resent() -> Build:
    return mock.patch("cotune.worker.core.round_pair.Round", NoResend)


def told_before_saved() -> Build:
    return mock.patch("rigs.explorer.cluster.Controller", Talkative)


def two_versions_pending() -> Build:
    return mock.patch.object(Job, "changeable", property(lambda job: job.running and job.live))


def missed_step_guessed() -> Build:
    return mock.patch("cotune.worker.membership.job_lead.Lead", Hasty)


def acknowledged_early() -> Build:
    return mock.patch("cotune.worker.membership.job_lead.Lead", Boastful)


def older_checkpoint_restored() -> Build:
    oldest = property(lambda job: next(iter(job.latest.checkpoints), None))
    return mock.patch.object(Job, "checkpoint", oldest)


def published_at_once() -> Build:
    return mock.patch("cotune.worker.core.lead.HEALTHY_STEPS", -1)


def pods_switch_apart() -> Build:
    """Pods without the lead miss a streamed step's switch, and parcels' versions go unread."""
    take = Rounds.take

    def deaf(rounds: Rounds, commit: Committed) -> None:
        plan = rounds.parcels._plan
        leads = rounds._placement.pod == plan.pod_of[plan.lead]
        take(rounds, commit if leads else replace(commit, switch_to=None))

    stack = contextlib.ExitStack()
    stack.enter_context(mock.patch.object(Rounds, "take", deaf))
    stack.enter_context(_blind_parcels())
    return stack


def landed_without_late_pieces() -> Build:
    gather = Parcels.gather

    async def impatient(parcels: Parcels, stamp: Stamp, kind: Kind, pods: Any) -> list[Parcel]:
        if kind is not Kind.LATE:
            return await gather(parcels, stamp, kind, pods)
        labels = _labels(kind, parcels._plan.shards, *pods)
        found = (parcels._crossing.get(stamp, label) for label in labels)
        return list(filter(None, found))

    return mock.patch.object(Parcels, "gather", impatient)


def parcels_not_resent() -> Build:
    relink = Crossing.relink
    linked: set[tuple[Crossing, int]] = set()

    def once(crossing: Crossing, peer: int) -> list[tuple[int, Parcel]]:
        is_first = (crossing, peer) not in linked
        linked.add((crossing, peer))
        return relink(crossing, peer) if is_first else []

    return mock.patch.object(Crossing, "relink", once)


def parcels_forgotten_at_the_commit() -> Build:
    move_to = Crossing.move_to

    def forgetful(crossing: Crossing, step: int) -> list[tuple[int, Parcel]]:
        crossing._held = {key: it for key, it in crossing._held.items() if it.due >= step}
        return move_to(crossing, step)

    return mock.patch.object(Crossing, "move_to", forgetful)


def early_votes_dropped() -> Build:
    return mock.patch("cotune.worker.core.round_pair.Round", DeafToEarlyWords)


def payloads_forgotten_at_the_commit() -> Build:
    """A pod that has committed a summed step takes it that all have."""
    note = Crossing._note_step

    def hasty(crossing: Crossing, _: int, step: int) -> None:
        for pod in crossing._plan.pods:
            note(crossing, pod, step)

    return mock.patch.object(Crossing, "_note_step", hasty)


def voted_without_the_result() -> Build:
    """A pod commits on the ballots alone."""
    return mock.patch.object(Attempt, "finished", mock.AsyncMock(return_value=NOTHING_SENT))


def counted_its_own_ballot_alone() -> Build:
    count = ballots.count

    def partly(cast: list[Ballot]) -> tuple[Committed, Ready]:
        return count([ballot for ballot in cast if ballot.sequel])

    return mock.patch.object(ballots, "count", partly)


def payloads_of_any_step_merged() -> Build:
    def lax(crossing: Crossing, stamp: Stamp, label: Label) -> Parcel | None:
        return get(crossing, stamp, label) or seen.get((crossing, label))

    def note(crossing: Crossing, parcel: Parcel) -> list[tuple[int, Parcel]]:
        if parcel.label.kind is Kind.POD_SUM:
            seen[crossing, parcel.label] = parcel
        return add(crossing, parcel)

    get, add, seen = Crossing.get, Crossing.add, {}
    return mock.patch.multiple(Crossing, get=lax, add=note)


def updated_again() -> Build:
    """A pod forgets that it has made the update of the step that is being redone."""
    resume = StreamingModel.resume

    def forgetful(model: StreamingModel) -> Any:
        model.state.updated = 0
        return resume(model)

    return mock.patch.object(StreamingModel, "resume", forgetful)


def redone_with_another_batch() -> Build:
    return mock.patch.object(Rendezvous, "redone", lambda *_: 0)


def never_settled() -> Build:
    async def skipped(streaming: Streaming, _: object) -> int:
        holdings = streaming._context.holdings
        holdings.live = holdings.live and replace(holdings.live, spread=None)
        return await streaming._context.trainer.resume()

    return mock.patch.object(Streaming, "settle", skipped)


def pods_never_united() -> Build:
    def every_pod(inventory: handover.Inventory, _: bool) -> set[int]:
        return donors(inventory, True)

    donors = handover.Inventory._donors
    return mock.patch.object(handover.Inventory, "_donors", every_pod)


def shards_from_pods_apart() -> Build:
    right = handover.uploaders
    return mock.patch.object(
        shards, "uploaders", lambda plan, pod, _=False, first=None: right(plan, pod, first=first)
    )


def cuts_ignored() -> Build:
    obey = Rounds._obey

    def never_slower(rounds: Rounds, order: Obey) -> None:
        assert isinstance(rounds.exchange, Exchange)
        before = rounds.exchange.grant
        obey(rounds, order)
        if before and before.ceiling > order.grant.ceiling:
            rounds.exchange.obey(before)

    return mock.patch.object(Rounds, "_obey", never_slower)


def last_step_not_offered() -> Build:
    return mock.patch.object(handover.Inventory, "live", None)


def oldest_state_carried() -> Build:
    def oldest(held: dict[int, Any]) -> dict[int, Any]:
        position = min((each.position for each in held.values() if each), default=None)
        return {rank: each for rank, each in held.items() if each and each.position == position}

    return mock.patch.object(handover, "_newest", oldest)


def carried_behind_checkpoint() -> Build:
    return mock.patch.object(origins, "descends", lambda *_: True)


def both_sides_go_on() -> Build:
    return mock.patch.object(Roster, "is_unopposed", lambda roster, participants: True)


@contextlib.contextmanager
def both_sides_let_in() -> Iterator[None]:
    """The controller's wait is a second defence, which random cuts do not outlast."""
    unawaited = mock.patch("cotune.controller.core.author.awaited_by", lambda *_: None)
    with both_sides_go_on(), unawaited:
        yield


def let_go_before_saved() -> Build:
    note = JobLead._on_uploaded

    def hasty(lead: JobLead, report: Any) -> None:
        return lead._shutdown.release(report.step) if lead.saving else note(lead, report)

    return mock.patch.object(JobLead, "_on_uploaded", hasty)


def undo_ignored() -> Build:
    origin_of = origins.origin_of

    def onwards(job: Job, request: Any) -> origins.Origin:
        origin, live = origin_of(job, request), request.live
        return origins.Origin("undone", live, live[1]) if origin[0] == "undone" and live else origin

    return mock.patch("cotune.controller.core.author.origin_of", onwards)


def copied_in_a_trial() -> Build:
    return mock.patch.object(RollbackSchedule, "due", lambda *_: True)


def lead_never_gives_way() -> Build:
    return mock.patch.object(JobLead, "is_ending", True)


def never_stashed() -> Build:
    return mock.patch.object(Departure, "_unsaved", None)


def stash_not_offered() -> Build:
    return mock.patch.object(Stash, "load", mock.AsyncMock())


def stashes_of_pods_mixed() -> Build:
    """Every machine counts as holding the best stash, whichever pod's it has."""
    holders = handover.Inventory.holders

    def lax(inventory: handover.Inventory, *args: Any) -> list[set[int]]:
        everyone = {rank for rank, its in inventory._answers.items() if its.stashed}
        return [ranks | everyone for ranks in holders(inventory, *args)]

    return mock.patch.object(handover.Inventory, "holders", lax)


def claims_ignored() -> Build:
    return mock.patch.object(Folder, "is_claimed", lambda _: False)


def doubt_forgotten() -> Build:
    """Only the lead that saw a loss go bad knows of it: no other worker, nor the ledger."""
    both = contextlib.ExitStack()
    both.enter_context(mock.patch("cotune.worker.steps.is_in_doubt", lambda *_: False))
    both.enter_context(mock.patch("cotune.controller.core.records.JobRecord.went_back", 0))
    return both


def united_unsettled() -> Build:
    def at_once(rendezvous: Rendezvous, begin: Begin) -> bool:
        return begin.configuration.setting.streams or rendezvous.saving

    return mock.patch.object(Rendezvous, "_may_stay_apart", at_once)


def settled_by_the_ranks_present() -> Build:
    settle = Streaming.settle

    def evenly(streaming: Streaming, spread: Spread) -> Any:
        shares = pod_shares(streaming._plan.ranks, (), streaming._plan.pod_of)
        return settle(streaming, replace(spread, shares=shares))

    return mock.patch.object(Streaming, "settle", evenly)


def stashed_needlessly() -> Build:
    """A worker goes with its step on its own disk, though the store would take it."""
    note = JobLead._on_uploaded

    def hasty(lead: JobLead, report: Any) -> None:
        return lead._shutdown.release(None) if lead.saving else note(lead, report)

    return mock.patch.object(JobLead, "_on_uploaded", hasty)


def stranded_for_ever() -> Build:
    never = property(lambda _: False, lambda *_: None)
    return mock.patch.object(Succession, "_is_stranded", never, create=True)


def gives_way_unsaved() -> Build:
    stack = contextlib.ExitStack()
    for module in ("author", "controller"):
        stack.enter_context(
            mock.patch(f"cotune.controller.core.{module}.awaited_by", lambda *_: None)
        )
    return stack


def naps_unnoticed() -> Build:
    return mock.patch.object(Naps, "count", lambda naps, now: 0)


def saved_steps_orphan_later_ones() -> Build:
    descends = origins.descends

    def strict(held: Any, checkpoint: Manifest | None, carried: Any) -> bool:
        return descends(held, checkpoint and replace(checkpoint, since=0), carried)

    return mock.patch.object(origins, "descends", strict)


def quorum_waived_at_once() -> Build:
    return mock.patch("cotune.worker.core.round_roster.MINORITY_WAITS_S", 0)


def rested_pods_take_over() -> Build:
    """Nothing waits for the pod that computes, once the others have lost touch with it."""
    return mock.patch("cotune.controller.core.author.awaited_by", lambda *_: None)


def never_held_back() -> Build:
    return mock.patch.object(Rounds, "hold_back", lambda rounds, is_so: None)


def landed_in_part() -> Build:
    """Those that catch up get only the pieces that were on time."""
    pack = landing.pack

    def partly(arrivals: Arrivals) -> bytes:
        return pack(replace(arrivals, due=[piece for piece in arrivals.due if not piece.late]))

    return mock.patch.object(landing, "pack", partly)


# Each build, the kind of breach that must be reported for it, and the faults that bring it out.
# Those that random schedules seldom catch have a story of their own in the tests.
def hashes_unchecked() -> Build:
    return mock.patch.object(mirror, "_fits", lambda *_: True)


def sums_forgotten_at_the_commit() -> Build:
    return mock.patch.object(KeptSums, "forget", lambda self, before: self._kept.clear())


def mirrored_votes_not_resent() -> Build:
    return mock.patch.object(mirror.Mirror, "relink", lambda *_: None)


def lanes_that_do_not_shrink() -> Build:
    def own_twins(ranks: Any, _: Any, pods: Any, _lanes: Any) -> dict[int, tuple[int, ...]]:
        index = {rank: pods[:rank].count(pods[rank]) for rank in ranks}
        return {rank: tuple(it for it in ranks if index[it] == index[rank]) for rank in ranks}

    return mock.patch("cotune.worker.trainer.places_by_rank", own_twins)


def followers_halt_at_once() -> Build:
    halt = Rounds.halt
    return mock.patch.object(Rounds, "halt", lambda self, follows: halt(self, False))


def predictions_unchecked() -> Build:
    check = Twinning._check

    def only_presence(self: Twinning, claims: Any, digests: Any) -> str:
        return "" if len(digests) == len(claims) else check(self, claims, digests)

    return mock.patch.object(Twinning, "_check", only_presence)


def late_misses_unheard() -> Build:
    return mock.patch.object(Rounds, "on_parcel", lambda it, *given: it.parcels.add(Parcel(*given)))


TWINNED_BUILDS = [
    (predictions_unchecked, "one-version", ("fail_over",)),
    (sums_forgotten_at_the_commit, "liveness", ("fail_over",)),
    (late_misses_unheard, "liveness", ("fail_over",)),
]
MIRRORED_BUILDS = [
    (hashes_unchecked, "one-version", ("fail_over",)),
    (sums_forgotten_at_the_commit, "liveness", ("fail_over",)),
    (mirrored_votes_not_resent, "liveness", ("reset",)),
    (lanes_that_do_not_shrink, "result", ("kill",)),
]
BUILDS = [
    (mixed_rounds, "one-version", ("fail_over",)),
    (old_frames_merged, "one-version", ("reset",)),
    (told_before_saved, "saved-first", ("doubtful_writes",)),
    (two_versions_pending, "saved-first", ("pause",)),
    (missed_step_guessed, "never-guessed", ("isolate",)),
    (acknowledged_early, "checkpoints", ("kill_all",)),
    (older_checkpoint_restored, "checkpoints", ("kill_all",)),
    (published_at_once, "checkpoints", ("diverge",)),
    (pods_switch_apart, "one-version", ("fail_over",)),
    (landed_without_late_pieces, "result", ("pause",)),
    (parcels_not_resent, "liveness", ("reset",)),
    (parcels_forgotten_at_the_commit, "liveness", ("reset",)),
    (early_votes_dropped, "liveness", ("pause",)),
    (payloads_forgotten_at_the_commit, "liveness", ("reset",)),
    (voted_without_the_result, "result", ("pause",)),
    (counted_its_own_ballot_alone, "result", ("pause",)),
    (payloads_of_any_step_merged, "result", ("pause",)),
    (updated_again, "result", ("kill",)),
    (redone_with_another_batch, "result", ("kill",)),
    (never_settled, "result", ("pause",)),
    (pods_never_united, "liveness", ("fail_over",)),
    (shards_from_pods_apart, "checkpoints", ("kill_all",)),
    (cuts_ignored, "send-rate", ("fail_over",)),
    (early_frames_dropped, "liveness", ("fail_over",)),
    (verdict_not_resent, "liveness", ("reset",)),
    (last_step_not_offered, "lost work", ("kill",)),
    (oldest_state_carried, "lost work", ("isolate",)),
    (carried_behind_checkpoint, "checkpoints", ("diverge", "bad_batch")),
    (both_sides_let_in, "two sides", ("halve",)),
    (let_go_before_saved, "lost work", ("pre_empt_all",)),
    (undo_ignored, "undo", ("fail_over",)),
    (copied_in_a_trial, "undo", ("fail_over",)),
    (lead_never_gives_way, "liveness", ("kill",)),
    (never_stashed, "lost work", ("pre_empt_with_no_store",)),
    (stash_not_offered, "lost work", ("pre_empt_with_no_store",)),
    (stashes_of_pods_mixed, "liveness: rank", ("pre_empt_with_no_store",)),
    (stashed_needlessly, "lost work", ("pre_empt_all",)),
    (settled_by_the_ranks_present, "result", ("kill_under_torchrun",)),
    (naps_unnoticed, "stale step", ("pause",)),
    (landed_in_part, "result", ("isolate",)),
]
