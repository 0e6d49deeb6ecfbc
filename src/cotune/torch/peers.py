"""Lets a signal to one rank reach all of them, in a job that lives in a process group.

One that had no signal would go on to wait in that group for the rank that has gone. A rank's death
is passed on as a signal too: the group cannot take it back, so the launcher must start all again.
So is its leaving the loop, but only once another rank has gone further, as all may leave there.
"""

import logging
import os
import selectors
import signal
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from enum import IntEnum
from math import inf
from threading import RLock, Thread, current_thread, main_thread
from typing import Any

import torch.distributed as dist
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from torch.distributed.distributed_c10d import _world

from cotune.core.errors import CotuneError
from cotune.core.tickets import derive_key
from cotune.transport import tcp
from cotune.transport.hosts import is_loopback, listening_address
from cotune.transport.sockets import close_in_children

# On a line, any other word is a signal's number.
_GOODBYE, _STAYING, _DESERTION, _DEATH = 0, 253, 254, 255
# Plus the place at which a script has left its loop.
_LEFT = 256
# Plus the collectives after which it makes no more.
_ENDED = 1 << 31
# A send may count on one rank only, so a higher count alone proves nothing.
_ENDED_PATIENCE_S = 2.0
_NONCE_BYTES, _TAG_BYTES, _NUMBER_BYTES = 12, 16, 4
_GREETING_S, _CONNECT_S = 30.0, 300.0
# A machine that is gone closes nothing. It is given up after half an hour, as by the process group.
_KEEPALIVE = {"idle_s": 30, "every_s": 30, "probes": 60}
# A wait for the process group is lengthened by this share of itself, within these bounds.
_LOOK_SHARE, _LOOK_S = 0.05, (0.00005, 0.02)

_log = logging.getLogger(__name__)


class Phase(IntEnum):
    """How far a script has come since its last step."""

    STEPPED, ASKED, COMPUTING, COMMITTING = range(4)


class Waits:
    # The running job is told how long its script has waited in a collective, and may raise.
    on_long: Callable[[float], object] = bool


class Peers:
    """Make it on all ranks together. Each has a line to rank 0 at `host`, which relays."""

    def __init__(self, host: str, secret: bytes = b"") -> None:
        self.has_lost_one = self._has_told = self._is_closed = self._is_leaving = False
        self._place, self._first_left, self._first_ended = 0, inf, inf
        self._pid, (self._lines, self._seal) = os.getpid(), _connect(host, secret)
        # The lines that may now end; and how often each, and this rank, has stayed after a signal.
        self._excused: set[socket.socket] = set()
        self._stays, self._own_stays = dict.fromkeys(self._lines, 0), 0
        # A further signal or a loss, which came before this rank was done with the last.
        self._put_off, self._hearing = 0, RLock()
        for line in self._lines:
            close_in_children(line)
            line.settimeout(None)
            tcp.keep_alive(line, **_KEEPALIVE)
            line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._thread = Thread(target=self._listen, name="cotune-signals", daemon=True)
        self._thread.start()

    def tell(self, number: int) -> None:
        """Safe in a handler. Until `stay`, only the first signal is passed on."""
        if not self._has_told:
            self._has_told = True  # First, as rank 0 passes it back too.
            self._send(number)

    def take_leave(self) -> None:
        """A signal now takes its course, so to any rank that stays this one's end is a death."""
        self._is_leaving = True

    def stay(self) -> None:
        """The script's handler has returned, and training goes on."""
        with self._hearing:
            self._is_leaving = False
            if self.has_lost_one or self._is_closed:
                return
            self._send(_STAYING)
            self._own_stays, self._has_told = self._own_stays + 1, False
            word, self._put_off = self._put_off, 0
            if word:
                self._hear(word)

    def reach(self, step: int, phase: Phase) -> None:
        """An aborted step does not take this rank back, as another may not have heard of that."""
        place = step * len(Phase) + phase
        self._place = max(place, self._place) if step == self._place // len(Phase) else place
        self._compare()

    def leave(self) -> None:
        if not self._has_told:
            self._send(_LEFT + self._place)

    def end_collectives(self) -> None:
        """A rank that waits for this one in a further collective then fails, as under stock."""
        self._hear_of_end(_ENDED + _collectives())

    def refuse_vain_wait(self) -> None:
        if self._first_ended < inf and _collectives() > self._first_ended:
            raise CotuneError("a rank has ended the training, or exited, and left this collective")

    def _hear_of_end(self, word: int) -> None:
        if word - _ENDED < self._first_ended:
            self._first_ended = word - _ENDED
            self._send(word)

    def _compare(self) -> None:
        if self._place > self._first_left and not (self._has_told or self._is_closed):
            self._hear(_DESERTION)

    def close(self) -> None:
        if self._is_closed or os.getpid() != self._pid:
            return
        self._is_closed = True  # First, as the other end hangs up when it hears this.
        if not self._is_leaving:
            self._send(_GOODBYE)
        for line in self._lines:
            with suppress(OSError):
                line.shutdown(socket.SHUT_RDWR)

    def _send(self, word: int) -> None:
        for line in self._lines if os.getpid() == self._pid else ():
            with suppress(OSError):
                self._seal.send(line, b"word", word)

    def _listen(self) -> None:
        with selectors.DefaultSelector() as selector:
            for line in self._lines:
                selector.register(line, selectors.EVENT_READ, line)
            while selector.get_map():
                for ready, _ in selector.select():
                    if (word := self._seal.receive(ready.data, b"word")) is None:
                        word = _DEATH
                        selector.unregister(ready.data)
                        ready.data.close()
                    with self._hearing:
                        self._take(word, ready.data)

    def _take(self, word: int, line: socket.socket) -> None:
        if word >= _ENDED:
            self._hear_of_end(word)
        elif word >= _LEFT:
            self._hear_of_leaving(word)
        elif word == _GOODBYE:
            self._excused.add(line)
        elif word == _STAYING:
            self._excused.discard(line)
            self._stays[line] += 1
        elif not (line in self._excused or self._is_closed):
            ahead = word >= _DESERTION or self._stays[line] - self._own_stays
            if ahead >= 0 and not self._has_told:
                self._hear(word)
            elif ahead > 0:
                self._put_off = max(self._put_off, word)

    def _hear(self, word: int) -> None:
        self.tell(word)
        if loss := {_DEATH: "died", _DESERTION: "left its loop alone"}.get(word):
            self.has_lost_one = True
            _log.error(
                "a worker has %s, so the others save the job and exit: launch all again", loss
            )
        os.kill(self._pid, signal.SIGTERM if loss else word)

    def _hear_of_leaving(self, word: int) -> None:
        if word - _LEFT < self._first_left:
            self._first_left = word - _LEFT
            self._send(word)
            self._compare()


