"""Lost workers, pre-emptions and undos, one at a time, and what each may cost."""

import asyncio
from itertools import cycle

import pytest
from msgspec.structs import replace

from cotune.controller.core.holders import Holders
from cotune.core.configuration import Grant, Reason, Setting
from cotune.core.errors import CotuneError
from cotune.history.events import (
    CheckpointAcknowledged,
    GenerationEntered,
    Regrouped,
    RoundApplied,
    StepMeasured,
)
from cotune.history.results.regroups import regroups
from cotune.tuning.policy import Decision
from cotune.worker.core import rollback_schedule
from cotune.worker.kinds.streaming import Streaming
from cotune.worker.membership import vacancy
from rigs.explorer import broken
from rigs.explorer.cluster import Restless
from rigs.explorer.losses import judge_losses, late_landings
from rigs.explorer.network import CONTROLLER, STORE
from rigs.explorer.schedule import Faults, judge
from rigs.explorer.world import World
from rigs.toy import JOB, Toy
from tests.lab.explorer.test_stories import calm, cut_off, entered, finish, kill_all, no_trials  # noqa: F401


@pytest.mark.parametrize("rank", range(4))
def test_a_killed_worker_costs_two_seconds_and_no_step_at_any_moment(rank):
    for moment in range(10):
        world = calm(steps=60)
        world.at(3 + moment / 40, world.kill, rank, 5)
        finish(world)
        gone, back = regroups(world.events)
        assert (gone.absent, back.absent) == ((rank,), ())
        assert gone.steps_done_again == back.steps_done_again == 0
        assert gone.held_up_s < 2 and back.held_up_s < 0.2


@pytest.mark.parametrize("rank", range(4))
def test_the_others_go_on_without_a_silent_worker_which_then_catches_up(rank):
    world = calm(steps=150)
    cut_off(world, rank, 2.1, 15)
    finish(world)
    gone, back = regroups(world.events)
    assert (gone.absent, back.absent, gone.steps_done_again) == ((rank,), (), 0)
    assert gone.held_up_s < 8


@pytest.mark.parametrize(("quorum", "goes_on"), [(0.5, True), (0.75, False)])
def test_a_job_waits_once_it_is_below_its_quorum_and_still_loses_no_step(quorum, goes_on):
    world = calm(steps=100)
    world.quorum = quorum
    for rank in (0, 2):
        world.at(3, world.kill, rank, 10)
    finish(world)
    assert any(7 < event.at < 13 for event in world.of(StepMeasured)) == goes_on
    assert not any(each.steps_done_again for each in regroups(world.events))


@pytest.mark.parametrize("quorum", [0.01, 0.5])
@pytest.mark.parametrize("seed", range(5))
def test_one_half_of_a_job_goes_on_when_the_spine_is_cut(seed, quorum):
    world = calm(steps=200, seed=seed)
    world.quorum = quorum
    world.at(3, world.network.cut, blocks := lambda *ends: {0, 1} & {*ends} and {2, 3} & {*ends})
    world.at(25, world.network.heal, blocks)
    finish(world)
    (half,) = (event for event in world.of(Regrouped) if event.at < 25)
    assert half.absent in ((0, 1), (2, 3))
    assert not any(each.steps_done_again for each in regroups(world.events))


@pytest.mark.parametrize(
    ("absent", "steps", "breach"),
    [
        ({2: (0, 1), 3: (2, 3)}, [2, 3], "generation 3 has no rank of the one before"),
        ({2: (0, 1), 4: (2, 3)}, [2, 4, 2, 2], "generation 2 trained on beside a later one"),
        ({2: (0, 1), 4: (2, 3)}, [2, 4, 2], None),
        ({2: (0, 1), 3: ()}, [2, 3, 2, 2], None),
    ],
)
def test_two_sides_are_found_even_if_one_was_fenced_in_the_end(absent, steps, breach):
    world = calm(steps=3)
    finish(world)
    world.workers[0].error = CotuneError("another lead has begun generation 3 of this job")
    last = world.of(StepMeasured)[-1]
    world.events += [Regrouped(9, "", each, "lost-worker", "", absent[each]) for each in absent]
    world.events += [StepMeasured(9, replace(last.measurement, generation=each)) for each in steps]
    assert judge_losses(world) == ([f"two sides: {breach}"] if breach else [])


