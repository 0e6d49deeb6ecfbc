"""A checkpoint that takes longer to upload than the job goes between two faults."""

import asyncio
from itertools import product

import pytest

from cotune.history.events import CheckpointAcknowledged, Regrouped
from cotune.worker.core.lead import Lead
from rigs.explorer.cluster import Store
from rigs.explorer.schedule import judge
from tests.lab.explorer.test_stories import calm, entered, finish, kill_all, no_trials  # noqa: F401


def slow(upload_s, steps=10_000):
    world = calm(steps=steps, checkpoint_every=2)
    world.cluster.upload_s = upload_s
    return world


@pytest.mark.parametrize("upload_s", [0.5, 8])
@pytest.mark.parametrize("rank", range(4))
def test_a_job_that_keeps_regrouping_is_saved_all_the_same(upload_s, rank):
    world = slow(upload_s)
    for at in range(5, 40, 5):
        world.at(at, world.kill, rank, 1)
    world.run(deadline=40)
    assert world.of(CheckpointAcknowledged)


def test_a_job_resumes_from_a_checkpoint_that_was_acknowledged_generations_later():
    world = slow(8, steps=100)
    world.at(4, world.kill, 3, 1)
    world.at(7, world.kill, 1, 1)
    world.at(12, kill_all, world, 1)
    finish(world)
    first = world.of(CheckpointAcknowledged)[0]
    assert first.generation == 1 and first.at > world.of(Regrouped)[1].at
    assert entered(world)[-1] == first.step


def test_a_snapshot_is_given_up_when_the_job_goes_back():
    world = slow(8, steps=100)
    world.at(4, world.kill, 3, 1)
    world.at(7, lambda: world.poison.update({(world.front[0], world.front[1] + 1): 0}))
    assert world.run() and judge(world) == []
    went_back = min(world.cluster.went_back)
    assert min(each.generation for each in world.of(CheckpointAcknowledged)) >= went_back


@pytest.mark.parametrize("ranks", [[0], [3], range(4)])
def test_only_faults_that_cost_the_job_its_state_bring_its_snapshots_closer(ranks):
    world = calm(steps=10_000, step_s=2, checkpoint_every=200)
    for at, rank in product((10, 20, 30), ranks):
        world.at(at, world.kill, rank, 3)
    world.run(deadline=300)
    saves = len(world.of(CheckpointAcknowledged))
    assert saves > 4 if len(ranks) == 4 else saves == 1


@pytest.mark.parametrize("stashes", [True, False])
def test_a_store_that_outlasts_the_grace_excuses_a_stash_but_no_lost_step(monkeypatch, stashes):
    world, reach = calm(steps=60, checkpoint_every=600), Store._reach

    def one_long_delay():
        del world.network.delay
        return 3.0

    async def reach_late(store, put_began=None):
        if put_began and put_began < 10:
            world.network.delay = one_long_delay
        await reach(store, put_began)

    monkeypatch.setattr(Store, "_reach", reach_late)
    if not stashes:
        monkeypatch.setattr("rigs.explorer.world.Worker._has_on_disk", lambda *_: False)
    world.at(3, lambda: world.ranks[2].pre_empt())
    assert world.run()
    assert ["rank 2 was let go" in each for each in judge(world)] == [True] * (not stashes)


def test_a_fault_in_a_restore_costs_no_shard_that_has_arrived(monkeypatch):
    async def get_into(store, shard, room, get_into=Store.get_into):
        asked.append(shard)
        await asyncio.sleep(10 * (shard != asked[0]))
        return await get_into(store, shard, room)

    monkeypatch.setattr(Store, "get_into", get_into)
    world, asked = calm(steps=40), []
    world.pods = [0] * 4
    world.at(5, kill_all, world, 0.5)
    world.at(10, world.kill, 3, 0.5)
    finish(world)
    assert asked.count(asked[0]) == 1 < asked.count(asked[-1])


def test_a_job_that_makes_way_during_its_last_save_still_ends_well(monkeypatch):
    monkeypatch.setattr(Lead, "must_make_way", lambda lead, _: lead.generation == 1)
    world = calm(steps=10, checkpoint_every=600)
    world.cluster.upload_s = 20
    finish(world)
    assert entered(world) == [0, 10]
    assert [each.step for each in world.of(CheckpointAcknowledged)] == [10]
