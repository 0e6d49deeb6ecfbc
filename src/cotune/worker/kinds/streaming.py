"""A streamed step: each pod sums and updates by itself, and all swap a part of their weights."""

import asyncio
from collections import Counter
from collections.abc import Iterable, Mapping
from functools import partial
from math import inf
from operator import itemgetter
from typing import cast

import numpy as np
from msgspec.structs import replace

from cotune.codecs.streaming import FACTORED_SHARE, Piece
from cotune.collective.core.plan import Plan
from cotune.core.configuration import Stamp
from cotune.core.jobs import JobSpec
from cotune.core.labels import Kind
from cotune.core.measurements import Transfer
from cotune.worker.context import Context
from cotune.worker.core.bit_rate import BitRate, floor_bits
from cotune.worker.core.crossing import Parcel
from cotune.worker.core.round import TALLY_TYPE
from cotune.worker.core.round_messages import Ballot, Orders, Spread
from cotune.worker.core.steering import SETTLING_BITS
from cotune.worker.kinds.pod_round import PodRound
from cotune.worker.kinds.step import Decided
from cotune.worker.kinds.summaries import with_summaries
from cotune.worker.recovery.holdings import Unlanded
from cotune.worker.recovery.landing import land
from cotune.worker.rounds import Rounds
from cotune.worker.trainer import (
    Applied,
    Arrivals,
    Assignment,
    Sending,
    Streams,
)


