"""What jobs that have ended leave in the leader's memory."""

import gc
import sys
from types import FunctionType, ModuleType

import pytest
from msgspec.structs import replace

from cotune.controller.core import retention
from cotune.tuning.policies import make_policy
from tests.controller.core.world import World, fleet_of

JOBS = 40
# A deleted name is remembered by its hash, for the last 4,096.
NEXT_TO_NOTHING = 100


def bytes_held_by(root):
    seen, found = {}, [root]
    while found:
        each = found.pop()
        if id(each) not in seen and not isinstance(each, type | ModuleType | FunctionType):
            seen[id(each)] = each
            found += gc.get_referents(each)
    return sum(map(sys.getsizeof, seen.values()))


def growth_for_each_job(monkeypatch, kept):
    monkeypatch.setattr(retention, "WHOLE_ENDED_JOBS", 2)
    fleet = replace(fleet_of(policy="joint"), ended_jobs_kept=kept)
    world, sizes = World(fleet, make_policy=lambda: make_policy("joint", fleet)), []
    for number in range(2 * JOBS):
        job = world.start(f"job-{number:02}")
        job.step()
        job.checkpoint()
        job.finish()
        world.settle()
        world.kill(job)
        while world.collected:
            if (collect := world.collected.pop()).record is None:
                world.controller.emptied(collect.job)
        world.tick()
        world.settle()
        if (number + 1) % JOBS == 0:
            sizes.append(bytes_held_by(world.controller))
    return (sizes[1] - sizes[0]) / JOBS


def test_an_ended_job_leaves_only_its_summary(monkeypatch):
    assert growth_for_each_job(monkeypatch, kept=None) < 2000


@pytest.mark.parametrize(
    "kept",
    [
        5,
        pytest.param(
            None,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="every summary is kept in memory"
            ),
        ),
    ],
)
def test_the_leader_stops_growing(monkeypatch, kept):
    assert growth_for_each_job(monkeypatch, kept) < NEXT_TO_NOTHING
