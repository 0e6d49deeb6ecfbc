"""What the controller enforces, whatever the policy wants."""

import pytest
from msgspec.structs import replace

from cotune.controller.core.admission import report_fault
from cotune.controller.core.work import Cancel, Freeze, Pin
from cotune.core.configuration import Grant, Setting
from cotune.core.errors import InputError
from cotune.core.measurements import LinkSample
from cotune.core.messages import GenerationRequest, Report
from tests.controller.core.world import BAD, CAPACITY, FAST, FASTER, SAFE, World, fleet_of, spec_of

SLOW = Grant(10, 1)


@pytest.fixture
def world():
    return World()


def run(world, intervals=3):
    for _ in range(intervals):
        world.tick()
        world.settle()
        for runner in world.runners:
            if runner.configuration:
                runner.step()
        world.settle()


@pytest.mark.parametrize(
    ("mode", "setting", "ceiling"),
    [("observe", SAFE, CAPACITY), ("rate-only", SAFE, 10), ("full", FAST, 10)],
)
@pytest.mark.parametrize("wished_before_the_start", [True, False])
def test_modes(world, mode, setting, ceiling, wished_before_the_start):
    if wished_before_the_start:
        world.wish(spec_of("job"), FAST, SLOW)
    job = world.start(mode=mode)
    world.change(job, FAST, SLOW)
    assert (job.configuration.setting, job.configuration.grant.ceiling) == (setting, ceiling)
    assert all(entry.configuration.setting in (SAFE, setting) for entry in world.log())


def test_a_setting_outside_the_owners_limits_is_never_saved(world):
    job = world.start(offered=(SAFE, FAST))
    world.change(job, BAD, SLOW)
    assert (job.configuration.setting, job.configuration.grant) == (SAFE, SLOW)


def test_limits_narrowed_at_a_restart_replace_a_pending_version_at_once(world):
    job = world.start()
    world.wish(job, BAD)
    world.tick()
    world.settle()
    world.kill(job)
    world.wishes.clear()
    job = world.start(offered=(SAFE, FAST))
    run(world)
    assert job.configuration.setting == SAFE


def test_a_pin_holds_through_a_failover_and_a_restart_until_lifted(world):
    job = world.start()
    world.wish(job, FAST)
    world.command(Pin("job", FASTER))
    assert not world.done
    world.settle()
    assert world.done
    world.elect()
    run(world)
    job.request("lost-worker")
    run(world)
    assert {setting for _, _, setting in job.ran} == {SAFE, FASTER}
    world.command(Pin("job", None))
    run(world)
    assert job.configuration.setting == FAST


def test_a_pin_is_lifted_if_the_job_diverges_under_it(world):
    job = world.start()
    world.command(Pin("job", BAD))
    run(world)
    job.step(loss=float("nan"))
    job.request("diverged")
    run(world)
    assert job.configuration.setting == SAFE


@pytest.mark.parametrize(
    ("command", "message"),
    [
        (Pin("jab", FAST), "did you mean 'job'"),
        (Pin("job", Setting(3, 1)), "offers bits 1, 4, 8, 32 and accumulation 1, 2"),
        (Pin("job", Setting(32, 1, landing="twin")), "takes no twinned steps; its terms are"),
        (Cancel("other"), "no job named"),
    ],
)
def test_a_wrong_command_says_why_and_changes_nothing(world, command, message):
    world.start()
    with pytest.raises(InputError, match=message):
        world.command(command)
    assert not world.writes and list(world.controller.jobs) == ["job"]


def test_a_freeze_ends_a_trial_and_holds_through_a_failover_and_a_restart(world):
    job = world.start()
    world.change(job, FAST)
    world.change(job, BAD, risky=True)
    world.command(Freeze(True))
    run(world)
    world.wish(job, FASTER, SLOW)
    world.elect()
    job.request("lost-worker")
    run(world)
    held = job.configuration
    assert (held.version, held.setting, held.risky) == (4, FAST, False)
    world.command(Freeze(False))
    run(world)
    assert job.configuration.setting == FASTER


