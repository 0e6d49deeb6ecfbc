"""A standby's watch on whether the jobs reach the leader."""

import asyncio
from collections.abc import Sequence
from math import inf

import structlog

from cotune.controller.client import Operator
from cotune.controller.core.appeal import Appeals, reaches_more
from cotune.controller.leader import now
from cotune.controller.requests import InTouch
from cotune.controller.switchboard import Switchboard
from cotune.core.errors import CotuneError
from cotune.core.messages import CUT_OFF_S
from cotune.core.tickets import Address, Credentials
from cotune.storage.ledger.seat import Seat
from cotune.transport.sockets import probe

_LOOK_S = 0.25
_ANSWER_S = 1.0
# Replacing a leader that is only swamped would swamp the next, so it gets this long.
_SWAMPED_S = 30.0

_log = structlog.get_logger()


class Challenger:
    def __init__(
        self, switchboard: Switchboard, replicas: Sequence[Address], key: Credentials
    ) -> None:
        self._switchboard, self._replicas, self._key = switchboard, replicas, key
        self._appeals = Appeals()
        self._token, self._look_at = "", 0.0
        self._unled_since = inf
        self._verdict: asyncio.Task[bool] | None = None

    def objects_to(self, seat: Seat) -> bool:
        """Call often, with the seat as it is. It never waits, as a leader may die meanwhile."""
        if seat.token != self._token:  # What the jobs have said so far is of another leader.
            self.close()
            self._token, self._look_at = seat.token, now() + CUT_OFF_S
            self._unled_since = inf
        if verdict := self._verdict:
            if not verdict.done():
                return False
            self._verdict, self._look_at = None, now() + _ANSWER_S
            if verdict.result():
                self._appeals.won(now())
            return verdict.result()
        if now() >= self._look_at and self._appeals.is_open(now()):
            self._look_at = now() + _LOOK_S
            self._unled_since = min(self._unled_since, now()) if self._switchboard.unled() else inf
            if self._unled_since < inf and seat.replica < len(self._replicas):
                self._verdict = asyncio.create_task(self._judge(seat.replica))
        return False

    def close(self) -> None:
        if self._verdict:
            self._verdict.cancel()
        self._verdict = None

    async def _judge(self, replica: int) -> bool:
        address = self._replicas[replica]
        its, port = await asyncio.gather(self._ask(address), probe(address, _ANSWER_S))
        if its is None and port == "listening" and now() - self._unled_since < _SWAMPED_S:
            return False
        own, unled = self._switchboard.in_touch(), self._switchboard.unled()
        if wins := reaches_more(own, unled, own - unled if its is None else its):
            _log.warning("leader_out_of_reach", replica=replica, jobs=len(unled))
        return wins

    async def _ask(self, leader: Address) -> set[str] | None:
        try:
            jobs = await Operator([leader], self._key, _ANSWER_S).ask(InTouch(), object)
        except CotuneError:
            return None
        return set(jobs) if isinstance(jobs, list) else None
