"""An event loop in virtual time, on which processes can be paused and killed."""

from __future__ import annotations

import asyncio
import contextvars
import heapq
import itertools
from collections.abc import Callable, Hashable
from typing import Any

CURRENT: contextvars.ContextVar[Process] = contextvars.ContextVar("process")
_AnyLoop: Any = asyncio.AbstractEventLoop


class Process:
    """Whatever is scheduled in `context` belongs to this process."""

    def __init__(self, loop: VirtualLoop, node: Hashable) -> None:
        self.loop, self.node = loop, node
        self.alive = True
        self.parked: list[Handle] | None = None
        self.paused_at = self.woke_at = -1.0
        # Called at its death: the kernel's closing of its sockets.
        self.on_death: list[Callable[[], None]] = []
        self.context = contextvars.Context()
        self.context.run(CURRENT.set, self)

    @property
    def running(self) -> bool:
        return self.alive and self.parked is None

    def after(self, delay: float, callback: Callable[..., object], *args: Any) -> Handle:
        return self.loop.schedule(self.loop.time() + delay, Handle(callback, args, self.context))

    def pause(self) -> None:
        if self.parked is None:
            self.parked, self.paused_at = [], self.loop.time()

    def resume(self) -> None:
        if self.parked is not None:
            self.woke_at = self.loop.time()
        parked, self.parked = self.parked or [], None
        for handle in parked:
            self.loop.schedule(self.loop.time(), handle)

    def kill(self) -> None:
        """No `finally` block runs."""
        self.alive = False
        for callback in self.on_death:
            callback()


class Handle:
    __slots__ = ("args", "callback", "context")

    def __init__(
        self,
        callback: Callable[..., object],
        args: tuple[Any, ...],
        context: contextvars.Context | None,
    ) -> None:
        self.callback: Callable[..., object] | None = callback
        self.args = args
        self.context = contextvars.copy_context() if context is None else context

    def cancel(self) -> None:
        self.callback = None


class VirtualLoop(_AnyLoop):  # type: ignore[misc]
    """Has only the methods that tasks and futures call."""

    def __init__(self) -> None:
        self._now = 0.0
        self._queue: list[tuple[float, int, Handle]] = []
        self._order = itertools.count()
        self._tasks: list[asyncio.Task[Any]] = []

    def time(self) -> float:
        return self._now

    def schedule(self, when: float, handle: Handle) -> Handle:
        heapq.heappush(self._queue, (max(when, self._now), next(self._order), handle))
        return handle

    def call_at(
        self,
        when: float,
        callback: Callable[..., object],
        *args: Any,
        context: contextvars.Context | None = None,
    ) -> Any:
        return self.schedule(when, Handle(callback, args, context))

    def call_later(
        self,
        delay: float,
        callback: Callable[..., object],
        *args: Any,
        context: contextvars.Context | None = None,
    ) -> Any:
        return self.call_at(self._now + delay, callback, *args, context=context)

    def call_soon(
        self,
        callback: Callable[..., object],
        *args: Any,
        context: contextvars.Context | None = None,
    ) -> Any:
        return self.call_at(self._now, callback, *args, context=context)

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self)

    def create_task(self, coro: Any, **options: Any) -> asyncio.Task[Any]:
        self._tasks.append(asyncio.Task(coro, loop=self, **options))
        return self._tasks[-1]

    def get_debug(self) -> bool:
        return False

    def is_running(self) -> bool:
        return True

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        """Only hears of tasks that a kill left behind; a callback's error ends `run_until`."""

    def run_until(self, done: Callable[[], object]) -> None:
        asyncio._set_running_loop(self)
        try:
            while self._queue and not done():
                self._now, _, handle = heapq.heappop(self._queue)
                process = handle.context.get(CURRENT)
                if handle.callback is None or (process and not process.alive):
                    continue
                if process and process.parked is not None:
                    process.parked.append(handle)
                else:
                    handle.context.run(handle.callback, *handle.args)
        finally:
            asyncio._set_running_loop(None)

    def close(self) -> None:
        """Unwind unfinished coroutines now, or the garbage collector would do it noisily."""
        asyncio._set_running_loop(self)
        try:
            for task in self._tasks:
                coroutine: Any = task.get_coro()
                while coroutine.cr_frame is not None:
                    try:
                        coroutine.throw(asyncio.CancelledError)
                    except (Exception, asyncio.CancelledError):
                        break
        finally:
            asyncio._set_running_loop(None)
