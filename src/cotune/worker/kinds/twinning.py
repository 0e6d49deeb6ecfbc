"""A twinned step: a summed one, in which checked predictions stand for other pods' gradients.

Each worker sends the hash of its own gradient to those who predict it, and its pod's ballot crosses
as in any step of one trip. Both travel while the twins compute. Each pod then tells all whether its
predictions had those hashes, and goes one of three ways:

- They had, so it adds them up and commits, with no wait for the other pods' word.
- They had not, but another pod's had. It takes the sum of the first such pod.
- No pod's had. All exchange their own gradients.

journal/twinned-rounds.md has the other designs.
"""

from collections import deque
from collections.abc import Mapping
from functools import cached_property
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from cotune.codecs.spec import FP32
from cotune.core.configuration import Stamp
from cotune.core.gradients import Floats
from cotune.core.labels import Kind, Label
from cotune.transport.segments import shared_zeros
from cotune.worker.broadcast import broadcast_buffers
from cotune.worker.context import Context
from cotune.worker.core.round_messages import Orders
from cotune.worker.kinds.step import Decided, contribute, decide
from cotune.worker.kinds.summing import Summing
from cotune.worker.predictions import FOR_GOOD, add_lane, digest_of
from cotune.worker.rounds import Rounds
from cotune.worker.trainer import Applied, Assignment, Commit
from cotune.worker.trip import Trip

# So many misses among so many steps end twinning. A miss costs about three packed sums.
MOST_MISSES, _AMONG_STEPS = 4, 12
MISPREDICTED = (
    "its twins get other gradients than the ranks that they stand for, as with unlike processors "
    "or thread counts, or a pass that depends on what only its own process holds"
)
# In a `VOTE`'s label, beside the ballot's 0.
_OF_CHECK = 1


class _Claim(NamedTuple):
    """What a rank says of its gradient."""

    digest: int
    hint: bytes


_encode = msgspec.msgpack.Encoder().encode
_decode_claim = msgspec.msgpack.Decoder(_Claim).decode
_decode_miss = msgspec.msgpack.Decoder(str).decode


