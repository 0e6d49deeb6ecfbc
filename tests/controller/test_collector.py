"""The order in which the leader attends to the store."""

import asyncio
from unittest.mock import Mock

from cotune.controller import collector
from cotune.controller.core.records import JobRecord
from cotune.controller.core.work import Collect
from cotune.storage.checkpoints import StoreError


def test_retries_that_keep_failing_do_not_keep_a_launch_from_its_turn(monkeypatch):
    """Three failures take longer than the pause between retries."""
    monkeypatch.setattr(collector, "_JOBS_AT_ONCE", 1)
    monkeypatch.setattr(collector, "_RETRY_S", 0)

    async def first_turns(count):
        turns = asyncio.Queue()

        async def fail(job, record):
            turns.put_nowait(job)
            for _ in range(3):
                await asyncio.sleep(0)
            raise StoreError("no such key")

        working = collector.Collector(Mock(), Mock())
        working._trim = fail
        for job in ("a", "b", "c", "launch"):
            working.add(Collect(job, JobRecord(cancelled=True)))
        running = asyncio.create_task(working.run())
        served = [await turns.get() for _ in range(count)]
        running.cancel()
        return served

    assert asyncio.run(first_turns(8)) == ["a", "b", "c", "launch"] * 2
