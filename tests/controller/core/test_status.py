"""The steps, loads and grants that an operator is shown."""

import random

import pytest

from cotune.cli.operate_views import show_explanation
from cotune.controller.core.findings import Findings
from cotune.controller.core.lease import EXIT_GRACE_S
from cotune.controller.core.status import explain, fleet_status, job_status
from cotune.controller.core.work import Seed
from cotune.core.configuration import Grant
from cotune.core.errors import InputError
from cotune.core.measurements import LinkSample, Measurement, Signals, Transfer
from cotune.core.odometer import MAX_MARKS, Odometer
from tests.controller.core.test_leases import run
from tests.controller.core.world import FASTER, SAFE, World, fleet_of


def train(job, rounds, transfers=(), **signals):
    """As a script whose own accumulation is 1."""
    for _ in range(rounds):
        ran, job.world.now = job.configuration, job.world.now + 1
        job.own_steps = getattr(job, "own_steps", 0) + ran.setting.accumulation
        stamp = (job.name, ran.generation, job.step_number, ran.version, ran.setting)
        told = Signals(2.0, own_steps=job.own_steps, **signals)
        job.commit(Measurement(*stamp, 1, 0, 0, transfers, told))
        job.world.settle()


def status_of(world, name="job"):
    return job_status(world.controller.find(world.now, name), world.now)


def test_a_pods_lost_progress_is_shown_after_the_end_and_a_failover(capsys):
    job = (world := World()).submit()
    world.settle()
    train(job, 3, dropped_distances=2)
    job.finish()
    world.settle()
    world.elect()
    show_explanation(explain(world.controller, world.now, "job", 0, 10**9, world.log()))
    assert "lost a pod's progress 2 times" in capsys.readouterr().out


def test_a_job_with_a_larger_batch_shows_its_scripts_steps_everywhere():
    world = World()
    job = world.submit()
    world.settle()
    train(job, 17)
    world.wish(job, FASTER)
    world.tick()
    world.settle()
    train(job, 1 + 100)
    job.upload()
    train(job, 191)
    job.finish()
    world.settle()
    world.elect()

    told = explain(world.controller, world.now, "job", 0, 10**9, world.log())
    assert (told.job.step, told.job.rounds, told.job.checkpoints) == (600, 309, (218,))
    assert (told.steps[-1].first, told.steps[-1].last) == (599, 600)
    assert told.job.current.effective_step == 19 and told.entries[-1].checkpoint_step == 218
    (shown,) = explain(world.controller, world.now, "job", 597, 598, []).steps
    assert (shown.first, shown.last) == (597, 598)

    kept = world.controller.checkpoint(world.now, "job", 218, Findings())
    assert (kept.step, kept.own_step) == (118, 218)
    with pytest.raises(InputError, match="it keeps steps 218"):
        world.controller.checkpoint(world.now, "job", 118, Findings())
    world.command(Seed("fork", world.log()[-1].checkpoint, kept.own_step))
    world.settle()
    world.elect()
    assert status_of(world, "fork").checkpoints == (218,)


def test_a_range_of_steps_shows_the_decision_in_force_and_its_own_checkpoints():
    world = World()
    job = world.submit()
    world.settle()
    for _ in range(3):
        train(job, 10)
        job.upload()
        train(job, 10)
    entries = explain(world.controller, world.now, "job", 25, 35, world.log()).entries
    assert [(it.kind, it.checkpoint_step) for it in entries] == [
        ("generation", None),
        ("checkpoint", 30),
    ]


@pytest.mark.parametrize("seed", range(5))
def test_the_count_is_exact_for_recent_rounds_and_checkpoints_in_bounded_room(seed):
    draw, odometer, truth, kept, pace = random.Random(seed), Odometer(), [0.0], [], 1
    for _ in range(3000):
        if draw.random() < 0.01:
            del truth[max(kept, default=0) + 1 :]
        pace = draw.choice([0, 0.25, 1, 2, 8]) if draw.random() < 0.3 else pace
        truth.append(truth[-1] + pace)
        odometer.add(number := len(truth) - 1, truth[-1])
        if draw.random() < 0.003:
            kept = [*kept[-2:], number]
        odometer.thin(kept)
        assert len(odometer.marks) <= MAX_MARKS
        assert all(odometer.after(each) == int(truth[each]) for each in (*kept, number - 1, number))


def test_a_job_that_resumes_from_an_export_goes_on_counting():
    world = World()
    job = world.submit()
    world.settle()
    job.own_steps = 500
    train(job, 3)
    assert (status_of(world).step, status_of(world).current.effective_step) == (503, 501)


def test_what_is_granted_stays_within_the_cap_while_a_job_is_launched_again():
    world = World(fleet_of(cap=100))
    job = world.start()
    world.exit(job)
    run(world, EXIT_GRACE_S + 2)
    other = world.start("other")
    world.change(other, SAFE, Grant(60, 1))
    again = world.submit()
    world.settle()
    assert again.configuration.grant.ceiling == 40
    assert fleet_status(world.controller, world.now).links[0].granted == 100


def test_a_stale_monitor_gives_no_load_and_jobs_then_give_the_fleets():
    world = World(fleet_of(monitored=True))
    job = world.submit()
    world.settle()
    world.controller.link_sample(world.now, LinkSample(0, 1.0, 800, 100))
    link = fleet_status(world.controller, world.now).links[0]
    assert (link.monitor, link.load, link.fleet_load) == ("fresh", 0.8, 0.1)
    train(job, 5, (Transfer(0, 250, 0.5),))
    link = fleet_status(world.controller, world.now).links[0]
    assert (link.monitor, link.load, link.fleet_load) == ("stale", None, 0.25)
