"""Of two launches that both wait to start, the later one trains."""

import pytest

from rigs.explorer.schedule import Faults, judge
from tests.lab.explorer.test_stories import no_trials  # noqa: F401
from tests.lab.explorer.test_ways_out import unsaved


def waiting_together(seed):
    world = unsaved(steps=40, seed=seed)
    world.at(0, world.cluster.fail_over, 12 + seed / 7)
    world.at(6, Faults(world).relaunch)
    return world


@pytest.mark.parametrize("fails_over_again", [False, True])
def test_the_later_launch_finishes_the_job_whichever_a_new_leader_hears_first(fails_over_again):
    for seed in range(8):
        world = waiting_together(seed)
        if fails_over_again:
            world.at(12.1 + seed / 6, world.cluster.fail_over, 1)
        assert world.run() and judge(world) == []
        assert {(it.launch, it.returned) for it in world.workers} == {(0, False), (1, True)}


def test_the_earlier_launch_goes_on_if_the_later_one_dies_before_its_first_step():
    def kill_later_launch():
        for worker in world.ranks.values():
            worker.process.kill()

    def slow_down():
        world.hangs[0] = 1000
        for worker in world.workers[:4]:
            worker.process.pause()
            world.at(8, worker.process.resume)

    world = waiting_together(0)
    world.at(7, slow_down)
    world.at(25, kill_later_launch)
    assert world.run()
    assert {(it.launch, it.returned) for it in world.workers} == {(0, True), (1, False)}
