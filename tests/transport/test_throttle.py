import asyncio
import socket
import time
from contextlib import ExitStack

from cotune.core.configuration import Grant
from cotune.transport import tcp
from cotune.transport.pacer import Pacer
from cotune.transport.throttle import Throttle


def test_what_a_stalled_connection_sends_again_holds_up_the_others(monkeypatch):
    async def run(stalled, healthy):
        pacer, info = Pacer(1.0, 1.0, 0.005), tcp.info
        pacer.obey(Grant(1e5, 1e4))
        first, second = (Throttle(each, pacer, int) for each in (stalled, healthy))
        first.wrote(100, of_frames=True)
        monkeypatch.setattr(
            tcp, "info", lambda sock: info(sock)._replace(payload_bytes=90_000 * (sock is stalled))
        )
        assert second.allowance(100) == 0
        assert pacer.usage.capped.seconds > 0.5

    with ExitStack() as stack:
        address = stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()
        asyncio.run(run(*(stack.enter_context(socket.create_connection(address)) for _ in "ab")))


def test_bytes_that_stalled_count_as_sent_once(monkeypatch):
    async def run(sock):
        pacer, counts, now = Pacer(1.0, 1.0, 0.005), tcp.info(sock), time.monotonic()
        throttle = Throttle(sock, pacer, int)
        throttle.wrote(90_000, of_frames=True)
        throttle._poll(now + 5)
        counts = counts._replace(payload_bytes=100_000, packets=0)
        monkeypatch.setattr(tcp, "info", lambda _: counts)
        throttle._audit(now + 6)
        assert pacer.usage.sent_bytes == 100_000

    with ExitStack() as stack:
        address = stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()
        asyncio.run(run(stack.enter_context(socket.create_connection(address))))


def test_a_step_that_sends_nothing_still_knows_the_round_trip(monkeypatch):
    pacer, info = Pacer(1.0, 1.0, 0.005), tcp.info
    monkeypatch.setattr(tcp, "info", lambda sock: info(sock)._replace(least_rtt=0.07))
    with ExitStack() as stack:
        address = stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()
        Throttle(stack.enter_context(socket.create_connection(address)), pacer, int)
    pacer.begin(pacer.usage.progress)
    assert pacer.usage.round_trip_s == 0.07
