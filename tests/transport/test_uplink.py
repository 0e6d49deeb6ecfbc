import asyncio
import socket
from unittest.mock import AsyncMock, Mock

import pytest

from cotune.core import messages
from cotune.core.releases import RELEASE
from cotune.core.tickets import Address
from cotune.transport import uplink


def test_a_lead_is_cut_off_from_a_silent_replica_and_from_one_whose_port_refuses(monkeypatch):
    monkeypatch.setattr(uplink, "CUT_OFF_S", 0.3)

    async def run(*ends):
        down, silent = (uplink.Uplink([Address(*e.getsockname())], "job:a", b"") for e in ends)
        tasks = [asyncio.create_task(each.run()) for each in (down, silent)]
        async with asyncio.timeout(30):
            while not (down.is_cut_off and silent.is_cut_off):
                await asyncio.sleep(0.01)
        for _ in range(100):
            await asyncio.sleep(0.01)
            assert down.is_cut_off
        for task in tasks:
            task.cancel()

    with socket.socket() as closed, socket.create_server(("127.0.0.1", 0)) as listener:
        closed.bind(("127.0.0.1", 0))
        asyncio.run(run(closed, listener))


@pytest.mark.parametrize(
    ("heard", "term", "is_cut_off"), [(1, 1, False), (2, None, False), (1, None, True)]
)
def test_a_lead_is_not_cut_off_while_it_hears_a_leader_or_every_replica(
    monkeypatch, heard, term, is_cut_off
):
    monkeypatch.setattr(uplink, "time", clock := Mock())
    clock.monotonic.return_value = 0.0
    replicas = [Address("192.0.2.1", port) for port in (1, 2)]
    link = uplink.Uplink(replicas, "job:a", b"")
    assert not link.is_cut_off
    clock.monotonic.return_value = uplink.CUT_OFF_S
    for address in replicas[:heard]:
        said = messages.encode(messages.Presence(term=term)), OSError()
        asyncio.run(
            link._listen(Mock(receive=AsyncMock(side_effect=said), release=RELEASE), address)
        )
    assert link.is_cut_off == is_cut_off
