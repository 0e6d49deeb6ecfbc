"""A step whose gradients are summed only inside each pod, and which commits by the pods' ballots.

The pod's sum is a round of its own, with its own links, vote and redoing. Its outcome then reaches
every worker as a parcel, and each derives the job's commit from those.
"""

import struct
from collections.abc import Callable, Iterable

import xxhash
from msgspec.structs import replace

from cotune.codecs.spec import BF16
from cotune.collective.core.plan import Plan
from cotune.core.configuration import Stamp
from cotune.core.errors import WeightsDiffer
from cotune.core.labels import Kind
from cotune.core.measurements import Transfer
from cotune.worker.broadcast import broadcast_buffers
from cotune.worker.context import Context
from cotune.worker.core.ballots import count, pack, unpack
from cotune.worker.core.round import TALLY_TYPE, Decide, Sequel
from cotune.worker.core.round_messages import Ballot, Committed, Orders, Ready, Start
from cotune.worker.kinds.step import contribute
from cotune.worker.recorder import Recorder
from cotune.worker.rounds import NOTHING_SENT, Rounds, as_commit, vote_of
from cotune.worker.trainer import (
    Assignment,
    Commit,
    Contribution,
)


class PodRound:
    """Lasts one generation. It listens from the start, but connects only once it is needed.

    A step is `sum`, `ballot`, `gather` and `commit`.
    """

    def __init__(self, context: Context, rounds: Rounds) -> None:
        self._context, self._rounds, self._rank = context, rounds, context.placement.rank
        unrecorded = Recorder(replace(context.placement, history=None))
        paired = context.trainer.paired
        self.in_pod = Rounds(context._replace(recorder=unrecorded), rounds.worry, buffers=paired)
        self._connected = False
        # Of the last step. Only the pod's head has it.
        self._vote = Ready(Stamp(0, 0, 0, 0), 0)

    def join(self, start: Start, decide: Decide | None) -> None:
        pod, self._start, self._decide = self._rounds.plan.pod(self._rank), start, decide
        self.ranks, self.heads = pod.ranks, self._rank == pod.head

    async def sum(
        self,
        assignment: Assignment,
        orders: Orders,
        digests: tuple[int, int],
        transfer: Callable[[], Transfer | None],
    ) -> tuple[Commit, tuple[Stamp, ...], float]:
        """Also returns any foreign stamps, and the time for the micro-batches and their sum."""
        rounds, in_pod, is_alone = self._rounds, self.in_pod, len(self.ranks) == 1
        # No step is applied unless the whole pod takes it under this version, from equal weights.
        ticket = struct.pack("<2q2Q", rounds.stamp.step, rounds.stamp.version, *digests)
        await broadcast_buffers(self._context, rounds)
        if not (is_alone or self._connected):
            self._connected, start = True, replace(self._start, addresses=self._start.in_pod)
            plan = Plan(start.pods, rounds.plan.gradient_bytes, self.ranks, start.machines)
            in_pod.join(start, plan, self._decide_in_pod if self.heads else None)
        if not is_alone:
            in_pod.begin(BF16)
        ready = (lambda _: None) if is_alone else in_pod.ready
        own = await contribute(self._context, rounds, assignment, orders, ready, transfer)
        if is_alone:
            self._vote = vote = vote_of(rounds.stamp, self._rank, own, 0, NOTHING_SENT)
            return Commit.of_one(own, vote.non_finite_ranks), (), own.compute_s
        contributed = rounds.clock()
        verdict, foreign_stamps, _ = await in_pod.settle(own, xxhash.xxh3_64_intdigest(ticket))
        busy_s = own.compute_s + rounds.clock() - contributed
        return as_commit(verdict, self.ranks), foreign_stamps, busy_s

    def ballot(
        self, stamp: Stamp, digest: int, news: Contribution, commit: Commit, strain: float
    ) -> list[tuple[Kind, int, bytes]]:
        """The pod's parcel, if this worker gives it."""
        if not self.heads:
            return []
        vote = replace(
            self._vote,
            stamp=stamp,
            digest=digest,
            tally=news.tally.astype(TALLY_TYPE, copy=False).tobytes(),
            non_finite_ranks=commit.non_finite_ranks or (() if news.finite else self.ranks),
            result_finite=True,
            offer=None if news.offer is None else (self._rank, news.offer),
        )
        ballot = Ballot(vote, self._rounds.clock(), strain)
        return [(Kind.BALLOT, 0, packed)] if (packed := pack(ballot, self._decide)) else []

    async def gather(self, stamp: Stamp) -> dict[int, Ballot]:
        parcels = await self._rounds.parcels.gather(stamp, Kind.BALLOT, self._rounds.plan.pods)
        return {it.label.origin: unpack(it.payload) for it in parcels}

    def commit(self, ballots: Iterable[Ballot], waited_s: float) -> tuple[Committed, Ready]:
        """Also returns the vote of all workers. Neither has a tally, as each pod's is its own."""
        verdict, vote = count([replace(it, vote=replace(it.vote, tally=b"")) for it in ballots])
        self._rounds.take(verdict := replace(verdict, stamp=self._rounds.stamp))
        return verdict, replace(vote, compute_and_spine_s=self._vote.compute_s + waited_s)

    def _decide_in_pod(self, vote: Ready) -> Sequel | None:
        if vote.digest is None:
            pod = self._context.placement.pod
            self.in_pod.fail(WeightsDiffer(f"the weights of the workers in pod {pod} differ"))
            return None
        self._vote = vote
        return Sequel(self._start.configuration, snapshot=False)
