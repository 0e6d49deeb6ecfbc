"""Each of these has a line in the README."""

import asyncio

import pytest
from msgspec.structs import replace

from cotune.core.configuration import Setting
from cotune.history.events import Regrouped, StepMeasured
from rigs.explorer.cluster import Restless, Store, Uplink
from rigs.explorer.network import CONTROLLER
from tests.lab.explorer.test_stories import calm, cut_off, finish, kill_all, no_trials  # noqa: F401
from tests.lab.explorer.test_ways_out import unsaved, when


def fails(reason):
    """Only by `pytest.fail`, so that a breach of any promise still counts."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


@fails("a flood that lets nothing through for so long looks like a partition")
def test_a_flood_that_holds_everything_up_for_ten_seconds_costs_no_worker():
    world = calm(steps=100)
    for blocks in world.between({0, 1}, {2, 3}), world.between({2, 3}, {0, 1}):
        world.at(5, world.network.cut, blocks)
        world.at(15, world.network.heal, blocks)
    finish(world)
    if any(each.absent for each in world.of(Regrouped)):
        pytest.fail("live workers were dropped")


@fails("no outage is long enough to be noticed")
def test_a_worker_whose_link_is_down_for_most_of_each_second_is_set_aside():
    world = calm(steps=200)
    for second in range(3, 90):
        cut_off(world, 3, second, 0.8)
    finish(world)
    if not world.of(Regrouped):
        pytest.fail("it slowed its job throughout")


@fails("it ends its generation, and only a controller can begin the next")
def test_a_job_that_must_stop_streaming_trains_on_though_its_leader_has_just_vanished(monkeypatch):
    # A real link shows a silence only after some seconds.
    is_heard = property(lambda link: link._leader is not None and not link.is_cut_off)
    monkeypatch.setattr(Uplink, "connected", is_heard)
    world = unsaved(monkeypatch)
    summed = replace(Restless._choose(), setting=Setting(32, 1))
    world.at(3, monkeypatch.setattr, Restless, "_choose", lambda *_, **__: summed)
    when(
        world,
        lambda: any(not it.configuration.setting.streams for it in world.cluster.entries),
        lambda: cut_off(world, CONTROLLER, 0.01, 40),
    )
    finish(world)
    if not any(15 < each.at < 35 for each in world.of(StepMeasured)):
        pytest.fail("it waited for the controller")


@fails("only whole shards are kept, and no slices")
def test_a_restore_ends_though_faults_come_faster_than_one_shard(monkeypatch):
    async def get_into(store, shard, room, get_into=Store.get_into):
        await asyncio.sleep(10)
        return await get_into(store, shard, room)

    monkeypatch.setattr(Store, "get_into", get_into)
    world = calm(steps=40)
    world.quorum = 1
    world.at(5, kill_all, world, 0.5)
    for at in range(10, 60, 6):
        world.at(at, world.kill, 3, 0.5)
    finish(world)
    if not any(10 < each.at < 60 for each in world.of(StepMeasured)):
        pytest.fail("each download began anew")