@pytest.mark.parametrize("replaced_at", [20, 24.5])
def test_a_side_that_fell_behind_waits_for_a_worker_that_holds_later_steps(replaced_at):
    world = calm(steps=300, checkpoint_every=600)

    def blocks(*ends):
        return len({0, 1}.intersection(ends)) == 1

    def replace_their_lead():
        worker = world.ranks[2]
        worker.process.pause()
        world.at(30, worker.process.resume)
        world.restart(worker, 0)

    world.at(3, world.network.cut, blocks)
    world.at(replaced_at, replace_their_lead)
    world.at(25, world.network.heal, blocks)
    world.restarts_failed = True
    finish(world)
    assert [each.absent for each in world.of(Regrouped)][:1] == [(0, 1)]
    assert not any(each.steps_done_again for each in regroups(world.events))


@pytest.mark.parametrize("killed", [None, 0, 3])
@pytest.mark.parametrize("elastic", [False, True])
def test_a_pre_empted_job_saves_its_last_step_within_seconds(killed, elastic):
    world = calm(steps=60, checkpoint_every=600)
    world.elastic = elastic
    if killed is not None:
        world.at(3, world.kill, killed, 5)
    for rank in {0, 1, 2, 3} - {killed}:
        world.at(3.1 + rank / 100, lambda rank=rank: world.ranks[rank].pre_empt())
    finish(world)
    saved = world.of(CheckpointAcknowledged)[0]
    assert saved.at < 6 and saved.step >= 8
    assert not any(each.steps_done_again for each in regroups(world.events))


def test_a_signal_just_after_a_bad_batch_takes_no_step_back():
    for moment in range(10):
        world = calm(checkpoint_every=600)
        world.bad_batches.add((1, 10))
        world.at(2 + moment / 10, lambda world=world: world.ranks[0].pre_empt(stays=True))
        finish(world)
        assert world.of(CheckpointAcknowledged)[0].step < 20
        assert not any(each.steps_done_again for each in regroups(world.events))


@pytest.mark.parametrize("seed", range(10))
def test_a_signal_during_a_divergence_saves_no_copy_that_may_have_led_to_it(monkeypatch, seed):
    monkeypatch.setattr(rollback_schedule, "COPY_EVERY_S", 0)
    world = calm(seed=seed, checkpoint_every=600)
    world.poison[1, 10] = 2

    def signal_once_it_shows():
        if world.front[1] < 14:
            return world.at(0.01, signal_once_it_shows)
        world.ranks[0].pre_empt(stays=True)

    world.at(0, signal_once_it_shows)
    finish(world)


def test_a_replacement_stalls_no_step_while_the_controller_is_away():
    world = calm(steps=150)
    world.at(2, world.kill, 3, 6)
    cut_off(world, CONTROLLER, 6, 12)
    finish(world)
    _, back = regroups(world.events)
    assert back.at > 18 and back.held_up_s < 0.2


def test_trials_are_undone_with_no_checkpoint(monkeypatch):
    monkeypatch.setattr(Restless, "risk", 0.4)
    monkeypatch.setattr(Restless, "regret", 0.5)
    world = calm(steps=200, checkpoint_every=600)
    finish(world)
    undos = regroups(world.events)
    assert len(undos) > 3 and all(each.causes == ("undone",) for each in undos)
    assert all(0 < each.steps_done_again < 30 and each.held_up_s < 0.2 for each in undos)
    assert [event.step for event in world.of(CheckpointAcknowledged)] == [200]


def test_a_slow_worker_is_given_less():
    world = calm(steps=100)
    world.slowness[2] = 8
    assert world.run() and judge(world) == []
    assert world.ranks[2].model.assignment.quotas[2] == 0
    assert world.loop.time() < 100 * world.step_s * 8 / 2


def streaming(monkeypatch, values=8, **options):
    setting = Setting(0.5, 1, landing="split")
    choice = Decision(JOB, setting, Grant(1e7, 1e7), Reason("fixed", ""), warrant="rival")
    monkeypatch.setattr(Restless, "_choose", lambda *_, **__: choice)
    world = calm(**options)
    world.streams, world.values = True, values
    return world


def pre_empt_all(world, at):
    world.at(at, lambda: [worker.pre_empt() for worker in world.ranks.values()])


