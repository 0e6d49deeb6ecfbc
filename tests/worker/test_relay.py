"""A state's transfer through a fault that only its giver sees."""

import asyncio
import socket
from contextlib import closing
from types import SimpleNamespace

import pytest

from cotune.worker.core.round_messages import Source
from cotune.worker.recovery.relay import Relay
from tests.collective.participants import TICKET

# With this option a socket closes without a word to its peer.
TCP_REPAIR = 19


def test_a_transfer_goes_on_soon_after_a_firewall_has_reset_only_the_givers_end(monkeypatch):
    with socket.socket() as sock:
        try:
            sock.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        except OSError:
            pytest.skip("it needs CAP_NET_ADMIN")

    async def vanish(_, session):
        await asyncio.sleep(0.1)
        session.socket.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        monkeypatch.undo()

    async def read(_):
        return [b"shard"]

    async def run():
        place = SimpleNamespace(ticket=TICKET, host="127.0.0.1", patience=600)
        context = SimpleNamespace(placement=place, tasks=SimpleNamespace(start=asyncio.create_task))
        with closing(Relay(context)) as giver, closing(Relay(context)) as taker:
            taker.start([Source(giver.listen(), True)], None, (), None)
            giver.start([None], read, (), None)
            return await asyncio.wait_for(taker.get(0), 30)

    monkeypatch.setattr(Relay, "_give", vanish)
    assert asyncio.run(run()) == b"shard"
