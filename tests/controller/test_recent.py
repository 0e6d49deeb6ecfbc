"""What a leader keeps of its links for the live report."""

import pytest
from msgspec.structs import replace

from cotune.controller import live
from cotune.controller.core.trace import Span
from cotune.controller.core.work import Seed
from cotune.core.entries import Manifest
from cotune.core.measurements import LinkSample
from cotune.history.report.content import Figure, LinkPoint
from cotune.history.report.page import render
from tests.controller.core.world import FASTER, SAFE, World


def test_only_a_links_newest_samples_are_kept(monkeypatch):
    monkeypatch.setattr(live, "_KEPT_SAMPLES", 3)
    controller, recent = World().controller, live.Recent(0.0)
    for now in range(1, 6):
        recent.sampled(now, LinkSample(0, 0.5, 100.0 * now, 50.0), 1000.0)
        sampled, silent = recent.content(controller, now, "", lambda _: ()).links
    assert sampled.points == [LinkPoint(at, 0.5, (2 * at - 1) / 10, 0.1) for at in (3, 4, 5)]
    assert not silent.points


def content(world, wanted=""):
    return live.Recent(0.0).content(world.controller, world.now, wanted, world.log)


def test_a_restart_is_not_listed_under_the_last_decisions_reason():
    world = World()
    (job := world.start()).step(3)
    world.change(job, FASTER)
    job.step(3)
    world.settle()
    job.request("lost-worker", after=job.configuration.generation)
    world.settle()
    assert world.kinds().count("generation") == 2
    reasons = {
        it.configuration.generation: it.configuration.reason for it in content(world).decisions
    }
    assert reasons[2].code == "restarted" != reasons[1].code


def test_a_setting_is_not_drawn_from_before_it_was_chosen():
    earlier, later = (
        Span(1, n, n, 1, it, None, 1.0, None, 0, 5.0, 5.0 * n) for n, it in [(1, SAFE), (2, FASTER)]
    )
    earlier.absorb(later)
    assert sum(it.seconds for it in live._steps([earlier], 0) if it.setting == FASTER) == 5


@pytest.mark.parametrize("is_new_term", [False, True])
def test_steps_whose_report_waited_out_a_pause_leave_no_gap(is_new_term):
    world = World()
    (job := world.start()).step(3)
    world.now += 40
    if is_new_term:
        world.elect()
    world.settle()
    ends = [span.ended_at for span in world.controller.jobs[job.name].trace.spans()]
    assert ends == pytest.approx([1, 2, 3, 4], abs=0.1)


def stopped():
    """As by an exception in its script, after which a generation only saves."""
    (job := (world := World()).start()).step(3)
    world.settle()
    job.do(job.lead.request_generation(world.now, job.spec, "pre-empted", 99, 1, only_saves=True))
    world.settle()
    held = world.controller.jobs["job"]
    held.saved = held.latest = replace(held.saved, checkpoints=(Manifest(2, held.observed[1], ()),))
    world.settle()
    world.exit(job)
    for _ in range(20):
        world.now += 1
        world.tick()
        world.settle()
    assert world.kinds().count("generation") == 2
    return content(world)


def test_a_generation_that_only_saves_is_no_restart():
    page = stopped()
    assert (page.jobs[0].restarts, len(page.decisions)) == (0, 1)


def test_a_stopped_job_is_among_the_top_figures():
    assert Figure("Stopped", "1", "job") in stopped().figures


def test_a_stopped_job_has_no_failure():
    (job,) = stopped().jobs
    assert (job.state, job.failure) == ("stopped", None)


def test_a_version_is_marked_until_it_has_run():
    (job := (world := World()).start()).step(3)
    world.settle()
    world.wish(job, FASTER)
    world.tick()
    world.settle()
    assert [each.has_run for each in content(world).decisions] == [True, False]
    job.step(9)
    world.settle()
    assert [each.has_run for each in content(world).decisions] == [True, True]


def test_a_failover_does_not_shorten_a_standstill():
    (world := World()).start().step(5)
    world.settle()
    world.now += 100
    world.tick()
    world.settle()
    world.elect()
    world.settle()
    world.now += 10
    assert [each.held for each in content(world).faults] == [{"job": pytest.approx(110, abs=1)}]


def test_a_fork_is_shown_before_its_launch():
    (job := (world := World()).start()).step(3)
    job.checkpoint()
    world.command(Seed("child", world.log()[-1].checkpoint))
    world.settle()
    page = content(world, "child")
    assert {each.name: each.state for each in page.jobs}["child"] in ("forking", "forked")
    assert "child" in render(page)
