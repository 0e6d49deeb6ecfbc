"""Deletes checkpoints that are no longer kept, in the background."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import TypeAlias

import structlog

from cotune.controller.core.work import Collect
from cotune.core.errors import CotuneError
from cotune.core.tickets import StoreAccess
from cotune.storage.checkpoints.store import Store

StoreFinder: TypeAlias = Callable[[str], StoreAccess | None]

_RETRY_S = 30.0

_log = structlog.get_logger()


class Collector:
    """One job at a time. The controller asks again to empty a job, but may never to trim one."""

    def __init__(
        self,
        store_for: StoreFinder,
        on_emptied: Callable[[str], None],
        on_error: Callable[[], None],
    ) -> None:
        self._store_for, self._on_emptied, self._on_error = store_for, on_emptied, on_error
        self._due: dict[str, Collect] = {}
        self._failed: dict[str, Collect] = {}
        self._work = asyncio.Event()

    def add(self, collect: Collect) -> None:
        self._due[collect.job] = collect
        self._work.set()

    async def run(self) -> None:
        clock = asyncio.get_running_loop().time
        retry_at = clock() + _RETRY_S
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout_at(retry_at):
                    await self._work.wait()
            if clock() >= retry_at:
                self._due, self._failed, retry_at = self._failed | self._due, {}, clock() + _RETRY_S
            self._work.clear()
            while self._due:
                await self._collect(self._due.pop(next(iter(self._due))))

    async def _collect(self, collect: Collect) -> None:
        self._failed.pop(collect.job, None)
        try:
            if access := self._store_for(collect.job):
                await Store(access, patience=0).collect(collect.keep)
        except CotuneError as error:
            if collect.keep:
                self._failed[collect.job] = collect
            self._on_error()
            _log.warning("collection_failed", job=collect.job, why=str(error))
        else:
            if not collect.keep:
                # A retry that was queued meanwhile must not outlive the hold on the name.
                self._due.pop(collect.job, None)
                self._on_emptied(collect.job)
