"""Other tenants' traffic.

A tenant has a near end in the pods and a far end beyond the spine. Its sockets are kept full,
and a token bucket in the kernel lets the load out. So the load is smooth and counts headers
exactly, even on a machine too busy to wake a process on time.
"""

import itertools
import math
import socket
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Literal, NamedTuple

from cotune.lab.testbed.counters import QueueCounters
from cotune.lab.testbed.namespaces import Namespace, connect, route
from cotune.lab.testbed.network import FAR_ZONES, TENANT_DEVICE, Direction, Network
from cotune.lab.testbed.shaping import FRAME_BYTES, counted, token_bucket
from cotune.transport.tcp import limit_unsent

Transport = Literal["udp", "tcp"]

_UDP_SEGMENT, _UDP_GRO = 103, 104
_DATAGRAM_BYTES = FRAME_BYTES - 42
# The usual `net.core.wmem_max`. UDP gets as many sockets as it takes to hold `_BACKLOG_S`.
_SOCKET_BYTES = 212_992
_BACKLOG_S = 0.08
_MOST_UDP_SOCKETS = 256
_ENDLESS_QUEUE_BYTES = 1 << 30
# A bucket cannot be shut, so a load of 0 is this trickle.
_LEAST_LOAD = 1e-4
_LEAST_RATE = 100.0
_DISCARD_PORT = 9


class _End(NamedTuple):
    namespace: Namespace
    address: str


class Tenant:
    """Loads both directions of some pods' links. It sends nothing until `set_load`."""

    def __init__(
        self, network: Network, transport: Transport, pods: Sequence[int], flows: int = 1
    ) -> None:
        self.transport = transport
        self.pods = tuple(pods)
        self.load = 0.0
        self._shape = network.shape
        self._ends: dict[Direction, Namespace] = {
            "up": Namespace.create(),
            "down": Namespace.create(),
        }
        self._counters = {way: QueueCounters(end) for way, end in self._ends.items()}
        self._wanted_bytes = 0.0
        self._changed_at = time.monotonic()
        self._sockets: list[tuple[socket.socket, socket.socket]] = []
        self._wakers: list[tuple[socket.socket, str]] = []
        for pod in self.pods:
            near, far = self._plug_in(network, pod)
            for source, sink in ((near, far), (far, near)):
                opened = _udp if transport == "udp" else _tcp
                self._sockets += opened(source, sink, self._shape.capacity, flows)
                self._wakers.append((_open(source, socket.SOCK_DGRAM), sink.address))
        self._set_rate(0)
        self._feeder: subprocess.Popen[bytes] | None = None

    def set_load(self, load: float) -> None:
        """Offer this share of each link's capacity from now on."""
        if load == self.load:
            return
        self._set_rate(load)
        self._feeder = self._feeder or self._start_feeder()
        self._wanted_bytes = self.wanted_bytes()
        self._changed_at = time.monotonic()
        self.load = load

    def wanted_bytes(self) -> float:
        """What the loads so far add up to, for each direction of each link."""
        elapsed = time.monotonic() - self._changed_at
        return self._wanted_bytes + elapsed * self.load * self._shape.capacity

    def sent_bytes(self, direction: Direction) -> dict[int, int]:
        """What the kernel really let out towards each pod's link."""
        counts = self._counters[direction].read()
        return {pod: counts[f"pod{pod}"].sent_bytes for pod in self.pods}

    def close(self) -> None:
        if self._feeder is not None:
            self._feeder.kill()
            self._feeder.wait()
        for end in (*itertools.chain(*self._sockets), *(waker for waker, _ in self._wakers)):
            end.close()

    def _plug_in(self, network: Network, pod: int) -> tuple[_End, _End]:
        near = _End(self._ends["up"], network.new_address(pod))
        far = _End(self._ends["down"], network.new_address(FAR_ZONES + pod))
        device, port = f"pod{pod}", f"{TENANT_DEVICE}{pod}-{far.address.rpartition('.')[2]}"
        for end, other, router in ((near, far, network.routers[pod]), (far, near, network.spine)):
            connect(end.namespace, device, router, port)
            end.namespace.ip(
                f"address add {end.address}/32 dev {device}",
                f"link set {device} gso_max_segs {self._shape.segments}",
                route(other.address, device),
            )
            router.ip(route(end.address, port))
            router.tc(counted(port))
        return near, far

    def _set_rate(self, load: float) -> None:
        rate = max(max(load, _LEAST_LOAD) * self._shape.capacity, _LEAST_RATE)
        buckets = [
            token_bucket(f"pod{pod}", rate, self._shape.burst_bytes, _ENDLESS_QUEUE_BYTES)
            for pod in self.pods
        ]
        for end in self._ends.values():
            end.tc(*buckets)
        # A bucket sleeps for as long as its old rate told it to, unless a new packet wakes it.
        for waker, address in self._wakers:
            with suppress(BlockingIOError):
                waker.sendto(b"", socket.MSG_DONTWAIT, (address, _DISCARD_PORT))

    def _start_feeder(self) -> subprocess.Popen[bytes]:
        senders = [sender.fileno() for sender, _ in self._sockets]
        # Datagrams count as delivered once they are past the link, so nothing reads them.
        sinks = [sink.fileno() for _, sink in self._sockets]
        receivers = sinks if self.transport == "tcp" else []
        for end in itertools.chain(*self._sockets):
            end.setblocking(False)
        write_bytes = _DATAGRAM_BYTES * self._shape.segments
        arguments = map(str, [write_bytes, *senders, "--", *receivers])
        return subprocess.Popen(
            [sys.executable, "-m", "cotune.lab.testbed.feeder", *arguments],
            # It holds every sink, or its writes would be refused while this process exits.
            pass_fds=senders + sinks,
        )


def _open(end: _End, kind: socket.SocketKind) -> socket.socket:
    with end.namespace.entered():
        opened = socket.socket(socket.AF_INET, kind)
    opened.bind((end.address, 0))
    return opened


def _udp(
    source: _End, sink: _End, capacity: float, flows: int
) -> Iterator[tuple[socket.socket, socket.socket]]:
    receiver = _open(sink, socket.SOCK_DGRAM)
    receiver.setsockopt(socket.IPPROTO_UDP, _UDP_GRO, 1)
    backlog_bytes = capacity * _BACKLOG_S
    count = min(math.ceil(backlog_bytes / _SOCKET_BYTES), _MOST_UDP_SOCKETS)
    for _ in range(count):
        sender = _open(source, socket.SOCK_DGRAM)
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, int(backlog_bytes / count))
        sender.setsockopt(socket.IPPROTO_UDP, _UDP_SEGMENT, _DATAGRAM_BYTES)
        sender.connect(receiver.getsockname())
        yield sender, receiver


def _tcp(
    source: _End, sink: _End, capacity: float, flows: int
) -> Iterator[tuple[socket.socket, socket.socket]]:
    unsent_bytes = max(int(capacity * _BACKLOG_S / 2 / flows), 4 * FRAME_BYTES)
    with _open(sink, socket.SOCK_STREAM) as listener:
        listener.listen()
        for _ in range(flows):
            sender = _open(source, socket.SOCK_STREAM)
            sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
            limit_unsent(sender, unsent_bytes)
            sender.connect(listener.getsockname())
            yield sender, listener.accept()[0]
