"""Each of these has a line in the README's known issues."""

import asyncio

import pytest
from msgspec.structs import replace

from cotune.core.configuration import Setting
from cotune.history.events import Regrouped, StepMeasured
from rigs.explorer.cluster import Restless, Store, Uplink
from rigs.explorer.network import CONTROLLER
from rigs.explorer.schedule import Faults, judge
from rigs.toy import JOB
from tests.lab.explorer.test_alone import HEALED_AT, outage  # noqa: F401
from tests.lab.explorer.test_mirrors import mirroring  # noqa: F401
from tests.lab.explorer.test_rest import resting  # noqa: F401
from tests.lab.explorer.test_stories import calm, cut_off, finish, kill_all, no_trials  # noqa: F401
from tests.lab.explorer.test_ways_out import given_up, unsaved, when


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


@fails("no other rank has its part of the step, and it has no snapshot")
def test_a_signal_costs_no_step_though_a_rank_with_state_is_busy_for_the_whole_grace():
    world = unsaved(steps=40)
    world.has_rank_state, world.repeats_evaluations, world.marks_steps = True, False, False
    world.at(3, world.evaluations.update, {3: 80})
    world.at(5, Faults(world).pre_empt_all)
    finish(world)
    if given_up(world):
        pytest.fail("the job went back")


@pytest.mark.parametrize("resets", [False, True])
def test_pods_that_rest_await_one_that_a_firewall_has_cut_off(resting, resets):  # noqa: F811
    world = resting([0, 0, 1, 1], steps=200)
    world.checkpoint_every = 600

    def reject():
        [lead] = world.cluster.uplinks
        if resets:
            leader = world.cluster.leader
            leader.controller.hung_up(leader._now(), JOB, lead._last_report)
        world.network.cut(blocks := world.link_of(0), rejects=True)
        world.at(30, world.network.heal, blocks)

    world.at(5, reject)
    assert world.run() and all(worker.returned for worker in world.ranks.values())
    assert not given_up(world) and judge(world) == []


def test_a_pod_that_trained_alone_is_awaited_behind_a_firewall(outage):  # noqa: F811
    world = outage([0, 0, 1, 1], steps=80)
    world.at(HEALED_AT - 1, world.network.cut, blocks := world.link_of(0), True)
    world.at(HEALED_AT + 15, world.network.heal, blocks)
    assert world.run() and judge(world) == []


def test_a_worker_that_was_found_to_crawl_holds_up_no_step_of_the_next_lead(mirroring):  # noqa: F811
    world = mirroring([0, 0, 1, 1], steps=300)
    world.slowness = {3: 8}
    world.at(15, world.kill, 0, 1)
    finish(world)
    slow = [it.at for it in world.of(StepMeasured) if it.measurement.step_s > 8 * world.step_s]
    assert slow and not any(10 < at < 15 for at in slow)
    assert sum(at > 15 for at in slow) <= 2
