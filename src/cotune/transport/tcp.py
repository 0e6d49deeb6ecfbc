"""What Linux tells, and lets us choose, about one TCP connection.

See tcp(7), and Documentation/networking/timestamping.rst in the kernel's source.
"""

import contextlib
import fcntl
import socket
import struct
import termios
from collections.abc import Iterator
from typing import NamedTuple

# Ethernet, IPv4 and TCP with timestamps.
PACKET_HEADER_BYTES = 66

_IPV6_EXTRA_BYTES = 20
_TCP_INFO, _TCP_QUICKACK, _TCP_CONGESTION, _TCP_RTO_MAX_MS, _TCP_RTO_MIN_US = 11, 12, 13, 44, 45
# Numbers, since a Python that was built against old headers lacks some of the names.
_TCP_USER_TIMEOUT, _TCP_NOTSENT_LOWAT = 18, 25
_SO_TIMESTAMPING = 37
_MSG_ERRQUEUE = 0x2000
# SOF_TIMESTAMPING_: SOFTWARE, OPT_ID, TX_ACK and OPT_TSONLY.
_STAMP_ACKNOWLEDGEMENTS = 1 << 4 | 1 << 7 | 1 << 9 | 1 << 11
# Of struct tcp_info: snd_mss, rtt, total_retrans, segs_out, min_rtt, bytes_sent, bytes_retrans,
# dsack_dups.
_INFO = struct.Struct("=16xI 48xI 28xI 32xI 8xI 48xQ Q I")
# And bytes_received, data_segs_in.
_RECEIVED = struct.Struct("=128xQ 16xI")
# And retransmits, probes, last_data_recv, last_ack_recv.
_SILENCE = struct.Struct("=2xBB 48xII")
_TIMESPEC = struct.Struct("@ll")
# Of struct sock_extended_err: ee_data, the offset of the last byte acknowledged.
_EXTENDED_ERROR = struct.Struct("=12xI")
_ANCILLARY_BYTES = 256
# The default of 200 ms is longer than most of our transfers, and a loss at the end waits it out.
_LEAST_RETRY_US = 30_000
# Bounds how long a connection stays quiet after a partition has healed.
_MOST_RETRY_MS = 1000
# Linux's usual. With such quick retries it would give up after 15 s, even while packets arrive.
_PATIENCE_S = 900


class Info(NamedTuple):
    segment: int
    rtt: float
    least_rtt: float
    retransmissions: int
    packets: int
    # Retransmissions included.
    payload_bytes: int
    resent_bytes: int
    # Retransmissions that the peer has reported as needless.
    duplicates: int


class Received(NamedTuple):
    # Bytes that have arrived in order, read or not.
    size: int
    # Those with data, even if it is repeated or waits behind a lost packet.
    packets: int


def tune(sock: socket.socket, patience_s: int = _PATIENCE_S) -> None:
    """Each option is a gain where the kernel has it and allows it; none is needed."""
    # BBR, often the default, paces by its own estimate, which would pass for a queue. Any user may
    # choose reno, and cubic replaces it where allowed.
    options: list[tuple[int, int | bytes]] = [
        (_TCP_CONGESTION, b"reno"),
        (_TCP_CONGESTION, b"cubic"),
        (_TCP_RTO_MIN_US, _LEAST_RETRY_US),
        (_TCP_RTO_MAX_MS, _MOST_RETRY_MS),
        (_TCP_USER_TIMEOUT, 1000 * patience_s),
    ]
    for option, value in options:
        with contextlib.suppress(OSError):
            sock.setsockopt(socket.IPPROTO_TCP, option, value)


def keep_alive(sock: socket.socket, idle_s: int, every_s: int, probes: int) -> None:
    """So that an end that only reads learns that the other is gone."""
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name, value in ("IDLE", idle_s), ("INTVL", every_s), ("CNT", probes):
        if option := getattr(socket, f"TCP_KEEP{name}", None):
            sock.setsockopt(socket.IPPROTO_TCP, option, value)


def block_for(sock: socket.socket, seconds: float) -> None:
    """A call without MSG_DONTWAIT then waits so long at most, and returns what it has moved."""
    sock.setblocking(True)
    timeval = _TIMESPEC.pack(*divmod(max(1, round(seconds * 1e6)), 1_000_000))
    for option in socket.SO_RCVTIMEO, socket.SO_SNDTIMEO:
        sock.setsockopt(socket.SOL_SOCKET, option, timeval)


def limit_unsent(sock: socket.socket, size: int) -> None:
    """The socket takes more only while fewer bytes than this wait to be sent."""
    sock.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, size)


def reset(sock: socket.socket) -> None:
    """Close, and have the kernel drop what it has not yet sent."""
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    sock.close()


def acknowledge_now(sock: socket.socket) -> None:
    sock.setsockopt(socket.IPPROTO_TCP, _TCP_QUICKACK, 1)


def header_bytes(sock: socket.socket) -> int:
    """Of each packet. An IPv4 caller of an IPv6 socket shows as ::ffff:a.b.c.d."""
    return PACKET_HEADER_BYTES + (0 if "." in sock.getsockname()[0] else _IPV6_EXTRA_BYTES)


def info(sock: socket.socket) -> Info:
    raw = sock.getsockopt(socket.IPPROTO_TCP, _TCP_INFO, _INFO.size).ljust(_INFO.size, b"\0")
    segment, rtt_us, retransmissions, packets, least_rtt_us, *rest = _INFO.unpack(raw)
    return Info(segment, rtt_us / 1e6, least_rtt_us / 1e6, retransmissions, packets, *rest)


def received(sock: socket.socket) -> Received:
    raw = sock.getsockopt(socket.IPPROTO_TCP, _TCP_INFO, _RECEIVED.size)
    return Received(*_RECEIVED.unpack(raw.ljust(_RECEIVED.size, b"\0")))


def is_unanswered(sock: socket.socket, seconds: float) -> bool:
    """Whether the kernel has had to repeat itself, and no packet has come back for so long.

    A busy or paused process never causes this, as its kernel answers for it.
    """
    try:
        raw = sock.getsockopt(socket.IPPROTO_TCP, _TCP_INFO, _SILENCE.size)
    except OSError:
        return False
    repeats, probes, *ages_ms = _SILENCE.unpack(raw.ljust(_SILENCE.size, b"\0"))
    return bool(repeats + probes and min(ages_ms) >= 1000 * seconds)


def unacknowledged(sock: socket.socket) -> int:
    """Bytes written that the peer has not yet acknowledged, sent or not."""
    return int(struct.unpack("i", fcntl.ioctl(sock, termios.TIOCOUTQ, bytes(4)))[0])


def stamp_acknowledgements(sock: socket.socket) -> None:
    """From now on the socket turns readable whenever a write has been acknowledged."""
    with contextlib.suppress(OSError):
        sock.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPING, _STAMP_ACKNOWLEDGEMENTS)


def acknowledgements(sock: socket.socket) -> Iterator[tuple[int, float]]:
    """(Bytes acknowledged so far, modulo 2**32; the kernel's Unix time when they were)."""
    while True:
        try:
            _, ancillary, _, _ = sock.recvmsg(0, _ANCILLARY_BYTES, _MSG_ERRQUEUE)
        except BlockingIOError:
            return
        (_, _, stamp), (_, _, error) = ancillary
        seconds, nanoseconds = _TIMESPEC.unpack_from(stamp)
        yield _EXTENDED_ERROR.unpack_from(error)[0] + 1, seconds + nanoseconds / 1e9
