"""Carries out one worker's rounds: joins the pure `Round` to the exchange's sockets."""

import asyncio
import logging
from collections.abc import Callable, Coroutine, Iterable, Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np

from cotune.codecs.spec import CodecSpec
from cotune.collective import Attempt, Report
from cotune.collective.core.plan import Plan
from cotune.collective.interface import Buffers, Keeper
from cotune.core.configuration import Configuration, Grant, Stamp
from cotune.core.errors import WeightsDiffer
from cotune.core.labels import Kind, Label
from cotune.history.events import GrantHeard, RoundAborted
from cotune.transport.mesh import SILENT_TICKS, TICK_S
from cotune.worker.context import Context
from cotune.worker.core.barrier import PASSES, Barrier
from cotune.worker.core.crossing import Parcel
from cotune.worker.core.halting import Halting
from cotune.worker.core.mirror import SUMS_DIFFER, Mirror
from cotune.worker.core.own_parts import OwnParts
from cotune.worker.core.reach import Reach
from cotune.worker.core.round import TALLY_TYPE, Decide, Obey, Send, Work
from cotune.worker.core.round_messages import (
    Aborted,
    Arrived,
    Committed,
    Cut,
    Followed,
    Halted,
    Hurry,
    Led,
    LinksDown,
    Note,
    Objection,
    Owed,
    OwnPart,
    Ready,
    Start,
    TreeMessage,
    Worry,
)
from cotune.worker.core.round_pair import RoundPair
from cotune.worker.core.send_rate import control_allowance, paced_grant
from cotune.worker.kept_sums import KeptSums
from cotune.worker.machine import Machine
from cotune.worker.parcels import Parcels
from cotune.worker.trainer import Commit, Contribution
from cotune.worker.trip import Trip

# It may raise `WeightsDiffer`.
Voting = Coroutine[Any, Any, None]

NOTHING_SENT = Report(0.0, None, (), True)
# The last chunk of so few floats waits for `settle`. Until then the script's thread has only a
# little to do, and a second thread would mostly contend with it for the interpreter.
_MOST_DEFERRED_BYTES = 1 << 22
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(TreeMessage).decode
_log = logging.getLogger(__name__)


class Settled(NamedTuple):
    commit: Committed
    foreign_stamps: tuple[Stamp, ...]
    # On a pod's head: the vote of all workers after a step of one trip, or a mirrored pod's.
    vote: Ready | None


def as_commit(verdict: Committed, ranks: Iterable[int]) -> Commit:
    to_blame = verdict.non_finite_ranks
    if not (to_blame or verdict.result_finite):
        to_blame = tuple(ranks)  # Their sum overflowed.
    tally = np.frombuffer(verdict.tally, TALLY_TYPE)
    return Commit(tally, to_blame, verdict.offer, leads_word=verdict.leads_word)


def vote_of(stamp: Stamp, rank: int, own: Contribution, digest: int, report: Report) -> Ready:
    giver = rank if own.offers_for is None else own.offers_for
    return Ready(
        stamp,
        digest,
        own.tally.astype(TALLY_TYPE, copy=False).tobytes(),
        () if own.finite else own.spoiled_places or (rank,),
        report.finite,
        own.compute_s,
        report.codec_s,
        tuple(each for each in (report.transfer, own.transfer) if each),
        None if own.offer is None else (giver, own.offer),
        all_compute_s=own.compute_s,
        compute_and_spine_s=own.compute_s + report.spine_s,
        paces=((rank, own.pace),) if own.pace else (),
        usage=report.usage,
        leads_word=own.leads_word,
        slowest=rank,
        sum_hash=report.sum_hash,
        needs_all=own.needs_all,
    )


async def _raise(error: Exception) -> None:
    raise error


