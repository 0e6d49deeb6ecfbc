"""Whatever ends a launch, it saves first; and a job goes back only by a decision that it names."""

import asyncio
from itertools import pairwise

import msgspec
import pytest
from msgspec.structs import replace

from cotune.controller.core.holders import LONGEST_WAIT_S
from cotune.core.configuration import Grant, Reason, Setting
from cotune.core.entries import GivenUp
from cotune.core.errors import InputError
from cotune.history.check import check
from cotune.history.events import (
    CheckpointAcknowledged,
    GenerationEntered,
    Regrouped,
    RoundApplied,
    StepMeasured,
)
from cotune.history.results.regroups import regroups
from cotune.storage.checkpoints import StoreRefused
from cotune.tuning.policy import Decision
from cotune.worker.core import rollback_schedule
from cotune.worker.core.round_messages import Setback
from cotune.worker.membership.standby import FIRST_STEP_S
from cotune.worker.placement import GRACE_S
from rigs.explorer.cluster import Relay, Restless, Store
from rigs.explorer.model import StreamingModel
from rigs.explorer.network import CONTROLLER, STORE, Channel
from rigs.explorer.schedule import Faults, judge
from rigs.explorer.world import PATIENCE_S, Worker
from rigs.toy import JOB
from tests.lab.explorer.test_losses import assert_no_step_again, streaming
from tests.lab.explorer.test_stories import calm, cut_off, entered, finish, kill_all, no_trials  # noqa: F401


def unsaved(monkeypatch=None, steps=100, **options):
    """A job that takes no checkpoint by itself. It streams if it may patch the policy."""
    options |= {"steps": steps, "checkpoint_every": 600}
    return streaming(monkeypatch, **options) if monkeypatch else calm(**options)


def when(world, condition, action):
    world.at(0.001, lambda: action() if condition() else when(world, condition, action))


def pause(world, worker, seconds):
    worker.process.pause()
    world.at(seconds, worker.process.resume)


def replace_one_and_silence(world, holder):
    """Just as the replacement is to get the state."""
    world.pods = [0, 1]
    world.at(2, world.kill, 1 - holder, 3)
    when(
        world,
        lambda: len(world.of(Regrouped)) == 2,
        lambda: pause(world, world.ranks[holder], 1000),
    )


def given_up(world):
    return [entry.given_up for entry in world.cluster.entries if entry.given_up]


def last_step(world):
    return max(event.stamp.step for event in world.of(RoundApplied))


def stashed(world):
    states = (label.state for disk in world.disks.values() for label in disk)
    return {state.position[1] for state in states if not state.is_tombstone}


@pytest.mark.parametrize("seconds", [15, 100, 150])
def test_a_replacement_that_holds_nothing_waits_for_the_silent_holder(seconds):
    world = unsaved()
    world.pods = [0, 1]
    if seconds > LONGEST_WAIT_S:  # Only one that has nothing to begin from waits so long.
        world.first_weights = lambda rank: 7 + rank
        cut_off(world, STORE, 0, 6)
    world.at(2, world.kill, 1, 3)
    when(
        world, lambda: len(world.of(Regrouped)) == 2, lambda: pause(world, world.ranks[0], seconds)
    )
    assert_no_step_again(world)


@pytest.mark.parametrize("holder", [0, 1])
def test_it_goes_back_after_a_bounded_wait_and_says_so(caplog, holder):
    world = unsaved()
    replace_one_and_silence(world, holder)
    world.run(deadline=LONGEST_WAIT_S + 30)
    assert world.of(Regrouped)[2].at > LONGEST_WAIT_S and entered(world)[-1] == 0
    assert world.ranks[1 - holder].model.has_stepped
    held = world.workers[holder].model.applied[1]
    assert given_up(world) == [GivenUp(held, "silent")]
    assert f"steps 1 to {held} are given up: no worker that held them came back" in caplog.text


def test_one_that_lacks_the_first_weights_fails_after_a_bounded_wait_and_names_rank_0():
    world = unsaved()
    world.first_weights = lambda rank: 7 + rank
    replace_one_and_silence(world, 0)
    cut_off(world, STORE, 0, 6)
    world.run(deadline=LONGEST_WAIT_S + PATIENCE_S + 10)
    assert world.ranks[1].ended_at > LONGEST_WAIT_S and not world.ranks[1].model.has_stepped
    assert "ranks [0] have been out of reach" in str(world.ranks[1].error)
    assert given_up(world) == [GivenUp(world.workers[0].model.applied[1], "silent")]


NOWHERE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="rank 0's weights have reached no other machine"
)


