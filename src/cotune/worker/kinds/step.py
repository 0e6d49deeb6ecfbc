"""What every kind of step begins with, and what it ends in."""

from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from cotune.core.configuration import Stamp
from cotune.core.measurements import Transfer
from cotune.worker.context import Context
from cotune.worker.core.round_messages import Committed, Orders, OwnPart, Ready
from cotune.worker.rounds import Rounds, as_commit
from cotune.worker.trainer import Applied, Assignment, Commit, Contribution


class Decided(NamedTuple):
    """A step that has committed, of whichever kind."""

    verdict: Committed
    foreign_stamps: tuple[Stamp, ...]
    apply: Callable[[], Awaitable[Applied]]
    # This worker's micro-batches, and its waits for the others.
    busy_s: float
    # Of all workers, unless the lead has counted that itself.
    vote: Ready | None = None
    # As in `RoundApplied`.
    gradients: tuple[tuple[int, int], ...] = ()


class Stepping(Protocol):
    """Runs one kind of step, for one generation."""

    async def step(
        self, assignment: Assignment, orders: Orders, digest: int, pod_digest: int
    ) -> Decided:
        """The digests are those that the step before left."""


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
    trainer.on_backup = partial(hand_up_backup, context, rounds)
    try:
        trainer.on_backup()
        own = await trainer.accumulate(rounds.stamp.step, configuration, ready)
    finally:
        trainer.on_backup = bool
    accumulation = configuration.setting.accumulation
    quota = sum(assignment.quota(place, accumulation) for place in assignment.places(rank))
    hand_up_backup(context, rounds)
    pace = own.compute_s / quota / own.load if orders.timed and quota else 0.0
    return replace(own, pace=pace, transfer=transfer())


async def decide(
    rounds: Rounds,
    own: Contribution,
    digest: int,
    apply: Callable[[Commit], Awaitable[Applied]],
    contributed_at: float | None = None,
) -> Decided:
    """Ends the round that was begun, for workers that hold one model."""
    since = rounds.clock() if contributed_at is None else contributed_at
    verdict, foreign_stamps, vote = await rounds.settle(own, digest)
    commit, waited_s = as_commit(verdict, sorted(rounds.plan.ranks)), rounds.clock() - since
    return Decided(verdict, foreign_stamps, partial(apply, commit), own.compute_s + waited_s, vote)


def hand_up_backup(context: Context, rounds: Rounds) -> None:
    if content := context.trainer.backup():
        stamp, rank = rounds.stamp, context.placement.rank
        rounds.hand_up(OwnPart(stamp.generation, stamp.step, rank, content, True), rank)
