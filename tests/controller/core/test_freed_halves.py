"""A launch that is cut off trains on at half its ceiling, whatever an operator has said."""

import pytest

from cotune.controller.core.lease import LEASE_S
from cotune.controller.core.work import Cancel
from tests.controller.core.test_leases import CAP, cut_off, run, sending
from tests.controller.core.world import World, fleet_of
from tests.lab.explorer.test_open_bugs import fails


@pytest.mark.parametrize(
    "is_cancelled", [False, pytest.param(True, marks=fails("its half is freed on trust"))]
)
def test_the_fleet_keeps_to_its_cap_beside_a_launch_that_is_cut_off(is_cancelled):
    world = World(fleet_of(cap=CAP))
    cut_off(world, first := world.start())
    run(world, 2 * LEASE_S)
    if is_cancelled:
        world.command(Cancel("job"))
    following = world.submit("next")
    run(world, 2 * LEASE_S)
    if (total := sending(first, is_cut_off=True) + sending(following)) > CAP:
        pytest.fail(f"together they may send {total} of {CAP}")
