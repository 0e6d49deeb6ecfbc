"""One sealed connection for checkpoints. It carries messages, and data that is opened in place."""

import asyncio
import contextlib
import os
import socket
import struct
import threading
import time
from collections import Counter, deque
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from math import inf
from typing import Any

import msgspec

from cotune.core.configuration import Grant
from cotune.core.pages import HUGE_PAGE_BYTES, mapping
from cotune.storage.checkpoints.hedging import in_thread
from cotune.transport import pacer as pacing
from cotune.transport import tcp
from cotune.transport.metering import Meter, Pacer
from cotune.transport.pacing import RoundBytes
from cotune.transport.sealing import RECORD_BYTES, Damaged, Opener, Sealer, overhead
from cotune.transport.throttle import Throttle
from cotune.transport.tls import Session

FRAME_BYTES = RECORD_BYTES

# Of a frame: whether it is data, and its size. Of a sealed record: its size, and then its tag's.
_HEADER, _LENGTH, _TAG_BYTES = struct.Struct("!?I"), struct.Struct("!I"), 16
_MAX_MESSAGE_BYTES = 1 << 30
# The kernel ends a connection whose other machine has acknowledged nothing for so long.
_PATIENCE_S = 60
_IDLE_BUFFER_KEPT_S = 60.0
# Bytes that wait in a socket leave in a burst later, which the pacer never allowed.
_UNSENT_BYTES = 16 << 10
# Another thread moves so large a frame, as one core manages only about 1.5 GB/s and a worker's loop
# has gradients to move. After so long it leaves the rest, or the wait for the socket, to the loop.
_LARGE_BYTES, _THREAD_WAIT_S = 256 << 10, 0.03
# On two cores, handing frames over only costs time.
_THREADS = 16 if len(os.sched_getaffinity(0)) > 2 else 0


class _Thread(threading.local):
    # It waits inside a socket call, as it must win the interpreter back after each.
    may_block = False


_this_thread = _Thread()


def helper_threads(count: int, name: str) -> ThreadPoolExecutor:
    """Those that may `offer` data to a wire, and `take` it."""
    return ThreadPoolExecutor(count, name, setattr, (_this_thread, "may_block", True))


@cache
def _threads() -> ThreadPoolExecutor:
    return helper_threads(_THREADS, "cotune-store")


os.register_at_fork(after_in_child=_threads.cache_clear)


class Buffers:
    """Aligned to pages, and used again: a page's first use costs more than all else here."""

    def __init__(self, size: int, most_kept: int) -> None:
        self._size = size
        # Each with when it was last used. A burst's go once they have been idle for a while.
        self._free: deque[tuple[float, memoryview]] = deque(maxlen=most_kept)

    @contextlib.contextmanager
    def lend(self) -> Iterator[memoryview]:
        try:
            _, buffer = self._free.pop()
        except IndexError:
            buffer = memoryview(mapping(self._size + -self._size % HUGE_PAGE_BYTES))
        try:
            yield buffer
        finally:
            self._free.append((now := time.monotonic(), buffer))
            with contextlib.suppress(IndexError):  # Another thread has taken the last.
                while self._free[0][0] < now - _IDLE_BUFFER_KEPT_S:
                    self._free.popleft()


_records = Buffers(RECORD_BYTES + _TAG_BYTES, most_kept=16)
# By pacer, the wires that are writing under it. They share its floor.
_writers: Counter[Pacer | None] = Counter()
# It yields True whenever the socket is empty, so any thread can take it further.
_Read = Iterator[bool]


