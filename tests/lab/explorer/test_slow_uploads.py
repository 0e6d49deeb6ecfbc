"""A checkpoint that takes longer to upload than the job goes between two faults."""

import asyncio

import pytest

from cotune.history.events import CheckpointAcknowledged
from rigs.explorer.cluster import Store
from tests.lab.explorer.test_stories import calm, no_trials  # noqa: F401

DROPPED = pytest.mark.xfail(strict=True, reason="a new generation drops the upload under way")


@pytest.mark.parametrize("upload_s", [0.5, pytest.param(8, marks=DROPPED)])
def test_a_job_that_keeps_regrouping_is_saved_all_the_same(monkeypatch, upload_s):
    async def put(*arguments, put=Store.put):
        await asyncio.sleep(upload_s)
        return await put(*arguments)

    monkeypatch.setattr(Store, "put", put)
    world = calm(steps=10_000, checkpoint_every=2)
    for at in range(5, 40, 5):
        world.at(at, world.kill, 3, 1)
    world.run(deadline=40)
    assert world.of(CheckpointAcknowledged)
