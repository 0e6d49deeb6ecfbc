"""Reads the kernel's queue counters over netlink, a hundred times faster than `tc -s` does.

Unlike a device's own counters, a queue's include the headers of every segment of a large send.
"""

import socket
import struct
from collections.abc import Iterator
from typing import NamedTuple

from cotune.lab.testbed.namespaces import Namespace

# From linux/netlink.h, rtnetlink.h and pkt_sched.h.
_MESSAGE = struct.Struct("=IHHII")  # length, type, flags, sequence, port
_QUEUE = struct.Struct("=BxxxiIII")  # family, device, handle, parent, info
_ATTRIBUTE = struct.Struct("=HH")  # length, type
_STATISTICS = struct.Struct("=QII")  # bytes, packets, drops
_GET_QUEUES = 38
_DUMP_REQUEST = 0x301
_ERROR, _DONE = 2, 3
_ROOT = 0xFFFF_FFFF
_STATISTICS_ATTRIBUTE = 3
_REPLY_BYTES = 1 << 16


class Count(NamedTuple):
    sent_bytes: int
    dropped_packets: int


class QueueCounters:
    """The root queue of every device in one namespace."""

    def __init__(self, namespace: Namespace) -> None:
        self._namespace = namespace
        self._devices: dict[int, str] = {}
        with namespace.entered():
            self._socket = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, socket.NETLINK_ROUTE)

    def read(self) -> dict[str, Count]:
        counts = {}
        for body in self._dump():
            _, device, _, parent, _ = _QUEUE.unpack_from(body)
            if parent != _ROOT:
                continue
            for kind, value in _attributes(body[_QUEUE.size :]):
                if kind == _STATISTICS_ATTRIBUTE:
                    sent, _, dropped = _STATISTICS.unpack_from(value)
                    counts[self._name(device)] = Count(sent, dropped)
        return counts

    def _name(self, device: int) -> str:
        if device not in self._devices:
            with self._namespace.entered():
                self._devices = dict(socket.if_nameindex())
        return self._devices[device]

    def _dump(self) -> Iterator[bytes]:
        header = _MESSAGE.pack(_MESSAGE.size + _QUEUE.size, _GET_QUEUES, _DUMP_REQUEST, 0, 0)
        self._socket.send(header + bytes(_QUEUE.size))
        while True:
            reply = self._socket.recv(_REPLY_BYTES)
            while reply:
                length, kind, *_ = _MESSAGE.unpack_from(reply)
                if kind == _DONE:
                    return
                if kind == _ERROR:
                    raise OSError("the kernel refused to list its queues")
                yield reply[_MESSAGE.size : length]
                reply = reply[_aligned(length) :]


def _attributes(data: bytes) -> Iterator[tuple[int, bytes]]:
    while data:
        length, kind = _ATTRIBUTE.unpack_from(data)
        yield kind, data[_ATTRIBUTE.size : length]
        data = data[_aligned(length) :]


def _aligned(length: int) -> int:
    return (length + 3) & ~3