def assert_no_step_again(world):
    finish(world)
    assert (found := regroups(world.events)) and not any(it.steps_done_again for it in found)


@pytest.mark.parametrize("trouble", ["full", STORE, CONTROLLER, 0])
@pytest.mark.parametrize("streams", [False, True])
def test_a_save_that_cannot_be_made_in_time_loses_no_step(monkeypatch, caplog, trouble, streams):
    options = {"steps": 100, "checkpoint_every": 600}
    world = streaming(monkeypatch, **options) if streams else calm(**options)
    world.quorum = 1
    if trouble == "full":
        world.cluster.store_is_full = True
        world.at(10, setattr, world.cluster, "store_is_full", False)
    else:
        cut_off(world, trouble, 3, 28)
    pre_empt_all(world, 3.1)
    assert_no_step_again(world)
    assert "a launch that finds" in caplog.text
    assert not any(world.disks.values())


def test_an_end_that_only_waits_for_the_store_is_stashed_with_no_warning(caplog):
    world, stashes = calm(steps=20, checkpoint_every=600), []
    cut_off(world, STORE, 1, 30)
    world.at(25, lambda: stashes.extend(filter(None, world.disks.values())))
    finish(world)
    assert stashes and "a launch that finds" not in caplog.text


def test_one_machine_is_enough_to_resume_from_a_stash():
    world = calm(steps=100, checkpoint_every=600)
    cut_off(world, STORE, 3, 28)
    pre_empt_all(world, 3.1)
    world.at(20, lambda: [disk.clear() for disk in list(world.disks.values())[:3]])
    world.at(20, lambda: [setattr(it.model, "applied", None) for it in world.workers])
    assert_no_step_again(world)


def test_a_signal_in_a_trial_saves_the_last_step(monkeypatch):
    monkeypatch.setattr(Restless, "risk", 1)
    monkeypatch.setattr(Restless, "regret", 0)
    world = calm(steps=60, checkpoint_every=600)
    pre_empt_all(world, 8)
    assert_no_step_again(world)
    assert any(state.tried for worker in world.workers for state in worker.model.restored)


@pytest.mark.parametrize("streams", [False, True])
@pytest.mark.parametrize("ceiling", [1e7, 1e8])
def test_a_second_launch_goes_on_from_the_last_step_of_the_first(monkeypatch, streams, ceiling):
    monkeypatch.setattr(Restless, "grant", lambda _: Grant(ceiling, 1e5))
    options = {"steps": 60, "checkpoint_every": 600}
    world = streaming(monkeypatch, **options) if streams else calm(**options)
    world.at(5, Faults(world).relaunch)
    assert_no_step_again(world)
    assert regroups(world.events)[0].held_up_s < 1


def test_the_judge_does_not_take_a_second_launchs_checkpoint_for_the_firsts():
    world = calm(steps=60, checkpoint_every=600)
    world.at(5, Faults(world).fire, "relaunch")
    with broken.gives_way_unsaved():
        world.run()
    assert any("left to a second launch" in breach for breach in judge_losses(world))


@pytest.mark.parametrize("fault", ["unite", "return"])
def test_a_second_launch_waits_for_the_steps_of_a_first_that_regroups(monkeypatch, fault):
    def run(relaunch_at):
        world = streaming(monkeypatch, steps=40, checkpoint_every=600)
        if fault == "unite":
            summed = replace(Restless._choose(), setting=Setting(32, 1))
            world.at(3, monkeypatch.setattr, Restless, "_choose", lambda *_, **__: summed)
        else:
            world.at(1, world.kill, 3, 3)
        world.at(relaunch_at, Faults(world).relaunch)
        assert_no_step_again(world)
        return [each.at for each in world.of(Regrouped) if each.cause == "rejoined"]

    (regrouped_at,) = run(relaunch_at=1000)
    for early in (0.01, 0.02, 0.03, 0.04, 0.06, 0.1):
        run(regrouped_at - early)


