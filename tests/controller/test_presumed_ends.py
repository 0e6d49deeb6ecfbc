"""A lead whose connection is reset, and then cut, seems to have exited. It may be training."""

import pytest

from cotune.controller.core.job import FORSAKEN_AFTER_S
from cotune.controller.core.status import job_status
from cotune.controller.core.work import Cancel
from cotune.worker.core.lead_work import Regroup
from tests.controller.core.world import FAST, World, fleet_of


def wait(world, seconds):
    world.now += seconds
    world.tick()
    world.settle()


def forsaken():
    job = (world := World()).start()
    world.kill(job)
    wait(world, 5)
    job.step(10)
    world.reports.clear()
    wait(world, FORSAKEN_AFTER_S + 1)
    assert world.kinds()[-1] == "finish"
    return world, job


def heal(world, job):
    world.reports.clear()
    world.runners.append(job)
    job.do(job.lead.connected(world.now))
    world.settle()


def state(world):
    return job_status(world.controller.jobs["job"], world.now).state


@pytest.mark.parametrize("fails_over", [False, True])
def test_a_launch_that_was_presumed_ended_trains_on_and_saves(fails_over):
    world, job = forsaken()
    if fails_over:
        world.elect()
    heal(world, job)
    # A lead of 0.5.0 would stop at the sight of that end.
    assert (job.stopped, job.heard_of(Regroup), state(world)) == (None, [], "running")
    assert world.controller.jobs["job"].holds_share
    assert job.checkpoint() == world.log()[-1].checkpoint
    world.change(job, FAST)
    assert job.configuration.setting == FAST


def test_a_job_that_finished_while_it_was_presumed_ended_keeps_its_last_step():
    world, job = forsaken()
    last = job.upload()
    job.finish()
    heal(world, job)
    assert (job.stopped, state(world), world.log()[-1].checkpoint) == ("finished", "finished", last)
    entries = world.log()
    world.deliver_report("job", job.last_report)
    wait(world, 1)
    assert world.log() == entries


def test_a_lead_that_hears_of_its_presumed_end_regroups():
    world, job = forsaken()
    job.do(job.lead.receive(world.now, world.controller.jobs["job"].update()))
    assert job.heard_of(Regroup) and not job.stopped


def test_a_lead_that_has_finished_takes_no_presumed_end_for_its_own():
    world, job = forsaken()
    last = job.upload()
    job.finish()
    job.do(job.lead.receive(world.now, world.controller.jobs["job"].update()))
    assert not job.stopped
    heal(world, job)
    assert (job.stopped, world.log()[-1].checkpoint) == ("finished", last)


def test_no_cancel_is_taken_back():
    world, job = forsaken()
    world.command(Cancel("job"))
    world.settle()
    heal(world, job)
    assert (job.stopped, world.kinds()[-1]) == ("cancelled", "finish")


def test_a_lead_that_has_just_hung_up_is_missing_and_not_yet_out_of_reach():
    (world := World()).kill(world.start())
    wait(world, 1)
    assert state(world) == "restarting"


@pytest.mark.xfail(strict=True, reason="journal/bugs/a-presumed-end-stopped-a-live-job.md")
def test_half_stays_booked_for_a_launch_whose_exit_a_firewall_has_mimicked():
    world = World(fleet_of(cap=100.0))
    world.kill(job := world.start())
    job.step(20)
    world.reports.clear()
    wait(world, 1)
    assert world.controller.links.booked(world.controller.jobs["job"], 0) >= 50


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/a-lone-sleeper-waits.md"
)
def test_half_of_a_job_that_missed_a_generation_trains_once_the_other_half_has_exited():
    sleeper = (world := World()).start()
    world.runners.remove(sleeper)
    world.kill(world.start(after=1))
    world.runners.append(sleeper)
    asking = world.now, sleeper.spec, "lost-worker", next(world.tokens), 1
    sleeper.do(sleeper.lead.request_generation(*asking, unopposed=False, whole=False))
    for _ in range(30):
        sleeper.do(sleeper.lead.tick(world.now, whole=False))
        wait(world, 5)
    assert sleeper.configuration.generation == 3
