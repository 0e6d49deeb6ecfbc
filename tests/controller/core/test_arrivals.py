"""Who is booked on a capped link, and how room is made there."""

import pytest
from msgspec.structs import replace

from cotune.controller.core.job import Job
from cotune.controller.core.links import Links
from cotune.controller.core.records import JobRecord
from cotune.core.configuration import Grant
from cotune.core.jobs import FleetSpec
from cotune.tuning.policies import make_policy
from tests.controller.core.test_leases import run
from tests.controller.core.test_links import ceilings
from tests.controller.core.world import CAPACITY, SAFE, World, fleet_of, spec_of


@pytest.mark.parametrize("mode", ["full", "observe"])
def test_an_arrival_cuts_a_tenth_of_the_jobs_at_a_time(mode):
    fleet, options = fleet_of(cap=100, policy="joint"), {"mode": mode, "offered": (SAFE,)}
    world = World(fleet, make_policy=lambda: make_policy("joint", fleet))
    jobs = [world.submit(f"job-{number}", **options) for number in range(20)]
    run(world, 40)
    late = world.submit("late", **options)
    for _ in range(40):
        before = ceilings(*jobs)
        run(world, 1)
        assert sum(new < old for new, old in zip(ceilings(*jobs), before, strict=True)) <= 2
    assert ceilings(late, *jobs) == pytest.approx([100 / 21] * 21, rel=0.15)


def test_a_job_whose_bytes_stay_in_its_pod_takes_no_share():
    world = World(fleet_of(cap=100))
    jobs = world.start("wide"), world.submit("narrow", pod_sizes={0: 2})
    run(world, 6)
    assert ceilings(*jobs) == [100, CAPACITY]


@pytest.mark.parametrize(
    ("store", "used"),
    [
        ({"store_pod": 0}, set()),
        ({"store_pod": 1}, {0, 1}),
        ({"store_node_pods": (0, 0, 1)}, set()),
        ({"store_node_pods": (0, 1, 1)}, {0, 1}),
    ],
)
def test_it_does_if_its_checkpoints_cross(store, used):
    assert FleetSpec((), **store).links_used([0]) == used


def test_room_is_made_for_a_joiner_while_its_job_trains_on():
    world = World(fleet_of(cap=100))
    other, job = world.start("other"), world.start(pod_sizes={0: 2})
    job.do(job.lead.ask_for_links(world.now, {0, 1}))
    for _ in range(10):  # The other job evaluates, so confirms no cut.
        job.step()
        run(world, 1, stepping=False)
        assert job.lead.unbooked_pods == {1}
    run(world, 5)
    assert not job.lead.unbooked_pods and ceilings(other) == [50]


def test_a_job_that_waits_for_a_link_is_not_cut_while_it_sends_nothing_there():
    world = World(fleet_of(cap=100))
    _, job = world.start("other"), world.start(pod_sizes={0: 2})
    job.do(job.lead.ask_for_links(world.now, {0, 1}))
    for _ in range(10):
        run(world, 1)
        assert ceilings(job) == [CAPACITY]


def test_a_job_whose_pod_has_store_nodes_takes_no_share():
    world = World(replace(fleet_of(cap=100), store_node_pods=(0, 0, 1, 1)))
    jobs = world.start("wide"), world.submit("narrow", pod_sizes={0: 2})
    run(world, 6)
    assert ceilings(*jobs) == [100, CAPACITY]


def with_pings():
    """A job with one worker in each pod needs 32, and one with four needs 56."""
    fleet = replace(fleet_of(cap=100, policy="joint"), control_rate=4.0)
    return World(fleet, make_policy=lambda: make_policy("joint", fleet))


@pytest.mark.parametrize(("workers", "admitted"), [(1, 3), (4, 1), (10, 0)])
def test_no_job_is_admitted_to_a_cap_whose_parts_some_jobs_pings_would_pass(workers, admitted):
    world = with_pings()
    jobs = [world.submit("first", pod_sizes={0: workers, 1: 1}, offered=(SAFE,))]
    for number in range(admitted):
        run(world, 10)
        jobs.append(world.submit(f"job-{number}", offered=(SAFE,)))
    run(world, 20)
    assert [job.stopped for job in jobs] == [None] * admitted + ["refused"]
    assert all(ceiling >= 32 for ceiling in ceilings(*jobs[:-1]))


def test_no_policy_grants_less_than_a_jobs_pings():
    fleet = replace(fleet_of(cap=100), control_rate=4.0)
    job = Job("job", JobRecord(), 0.0, fleet)
    assert Links(fleet).bounded(0.0, Grant(1.0, 1.0), job, spec_of("job")).ceiling == 32