@pytest.mark.parametrize("settles", [True, False])
def test_pods_settle_for_a_signal_or_else_each_stash_their_own(monkeypatch, settles):
    world, settle = streaming(monkeypatch, steps=60, checkpoint_every=600), Streaming.settle

    async def slowly(streaming, spread):
        await asyncio.sleep(0 if settles or world.loop.time() > 10 else 100)
        return await settle(streaming, spread)

    monkeypatch.setattr(Streaming, "settle", slowly)
    # That delay stands for a cut between the pods, which outlasts their first processes.
    away = {0, 1} if not settles else ()
    monkeypatch.setattr(world, "_out_of_touch", lambda *_: () if world.workers[4:] else away)
    pre_empt_all(world, 3)
    assert_no_step_again(world)
    for before in world.workers[:4]:
        left, found = before.model.state, world.ranks[before.rank].model.restored[0]
        assert (left.own == left.weights, left.updated) == (settles, False)
        assert (found.own or found.weights, found.moments) == (left.own, left.moments)


@pytest.mark.parametrize("signalled", [False, True])
def test_a_pod_whose_gateway_died_in_mid_crossing_takes_no_whole_state(monkeypatch, signalled):
    caught_up = 0
    for moment in range(12):
        world = streaming(monkeypatch, steps=30, checkpoint_every=600)
        world.slowness[0] = 4
        world.at(3 + moment / 20, world.kill, 2, 5)
        if signalled:
            pre_empt_all(world, 3.7)
        finish(world)
        assert not any(worker.model.taken_whole for worker in world.workers)
        caught_up += bool(late_landings(world))
    assert caught_up


@pytest.mark.parametrize("streams", [False, True])
def test_a_lead_that_wakes_applies_no_step_that_was_done_without_it(monkeypatch, streams):
    for moment in range(20):
        world = streaming(monkeypatch, steps=100) if streams else calm(steps=100)
        world.pods, world.network.latency = [0, 1, 1], 0.05
        world.at(3 + moment / 50, lambda world=world: world.ranks[0].process.pause())
        world.at(15, lambda world=world: world.ranks[0].process.resume())
        finish(world)
        woken = [e for e in world.of(RoundApplied) if e.stamp.generation == 1 and e.at > 15]
        assert not woken or not world.workers[0].model.on_waking


@pytest.mark.parametrize("quorum", [0.01, 1])
def test_a_signal_on_one_side_of_a_partition_costs_the_other_no_step(quorum):
    def blocks(*ends):
        return {*ends} == {0, 1}

    def cut_at_a_commit():
        if not any(event.stamp.step == 10 for event in world.of(RoundApplied)):
            return world.at(0.001, cut_at_a_commit)
        world.network.cut(blocks)
        world.at(20, world.network.heal, blocks)
        world.ranks[0].process.pause()
        world.at(15, world.ranks[0].process.resume)
        world.ranks[1].pre_empt()

    behind = 0
    for seed in range(10):
        world = calm(steps=60, checkpoint_every=600, seed=seed)
        world.pods, world.quorum, world.network.latency = [0, 1], quorum, 0.05
        world.at(0, cut_at_a_commit)
        finish(world)
        resumed = min(e.after_step for e in world.of(GenerationEntered) if e.at > 16)
        (_, held), _ = world.workers[0].model.moves[0]
        if (world.of(CheckpointAcknowledged)[0].step, held) == (9, 10):
            behind += 1
            assert resumed == 10
    assert behind


def test_too_few_to_train_do_not_take_the_job_from_the_rest_for_a_signal():
    def blocks(*ends):
        return {*ends} in ({0, 1}, {1, 2}, {1, 3})

    world = calm(steps=200, checkpoint_every=600)
    world.at(3, world.network.cut, blocks)
    world.at(3, lambda: world.ranks[1].pre_empt())
    world.at(3, world.network.cut, slow := lambda *ends: {*ends} == {0, CONTROLLER})
    world.at(11, world.network.heal, slow)
    world.at(30, world.network.heal, blocks)
    assert_no_step_again(world)
    assert [(it.cause, it.absent) for it in world.of(Regrouped) if it.at < 25] == [
        ("lost-worker", (1,))
    ]


@pytest.mark.parametrize("lead_is_cut_off", [False, True])
def test_a_side_that_is_left_behind_leaves_the_grant_to_the_other(monkeypatch, lead_is_cut_off):
    monkeypatch.setattr(Restless, "grant", lambda _: Grant(1e6, 1e5))
    world = World(0, [0, 1, 2, 0, 0, 1, 2], 150)
    world.network.latency, world.network.straggle = 0.002, 0
    behind = {0, 1} if lead_is_cut_off else {1, 2}

    def blocks(*ends):
        return len(behind & {*ends}) == 1

    world.at(3, world.network.cut, blocks)
    world.at(20, world.network.heal, blocks)
    assert_no_step_again(world)


