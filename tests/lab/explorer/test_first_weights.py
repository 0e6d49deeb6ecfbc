"""A job begins from rank 0's weights, whenever that rank is lost."""

import pytest

from cotune.history.events import GenerationAsked, GenerationEntered
from tests.lab.explorer.test_stories import finish, no_trials  # noqa: F401
from tests.lab.explorer.test_ways_out import pause, unsaved, when


def starts(world):
    world.first_weights = lambda rank: 7 + rank
    finish(world)
    return [event for event in world.of(GenerationEntered) if not event.after_step]


@pytest.mark.parametrize("delay_ms", range(0, 60, 4))
def test_rank_0_is_killed_as_the_first_generation_opens(delay_ms):
    world = unsaved(steps=60)

    def has_begun():
        return len(world.ranks) == 4 and all(it.model.has_joined for it in world.ranks.values())

    when(world, has_begun, lambda: world.at(delay_ms / 1000, world.kill, 0, 5))
    assert {event.digest for event in starts(world)} == {7}


def test_a_job_that_loses_rank_0s_pod_begins_again_without_waiting_for_it(monkeypatch):
    world = unsaved(monkeypatch, steps=200)
    world.hosts = {1: "lead"}
    for rank in (0, 1):
        world.at(5, world.kill, rank, 20)
    events = starts(world)
    assert {event.digest for event in events} == {7}
    assert {event.rank for event in events if event.generation > 1} == {2, 3}


def test_a_replaced_lead_learns_the_pods_of_absent_ranks_and_so_keeps_the_jobs_placing():
    world = unsaved(steps=200)
    for rank in (2, 3):
        world.at(3, world.kill, rank, 20)
    world.at(6, world.kill, 0, 0)
    world.at(6, lambda: pause(world, world.ranks[1], 1))
    finish(world)
    assert {len(event.spec.pod_sizes) for event in world.of(GenerationAsked)} == {2}
