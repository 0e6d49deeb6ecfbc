"""A lost machine may take its host name with it. No real resolver is asked."""

import asyncio
import socket
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from cotune.cluster import create_cluster
from cotune.cluster.joining import JoinFailed, Joining
from cotune.core.tickets import Address
from tests.cluster.store.helping import in_process, store_of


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


def test_two_store_nodes_go_on_when_the_third_has_lost_its_name(tmp_path, names):
    cluster = create_cluster(tmp_path, stores=["127.0.0.2", "127.0.0.3", "127.0.0.4"])
    first, second, third = cluster.store_members
    cluster = cluster.with_stores(
        [first, second, replace(third, address=Address("gone.test", 7411))]
    )

    async def run():
        async with in_process(cluster, [0, 1]):
            store = store_of(cluster)
            assert await store.get(await store.put(1, 1, b"weights")) == b"weights"

    asyncio.run(run())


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