def test_survivors_of_a_lost_lead_leave_the_grant_to_a_relaunch(monkeypatch):
    monkeypatch.setattr(Restless, "grant", lambda _: Grant(1e6, 1e5))
    world = World(0, [0, 1, 2, 1], 40)
    world.network.latency, world.network.straggle, world.quorum = 0.002, 0, 1
    world.at(
        2.1, world.network.cut, blocks := lambda *ends: len({1, 2} & {*ends}) == 1 and 3 in ends
    )
    world.at(2.1, world.kill, 0, 60)
    world.at(2.11, Faults(world).relaunch)
    world.at(10, world.network.heal, blocks)
    finish(world)


def test_a_worker_that_is_cut_off_after_the_last_step_ends_well():
    world = calm()

    def cut_off_once_it_ends():
        if not any(entry.ending for entry in world.cluster.entries):
            return world.at(0.0001, cut_off_once_it_ends)
        cut_off(world, 2, 0, 20)
        for connection in world.network.connections:
            connection.reset()

    world.at(5, cut_off_once_it_ends)
    finish(world)


def test_pods_that_unite_just_after_a_fault_settle_first(monkeypatch):
    world = streaming(monkeypatch, steps=40, checkpoint_every=600)
    summed = Decision(JOB, Setting(32, 1), Grant(1e7, 1e7), Reason("fixed", ""))
    monkeypatch.setattr(
        Restless,
        "start",
        lambda _, now, job, cause, *__: Restless._choose() if cause == "first" else summed,
    )
    monkeypatch.setattr(Restless, "plan", lambda *_: [])
    world.at(3, world.kill, 3, 60)
    assert world.run() and judge(world) == []
    assert not world.of(RoundApplied)[-1].setting.streams
    assert not any(worker.model.state.unsettled for worker in world.workers[:3] + world.workers[4:])


@pytest.mark.parametrize("values", [8, 5_000_000])
def test_pods_settle_for_a_checkpoint_whatever_that_costs(monkeypatch, values):
    world = streaming(monkeypatch, values, steps=40)
    world.at(5, kill_all, world, 1)
    finish(world)
    assert entered(world)[1] > 0
    model = world.ranks[0].model
    assert model.restored and not any(it.unsettled for it in (*model.restored, model.state))


def test_streaming_pods_each_undo_a_trial_from_their_own_copy(monkeypatch):
    world = streaming(monkeypatch, steps=100, checkpoint_every=600)
    usual = Restless._choose()
    trial = replace(usual, setting=Setting(0.5, 1, landing="late"), risky=True)
    turns = cycle([trial, replace(usual, undo=True), None, None, None])
    monkeypatch.setattr(
        Restless,
        "plan",
        lambda _, now, jobs: (
            [turn] if JOB in jobs and jobs[JOB].changeable and (turn := next(turns)) else []
        ),
    )
    finish(world)
    assert sum(each.steps_done_again > 0 for each in regroups(world.events)) > 3
    for worker in world.workers:
        assert {state.pod for state in worker.model.restored[1:]} == {world.pods[worker.rank]}


@pytest.mark.parametrize("is_seen", [False, True])
def test_a_launch_that_starts_while_the_last_is_saving_waits_for_its_step(monkeypatch, is_seen):
    if not is_seen:  # Only its disk shows that it is still there.
        monkeypatch.setattr(vacancy, "MAX_HOLDERS", 0)
        monkeypatch.setattr(Holders, "claimed", lambda *_: [])
    for moment in range(10):
        world = calm(steps=30, checkpoint_every=600)
        world.cluster.store_is_full = True
        world.at(5, setattr, world.cluster, "store_is_full", False)
        pre_empt_all(world, 3.1)
        world.at(3.101 + moment / 100, Faults(world).relaunch)
        assert_no_step_again(world)


def test_a_signal_while_the_job_goes_back_saves_no_weights_that_diverged():
    world = calm(steps=60)
    world.poison[1, 20] = 0

    def signal_once_it_goes_back():
        if not any(event.cause == "diverged" for event in world.of(Regrouped)):
            return world.at(0.001, signal_once_it_goes_back)
        cut_off(world, STORE, 0, 0.2)
        pre_empt_all(world, 0.05)

    world.at(0, signal_once_it_goes_back)
    finish(world)


