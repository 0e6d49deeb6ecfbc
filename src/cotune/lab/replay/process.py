"""What one replay process does: it runs some of a job's workers on one event loop."""

import asyncio
from collections.abc import Sequence
from functools import partial

from cotune.history.events import Event
from cotune.history.files import HistoryWriter
from cotune.lab.replay.exchange import StandInExchange
from cotune.lab.replay.trainer import ReplayTrainer
from cotune.lab.scenario.model import ReplayJob
from cotune.worker import run_worker
from cotune.worker.placement import Placement


async def run_workers(
    job: ReplayJob, seed: int, placements: Sequence[Placement], restarted: bool
) -> None:
    await asyncio.sleep(job.restart * restarted)
    await asyncio.gather(*(_run_one(job, seed, each) for each in placements))


async def _run_one(job: ReplayJob, seed: int, placement: Placement) -> None:
    def record(event: Event) -> None:
        if placement.history is not None:
            writer = HistoryWriter(placement.history, "recordings")
            writer.write(event)
            writer.close()

    trainer = ReplayTrainer(job, placement.rank, seed, record)
    exchange = partial(StandInExchange, job.stand_in, has_twins=job.limits.can_twin)
    await run_worker(placement, job.spec(), trainer, exchange)
