"""Runs one worker of a job, from its first generation to the job's end."""

from cotune.core.jobs import JobSpec
from cotune.worker.placement import Placement
from cotune.worker.trainer import Trainer


async def run_worker(placement: Placement, spec: JobSpec, trainer: Trainer) -> None:
    """Train until a step says `finished`; raise CotuneError if the job cannot go on."""
    raise NotImplementedError
