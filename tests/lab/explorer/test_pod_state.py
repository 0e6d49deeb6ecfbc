"""A streaming pod keeps its distance and optimizer, or the job goes back. `finish` checks that."""

import pytest

from cotune.worker.core import handover
from rigs.explorer.schedule import judge
from tests.lab.explorer.test_stories import entered, finish, no_trials  # noqa: F401
from tests.lab.explorer.test_ways_out import given_up, pause, unsaved


def pause_the_second_pod(world, seconds):
    for rank in (2, 3):
        world.at(5, lambda rank=rank: pause(world, world.ranks[rank], seconds))


def kill_the_second_pod(world):
    for rank in (2, 3):
        world.at(5, world.kill, rank, 5)


@pytest.mark.parametrize("seconds", [15, 50])
def test_a_pod_that_is_only_paused_costs_no_step(monkeypatch, seconds):
    pause_the_second_pod(world := unsaved(monkeypatch), seconds)
    finish(world)
    assert not given_up(world) and all(entered(world)[1:])


def test_the_job_waits_no_longer_for_it_than_a_minute(monkeypatch, caplog):
    pause_the_second_pod(world := unsaved(monkeypatch, steps=300), 100)
    finish(world)
    assert [each.cause for each in given_up(world)] == ["pod-state"]
    assert "waiting for the streaming pods [1]" in caplog.text


def test_a_pod_that_is_killed_sends_the_job_back(monkeypatch):
    kill_the_second_pod(world := unsaved(monkeypatch))
    finish(world)
    assert entered(world)[:2] == [0, 0] and given_up(world)[0].cause == "pod-state"


def test_a_build_that_streams_on_without_it_is_caught(monkeypatch):
    monkeypatch.setattr(handover, "lost_pods", lambda *_: set())
    kill_the_second_pod(world := unsaved(monkeypatch))
    assert world.run() and "dropped the state of pods {1}" in str(judge(world))
