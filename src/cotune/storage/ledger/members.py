"""Connections to the etcd members, and what it takes for a revision to count as saved."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from math import ceil
from typing import Any, NamedTuple, TypeVar

import grpc
from aetcd import rpc
from msgspec import Struct

from cotune.core.backoff import pauses
from cotune.core.errors import CotuneError
from cotune.core.tickets import Address

# Every member's certificate bears this name, so a replica can move to another address.
CERTIFICATE_NAME = "ledger.cotune.invalid"
MAX_REQUEST_BYTES = 8 << 20
CALL_TIMEOUT_S = 3.0

# A member that has not answered by then may be frozen, so the next one is asked as well.
_HEDGE_S = 0.2
_RETRY_S = 0.05
_FIRST_POLL_S = 0.002
# etcd bounds a page only by its keys, so each is sized by the bytes of the one before.
_PAGE_BYTES = 2 << 20
_FIRST_PAGE_KEYS, _PAGE_KEYS = 1000, 5000
_PAGE_FACTOR = 4
_CHANNEL_OPTIONS = {
    "grpc.ssl_target_name_override": CERTIFICATE_NAME,
    "grpc.enable_http_proxy": 0,
    "grpc.dns_enable_srv_queries": 0,
    "grpc.service_config_disable_resolution": 1,
    "grpc.use_local_subchannel_pool": 1,
    "grpc.initial_reconnect_backoff_ms": 100,
    "grpc.max_reconnect_backoff_ms": 200,
    # Despite its name, this bounds one attempt to connect.
    "grpc.min_reconnect_backoff_ms": 2000,
    # After a partition, a new connection is quicker than TCP's backed-off retransmission.
    "grpc.keepalive_time_ms": 10_000,
    "grpc.keepalive_timeout_ms": 3000,
    "grpc.max_receive_message_length": -1,
}

T = TypeVar("T")


class LedgerUnavailable(CotuneError):
    """No majority of the replicas answers."""


class LedgerDamaged(CotuneError):
    """A member's copy is not what was written."""


class RevisionGone(Exception):
    """etcd has compacted the revision, or has restarted without it. No retry can read it."""


class LedgerAccess(Struct, frozen=True, kw_only=True):
    # One address for each configured replica, in order, whether or not it runs.
    members: tuple[Address, ...]
    authority: bytes
    certificate: bytes
    private_key: bytes


class Point(NamedTuple):
    """A revision. Revisions compare only within one etcd cluster; a cold restart makes another."""

    cluster_id: int
    revision: int

    @classmethod
    def of(cls, response: Any) -> "Point":
        return cls(response.header.cluster_id, response.header.revision)


class Member:
    """etcd's services on one replica."""

    def __init__(self, address: Address, credentials: grpc.ChannelCredentials) -> None:
        self.channel = grpc.aio.secure_channel(
            str(address), credentials, tuple(_CHANNEL_OPTIONS.items())
        )
        self.kv = rpc.KVStub(self.channel)
        self.watch = rpc.WatchStub(self.channel)
        self.cluster = rpc.ClusterStub(self.channel)
        self.maintenance = rpc.MaintenanceStub(self.channel)

    async def status(self, timeout: float = CALL_TIMEOUT_S) -> Any | None:
        """The member's own view, which needs no quorum. None if it does not answer."""
        with contextlib.suppress(grpc.RpcError):
            return await self.maintenance.Status(rpc.StatusRequest(), timeout=timeout)
        return None

    async def hold(self, point: Point) -> None:
        """Return once this member has `point` on its disk.

        The supervisor runs etcd so that it syncs each revision before reporting it. A learner does
        not count, since its copy is discarded if it crashes.
        """
        for pause in pauses(_FIRST_POLL_S, _RETRY_S):
            # grpc.aio leaks about a kilobyte for each call that is cancelled, so let this one end.
            status = await asyncio.shield(self.status())
            if status is not None and not status.isLearner:
                held = Point.of(status)
                if held.cluster_id == point.cluster_id and held.revision >= point.revision:
                    return
            await asyncio.sleep(pause)


