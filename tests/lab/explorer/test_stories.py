"""One fault at a time, and exactly what it may cost."""

import re
from itertools import pairwise

import pytest

from cotune.cli.operate_views import _notes
from cotune.controller.core.lease import EXIT_GRACE_S
from cotune.controller.core.status import job_status
from cotune.core.configuration import Grant
from cotune.history.events import (
    CheckpointAcknowledged,
    GenerationEntered,
    GrantHeard,
    RoundAborted,
    RoundApplied,
)
from cotune.storage.checkpoints import StoreFull, StoreRefused
from cotune.worker.core.round_health import REPEAT_LIMIT
from cotune.worker.membership import gathering, inquiry
from rigs.explorer.cluster import Restless, Store
from rigs.explorer.network import CONTROLLER, STORE
from rigs.explorer.schedule import Faults, judge
from rigs.explorer.world import World
from rigs.toy import JOB, toy_spec


def calm(steps=30, seed=0, **options):
    world = World(seed, [0, 0, 1, 1], steps, **options)
    world.network.latency, world.network.straggle = 0.002, 0
    return world


def finish(world, **allowed):
    assert world.run(deadline=2000)
    assert judge(world, **allowed) == []
    assert all(worker.returned for worker in world.ranks.values())


def entered(world):
    """The step that each generation resumed after."""
    return list({e.generation: e.after_step for e in world.of(GenerationEntered)}.values())


def kill_all(world, back_after):
    for rank in world.ranks:
        world.kill(rank, back_after)


def cut_off(world, node, start, seconds):
    def blocks(*ends):
        return node in ends

    world.at(start, world.network.cut, blocks)
    world.at(start + seconds, world.network.heal, blocks)


@pytest.fixture(autouse=True)
def no_trials(monkeypatch):
    monkeypatch.setattr(Restless, "risk", 0)


def test_all_ranks_return_after_the_last_checkpoint_is_acknowledged():
    world = calm()
    cut_off(world, CONTROLLER, 5, 20)
    finish(world)
    last = world.of(CheckpointAcknowledged)[-1]
    assert last.step == 30
    assert all(last.at <= worker.ended_at < last.at + 0.1 for worker in world.workers)


def test_a_ten_minute_evaluation_on_rank_0_aborts_nothing():
    world = calm()
    world.long_steps[0, 5] = 1200
    finish(world)
    assert world.loop.time() > 600
    assert not world.of(RoundAborted)
    assert entered(world) == [0]


def test_with_the_controller_away_no_step_stalls_and_nothing_changes():
    world = calm(steps=100)
    cut_off(world, CONTROLLER, 3, 12)
    finish(world)
    rounds = [event for event in world.of(RoundApplied) if event.rank == 0]
    assert max(later.at - earlier.at for earlier, later in pairwise(rounds)) < 2 * world.step_s
    assert len({event.stamp.version for event in rounds if 4 < event.at < 15}) == 1
    assert rounds[-1].stamp.version > next(event for event in rounds if event.at > 15).stamp.version


@pytest.mark.parametrize("rank", [0, 3])
def test_a_needed_worker_that_is_cut_off_is_named_and_costs_no_restart_and_no_sample(rank):
    world = calm()
    world.quorum = 1
    cut_off(world, rank, 2.1, 30)
    finish(world)
    why = world.of(RoundAborted)[0].why
    assert str(rank) in re.match(r"rank (.) was \w+ and had trouble with rank (.)", why).groups()
    assert entered(world) == [0]
    assert all(worker.model.accumulated == list(range(1, 31)) for worker in world.workers)


def test_a_kill_at_any_moment_of_a_save_restores_the_newest_acknowledged_checkpoint():
    restored = set()
    for moment in range(24):
        world = calm(steps=24, checkpoint_every=1.5)
        world.at(3.0 + moment / 16, kill_all, world, 1.0)
        finish(world)
        saved = [each.checkpoint for each in world.cluster.entries if each.kind == "checkpoint"]
        assert entered(world) == [0, max(each.step for each in saved if each.generation == 1)]
        restored.add(entered(world)[1])
    assert len(restored) == 2


def test_steps_are_ordered_as_numbers_whatever_the_controllers_clocks_say():
    world = calm(steps=160, step_s=0.1, checkpoint_every=0.1)
    for moment in range(1, 11):
        world.at(moment, world.cluster.fail_over, 0.1)  # Each replica's clock is off by hours.
    world.at(17, kill_all, world, 0.5)
    finish(world)
    before = [event.step for event in world.of(CheckpointAcknowledged) if event.generation == 1]
    assert before[0] < 10 < 100 <= before[-1] <= entered(world)[1]


