"""A lost machine may take its host name with it. No real resolver is asked."""

import asyncio
import socket
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from cotune.cluster import create_cluster, garage
from cotune.cluster.joining import JoinFailed, Joining
from cotune.cluster.store_supervisor import StoreSupervisor


@pytest.fixture
def names(monkeypatch):
    """Each means loopback, as a Debian host's own name does."""
    known = {f"host-{number}.test" for number in range(5)}

    def look_up(host, *_, **__):
        if host not in known:
            raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.1.1", 0))]

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    return known


@pytest.fixture
def cluster(tmp_path, names):
    return create_cluster(tmp_path, controllers=sorted(names), stores=sorted(names)[:3])


def test_a_store_node_goes_on_calling_the_peer_that_has_a_name(cluster, names):
    names.remove("host-2.test")
    called = []

    async def call(operation, body=None, **_):
        if operation != "ConnectClusterNodes":
            raise garage.GarageError("not yet")
        called.extend(body)

    async def three_calls():
        while len(called) < 3:
            await asyncio.sleep(0.01)

    never = asyncio.Event().wait
    own = Mock(call=call, kill_when_hung=lambda _: never(), child=Mock(raise_when_ended=never))
    own.reached = AsyncMock(return_value=set())
    work = StoreSupervisor(cluster, 0, Mock())._connected_while(own, three_calls())
    asyncio.run(asyncio.wait_for(work, 60))
    assert {peer.partition("@")[0] for peer in called} == {garage.node_id(cluster, 1)}


def joining(cluster):
    members = [
        SimpleNamespace(ID=n, name=f"controller-{n}", peerURLs=[f"https://{table.peers}"])
        for n, table in enumerate(cluster.file.controllers)
    ]
    joiner = Joining(cluster, 0, Mock(), 1)
    joiner._members = AsyncMock(return_value=members)
    joiner._probe, joiner._remove = AsyncMock(), AsyncMock()
    joiner._change = AsyncMock(side_effect=EOFError)
    return joiner


def test_a_replica_puts_out_a_member_with_no_name_before_it_joins(cluster, names):
    names.remove("host-4.test")
    with pytest.raises(EOFError):
        asyncio.run((joiner := joining(cluster)).enrol())
    assert [call.args for call in joiner._remove.await_args_list] == [(4,), (0,)]


def test_a_replica_whose_resolver_fails_puts_out_nobody(cluster, names):
    names -= {"host-3.test", "host-4.test"}
    with pytest.raises(JoinFailed, match="cannot resolve"):
        asyncio.run((joiner := joining(cluster)).enrol())
    joiner._remove.assert_not_awaited()
