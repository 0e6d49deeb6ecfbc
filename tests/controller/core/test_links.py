"""Every job gets its share of each capped link that it uses, and waits for nothing else."""

import pytest
from msgspec.structs import replace

from cotune.collective.core.plan import Plan
from cotune.controller.core.lease import HOLDING_BACK_S, LOST_LEAD_S
from cotune.controller.core.status import fleet_status
from cotune.controller.core.work import Weigh
from cotune.core.configuration import Grant
from cotune.core.jobs import FleetSpec, LinkSpec
from cotune.core.tickets import ELSEWHERE
from cotune.tuning.grants import FairGrants
from cotune.tuning.policies import make_policy
from cotune.worker.core.send_rate import control_allowance, paced_grant
from tests.controller.core.test_leases import run
from tests.controller.core.world import CAPACITY, FAST, SAFE, World, fleet_of, spec_of

TINY_CAP = CAPACITY / 10_000


def ceilings(*jobs):
    return [job.configuration and job.configuration.grant.ceiling for job in jobs]


def test_a_second_job_starts_under_a_cap_that_is_a_sliver_of_the_link():
    world = World(fleet_of(cap=TINY_CAP))
    jobs = world.start("a"), world.submit("b")
    run(world, 6)
    assert ceilings(*jobs) == [TINY_CAP / 2] * 2


def test_running_jobs_are_cut_to_a_cap_that_is_a_sliver_of_the_link():
    world = World()
    jobs = world.start("a"), world.start("b")
    world.fleet = fleet_of(cap=TINY_CAP)
    world.elect()
    run(world, 4)
    assert ceilings(*jobs) == [TINY_CAP / 2] * 2


def test_jobs_in_other_pods_share_the_cap_on_the_stores_link():
    links = (
        LinkSpec(0, CAPACITY, fleet_cap=100, monitored=False),
        LinkSpec(1, CAPACITY, monitored=False),
    )
    world = World(FleetSpec(links, store_pod=0))
    jobs = world.start("a", pod_sizes={1: 2}), world.submit("b", pod_sizes={1: 2})
    run(world, 6)
    assert ceilings(*jobs) == [50, 50]
    assert fleet_status(world.controller, world.now).links[0].granted == 100
    assert FairGrants(world.fleet, [job.spec for job in jobs]).of(jobs[0].spec).ceiling == 50


def test_a_stale_monitor_lets_a_relaunch_start_at_the_ceiling_that_it_had():
    world = World(fleet_of(cap=100, monitored=True))
    world.wish(spec_of("job"), SAFE, Grant(10, 1))
    world.exit(world.start())
    world.wishes.clear()
    run(world, 4)
    again = world.submit()
    run(world, 2)
    assert ceilings(again) == [10]


def test_a_job_that_moves_to_another_capped_pod_waits_only_for_the_cuts_there():
    world = World(replace(fleet_of(cap=100), store_pod=ELSEWHERE))
    other, moved = world.start("other", pod_sizes={1: 1}), world.start(pod_sizes={0: 2})
    moved.spec = replace(moved.spec, pod_sizes={0: 1, 1: 1})
    moved.request("rejoined", after=1)
    for _ in range(5):
        run(world, 1)
        assert fleet_status(world.controller, world.now).links[1].granted <= 100
    assert ceilings(other, moved) == [50, 50]


def test_a_launch_that_is_killed_while_it_waits_for_a_cap_leaves_the_policy():
    world = World(fleet_of(cap=100))
    world.start().finish()
    world.settle()
    world.start("keeper")
    again = world.submit()
    world.settle()
    assert "job" in world.policy.seen and not again.configuration
    world.kill(again)
    run(world, 1)
    assert "job" not in world.policy.seen


@pytest.mark.parametrize(
    ("cap", "pods", "waits"), [(100, 2, True), (100, 1, False), (None, 2, False)]
)
def test_a_group_waits_for_dropped_gateways_that_may_still_send_to_each_other(cap, pods, waits):
    world = World(fleet_of(cap=cap))
    job = world.start()
    job.do(job.lead.request_generation(world.now, job.spec, "lost-worker", 9, 1, unheard_pods=pods))
    world.settle()
    run(world, HOLDING_BACK_S - 1, stepping=False)
    assert job.configuration.generation == (1 if waits else 2)
    run(world, 1, stepping=False)
    assert job.configuration.generation == 2


def test_a_second_launch_waits_for_the_ranks_of_one_that_gave_way_to_wind_down():
    world = World(fleet_of(cap=100))
    first, second = world.start(), world.submit()
    world.settle()
    world.tick()
    world.settle()
    assert first.stopped and not second.configuration
    run(world, 1)
    assert second.configuration