def test_a_cancelled_job_stops_and_cannot_start_again(world):
    job = world.start()
    world.command(Cancel("job"))
    world.settle()
    world.elect()
    again = world.submit()
    world.settle()
    assert job.stopped == again.stopped == "cancelled"
    assert world.kinds() == ["generation", "finish"]


def test_a_stale_monitor_lets_a_grant_fall_but_not_rise():
    world = World(fleet_of(monitored=True))
    job = world.start()
    world.change(job, SAFE, SLOW)
    world.change(job, FAST, Grant(500, 1))
    job.request("lost-worker")
    run(world)
    assert (job.configuration.setting, job.configuration.grant) == (FAST, SLOW)
    for seconds, ceiling in ((60.0, 10), (1.0, 500)):
        for pod in (0, 1):
            world.controller.link_sample(world.now, LinkSample(pod, seconds, 0))
        world.change(job, FAST, Grant(500, 1))
        assert job.configuration.grant.ceiling == ceiling


def test_a_grant_grows_only_into_room_that_a_committed_round_has_freed():
    world = World(fleet_of(cap=100))
    for name in "ab":
        world.wish(spec_of(name), SAFE, Grant(50, 1))
    a, b = world.start("a"), world.start("b")
    world.wish(a, SAFE, Grant(20, 1))
    world.wish(b, SAFE, Grant(90, 1))
    for _ in range(2):
        world.tick()
        world.settle()
        assert (world.newest("a").grant.ceiling, world.newest("b").grant.ceiling) == (20, 50)
        world.elect()
    run(world, 4)
    assert b.configuration.grant.ceiling == 80


def test_greedy_jobs_are_cut_to_let_a_new_one_start():
    world = World(fleet_of(cap=90))
    jobs = [world.start("a"), world.submit("b"), world.submit("c")]
    for job in jobs:
        world.wish(job, SAFE)
    run(world, 8)
    assert [job.configuration.grant.ceiling for job in jobs] == [30, 30, 30]


def test_a_lowered_cap_cuts_even_a_frozen_fleet():
    world = World()
    jobs = [world.start("a"), world.start("b", mode="observe")]
    world.command(Freeze(True))
    world.settle()
    world.fleet = fleet_of(cap=100)
    world.elect()
    run(world, 4)
    assert [job.configuration.grant.ceiling for job in jobs] == [50, 50]


@pytest.mark.parametrize("ceiling", [0.0, -1.0, float("nan")])
def test_a_ceiling_has_a_floor(world, ceiling):
    job = world.start()
    world.change(job, SAFE, Grant(ceiling, 0))
    assert 0 < job.configuration.grant.ceiling < 1


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"name": "other"}, "cannot start job 'other'"),
        ({"pod_sizes": {0: 1, 7: 1}}, "no link for pod 7"),
        ({"offered": ()}, "offers 1 to"),
        ({"weight": float("nan")}, "above zero"),
        ({"default": Setting(0, 1)}, "not a setting"),
        ({"default": Setting(1e-300, 1)}, "not a setting"),
        ({"offered": (SAFE, Setting(8, 10**15))}, "max_accumulation are at most 4,096"),
        ({"weight": 1e300}, "weight is from 0.001 to 1000"),
        ({"pod_sizes": {0: 10**9}}, "at most 65,536 workers"),
        ({"gradient_bytes": 2**62}, "gradient has at most"),
    ],
)
def test_a_wrong_job_is_refused_with_the_cause_and_leaves_nothing(world, changes, message):
    request = GenerationRequest(0, 1, replace(spec_of("job"), **changes), "first")
    world.deliver_report("job", Report(request=request))
    assert message in world.updates[0].update.refusal.text
    world.controller.disconnected("job")
    assert not world.writes and not world.controller.jobs


def test_a_report_about_another_job_or_an_impossible_step_is_a_fault(world):
    job = world.start()
    job.step()
    ((_, report),) = world.reports
    assert report_fault("job", report) is None
    assert "another job" in report_fault("other", report)
    endless = replace(report.measurements[0], step_s=float("inf"))
    assert "out of range" in report_fault("job", replace(report, measurements=(endless,)))
