"""A mirrored step: every pod computes the whole batch, and only a hash of its sum crosses."""

from typing import NamedTuple

from msgspec.structs import replace

from cotune.codecs.spec import FP32
from cotune.worker.broadcast import broadcast_buffers
from cotune.worker.context import Context
from cotune.worker.core.mirror import UNLIKE
from cotune.worker.core.round_messages import Orders
from cotune.worker.kinds.step import Decided, contribute, decide
from cotune.worker.kinds.summing import Summing
from cotune.worker.rounds import Rounds
from cotune.worker.trainer import Applied, Assignment, Commit


class Mirroring(NamedTuple):
    context: Context
    rounds: Rounds

    async def step(
        self, assignment: Assignment, orders: Orders, digest: int, pod_digest: int
    ) -> Decided:
        context, rounds = self
        if not assignment.mirrors:
            return await Summing(*self).step(assignment, orders, digest, pod_digest)
        await broadcast_buffers(context, rounds)
        context.trainer.sums_in_bf16, plan = False, rounds.plan
        rounds.sums.begin(rounds.stamp, keeps=rounds.mirror.leads)
        rounds.begin(FP32, keeper=rounds.sums if len(plan.pods) > 1 else None)
        given = assignment, orders, rounds.ready, rounds.exchange.take_transfer
        own = await contribute(context, rounds, *given)
        step = await decide(rounds, own, digest, self._apply)
        if vote := step.vote:  # It is of one pod's lanes, and is to stand for all workers.
            lanes = min(len(pod.ranks) for pod in plan.pods.values())
            all_s, paces = vote.all_compute_s * len(plan.ranks) / lanes, rounds.mirror.take_paces()
            vote = replace(vote, all_compute_s=all_s, paces=paces)
        return step._replace(vote=vote)

    async def _apply(self, commit: Commit) -> Applied:
        plan = self.rounds.plan
        ranks = tuple(sorted(plan.pod(plan.lead).ranks))
        applied = await self.context.trainer.apply(replace(commit, ranks=ranks))
        return replace(applied, no_mirror=UNLIKE) if self.rounds.mirror.is_unlike else applied