@pytest.mark.parametrize("store_away_s", [0, pytest.param(6, marks=NOWHERE)])
def test_it_would_rather_begin_again_from_rank_0s_weights(store_away_s):
    world = unsaved()
    world.first_weights = lambda rank: 7 + rank
    replace_one_and_silence(world, 0)
    cut_off(world, STORE, 0, store_away_s + 0.1)
    world.run(deadline=LONGEST_WAIT_S + 30)
    assert world.ranks[1].model.has_stepped
    assert {it.digest for it in world.of(GenerationEntered) if not it.after_step} == {7}


def test_a_job_whose_workers_all_died_waits_for_none_and_names_its_steps():
    world = unsaved()
    world.at(10, kill_all, world, 3)
    finish(world)
    assert world.of(Regrouped)[0].at < 13.5
    assert [each.cause for each in given_up(world)] == ["gone"]


@pytest.mark.parametrize("quorum", [0.25, 0.5, 1])
@pytest.mark.parametrize("elsewhere", [False, True])
@pytest.mark.parametrize("asleep_s", [0, 8])
@pytest.mark.parametrize("back_after", [0.1, 4])
def test_all_ranks_start_anew_beside_an_old_process_that_lives(
    quorum, elsewhere, asleep_s, back_after
):
    world = unsaved()
    world.quorum = quorum

    def start_anew():
        old = world.ranks[2]
        world.launch += elsewhere
        for rank in (0, 1, 3):
            world.kill(rank, back_after)
        world.restart(old, back_after)
        pause(world, old, asleep_s)

    world.at(15, start_anew)
    finish(world)
    assert (
        min(entered(world)[1:])
        >= max(e.stamp.step for e in world.of(RoundApplied) if e.at < 15) - 1
    )


