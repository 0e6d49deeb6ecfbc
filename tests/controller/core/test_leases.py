"""How jobs end, and what they hold of a capped link when they exit, fall silent or run twice."""

import msgspec
import pytest

from cotune.controller.core.lease import EXIT_GRACE_S, LEASE_S
from cotune.controller.core.status import fleet_status
from cotune.controller.core.work import Cancel, Release
from cotune.core.configuration import Grant
from cotune.core.tickets import ELSEWHERE, Address
from cotune.history.check import check
from cotune.worker.core.lead_work import Knock
from tests.controller.core.world import CAPACITY, FAST, SAFE, World, fleet_of

CAP = 100


@pytest.fixture
def world():
    return World(fleet_of(cap=CAP))


def run(world, seconds, stepping=True):
    for _ in range(int(seconds)):
        now = world.now = world.now + 1
        world.tick()
        for job in world.runners:
            job.do(job.lead.tick(world.now))
            if job.configuration and stepping:
                job.step()
                world.now = now  # Jobs step side by side.
        world.settle()


def status(world, name="job"):
    return next(job for job in fleet_status(world.controller, world.now).jobs if job.name == name)


def cut_off(world, job):
    """It trains on, but no message passes."""
    world.runners.remove(job)


@pytest.mark.parametrize("outcome", ["reached", "finished", "missed", "failed"])
def test_an_outcome_outlasts_a_failover_frees_the_share_and_allows_another_launch(world, outcome):
    job = world.start()
    job.finish(outcome, "why" * 1000)
    world.settle()
    world.kill(job)
    world.elect()
    assert status(world).state == outcome
    assert status(world).failure.startswith("why")
    assert world.start("next").configuration.grant.ceiling == CAP
    world.submit()
    run(world, 5)
    assert status(world).state == "running"


def test_an_end_saved_without_an_outcome_reads_as_finished(world):
    world.start().finish("missed")
    world.settle()
    key = "state/job/job/record"
    record = msgspec.msgpack.decode(world.ledger[key][1:])
    del record["entry"]["ending"]
    world.ledger[key] = b"\x01" + msgspec.msgpack.encode(record)
    world.elect()
    assert status(world).state == "finished"


@pytest.mark.parametrize(("unsaved", "state"), [(0, "stopped"), (2, "failed")])
def test_a_job_whose_lead_has_exited_has_failed_only_if_a_step_is_lost(world, unsaved, state):
    job = world.start()
    job.step(3)
    job.lead.hurry()
    job.upload()
    world.settle()
    run(world, unsaved)
    world.exit(job)
    for seconds in EXIT_GRACE_S + 1, 600:
        run(world, seconds)
        assert status(world).state == state


def test_a_job_that_has_said_goodbye_holds_no_share_even_after_a_failover_and_ends(world):
    world.exit(world.start())
    following = world.submit("next")
    run(world, EXIT_GRACE_S + 1)
    assert following.configuration.grant.ceiling == CAP
    world.elect()
    run(world, 3)
    assert (following.configuration.grant.ceiling, status(world).state) == (CAP, "failed")
    run(world, 600)
    assert world.log()[-1].ending.outcome == "failed"
    world.command(Cancel("job"))
    assert status(world).state == "cancelled"


def test_a_lead_whose_connection_was_only_reset_loses_nothing(world):
    job = world.start()
    world.controller.hung_up(world.now, "job", job.last_report)
    job.do(job.lead.connected(world.now))
    run(world, 2 * LEASE_S, stepping=False)
    assert (status(world).state, world.kinds()) == ("running", ["generation"])


def test_a_silent_job_keeps_its_share_for_a_lease_and_is_made_room_for_when_it_returns(world):
    job = world.start()
    cut_off(world, job)
    following = world.submit("next")
    run(world, 20)
    assert status(world).state == "out-of-reach"
    run(world, LEASE_S - 22)
    assert not following.configuration
    run(world, 4)
    assert following.configuration
    world.runners.append(job)
    run(world, 6)
    assert [each.configuration.grant.ceiling for each in (job, following)] == [50, 50]
    assert job.configuration.generation == 1


def test_a_second_launch_waits_one_lease_for_a_silent_first_however_often_leaders_change(world):
    cut_off(world, world.start())
    second, term_s = world.submit(), 10
    for _ in range(int(LEASE_S / term_s)):
        assert not second.configuration
        run(world, term_s)
        world.elect()
    for _ in range(int(LEASE_S / term_s / 2)):
        run(world, term_s)
        world.elect()
    assert second.configuration.generation == 2


def test_silence_that_a_second_launch_waited_through_is_forgotten_once_the_first_returns(world):
    first = world.start()
    cut_off(world, first)
    second = world.submit()
    run(world, LEASE_S - 10)
    world.kill(second)
    world.runners.append(first)
    run(world, 10)
    cut_off(world, first)
    world.elect()
    following = world.submit("next")
    run(world, LEASE_S - 10)
    assert not following.configuration


