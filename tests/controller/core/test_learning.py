"""What one leader has learned, the next knows."""

import pytest

from cotune.controller.core.controller import SAVE_EVERY_S, Controller
from cotune.controller.core.saved_trace import TRACE_PARTS
from cotune.controller.core.trace import MAX_SPANS, RECENT_STEPS
from cotune.worker.core.lead import Lead
from tests.controller.core.world import BAD, FAST, World, fleet_of

NAN = float("nan")


def diverge_in_a_trial(world):
    job = world.start()
    world.change(job, BAD, risky=True)
    job.step(loss=NAN)
    return job


def failover_after_the_verdict(world):
    job = diverge_in_a_trial(world)
    job.request("diverged")
    world.settle()
    world.kill(job)
    world.elect()
    return world.start()


def verdict_during_an_outage(world):
    job = diverge_in_a_trial(world)
    job.request("diverged")
    world.elect()
    return job


def failover_between_hearing_and_saving(world):
    job = diverge_in_a_trial(world)
    job.request("diverged")
    world.deliver_reports()
    assert world.writes
    world.elect()
    return job


def lead_lost_and_then_the_leader(world):
    job = diverge_in_a_trial(world)
    world.settle()
    world.kill(job)
    world.elect()
    return world.start()


STORIES = [
    failover_after_the_verdict,
    verdict_during_an_outage,
    failover_between_hearing_and_saving,
    lead_lost_and_then_the_leader,
]


def repeats_the_bad_trial(story, **build):
    world = World(**build)
    job = story(world)
    world.settle()
    job.step()
    world.settle()
    world.change(job, BAD, risky=True)
    last = world.log()[-1].configuration.generation
    return any(
        e.configuration.setting == BAD for e in world.log() if e.configuration.generation == last
    )


@pytest.mark.parametrize("story", STORIES)
def test_a_bad_trial_is_not_repeated(story):
    assert not repeats_the_bad_trial(story)


class ForgetfulController(Controller):
    def __init__(self, fleet, policy, stored, now):
        kept = {key: value for key, value in stored.items() if not key.endswith("/memory")}
        super().__init__(fleet, policy, kept, now)


class ForgetfulLead(Lead):
    def connected(self, now):
        self._backlog.forget((2**62, 0))
        return super().connected(now)


def test_a_controller_that_loads_no_memory_is_caught():
    assert repeats_the_bad_trial(failover_after_the_verdict, controller_class=ForgetfulController)


def test_a_lead_that_keeps_no_measurements_is_caught():
    assert repeats_the_bad_trial(verdict_during_an_outage, lead_class=ForgetfulLead)


def test_a_trial_in_flight_is_not_resumed_after_losing_lead_and_leader():
    world = World()
    job = world.start()
    world.change(job, BAD, risky=True)
    world.kill(job)
    world.elect()
    assert not world.start().configuration.risky
    assert world.policy.causes == ["lost-worker"]


def test_the_policy_sees_each_step_once_in_order_across_failovers_and_lost_reports():
    world = World()
    job = world.start()
    world.change(job, FAST)
    job.step(5)
    world.elect()
    job.step(2)
    world.settle()
    job.step()
    world.reports.clear()
    job.step()
    world.settle()
    assert world.policy.seen["job"] == [(1, step) for step in range(1, job.step_number)]


def test_nothing_is_decided_until_a_long_backlog_has_arrived():
    world = World()
    job = world.start()
    world.change(job, FAST)
    job.step(1200)
    world.elect()
    world.wish(job, BAD)
    while world.reports:
        world.tick()
        assert world.controller.jobs["job"].decision is None
        world.deliver_report(*world.reports.pop(0))
    world.tick()
    world.settle()
    assert world.newest().setting == BAD
    assert world.policy.seen["job"][-1] == (1, 1203)


def test_a_lead_forgets_measurements_only_once_they_are_saved():
    world = World()
    job = world.start()
    job.step(int(SAVE_EVERY_S))
    world.deliver_reports()
    world.tick()
    world.deliver_updates()
    assert job.lead.unsaved_measurements == job.step_number - 1
    world.settle()
    assert job.lead.unsaved_measurements == 0


def test_a_job_that_was_long_away_returns_with_what_was_learned():
    world = World()
    job = failover_after_the_verdict(world)
    world.controller.disconnected("job")
    world.now += 3600
    world.tick()
    assert "job" not in world.policy.banned
    job.step()
    world.settle()
    assert world.policy.banned["job"] == {BAD}


def test_one_policy_is_not_given_the_memory_of_another():
    world = World()
    failover_after_the_verdict(world)
    world.fleet = fleet_of(policy="another")
    world.elect()
    assert world.policy.banned["job"] == set()


@pytest.mark.parametrize("step_s", [0.1, 1.0, 7.0])
def test_a_new_leader_loads_the_very_trace_that_was_saved(step_s):
    world = World()
    job = world.start()
    for save in range(2 * TRACE_PARTS + 3):
        job.step(round(SAVE_EVERY_S / step_s) + 1, step_s, loss=float(save))
        world.settle()
        world.tick()
        world.settle()
        spans = world.controller.jobs["job"].trace.spans()
        world.elect()
        assert world.controller.jobs["job"].trace.spans() == spans


def test_the_trace_covers_a_long_run_in_bounded_room():
    world = World()
    job = world.start()
    job.step(2000, loss=1.0)
    job.step(loss=NAN)
    job.step(998, loss=1.0)
    world.settle()
    spans = world.controller.jobs["job"].trace.spans()
    assert len(spans) <= MAX_SPANS + RECENT_STEPS
    assert [span.first for span in spans] == [1] + [span.last + 1 for span in spans[:-1]]
    assert (spans[-1].first, spans[-1].last) == (3000, 3000)
    (diverged,) = [span for span in spans if span.diverged]
    assert diverged.first <= 2002 <= diverged.last < diverged.first + 64