@pytest.mark.parametrize("elsewhere", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_so_they_do_beside_one_that_is_no_heir_and_whose_door_is_not_on_file(seed, elsewhere):
    world = unsaved(steps=40, seed=seed)
    world.pods = [0] * 20

    def start_anew():
        world.launch += elsewhere
        for rank in range(19):
            world.kill(rank, 1.5)
        world.restart(world.ranks[19], 1.5)

    world.at(5, start_anew)
    finish(world)
    assert min(entered(world)[1:]) > 10


def test_no_step_is_saved_or_stashed_once_the_workers_weights_differ(monkeypatch):
    world = unsaved(monkeypatch)
    world.at(3, lambda: setattr(world.ranks[3].model.state, "own", 7))
    assert world.run()
    assert all("differ" in str(worker.error) for worker in world.workers)
    assert not (stashed(world) or world.saved_step)


@pytest.mark.parametrize("cut_s", [4, 10, 60])
def test_a_second_launch_waits_for_a_first_that_only_the_controller_cannot_reach(
    monkeypatch, cut_s
):
    monkeypatch.setattr(Restless, "grant", lambda _: Grant(1e8, 1e5))  # No cap holds it back.
    world = unsaved(steps=400)
    world.at(2, world.network.cut, blocks := lambda *ends: set(ends) == {0, CONTROLLER})
    world.at(2 + cut_s, world.network.heal, blocks)
    world.at(4, Faults(world).relaunch)
    assert_no_step_again(world)


class WithRecipe(StreamingModel):
    own_recipe = b"as written"

    def recipe(self):
        return self.own_recipe

    def vet(self, recipe):
        if recipe != self.own_recipe:
            raise InputError("the checkpoint is of another recipe")


@pytest.mark.parametrize("cut_s", [0, 10])
def test_a_second_launch_that_could_not_load_the_steps_leaves_the_first_training(
    monkeypatch, cut_s
):
    monkeypatch.setattr("rigs.explorer.world.StreamingModel", WithRecipe)
    world = unsaved(steps=200)

    def launch():
        second = [Worker(world, rank, 1) for rank in range(4)]
        world.workers += second
        for worker in second:
            worker.model.own_recipe = b"mistyped"

    world.at(3, launch)
    world.at(2, world.cluster.fail_over, cut_s)
    assert world.run() and len(world.of(Regrouped)) == 0
    assert all(worker.returned for worker in world.workers[:4])
    assert all("another recipe" in str(worker.error) for worker in world.workers[4:])


@pytest.mark.parametrize("streams", [False, True])
@pytest.mark.parametrize("end", ["cannot load", "raises", "is killed", "is killed as it waits"])
def test_a_second_launch_that_never_takes_a_step_leaves_the_job_to_the_first(
    monkeypatch, streams, end
):
    world = unsaved(monkeypatch if streams else None, steps=200)

    def launch():
        second = [Worker(world, rank, 1) for rank in range(4)]
        world.workers += second
        second[2].model.cannot_load = end == "cannot load"
        if end == "raises":
            second[2].model.crash()
        elif end != "cannot load":
            count = 2 if end == "is killed" else 1
            kill = lambda: [worker.process.kill() for worker in second]  # noqa: E731
            when(world, lambda: len(world.of(Regrouped)) == count, kill)

    world.at(3, launch)
    world.run(deadline=80)
    assert all(worker.returned for worker in world.workers[:4])
    assert not (given_up(world) or check(world.events).violations)
    assert not any(it.steps_done_again for it in regroups(world.events))


def test_a_launch_that_stands_by_outlasts_its_lead():
    world = unsaved(steps=200)

    def launch():
        second = [Worker(world, rank, 1) for rank in range(4)]
        world.workers += second

        def kill():
            for worker in world.workers[0], *second:
                worker.process.kill()

        when(world, lambda: len(world.of(Regrouped)) == 2, kill)

    world.at(3, launch)
    world.run(deadline=300)
    assert all(worker.returned for worker in world.workers[1:4])


@pytest.mark.parametrize("second_trains", [False, True])
@pytest.mark.parametrize("rank", [0, 2])
def test_a_launch_that_stands_by_takes_a_replacement(rank, second_trains):
    world = unsaved(steps=200)
    world.quorum = 1

    def launch():
        second.extend(Worker(world, each, 1) for each in range(4))
        world.workers += second
        when(world, lambda: len(world.of(Regrouped)) == 2, strike)

    def strike():
        world.long_steps[0, last_step(world) + 1] = 20
        world.at(2, world.kill, rank, 1)
        for worker in () if second_trains else second:
            world.at(8, worker.process.kill)

    second = []
    world.at(3, launch)
    assert world.run(deadline=150) and not given_up(world)
    assert [it.returned for it in world.ranks.values()] == [not second_trains] * 4
    assert [it.returned for it in second] == [second_trains] * 4


@pytest.mark.parametrize("streams", [False, True])
def test_a_relaunch_does_not_wait_out_a_cut_off_launch_that_it_can_reach(monkeypatch, streams):
    world = unsaved(monkeypatch if streams else None, steps=200)
    world.at(2, world.network.cut, lambda *ends: CONTROLLER in ends and {*ends} & {*range(4)})
    world.at(10, Faults(world).relaunch)
    finish(world)
    held = max(worker.model.applied[1] for worker in world.workers[:4])
    assert world.of(Regrouped)[-1].at < 20 and entered(world)[-1] == held > 30


@pytest.mark.parametrize("quorum", [0.5, 1])
def test_a_second_launch_that_loses_its_lead_as_it_loads_keeps_the_job(monkeypatch, quorum):
    async def get(store, shard, get=Store.get):
        await asyncio.sleep(4)
        return await get(store, shard)

    monkeypatch.setattr(Store, "get", get)
    world = unsaved()
    world.quorum = quorum
    world.at(3, Faults(world).relaunch)
    when(world, lambda: len(world.of(Regrouped)) == 2, lambda: world.at(1, world.kill, 0, 20))
    finish(world)
    assert not any(worker.error for worker in world.workers[4:])
    assert quorum == 1 or world.of(Regrouped)[2].at < 10


def test_a_bad_replacement_ends_only_itself_while_the_others_go_back(monkeypatch):
    async def restore(model, fetch, shards, restore=StreamingModel.restore):
        await asyncio.sleep(4 * model.has_stepped)
        return await restore(model, fetch, shards)

    monkeypatch.setattr(StreamingModel, "restore", restore)
    monkeypatch.setattr(rollback_schedule.RollbackSchedule, "due", lambda *_: False)
    world = unsaved()
    world.quorum, world.restarts_failed, world.mistakes[3, 2] = 1, True, "unknown pod"
    world.poison[1, 10] = 0
    when(world, lambda: world.of(Regrouped), lambda: world.at(1, world.kill, 3, 0.3))
    finish(world)
    assert [worker for worker in world.workers if worker.error] == [world.workers[4]]


@pytest.mark.parametrize("first_step_s", [0.2, 20, 1000])
def test_the_first_launch_ends_once_the_second_trains_or_has_had_the_time(first_step_s):
    world = unsaved(steps=1000)
    world.at(3, Faults(world).relaunch)
    slow = lambda: world.long_steps.update({(0, world.saved_step + 1): first_step_s})  # noqa: E731
    when(world, lambda: world.saved_step, slow)
    world.run(deadline=min(first_step_s * 1.5, FIRST_STEP_S) + 6)
    assert all("takes its place" in str(worker.error) for worker in world.workers[:4])
    assert not any(worker.error for worker in world.workers[4:])


def test_a_second_launch_takes_the_steps_of_a_first_that_has_long_waited_for_a_rank():
    world = unsaved()
    world.quorum = 1
    world.at(3, world.kill, 3, 1000)
    world.at(50, Faults(world).relaunch)
    assert_no_step_again(world)


@pytest.mark.parametrize("streams", [False, True])
@pytest.mark.parametrize("shutdown", ["relaunch", "pre_empt_all"])
def test_one_bad_batch_on_the_way_out_costs_no_step(monkeypatch, streams, shutdown):
    for step in range(11, 17):
        world = unsaved(monkeypatch if streams else None, steps=30)
        world.bad_batches.add((1, step))
        when(world, lambda world=world: world.front[1] == 13, getattr(Faults(world), shutdown))
        assert_no_step_again(world)


def test_a_signal_while_a_second_launch_waits_costs_no_step():
    world = unsaved()
    world.long_steps[0, 10] = 30
    world.at(4, lambda: setattr(world, "first", list(world.ranks.values())))
    world.at(4.1, Faults(world).relaunch)
    world.at(6, lambda: [worker.pre_empt() for worker in world.first])
    assert_no_step_again(world)


@pytest.mark.parametrize("quorum", [0.5, 1])
def test_one_ranks_error_fails_the_job_once_the_others_have_saved(quorum):
    world = unsaved()
    world.quorum = quorum
    world.at(3, lambda: world.ranks[3].model.crash())
    assert world.run()
    assert world.of(CheckpointAcknowledged)[-1].step == last_step(world)
    assert all("rank 3 failed" in str(worker.error) for worker in world.workers[:3])
    assert "rank 3 failed" in world.cluster.entries[-1].ending.why


@pytest.mark.parametrize("streams", [False, True])
@pytest.mark.parametrize("quorum", [0.5, 1])
@pytest.mark.parametrize("signalled", [False, True])
def test_the_leads_error_fails_the_job_once_the_others_have_saved(
    monkeypatch, streams, quorum, signalled
):
    world = unsaved(monkeypatch if streams else None)
    world.quorum = quorum
    world.at(3, lambda: world.ranks[0].model.crash())
    if signalled:  # As by torchrun.
        when(
            world,
            lambda: world.loop.time() > 3 and world.ranks[0].error,
            Faults(world).pre_empt_all,
        )
    world.run(deadline=8)
    assert world.saved_step == last_step(world) and not stashed(world)
    if not signalled:
        assert all("rank 0 failed" in str(worker.error) for worker in world.workers[1:])
        assert world.cluster.entries[-1].ending.why.startswith("rank 0 failed")


def test_a_job_is_saved_though_the_lead_fails_and_then_its_heir():
    def heir_fails():
        async def no_room(*_, **__):
            raise MemoryError("no room for a snapshot")

        world.ranks[1].model.snapshot = no_room

    world = unsaved()
    world.at(3, lambda: world.ranks[0].model.crash())
    world.at(3, heir_fails)
    assert world.run()
    assert world.saved_step == last_step(world)


@pytest.mark.parametrize("rank", [0, 3])
def test_a_job_that_fails_in_a_failover_is_saved(rank):
    world = unsaved()
    world.at(2.9, world.cluster.fail_over, 6)
    world.at(3, lambda: world.ranks[rank].model.crash())
    assert world.run()
    assert world.saved_step == last_step(world)


def test_a_failing_job_that_is_signalled_waits_for_a_leader_through_its_grace():
    world = unsaved()
    cut_off(world, CONTROLLER, 2.9, 20)
    world.at(3, lambda: world.ranks[3].model.crash())
    world.at(3.5, lambda: [world.ranks[rank].pre_empt() for rank in range(3)])
    world.run(deadline=24)
    assert world.saved_step == last_step(world)


@pytest.mark.parametrize("has_leader", [False, True])
def test_a_worker_that_has_not_heard_that_a_bad_batch_is_past_keeps_its_step(
    monkeypatch, has_leader
):
    def send(channel, message, send=Channel.send):
        if message != msgspec.msgpack.encode(Setback(())):
            send(channel, message)

    monkeypatch.setattr(Channel, "send", send)
    world = unsaved()
    world.bad_batches.add((0, 10))
    world.long_steps[0, 12] = 1000
    if not has_leader:
        cut_off(world, CONTROLLER, 1, 1000)
    when(world, lambda: world.front[1] == 12, Faults(world).pre_empt_all)
    world.run(deadline=20)
    if has_leader:
        assert world.of(CheckpointAcknowledged)[0].step == 11
    else:
        assert all(worker._has_on_disk(11) for worker in world.workers)


@pytest.mark.parametrize("is_in_reach", [False, True])
def test_a_save_waits_for_a_side_that_has_trained_on_where_no_leader_hears_it(is_in_reach):
    """Rank 1 was left behind, and is asked to save for a new launch."""
    world = unsaved(steps=300)
    world.pods, world.quorum = [0, 1], 0.5
    world.at(2, world.network.cut, parted := lambda *ends: {*ends} == {0, 1})
    world.at(30, world.network.heal, parted)

    def cut_the_winner_off():
        winner = 1 - world.of(Regrouped)[0].absent[0]
        blocks = lambda *ends: winner in ends and (CONTROLLER in ends or not is_in_reach)  # noqa: E731
        world.network.cut(blocks)
        world.at(50, world.network.heal, blocks)

    when(world, lambda: world.of(Regrouped), cut_the_winner_off)
    world.at(20, Faults(world).relaunch)
    assert_no_step_again(world)


@pytest.mark.parametrize("trouble", ["no controller", "the key is refused"])
@pytest.mark.parametrize("rank", [0, 3])
def test_a_job_that_fails_and_cannot_save_leaves_its_step_on_disk(monkeypatch, trouble, rank):
    async def refuse(*_):
        raise StoreRefused("403 Forbidden")

    world = unsaved()
    if trouble == "no controller":
        cut_off(world, CONTROLLER, 2, 1000)
    elif trouble == "the key is refused":
        monkeypatch.setattr(Store, "put", refuse)
    world.at(3, lambda: world.ranks[rank].model.crash())
    assert world.run(deadline=20 if rank else 3 + GRACE_S + 3)
    assert last_step(world) in stashed(world)


def test_a_trial_that_is_undone_while_a_failing_job_saves_is_not_kept(monkeypatch):
    trial = Decision(JOB, Setting(16, 1), Grant(1e7, 1e7), Reason("trial", ""), risky=True)
    undo = replace(trial, setting=Setting(32, 1), risky=False, undo=True)

    def plan(_, now, jobs):
        return [undo if world.of(Regrouped) else trial] if JOB in jobs else []

    monkeypatch.setattr(Restless, "plan", plan)
    monkeypatch.setattr(Restless, "start", lambda *args: undo if args[3] != "pre-empted" else trial)
    world = unsaved()
    world.at(4, lambda: world.ranks[3].model.crash())
    cut_off(world, STORE, 4, 4)
    assert world.run(deadline=30)
    assert [each.cause for each in given_up(world)] == ["undone"]
    assert 0 < world.saved_step < last_step(world)


def with_slow_transfers(monkeypatch, streams=False):
    """Two pods of one worker, between which the state takes longer than a signal's grace."""

    async def take(relay, source, shard, take=Relay._take):
        await asyncio.sleep(GRACE_S + 10)
        return await take(relay, source, shard)

    monkeypatch.setattr(Relay, "_take", take)
    world = unsaved(monkeypatch if streams else None, steps=200)
    world.pods = [0, 1]
    return world


@pytest.mark.parametrize("streams", [False, True])
@pytest.mark.parametrize("signalled", [(0,), (0, 1)])
@pytest.mark.parametrize("comer", ["a replacement", "one that was cut off"])
def test_a_save_does_not_wait_for_a_rank_that_is_fetching_the_state(
    monkeypatch, streams, signalled, comer
):
    world = with_slow_transfers(monkeypatch, streams)
    if comer == "a replacement":
        world.at(2, world.kill, 1, 15)
    else:
        cut_off(world, 1, 2, 15)
    world.at(22, lambda: [world.ranks[rank].pre_empt() for rank in signalled])
    finish(world)
    saved = world.of(CheckpointAcknowledged)[0]
    assert saved.at < (23 if comer == "a replacement" else 29)
    loses_pod = streams and comer == "a replacement"
    assert [each.cause for each in given_up(world)] == ["pod-state"] * loses_pod
    assert saved.step == world.workers[0].model.applied[1]


def test_a_lead_that_is_fetching_the_state_leaves_the_save_to_another(monkeypatch):
    world = with_slow_transfers(monkeypatch)
    world.quorum = 1
    world.at(2, lambda: world.ranks[1].process.pause())
    world.at(2.1, world.kill, 0, 0.1)
    world.at(3, lambda: world.ranks[1].process.resume())
    world.at(8, Faults(world).pre_empt_all)
    world.run(deadline=8 + GRACE_S)
    assert world.of(CheckpointAcknowledged)[0].step == world.workers[1].model.applied[1]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a leader can acknowledge a checkpoint"
)
def test_a_step_is_not_only_stashed_while_the_store_is_in_reach():
    world = unsaved()
    cut_off(world, CONTROLLER, 2, 1000)
    world.at(3, Faults(world).pre_empt_all)
    world.run(deadline=3 + GRACE_S)
    assert any(step == last_step(world) for _, step in world.cluster.uploaded)