class _Seal:
    """Under a key of this launch's, as the process group may carry `launch` in the clear."""

    def __init__(self, secret: bytes, launch: str) -> None:
        self._cipher = AESGCM(derive_key(secret, f"peers {launch}"))

    def send(self, line: socket.socket, kind: bytes, number: int) -> None:
        nonce = os.urandom(_NONCE_BYTES)
        line.sendall(nonce + self._cipher.encrypt(nonce, number.to_bytes(_NUMBER_BYTES), kind))

    def receive(self, line: socket.socket, kind: bytes) -> int | None:
        """None if the line has ended, or has been meddled with."""
        with suppress(OSError, InvalidTag, ValueError):
            sealed = line.recv(_NONCE_BYTES + _NUMBER_BYTES + _TAG_BYTES, socket.MSG_WAITALL)
            nonce, rest = sealed[:_NONCE_BYTES], sealed[_NONCE_BYTES:]
            return int.from_bytes(self._cipher.decrypt(nonce, rest, kind))
        return None


def _connect(host: str, secret: bytes) -> tuple[list[socket.socket], _Seal]:
    """Rank 0 listens only until all have come, and only on loopback if all call it there."""
    called: list[Any] = [None] * dist.get_world_size()
    dist.all_gather_object(called, host)
    if dist.get_rank():
        told: list[Any] = [None, None]
        dist.broadcast_object_list(told)
        port, seal = told[0], _Seal(secret, told[1])
        line = socket.create_connection((host, port), _CONNECT_S)
        seal.send(line, b"rank", dist.get_rank())
        return [line], seal
    address = listening_address(host) if set(called) == {host} and is_loopback(host) else ""
    both = socket.has_dualstack_ipv6() and not address
    family, others = socket.AF_INET6 if both else socket.AF_INET, dist.get_world_size() - 1
    lines: dict[int, socket.socket] = {}
    door = socket.create_server((address, 0), family=family, backlog=others, dualstack_ipv6=both)
    with door:
        door.settimeout(_CONNECT_S)
        seal = _Seal(secret, launch := os.urandom(32).hex())
        dist.broadcast_object_list([door.getsockname()[1], launch])
        while len(lines) < others:
            line = door.accept()[0]
            line.settimeout(_GREETING_S)
            if (rank := seal.receive(line, b"rank")) and rank not in lines:
                lines[rank] = line
            else:
                line.close()
    return list(lines.values()), seal


def _collectives() -> int:
    """Those that this rank has begun in groups of all ranks."""
    groups: list[Any] = [it for it in _world.pg_map if it.size() == dist.get_world_size()]
    return sum(int(it._get_sequence_number_for_group()) for it in groups)


@contextmanager
def interruptible_collectives(peers: Peers | None = None) -> Iterator[None]:
    """Nothing can end a wait in gloo, so in here the main thread waits outside."""
    stock = vars(dist.Work)["wait"]

    def wait(work: Any, *timeout: Any, **options: Any) -> Any:
        if not (timeout or options):
            watch(work, peers)
        return stock.__get__(work)(*timeout, **options)

    dist.Work.wait = wait  # type: ignore[method-assign,assignment]
    try:
        yield
    finally:
        dist.Work.wait = stock  # type: ignore[method-assign]


def watch(work: Any, peers: Peers | None = None) -> None:
    """Waits where it can see that the wait is in vain."""
    if current_thread() is not main_thread():
        return
    try:
        future = work.get_future()
    except RuntimeError:  # A send or a receive, which goes on only inside `wait`.
        return
    began, (least, most) = time.monotonic(), _LOOK_S
    while not future.done():
        if (waited_s := time.monotonic() - began) > _ENDED_PATIENCE_S:
            Waits.on_long(waited_s)
            if peers:
                peers.refuse_vain_wait()
        time.sleep(min(most, max(least, _LOOK_SHARE * (time.monotonic() - began))))
