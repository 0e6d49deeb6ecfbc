"""One replica's time as the ledger's only writer."""

import asyncio
import contextlib
from bisect import bisect_left, bisect_right, insort
from collections import deque
from typing import NamedTuple

from cotune.core.transactions import Outcome, Transaction
from cotune.storage.ledger.checksum import checksum, read_checked
from cotune.storage.ledger.members import MAX_REQUEST_BYTES, Members, Point
from cotune.storage.ledger.seat import Seat, move_seat

HEARTBEAT_S = 0.2
# A leader that can save nothing for this long steps down, so that its jobs look for another.
STEP_DOWN_S = 3.0
# One request holds a full batch and one more transaction.
MAX_TRANSACTION_BYTES = MAX_REQUEST_BYTES // 2
_BATCH_BYTES = MAX_REQUEST_BYTES // 16
_BYTES_PER_CHANGE = 32

Changes = dict[str, bytes | None]


class _Waiting(NamedTuple):
    transaction: Transaction
    outcome: asyncio.Future[Outcome]


class Term:
    """Made by `Ledger.campaign`.

    Transactions are applied once each, in the order of the calls to `commit`. Since nobody else
    writes, their conditions are judged against a copy in memory, and all that are waiting go to
    etcd as one write.
    """

    def __init__(self, members: Members, seat: Seat, start: Point) -> None:
        # Larger for each later term.
        self.number = start.revision
        # The whole ledger, as saved. Callers only read it.
        self.values: dict[str, bytes] = {}
        # In order, so that a deletion need not look at them all.
        self._keys: list[str] = []
        self._checksum = 0
        self._members, self._seat, self._cluster_id = members, seat, start.cluster_id
        self._waiting: deque[_Waiting] = deque()
        self._work = asyncio.Event()
        self._why_ended = "it resigned"
        self._writer = asyncio.create_task(self._write_until_deposed())
        self._writer.add_done_callback(self._depose_waiting)

    async def load(self) -> None:
        self.values = await read_checked(self._members)
        self._keys, self._checksum = sorted(self.values), checksum(self.values)

    def commit(self, transaction: Transaction) -> asyncio.Future[Outcome]:
        """After DEPOSED or UNKNOWN the term is over. Raises ValueError if it is too large."""
        if (size := _size(transaction.put)) > MAX_TRANSACTION_BYTES:
            raise ValueError(f"a transaction of {size} bytes is over {MAX_TRANSACTION_BYTES}")
        outcome: asyncio.Future[Outcome] = asyncio.get_running_loop().create_future()
        if self._writer.done():
            outcome.set_result(Outcome.DEPOSED)
        else:
            self._waiting.append(_Waiting(transaction, outcome))
            self._work.set()
        return outcome

    async def ended(self) -> str:
        """Wait for the end of the term, and say why it came."""
        await asyncio.wait([self._writer])
        if not self._writer.cancelled():
            self._writer.result()
        return self._why_ended

    def resign(self) -> None:
        self._writer.cancel()

    async def _write_until_deposed(self) -> None:
        try:
            while await self._write_batch():
                if not self._waiting:
                    self._work.clear()
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout(HEARTBEAT_S):
                            await self._work.wait()
        except TimeoutError:
            self._why_ended = f"no majority of the replicas saved a write in {STEP_DOWN_S:g} s"

    async def _write_batch(self) -> bool:
        """Save what is waiting, or only a heartbeat. False if the term is over."""
        changes, verdicts = self._take_batch()
        seat = self._seat.next()
        moved = checksum(changes) ^ checksum({key: self.values.get(key) for key in changes})
        total = self._checksum ^ moved
        try:
            async with asyncio.timeout(STEP_DOWN_S):
                point, now = await move_seat(self._members, self._seat, seat, changes, total)
                if now != seat or point.cluster_id != self._cluster_id:
                    taken = now is not None and now.token != seat.token
                    self._why_ended = "another replica took over" if taken else "etcd restarted"
                    return False
                await self._members.saved(point)
            self._seat = seat
            self._checksum ^= moved
            self._remember(changes)
            for outcome, verdict in verdicts:
                _settle(outcome, verdict)
            return True
        finally:
            for outcome, _ in verdicts:
                _settle(outcome, Outcome.UNKNOWN)

    def _take_batch(self) -> tuple[Changes, list[tuple[asyncio.Future[Outcome], Outcome]]]:
        """Transactions that touch different keys, so that a watcher misses no value."""
        batch: Changes = {}
        verdicts = []
        size = 0
        while self._waiting and size < _BATCH_BYTES:
            transaction, outcome = self._waiting[0]
            if _touches(transaction, batch):
                break
            self._waiting.popleft()
            if holds := transaction.holds(self.values):
                deleted = (key for it in transaction.delete_prefixes for key in self._under(it))
                changes = {**dict.fromkeys(deleted), **transaction.put}
                batch |= changes
                size += _size(changes)
            verdicts.append((outcome, Outcome.SAVED if holds else Outcome.CONFLICT))
        return batch, verdicts

    def _under(self, prefix: str) -> list[str]:
        end = bisect_right(self._keys, prefix, key=lambda key: key[: len(prefix)])
        return self._keys[bisect_left(self._keys, prefix) : end]

    def _remember(self, changes: Changes) -> None:
        for key, value in changes.items():
            if value is None:
                del self.values[key], self._keys[bisect_left(self._keys, key)]
                continue
            if key not in self.values:
                insort(self._keys, key)
            self.values[key] = value

    def _depose_waiting(self, _writer: object) -> None:
        while self._waiting:
            _settle(self._waiting.popleft().outcome, Outcome.DEPOSED)


def _touches(transaction: Transaction, batch: Changes) -> bool:
    named = any(key in batch for key in (*transaction.put, *transaction.expect))
    return named or bool(transaction.deletes(batch))


def _size(changes: Changes | dict[str, bytes]) -> int:
    return sum(len(key) + len(value or b"") + _BYTES_PER_CHANGE for key, value in changes.items())


def _settle(outcome: asyncio.Future[Outcome], verdict: Outcome) -> None:
    if not outcome.done():
        outcome.set_result(verdict)
