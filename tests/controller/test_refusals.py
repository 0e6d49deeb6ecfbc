"""What one of a job's callers asks costs the others nothing."""

import asyncio
import time

from msgspec.structs import replace

from cotune.worker.membership.controller_link import ask_about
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


@synchronous
async def test_a_crowd_of_new_processes_is_answered_and_does_not_push_the_lead_out():
    async with Rig() as rig:
        job = await rig.start()
        channel = job.uplink._leader
        answers = await asyncio.gather(*(ask_about(rig.ticket("job")) for _ in range(12)))
        assert {update.entry.configuration.generation for update in answers if update} == {1}
        assert job.uplink._leader is channel