def test_a_bad_replacement_that_is_left_out_of_a_save_does_not_spoil_it():
    world = unsaved()
    world.mistakes[3, 2], world.restarts_failed = "unknown pod", True
    cut_off(world, STORE, 2.9, 3)
    world.at(3, lambda: world.ranks[1].pre_empt())
    world.at(3.5, world.kill, 3, 0.1)
    assert_no_step_again(world)
    assert [worker for worker in world.workers if worker.error] == [world.workers[4]]


def test_a_replacement_that_never_got_the_state_does_not_go_on_alone(monkeypatch):
    world = with_slow_transfers(monkeypatch)
    world.at(2, world.kill, 1, 3)
    cut_off(world, STORE, 7, 30)
    world.at(8, lambda: world.ranks[0].pre_empt())
    monkeypatch.setattr(
        world, "restart", lambda worker, _, restart=world.restart: restart(worker, 5)
    )
    finish(world)
    assert not given_up(world)


def test_a_stash_does_not_bring_back_a_trial_that_was_undone_since(monkeypatch):
    trial = Decision(JOB, Setting(16, 1), Grant(1e7, 1e7), Reason("trial", ""), risky=True)
    undo = replace(trial, setting=Setting(32, 1), risky=False, undo=True)

    def decide(*_):
        return undo if world.loop.time() > 20 else trial

    monkeypatch.setattr(Restless, "plan", lambda _, now, jobs: [decide()] if JOB in jobs else [])
    monkeypatch.setattr(Restless, "start", decide)
    world = unsaved(steps=1000)
    cut_off(world, 3, 4, 30)
    world.at(4, lambda: world.ranks[3].pre_empt())
    world.at(30, kill_all, world, 5)
    world.run(deadline=50)
    assert world.workers[3].model.state.tried and "undone" in [it.cause for it in given_up(world)]
    assert entered(world)[-1] == world.saved_step < world.workers[3].model.applied[1]


