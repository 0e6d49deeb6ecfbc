"""A node that is short of processor time spends it on the work that it has taken on."""

import asyncio
import contextlib
import os
import socket
from unittest import mock

from cotune.cluster.store import node as store_node
from cotune.cluster.store import peers
from cotune.core.tickets import Address
from cotune.storage.checkpoints.nodes import calls, messages
from cotune.storage.checkpoints.nodes.wire import Wire
from cotune.transport import sockets
from tests.cluster.store.helping import healed, store_of, synchronous, until


@synchronous
async def test_it_takes_one_caller_a_turn_and_none_that_has_left(monkeypatch):
    monkeypatch.setattr(sockets, "_SLOW_TURN_S", -1)
    with contextlib.ExitStack() as stack:
        listener = sockets.Listener(Address("127.0.0.1", 0), os.urandom(32), print)
        stack.callback(listener.close)
        listener.sheds_load = True
        listener._accept()
        await asyncio.sleep(0)
        callers = [stack.enter_context(socket.create_connection(listener.address)) for _ in "abcd"]
        callers[0].close()
        listener._accept()
        taken = [each.getpeername() for each in listener._strangers.values()]
        assert taken == [callers[1].getsockname()]


@synchronous
async def test_a_silent_peer_is_missed_and_then_heard_over_the_same_connection(
    tmp_path, monkeypatch
):
    async def held_up(*arguments):
        await may_answer.wait()
        return await serve(*arguments)

    async with healed(tmp_path) as (_, nodes):
        may_answer, serve, nodes[2]._serve = asyncio.Event(), nodes[2]._serve, held_up
        monkeypatch.setattr(peers, "SILENCE_S", 0.3)
        monkeypatch.setattr(messages, "HEARTBEAT_S", 3600)
        await until(lambda: all(2 in nodes[number]._peers.absent for number in (0, 1)))
        monkeypatch.setattr(calls, "dial", mock.AsyncMock(side_effect=TimeoutError))
        heard_at = (peer := nodes[0]._peers.all[2]).heard_at
        may_answer.set()
        await until(lambda: peer.heard_at > heard_at)


@synchronous
async def test_heartbeats_that_come_late_come_more_seldom(tmp_path, monkeypatch):
    async def queued(*arguments):
        await asyncio.sleep(0.5)
        return await put(*arguments)

    async with healed(tmp_path) as (cluster, nodes):
        beats, put = [], type(nodes[0]._transfers).put
        monkeypatch.setattr(type(nodes[0]._transfers), "put", queued)
        monkeypatch.setattr(
            Wire, "send_if_free", lambda wire, _: beats.append(asyncio.current_task())
        )
        monkeypatch.setattr(messages, "HEARTBEAT_S", 0.01)
        monkeypatch.setattr(store_node, "_PAUSE_PER_LATENESS", 1e9)
        monkeypatch.setattr(store_node, "_LONGEST_PAUSE_S", 3600)
        await store_of(cluster).put(1, 1, b"shard")
    assert len(beats) == len(set(beats)) >= 2
