"""What the leader could not read, or has not heard since a restore, costs no checkpoint."""

from unittest import mock

import pytest

from cotune.controller.core import retention
from cotune.controller.core.work import Cancel
from cotune.storage.checkpoints import StoreError, StoreRefused
from cotune.storage.checkpoints.store import Store
from tests.controller.stored_world import with_store
from tests.controller.test_lives import wait
from tests.controller.test_older_checkpoints import forkable, run_short_of_room, trained

ERRORS = StoreError("503"), StoreRefused("403")


@pytest.mark.parametrize("error", ERRORS)
@with_store
async def test_a_cancel_keeps_the_checkpoints_of_a_record_that_is_unread(make, error):
    runner, saved = await trained(world := make(), "job", 2)
    backup = dict(world.ledger)
    saved += [await world.checkpoint(runner, 7) for _ in range(6)]
    before = await forkable(world, "job", saved)
    with mock.patch.object(Store, "get_record", side_effect=error):
        world.ledger = backup
        world.elect()
        await world.rest()
        await world.order(Cancel("job"))
    await world.fail_over()
    assert await forkable(world, "job", saved) == before


@pytest.mark.parametrize("error", ERRORS)
@with_store
async def test_a_repeated_deletion_spares_a_successor_whose_record_is_unread(make, error):
    runner, _ = await trained(world := make(), "job", 6)
    await world.end(runner)
    world.is_cut_off = True
    await world.delete("job")
    backup, world.is_cut_off = dict(world.ledger), False
    await world.rest()
    await world.fork("job")
    last = await world.train("job")
    with mock.patch.object(Store, "get_record", side_effect=error):
        await world.restore(backup)
    await wait(world, 60)
    assert await world.resumes_from("job") == last


@with_store
async def test_a_job_that_stopped_after_the_backup_is_not_thinned(make):
    runner, saved = await trained(world := make(), "job", 8)
    backup = dict(world.ledger)
    runner.lead.hurry()
    saved.append(await world.upload("job", 1, runner.step_number - 1))
    runner.do(runner.lead.uploaded(world.now, saved[-1]))
    await world.rest()
    world.kill(runner)
    await wait(world, 5)
    before = await forkable(world, "job", saved)
    await world.restore(backup)
    await run_short_of_room(world)
    assert await forkable(world, "job", saved) == before and len(before) > 3


@with_store
async def test_a_relaunch_leaves_what_was_spared_beside_a_damaged_checkpoint(make, monkeypatch):
    monkeypatch.setattr(retention, "WHOLE_ENDED_JOBS", 1)
    runner, saved = await trained(world := make(), "job", 3)
    await world.end(runner)
    key = saved[-1].shards[0].key
    world.objects[key] = world.objects[key][::-1]
    await world.train("later")
    assert "job" in world.controller.archived
    await world.launch("job")
    assert all(map(world.holds, saved))


@with_store
async def test_adopt_is_shown_the_lone_snapshot_that_it_would_take(make):
    runner, _ = await trained(world := make(), "job", 1)
    stray = await world.upload("job", 1, 50)
    world.kill(runner)
    found = await world.survey("job")
    assert world.controller.checkpoint(world.now, "job", None, found, True).shards == stray.shards


@with_store
async def test_a_cancel_is_filed_though_a_shard_is_missing(make):
    runner, [last] = await trained(world := make(), "job", 1)
    world.kill(runner)
    backup, shard = dict(world.ledger), world.objects.pop(key := last.shards[0].key)
    await world.order(Cancel("job"))
    await world.collector.file("job", world.controller.record(world.now, "job"))
    world.objects[key] = shard
    await world.restore(backup)
    assert world.status("job").state == "cancelled"