def test_a_lost_checkpoint_is_an_error_and_never_an_earlier_step():
    world = calm(steps=100, checkpoint_every=1.0)

    def lose_the_newest():
        assert len({held[0] for held in world.cluster.objects.values()}) > 2
        kill_all(world, 1.0)
        newest, objects = world.cluster.entries[-1].checkpoint, world.cluster.objects
        del objects[next(key for key in objects if key.startswith(f"1/{newest.step}/"))]

    world.at(8, lose_the_newest)
    assert world.run()
    assert entered(world) == [0]
    assert all("no copy of" in str(worker.error) for worker in world.ranks.values())


def test_a_full_store_is_logged_and_loses_nothing(caplog):
    world = calm(steps=60, checkpoint_every=1.0)
    world.at(3, setattr, world.cluster, "store_is_full", True)
    world.at(7, kill_all, world, 0.5)
    world.at(9, setattr, world.cluster, "store_is_full", False)
    finish(world)
    assert "disk is full" in caplog.text
    assert entered(world)[1] == max(e.step for e in world.of(CheckpointAcknowledged) if e.at < 7)


def errors(world):
    assert world.run(deadline=5000)
    assert all(entry.ending.outcome == "failed" for entry in world.cluster.entries if entry.ending)
    return [str(worker.error) for worker in world.workers]


@pytest.mark.parametrize(
    ("full_at", "left"), [(0, "it has no checkpoint"), (4, "its newest checkpoint is of step")]
)
def test_a_job_that_could_not_save_its_end_fails_and_says_what_is_left(full_at, left):
    world = calm(checkpoint_every=1.0)
    world.at(full_at, setattr, world.cluster, "store_is_full", True)
    assert all(f"step 30 is not saved, and {left}" in error for error in errors(world))


def test_older_checkpoints_never_keep_a_job_from_saving_its_end(monkeypatch):
    async def put_within_quota(store, generation, step, data, *_):
        if len({position for position, _ in world.cluster.objects.values()} | {(1, step)}) > 4:
            refused.append(step)
            raise StoreFull("the store's disk is full")
        return await put(store, generation, step, data)

    world, put, refused = calm(steps=100, checkpoint_every=1.0), Store.put, []
    monkeypatch.setattr(Store, "put", put_within_quota)
    finish(world)
    assert refused and max(each.step for each in world.of(CheckpointAcknowledged)) == 100


def test_a_job_that_ends_while_the_store_is_full_waits_for_room():
    world = calm(checkpoint_every=1.0)
    world.at(4, setattr, world.cluster, "store_is_full", True)
    world.at(30, setattr, world.cluster, "store_is_full", False)
    finish(world)
    assert entered(world) == [0]


@pytest.mark.parametrize("seed", range(4))
def test_a_new_rank_0_and_a_spare_that_pass_for_a_second_launch_never_fail(seed, monkeypatch):
    monkeypatch.setattr(gathering, "SPARE_WAITS_S", 0)
    monkeypatch.setattr(inquiry, "_PAUSE_S", 60)  # Or the ledger would show them the group first.
    world = World(seed, [0, 1], 150)
    world.network.latency, world.network.straggle = 0.002, 0
    world.at(1, world.start, 1)
    world.at(3, world.kill, 0, 3 + seed / 4)
    cut_off(world, STORE, 5, 6)
    finish(world)


@pytest.mark.parametrize("quorum", [0.5, 1])
@pytest.mark.parametrize("back_after", [0.3, 3, 3.5])
def test_a_new_rank_0_prefers_the_process_that_has_trained_to_a_spare(quorum, back_after):
    world = World(0, [0, 1], 150, checkpoint_every=600)
    world.quorum, world.network.latency, world.network.straggle = quorum, 0.002, 0
    world.at(1, world.start, 1)
    world.at(3, world.kill, 0, back_after)
    assert world.run(deadline=2000)
    assert judge(world) == []
    assert world.workers[1].returned and 0 not in entered(world)[1:]


def refuse_puts(monkeypatch, world, is_refused):
    async def put(*arguments, put=Store.put):
        if is_refused(world.loop.time()):
            raise StoreRefused("403 Forbidden")
        return await put(*arguments)

    monkeypatch.setattr(Store, "put", put)


def test_a_job_trains_on_through_refusals_which_the_leader_knows_of_while_they_last(monkeypatch):
    """They add up to more than the limit, and the last of them meet its last step."""
    world, flags = calm(steps=80, step_s=1, checkpoint_every=16), []
    refuse_puts(monkeypatch, world, lambda now: not (50 < now < 75 or now > 135))

    def notes():
        return _notes(job_status(world.cluster.leader.controller.jobs[JOB], world.loop.time()))

    for at in (45, 74, 100):
        world.at(at, lambda: flags.append("the store refuses its saves" in notes()))
    assert world.run(deadline=300) and all(worker.returned for worker in world.ranks.values())
    assert flags == [True, False, True] and entered(world) == [0]
    first, *_, last = world.of(CheckpointAcknowledged)
    assert first.at < 65 and last.step == 80 and last.at > 135


