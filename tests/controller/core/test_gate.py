"""Every setting passes the present launch's limits, the freeze, and what has failed."""

import pytest
from msgspec.structs import replace

from cotune.controller.core.work import Freeze
from cotune.core.configuration import Grant
from cotune.history.check import check
from cotune.history.events import EntrySaved, RoundApplied
from cotune.tuning.policy import Decision
from cotune.worker.core.lead_work import Alarm
from tests.controller.core.world import BAD, FAST, OPEN, SAFE, WHY, World, fleet_of


def left_pending(world, setting, grant=OPEN):
    job = world.start()
    world.wish(job, setting, grant)
    world.tick()
    world.settle()
    assert world.newest().version == 2
    del world.wishes["job"]
    return job


def rounds(world):
    return [(it.stamp.version, it.empty) for it in world.history if isinstance(it, RoundApplied)]


def relaunched(world, job, **limits):
    job.finish()
    world.settle()
    world.kill(job)
    return world.start(**limits)


@pytest.mark.parametrize(
    ("limits", "runs"),
    [
        ({}, FAST),
        ({"offered": (SAFE,)}, SAFE),
        ({"harmless": ()}, SAFE),
        ({"mode": "observe"}, SAFE),
    ],
)
def test_a_pending_version_runs_and_trains_unless_the_relaunch_forbids_it(limits, runs):
    world = World()
    job = relaunched(world, left_pending(world, FAST), **limits)
    assert job.ran[0][1:] == (2 if runs == FAST else 3, runs)
    assert (2, runs != FAST) in rounds(world)
    assert check(world.history).violations == []


def test_a_pending_version_runs_though_its_setting_has_stalled():
    world = World()
    job = left_pending(world, FAST)
    world.wishes["job"] = Decision("job", SAFE, OPEN, WHY, failed=(FAST,))
    assert relaunched(world, job).ran[0][1:] == (2, FAST)


def test_a_pending_version_runs_though_others_have_taken_its_room():
    world = World(fleet_of(cap=100.0))
    job = left_pending(world, FAST)
    job.finish()
    world.settle()
    world.kill(job)
    world.tick()
    world.wishes["other"] = Decision("other", SAFE, Grant(50.0, 1.0), WHY)
    world.start("other")
    assert world.start().ran[0][1:] == (2, FAST) and world.newest().grant.ceiling == 50
    assert check(world.history).violations == []


def test_a_generation_that_only_saves_gets_no_new_version():
    world = World()
    job = world.start()
    world.wish(job, FAST)
    asked = job.lead.request_generation(world.now, job.spec, "pre-empted", 99, 1, only_saves=True)
    job.do(asked)
    world.settle()
    assert (world.newest().generation, world.newest().version) == (2, 1)


def test_a_job_that_starts_under_a_freeze_runs_as_written_and_others_floors_make_room():
    world = World()
    world.command(Freeze(True))
    for name in "first", "second":
        world.wishes[name] = Decision(name, FAST, Grant(1000.0, 50.0), WHY, warrant="evidence")
        assert world.start(name).ran == [(1, 1, SAFE)]
    world.tick()
    world.settle()
    assert world.newest("first").grant.floor == world.newest("second").grant.floor == 25


def test_a_lead_refuses_a_setting_that_its_options_forbid():
    world = World()
    job = world.start(offered=(SAFE, FAST))
    update = world.controller.jobs["job"].update()
    version = replace(world.newest(), version=2, effective_step=3, setting=BAD, warrant="pin")
    entry = replace(update.entry, number=2, kind="change", configuration=version)
    job.do(job.lead.receive(world.now, replace(update, entry=entry)))
    job.step(3)
    assert job.heard_of(Alarm) and {setting for *_, setting in job.ran} == {SAFE}


def diverged_with_a_version_pending():
    world = World()
    job = left_pending(world, FAST)
    world.wishes["job"] = Decision("job", SAFE, OPEN, WHY, failed=(FAST,), diverged=(FAST,))
    return world, relaunched(world, job)


def test_a_version_that_is_pending_at_a_divergence_runs_and_the_bad_setting_does_not():
    world, job = diverged_with_a_version_pending()
    assert rounds(world) == [(1, False), (2, True), (3, False)]
    assert job.ran == [(1, 3, SAFE)]
    assert check(world.history).violations == []


@pytest.mark.parametrize(
    ("change", "breach"),
    [(None, "saved-first"), ({"empty": False}, "never-guessed"), ({"digest": 1}, "one-version")],
)
def test_the_check_wants_the_empty_round_and_wants_it_empty(change, breach):
    history = diverged_with_a_version_pending()[0].history
    (at,) = [at for at, it in enumerate(history) if isinstance(it, RoundApplied) and it.empty]
    history[at : at + 1] = [replace(history[at], **change)] if change else []
    assert [each.promise for each in check(history).violations] == [breach]


def test_the_check_names_a_withdrawal_in_an_old_history():
    def as_of_old(event):
        if isinstance(event, EntrySaved) and event.entry.configuration.version == 3:
            return replace(event, entry=replace(event.entry, withdrawn=2))
        return None if isinstance(event, RoundApplied) and event.empty else event

    history = diverged_with_a_version_pending()[0].history
    (violation,) = check(filter(None, map(as_of_old, history))).violations
    assert "withdraws version 2" in str(violation)
