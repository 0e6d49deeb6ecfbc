"""A job on loopback opens no port to other machines."""

import socket
from contextlib import closing
from unittest import mock

import msgspec
import pytest
import torch.distributed as dist

from cotune.core.tickets import Ticket
from cotune.torch.launch import Launch
from cotune.torch.peers import Peers
from cotune.transport.hosts import EVERYWHERE


@pytest.mark.parametrize(("own", "listens"), [("127.0.0.1", "127.0.0.1"), ("", EVERYWHERE)])
def test_rank_0_stays_on_loopback_if_it_is_told_to(tmp_path, own, listens):
    (path := tmp_path / "ticket").write_bytes(msgspec.json.encode(Ticket(job="job", key=b"key")))
    given = {"RANK": "0", "WORLD_SIZE": "2", "MASTER_ADDR": "127.0.0.1", "COTUNE_HOST": own}
    assert Launch.read(given | {"COTUNE_TICKET": str(path)}).placement(600).lead.host == listens


def test_so_does_the_line_that_relays_signals():
    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    try:
        with (
            mock.patch.object(socket, "create_server", wraps=socket.create_server) as listen,
            closing(Peers("127.0.0.1")),
        ):
            assert listen.call_args.args == (("127.0.0.1", 0),)
    finally:
        dist.destroy_process_group()