class Members:
    """Calls here wait for ever while there is no majority; callers bound them."""

    def __init__(self, access: LedgerAccess, nearest: int = 0) -> None:
        credentials = grpc.ssl_channel_credentials(
            access.authority, access.private_key, access.certificate
        )
        self.all = [Member(address, credentials) for address in access.members]
        self.majority = len(self.all) // 2 + 1
        self.last_error = "no member answered"
        self._preferred = nearest

    @property
    def preferred(self) -> Member:
        """The member that answered last."""
        return self.all[self._preferred]

    def prefer_another(self) -> None:
        self._preferred = (self._preferred + 1) % len(self.all)

    async def ask(self, call: Callable[[Member], Awaitable[T]]) -> T:
        """The first answer to a call that is safe to make many times, on any member."""
        asked: dict[asyncio.Future[T], int] = {}
        number = self._preferred
        try:
            while True:
                asked[asyncio.ensure_future(call(self.all[number]))] = number
                done, _ = await asyncio.wait(
                    asked, timeout=_HEDGE_S, return_when=asyncio.FIRST_COMPLETED
                )
                for future in done:
                    answering = asked.pop(future)
                    try:
                        answer = future.result()
                    except grpc.RpcError as error:
                        self.last_error = error.details()
                        if error.code() == grpc.StatusCode.OUT_OF_RANGE:
                            raise RevisionGone(self.last_error) from None
                    else:
                        self._preferred = answering
                        return answer
                number = (number + 1) % len(self.all)
                if done and number == self._preferred:
                    await asyncio.sleep(_RETRY_S)
        finally:
            for future in asked:
                future.cancel()

    async def range(self, **fields: Any) -> Any:
        request = rpc.RangeRequest(**fields)
        return await self.ask(lambda member: member.kv.Range(request, timeout=CALL_TIMEOUT_S))

    async def transact(self, request: Any) -> Any:
        return await self.ask(lambda member: member.kv.Txn(request, timeout=CALL_TIMEOUT_S))

    async def scan(self, prefix: bytes, after: int = 0) -> tuple[Point, list[Any]]:
        """The keys under `prefix` that were written after a revision, all read at one point."""
        while True:
            point, found = Point.of(await self.range(key=prefix)), list[Any]()
            with contextlib.suppress(RevisionGone):
                await self.read_rest(prefix, point.revision, found)
                return point, [item for item in found if item.mod_revision > after]

    async def read_rest(self, prefix: bytes, revision: int, found: list[Any]) -> None:
        """Add to `found` the keys under `prefix` that follow its last. Raises `RevisionGone`."""
        limit = _FIRST_PAGE_KEYS
        while True:
            start = found[-1].key + b"\0" if found else prefix
            span = {"key": start, "range_end": prefix_end(prefix), "revision": revision}
            page = await self._page(min(limit, _PAGE_KEYS), span)
            found += page.kvs
            if not page.more:
                return
            limit = ceil(len(page.kvs) * min(_PAGE_BYTES / page.ByteSize(), _PAGE_FACTOR))

    async def _page(self, limit: int, span: dict[str, Any]) -> Any:
        """A page may be late because it is large, so each repeat asks for fewer keys."""

        def call(member: Member) -> Any:
            nonlocal limit
            request, limit = rpc.RangeRequest(limit=limit, **span), ceil(limit / _PAGE_FACTOR)
            return member.kv.Range(request, timeout=CALL_TIMEOUT_S)

        return await self.ask(call)

    async def saved(self, point: Point) -> None:
        """Return once a majority of the configured replicas hold `point`.

        etcd's own acknowledgement is not enough: its majority shrinks while replicas rejoin.
        """
        waits = [asyncio.create_task(member.hold(point)) for member in self.all]
        try:
            for _, wait in zip(range(self.majority), asyncio.as_completed(waits), strict=False):
                await wait
        finally:
            for task in waits:
                task.cancel()

    async def close(self) -> None:
        await asyncio.gather(*(member.channel.close() for member in self.all))


def prefix_end(prefix: bytes) -> bytes:
    """The first key past all that start with `prefix`; keys are UTF-8, which has no 0xff."""
    return prefix + b"\xff"