def test_a_stash_outlasts_going_back_to_a_copy_of_a_later_step(monkeypatch):
    plain = Decision(JOB, Setting(32, 1), Grant(1e7, 1e7), Reason("trial", ""))
    trial, undo = replace(plain, setting=Setting(16, 1), risky=True), replace(plain, undo=True)

    def decide(*_):
        return plain if world.loop.time() < 40 else trial if world.loop.time() < 45 else undo

    monkeypatch.setattr(Restless, "plan", lambda _, now, jobs: [decide()] if JOB in jobs else [])
    monkeypatch.setattr(Restless, "start", decide)
    world = unsaved(steps=1000)
    cut_off(world, STORE, 2, 1000)
    world.at(3, Faults(world).pre_empt_all)
    world.at(50, kill_all, world, 5)
    world.run(deadline=70)
    assert [it.cause for it in given_up(world)] == ["undone", "gone"]
    assert entered(world)[-2] > entered(world)[-1] == world.workers[0].model.applied[1] > 0


@pytest.mark.parametrize("is_short", [False, True])
@pytest.mark.parametrize("away_s", [20, 40])
def test_a_lead_that_slept_since_a_divergence_does_not_send_the_job_back_again(is_short, away_s):
    world = unsaved(steps=400)
    world.pods, world.poison[1, 60] = [0, 1, 1], 0

    def fall_asleep():
        pause(world, world.ranks[0], away_s)
        world.network.heal(blocks)
        if is_short:
            world.at(away_s - 2, world.kill, 1, 20)

    def blocks(*ends):
        return CONTROLLER in ends

    when(world, lambda: world.front[1] == 59, lambda: world.network.cut(blocks))
    when(world, lambda: world.front[1] == 63, lambda: world.at(2, fall_asleep))
    finish(world)
    again = [e.stamp.step for e in world.of(RoundApplied) if e.rank == 2 and e.stamp.generation > 1]
    assert again == list(range(1, 401))


