"""A job is resized beside a kill or from a stash."""

import asyncio
import os
import signal
import time
from functools import partial

import pytest
import torch

from cotune.storage.checkpoints import Store
from cotune.torch import Job
from tests.pytorch import test_resplit
from tests.pytorch.test_resplit import loop, with_workers
from tests.pytorch.test_ways_out import launch, meet, run_out, script  # noqa: F401
from tests.pytorch.toys import classifier, points, train


def cosine(stops_at=None, dies=False, accumulation=1):
    """Its length is fitted to the batch. Gives its last rate."""
    model, steps = classifier(), 48 // int(os.environ["WORLD_SIZE"]) // accumulation
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, steps)
    options = {"max_steps": steps, "pin": (32, accumulation), "accumulation": accumulation}
    job = Job(model, optimizer, points(200), scheduler=scheduler, quorum=1, **options)
    if dies:
        model.register_forward_hook(
            lambda *_: time.sleep(1) or os.kill(os.getpid(), signal.SIGKILL)
        )
    return train(job, model, lambda result: result.step == stops_at and job.stop())[-1].lr


@pytest.mark.parametrize(("workers", "accumulation"), [(3, 1), (2, 2)])
def test_a_worker_is_replaced_in_the_first_step_of_a_new_batch(launch, workers, accumulation):  # noqa: F811
    launch.run(cosine, 5)
    start = with_workers(launch, workers).start
    ranks = [start(rank, cosine, None, rank == 1, accumulation) for rank in range(workers)]
    try:
        ranks[1].process.join()
        ranks[1] = start(1, cosine, None, False, accumulation)
        assert ranks[1].result() == ranks[0].result() < 0.002
    finally:
        for rank in ranks:
            rank.kill()


def stash_at(step, meeting=int):
    async def never(*_):
        await asyncio.Event().wait()

    Store.put = never
    if step == 5:
        meeting()
        signal.raise_signal(signal.SIGTERM)


def stash_a_job(job, _, step):
    stash_at(step, partial(meet, job))


def test_a_job_with_state_grows_from_its_stashes(launch):  # noqa: F811
    launch.environment["COTUNE_GRACE"] = 6
    run_out(launch, script, stash_a_job)
    assert [first for first, *_ in with_workers(launch, 3).run(script)] == [[6]] * 3


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="journal/bugs/a-resize-met-a-fault.md")
def test_a_reader_is_split_anew_from_stashes(launch):  # noqa: F811
    launch.environment["COTUNE_GRACE"] = 6
    run_out(launch, loop, "stream", {"checkpoint_every": 600}, stash_at)
    [(_, seen)] = with_workers(launch, 1).run(loop, "stream", {})
    assert len(seen) == 4 * (test_resplit.STEPS - 5)
