"""A refusal is for the lead that asked."""

import time

from msgspec.structs import replace

from tests.controller.core.world import spec_of
from tests.controller.rig import LiveJob, Rig, synchronous, until


@synchronous
async def test_a_refused_second_launch_leaves_the_first_training():
    async with Rig() as rig:
        first, second = await rig.start(), LiveJob(rig.ticket("job"))
        rig.spawn(second.uplink.run())
        mistaken = replace(spec_of("job"), weight=5000)
        second.do(second.lead.request_generation(time.monotonic(), mistaken, "first", 7))
        await until(lambda: second.stopped == "refused")
        step = first.step
        await until(lambda: first.stopped or first.step > step + 10)
        assert not first.stopped
