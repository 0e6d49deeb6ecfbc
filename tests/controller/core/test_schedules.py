"""Seeded schedules of lost, repeated and reordered messages, failovers and restarts."""

import random

import pytest

from cotune.controller.core.lease import LEASE_S
from cotune.controller.core.work import Freeze, Pin
from cotune.core.configuration import Grant
from cotune.core.errors import InputError
from cotune.history.check import check
from cotune.worker.core.lead_work import Alarm
from tests.controller.core.world import FAST, FASTER, SAFE, World, fleet_of

CAP = 100.0
NAMES = ("a", "b", "c")


def pick(rng, queue):
    """Any message, which may stay in the queue to come again."""
    index = rng.randrange(len(queue))
    return queue[index] if rng.random() < 0.15 else queue.pop(index)


def act(world, rng, survivors):
    job = rng.choice(world.runners)
    dice = rng.random()
    if dice < 0.25 and job.configuration:
        job.step(seconds=rng.choice((0.02, 1.0)))
    elif 0.25 <= dice < 0.50 and world.reports:
        report = pick(rng, world.reports)
        if rng.random() < 0.9:
            world.deliver_report(*report)
    elif 0.50 <= dice < 0.68 and world.updates:
        update = pick(rng, world.updates)
        if rng.random() < 0.9:
            world.deliver_update(update)
    elif 0.68 <= dice < 0.80 and world.writes:
        world.save()
    elif 0.80 <= dice < 0.90:
        grant = Grant(rng.uniform(1, CAP), 1)
        world.wish(job, rng.choice((SAFE, FAST, FASTER)), grant, rng.random() < 0.2)
        world.tick()
    elif 0.90 <= dice < 0.95:
        world.now += 1
        if not survivors:  # Its machines are silent.
            job.lead.unanswered(world.now, world.controller.record(world.now, job.name).generation)
        job.do(job.lead.tick(world.now))
    elif dice >= 0.95:
        disturb(world, rng, job, survivors)


def disturb(world, rng, job, survivors):
    match rng.randrange(7):
        case 0:
            if world.writes and rng.random() < 0.5:
                world.apply(world.writes[0])
            late = world.reports
            world.elect()
            world.reports += late
        case 1:
            job.request("lost-worker")
        case 2:
            world.kill(job)
            world.submit(job.name, after=job.last_report.generation * (rng.random() < survivors))
        case 3:
            try:
                world.command(rng.choice((Pin(job.name, FAST), Pin(job.name, None))))
            except InputError:
                assert not world.log(job.name)
        case 4:
            world.command(Freeze(rng.random() < 0.3))
        case _ if job.configuration and job.lead.snapshot_due(world.now, job.step_number - 1, 0):
            job.upload()


def calm(world, seconds):
    for _ in range(seconds):
        world.now += 1
        world.tick()
        for job in world.runners:
            job.do(job.lead.tick(world.now))
            if job.configuration:
                job.step()
        world.settle()


def play(seed, survivors, actions=1500):
    rng, world = random.Random(seed), World(fleet_of(cap=CAP))
    for name in NAMES:
        world.submit(name)
    for _ in range(actions):
        act(world, rng, survivors)
        running = [job.configuration for job in world.runners if job.configuration]
        assert sum(each.grant.ceiling for each in running) <= CAP * (1 + 1e-6)
    world.wishes.clear()
    calm(world, 12)
    # Only a lead whose death no leader saw is waited for, until its lease ends.
    jobs = world.controller.jobs.values()
    if any((job.request and job.evicting) or job.rations.silent for job in jobs):
        calm(world, int(LEASE_S))
    assert all(job.configuration for job in world.runners)
    calm(world, 1)  # One whose wait ended in the last second has yet to take a step.
    return world


@pytest.mark.parametrize("survivors", [0.0, 0.8])
@pytest.mark.parametrize("seed", range(40))
def test_promises_hold_and_every_job_ends_up_running(seed, survivors):
    """`survivors` is the share of kills that leave a worker who knows the generation."""
    world = play(seed, survivors)
    assert not check(world.history).violations
    for job in world.runners:
        assert job.configuration and not job.heard_of(Alarm)
        seen = world.policy.seen[job.name]
        assert seen == sorted(set(seen))
        assert seen[-1] == (job.configuration.generation, job.step_number - 1)
