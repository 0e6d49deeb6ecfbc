"""A closed connection is silence: its lead may be dead, or training behind a firewall."""

import asyncio
from unittest import mock

import pytest

from cotune.controller.core.job import FORSAKEN_AFTER_S
from cotune.controller.core.vacancies import TRIED_EVERY_S
from cotune.controller.core.work import Cancel, Release
from cotune.core.tickets import Address, Ticket
from cotune.worker.core.lead_work import Knock, Regroup
from cotune.worker.membership import controller_link
from cotune.worker.membership.controller_link import ControllerLink
from tests.controller.core.test_leases import CAP, run, sending, status, stranded
from tests.controller.core.world import FAST, Runner, World, fleet_of, spec_of

DOORS = Address("192.0.2.1", 1), Address("192.0.2.1", 2)


def wait(world, seconds):
    world.now += seconds
    world.tick()
    world.settle()


def hung_up(seconds):
    """It trains on meanwhile."""
    job = (world := World(fleet_of(cap=CAP))).start(doors=DOORS)
    world.kill(job)
    wait(world, min(seconds, 6))
    job.step(10 * (seconds > 6))
    world.reports.clear()
    wait(world, max(seconds - 6, 0))
    return world, job


def heal(world, job):
    world.reports.clear()
    world.runners.append(job)
    job.do(job.lead.connected(world.now))
    world.settle()


@pytest.mark.parametrize("fails_over", [False, True])
def test_it_keeps_half_of_its_grant_and_trains_on_and_saves(fails_over):
    world, job = hung_up(10 * FORSAKEN_AFTER_S)
    if fails_over:
        world.elect()
    assert (status(world).state, stranded(world)) == ("out-of-reach", {"job": CAP / 2})
    heal(world, job)
    assert (job.stopped, job.heard_of(Regroup), status(world).state) == (None, [], "running")
    assert job.checkpoint() == world.log()[-1].checkpoint
    world.change(job, FAST)
    assert job.configuration.setting == FAST and not stranded(world)


def test_the_other_half_is_given_away_only_once_it_must_have_halved():
    world, job = hung_up(0)
    following = world.submit("next")
    run(world, 5)
    assert not following.configuration and status(world).state == "restarting"
    run(world, 3)
    assert sending(following) == sending(job, is_cut_off=True) == CAP / 2
    assert status(world).state == "out-of-reach" and status(world).has_hung_up


@pytest.mark.parametrize("is_released", [False, True])
def test_a_job_that_finished_meanwhile_keeps_its_last_step(is_released):
    world, job = hung_up(10 * FORSAKEN_AFTER_S)
    last = job.upload()
    job.finish()
    if is_released:
        world.reports.clear()
        world.command(Release("job"))
        wait(world, 1)
        assert world.kinds()[-1] == "finish"
    heal(world, job)
    assert (job.stopped, status(world).state) == ("finished", "finished")
    entries = world.log()
    world.deliver_report("job", job.last_report)
    wait(world, 1)
    assert world.log() == entries and entries[-1].checkpoint == last


def test_a_link_that_closes_under_a_generation_says_goodbye_first():
    job, context = (world := World(fleet_of(cap=CAP))).start(), mock.Mock()
    context.placement.ticket = Ticket(job="job", key=b"")

    async def close():
        await ControllerLink(context, job.lead, job.do).close()

    asyncio.run(close())
    world.settle()
    world.kill(job)
    run(world, 12)
    assert (status(world).state, stranded(world)) == ("failed", {})


@pytest.mark.parametrize("after_s", [0, 60])
@pytest.mark.parametrize("is_on_its_machine", [True, False])
def test_a_killed_jobs_relaunch_soon_starts(is_on_its_machine, after_s):
    world, _ = hung_up(after_s)
    again = world.submit()
    world.settle()
    found = again.lead.vacated if is_on_its_machine else again.lead.unanswered
    again.do(found(world.now, 1))
    for door in DOORS:
        again.do(again.lead.found(world.now, Knock(1, door), None))
    world.settle()
    if not (is_on_its_machine or after_s):
        assert not again.configuration
        run(world, 6)
    assert again.configuration
    run(world, 3)
    assert sending(again) == (CAP if is_on_its_machine else CAP / 2)


def test_so_does_a_group_with_one_of_its_workers_and_it_strands_nothing():
    world, _ = hung_up(6)
    world.runners.append(heirs := Runner(world, spec_of("job")))
    asking = world.now, heirs.spec, "lost-worker", next(world.tokens), 0, ((1, 1), None)
    heirs.do(heirs.lead.request_generation(*asking, doors=DOORS[1:]))
    run(world, 4)
    assert sending(heirs) == CAP


