"""Every setting passes the present launch's limits, the freeze, and what has failed."""

import math

import pytest
from msgspec.structs import replace

from cotune.controller.core.work import Freeze
from cotune.core.configuration import Grant
from cotune.history.check import check
from cotune.history.events import GenerationAsked
from cotune.tuning.policy import Decision
from cotune.worker.core.lead_work import Alarm
from tests.controller.core.world import BAD, FAST, OPEN, SAFE, WHY, World, fleet_of, spec_of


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


@pytest.mark.parametrize(
    ("losses", "breaches"),
    [((math.inf, 2.0), []), ((1.0, 1.9), []), ((2.0, 1.0), ["saved-first"]), ((), ["saved-first"])],
)
def test_the_check_lets_a_version_be_withdrawn_only_if_workers_saw_it_diverge(losses, breaches):
    world = World()
    job = world.start()
    world.change(job, BAD)
    for loss in losses:
        job.step(loss=loss)
    world.wish(job, BAD, Grant(500.0, 1.0))
    world.settle()
    world.tick()
    world.settle()
    world.wishes["job"] = Decision("job", SAFE, OPEN, WHY, failed=(BAD,), diverged=(BAD,))
    assert relaunched(world, job).ran[0][1:] == (4, SAFE)
    assert [each.promise for each in check(world.history).violations] == breaches


def test_a_pending_version_runs_though_its_setting_has_stalled():
    world = World()
    job = left_pending(world, FAST)
    world.wishes["job"] = Decision("job", SAFE, OPEN, WHY, failed=(FAST,))
    assert relaunched(world, job).ran[0][1:] == (2, FAST)


def test_the_check_holds_a_withdrawal_to_the_options_of_the_launch_that_began():
    world = World()
    world.note(GenerationAsked, "job", 99, "first", 0, spec_of("job", mode="observe"))
    job = left_pending(world, FAST)
    world.wishes["job"] = Decision("job", SAFE, OPEN, WHY, diverged=(FAST,))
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no restart can do both")
def test_a_version_that_is_pending_at_a_divergence_runs_and_the_bad_setting_does_not():
    world = World()
    job = left_pending(world, FAST)
    world.wishes["job"] = Decision("job", SAFE, OPEN, WHY, failed=(FAST,), diverged=(FAST,))
    _, version, setting = relaunched(world, job).ran[0]
    assert version == 2 and setting != FAST
