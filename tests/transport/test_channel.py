import asyncio
import contextlib
import os
import socket
import struct

import msgspec
import pytest

from cotune.core import releases
from cotune.core.errors import CotuneError
from cotune.core.tickets import Address
from cotune.transport import ChannelClosed, Refused, connect, serve, tls
from cotune.transport.certificates import issue
from cotune.transport.sockets import Listener, dial, probe

ANY_PORT = Address("127.0.0.1", 0)
NODE = issue(b"secret", None)
TCP_REPAIR = 19
KEYS = {name: issue(b"secret", name) for name in ("alice", "bob")}


@contextlib.asynccontextmanager
async def echoing(**options):
    async def echo(channel):
        while True:
            channel.send(channel.identity.encode() + await channel.receive())

    with contextlib.closing(await serve(ANY_PORT, NODE, echo, **options)) as server:
        yield server


def test_a_probe_of_a_process_needs_more_than_its_kernel():
    async def run():
        async with echoing() as server:
            assert await probe(server.address, 30, of_process=True) == "listening"
            assert not server.refused
        assert await probe(server.address, 30, of_process=True) == "vacant"
        with socket.create_server(ANY_PORT) as paused:
            address = Address(*paused.getsockname())
            assert await probe(address, 30) == "listening"
            assert await probe(address, 0.2, of_process=True) == "silent"

    asyncio.run(run())


def test_messages_arrive_whole_and_in_order_though_receives_are_cancelled():
    messages = [b"", b"short", bytes(3_000_000), b"last"]

    async def run():
        async with echoing() as server:
            channel, answers = await connect(server.address, "bob", KEYS["bob"]), []
            for message in messages:
                channel.send(message)
            while len(answers) < len(messages):
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(0.001):
                        answers.append(await channel.receive())
            assert answers == [b"bob" + message for message in messages]
        with pytest.raises(ChannelClosed):
            await channel.receive()

    asyncio.run(run())


@pytest.mark.parametrize(
    ("identity", "key"),
    [("alice", KEYS["bob"]), ("eve", b""), ("bob", issue(b"other", "bob")), ("bob", NODE)],
)
def test_a_caller_without_its_key_is_refused(identity, key):
    async def run():
        async with echoing() as server:
            with pytest.raises(ConnectionError if key is NODE else Refused) as refusal:
                await connect(server.address, identity, key)
            assert key is NODE or identity in str(refusal.value)

    asyncio.run(run())


def test_a_caller_cannot_pose_as_a_listener():
    async def run():
        with contextlib.closing(await serve(ANY_PORT, KEYS["alice"], None)) as server:
            await connect(server.address, "bob", KEYS["bob"])

    with pytest.raises(Refused):
        asyncio.run(run())


def test_a_listener_of_the_first_release_is_refused():
    def pretend(_, writer):
        writer.write(b"cotune" + struct.pack("!H", 1) + b"n" * 16)
        writers.append(writer)

    async def run():
        async with await asyncio.start_server(pretend, "127.0.0.1") as server:
            with pytest.raises(Refused, match="an earlier cotune"):
                await connect(Address(*server.sockets[0].getsockname()), "bob", KEYS["bob"])
            # From Python 3.12, leaving a server waits for its connections.
            writers.pop().close()

    writers = []
    asyncio.run(run())


def test_another_version_is_refused_by_number(monkeypatch):
    async def run():
        async with echoing() as server:
            with pytest.raises(Refused, match=f"versions {tls.PROTOCOL_VERSION} and 9"):
                await connect(server.address, "bob", KEYS["bob"])

    async def say(sock, end, greeting):
        greeting.version = 9 if greeting.identity else greeting.version
        await really_say(sock, end, greeting)

    really_say = tls._say
    monkeypatch.setattr(tls, "_say", say)
    asyncio.run(run())


def test_each_end_learns_the_others_release_and_refuses_one_before_the_last(monkeypatch):
    async def run():
        async with echoing() as server:
            channel = await connect(server.address, "bob", KEYS["bob"])
            channel.abort()
            assert channel.release == releases.RELEASE
            monkeypatch.setattr(tls, "RELEASE", (0, 7))
            monkeypatch.setattr(tls, "PREVIOUS", (0, 6))
            monkeypatch.setattr(tls, "_say", say_as_0_5)
            with pytest.raises(Refused, match=r"cotune 0\.5 and cotune 0\.7 cannot work together"):
                await connect(server.address, "bob", KEYS["bob"])

    async def say_as_0_5(sock, end, greeting):
        fields = msgspec.structs.astuple(greeting)
        await really_say(sock, end, fields[:5] if greeting.identity else fields)

    really_say = tls._say
    asyncio.run(run())


