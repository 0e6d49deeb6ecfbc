"""A pod's link has the same ceiling inwards, however many pods send to it."""

import asyncio
import time

from cotune.core.configuration import Grant
from tests.collective.participants import participants


def test_the_pods_that_send_to_one_merger_share_a_ceiling():
    values, ceiling = 25_000, 5e5

    async def run():
        async with participants([0, 1, 2, 3], ((values,),), grant=Grant(ceiling, ceiling)) as job:
            began = time.monotonic()
            await job.round(1)
            return time.monotonic() - began

    # Three copies enter the merger's pod, and only then do three leave it.
    assert 6 * 4 * values / asyncio.run(run()) < 1.1 * ceiling
