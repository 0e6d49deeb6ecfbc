"""Loopback stands for a network: 127.0.0.2 is the address by which other machines know this one."""

import asyncio
import contextlib
import socket

import pytest

from cotune.core.errors import CotuneError
from cotune.core.tickets import Address, Ticket
from cotune.transport import Refused, connect, serve, tcp
from cotune.transport.hosts import EVERYWHERE
from cotune.worker.core.round_messages import Whereabouts
from cotune.worker.membership.discovery import Door
from cotune.worker.placement import Placement
from rigs.ports import free_port

KEY = b"k" * 32
needs_ipv6 = pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="no IPv6 here")


@pytest.fixture(autouse=True)
def names(monkeypatch):
    known = {"debian": "127.0.1.1", "localhost": "127.0.0.1", "six": "::1"}
    look_up = socket.getaddrinfo
    monkeypatch.setattr(
        socket, "getaddrinfo", lambda host, *rest, **more: look_up(known[host], *rest, **more)
    )


async def greet(channel):
    channel.send(channel.identity.encode())


@pytest.mark.parametrize(
    ("listens", "calls", "answered"),
    [
        ("debian", "debian", True),
        ("debian", "127.0.0.2", True),
        (EVERYWHERE, "127.0.0.2", True),
        ("localhost", "127.0.0.2", False),
        ("127.0.1.1", "127.0.0.2", False),
        pytest.param(EVERYWHERE, "six", True, marks=needs_ipv6),
        pytest.param("::1", "::1", True, marks=needs_ipv6),
    ],
)
def test_a_name_that_hides_behind_loopback_is_served_on_every_address(listens, calls, answered):
    async def run():
        server = await serve(Address(listens, 0), KEY, greet)
        with contextlib.closing(server), contextlib.suppress(ConnectionRefusedError):
            channel = await connect(Address(calls, server.address.port), "bob", KEY)
            return await channel.receive() == b"bob"
        return False

    assert asyncio.run(run()) == answered


def test_jobs_that_want_the_same_port_each_find_their_own_lead():
    addresses = [Address("127.0.0.1", free_port()) for _ in range(2)]
    first, second, third = (Ticket(job=name, key=name.encode()) for name in "abc")

    def door(ticket, rank, role, at=addresses):
        ports = {"lead": at[0], "spare_ports": tuple(each.port for each in at[1:])}
        place = Placement(ticket=ticket, rank=rank, workers=2, pod=0, host=at[0].host, **ports)
        return Door(place, lambda: Whereabouts(rank, at[0], role), None)

    async def find(ticket, at=addresses):
        return (await door(ticket, 1, "waits", at).choose()).door

    async def run():
        leads = [await door(ticket, 0, "leads").open() for ticket in (first, second)]
        assert [await find(first), await find(second)] == addresses
        with pytest.raises(CotuneError, match="job b already runs"):
            await door(second, 0, "leads").open()
        with pytest.raises(CotuneError, match="in use; set COTUNE_PORT"):
            await door(third, 0, "leads").open()
        with pytest.raises(Refused):
            await find(third, addresses[:1])
        # The lead keeps its spare port after the first job has ended.
        leads[0].close()
        assert await find(second) == addresses[1]
        leads[1].close()

    asyncio.run(run())


@needs_ipv6
@pytest.mark.parametrize(("host", "size"), [("127.0.0.1", 66), ("::1", 86)])
def test_a_packet_is_charged_for_its_own_kind_of_header(host, size):
    with (
        socket.create_server(("::", 0), family=socket.AF_INET6, dualstack_ipv6=True) as server,
        socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET) as caller,
    ):
        caller.connect((host, server.getsockname()[1]))
        with server.accept()[0] as accepted:
            assert tcp.header_bytes(caller) == tcp.header_bytes(accepted) == size