@pytest.mark.parametrize("trouble", ["refuses", "is away", "has no controller"])
def test_a_last_step_that_waits_for_the_store_is_stashed_at_once(monkeypatch, trouble):
    world, flags = calm(steps=20, step_s=0.2, checkpoint_every=600), []
    if trouble == "refuses":
        refuse_puts(monkeypatch, world, lambda now: now < 25)
        job = lambda: world.cluster.leader.controller.jobs[JOB]  # noqa: E731
        world.at(19, lambda: flags.append(job_status(job(), world.loop.time()).saves_refused))
    else:
        cut_off(world, STORE if trouble == "is away" else CONTROLLER, 3, 22)
    world.at(20, kill_all, world, 6)
    assert world.run(deadline=100) and flags == [True] * (trouble == "refuses")
    assert entered(world) == [0, 20] and not any(world.disks.values())


@pytest.mark.parametrize(("every", "limit_s"), [(8, 60), (30, 120)])
def test_at_the_limit_of_refusals_it_stashes_its_step_and_fails(monkeypatch, every, limit_s):
    world = calm(steps=1000, step_s=1, checkpoint_every=every)
    refuse_puts(monkeypatch, world, lambda _: True)
    assert world.run(deadline=limit_s + 30) and world.loop.time() > limit_s
    assert all("keeps refusing its saves: 403" in str(each.error) for each in world.workers)
    last = max(each.stamp.step for each in world.of(RoundApplied))
    assert last in {label.state.position[1] for disk in world.disks.values() for label in disk}


def test_a_job_whose_end_no_controller_acknowledged_fails():
    world = calm()
    world.at(3, world.network.cut, lambda *ends: CONTROLLER in ends)
    assert all("its end may not be saved" in error for error in errors(world))


@pytest.mark.parametrize("gap", [5, 9])
def test_faults_that_come_more_often_than_checkpoints_do_not_prevent_progress(gap):
    world = calm(steps=1000, checkpoint_every=10.0)
    period = gap + EXIT_GRACE_S  # For which a launch waits, in case the one before still runs.
    for fault in range(1, 7):
        world.at(fault * period, kill_all, world, 0.2)
    world.run(deadline=6 * period + 3)
    assert entered(world)[-1] * world.step_s >= 6 * gap / 10


@pytest.mark.parametrize("rank", [0, 3])
def test_a_worker_that_is_killed_more_often_than_checkpoints_come_costs_under_half(rank):
    world = calm(steps=1000, checkpoint_every=10.0)
    for fault in range(1, 7):
        world.at(fault * 5, world.kill, rank, 0.2)
    world.run(deadline=33)
    assert entered(world)[-1] * world.step_s >= 30 / 2


@pytest.mark.parametrize("victims", [[0], [0, 1, 2, 3]])
def test_uploads_that_are_never_acknowledged_do_not_pile_up(victims):
    """Survivors see an upload through several faults, and a relaunch may wait out a few."""
    world, held, faults = calm(steps=1000, step_s=1.0, checkpoint_every=0.1), [], 24

    def count():
        saved = {entry.checkpoint.position for entry in world.cluster.entries if entry.checkpoint}
        held.append({at for at, _ in world.cluster.objects.values()} - saved)

    for fault in range(1, faults + 1):
        for rank in victims:
            world.at(fault * 3.2, world.kill, rank, 0.2)
        world.at(fault * 3.2, count)
    world.run(deadline=(faults + 0.5) * 3.2)
    assert len(world.cluster.uploaded) >= (6 if victims == [0] else 11)
    if len(victims) == len(world.pods):
        assert not world.of(CheckpointAcknowledged)
    assert max(map(len, held)) == 1


@pytest.mark.parametrize("cut_s", [10, 15.5])
def test_a_second_copy_of_a_job_fences_the_first_whose_checkpoints_then_count_for_nothing(
    monkeypatch, cut_s
):
    # Under a lower ceiling than the link's capacity, the second copy would wait for the first.
    monkeypatch.setattr(Restless, "grant", lambda _: Grant(1e8, 1e5))
    world = calm(steps=100, checkpoint_every=0.5)

    def relaunch():
        def blocks(*ends):
            return set(ends) == {0, CONTROLLER} or {
                end in range(4) for end in ends if end not in (CONTROLLER, STORE)
            } == {True, False}

        world.network.cut(blocks)
        world.at(cut_s, world.network.heal, blocks)
        world.launch += 1
        for rank in range(4):
            world.at(2, world.start, rank)

    world.at(2, relaunch)
    finish(world)
    assert all("another lead has begun" in str(worker.error) for worker in world.workers[:4])
    if cut_s == 10:
        return  # It is still waited for then.
    entries = world.cluster.entries
    begun = next(entry for entry in entries if entry.configuration.generation == 2)
    assert (
        max(step for generation, step in world.cluster.uploaded if generation == 1)
        > entered(world)[1]
    )
    later = [entry for entry in entries if entry.number > begun.number]
    assert {entry.checkpoint.generation for entry in later if entry.kind == "checkpoint"} == {2}


