"""An extra worker whose pod has no room under a cap stays out, whoever leads."""

import pytest

from cotune.controller.core.links import Links
from cotune.history.events import GenerationEntered
from tests.lab.explorer.test_stories import finish, no_trials  # noqa: F401
from tests.lab.explorer.test_ways_out import unsaved


@pytest.mark.parametrize("room_at", [0, 12])
def test_a_new_lead_takes_it_in_only_once_there_is_room(monkeypatch, room_at):
    world = unsaved(steps=300)
    world.pods, world.extras = (0, 0, 0, 1), 1

    def room_for(_, job):
        return job.joining if world.loop.time() >= room_at else frozenset()

    monkeypatch.setattr(Links, "room_for", room_for)
    world.at(4, world.start, 3)
    world.at(6, world.kill, 0, 0)
    world.at(11.9, lambda: early.extend(world.of(GenerationEntered)))
    early = []
    finish(world)
    assert (3 in {each.rank for each in early}) == (not room_at)
    assert 3 in {each.rank for each in world.of(GenerationEntered)}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/caps-were-booked-for-the-wrong-jobs.md"
)
def test_nor_does_a_group_of_new_processes_take_it_in_before(monkeypatch):
    world = unsaved(steps=60)
    world.pods, world.extras = (0, 0, 0, 1), 1
    monkeypatch.setattr(Links, "room_for", lambda *_: frozenset())
    world.at(0, world.start, 3)
    finish(world)
    assert 3 not in {each.rank for each in world.of(GenerationEntered)}
