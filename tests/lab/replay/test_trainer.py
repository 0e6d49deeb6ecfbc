import asyncio
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from cotune.core.configuration import Configuration, Grant, Reason, Setting
from cotune.history.events import TargetReached
from cotune.lab.replay.trainer import ReplayTrainer, WrongSum
from cotune.lab.scenario.loading import load
from cotune.worker.core.rollback_schedule import RollbackSchedule
from cotune.worker.trainer import Commit

SMALL = load(Path(__file__).parents[3] / "scenarios/small.toml").scaled(1e5)
JOB = replace(SMALL.jobs[0], workers=3, compute=1e-6, restart=0.0, target_loss=3.0)
FIRST = Configuration(JOB.name, 1, 1, 1, Setting(32.0, 1), Grant(1e9, 1e6), Reason("test", ""))


def participants(events):
    return [ReplayTrainer(JOB, rank, 1, events.append) for rank in range(JOB.workers)]


async def step(trainers, number, configurations=None, summed=(0, 1, 2)):
    for trainer, configuration in zip(trainers, configurations or [FIRST] * 3, strict=True):
        await trainer.accumulate(number, configuration, lambda _: None)
    for trainer in trainers:
        trainer.result[:] = sum(trainers[rank].gradient for rank in summed)
    return [await each.apply(Commit(np.array([3], np.float32))) for each in trainers]


def test_workers_agree_on_every_step_and_finish_together():
    async def train():
        events = []
        trainers = participants(events)
        for number in range(1, 200):
            applied = await step(trainers, number)
            assert len({(each.digest, each.finished) for each in applied}) == 1
            if applied[0].finished:
                return number, events

    last, events = asyncio.run(train())
    assert [(type(event), event.step) for event in events] == [(TargetReached, last)]


@pytest.mark.parametrize("summed", [(0, 1), (0, 1, 1), (0, 1, 2, 2)])
def test_a_worker_left_out_or_counted_twice_is_caught(summed):
    with pytest.raises(WrongSum):
        asyncio.run(step(participants([]), 1, summed=summed))


def test_a_mixed_round_is_caught():
    with pytest.raises(WrongSum):
        asyncio.run(step(participants([]), 1, [FIRST, FIRST, replace(FIRST, version=2)]))


def test_a_restored_job_goes_on_as_if_nothing_had_happened():
    async def train():
        trainers, restored = participants([]), participants([])
        for number in range(1, 6):
            before = await step(trainers, number)
        shards = [await trainers[0].snapshot(shard) for shard in range(trainers[0].shards)]
        assert sum(map(len, shards)) == pytest.approx(JOB.checkpoint_bytes, rel=0.01)

        async def fetch(shard):
            return shards[shard]

        for trainer in restored:
            assert await trainer.restore(fetch, len(shards)) == before[0].digest
        for number in range(6, 200):
            old, new = (await step(trainers, number))[0], (await step(restored, number))[0]
            assert (old.digest, old.finished) == (new.digest, new.finished)
        assert old.finished

    asyncio.run(train())


@pytest.mark.parametrize("scale", [15, 500])
def test_a_scaled_job_pauses_to_copy_its_state_no_more_often(scale):
    def copies(job):
        schedule = RollbackSchedule(0.5, job.spec(), False, 0)
        lossy = replace(FIRST, setting=Setting(4.0, 1))
        return sum(schedule.due(now, now, lossy, lossy, True) for now in range(4000))

    job = load(Path(__file__).parents[3] / "scenarios/small.toml").jobs[0]
    assert copies(job.scaled(scale)) == copies(job) > 0
