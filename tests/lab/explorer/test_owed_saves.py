"""A signal's step reaches the store, and not only a stash."""

import pytest
from msgspec.structs import replace

from cotune.history.events import CheckpointAcknowledged
from rigs.explorer.network import STORE
from rigs.explorer.schedule import Faults
from rigs.toy import toy_spec
from tests.lab.explorer.test_losses import pre_empt_all
from tests.lab.explorer.test_stories import cut_off, entered, finish, no_trials  # noqa: F401
from tests.lab.explorer.test_ways_out import given_up, unsaved


def assert_saved_for(world, worker):
    first = world.of(CheckpointAcknowledged)[0]
    assert first.at <= worker.ended_at and first.step == worker.model.applied[1]
    assert not given_up(world)


def test_a_relaunch_leaves_a_stash_alone_while_its_worker_may_yet_save():
    world = unsaved(steps=40)
    world.faults = {"kill", "pre_empt"}
    for rank in (0, 2, 3):
        world.at(3, world.kill, rank, 100)
    world.at(3.5, lambda: world.ranks[1].pre_empt())
    world.at(4, Faults(world).fire, "relaunch")
    finish(world)
    assert_saved_for(world, world.workers[1])


def test_a_launch_that_resumes_from_a_stash_saves_at_once():
    world = unsaved(steps=40)
    cut_off(world, STORE, 3, 25)
    pre_empt_all(world, 3)
    finish(world)
    assert world.of(CheckpointAcknowledged)[0].step == entered(world)[-1] + 1


@pytest.mark.parametrize("busy", [[0], [1], [0, 1, 2]])
def test_a_save_does_without_ranks_that_evaluate_for_all_of_the_grace(busy):
    world = unsaved(steps=40)
    world.at(3, world.evaluations.update, dict.fromkeys(busy, 80))
    world.at(5, lambda: world.ranks[3].pre_empt())
    finish(world)
    assert_saved_for(world, world.workers[3])


def test_a_lead_that_was_cut_off_waits_for_its_heirs_save(monkeypatch):
    for seed in range(6):
        world = unsaved(monkeypatch, steps=30, seed=seed)
        cut_off(world, STORE, 3, 20)
        pre_empt_all(world, 3)
        cut_off(world, 0, 10, 6 + seed / 3)
        finish(world)
        assert_saved_for(world, world.workers[0])


def test_a_trainers_rank_gives_its_snapshot_from_before_a_hook(monkeypatch):
    def hosted(**options):
        return replace(toy_spec(**options), even_shares=True)

    monkeypatch.setattr("rigs.explorer.world.toy_spec", hosted)
    world = unsaved(steps=40)
    world.at(3, world.evaluations.update, {0: 22})
    world.at(5, lambda: world.ranks[3].pre_empt())
    finish(world)
    assert world.of(CheckpointAcknowledged)[0].at <= world.workers[3].ended_at < 25