def test_a_job_that_gives_up_on_a_rank_saves_first():
    world = unsaved()
    world.quorum = 1
    world.at(3, world.kill, 3, 1000)
    assert world.run()
    assert all("out of reach" in str(worker.error) for worker in world.workers[:3])
    assert world.of(CheckpointAcknowledged)[-1].step == last_step(world)


@pytest.mark.parametrize("rank", [0, 3])
@pytest.mark.parametrize("quorum", [0.5, 1])
@pytest.mark.parametrize("mistake", ["unknown pod", "failed load"])
def test_a_bad_replacement_ends_only_itself(rank, quorum, mistake):
    world = unsaved()
    world.quorum, world.restarts_failed = quorum, True
    world.mistakes[rank, 2] = mistake
    world.at(3, world.kill, rank, 0.3)
    assert_no_step_again(world)
    assert [worker for worker in world.workers if worker.error] == [world.workers[4]]
    assert not any(entry.ending and entry.ending.why for entry in world.cluster.entries)


@pytest.mark.parametrize("when_it_failed", ["in a later generation", "in its own"])
def test_a_worker_that_slept_while_its_job_failed_ends(when_it_failed):
    world = unsaved(steps=1000)
    world.pods = [0, 1]
    world.at(3, lambda: pause(world, world.ranks[1], 40))
    if when_it_failed == "in its own":
        world.at(3, lambda: world.ranks[0].model.crash())
        world.at(3, world.network.cut, blocks := lambda *ends: set(ends) == {0, 1})
        world.at(30, lambda: [each.reset() for each in world.network.connections])
        world.at(31, world.network.heal, blocks)
    else:
        world.at(20, lambda: world.ranks[0].model.crash())
    assert world.run(deadline=60)
    assert "the job has failed: rank 0 failed" in str(world.ranks[1].error)


