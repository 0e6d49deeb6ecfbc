"""A trial of `native_loop.c`, for two pods of one at 32 bits. journal/step.md has the result.

COTUNE_NATIVE_LOOP is "thread" or "inline", and then the path of the library. The loop obeys the
ceiling, but neither yields to a queue nor redoes anything, so its gain is an upper bound.
"""

import asyncio
import ctypes
import os
import socket
import time
from collections import deque
from functools import cache

from cotune.collective.post import Seat
from cotune.core.gradients import Floats

MODE, _, LIBRARY = os.environ.get("COTUNE_NATIVE_LOOP", "").partition(":")


class NativeLoop:
    def __init__(self, rank: int) -> None:
        address = "127.0.0.1", int(os.environ["COTUNE_PORT"]) + 7000
        keys = os.urandom(64)  # Sent in the clear, as this only times the cipher.
        if rank == 0:
            with socket.create_server(address) as server:
                self._socket = server.accept()[0]
            self._socket.sendall(keys[32:] + keys[:32])
        else:
            while (sock := socket.socket()).connect_ex(address):
                time.sleep(0.05)
            self._socket, keys = sock, sock.recv(64, socket.MSG_WAITALL)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._library, self._done = ctypes.CDLL(LIBRARY), os.eventfd(0)
        self._library.open_loop.restype = ctypes.c_void_p
        ends = self._socket.fileno(), self._done, keys[:32], keys[32:]
        self._loop = ctypes.c_void_p(self._library.open_loop(*ends, MODE == "thread"))
        self._waiting: deque[asyncio.Future[None]] = deque()
        asyncio.get_running_loop().add_reader(self._done, self._on_done)

    async def swap(self, own: Floats, out: Floats, rate: float, is_last: bool) -> None:
        places = ctypes.c_void_p(own.ctypes.data), ctypes.c_void_p(out.ctypes.data)
        self._waiting.append(done := asyncio.Future())
        self._library.add_job(
            self._loop, *places, ctypes.c_size_t(own.nbytes), ctypes.c_double(rate)
        )
        if MODE == "inline":
            self._library.turn(self._loop, is_last)
        await done

    def _on_done(self) -> None:
        for _ in range(os.eventfd_read(self._done)):
            self._waiting.popleft().set_result(None)


_of_rank = cache(NativeLoop)


async def swap(seat: Seat, own: Floats, out: Floats, is_last: bool) -> None:
    assert seat.pacer
    await _of_rank(seat.rank).swap(own, out, seat.pacer.bucket.rate, is_last)
