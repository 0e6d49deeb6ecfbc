"""What a leader does first when it has many jobs, and hears some of them late."""

import pytest

from cotune.controller.core import status
from cotune.controller.core.controller import SAVE_EVERY_S
from cotune.controller.core.lease import EXIT_GRACE_S
from cotune.controller.core.links import Links
from cotune.controller.core.work import Pin
from cotune.core.jobs import FleetSpec, LinkSpec
from tests.controller.core.world import CAPACITY, FAST, World, fleet_of


def test_a_change_does_not_wait_while_other_jobs_steps_are_saved():
    world = World()
    jobs = [world.start(f"job-{number}") for number in range(60)]
    for job in jobs:
        job.step(40)
    world.settle()
    world.now += SAVE_EVERY_S
    for job in jobs:
        job.do(job.lead.connected(world.now))
    world.deliver_reports()
    world.wish(jobs[-1], FAST)
    world.tick()
    world.save()
    assert world.newest("job-59").setting == FAST and jobs[30].lead.unsaved_measurements
    world.settle()
    assert not any(job.lead.unsaved_measurements for job in jobs)


def test_a_fast_job_leaves_a_new_leader_at_most_ten_seconds_of_steps():
    world, most = World(), 0
    job = world.start()
    for _ in range(70):
        job.step(10, seconds=0.1)
        world.settle()
        world.tick()
        most = max(most, job.lead.unsaved_measurements)
        world.settle()
    assert 90 < most <= 120


def test_a_pin_that_reaches_a_new_leader_before_the_lead_does_waits_for_no_plan():
    world = World()
    world.start()
    world.elect()
    world.command(Pin("job", FAST))
    world.settle()
    assert world.newest().setting == FAST


def test_a_status_looks_only_at_the_links_that_each_job_uses(monkeypatch):
    fleet = FleetSpec(tuple(LinkSpec(pod, CAPACITY) for pod in range(96)))
    world, asked, booked = World(fleet), set(), Links.booked
    world.start()
    monkeypatch.setattr(Links, "booked", lambda *given: asked.add(given[2]) or booked(*given))
    links = status.fleet_status(world.controller, world.now).links
    assert asked == {link.pod for link in links if link.granted} == {0, 1}


@pytest.mark.parametrize("fails_over", [False, True])
def test_a_late_report_of_a_lead_that_has_exited_takes_back_no_share(fails_over):
    world = World(fleet_of(cap=100))
    job = world.start()
    late = job.last_report
    world.exit(job)
    world.now += 2 * EXIT_GRACE_S
    world.tick()
    world.settle()
    world.start("other")
    if fails_over:
        world.elect()
    world.deliver_report("job", late)
    assert status.fleet_status(world.controller, world.now).links[0].granted == 100
