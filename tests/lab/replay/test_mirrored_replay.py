"""Replay workers over real sockets, at a mirrored pin."""

import asyncio
from functools import partial

import pytest
from msgspec.structs import replace

from cotune.lab.replay.exchange import StandInExchange
from cotune.lab.replay.trainer import ReplayTrainer, WrongSum
from cotune.worker import run_worker
from rigs.explorer import broken
from tests.lab.replay.test_trainer import JOB
from tests.worker.test_alone import places
from tests.worker.test_mirroring import MIRRORED
from tests.worker.test_twinning import TWINNED

PODS = 0, 1, 1


def train(setting=MIRRORED):
    job = replace(
        JOB,
        name="toy",
        pods=PODS,
        target_loss=4.0,
        recording=JOB.recording.with_mirroring((setting.landing,)),
    )
    spec = replace(job.spec(), offered=(setting,), harmless=(), default=setting)
    trainers = [ReplayTrainer(job, rank, 1, lambda _: None) for rank in range(len(PODS))]
    exchange = partial(StandInExchange, job.stand_in, has_twins=job.limits.can_twin)

    async def main():
        seats = zip(places(PODS), trainers, strict=True)
        await asyncio.gather(*(run_worker(at, spec, trainer, exchange) for at, trainer in seats))

    asyncio.run(main())
    return trainers


def test_they_twin_to_their_target():
    assert all(it._assignment.twinned and it._replay.reached for it in train(TWINNED))


def test_they_mirror_to_their_target_and_check_each_sum():
    assert all(it._assignment.mirrors and it._replay.reached and it._step > 3 for it in train())
    with broken.lanes_that_do_not_shrink(), pytest.raises(WrongSum):
        train()