def test_a_new_rank_0_outlives_a_process_of_a_launch_that_was_replaced():
    world = unsaved(steps=200)
    world.pods = [0, 1, 1]

    def relaunch_beside_a_sleeper():
        pause(world, world.ranks[1], 20)
        world.kill(0, 1000), world.kill(2, 1000)
        Faults(world).relaunch()

    def restart_the_first_launchs_rank_0():
        world.launch, ranks = 0, dict(world.ranks)
        world.start(0)
        world.launch, world.ranks = 1, ranks

    world.at(2, relaunch_beside_a_sleeper)
    world.at(20, restart_the_first_launchs_rank_0)
    world.run(deadline=35)
    assert "another lead has begun" in str(world.workers[1].error)
    assert not world.workers[-1].error


@pytest.mark.parametrize("cause", ["a summed version", "the script", "a joiner"])
def test_a_generation_that_is_due_to_end_trains_on_while_no_controller_could_begin_the_next(
    monkeypatch, cause
):
    world = unsaved(monkeypatch, steps=200)
    summed = replace(Restless._choose(), setting=Setting(32, 1))

    def is_due():
        if cause == "a joiner":
            return len(world.workers) == 5 and world.loop.time() > world.workers[4].born_at + 0.03
        entries = world.cluster.entries
        return entries and not entries[-1].configuration.setting.streams

    def fail_over():
        world.at(0.01, world.cluster.fail_over, 20)
        world.at(0, setattr, world, "began", world.loop.time())

    if cause == "the script":
        world.at(3, fail_over)
        world.at(5, lambda: [setattr(it.model, "needs_one_model", True) for it in world.workers])
        world.at(23, monkeypatch.setattr, Restless, "_choose", lambda *_, **__: summed)
    elif cause == "a joiner":
        world.long_steps[0, 18] = 2
        world.at(1, world.kill, 3, 100)
        when(world, lambda: world.front[1] == 17, lambda: world.start(3))
        when(world, is_due, fail_over)
    else:
        world.at(3, monkeypatch.setattr, Restless, "_choose", lambda *_, **__: summed)
        when(world, is_due, fail_over)
    assert_no_step_again(world)
    ends = [e.at for e in world.of(StepMeasured) if e.at > world.began - 1]
    assert max(later - earlier for earlier, later in pairwise(ends)) < 5
    assert world.of(Regrouped)[-1].at > world.began + 20
    assert world.of(RoundApplied)[-1].setting.streams == (cause == "a joiner")


def test_a_replacement_joins_while_rank_0_is_away():
    world = unsaved(steps=200)
    world.quorum = 0.75
    world.at(3, world.kill, 0, 1000)
    world.at(8, world.kill, 3, 2)
    assert world.run(deadline=120) and judge(world) == []
    assert world.ranks[3].returned and world.of(Regrouped)[-1].at < 20


def test_a_second_launch_that_waits_for_its_rank_0_joins_no_group_of_the_first():
    world = unsaved(steps=200)
    world.at(3, world.kill, 3, 1000)
    world.at(4, setattr, world, "launch", 1)
    world.at(4.1, world.start, 3)
    world.run(deadline=30)
    assert not world.ranks[3].model.has_joined


