"""Lost workers, pre-emptions and undos, one at a time, and what each may cost."""

import pytest
from msgspec.structs import replace

from cotune.core.errors import CotuneError
from cotune.history.events import CheckpointAcknowledged, Regrouped, StepMeasured
from cotune.history.results.regroups import regroups
from cotune.worker.core import lead
from rigs.explorer.cluster import Restless
from rigs.explorer.losses import judge_losses
from rigs.explorer.network import CONTROLLER
from rigs.explorer.schedule import judge
from tests.lab.explorer.test_stories import calm, cut_off, finish, no_trials  # noqa: F401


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
    monkeypatch.setattr(lead, "COPY_EVERY_S", 0)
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
    assert world.ranks[2].model.shift.quotas[2] == 0
    assert world.loop.time() < 100 * world.step_s * 8 / 2