def test_a_worker_that_is_cut_off_as_it_fetches_learns_that_the_job_has_finished():
    world = calm(steps=40)
    world.pods = [0] * 20

    def cut_off_once_it_joins():
        if len(world.of(Regrouped)) < 2 or not world.ranks[19].model.has_joined:
            return world.at(0.0001, cut_off_once_it_joins)
        cut_off(world, 20, 0, 45)

    world.at(2, world.kill, 19, 3)
    world.at(5, cut_off_once_it_joins)
    assert world.run() and judge(world) == []
    assert not world.ranks[19].model.restored
    assert "already finished" in str(world.ranks[19].error)


@pytest.mark.parametrize(
    ("build", "story"),
    [
        (broken.united_unsettled, test_pods_that_unite_just_after_a_fault_settle_first),
        (
            broken.claims_ignored,
            lambda patch: test_a_launch_that_starts_while_the_last_is_saving_waits_for_its_step(
                patch, 0
            ),
        ),
        (
            broken.doubt_forgotten,
            lambda _: test_a_signal_while_the_job_goes_back_saves_no_weights_that_diverged(),
        ),
        (
            broken.stranded_for_ever,
            lambda _: (
                test_a_worker_that_is_cut_off_as_it_fetches_learns_that_the_job_has_finished()
            ),
        ),
        (
            broken.never_held_back,
            lambda patch: test_a_side_that_is_left_behind_leaves_the_grant_to_the_other(
                patch, True
            ),
        ),
        (
            broken.gives_way_unsaved,
            lambda patch: test_a_second_launch_goes_on_from_the_last_step_of_the_first(
                patch, False, 1e8
            ),
        ),
        (
            broken.saved_steps_orphan_later_ones,
            lambda _: test_a_signal_on_one_side_of_a_partition_costs_the_other_no_step(0.01),
        ),
        (
            broken.quorum_waived_at_once,
            lambda _: test_too_few_to_train_do_not_take_the_job_from_the_rest_for_a_signal(),
        ),
    ],
)
def test_a_story_catches_a_broken_build(monkeypatch, build, story):
    with build(), pytest.raises(AssertionError):
        story(monkeypatch)


def test_a_launch_that_starts_while_the_last_is_still_stashing_finds_its_step():
    world = calm(steps=100, checkpoint_every=600)
    cut_off(world, CONTROLLER, 3, 30)
    pre_empt_all(world, 3.1)
    world.at(4, Faults(world).relaunch)
    assert_no_step_again(world)


def test_a_worker_that_stays_answers_the_roll_call_that_came_while_it_was_let_go():
    world = calm(steps=5)
    world.at(1e-6, world.kill, 3, 3)
    world.at(1, lambda: [each.reset() for each in world.network.connections])
    world.at(1, lambda: world.ranks[1].pre_empt(stays=True))
    finish(world)


def test_a_replaced_process_learns_of_a_later_launch_though_new_ones_hold_its_rank():
    world = calm(steps=60)

    def replace_all_but_rank_2_while_rank_1_sleeps():
        world.ranks[1].process.pause()
        world.at(5, world.ranks[1].process.resume)
        world.restart(world.ranks[1], 1)
        for rank, back_after in ((0, 0.5), (2, 1000), (3, 0.5)):
            world.kill(rank, back_after)

    world.at(3, replace_all_but_rank_2_while_rank_1_sleeps)
    world.at(15, Faults(world).relaunch)
    finish(world)
    assert "another lead has begun" in str(world.workers[1].error)
    assert world.workers[1].ended_at < 30


@pytest.mark.parametrize("streams", [False, True])
def test_a_job_whose_last_step_meets_a_bad_batch_is_saved(monkeypatch, streams):
    def advance(toy, non_finite_ranks, advance=Toy.advance):
        toy.state.updates += bool(non_finite_ranks)  # As with a budget of epochs.
        return advance(toy, non_finite_ranks)

    monkeypatch.setattr(Toy, "advance", advance)
    world = streaming(monkeypatch, steps=10) if streams else calm(steps=10)
    world.bad_batches.add((1, 10))
    finish(world)
    assert world.of(RoundApplied)[-1].skipped
    assert world.of(CheckpointAcknowledged)[-1].step == 10
