"""A step of workers that hold one model: all their gradients are summed, and the lead commits."""

from typing import NamedTuple

from cotune.codecs.ladder import spec_of
from cotune.codecs.spec import FP32
from cotune.worker.broadcast import broadcast_buffers
from cotune.worker.context import Context
from cotune.worker.core.round_messages import Orders
from cotune.worker.kinds.step import Decided, contribute, decide
from cotune.worker.rounds import Rounds
from cotune.worker.trainer import Assignment


class Summing(NamedTuple):
    context: Context
    rounds: Rounds

    async def step(
        self, assignment: Assignment, orders: Orders, digest: int, pod_digest: int
    ) -> Decided:
        context, rounds = self
        await broadcast_buffers(context, rounds)
        setting, trainer = rounds.configuration.setting, context.trainer
        share = context.spec.noise_share(setting, trainer.noise_share) if setting.form else 1.0
        spec = spec_of(setting, context.spec.whitens, share, orders.packing)
        trainer.sums_in_bf16 = spec != FP32
        rounds.begin(spec, in_one_trip=True)
        own = await contribute(context, rounds, assignment, orders, rounds.ready)
        return await decide(rounds, own, digest, trainer.apply)