class Wire:
    """One task may read while another writes. After an error or a cancellation, close it."""

    def __init__(self, session: Session, most_bytes: int = _MAX_MESSAGE_BYTES) -> None:
        self._socket, self._most_bytes = session.socket, most_bytes
        tcp.tune(self._socket, _PATIENCE_S)
        tcp.block_for(self._socket, _THREAD_WAIT_S)
        self._sealer, self._opener = Sealer(session.sending_key), Opener(session.receiving_key)
        self._unread = self._unsent = memoryview(b"")
        # The next frame's header: its bytes, the read of them, and then what they say.
        self._header = memoryview(bytearray(_HEADER.size))
        self._header_read: _Read | None = None
        self._frame: tuple[bool, int] | None = None
        # A read that `take` has left unfinished, with the sizes of its frames.
        self._data_read: tuple[_Read, list[int]] | None = None
        self._throttle: Throttle | None = None
        self._may_write = asyncio.Event()
        self._writing = threading.Lock()
        self.silence_s = inf
        # It holds from the next `yield_to_tenants`.
        self.ceiling = inf
        self.heard_at = -inf

    @property
    def is_idle(self) -> bool:
        """Open, with nothing to read."""
        try:
            self._socket.recv(1, socket.MSG_DONTWAIT)
        except OSError as error:
            return isinstance(error, BlockingIOError)
        return False

    def yield_to_tenants(self, buffer_s: float, floor: float) -> None:
        """Data then follows the spine's queue. Some task must be reading, to sense that."""
        if self._throttle is None:
            self._window = pacing.Pacer(1.0, 1.0, buffer_s)
            self._throttle = Throttle(self._socket, self._window, lambda: self._may_write.set())
        self._window.obey(Grant(self.ceiling, floor))
        self._window.begin(RoundBytes(0))

    def close(self) -> None:
        self._header_read = self._data_read = None
        if self._throttle:
            self._throttle.close()
        if self._socket.fileno() >= 0:
            tcp.reset(self._socket)

    async def await_hang_up(self) -> None:
        """After a last word, which to hang up first could lose."""
        self.silence_s = _PATIENCE_S
        while True:
            await self._finish(self._fill(memoryview(bytearray(_UNSENT_BYTES))))
            await asyncio.sleep(0)

    async def send(self, message: object) -> None:
        await self.flush()
        self._seal(False, msgspec.msgpack.encode(message))
        await self.flush()

    def send_if_free(self, message: object) -> None:
        """For a heartbeat, which is needless while other bytes are on their way."""
        if not self._writing.acquire(blocking=False):
            return
        try:
            if not self._unsent:
                self._seal(False, msgspec.msgpack.encode(message))
            self._push()
        finally:
            self._writing.release()

    def offer(self, data: memoryview) -> int:
        """On a helper thread that the writing task waits for. Counts what has gone in a moment.

        That task must `write` the rest, or `flush`. It then hears of any error.
        """
        return self._push_frames(data) if self._is_for_a_thread(len(data)) else 0

    def take(self, room: memoryview) -> int:
        """On a helper thread that the reading task waits for. Counts what has come in a moment.

        If that is nothing, the task must `receive` into the same room.
        """
        if not self._is_for_a_thread(len(room)) or self._lacks_header():
            return 0
        if next(read := self._read_data(room, sizes := list[int]()), False):
            self._data_read = read, sizes
            return 0
        return sum(sizes)

    async def flush(self) -> None:
        self._push()
        while self._unsent:
            await self._ready(to_write=True)
            self._push()

    async def write(self, data: memoryview, pacer: Pacer | None = None) -> None:
        _writers[pacer] += 1
        try:
            await self._write(data, pacer)
        finally:
            _writers[pacer] -= 1
            if not _writers[pacer]:
                del _writers[pacer]

    async def _write(self, data: memoryview, pacer: Pacer | None) -> None:
        meter = pacer and Meter(pacer)
        if meter and pacer:
            meter.begin(self._socket)
            tcp.limit_unsent(self._socket, max(_UNSENT_BYTES, pacer.quantum // 8))
        while data:
            if pacer and self._throttle:
                self._window.floor = pacer.floor / _writers[pacer]
            most = pacing.LARGEST_BATCH if self._is_for_a_thread(len(data)) else FRAME_BYTES
            size = min(len(data), most, max(pacer.quantum, 1) if pacer else most)
            size = await self._allowed(size)
            if meter and pacer:
                await meter.await_room(self._socket)
                await pacer.spend(frame_size(size))
            else:
                await asyncio.sleep(0)
            await self._send_data(data[:size])
            data = data[size:]

    async def receive(self, kind: Any, room: memoryview | None = None) -> Any:
        """A message of that kind; or the count of bytes of data that have come into `room`.

        It may wait a moment for more data, until `room` has no more than a frame's size left.
        """
        if self._data_read:
            (read, sizes), self._data_read = self._data_read, None
            await self._finish(read)
            return sum(sizes)
        await self._finish(iter(self._lacks_header, False))
        assert self._frame
        is_data, size = self._frame
        if size > (len(room or b"") if is_data else self._most_bytes) or not size:
            raise Damaged(f"a frame of {size} bytes was not expected")
        if is_data and room:
            read = self._read_data(room, sizes := [])
            if self._is_for_a_thread(size):
                await in_thread(_threads(), next, read, False)
            await self._finish(read)
            return sum(sizes)
        self._frame, message = None, memoryview(bytearray(size))
        await self._finish(self._read(message))
        try:
            return msgspec.msgpack.decode(message, type=kind)
        except msgspec.DecodeError as error:
            raise Damaged(f"a message cannot be made out: {error}") from None

    async def _allowed(self, size: int) -> int:
        while self._throttle:
            self._may_write = asyncio.Event()
            if allowed := self._throttle.allowance(size):
                return min(size, allowed)
            await self._may_write.wait()
        return size

    async def _send_data(self, data: memoryview) -> None:
        await self.flush()
        while data:
            if self._is_for_a_thread(len(data)):
                data = data[await in_thread(_threads(), self._push_frames, data) :]
            else:
                data = data[self._push_frames(data) :]
            await self.flush()

    def _is_for_a_thread(self, size: int) -> bool:
        return bool(_THREADS) and size >= _LARGE_BYTES and not self._throttle

    def _push_frames(self, data: memoryview) -> int:
        """Counts what it has sealed. A socket that has failed does so again in `flush`."""
        sealed, deadline = 0, _deadline()
        with self._writing, contextlib.suppress(OSError):
            self._push()
            while not self._unsent and (frame := data[sealed : sealed + FRAME_BYTES]):
                self._seal(True, frame)
                sealed += len(frame)
                self._push()
                if time.monotonic() > deadline:
                    break
        return sealed

    def _seal(self, is_data: bool, content: bytes | memoryview) -> None:
        self._unsent = self._sealer.seal([_HEADER.pack(is_data, len(content)), content])
        if self._throttle:
            self._throttle.wrote(len(self._unsent), of_frames=False)

    def _push(self) -> None:
        flags = 0 if _this_thread.may_block else socket.MSG_DONTWAIT
        with contextlib.suppress(BlockingIOError):
            if self._unsent:
                self._unsent = self._unsent[self._socket.send(self._unsent, flags) :]

    def _lacks_header(self) -> bool:
        if not self._frame:
            read, self._header_read = self._header_read or self._read(self._header), None
            if next(read, False):
                self._header_read = read
            else:
                self._frame = _HEADER.unpack(self._header)
        return not self._frame

    def _read_data(self, room: memoryview, sizes: list[int]) -> _Read:
        """Adds the size of each frame that it has read."""
        deadline = _deadline()
        while self._frame and self._frame[0] and 0 < (size := self._frame[1]) <= len(room):
            self._frame = None
            yield from self._read(room[:size])
            sizes.append(size)
            room = room[size:]
            if len(room) <= FRAME_BYTES or time.monotonic() > deadline or self._lacks_header():
                return

    def _read(self, room: memoryview) -> _Read:
        while room:
            if count := min(len(room), len(self._unread)):
                room[:count], self._unread = self._unread[:count], self._unread[count:]
                room = room[count:]
                continue
            yield from self._fill(length := memoryview(bytearray(_LENGTH.size)))
            if not 0 < (size := _LENGTH.unpack(length)[0]) <= RECORD_BYTES:
                raise Damaged(f"a sealed record cannot have {size} bytes")
            with _room_for_record(size) as record:
                yield from self._fill(sealed := record[: size + _TAG_BYTES])
                if size <= len(room):
                    room = room[len(self._opener.open(sealed, room)) :]
                else:
                    self._unread = self._opener.open(sealed, memoryview(bytearray(size)))

    def _fill(self, room: memoryview) -> _Read:
        while room:
            flags = socket.MSG_WAITALL if _this_thread.may_block else socket.MSG_DONTWAIT
            with contextlib.suppress(BlockingIOError):
                if not (count := self._socket.recv_into(room, 0, flags)):
                    raise ConnectionResetError("it hung up")
                room, self.heard_at = room[count:], time.monotonic()
            if room:
                # A delayed acknowledgement would look like a queue to the sender.
                tcp.acknowledge_now(self._socket)
                yield True

    async def _finish(self, read: _Read) -> None:
        since = time.monotonic()
        for _ in read:
            if time.monotonic() - max(since, self.heard_at) >= self.silence_s:
                raise TimeoutError("it fell silent")
            if self._throttle and self._throttle.read_acknowledgements():
                self._may_write.set()
            await self._ready(to_write=False)

    async def _ready(self, to_write: bool) -> None:
        loop, ready, file = asyncio.get_running_loop(), asyncio.Event(), self._socket.fileno()
        (loop.add_writer if to_write else loop.add_reader)(file, ready.set)
        timer = loop.call_later(min(self.silence_s, _PATIENCE_S), ready.set)
        try:
            await ready.wait()
        finally:
            timer.cancel()
            (loop.remove_writer if to_write else loop.remove_reader)(file)


def frame_size(data_bytes: int) -> int:
    """At most, once it is sealed."""
    return _HEADER.size + data_bytes + overhead(data_bytes)


def _room_for_record(size: int) -> contextlib.AbstractContextManager[memoryview]:
    if size >= _LARGE_BYTES:
        return _records.lend()
    return contextlib.nullcontext(memoryview(bytearray(size + _TAG_BYTES)))


def _deadline() -> float:
    """For going on to another frame. The loop has other work, so it never does."""
    return time.monotonic() + _THREAD_WAIT_S if _this_thread.may_block else -inf