class Streaming:
    """The trainer is changed only under `changing`, so that no change is cancelled halfway."""

    def __init__(
        self, context: Context, rounds: Rounds, pod_round: PodRound, changing: asyncio.Lock
    ) -> None:
        self._context, self._trainer, self._rounds = context, cast(Streams, context.trainer), rounds
        self._rank, self._pod = context.placement.rank, context.placement.pod
        self._pod_round, self._changing = pod_round, changing
        # The step before, if its late pieces are still to land.
        self._late: Stamp | None = None
        self._rate, self._least_bits = BitRate(), inf
        # The other pods' highest strain, in the last step.
        self._elsewhere = 0.0
        self._rate_share = 1.0
        # The last step's time without its wait for the spine, and when it ended.
        self._own_s, self._committed_at = 0.0, rounds.clock()

    def join(self, plan: Plan, spec: JobSpec) -> None:
        pod, self._plan = plan.pod(self._rank), plan
        self._least_bits = spec.placed(Counter(plan.pod_of)).least_fitting_bits
        self._shards = tuple(n for n in range(plan.shards) if pod.owner(n) == self._rank)

    async def step(
        self, assignment: Assignment, orders: Orders, digest: int, pod_digest: int
    ) -> Decided:
        rounds, holdings, clock = self._rounds, self._context.holdings, self._rounds.clock
        stamp, setting = rounds.stamp, rounds.configuration.setting
        given = assignment, orders, (digest, pod_digest), self._take_transfer
        commit, foreign_stamps, busy_s = await self._pod_round.sum(*given)
        summed = clock()
        commit = await with_summaries(commit, self._context, rounds, partial(self._held, summed))
        busy_s += (ahead_s := clock() - summed)

        sending = self._choose_bits(stamp)
        async with self._changing:
            news, pieces = await self._trainer.update(commit, sending)
        assert holdings.live
        batch = assignment.micro_batches(orders.accumulation or setting.accumulation)
        spread = Spread(assignment.landing_shares(), max(SETTLING_BITS, setting.step_bits))
        holdings.live = replace(holdings.live, apart=True, updated=batch, spread=spread)
        holdings.unlanded = Unlanded(stamp, rounds.configuration, assignment)
        parts = [(Kind.LATE if it.late else Kind.ON_TIME, it.shard, it.payload) for it in pieces]
        if all(it.late for it in pieces):
            parts += [(Kind.ON_TIME, shard, b"") for shard in self._shards]
        await rounds.may_vote()
        parts += self._pod_round.ballot(stamp, digest, news, commit, self._rate.strain)
        posted = clock()
        rounds.parcels.post(stamp, sorted(parts, key=itemgetter(0)))

        late = self._late
        try:
            ballots, due, leaving = await self._gather(stamp, bool(sending.late_bits))
        finally:
            self._note_sent(stamp, late)
        waited_s = clock() - posted
        self._own_s, self._committed_at = posted - self._committed_at - ahead_s, posted + waited_s
        self._rate.observe(self._own_s, posted, self._committed_at)
        verdict, vote = self._pod_round.commit(ballots.values(), ahead_s + waited_s)
        arrivals = Arrivals(
            due,
            spread.shares,
            leaving,
            {pod: np.frombuffer(each.vote.tally, TALLY_TYPE) for pod, each in ballots.items()},
            verdict.non_finite_ranks,
            verdict.offer,
            assignment.by_pod(),
        )
        landing = partial(self._land, arrivals, sending)
        return Decided(verdict, foreign_stamps, landing, busy_s + waited_s, vote)

    async def settle(self, spread: Spread) -> int:
        """Gives all pods the mean of their weights, and returns its digest.

        A lost pod's share goes to no other, whose samples would then count twice.
        """
        rounds, holdings, stamp = self._rounds, self._context.holdings, self._rounds.stamp
        rest = await self._trainer.send_rest(self._sending(spread.bits, 0.0))
        rounds.parcels.post(stamp, [(Kind.SETTLING, it.shard, it.payload) for it in rest])
        due = await self._pieces(stamp, Kind.SETTLING, self._plan.pods)
        shares = {pod: spread.shares.get(pod, 0.0) for pod in self._plan.pods}
        async with self._changing:
            digest = await self._trainer.settle(Arrivals(due, shares))
        assert holdings.live
        holdings.live = replace(holdings.live, revised=stamp.generation, updated=0, spread=None)
        self._late = None
        return digest

    def _held(self, since: float, sent_at: Mapping[int, float]) -> None:
        self._rate.hear_ahead(sent_at, since, self._rounds.clock())

    def _take_transfer(self) -> Transfer | None:
        if (transfer := self._rounds.exchange.take_transfer()) and transfer.sent_bytes:
            self._rate.crossed(transfer.busy_s)
        return transfer

    def _choose_bits(self, stamp: Stamp) -> Sending:
        """Each worker's own choice, for the shards that it codes. A pin's bits do not yield."""
        configuration, setting = self._rounds.configuration, self._rounds.configuration.setting
        is_pinned = len(self._context.spec.offered) == 1 or configuration.warrant == "pin"
        size, pods = self._context.spec.gradient_bytes, len(self._plan.pods)
        floor = floor_bits(size, pods, configuration.grant, self._own_s)
        limits = setting.step_bits, self._elsewhere, self._least_bits, floor
        fits = not is_pinned and self._least_bits < inf
        # A whitened update, such as Muon's, has full rank, so factors would spare it no bits.
        spares = self._rate.is_short and not (is_pinned or fits or self._context.spec.whitens)
        sent_share = FACTORED_SHARE if spares else 1.0
        if is_pinned:
            parts = setting.pinned_parts(stamp.step, self._rate_share)
        else:
            bits = self._rate.choose(*limits, sent_share)
            parts = setting.parts(bits, stamp.step, self._rate_share)
        factors = spares or fits or setting.needs_factors(pods)
        return replace(self._sending(*parts), factors=factors, spares=spares, is_pinned=is_pinned)

    async def _land(self, arrivals: Arrivals, sending: Sending) -> Applied:
        applied = await land(self._trainer, self._context.holdings, arrivals)
        self._rate_share = applied.rate_share
        if applied.signals.rate_has_fallen:  # Harm may then last.
            self._least_bits = inf
        sent_bits = sending.on_time_bits + sending.late_bits
        sent_bits += 0.0 if sending.is_pinned else applied.signals.bought_bits
        return replace(applied, signals=replace(applied.signals, sent_bits=sent_bits))

    def _sending(self, on_time_bits: float, late_bits: float) -> Sending:
        return Sending(self._pod, self._pod_round.ranks, self._shards, on_time_bits, late_bits)

    async def _gather(
        self, stamp: Stamp, sends_late: bool
    ) -> tuple[dict[int, Ballot], list[Piece], list[Piece]]:
        """The pods' ballots, the pieces that land, and this pod's that are to land a step later."""
        pods, late = self._plan.pods, stamp if sends_late else None
        ballots = await self._pod_round.gather(stamp)
        others = {pod: ballot for pod, ballot in ballots.items() if pod != self._pod}
        self._rate.hear({pod: it.sent_at for pod, it in others.items()}, self._rounds.clock())
        self._elsewhere = max((ballot.strain for ballot in others.values()), default=0.0)
        strain = max(ballot.strain for ballot in ballots.values())
        self._rate.judge_link(self._rounds.configuration.setting.step_bits, strain)
        due = await self._pieces(self._late, Kind.LATE, pods)
        due += await self._pieces(stamp, Kind.ON_TIME, pods)
        leaving = await self._pieces(late, Kind.LATE, [self._pod])
        self._late = late
        return ballots, due, leaving

    def _note_sent(self, stamp: Stamp, late: Stamp | None) -> None:
        """For a stash, as other pods may land the step though this one does not."""
        held = self._rounds.parcels.of_own_pod
        parcels = held(stamp, Kind.ON_TIME) + (held(late, Kind.LATE) if late else [])
        if all(parcels):
            pieces = [_piece(it) for it in parcels if it and it.payload]
            self._context.holdings.sent = (stamp.generation, stamp.step), pieces

    async def _pieces(self, stamp: Stamp | None, kind: Kind, pods: Iterable[int]) -> list[Piece]:
        parcels = await self._rounds.parcels.gather(stamp, kind, pods) if stamp else ()
        return [_piece(parcel) for parcel in parcels if parcel.payload]


def _piece(parcel: Parcel) -> Piece:
    kind, pod, _, shard = parcel.label
    return Piece(pod, shard, kind is Kind.LATE, parcel.payload)