def test_a_day_before_a_killed_jobs_relaunch_is_no_part_of_its_time():
    (world := World()).kill(world.start())
    wait(world, 86_400)
    world.start()
    assert status(world).totals.seconds < FORSAKEN_AFTER_S


def test_an_operators_word_frees_all_and_ends_it():
    world, _ = hung_up(6)
    world.command(Release("job"))
    world.settle()
    assert (status(world).state, stranded(world)) == ("failed", {})
    wait(world, FORSAKEN_AFTER_S + 1)
    assert world.kinds()[-1] == "finish"


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_launch_that_was_wrongly_said_to_be_dead_regroups_with_its_steps(is_cancelled):
    world, job = hung_up(FORSAKEN_AFTER_S + 1)
    world.command(Release("job"))
    wait(world, 1)
    if is_cancelled:
        world.command(Cancel("job"))
        world.settle()
    heal(world, job)
    assert job.stopped == "cancelled" if is_cancelled else job.heard_of(Regroup) and not job.stopped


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


def tries(world, runner, found, monkeypatch):
    """Its real link hears the leader's next question, and every door that it tries is `found`."""
    uplink = mock.Mock(run=mock.AsyncMock())
    uplink.send = lambda said: world.controller.vacancies.hear(runner.name, said.token)
    monkeypatch.setattr(controller_link.Uplink, "of_job", mock.Mock(return_value=uplink))
    monkeypatch.setattr(controller_link, "knock", mock.AsyncMock(return_value=found))

    async def hear():
        ControllerLink(mock.Mock(), runner.lead, runner.do)
        on_update = controller_link.Uplink.of_job.call_args.args[2]
        for send in world.updates:
            if send.job == runner.name:
                on_update(send.update)
        await asyncio.sleep(0)

    run(world, 3)
    world.now += TRIED_EVERY_S
    world.tick()
    asyncio.run(hear())
    run(world, 3)


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize(
    ("door", "found", "is_freed"),
    [
        (Address("192.0.2.1", 3), "vacant", True),
        (Address("192.0.2.1", 3), "silent", False),
        (DOORS[0], "silent", True),
        (Address("192.0.2.2", 3), "vacant", False),  # That may be a firewall's answer.
    ],
)
def test_any_job_on_its_machine_can_show_that_it_has_stopped(
    door, found, is_freed, fails_over, monkeypatch
):
    world, _ = hung_up(6)
    other = world.start("other", doors=(door,))
    if fails_over:
        world.elect()
    tries(world, other, found, monkeypatch)
    world.change(other, FAST)
    assert (stranded(world), sending(other)) == (({}, CAP) if is_freed else ({"job": 50}, 50))
    assert status(world).state == "out-of-reach"


def test_no_job_that_was_not_asked_can_say_so():
    world, _ = hung_up(6)
    world.start("other", doors=(Address("192.0.2.2", 3),))
    run(world, 2 * TRIED_EVERY_S)
    world.controller.vacancies.hear("other", world.controller.jobs["job"].saved.token)
    run(world, 3)
    assert stranded(world)


@pytest.mark.parametrize("is_the_silent_one", [False, True])
def test_a_launch_does_not_take_its_own_door_for_proof(is_the_silent_one, monkeypatch):
    world, first = hung_up(6)
    again = world.submit(doors=(Address("192.0.2.1", 3),))
    world.settle()
    for door in DOORS:
        again.do(again.lead.found(world.now, Knock(1, door), None))
    run(world, 3)
    tries(world, first if is_the_silent_one else again, "vacant", monkeypatch)
    assert bool(stranded(world)) == is_the_silent_one


def killed_and_moved(world, job, name):
    world.kill(job)
    run(world, 8)
    following = world.submit(name)
    world.settle()
    following.do(following.lead.unanswered(world.now, 1))
    run(world, 40)
    return following


@pytest.mark.parametrize("names", [["job"] * 8, "abcdefgh"])
def test_launches_keep_half_when_cut_off_and_killed_ones_could_not_pass_the_cap(names):
    launches = [(world := World(fleet_of(cap=CAP))).start()]
    for name in names:
        launches.append(killed_and_moved(world, launches[-1], name))
        cut_off = sum(sending(each, is_cut_off=True) for each in launches[:-1])
        assert cut_off + sending(launches[-1]) <= CAP * (1 + 1e-9)
        assert sending(launches[-1], is_cut_off=True) == sending(launches[-1]) / 2 > 0


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/goodbyes.md")
def test_three_kills_with_moves_leave_a_launch_most_of_the_cap():
    launch = (world := World(fleet_of(cap=CAP))).start()
    for _ in range(3):
        launch = killed_and_moved(world, launch, "job")
    assert sending(launch) >= CAP / 8
    if sending(launch) < CAP / 2:
        pytest.fail("the stranded halves compound")
