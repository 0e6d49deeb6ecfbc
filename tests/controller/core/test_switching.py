"""How a version is saved, taken, missed and deferred."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from cotune.controller.core.work import Adopt, Pin, StepDown
from cotune.core.configuration import Grant
from cotune.core.errors import InputError
from cotune.core.messages import Update
from cotune.core.transactions import Outcome
from cotune.history.events import EntrySaved
from cotune.tuning.policy import Decision
from cotune.worker.core.lead_work import Alarm, Begin, Cut
from tests.controller.core.world import BAD, FAST, FASTER, OPEN, SAFE, WHY, Wishful, World

NAN = float("nan")


@pytest.fixture
def world():
    return World()


def late_change(world, job, setting=FAST, **more):
    """Save a change, and hold the news back until its step has been announced."""
    world.wish(job, setting, **more)
    world.tick()
    world.save()
    job.step(2)
    world.deliver_reports()
    world.deliver_updates()


def test_a_lead_hears_of_a_version_only_once_it_is_saved(world):
    job = world.start()
    world.wish(job, FAST)
    world.tick()
    job.step(3)
    world.deliver_reports()
    world.deliver_updates()
    job.step()
    assert {setting for _, _, setting in job.ran} == {SAFE}


@pytest.mark.parametrize("step_s", [0.5, 60.0])
def test_a_change_lands_at_the_first_step_not_yet_announced(world, step_s):
    job = world.start()
    job.step(seconds=step_s)
    world.settle()
    world.now += step_s / 2
    running = job.step_number
    world.change(job, FAST)
    assert job.ran[-2:] == [(running, 1, SAFE), (running + 1, 2, FAST)]


def test_a_change_allows_for_quick_steps_that_are_not_reported_yet(world):
    job = world.start()
    for _ in range(20):
        job.step(seconds=0.02)
        world.settle()
    running = job.step_number
    world.wish(job, FAST)
    world.tick()
    world.settle()
    assert world.kinds() == ["generation", "change"]
    assert running < world.newest().effective_step <= running + 3


def test_a_late_change_is_deferred_with_the_same_version(world):
    job = world.start()
    late_change(world, job)
    world.settle()
    change, deferral = (entry.configuration for entry in world.log()[1:])
    assert deferral == replace(change, effective_step=job.step_number + 1)
    job.step(2)
    assert job.ran[-1] == (deferral.effective_step, 2, FAST)


def test_the_margin_doubles_until_a_change_lands_on_a_slow_network(world):
    job = world.start()
    world.wish(job, FAST)
    world.tick()
    for _ in range(12):
        while world.writes:
            world.save()
        job.step(25, seconds=0.02)
        world.deliver_updates()
        world.deliver_reports()
    assert job.ran[-1][2] == FAST
    assert 3 <= world.kinds().count("deferral") <= 7


def test_a_miss_counts_only_while_its_entry_is_the_last(world):
    job = world.start()
    late_change(world, job)
    (miss,) = world.reports
    world.settle()
    world.deliver_report(*miss)
    world.settle()
    assert world.kinds() == ["generation", "change", "deferral"]


def test_a_missed_version_is_still_deferred_after_a_checkpoint_entry(world):
    job = world.start()
    job.upload()
    late_change(world, job)
    world.reports.clear()
    job.step()
    world.settle()
    assert world.kinds() == ["generation", "change", "checkpoint", "deferral"]


def test_a_taken_version_is_not_deferred_when_a_later_entry_repeats_it(world):
    job = world.start()
    world.change(job, FAST)
    job.checkpoint()
    assert world.kinds() == ["generation", "change", "checkpoint"]


def test_a_version_is_pending_until_a_round_has_committed_under_it(world):
    job = world.start()
    world.wish(job, FAST)
    world.tick()
    world.settle()
    job.step()
    assert job.configuration.version == 2
    world.settle()
    world.wish(job, FASTER)
    world.tick()
    assert not world.writes
    job.step()
    world.settle()
    world.tick()
    assert world.writes


def test_a_cut_is_obeyed_on_arrival_even_if_missed_and_a_raise_waits(world):
    job = world.start()
    late_change(world, job, SAFE, grant=Grant(10, 1))
    assert job.heard_of(Cut) == [Cut(2, Grant(10, 1))]
    world.settle()
    job.step(2)
    world.settle()
    world.change(job, SAFE, Grant(500, 1))
    assert job.configuration.grant.ceiling == 500
    assert len(job.heard_of(Cut)) == 1


def test_a_new_generation_defers_a_pending_version_to_its_first_step(world):
    job = world.start()
    saved = job.checkpoint()
    world.wish(job, FAST)
    world.tick()
    world.save()
    world.kill(job)
    world.wish(job, FASTER)
    job = world.start()
    assert job.heard_of(Begin)[0].checkpoint == saved
    assert job.ran == [(saved.step + 1, 2, FAST)]


def test_a_generation_after_a_divergence_leaves_the_bad_setting(world):
    job = world.start()
    world.change(job, BAD)
    job.step(loss=NAN)
    job.request("diverged")
    world.settle()
    assert (job.configuration.version, job.configuration.setting) == (3, SAFE)


def test_no_version_of_a_diverging_setting_is_left_pending(world):
    job = world.start()
    world.change(job, BAD)
    job.step(loss=NAN)
    world.settle()
    world.policy.banned["job"].clear()
    world.wish(job, BAD, Grant(10, 1))
    world.tick()
    assert not world.writes


def test_a_diverged_job_does_not_train_at_the_bad_setting_of_a_pending_version(world):
    job = world.start()
    world.change(job, BAD)
    late_change(world, job, BAD, grant=Grant(10, 1))
    job.step(seconds=0.02, loss=NAN)
    world.settle()
    job.request("diverged")
    world.settle()
    assert job.configuration.setting == SAFE


def test_a_late_request_ends_no_generation(world):
    job = world.submit()
    (request,) = world.reports
    world.settle()
    job.request("lost-worker")
    world.settle()
    world.deliver_report(*request)
    world.settle()
    assert world.kinds() == ["generation", "generation"]


def test_a_silent_lead_ends_no_generation(world):
    job = world.start()
    world.controller.disconnected("job")
    world.now += 3600
    world.tick()
    world.settle()
    job.step()
    world.settle()
    world.change(job, FAST)
    assert world.kinds() == ["generation", "change"]


def test_an_old_lead_is_fenced_and_its_checkpoint_is_not_acknowledged(world):
    old = world.start()
    old.upload()
    old.step(3)
    held, world.reports = world.reports, []
    new = world.start()
    world.reports = held
    world.settle()
    assert (old.stopped, new.stopped) == ("fenced", None)
    assert "checkpoint" not in world.kinds()


def test_a_write_fails_on_any_ledger_but_the_one_it_was_planned_from(world):
    job = world.start()
    world.wish(job, FAST)
    world.tick()
    (stale,) = world.writes
    world.elect()
    world.settle()
    world.change(job, FASTER)
    assert world.apply(stale) is Outcome.CONFLICT


@pytest.mark.parametrize("applied", [True, False])
def test_a_write_that_timed_out_is_believed_only_from_the_ledger(world, applied):
    job = world.start()
    world.wish(job, FAST)
    world.tick()
    write = world.writes.pop()
    if applied:
        world.apply(write)
    (work,) = world.controller.written(world.now, write.id, Outcome.UNKNOWN)
    assert isinstance(work, StepDown)
    world.wishes.clear()
    world.elect()
    world.settle()
    job.step(2)
    assert job.ran[-1][2] == (FAST if applied else SAFE)


def lose_entries(world):
    job = world.start()
    backup = dict(world.ledger)
    world.change(job, FAST)
    saved = job.checkpoint()
    world.ledger = backup
    world.elect()
    world.settle()
    return job, saved


def test_a_lead_refuses_a_controller_that_has_lost_entries(world):
    job, _ = lose_entries(world)
    assert job.heard_of(Alarm)
    world.change(job, FASTER)
    with pytest.raises(InputError, match="lost entries"):
        world.command(Pin("job", SAFE))
    job.request("lost-worker")
    world.settle()
    assert job.configuration is None
    assert world.kinds() == ["generation", "change", "checkpoint"]


def test_a_new_lead_outwaits_a_leader_that_lacks_its_workers_generation(world):
    old = world.start()
    deposed = world.controller_class(world.fleet, world.make_policy(), world.ledger, world.now)
    old.request("lost-worker")
    world.settle()
    world.kill(old)
    job = world.submit()
    world.reports.clear()
    (request,) = job.lead.request_generation(world.now, job.spec, "lost-worker", 99, after=2)
    world.do(deposed.report(world.now, "job", request))
    world.settle()
    assert job.heard_of(Alarm) and not job.stopped
    job.do(job.lead.connected(world.now))
    world.settle()
    assert job.configuration.generation == 3


def test_an_operator_can_adopt_what_the_lead_has_seen(world):
    job, saved = lose_entries(world)
    world.command(Adopt("job"))
    world.settle()
    job.step()
    world.settle()
    world.change(job, FASTER)
    assert job.ran[-1][1:] == (3, FASTER)
    world.kill(job)
    assert world.start().heard_of(Begin)[0].checkpoint == saved


def test_a_slow_update_is_no_alarm_but_a_rewritten_entry_is(world):
    job = world.start()
    world.change(job, FAST)
    first, second = world.log()
    job.do(job.lead.receive(world.now, Update(first)))
    assert not job.heard_of(Alarm)
    for forged in (replace(first, number=second.number), replace(first, number=9)):
        job.do(job.lead.receive(world.now, Update(forged)))
    assert len(job.heard_of(Alarm)) == 2


class Hasty(Wishful):
    """Moves one job in each pass, which is a tenth of ten."""

    def plan(self, now, jobs):
        idle = [name for name, it in jobs.items() if it.changeable and it.current.setting == SAFE]
        return [Decision(name, FAST, OPEN, WHY) for name in idle[:1]]


@pytest.mark.parametrize(("write_s", "next_pass_s"), [(0.0, 0.5), (0.9, 1.0), (1.2, 1.0)])
def test_moves_are_saved_an_interval_apart_though_a_pass_is_early_or_a_write_slow(
    write_s, next_pass_s
):
    world = World(make_policy=lambda: Hasty({}))
    for number in range(10):
        world.start(f"job-{number}")
    began = world.now
    passes = [(0.0, world.tick), *((next_pass_s + n, world.tick) for n in range(3))]
    saves = [(at, world.settle) for at in (write_s, *(at for at, _ in passes if at > write_s))]
    for at, happen in sorted(passes + saves, key=lambda each: each[0]):
        world.now = began + at
        happen()
    saved = [each for each in world.history if isinstance(each, EntrySaved)]
    times = [each.at for each in saved if each.entry.kind == "change"]
    assert len(times) > 1 and min(later - at for at, later in pairwise(times)) >= 0.95