class Twinning:
    """Lasts one generation. A *miss* is the reason why a pod's predictions failed, or is empty."""

    def __init__(self, context: Context, rounds: Rounds) -> None:
        self._context, self._rounds, self._rank = context, rounds, context.placement.rank
        self._misses: deque[str] = deque(maxlen=_AMONG_STEPS)
        # What all pods said of the last step that this one missed, before its commit.
        self._just_missed: list[str] = []
        # The last step, while some pod's word on it is missing.
        self._open: Stamp | None = None
        # The trainer has yet to hear of a miss.
        self._missed = False
        # That it has contributed to.
        self.last_step = -1
        rounds.on_ballot = self._follow_up

    async def step(
        self, assignment: Assignment, orders: Orders, digest: int, pod_digest: int
    ) -> Decided:
        context, rounds = self._context, self._rounds
        if not assignment.twinned:
            return await Summing(context, rounds).step(assignment, orders, digest, pod_digest)
        await broadcast_buffers(context, rounds)
        context.trainer.sums_in_bf16, trip, stamp = False, rounds.open_trip(), rounds.stamp
        given = assignment, orders, lambda _: None, rounds.exchange.take_transfer
        own = await contribute(context, rounds, *given)
        contributed, gradient = rounds.clock(), context.trainer.gradient
        rounds.cast(own, digest)
        self.last_step = stamp.step
        claim = _Claim(await digest_of(gradient), own.hint)
        claims = await self._swap_claims(trip, assignment, claim)
        claimed = rounds.clock()
        hints = {rank: its.hint for rank, its in claims.items()}
        predicted = await context.trainer.predictions(hints) if claims else {}
        digests = await add_lane(self._rank, gradient, predicted, self._lane) if predicted else {}
        checked = rounds.clock()
        if miss := await self._tell_pods(trip, stamp, self._check(claims, digests)):
            await self._begin_without_twins(stamp)
        else:
            rounds.sums.begin(stamp, True, self._lane)
            rounds.begin(FP32, keeper=rounds.sums)
        step = await decide(rounds, own, digest, self._apply, contributed)
        self._open, context.trainer.may_have_missed = stamp, True
        self._follow_up()
        if vote := step.vote:  # The wait for this worker's twins counts as every worker's compute.
            all_s = vote.all_compute_s + (checked - claimed) * len(assignment.participants)
            spine_s = claimed - contributed + (rounds.clock() - checked) * bool(miss)
            vote = replace(vote, all_compute_s=all_s, compute_and_spine_s=own.compute_s + spine_s)
        added = {self._rank: claim.digest} | ({} if miss else digests)
        return step._replace(vote=vote, gradients=tuple(added.items()))

    def close(self) -> None:
        """This and its rounds refer to each other, so the lane would last until a collection."""
        if vars(self).pop("_lane", None) is not None:
            self._rounds.sums.lane = None
            self._rounds.sums.forget(before=self.last_step + 1)

    @cached_property
    def _lane(self) -> Floats:
        """A pod of one keeps this as its sum. It is next written once all ranks have claimed."""
        rank, count = self._rank, len(self._context.trainer.gradient)
        is_lent = len(self._rounds.plan.pod(rank).machine(rank)) > 1
        return shared_zeros(count) if is_lent else np.zeros(count, np.float32)

    async def _swap_claims(
        self, trip: Trip, assignment: Assignment, own: _Claim
    ) -> dict[int, _Claim]:
        rank, ranks = self._rank, assignment.predicts
        for taker in assignment.predictors(rank):
            trip.send(Label(Kind.CLAIM, rank, taker), _encode(own))
        return {it: _decode_claim(await trip.receive(Label(Kind.CLAIM, it, rank))) for it in ranks}

    def _check(self, claims: Mapping[int, _Claim], digests: Mapping[int, int]) -> str:
        if digests.keys() != claims.keys():
            return self._context.trainer.no_twin or "a twin gave no prediction"
        return MISPREDICTED * any(digests[rank] != its.digest for rank, its in claims.items())

    async def _tell_pods(self, trip: Trip, stamp: Stamp, miss: str) -> str:
        """Returns the miss of this worker's pod."""
        rank, parcels, plan = self._rank, self._rounds.parcels, self._rounds.plan
        for child in plan.pod(rank).children(rank, 0):
            theirs = _decode_miss(await trip.receive(Label(Kind.VOTE, child, rank, _OF_CHECK)))
            miss = max(miss, theirs, key=_gravity)
        if (parent := plan.pod(rank).parent(rank, 0)) is None:
            parcels.post(stamp, [(Kind.BALLOT, 0, _encode(miss))])
        else:
            trip.send(Label(Kind.VOTE, rank, parent, _OF_CHECK), _encode(miss))
        (word,) = await parcels.gather(stamp, Kind.BALLOT, [plan.pod_of[rank]])
        return _decode_miss(word.payload)

    async def _begin_without_twins(self, stamp: Stamp) -> None:
        rounds = self._rounds
        await rounds.parcels.gather(stamp, Kind.BALLOT, rounds.plan.pods)
        self._just_missed = [*(misses := self._misses_of(stamp)).values()]
        if (source := _source(misses)) is None:
            return rounds.begin(FP32)
        rounds.sums.begin(stamp, False, self._lane, source)
        return rounds.begin(FP32, keeper=rounds.sums)

    def _misses_of(self, stamp: Stamp) -> dict[int, str]:
        """By pod, of those that have said."""
        held = self._rounds.parcels.held(stamp, Kind.BALLOT)
        return {it.label.origin: _decode_miss(it.payload) for it in held}

    def _follow_up(self) -> None:
        """Once this pod has committed and all have said: sends its sum to those that lack it."""
        if not self._open:
            return
        misses, step = self._misses_of(self._open), self._open.step
        if len(misses) < len(self._rounds.plan.pods):
            return
        if _source(misses) == self._context.placement.pod:
            self._rounds.sums.serve({pod: step for pod, miss in misses.items() if miss})
        self._misses.append(max(misses.values(), key=_gravity))
        self._context.trainer.may_have_missed = missed = any(misses.values())
        self._open, self._missed = None, self._missed or missed

    async def _apply(self, commit: Commit) -> Applied:
        missed, self._missed = self._missed, False
        applied = await self._context.trainer.apply(replace(commit, missed=missed))
        misses = [it for it in self._misses if it]
        final = [it for it in (*misses, *self._just_missed) if it.startswith(FOR_GOOD)]
        if len(misses) < MOST_MISSES and not final:
            return applied
        return replace(applied, no_twins=(final or misses)[-1])


def _gravity(miss: str) -> tuple[bool, bool, str]:
    return miss.startswith(FOR_GOOD), miss not in ("", MISPREDICTED), miss


def _source(misses: Mapping[int, str]) -> int | None:
    return min((pod for pod, miss in misses.items() if not miss), default=None)