@pytest.mark.parametrize("rank", [0, 3])
@pytest.mark.parametrize("comes", ["before the end", "after it", "before a failure"])
def test_a_process_that_was_never_in_its_job_ends_soon_after_it(monkeypatch, rank, comes):
    monkeypatch.setattr("rigs.explorer.world.PATIENCE_S", 1800)
    world = unsaved(steps=100)
    world.at(1, world.kill, rank, 10_000)
    world.at(2, world.network.cut, lambda *ends: 4 in ends and not {*ends}.isdisjoint(range(4)))
    world.at(2, lambda: world.workers.append(Worker(world, rank, 0)))
    if comes == "after it":
        world.at(2.1, lambda: pause(world, world.workers[4], 40))
    elif comes == "before a failure":
        world.at(15, lambda: world.ranks[1].model.crash())
    assert world.run(deadline=150)
    assert ("has failed" if "fail" in comes else "already finished") in str(world.workers[4].error)
    assert comes != "before the end" or world.workers[4].ended_at < world.ranks[1].ended_at + 30


@pytest.mark.parametrize(("comes_s", "waits_s"), [(-1, range(10, 30)), (0, range(60, 80))])
def test_only_one_that_comes_after_the_end_gives_a_relaunch_a_minute(monkeypatch, comes_s, waits_s):
    monkeypatch.setattr("rigs.explorer.world.PATIENCE_S", 1800)

    def without_rank_0():
        (world := unsaved(steps=100)).at(1, world.kill, 0, 10_000)
        return world

    first = without_rank_0()
    assert first.run(deadline=150)
    comes_at, world = first.ranks[1].ended_at + comes_s, without_rank_0()
    world.at(2, world.network.cut, lambda *ends: 4 in ends and not {*ends}.isdisjoint(range(4)))
    world.at(comes_at, lambda: world.workers.append(Worker(world, 0, 0)))
    assert world.run(deadline=150)
    assert "already finished" in str((late := world.workers[4]).error)
    assert int(late.ended_at - late.born_at) in waits_s


def cut_at_a_commit(seed, isolates=False, has_rank_state=False):
    """Two pods are parted just as the first of them applies step 10."""
    world = unsaved(steps=60, seed=seed)
    world.pods, world.network.latency, world.has_rank_state = [0, 1], 0.05, has_rank_state

    def part():
        first = world.of(RoundApplied)[-1].rank
        world.network.cut(blocks := lambda *ends: first in ends if isolates else {*ends} == {0, 1})
        world.at(20, world.network.heal, blocks)

    when(world, lambda: any(event.stamp.step == 10 for event in world.of(RoundApplied)), part)
    finish(world)
    return world


@pytest.mark.parametrize("seed", range(6))
def test_a_relaunch_waits_for_a_pod_that_applied_a_step_alone_if_the_other_side_has_died(seed):
    world = unsaved(steps=30, seed=seed)
    world.pods, world.network.latency = [0, 1], 0.05

    def part():
        first = world.of(RoundApplied)[-1].rank
        world.network.cut(blocks := lambda *ends: first in ends)
        when(world, lambda: world.of(Regrouped), lambda: start_anew(first, blocks))

    def start_anew(first, blocks):
        world.kill(1 - first, 1000)
        world.network.heal(blocks)
        world.at(1, Faults(world).relaunch)

    when(world, lambda: any(event.stamp.step == 10 for event in world.of(RoundApplied)), part)
    finish(world)
    assert min(entered(world)[1:]) >= 9


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="one pod can apply a last step that the other does again",
)
def test_a_step_that_one_side_of_a_partition_applied_is_not_done_again():
    for seed in range(10):
        assert entered(cut_at_a_commit(seed, isolates=True))[1] == 10


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its commit returns too soon")
def test_no_worker_sees_a_step_aborted_that_the_job_keeps():
    for seed in range(10):
        if entered(world := cut_at_a_commit(seed))[1] == 10:
            assert {e.rank for e in world.of(RoundApplied) if e.stamp.step == 10} == {0, 1}


@pytest.mark.parametrize("isolates", [False, True])
def test_a_worker_with_state_applies_each_step_that_the_job_keeps(isolates):
    for seed in range(10):
        world = cut_at_a_commit(seed, isolates, has_rank_state=True)
        for rank in world.ranks:
            steps = [e.stamp.step for e in world.of(RoundApplied) if e.rank == rank]
            assert steps == list(range(1, 61))
