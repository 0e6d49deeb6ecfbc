"""Every setting passes the present launch's limits, the freeze, and what has failed."""

import pytest
from msgspec.structs import replace

from cotune.controller.core.work import Freeze
from cotune.core.configuration import Grant
from cotune.history.check import check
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
def test_a_pending_version_runs_unless_the_relaunch_forbids_it(limits, runs):
    world = World()
    job = relaunched(world, left_pending(world, FAST), **limits)
    assert job.ran[0][1:] == (2 if runs == FAST else 3, runs)
    assert world.log()[-1].withdrawn == (0 if runs == FAST else 2)
    assert check(world.history).violations == []


def test_a_pending_version_whose_setting_has_failed_is_withdrawn():
    world = World()
    job = left_pending(world, BAD)
    world.wishes["job"] = Decision("job", SAFE, OPEN, WHY, failed=(BAD,))
    assert relaunched(world, job).ran[0][1:] == (3, SAFE)


@pytest.mark.xfail(strict=True, reason="a history cannot show why a version was withdrawn")
def test_the_check_finds_a_version_that_was_withdrawn_for_no_reason():
    world = World()
    job = left_pending(world, FAST)
    world.wishes["job"] = Decision("job", SAFE, OPEN, WHY, failed=(FAST,))
    relaunched(world, job)
    assert [each.promise for each in check(world.history).violations] == ["saved-first"]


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
