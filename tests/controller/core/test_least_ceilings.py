"""No grant is so small that a job's pings and roll calls, which never wait, could pass it."""

import pytest

from cotune.core.configuration import Grant
from cotune.tuning.policies import make_policy
from cotune.worker.core.send_rate import CONTROL_PER_RANK, TRICKLE, paced_grant
from tests.controller.core.test_leases import run
from tests.controller.core.test_links import ceilings
from tests.controller.core.world import SAFE, World, fleet_of, spec_of

# Such a job of one worker in each pod needs 32.
OPTIONS = {"offered": (SAFE,), "control_rate": 2.0}


def capped():
    fleet = fleet_of(cap=100, policy="joint")
    return World(fleet, make_policy=lambda: make_policy("joint", fleet))


@pytest.mark.parametrize("workers", [1, 8, 256])
def test_even_half_of_the_least_ceiling_has_room_for_all_that_is_unpaced(workers):
    spec = spec_of("job", control_rate=CONTROL_PER_RANK, pod_sizes={0: workers, 1: 1})
    least, unpaced = spec.least_ceiling, TRICKLE + (workers - 1) * CONTROL_PER_RANK
    assert paced_grant(Grant(least, least), 0.5, unpaced, False).ceiling + unpaced <= least / 2


@pytest.mark.parametrize("mode", ["full", "observe"])
def test_a_job_that_would_leave_too_little_for_each_waits_until_another_ends(mode):
    world = capped()
    *jobs, late = (world.submit(f"job-{it}", mode=mode, **OPTIONS) for it in range(4))
    run(world, 20)
    world.elect()
    run(world, 20)
    assert min(ceilings(*jobs)) >= 32 and not late.configuration
    jobs.pop().finish()
    run(world, 20)
    assert min(ceilings(*jobs, late)) >= 32


def test_a_wide_job_gets_more_than_an_equal_share_if_it_needs_that():
    world = capped()
    narrow = world.submit("narrow", **OPTIONS)
    run(world, 10)
    wide = world.submit("wide", pod_sizes={0: 5, 1: 5}, **OPTIONS)
    run(world, 30)
    versions = [job.configuration.version for job in (narrow, wide)]
    run(world, 30)
    assert ceilings(narrow, wide) == pytest.approx([36, 64])
    assert [job.configuration.version for job in (narrow, wide)] == versions


def test_one_that_the_whole_cap_could_not_hold_is_refused():
    job = (world := capped()).submit("job", pod_sizes={0: 10, 1: 1}, **OPTIONS)
    run(world, 5)
    assert job.stopped == "refused"
