"""The ledger as its users see it."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from typing import Any

import grpc
from aetcd import rpc

from cotune.storage.ledger.election import campaign
from cotune.storage.ledger.members import (
    LedgerAccess,
    LedgerUnavailable,
    Members,
    Point,
    prefix_end,
)
from cotune.storage.ledger.seat import DATA_PREFIX, Seat, data_key, read_seat
from cotune.storage.ledger.term import Term

READ_TIMEOUT_S = 10.0

# A frozen member sends nothing, so a watch that is quiet for this long is opened afresh.
_QUIET_WATCH_S = 2.0


class Ledger:
    """Make it on a running event loop. `nearest` is the replica to ask first."""

    def __init__(self, access: LedgerAccess, nearest: int = 0) -> None:
        self._members = Members(access, nearest)

    async def campaign(
        self, replica: int, objects_to: Callable[[Seat], bool] = lambda _: False
    ) -> Term:
        """Stand by until this replica leads. The term's `values` are the whole ledger."""
        return await campaign(self._members, replica, objects_to)

    async def leader(self, timeout: float = READ_TIMEOUT_S) -> int | None:
        """The replica that leads, or led last."""
        async with self._within(timeout):
            seat = await read_seat(self._members)
        return seat.replica if seat else None

    async def read(self, prefix: str = "", timeout: float = READ_TIMEOUT_S) -> dict[str, bytes]:
        """The saved values of the keys that start with `prefix`."""
        async with self._within(timeout):
            point, items = await self._members.scan(DATA_PREFIX + prefix.encode())
            await self._members.saved(point)
        return {data_key(item): item.value for item in items}

    async def watch(self, prefix: str = "") -> AsyncIterator[tuple[str, bytes]]:
        """Each key and value under `prefix` in the order saved, from those there now, for ever.

        It outlasts any fault. Deletions are not reported.
        """
        key, seen = DATA_PREFIX + prefix.encode(), 0
        while True:
            with contextlib.suppress(LedgerUnavailable, TimeoutError, grpc.RpcError):
                async for point, items in self._changes(key, seen):
                    async with self._within(READ_TIMEOUT_S):
                        await self._members.saved(point)
                    seen = point.revision
                    for item in items:
                        yield data_key(item), item.value

    async def close(self) -> None:
        await self._members.close()

    async def _changes(self, key: bytes, after: int) -> AsyncIterator[tuple[Point, list[Any]]]:
        if after:
            await read_seat(self._members)  # Finds a member that has a quorum.
            create = rpc.WatchCreateRequest(
                key=key,
                range_end=prefix_end(key),
                start_revision=after + 1,
                filters=[rpc.WatchCreateRequest.NODELETE],
            )
            stream = self._members.preferred.watch.Watch([rpc.WatchRequest(create_request=create)])
            try:
                while news := await _next_news(stream):
                    if news.canceled:
                        break  # etcd has compacted that far back.
                    if items := [event.kv for event in news.events]:
                        after = items[-1].mod_revision
                        yield Point(news.header.cluster_id, after), items
            finally:
                stream.cancel()
        async with self._within(READ_TIMEOUT_S):
            point, items = await self._members.scan(key, after)
        yield point, sorted(items, key=lambda item: item.mod_revision)

    @contextlib.asynccontextmanager
    async def _within(self, timeout: float) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(timeout):
                yield
        except TimeoutError:
            raise LedgerUnavailable(
                f"no majority of the ledger's replicas answered in {timeout:g} s"
                f" ({self._members.last_error})"
            ) from None


async def _next_news(stream: Any) -> Any:
    async with asyncio.timeout(_QUIET_WATCH_S):
        return await stream.read()
