"""Pods that rest while rank 0's takes the steps."""

import pytest

from cotune.core.configuration import REST, Grant, Reason, Setting
from cotune.history.check import check
from cotune.history.events import CheckpointAcknowledged, Regrouped, RoundApplied
from cotune.tuning.policy import Decision
from rigs.explorer import broken
from rigs.explorer.cluster import Restless
from rigs.explorer.network import CONTROLLER
from rigs.explorer.schedule import Faults, explore, judge
from rigs.explorer.world import World
from rigs.toy import JOB
from tests.lab.explorer.test_stories import cut_off, entered, finish, kill_all

RESTED, SUMMED = Setting(32, 1, landing=REST), Setting(32, 1)
# No schedule has a fault of 120 s, so the judge lets resting pods go on only after a death.
TAKEN_OVER = "two sides: generation 3 has no rank of the one before"


@pytest.fixture
def resting(monkeypatch):
    """The tuner keeps to `world.setting`."""

    def make(pods, steps=100):
        world = World(0, pods, steps, step_s=0.1)
        world.network.latency, world.network.straggle = 0.002, 0
        world.rests, world.setting = True, RESTED
        grant, reason = Grant(1e8, floor=1e5), Reason("story", "as told")

        def choose(*_, **__):
            return Decision(JOB, world.setting, grant, reason, warrant="evidence")

        monkeypatch.setattr(Restless, "_choose", choose)
        return world

    return make


def ranks_by_step(world):
    found = {}
    for event in world.of(RoundApplied):
        found.setdefault((event.stamp.generation, event.stamp.step), set()).add(event.rank)
    return {step: ranks for (_, step), ranks in sorted(found.items())}


def cut_spine(world, start, seconds, *beside_the_rest):
    """Rank 0's pod from the others. Until a process is replaced, its node is its rank."""
    inside = {rank for rank, pod in enumerate(world.pods) if pod == world.pods[0]}
    outside = {*range(len(world.pods)), *beside_the_rest} - inside

    def blocks(*ends):
        return not (inside.isdisjoint(ends) or outside.isdisjoint(ends))

    world.at(start, world.network.cut, blocks)
    world.at(start + seconds, world.network.heal, blocks)


@pytest.mark.parametrize("pods", [[0, 0, 0, 1], [1, 0, 1, 0], [0, 1, 2, 3]], ids=str)
def test_one_pod_takes_the_whole_batch_and_all_ranks_get_the_end(resting, pods):
    world = resting(pods, steps=30)
    finish(world)
    awake = {rank for rank, pod in enumerate(pods) if pod == pods[0]}
    assert [*ranks_by_step(world).values()] == [awake] * 30
    assert len({worker.model.state.weights for worker in world.workers}) == 1
    assert {each.cause for each in world.of(Regrouped)} == {"rejoined"}


def test_they_come_and_go_with_the_setting_and_outlast_a_failover_and_a_relaunch(resting):
    world = resting([0, 0, 0, 1], steps=200)
    world.setting = SUMMED
    for at, setting in (2, RESTED), (6, SUMMED), (10, RESTED):
        world.at(at, setattr, world, "setting", setting)
    world.at(14, world.cluster.fail_over, 1)
    world.at(20, kill_all, world, 1)
    finish(world)
    sizes = {(it.setting, it.rank) for it in world.of(RoundApplied) if it.rank == 3}
    assert sizes == {(SUMMED, 3)}
    assert [len(each.absent) for each in world.of(Regrouped)] == [1, 0, 1, 0, 1, 0]


def test_a_signal_to_all_saves_at_once_though_the_pod_is_no_quorum(resting):
    world = resting([0, 1, 2, 3])
    world.checkpoint_every = 600
    world.at(3, Faults(world).pre_empt_all)
    finish(world)
    assert world.of(CheckpointAcknowledged)[0].at < 4


def test_a_resting_rank_is_replaced_with_no_regrouping(resting):
    world = resting([0, 0, 0, 1])
    world.at(3, world.kill, 3, 2)
    finish(world)
    assert entered(world) == [0, 0, 100]


@pytest.mark.parametrize("pods", [[0, 0, 1, 1], [0, 1, 2, 3]], ids=str)
def test_if_the_pod_is_lost_the_others_go_on_from_its_checkpoint(resting, pods):
    world = resting(pods)
    for rank in range(pods.count(0)):
        world.at(9, world.kill, rank, 20)
    finish(world)
    saved = [each.step for each in world.of(CheckpointAcknowledged) if each.at < 9]
    assert saved[-1] > 0 and entered(world)[2] == saved[-1]
    assert world.of(Regrouped)[1].at < 20
    # Rank 0 comes back, and takes the lead so that the others rest again.
    assert ranks_by_step(world)[100] == {*range(pods.count(0))}


@pytest.mark.parametrize("beside_the_rest", [(), (CONTROLLER,)], ids=["heard", "unheard"])
def test_a_cut_from_the_resting_pods_costs_no_step(resting, beside_the_rest):
    world = resting([0, 1, 2, 3], steps=200)
    cut_spine(world, 3, 60, *beside_the_rest)
    finish(world)
    assert entered(world) == [0, 0, 200]


def test_the_awake_pod_stops_before_the_others_may_go_on_without_it(resting):
    world = resting([0, 1], steps=1200)
    cut_spine(world, 3, 150, CONTROLLER)
    assert world.run() and judge(world) == [TAKEN_OVER]
    during = [each for each in world.of(RoundApplied) if 3 < each.at < 153]
    awake, rested = ([each.at for each in during if each.rank == rank] for rank in (0, 1))
    assert 100 < max(awake) < min(rested)


def test_it_trains_on_with_no_controller_while_they_are_in_touch(resting):
    world = resting([0, 1], steps=1200)
    cut_off(world, CONTROLLER, 3, 150)
    finish(world)
    assert any(130 < each.at < 153 for each in world.of(RoundApplied))


@pytest.mark.parametrize("pods", [[0, 1], [0, 0, 1, 1]], ids=str)
def test_they_go_on_if_all_that_are_awake_hang(resting, pods):
    world = resting(pods)
    world.at(5, world.hangs.update, dict.fromkeys(range(pods.count(0)), 300))
    assert world.run() and not check(world.events).violations
    # A hung rank answers, but cannot hand over the steps that only its pod has taken.
    behind = "lost work: generation 3 began behind rank {}, which was in reach"
    assert judge(world) == [*map(behind.format, range(pods.count(0))), TAKEN_OVER]
    assert any(each.rank == len(pods) - 1 and each.at < 160 for each in world.of(RoundApplied))


def test_a_build_in_which_they_take_over_is_caught(resting):
    world = resting([0, 1, 2, 3], steps=200)
    cut_spine(world, 3, 60, CONTROLLER)
    with broken.rested_pods_take_over():
        world.run()
    assert any(each.startswith("two sides") for each in judge(world))


@pytest.mark.parametrize("seed", [*range(12), 1127, 1682, 2211])
def test_random_faults(seed):
    outcome = explore(seed, rests=True, shares_memory=seed % 5 == 0, is_patient=seed % 3 == 0)
    assert outcome.breaches == []
    assert outcome.seen["rested steps"]