def test_a_job_that_has_lost_a_rank_does_not_renew_its_lease(world):
    job = world.start()
    job.lead.tick = lambda now, tick=job.lead.tick: tick(now, whole=False)
    following = world.submit("next")
    run(world, LEASE_S + 3, stepping=False)
    assert following.configuration


def test_a_job_that_died_before_its_first_round_runs_again_beside_the_one_that_took_its_room(world):
    job = world.submit()
    world.settle()
    world.exit(job)
    following = world.submit("next")
    run(world, 5)
    again = world.submit()
    run(world, 8)
    assert [each.configuration.grant.ceiling for each in (again, following)] == [50, 50]
    assert not check(world.history).violations


def test_a_second_copy_starts_only_once_the_first_has_stopped(world):
    first = world.start()
    cut_off(world, first)
    second = world.submit()
    run(world, LEASE_S - 10)
    assert not second.configuration and status(world).state == "waiting-for-copy"
    world.runners.append(first)
    run(world, 2)
    assert first.stopped == "fenced" and second.configuration


@pytest.mark.parametrize(("cap", "survivor"), [(CAP, 1), (None, 0)])
def test_a_restart_does_not_wait_if_a_worker_survives_or_no_two_could_pass_the_grant(cap, survivor):
    world = World(fleet_of(cap=cap))
    cut_off(world, world.start())
    again = world.submit(after=survivor)
    world.settle()
    assert again.configuration.generation == 2


@pytest.mark.parametrize("port", [1, 3])
def test_a_relaunch_waits_only_until_it_finds_a_door_of_the_first_vacant(world, port):
    doors = Address("192.0.2.1", 1), Address("192.0.2.2", 2)
    cut_off(world, world.start(doors=doors))
    world.elect()
    again = world.submit(doors=(Address("192.0.2.1", port),))
    run(world, 2)
    if port == 3:  # Otherwise it listens at one itself.
        run(world, 30)
        assert not again.configuration
        assert set(again.heard_of(Knock)) == {Knock(1, door) for door in doors}
        again.do(again.lead.vacated(world.now, 1))
    else:  # The other may still have the first's steps behind it.
        assert not again.configuration
        for door in doors:
            again.do(again.lead.found(world.now, Knock(1, door), None))
    world.settle()
    assert again.configuration.generation == 2


def sending(job, is_cut_off=False):
    return job.configuration.grant.usable(job.lead.share(is_cut_off))


def stranded(world, pod=0):
    return fleet_status(world.controller, world.now).links[pod].stranded


def relaunch_beside(world, first, **changes):
    cut_off(world, first)
    again = world.submit(**changes)
    for second in range(18):
        assert second > 12 or not again.configuration
        again.lead.unanswered(world.now, first.configuration.generation)
        run(world, 1)
    return again