class Rounds:
    """Lasts one generation. It listens from the start, and `join` names its peers.

    A round is `begin`, any calls of `ready`, then `settle`. Aborted attempts are redone in here,
    from the gradient that the trainer still holds, so the step loop sees only commits.
    """

    def __init__(
        self,
        context: Context,
        on_worry: Callable[[], None],
        on_part: Callable[[OwnPart], None] = lambda _: None,
        buffers: Buffers | None = None,
        comparing: Callable[[Voting], Voting] = lambda voting: voting,
    ) -> None:
        self._comparing = comparing
        self._on_worry, self._on_part = on_worry, on_part
        # Some link has failed since the last commit.
        self.troubled = False
        self._broken: set[int] = set()
        self._unmade: set[int] = set()
        self._overdue: asyncio.TimerHandle | None = None
        self._placement = place = context.placement
        self._recorder, self._tasks = context.recorder, context.tasks
        self._tensors = len(context.trainer.shapes)
        self.exchange = context.open_exchange(
            place.ticket, place.rank, place.host, buffers or context.trainer, self
        )
        self._loop = asyncio.get_running_loop()
        self.clock = self._loop.time
        self._closed = self._holds_back = self._has_lapsed = False
        # The pods that have sent a `Hurry`.
        self.hurried: set[int] = set()
        # In its last pass, another worker may have applied the step already.
        self._barrier, self.is_in_doubt = Barrier(()), False
        # Set at any news of those, of a halt, or of a link that is down.
        self._news = asyncio.Event()
        # The share of each grant that is this launch's.
        self.ration = 1.0
        # Of the round under way. `_spec` is None between rounds, and in one that moves no data.
        self._spec: CodecSpec | None = None
        self._final_tensors = 0
        self._ballot: tuple[Contribution, int] | None = None
        self._voter: asyncio.Task[None] | None = None
        # If the round is to make one trip, its attempts are this pod's own.
        self.trip: Trip | None = None
        # So they are if it is mirrored. This holds until the next round begins.
        self.mirrors = False
        # On a head: its pod's vote, and since when that has waited for other pods.
        self._held: Ready | None = None
        self._held_at = 0.0
        self._caster: asyncio.Task[None] | None = None
        self._keeper: Keeper | None = None
        # It is called once a pod's ballot has come.
        self.on_ballot: Callable[[], object] = bool
        self._foreign_stamps: tuple[Stamp, ...] = ()
        self._verdict: asyncio.Future[Committed | None] | None = None

    def join(self, start: Start, plan: Plan, decide: Decide | None) -> None:
        rank = self._placement.rank
        self._share, self._leads = plan.share(rank), rank == plan.lead
        self._is_head, self._lead_commits = rank == plan.pod(rank).head, start.may_go_alone
        parent, children = plan.vote_parent(rank), plan.vote_children(rank)
        self.plan, self._decide, self._far = plan, decide, plan.counterparts(rank)
        self._pair = RoundPair(
            start.configuration, parent, children, self._far, decide, self._conclude
        )
        self._round = self._pair.whole
        self._parts = OwnParts(rank, parent, children)
        self.parcels = Parcels(self.exchange, plan, rank, self.stamp.step)
        self.mirror, self.sums = Mirror(plan, rank, decide), KeptSums(self.parcels, plan, rank)
        self.machine = Machine(plan, rank, self._send)
        self._neighbours = children if parent is None else (parent, *children)
        self.halting = Halting(self._neighbours, self.stamp.step)
        self._barrier = Barrier(self._neighbours)
        self._reach, self._unmade = Reach(plan, rank), plan.peers(rank)
        self._overdue = self._loop.call_later(SILENT_TICKS * TICK_S, self._on_overdue)
        self.exchange.join(start.configuration.generation, plan, start.addresses)
        self._obey(self._round.obeyed)

    @property
    def configuration(self) -> Configuration:
        """Of the round under way, or else of the next."""
        return self._round.configuration

    @property
    def stamp(self) -> Stamp:
        return self._round.stamp

    @property
    def down(self) -> tuple[int, ...]:
        return tuple(sorted({*self._broken, *self._reach.out})) if self._overdue else ()

    @property
    def outages(self) -> list[float]:
        """As in `Reach`."""
        return self._reach.outages if self._overdue else []

    @property
    def is_waiting(self) -> bool:
        """For other workers."""
        has_voted = (self._verdict and not self._verdict.done()) or not self._barrier.is_open
        # An attempt listens for other pods before the script has done its part.
        return bool(has_voted or (self._overdue and not self._spec and self.parcels.is_awaited))

    def take_recovery(self) -> bool:
        return bool(self._overdue) and self._reach.take_recovery()

    def hears(self, rank: int) -> bool:
        return bool(self._overdue) and self._reach.hears(rank)

    async def compare(
        self, digest: int, offer: bytes | None = None, tally: bytes = b""
    ) -> Committed | None:
        """A round with no data. None: not all hold these weights, and the round is still open."""
        self._verdict, self.mirrors = self._loop.create_future(), False
        offered = None if offer is None else (self._placement.rank, offer)
        vote = Ready(self.stamp, digest, tally, offer=offered)
        self._perform(self._pair.ready(vote))
        return await self._verdict

    def begin(
        self, spec: CodecSpec, in_one_trip: bool = False, keeper: Keeper | None = None
    ) -> None:
        """Only a step can go `in_one_trip`, as the lead then decides on its own pod's vote."""
        self._spec, self._final_tensors, self._keeper = spec, 0, keeper
        self.mirrors = bool(keeper and not self.trip)
        self._defers_last = spec.is_plain and self.plan.gradient_bytes <= _MOST_DEFERRED_BYTES
        self.parcels.in_use |= self.mirrors
        if in_one_trip and not self._lead_commits and self.exchange.can_keep(spec):
            self.open_trip()
        self._begin_attempt(spec)

    def open_trip(self) -> Trip:
        """The step may then `cast` its vote before it begins its round."""
        self.trip = Trip(self.parcels, self.plan, self._placement.rank, self.stamp)
        self._caster, self.mirrors = None, False
        return self.trip

    def cast(self, own: Contribution, digest: int, attempt: Attempt | None = None) -> None:
        assert self.trip
        vote = vote_of(self.stamp, self._placement.rank, own, digest, NOTHING_SENT)
        casting = self.trip.cast(vote, attempt, self._decide, self.may_vote)
        self._caster = self._tasks.start(self._comparing(casting))

    def ready(self, tensors: int) -> None:
        """From any thread. `_redo` writes and reads in the other order, so no count is missed."""
        self._final_tensors = tensors
        if tensors < self._tensors or self._ballot or not self._defers_last:
            self._attempt.ready(tensors)

    async def settle(self, contribution: Contribution, digest: int) -> Settled:
        """Wait for the commit. `digest` is of the weights that the gradient was computed on."""
        verdict = self._verdict = self._loop.create_future()
        self._ballot, self._held = (contribution, digest), None
        self.ready(self._tensors)
        if (trip := self.trip) and not self._caster:
            self.cast(contribution, digest, self._attempt)
        self._start_voter()
        commit = await verdict
        assert commit
        return Settled(commit, self._foreign_stamps, trip.vote if trip else self._held)

    def fail(self, error: Exception) -> None:
        """In place of the verdict, so that `settle` raises it."""
        if self._verdict and not self._verdict.done():
            self._verdict.set_exception(error)

    def take(self, commit: Committed) -> None:
        """The commit of a streamed step, which needs neither `begin` nor `settle`."""
        self.mirrors = False
        self._perform(self._pair.take(commit))

    def hand_up(self, part: OwnPart, sender: int) -> None:
        self._on_part(part)
        self._perform([*self._parts.add(part, sender)])

    def cut(self, cut: Cut) -> None:
        self._perform(self._round.cut(cut))

    async def may_vote(self) -> None:
        """Call before a vote that a step needs. It never returns once this worker has halted."""
        if not self.halting.vote(self.stamp.step):
            await self._loop.create_future()

    async def all_can_apply(self) -> None:
        for number in range(1, PASSES + 1):
            self.is_in_doubt = number == PASSES
            self._perform([*self._barrier.arrive()])
            await self.until(lambda: self._barrier.is_open or self.halting.must_apply)
        self.is_in_doubt = False

    def hear_of_leaver(self, generation: int, step: int) -> None:
        if generation == self.stamp.generation:
            self.halting.left_after = max(step, self.halting.left_after or 0)
        else:  # A new process, so the word that this one waits for may never come.
            self.is_in_doubt = False
        self._news.set()

    def halt(self, follows: bool) -> None:
        self._spread(self.halting.halt(follows))

    def pause(self) -> None:
        self._spread(self.halting.pause())

    async def may_apply(self, step: int) -> None:
        await self.until(lambda: self.halting.begin_update(step))

    def note_applied(self, step: int) -> None:
        self._spread(self.halting.note_applied(step))

    async def until(self, is_so: Callable[[], object]) -> None:
        """For a condition on `halting`, `down` or the barrier."""
        while not is_so():
            self._news.clear()
            await self._news.wait()

    def close(self) -> None:
        self._closed = True
        self._stop_voter()
        if self._caster:
            self._caster.cancel()
        if self._overdue:
            self._overdue.cancel()
            self._overdue = None
            self.parcels.close()
            self.machine.abandon()
        self.exchange.close()

    def on_message(self, peer: int, message: bytes) -> None:
        try:
            match decoded := _decode(message):
                case OwnPart():
                    self.hand_up(decoded, peer)
                case Note():
                    self.machine.hear(peer, decoded)
                case Worry():
                    self.mirror.hear_worry(peer)
                    self.worry()
                case Hurry(pod):
                    self.hurry(pod)
                case Halted():
                    self._spread(self.halting.receive(peer, decoded))
                case Arrived():
                    self._spread(self._barrier.receive(peer, decoded))
                case LinksDown():
                    self._spread(self._reach.receive(peer, decoded))
                case Led() | Followed() | Owed():
                    self.mirror.receive(peer, decoded)
                    self._spread_mirror()
                    self._perform(self._pair.recount() if self._mirroring else [])
                case _:
                    self._perform(self._pair.receive(peer, decoded))
        except Exception as error:  # The event loop would only log it, and the job would hang.
            self._tasks.settle(error)

    def on_parcel(self, stamp: Stamp, label: Label, payload: memoryview) -> None:
        self.parcels.add(Parcel(stamp, label, payload))
        if label.kind is Kind.BALLOT:
            self.on_ballot()

    def on_break(self, peer: int) -> None:
        """A streamed step has no attempt for this to spoil, but the peer may be lost."""
        self._broken.add(peer)
        self._news.set()
        self.machine.unlink(peer)
        self._perform([*self._reach.unlink([peer])])
        if self.parcels.in_use and not self._closed:
            self.worry()

    def on_quiet(self, peer: int) -> None:
        """So that a lost worker has missed its pings too by the time that its links break."""
        self.worry()

    def on_outage(self, peer: int, round_trip_s: float | None) -> None:
        self._spread(self._reach.outage(peer, round_trip_s))

    def _spread(self, news: list[Send]) -> None:
        self._perform([*news])
        self._news.set()
        if news and self.outages:
            self._on_worry()

    def _on_overdue(self) -> None:
        self._broken |= self._unmade
        self._news.set()
        self._perform([*self._reach.overdue()])
        if self._unmade:
            self.worry()

    def on_link(self, peer: int) -> None:
        self._broken.discard(peer)
        self._unmade.discard(peer)
        self.parcels.relink(peer)
        self.machine.relink(peer)
        self._perform([*self._reach.link(peer), *self._parts.relink(peer)])
        self._perform([*self._pair.relink(peer), *self.halting.relink(peer)])
        self._perform([*self._barrier.relink(peer)])
        self.mirror.relink(peer)
        self._spread_mirror()
        for pod in sorted(self.hurried):
            self._send((peer,), Hurry(pod))

    def on_trouble(self, stamp: Stamp, peer: int, why: str) -> None:
        phase = "exchanging" if self._voter else "ready" if self._ballot else "computing"
        why = f"rank {self._placement.rank} was {phase} and had trouble with rank {peer}: {why}"
        if self._closed:
            return
        self.worry()
        if not (self._in_pod and peer in self._far):  # Or else its parcels are sent again.
            self._perform(self._pair.object_to(stamp, why, self._in_pod))

    def worry(self) -> None:
        if not self.troubled:
            self.troubled = True
            self._send(self._neighbours, Worry())
            self._on_worry()

    def hurry(self, pod: int) -> None:
        if not (pod in self.hurried or self._closed):
            self.hurried.add(pod)
            self._news.set()
            self._send(self._neighbours, Hurry(pod))

    @property
    def _mirroring(self) -> bool:
        return self.mirrors and self._spec is not None

    @property
    def _in_pod(self) -> bool:
        return bool(self.trip) or self._mirroring

    def _begin_attempt(self, spec: CodecSpec) -> None:
        stamp = self._pair.stamp(self._in_pod)
        self._attempt = self.exchange.begin(stamp, spec, self.trip, self._keeper)

    def _start_voter(self) -> None:
        assert self._ballot
        stamp = self._pair.stamp(self._in_pod)
        self._voter = self._tasks.start(self._vote(stamp, *self._ballot))

    def _stop_voter(self) -> None:
        if self._voter:
            self._voter.cancel()
            self._voter = None

    async def _vote(self, stamp: Stamp, contribution: Contribution, digest: int) -> None:
        report = await self._attempt.finished()
        if self.trip:
            assert self._caster
            if not self._caster.done():
                await asyncio.wait([self._caster])
            if self._is_head and not self.trip.vote:  # The generation has ended.
                return
            contribution = Contribution(contribution.tally[:0], True, contribution.compute_s)
        else:
            await self.may_vote()
        self._voter = None
        self._foreign_stamps = report.foreign_stamps
        vote = vote_of(stamp, self._placement.rank, contribution, digest, report)
        self._perform(self._pair.ready(vote, self._in_pod))

    def _conclude(self, held: Ready) -> Committed | Objection | None:
        if self.trip:
            return self.trip.conclude(held, self.troubled)
        self._held_at = self._held_at if self._held else self.clock()
        waited_s = self.clock() - self._held_at
        self._held = msgspec.structs.replace(held, compute_and_spine_s=held.compute_s + waited_s)
        try:
            return self.mirror.conclude(held)
        except WeightsDiffer as error:
            self._tasks.start(self._comparing(_raise(error)))
            return None
        finally:
            self._spread_mirror()

    def _spread_mirror(self) -> None:
        news, self.mirror.outbox = self.mirror.outbox, []
        self._perform([*news])
        self.sums.serve(self.mirror.owed)
        self._news.set()

    def _perform(self, work: Work) -> None:
        for item in work:
            match item:
                case Send():
                    self._send(item.peers, item.message)
                case Obey():
                    self._obey(item)
                case Committed():
                    self._commit(item)
                case Aborted():
                    self._redo(item)

    def _send(self, peers: Sequence[int], message: TreeMessage) -> None:
        data, can_wait = _encode(message), isinstance(message, OwnPart) and message.can_wait
        for peer in peers:
            self.exchange.send(peer, data, can_wait)

    def hold_back(self, is_so: bool) -> None:
        """The round cannot end, and a new generation may be using the grant."""
        is_so |= self._has_lapsed
        if is_so != self._holds_back:
            self._holds_back = is_so
            self.pace()

    def give_up_grant(self) -> None:
        """For good. The script's collectives keep this pacer until the next generation has one."""
        self._has_lapsed = True
        self.hold_back(True)

    def pace(self) -> None:
        self._pace(self._round.obeyed.grant)

    def _pace(self, grant: Grant) -> None:
        allowance = control_allowance(self.plan, self._placement.rank)
        self.exchange.obey(paced_grant(grant, self.ration, allowance, self._holds_back))

    def _obey(self, obey: Obey) -> None:
        self._pace(obey.grant)
        if self._share is not None:
            place, generation = self._placement, self.stamp.generation
            self._recorder.record(
                GrantHeard, place.rank, place.pod, obey.version, self._share, generation
            )

    def _commit(self, commit: Committed) -> None:
        if not commit.is_skipped:
            self.exchange.commit()
        else:  # A skipped step must leave the codecs' residuals as they were.
            self.exchange.abort()
        if self.trip and commit.orders.mirrors:  # Its sum waits for no pod, and overwrites them.
            self.parcels.copy_own()
        # Another pod may yet need this one's sum.
        lag = (self.mirror.window + 1) * self.mirror.leads if self.mirrors else bool(self._keeper)
        self._spec = self._ballot = self.trip = self._keeper = None
        self.troubled = False
        self.parcels.move_to(commit.stamp.step + 1, lag)
        self.sums.forget(before=max(commit.stamp.step + 1 - lag, self.mirror.followed))
        if self._broken and self.parcels.in_use:
            self.worry()
        self._announce(commit)

    def _redo(self, abort: Aborted) -> None:
        self._recorder.record(RoundAborted, self._placement.rank, abort.stamp, abort.why)
        if self._spec is None:
            self._announce(None)
            return
        if abort.why == SUMS_DIFFER:
            self.sums.source = self.plan.pod_of[self.plan.lead]
        else:
            self.worry()
        if self._leads or (self._in_pod and self._is_head):
            _log.warning("redoing step %d: %s", abort.stamp.step, abort.why)
        self._stop_voter()
        self.exchange.abort()
        self._begin_attempt(self._spec)
        self._attempt.ready(self._final_tensors)
        if self._ballot:
            self._start_voter()

    def _announce(self, verdict: Committed | None) -> None:
        if self._verdict and not self._verdict.done():
            self._verdict.set_result(verdict)
