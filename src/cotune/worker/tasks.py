"""Background tasks that share one outcome."""

import asyncio
from collections.abc import Coroutine
from typing import Any


class Tasks:
    """Like a task group, but the first error comes out as it is, and so can any other outcome."""

    def __init__(self) -> None:
        self.outcome: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._running: dict[asyncio.Task[None], None] = {}

    def start(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(work)
        self._running[task] = None
        task.add_done_callback(self._ended)
        return task

    def settle(self, error: BaseException | None = None) -> None:
        if not self.outcome.done():
            self.outcome.set_exception(error) if error else self.outcome.set_result(None)

    async def stop(self) -> None:
        for task in self._running:
            task.cancel()
        if self._running:
            await asyncio.wait(self._running)

    def _ended(self, task: asyncio.Task[None]) -> None:
        del self._running[task]
        if not task.cancelled() and (error := task.exception()):
            self.settle(error)