def test_a_new_leader_books_no_ceiling_that_a_job_has_given_up_to_another():
    world = World(fleet_of(cap=100.0))
    first, second = world.start("a"), world.submit("b")
    while not second.configuration:
        first.step()
        world.tick()
        world.settle()
    world.elect()
    assert fleet_status(world.controller, world.now).links[0].granted == 100


def test_gateways_that_a_group_has_dropped_keep_room_for_their_trickle():
    world = World(fleet_of(cap=100))
    job = world.start()
    job.do(job.lead.request_generation(world.now, job.spec, "lost-worker", 9, 1, unheard_pods=2))
    run(world, HOLDING_BACK_S + 2, stepping=False)
    assert job.configuration.generation == 2
    allowance = control_allowance(Plan([0, 1], 100), 0)
    old, new = (entry.configuration.grant for entry in world.log())
    dropped, present = paced_grant(old, 1, allowance, True), paced_grant(new, 1, allowance, False)
    assert 0 < dropped.ceiling <= 100 - present.ceiling


def test_a_leads_exit_frees_nothing_that_cut_off_gateways_may_still_use():
    fleet = fleet_of(cap=100)
    world = World(replace(fleet, links=tuple(replace(fleet.links[0], pod=n) for n in range(3))))
    world.kill(world.start(pod_sizes={0: 1, 1: 1, 2: 1}))
    following = world.submit("next")
    run(world, HOLDING_BACK_S - 1, stepping=False)
    assert not following.configuration


@pytest.mark.parametrize("name", ["next", "job"])
@pytest.mark.parametrize(("workers", "store_pod"), [(2, None), (1, ELSEWHERE)])
def test_that_share_goes_to_no_launch_until_they_must_have_held_back(name, workers, store_pod):
    world = World(replace(fleet_of(cap=100), store_pod=store_pod))
    world.kill(world.start(pod_sizes={0: workers, 1: workers}))
    following = world.submit(name)
    following.do(following.lead.vacated(world.now, 1) if name == "job" else ())
    run(world, LOST_LEAD_S - 1, stepping=False)
    assert not following.configuration
    run(world, 2, stepping=False)
    assert following.configuration.grant.ceiling == (100 if name == "job" else 50)


@pytest.mark.parametrize("policy", ["untuned", "joint"])
def test_a_cap_is_split_by_the_owners_weights_and_then_by_the_operators(policy):
    fleet = fleet_of(cap=100, policy=policy)
    world = World(fleet, make_policy=lambda: make_policy(policy, fleet))
    jobs = world.start("a"), world.submit("b", weight=3)
    run(world, 10)
    assert ceilings(*jobs) == pytest.approx([25, 75], rel=0.01)
    world.command(Weigh("a", 12))
    run(world, 10)
    assert ceilings(*jobs) == pytest.approx([80, 20], rel=0.01)


def test_a_heavy_job_need_not_wait_for_a_round_at_a_light_jobs_last_ceiling():
    fleet = fleet_of(cap=100, policy="joint")
    world = World(fleet, make_policy=lambda: make_policy("joint", fleet))
    jobs = world.start("light"), world.submit("heavy", weight=999)
    run(world, 40)
    granted = [entry.configuration.grant.ceiling for entry in world.log("light")]
    assert [*dict.fromkeys(granted)][:4] == [100, 50, 25, 12.5]
    assert ceilings(*jobs) == pytest.approx([0.11, 99.89], rel=0.15)


def test_no_weight_leaves_another_job_less_than_its_pings_need():
    fleet = replace(fleet_of(cap=100), control_rate=1)
    light, heavy = spec_of("a", weight=0.001), spec_of("b", weight=1000)
    grants, least = FairGrants(fleet, [light, heavy]), fleet.least_ceiling(light)
    assert least > 1
    shares = [grants.of(each).ceiling for each in (light, heavy)]
    assert shares == pytest.approx([least, 100 - least], rel=1e-4)


@pytest.mark.parametrize("has_pending_version", [False, True])
def test_a_job_with_no_round_left_makes_way_once_by_a_generation(has_pending_version):
    saving = (world := World(fleet_of(cap=100))).start("saving")
    if has_pending_version:
        world.wish(saving, FAST)
        world.tick()
        world.settle()
    waiting = world.submit("waiting")
    for second in range(60):
        run(world, 1, stepping=False)
        if saving.lead.must_make_way(world.now):
            saving.request("rejoined", after=saving.lead.generation)
        assert not waiting.configuration if second < 10 else waiting.configuration or second < 20
    assert ceilings(saving, waiting) == [50, 50] and saving.lead.generation == 2
