"""Deletes checkpoints that are no longer kept, in the background."""

import asyncio
from collections.abc import Callable
from typing import TypeAlias

import structlog

from cotune.checkpoints.store import Store
from cotune.control.work import Collect
from cotune.core.errors import CotuneError
from cotune.core.tickets import StoreAccess

StoreFinder: TypeAlias = Callable[[str], StoreAccess | None]

_PATIENCE_S = 10.0
_log = structlog.get_logger()


class Collector:
    """One job at a time. A collection that fails is made good by that job's next."""

    def __init__(self, store_for: StoreFinder, on_error: Callable[[], None]) -> None:
        self._store_for, self._on_error = store_for, on_error
        self._due: dict[str, Collect] = {}
        self._work = asyncio.Event()

    def add(self, collect: Collect) -> None:
        self._due[collect.job] = collect
        self._work.set()

    async def run(self) -> None:
        while True:
            await self._work.wait()
            self._work.clear()
            while self._due:
                await self._collect(self._due.pop(next(iter(self._due))))

    async def _collect(self, collect: Collect) -> None:
        try:
            if access := self._store_for(collect.job):
                await Store(access, patience=_PATIENCE_S).collect(collect.keep)
        except CotuneError as error:
            self._on_error()
            _log.warning("collection_failed", job=collect.job, why=str(error))
