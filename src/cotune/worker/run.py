"""Runs one worker of a job, from its first generation to the job's end."""

import contextlib
import random
from collections.abc import Callable, Iterator
from functools import cache
from importlib import metadata

import msgspec
import xxhash

from cotune.collective import OpenExchange, TreeExchange
from cotune.core.errors import InputError
from cotune.core.jobs import JobSpec
from cotune.transport.control_traffic import CONTROL_TRAFFIC, ControlTraffic
from cotune.transport.idle import keeping_connections
from cotune.transport.machines import MachineFinder
from cotune.transport.sockets import allow_many
from cotune.worker.context import Context
from cotune.worker.core.round_messages import Hello
from cotune.worker.membership.member import Member
from cotune.worker.membership.notice import Notice
from cotune.worker.placement import Placement
from cotune.worker.recorder import Recorder
from cotune.worker.recovery.holdings import Holdings
from cotune.worker.recovery.room import Room
from cotune.worker.recovery.stash import Stash
from cotune.worker.tasks import Tasks
from cotune.worker.trainer import ChecksState, Trainer

_NO_EXTRAS = (
    "COTUNE_MIN_WORKERS needs a job in which any worker can do another's part: one with no "
    "`state`, whose loader has a stock DistributedSampler or is not split at all. To resize any "
    "other, launch it again with another number of workers"
)

_version = cache(metadata.version)


async def run_worker(
    placement: Placement,
    spec: JobSpec,
    trainer: Trainer,
    exchange: OpenExchange = TreeExchange,
    notice: Notice | None = None,
) -> None:
    """Train until a step says `finished`, through any losses and returns of other workers.

    All ranks return together, after the last checkpoint is acknowledged. An error on one rank is
    raised there, and as a `CotuneError` on the others. Cancelling is like being killed.
    """
    _check(placement, spec)
    allow_many()  # The script may be near its limit already.
    CONTROL_TRAFFIC.set(ControlTraffic())
    randomness, tasks = random.SystemRandom(), Tasks()
    agreed = (spec.name, spec.gradient_bytes, trainer.shapes, trainer.shards, trainer.elastic)
    launch = _version("cotune"), placement.extras, trainer.settings(), spec.defaults
    fingerprint = xxhash.xxh3_64_intdigest(msgspec.msgpack.encode((*launch, *agreed)))
    process = randomness.getrandbits(63)
    hello = Hello(placement.rank, process, placement.workers, fingerprint, pod=placement.pod)
    with (
        contextlib.closing(Recorder(placement)) as recorder,
        _machine(placement, spec) as (find, has_company),
        keeping_connections(),
    ):
        stash = Stash(placement, trainer if isinstance(trainer, ChecksState) else None)
        holdings = Holdings(stash, Room(has_company))
        context = Context(
            placement, trainer, recorder, tasks, randomness, exchange, spec, holdings, find
        )
        if not context.may_rest:
            context = context._replace(spec=spec.without_rest())
        if placement.extras and not context.may_lack_ranks:
            raise InputError(_NO_EXTRAS)
        member = Member(context, hello, notice or Notice())
        async with member.serving():
            try:
                await tasks.outcome
            except Exception as error:
                await member.fail(error)
                raise
            finally:
                await tasks.stop()
                member.close()


@contextlib.contextmanager
def _machine(
    placement: Placement, spec: JobSpec
) -> Iterator[tuple[Callable[[], int], Callable[[], bool]]]:
    if placement.machine is None or placement.workers == 1:
        yield lambda: 0, lambda: False
        return
    place = placement.ticket.key, placement.pod, placement.machine
    with contextlib.closing(MachineFinder(*place, spec.gradient_bytes)) as finder:
        yield finder.find, finder.has_company


def _check(placement: Placement, spec: JobSpec) -> None:
    if not 0 <= placement.rank < placement.workers:
        raise InputError(f"there is no rank {placement.rank} among {placement.workers} workers")
    if spec.name != placement.ticket.job:
        raise InputError(f"the ticket is for job {placement.ticket.job!r}, not {spec.name!r}")