@pytest.mark.parametrize("lag", [0, 2])
def test_a_diverged_job_goes_back_to_before_its_weights_went_bad(lag):
    world = calm(checkpoint_every=0.1)
    world.poison[1, 15] = lag
    finish(world)
    assert 0 < entered(world)[1] < 15


def test_a_job_that_diverges_whatever_is_tried_ends_with_an_error():
    world = calm()
    world.poison = {(generation, 2): 0 for generation in range(100)}
    assert world.run()
    assert REPEAT_LIMIT <= len(entered(world)) <= REPEAT_LIMIT * len(toy_spec().offered)
    assert all("diverged" in str(worker.error) for worker in world.workers)


def test_a_cut_is_obeyed_in_the_middle_of_a_step_and_a_raise_is_not(monkeypatch):
    ceilings = iter([1e8, 1e6, *[1e8] * 1000])
    monkeypatch.setattr(Restless, "grant", lambda _: Grant(next(ceilings), 1e5))
    world = calm(steps=5, step_s=10)
    finish(world)
    heard = {event.version: event.at for event in world.of(GrantHeard) if event.rank == 2}
    rounds = [event for event in world.of(RoundApplied) if event.rank == 2]
    begun = {later.stamp.version: earlier.at for earlier, later in reversed(list(pairwise(rounds)))}
    assert heard[2] < begun[2] - 4
    assert heard[3] == pytest.approx(begun[3], abs=0.01)


@pytest.mark.parametrize("seed", range(3))
def test_a_second_copy_and_a_first_that_is_cut_off_never_train_at_once(monkeypatch, seed):
    monkeypatch.setattr(Restless, "grant", lambda _: Grant(1e7, 1e5))
    world = calm(steps=300, seed=seed)
    world.at(2, world.network.cut, blocks := lambda *ends: set(ends) == {0, CONTROLLER})
    world.at(40, world.network.heal, blocks)
    world.at(3, Faults(world).relaunch)
    finish(world)
    rounds = world.of(RoundApplied)
    first, second = (
        [e.at for e in rounds if (e.stamp.generation > 1) == is_it] for is_it in (0, 1)
    )
    assert 3 < max(first) < min(second) < 9


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("is_dead", [True, False])
def test_a_relaunch_beside_silent_machines_soon_trains_within_the_grant(seed, is_dead, monkeypatch):
    ceilings = [1e7, 4e6, 1e6]
    monkeypatch.setattr(Restless, "grant", lambda _: Grant(world.random.choice(ceilings), 1e5))
    world = calm(steps=300, seed=seed)
    world.at(5, world.network.cut, blocks := lambda a, b: (a in range(4)) != (b in range(4)))
    for rank in range(4 * is_dead):
        world.at(5.1, lambda rank=rank: world.workers[rank].process.kill())
    world.at(50, world.network.heal, blocks)
    world.at(5.2, Faults(world).relaunch)
    finish(world)
    rounds = world.of(RoundApplied)
    assert min(e.at for e in rounds if e.stamp.generation == 2) < 5.2 + 16
    assert is_dead or max(e.at for e in rounds if e.stamp.generation == 1) > 49


@pytest.mark.parametrize("killed_after", [0.5, 5])
def test_a_divergence_that_only_workers_saw_reaches_the_next_controller(monkeypatch, killed_after):
    seen = []
    monkeypatch.setattr(Restless, "observe_step", lambda _, now, step: seen.append(step))
    world = calm(steps=60)

    def diverge():
        world.poison[1, world.front[1] + 1] = 0

    world.at(2, world.cluster.fail_over, 15)
    world.at(3, diverge)
    world.at(3.3 + killed_after, world.kill, 0, 1.0)
    finish(world)
    assert any(step.signals.loss != step.signals.loss for step in seen)


def test_an_error_on_any_rank_is_saved_as_the_jobs_failure():
    world = calm()
    world.at(2, lambda: setattr(world.ranks[3].model, "compute", None))
    assert world.run()
    ending = world.cluster.entries[-1].ending
    assert ending.outcome == "failed" and "rank 3 failed: TypeError" in ending.why
