import asyncio
import contextlib

import pytest

from cotune.transport import sockets
from cotune.worker.core.round_messages import Whereabouts
from cotune.worker.membership import discovery
from tests.worker.test_checkpoint_traffic import PODS, places


@pytest.mark.parametrize("is_far", [True, False])
def test_a_far_door_gets_time_for_its_round_trips_and_a_paused_one_none(monkeypatch, is_far):
    def delay(owner, name, seconds):
        async def late(*arguments, call=getattr(owner, name)):  # noqa: B008
            await asyncio.sleep(seconds)
            return await call(*arguments)

        monkeypatch.setattr(owner, name, late)

    async def knock():
        place = places(PODS)[1]
        door = discovery.Door(place, lambda: Whereabouts(1, door.address, "seeks"), None)
        delay(asyncio.get_running_loop(), "sock_connect", 0.4 * is_far)
        delay(sockets, "introduce", 1.2 if is_far else 9)
        with contextlib.closing(await door.open()), contextlib.suppress(TimeoutError):
            return await discovery.try_door(place.ticket, door.address)

    assert bool(asyncio.run(knock())) == is_far