@pytest.mark.parametrize("encrypted", [False, True], ids=["forged", "oversized"])
def test_a_bad_message_ends_its_channel_and_no_other(encrypted):
    async def run():
        async with echoing() as server:
            good = await connect(server.address, "bob", KEYS["bob"])
            session = await dial(server.address, "alice", KEYS["alice"], 30)
            forged = b"\x17\x03\x03\x00\x20" + bytes(32)
            with session.socket as bad:
                bad.send(session.tls.encrypt(struct.pack("!I", 1 << 31)) if encrypted else forged)
                assert await asyncio.get_running_loop().sock_recv(bad, 100) == b""
            good.send(b"!")
            assert await good.receive() == b"bob!"

    asyncio.run(run())


def test_listeners_keep_to_their_port_range_and_both_ends_mark_their_packets():
    async def run():
        async with echoing() as probe:
            port = probe.address.port
        accepted = asyncio.Queue()
        listener = Listener(ANY_PORT, NODE, accepted.put_nowait, (port, port), dscp=8)
        assert listener.address.port == port
        with pytest.raises(CotuneError, match=f"every port from {port} to {port} is in use"):
            Listener(ANY_PORT, NODE, accepted.put_nowait, (port, port))
        caller = await dial(listener.address, "bob", KEYS["bob"], 30, dscp=8)
        for session in caller, await accepted.get():
            with session.socket as sock:
                assert sock.getsockopt(socket.IPPROTO_IP, socket.IP_TOS) == 8 << 2
        listener.close()

    asyncio.run(run())


def test_a_forked_child_keeps_neither_the_port_nor_a_connection_open():
    async def run():
        near, far = socket.socketpair()
        async with echoing() as server:
            channel = await connect(server.address, "bob", KEYS["bob"])
            channel.send(b"1")
            await channel.receive()
            if not (child := os.fork()):
                near.close()
                far.send(b"running")
                far.recv(1)
                os._exit(0)
            near.recv(10)
            channel.send(b"2")
            assert await channel.receive() == b"bob2"
        try:
            async with asyncio.timeout(30):
                with pytest.raises(ChannelClosed):
                    await channel.receive()
            (await serve(server.address, NODE, None)).close()
        finally:
            near.close()
            os.waitpid(child, 0)

    asyncio.run(run())


@pytest.mark.parametrize("end", ["close", "abort", "exit", "reset"])
def test_only_an_exit_closes_a_channel_in_good_order_without_its_last_word(end):
    async def handle(channel):
        await channel.receive()
        channel.last_word = b"goodbye"
        if end == "reset":
            channel._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        getattr(channel, end, channel._writer.transport.abort)()

    async def run():
        with contextlib.closing(await serve(ANY_PORT, NODE, handle)) as server:
            channel, heard = await connect(server.address, "bob", KEYS["bob"]), []
            channel.send(b"hello")
            with pytest.raises(ChannelClosed):
                while True:
                    heard.append(await channel.receive())
            assert heard == [b"goodbye"] * (end in ("close", "abort"))
            assert channel.was_closed_by_peer == (end != "reset")

    asyncio.run(run())


def test_an_end_that_awaits_news_soon_learns_that_the_other_has_lost_the_connection():
    """In repair mode a socket closes without a word, as if a firewall had reset only that end."""

    async def vanish(channel):
        await channel.receive()
        await asyncio.sleep(0.3)  # All has been acknowledged.
        try:
            channel._socket.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        except PermissionError as error:
            errors.append(error)
        channel.abort()

    async def run():
        server = await serve(ANY_PORT, NODE, vanish)
        with contextlib.closing(server):
            channel = await connect(server.address, "bob", KEYS["bob"])
            channel.await_news(True)
            channel.send(b"")
            with pytest.raises(ChannelClosed):
                await asyncio.wait_for(channel.receive(), 15)

    errors = []
    asyncio.run(run())
    if errors:
        pytest.skip("repair mode needs CAP_NET_ADMIN")
