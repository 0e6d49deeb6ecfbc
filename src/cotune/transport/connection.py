"""Moves records over one socket, on the event loop."""

import asyncio
import contextlib
import os
import socket
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import cache

from cotune.transport import tcp
from cotune.transport.frames import BadFrame, Outbox, Reader, Sink
from cotune.transport.pacer import LARGEST_WRITE, Pacer
from cotune.transport.sealing import Damaged, Opener, Sealer, overhead
from cotune.transport.throttle import Throttle
from cotune.transport.tls import Session

# A write this large is sealed and sent by a second thread, while the loop receives and adds.
_HANDED_OVER_BYTES = 1 << 19
# A reader that waits for the rest of a record wakes for no less of it than this.
_AWAITED_BYTES = 1 << 19
# More than the heartbeats of one tick.
_BULK_BYTES = 256


@cache
def _sender() -> ThreadPoolExecutor:
    return ThreadPoolExecutor(1, "cotune-sender")


os.register_at_fork(after_in_child=_sender.cache_clear)


class Connection:
    """Writes what is in `outbox`, and feeds `reader`. Call `redirect` first.

    One that crosses the spine has a `pacer`, and is sealed. Inside a pod, records go as they are.
    `scratch` may be shared by all connections on one loop. `helped` allows a second thread.
    """

    def __init__(
        self,
        session: Session,
        outbox: Outbox,
        reader: Reader,
        scratch: memoryview,
        pacer: Pacer | None,
        helped: bool,
    ) -> None:
        self._helped, self._awaited = helped, 1
        self._loop = asyncio.get_running_loop()
        sock = session.socket
        self._socket, self.outbox, self.reader, self._scratch = sock, outbox, reader, scratch
        self._pacer = pacer
        tcp.tune(sock)
        self._throttle = Throttle(sock, pacer, self.flush) if pacer else None
        self._sealer = Sealer(session.sending_key) if pacer else None
        self._opener = Opener(session.receiving_key) if pacer else None
        # The write in progress, less what the kernel has had room for.
        self._unsent: list[bytes | memoryview] = []
        # Seals it, on whichever thread first sends it.
        self._fill: Callable[[], None] | None = None
        self._sending: Future[int | OSError] | None = None
        self._flush_due = self._watching = self._closed = False
        # Set by traffic, and cleared by whoever watches for silence.
        self.heard = self.spoke = False
        self._received = tcp.Received(0, 0)
        self._loop.add_reader(sock.fileno(), self._read)

    def flush(self) -> None:
        """Make one write, and see to it that more follow. Other connections get turns between."""
        if self._closed or self._unsent:
            return
        limit = LARGEST_WRITE
        if self._throttle:
            if not (waiting := len(self.outbox)):
                self._throttle.idle()
            allowed = waiting and self._throttle.allowance(waiting + overhead(waiting))
            limit = allowed and allowed - overhead(min(allowed, waiting))
        of_frames = self.outbox.frame_bytes > 0
        pieces = self.outbox.take(limit) if limit else []
        if not pieces:
            return
        if self._sealer:
            sealed, self._fill = self._sealer.prepare(pieces)
            pieces = [sealed]
        if self._throttle:
            self._throttle.wrote(sum(map(len, pieces)), of_frames)
        self._unsent = pieces
        self._write()
        if of_frames and not self.outbox.frame_bytes:
            self._on_drained()

    def redirect(
        self, sink: Sink, on_drained: Callable[[], None], on_broken: Callable[[str], None]
    ) -> None:
        self.reader.redirect(sink)
        self._on_drained, self._on_broken = on_drained, on_broken

    def drop_frames(self) -> None:
        self.outbox.drop_all_frames()
        self.release_memory()

    def release_memory(self) -> None:
        """Stop reading from payloads, which may now change."""
        self._take_back(self._sending)
        self._unsent = [bytes(piece) for piece in self._unsent]

    def catch_up(self) -> None:
        """Notes what has come but completes no record, so that a slow peer is not silent."""
        if self._closed:
            return
        if self._awaited > 1:
            self._read()
        if self._opener and not self._closed:
            before, self._received = self._received, tcp.received(self._socket)
            is_stray = 0 < self._received.size - before.size < _BULK_BYTES
            self.heard |= self._received.packets != before.packets and not is_stray

    @property
    def round_trip_s(self) -> float:
        return tcp.info(self._socket).rtt

    def is_unanswered(self, seconds: float) -> bool:
        return tcp.is_unanswered(self._socket, seconds)

    def heed_cut(self) -> None:
        """What the kernel holds from before a cut must leave soon or never.

        Otherwise it would all go at once when a partition heals, at many times the new grant.
        """
        if self._throttle and self._pacer:
            offset = self._throttle.written
            self._loop.call_later(self._pacer.interval / 2, self._check_backlog, offset)

    def close(self, *, discard: bool) -> None:
        self._closed = True
        if self._socket.fileno() < 0:
            return
        self._take_back(self._sending)
        self._watch_for_room(False)
        self._loop.remove_reader(self._socket.fileno())
        if self._throttle:
            self._throttle.close()
        if discard:
            tcp.reset(self._socket)
        else:
            self._socket.close()

    def _check_backlog(self, offset: int) -> None:
        if self._closed or not (self._throttle and self._pacer):
            return
        if self._throttle.unacknowledged_before(offset) > 2 * self._pacer.burst_bytes:
            self._fail("the connection held more bytes than the new grant allows")

    def _write(self) -> None:
        if not self._helped or sum(map(len, self._unsent)) < _HANDED_OVER_BYTES:
            self._wrote(self._send(self._unsent))
            return
        self._watch_for_room(False)
        self._sending = _sender().submit(self._send, self._unsent)
        self._sending.add_done_callback(self._hand_back)

    def _hand_back(self, sending: Future[int | OSError]) -> None:
        with contextlib.suppress(RuntimeError):  # The loop has been closed meanwhile.
            self._loop.call_soon_threadsafe(self._take_back, sending)

    def _send(self, pieces: list[bytes | memoryview]) -> int | OSError:
        """Never blocks, and may run on another thread."""
        fill, self._fill = self._fill, None
        if fill:
            fill()
        try:
            return self._socket.sendmsg(pieces)
        except BlockingIOError:
            return 0
        except OSError as error:
            return error

    def _take_back(self, sending: Future[int | OSError] | None) -> None:
        """Finish a write that was handed over, waiting for its one system call if need be."""
        if sending is not None and sending is self._sending:
            self._sending = None
            self._wrote(sending.result())

    def _wrote(self, sent: int | OSError) -> None:
        if isinstance(sent, OSError):
            self._fail(f"the connection failed: {sent.strerror}")
            sent = sum(map(len, self._unsent))
        self.spoke = True
        self._unsent = _after(self._unsent, sent)
        self._watch_for_room(bool(self._unsent))
        if not self._unsent and len(self.outbox) and not self._flush_due:
            self._flush_due = True
            self._loop.call_soon(self._flush_again)

    def _watch_for_room(self, wanted: bool) -> None:
        if wanted and not self._watching:
            self._loop.add_writer(self._socket.fileno(), self._write)
        elif self._watching and not wanted:
            self._loop.remove_writer(self._socket.fileno())
        self._watching = wanted

    def _flush_again(self) -> None:
        self._flush_due = False
        self.flush()

    def _read(self) -> None:
        is_behind = self._awaited > 1
        if is_behind:  # The window keeps level with what has come, so that is counted first.
            self._receive()
        if self._throttle and not self._closed:
            self._read_acknowledgements(self._throttle)
        if not (is_behind or self._closed):
            self._receive()

    def _read_acknowledgements(self, throttle: Throttle) -> None:
        try:
            if throttle.read_acknowledgements():
                self.flush()
        except OSError as error:
            self._fail(f"the connection failed: {error.strerror}")

    def _receive(self) -> None:
        try:
            if not (self._receive_sealed(self._opener) if self._opener else self._receive_plain()):
                self._fail("the peer hung up")
        except BlockingIOError:
            pass
        except (BadFrame, Damaged) as error:
            self._fail(str(error))
        except OSError as error:
            self._fail(f"the connection failed: {error.strerror}")

    def _receive_plain(self) -> int:
        room = self.reader.room()
        buffers = [self._scratch] if room is None else [room, self._scratch]
        size = self._socket.recvmsg_into(buffers)[0]
        self.heard = True
        placed = 0 if room is None else min(size, len(room))
        if placed:
            self.reader.filled(placed)
        self.reader.feed(self._scratch[: size - placed])
        if self._helped and not self._closed:
            self._await(min(len(self.reader.room() or b"!"), _AWAITED_BYTES))
        return size

    def _await(self, size: int) -> None:
        if size != self._awaited:
            self._awaited = size
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size)

    def _receive_sealed(self, opener: Opener) -> int:
        size = self._socket.recv_into(opener.space)
        if size and self._throttle:
            self._throttle.received(size)
        for length, record in opener.records(size):
            room = self.reader.room()
            if room is not None and len(room) >= length:
                self.reader.filled(len(opener.open(record, room)))
            else:
                self.reader.feed(opener.open(record))
            # Not for every byte: after a changed length, heartbeats would never complete a record.
            self.heard = True
        if not self._closed:  # On a slow link, each packet would wake a thread.
            self._await(min(opener.missing, _AWAITED_BYTES))
        return size

    def _fail(self, why: str) -> None:
        # Reported on a later turn, so that no caller of `flush` finds its own state changed.
        if not self._closed:
            self._closed = True
            self._loop.call_soon(lambda: self._on_broken(why))


def _after(pieces: list[bytes | memoryview], size: int) -> list[bytes | memoryview]:
    """What is left of `pieces` without their first `size` bytes."""
    for index, piece in enumerate(pieces):
        if size < len(piece):
            return [memoryview(piece)[size:], *pieces[index + 1 :]]
        size -= len(piece)
    return []
