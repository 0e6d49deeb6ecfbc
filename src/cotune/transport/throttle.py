"""Decides when one connection over the spine may write, from its pacer and its kernel's reports."""

import asyncio
import socket
import time
from collections import deque
from collections.abc import Callable
from math import inf
from typing import NamedTuple

from cotune.transport import tcp
from cotune.transport.pacer import BURST_SHARE, Pacer, wire_bytes
from cotune.transport.pacing import TokenBucket, YieldingWindow, insistence

# How often the kernel's own counts are read while there is traffic.
_AUDIT_S = 0.01
# The kernel drops acknowledgement stamps when the receive buffer is full, and some have none.
_STAMP_PATIENCE_S = 0.02
# The kernel's smoothed round trip is fresh after so large a write. Unlike ours, it leaves out time
# spent waiting for a busy receiver, which is no queue on the link.
_MANY_BYTES = 1 << 16
_JUMBO_SEGMENT = 8948
_LEAST_RTT = 1e-5
_OFFSET_RANGE = 1 << 32


class _Write(NamedTuple):
    # The offset in the stream just past its last byte.
    end: int
    at: float
    # What the kernel stamps with.
    unix_time: float


class Throttle:
    """`wake` is called when a write that was refused may be worth trying again."""

    def __init__(self, sock: socket.socket, pacer: Pacer, wake: Callable[[], None]) -> None:
        self._socket, self._pacer, self._wake = sock, pacer, wake
        self._timer: asyncio.TimerHandle | None = None
        self._lane = TokenBucket(pacer.bucket.rate if pacer.other_pods > 1 else inf)
        if pacer.other_pods > 1:
            pacer.lanes.add(self._lane)
        tcp.stamp_acknowledgements(sock)
        # From zero, so that the first audit charges for the handshake.
        self._counts = tcp.info(sock)._replace(packets=0, payload_bytes=0)
        self._audited_at, self._header_bytes = -inf, tcp.header_bytes(sock)
        self._segment = min(self._counts.segment, _JUMBO_SEGMENT)
        least_rtt = max(self._counts.least_rtt, _LEAST_RTT)
        self._window = YieldingWindow(pacer.buffer_s, self._segment, least_rtt, pacer.protected)
        self._writes: deque[_Write] = deque()
        self._acknowledged, self.written = 0, tcp.unacknowledged(sock)
        self._heard_at = self._held_back_at = -inf
        # Bytes already taken from the bucket, and the time from which they may leave.
        self._paid: tuple[int, float] | None = None
        # Taken from the bucket since the last audit, less what the kernel had yet to send then.
        self._charged = 0
        # The same for the count of bytes sent, in which stalled ones must stand only once.
        self._counted = 0
        self._usage = pacer.usage
        self._usage.round_trip_s = max(self._usage.round_trip_s, self._counts.least_rtt)
        self._waiting_since: float | None = None

    def allowance(self, waiting: int) -> int:
        """How many of `waiting` bytes to write now; then call `wrote`."""
        now = time.monotonic()
        self._waiting_since = self._waiting_since or now
        if self._paid is None or self._paid[0] > self._pacer.lane_quantum:
            # What was paid for under a grant that has since been cut is forfeit.
            self._paid = None
            opens_at = self._opens_at(waiting, now)
            if opens_at > now:
                return self._wait(min(opens_at - now, self._patience(now)))
            self._paid = self._pay(
                min(waiting, self._window.quantum, self._pacer.lane_quantum), now
            )
        size, leaves_at = self._paid
        return size if leaves_at <= now else self._wait(leaves_at - now)

    def wrote(self, size: int, of_frames: bool) -> None:
        """Call just before the write, as a thread may wait for the interpreter just after."""
        now, usage = time.monotonic(), self._pacer.usage
        if not self._writes:
            self._heard_at = now
            self._pacer.audits.add(self._audit)
        self._paid = None
        self.written += size
        self._writes.append(_Write(self.written, now, time.time()))
        self._window.wrote(size, now)
        on_wire = wire_bytes(size, self._counts.segment)
        self._charged, self._counted = self._charged + on_wire, self._counted + on_wire
        if of_frames:
            usage.sent_bytes += on_wire
            usage.round_trip_s = self._counts.least_rtt
            usage.busy.cover(self._waiting_since or now, now + self._window.rtt)
        self._waiting_since = None

    def idle(self) -> None:
        self._paid = self._waiting_since = None

    def received(self, size: int) -> None:
        # A delayed acknowledgement would look like a queue to the peer.
        tcp.acknowledge_now(self._socket)
        self._pacer.usage.progress.received += size
        self._audit(time.monotonic())

    def read_acknowledgements(self) -> bool:
        """Returns whether there were any."""
        heard = False
        for offset, stamped_at in tcp.acknowledgements(self._socket):
            heard = True
            ahead = (offset - self._acknowledged) % _OFFSET_RANGE
            if ahead < _OFFSET_RANGE // 2:
                self._advance(self._acknowledged + ahead, stamped_at)
        return heard

    def unacknowledged_before(self, offset: int) -> int:
        return offset - (self.written - tcp.unacknowledged(self._socket))

    def close(self) -> None:
        self._pacer.audits.discard(self._audit)
        self._pacer.lanes.discard(self._lane)
        self._stop_waiting()

    def _stop_waiting(self) -> None:
        if self._timer is not None:
            self._timer.cancel()

    def _opens_at(self, waiting: int, now: float) -> float:
        if self._usage is not self._pacer.usage:
            self._usage = self._pacer.usage
            self._window.restart()
        if self._writes and now - self._heard_at >= _STAMP_PATIENCE_S:
            self._poll(now)
        in_flight = self.written - self._acknowledged if self._writes else 0
        if in_flight >= self._pacer.burst_bytes:
            return inf
        # A single packet, such as a vote, has no effect on the queue worth waiting for.
        opens_at = self._window.opens_at(in_flight) if waiting > self._segment else now
        if opens_at > now or self._window.quantum < min(waiting, self._pacer.lane_quantum):
            self._held_back_at = now
        return opens_at

    def _patience(self, now: float) -> float:
        return self._heard_at + _STAMP_PATIENCE_S - now if self._writes else inf

    def _pay(self, size: int, now: float) -> tuple[int, float]:
        # A stalled connection pays for nothing new, but its retransmissions must hold up the rest.
        for audit in {self._audit, *self._pacer.audits}:
            audit(now)
        pacer, sent = self._pacer, wire_bytes(size, self._counts.segment)
        leaves_at = max(pacer.bucket.take(sent, now), self._lane.take(sent * pacer.other_pods, now))
        if leaves_at > now:
            self._pacer.usage.capped.cover(now, leaves_at)
        return size, leaves_at

    def _audit(self, now: float) -> None:
        """Charge for what the kernel sent by itself: acknowledgements and retransmissions."""
        if now - self._audited_at < _AUDIT_S:
            return
        before, counts = self._counts, tcp.info(self._socket)
        packets = (counts.packets - before.packets) % _OFFSET_RANGE
        headers = packets * self._header_bytes
        sent = counts.payload_bytes - before.payload_bytes + headers
        extra, self._charged = max(0, sent - self._charged), max(0, self._charged - sent)
        self._pacer.bucket.repay(extra, now, self._pacer.interval)
        self._lane.repay(extra * self._pacer.other_pods, now, self._pacer.interval)
        self._pacer.usage.sent_bytes += max(0, sent - self._counted)
        self._counted = max(0, self._counted - sent)
        if counts.retransmissions != before.retransmissions:
            self._window.lost(now)
        self._window.dropped = counts.retransmissions - counts.duplicates
        self._counts, self._audited_at = counts, now

    def _poll(self, now: float) -> None:
        self.read_acknowledgements()
        self._heard_at = now
        if self._writes and now - self._writes[0].at > self._pacer.interval * BURST_SHARE:
            self._charged = 0  # Stalled bytes are charged again when the kernel does send them.
        offset = self.written - tcp.unacknowledged(self._socket)
        if self._writes and self._writes[0].end <= offset:
            self._advance(offset, None)

    def _advance(self, offset: int, stamped_at: float | None) -> None:
        size, self._acknowledged = offset - self._acknowledged, offset
        self._heard_at = now = time.monotonic()
        progress, last = self._pacer.usage.progress, None
        progress.delivered += size
        while self._writes and self._writes[0].end <= offset:
            last = self._writes.popleft()
        if not self._writes:
            self._pacer.audits.discard(self._audit)
        # The peer may delay the acknowledgement of a lone packet, so that says little.
        if last is None or size <= min(self._segment, self._pacer.lane_quantum // 2):
            return
        if stamped_at is None or size >= _MANY_BYTES:
            rtt = tcp.info(self._socket).rtt
        else:
            rtt = stamped_at - last.unix_time
        if not 0 < rtt <= now - last.at:
            rtt = now - last.at  # Someone has set the clock.
        self._window.floor, self._window.ceiling = self._pacer.floor, self._pacer.bucket.rate
        self._window.weight = self._pacer.priority * insistence(progress.share_left)
        self._window.acknowledged(size, max(rtt, _LEAST_RTT), now, self._held_back_at >= last.at)
        self._window.trail(progress.lag)

    def _wait(self, seconds: float) -> int:
        self._stop_waiting()
        self._timer = asyncio.get_running_loop().call_later(seconds, self._wake)
        return 0
