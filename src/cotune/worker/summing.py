"""A step of workers that hold one model: all their gradients are summed, and the lead commits."""

from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from cotune.codecs.ladder import spec_of
from cotune.codecs.spec import FP32
from cotune.collective.core.plan import Plan
from cotune.core.configuration import Stamp
from cotune.core.measurements import Transfer
from cotune.worker.abilities import follows
from cotune.worker.broadcast import broadcast_buffers
from cotune.worker.context import Context
from cotune.worker.core.round_messages import Committed, Orders, OwnPart, Ready
from cotune.worker.rounds import Rounds, as_commit
from cotune.worker.trainer import (
    Applied,
    Assignment,
    Contribution,
    HasBf16Gradient,
    HasOwnPart,
    LimitsNoise,
    TellsOfBackups,
)


class Decided(NamedTuple):
    """A step that has committed, by whichever method."""

    verdict: Committed
    foreign_stamps: tuple[Stamp, ...]
    apply: Callable[[], Awaitable[Applied]]
    # This worker's micro-batches, and its waits for the others.
    busy_s: float
    # Of all workers, unless the lead has counted that itself.
    vote: Ready | None = None


async def contribute(
    context: Context,
    rounds: Rounds,
    assignment: Assignment,
    orders: Orders,
    ready: Callable[[int], None],
    transfer: Callable[[], Transfer | None] = lambda: None,
) -> Contribution:
    """This worker's micro-batches of the job's next step."""
    trainer, rank = context.trainer, context.placement.rank
    configuration = rounds.configuration
    if orders.accumulation:
        setting = replace(configuration.setting, accumulation=orders.accumulation)
        configuration = replace(configuration, setting=setting)
    with _handing_up_backups(context, rounds):
        own = await trainer.accumulate(rounds.stamp.step, configuration, ready)
    quota = assignment.quota(rank, configuration.setting.accumulation)
    hand_up_backup(context, rounds)
    pace = own.compute_s / quota / own.load if orders.timed and quota else 0.0
    return replace(own, pace=pace, transfer=transfer())


@contextmanager
def _handing_up_backups(context: Context, rounds: Rounds) -> Iterator[None]:
    if not follows(trainer := context.trainer, TellsOfBackups):
        yield
        return
    trainer.on_backup = partial(hand_up_backup, context, rounds)
    try:
        trainer.on_backup()
        yield
    finally:
        trainer.on_backup = bool


def hand_up_backup(context: Context, rounds: Rounds) -> None:
    if follows(context.trainer, HasOwnPart) and (content := context.trainer.backup()):
        stamp, rank = rounds.stamp, context.placement.rank
        rounds.hand_up(OwnPart(stamp.generation, stamp.step, rank, content, True), rank)


async def summed_step(
    context: Context,
    rounds: Rounds,
    plan: Plan,
    assignment: Assignment,
    orders: Orders,
    digest: int,
) -> Decided:
    await broadcast_buffers(context, rounds, plan)
    setting, noise_share = rounds.configuration.setting, 1.0
    if setting.form and follows(context.trainer, LimitsNoise):
        noise_share = context.spec.noise_share(setting, context.trainer.noise_share)
    spec = spec_of(setting, context.spec.whitens, noise_share, orders.packing)
    if follows(context.trainer, HasBf16Gradient):
        context.trainer.sums_in_bf16 = spec != FP32
    rounds.begin(spec, in_one_trip=True)
    own = await contribute(context, rounds, assignment, orders, rounds.ready)
    contributed = rounds.clock()
    verdict, foreign_stamps, vote = await rounds.settle(own, digest)
    commit, busy_s = as_commit(verdict, sorted(plan.ranks)), rounds.clock() - contributed
    apply = partial(context.trainer.apply, commit)
    return Decided(verdict, foreign_stamps, apply, own.compute_s + busy_s, vote)
