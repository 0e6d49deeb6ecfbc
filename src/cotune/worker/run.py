"""Runs one worker of a job, from its first generation to the job's end."""

import contextlib
import random

import msgspec
import xxhash

from cotune.collective import OpenExchange, TreeExchange
from cotune.core.errors import InputError
from cotune.core.jobs import JobSpec
from cotune.worker.context import Context
from cotune.worker.core.round_messages import Hello, Stop
from cotune.worker.job_lead import JobLead
from cotune.worker.member import Member
from cotune.worker.placement import Placement
from cotune.worker.recorder import Recorder
from cotune.worker.tasks import Tasks
from cotune.worker.trainer import Trainer


async def run_worker(
    placement: Placement, spec: JobSpec, trainer: Trainer, exchange: OpenExchange = TreeExchange
) -> None:
    """Train until a step says `finished`, through any restarts of the job's other workers.

    All ranks return together, after the last checkpoint is acknowledged. An error on one rank is
    raised there, and as a `CotuneError` on the others. Cancelling is like being killed: the others
    wait for a new process to take this rank.
    """
    _check(placement, spec)
    randomness, tasks = random.SystemRandom(), Tasks()
    agreed = (spec.name, spec.gradient_bytes, trainer.shapes, trainer.shards)
    fingerprint = xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(agreed))
    hello = Hello(placement.rank, randomness.getrandbits(63), placement.workers, fingerprint)
    async with contextlib.AsyncExitStack() as stack:
        recorder = stack.enter_context(contextlib.closing(Recorder(placement)))
        local = any(setting.local_steps > 1 for setting in spec.offered)
        context = Context(
            placement, trainer, recorder, tasks, randomness, exchange, spec.gradient_bytes, local
        )
        lead = None if placement.rank else JobLead(context, spec, fingerprint)
        address = await stack.enter_async_context(lead.serving()) if lead else placement.lead
        member = Member(context, hello, lead)
        tasks.start(member.run(address))
        failure = None
        try:
            await tasks.outcome
        except Exception as error:
            failure = Stop(f"rank {placement.rank} failed: {type(error).__name__}: {error}")
            if lead:
                lead.end_job(failure)
            raise
        finally:
            await tasks.stop()
            member.close(failure)


def _check(placement: Placement, spec: JobSpec) -> None:
    if not 0 <= placement.rank < placement.workers:
        raise InputError(f"there is no rank {placement.rank} among {placement.workers} workers")
    if spec.name != placement.ticket.job:
        raise InputError(f"the ticket is for job {placement.ticket.job!r}, not {spec.name!r}")