def test_a_relaunch_leaves_half_of_the_grant_to_a_silent_launch_until_that_is_released(world):
    first = world.start(doors=(Address("192.0.2.1", 1),))
    again = relaunch_beside(world, first)
    assert sending(first, is_cut_off=True) == sending(again) == CAP / 2
    following = world.submit("next")
    for _ in range(3 * int(LEASE_S) // 10):
        run(world, 10)
        world.elect()
        assert sending(again) == sending(following) == CAP / 4
    assert stranded(world) == {"job": CAP / 2}
    world.command(Release("job"))
    world.wish(following, SAFE)
    run(world, 6)
    assert sending(again) + sending(following) == CAP
    assert (again.lead.share(is_cut_off=False), stranded(world)) == (1, {})
    assert not check(world.history).violations


def test_a_jobs_launches_together_keep_to_a_ceiling_that_is_cut(world):
    first = world.start(doors=(Address("192.0.2.1", 1),))
    again = relaunch_beside(world, first)
    world.submit("next")
    run(world, 10)
    assert sending(first, is_cut_off=True) + sending(again) <= again.configuration.grant.ceiling


def test_so_they_do_if_the_cut_was_saved_before_the_first_was_known_to_be_silent(world):
    first = world.start(doors=(Address("192.0.2.1", 1),))
    following = world.submit("next")
    run(world, 2, stepping=False)
    first.do(first.lead.connected(world.now))
    world.settle()
    assert world.newest().grant.ceiling == CAP / 2
    again = relaunch_beside(world, first)
    run(world, 5)
    for grant in (it.configuration.grant for it in world.log() if it.configuration.generation == 2):
        assert grant.stranded == sending(first, is_cut_off=True) < grant.ceiling
    assert sending(again) == sending(following) == CAP / 4
    assert not check(world.history).violations


def test_a_relaunch_has_its_whole_ceiling_once_the_silent_launch_is_released(world):
    again = relaunch_beside(world, world.start())
    world.command(Release("job"))
    run(world, 6)
    assert sending(again) == CAP


def test_a_replaced_launch_holds_its_half_past_the_jobs_end_until_it_exits(world):
    first = world.start()
    relaunch_beside(world, first).finish()
    following = world.submit("next")
    run(world, 2 * LEASE_S)
    assert sending(following) == CAP / 2
    world.controller.hung_up(world.now, "job", first.last_report)
    run(world, 30)
    assert stranded(world)
    world.runners.append(first)
    first.do(first.lead.connected(world.now))
    world.settle()
    assert first.stopped
    world.exit(first)
    assert not stranded(world)


def test_a_silent_launch_stays_booked_on_its_own_links_when_the_relaunch_is_on_others():
    world = World(msgspec.structs.replace(fleet_of(cap=CAP), store_pod=ELSEWHERE))
    again = relaunch_beside(world, world.start(pod_sizes={0: 2}), pod_sizes={1: 2})
    assert again.configuration
    assert (stranded(world, 0), stranded(world, 1)) == ({"job": CAP / 2}, {})


def test_a_launch_that_has_the_whole_of_a_capped_link_leaves_half_like_any_other():
    world = World(fleet_of(cap=CAPACITY))
    first = world.start()
    again = relaunch_beside(world, first)
    assert sending(first, is_cut_off=True) + sending(again) == CAPACITY


def test_silence_frees_only_the_half_that_a_launch_does_not_use_even_when_it_returns(world):
    job = world.start()
    cut_off(world, job)
    following = world.submit("next")
    run(world, 3 * LEASE_S)
    world.elect()
    assert sending(job, is_cut_off=True) == sending(following) == stranded(world)["job"] == CAP / 2
    world.runners.append(job)
    job.do(job.lead.connected(world.now))
    world.settle()
    for _ in range(8):
        assert sending(job) + sending(following) <= CAP
        run(world, 1)
    assert sending(job) == sending(following) == CAP / 2 and not stranded(world)


@pytest.mark.parametrize("command", [Release, Cancel])
def test_an_operator_frees_what_a_dead_launch_holds(world, command):
    cut_off(world, world.start())
    run(world, LEASE_S + 2)
    world.command(command("job"))
    world.settle()
    world.elect()
    assert world.start("next").configuration.grant.ceiling == CAP
    again = world.submit()
    run(world, 6)
    assert sending(again) == CAP / 2 if command is Release else again.stopped == "cancelled"


def test_a_release_takes_nothing_from_a_launch_that_is_heard(world):
    world.start()
    world.command(Release("job"))
    following = world.submit("next")
    run(world, 3, stepping=False)
    assert not following.configuration


def test_a_vacant_door_frees_what_a_launch_had_stranded(world):
    cut_off(world, world.start(doors=(Address("192.0.2.1", 1),)))
    run(world, LEASE_S + 2)
    again = world.submit()
    run(world, 1)
    again.do(again.lead.vacated(world.now, 1))
    run(world, 3)
    assert sending(again) == CAP


def test_a_job_that_no_relaunch_would_wait_for_keeps_its_whole_rate_when_cut_off():
    assert World(fleet_of(cap=None)).start().lead.share(is_cut_off=True) == 1


def test_a_vacant_door_of_an_earlier_generation_frees_nothing(world):
    first = world.start()
    first.request("lost-worker", after=1)
    run(world, 2)
    cut_off(world, first)
    again = world.submit()
    again.do(again.lead.vacated(world.now, 1))
    run(world, 30)
    assert not again.configuration


def test_an_observed_job_gets_its_share_back_when_others_leave(world):
    other = world.start("other")
    job = world.submit(mode="observe")
    world.wish(job, FAST, Grant(10, 1))
    run(world, 8)
    assert job.configuration.grant.ceiling == 50
    other.finish()
    run(world, 4)
    assert (job.configuration.setting, job.configuration.grant.ceiling) == (SAFE, CAP)


def test_a_relaunch_does_not_pass_over_a_cut_off_launch_that_it_can_reach(world):
    door = Address("192.0.2.1", 1)
    cut_off(world, world.start(doors=(door,)))
    again = world.submit()
    for _ in range(30):
        run(world, 1)
        again.do(again.lead.found(world.now, Knock(1, door), (1, 50)))
    assert not again.configuration


def test_a_save_that_keeps_a_version_at_a_lower_ceiling_books_only_that(world):
    world.kill(first := world.start())
    world.submit("next")
    run(world, EXIT_GRACE_S + 3)
    world.runners.append(saver := type(first)(world, first.spec))
    token = next(world.tokens)
    asking = world.now, saver.spec, "pre-empted", token, 1, ((1, 1), None)
    saver.do(saver.lead.request_generation(*asking, only_saves=True))
    while not saver.configuration:
        assert world.now < 60
        run(world, 1)
    links, jobs = world.controller.links, world.controller.jobs.values()
    assert saver.configuration.grant.ceiling < CAP
    assert sum(links.booked(job, 0) for job in jobs) <= CAP
