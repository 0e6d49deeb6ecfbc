"""An event loop in virtual time, on which processes can be paused and killed."""

import asyncio
import contextvars
import heapq
import itertools

CURRENT = contextvars.ContextVar("process", default=None)


class Process:
    """Whatever is scheduled in `context` belongs to this process."""

    def __init__(self, loop, node):
        self.loop, self.node = loop, node
        self.alive = True
        self.parked = None
        # Called at its death: the kernel's closing of its sockets.
        self.on_death = []
        self.context = contextvars.Context()
        self.context.run(CURRENT.set, self)

    @property
    def running(self):
        return self.alive and self.parked is None

    def after(self, delay, callback, *args):
        return self.loop.call_later(delay, callback, *args, context=self.context)

    def pause(self):
        if self.parked is None:
            self.parked = []

    def resume(self):
        parked, self.parked = self.parked or [], None
        for handle in parked:
            self.loop.schedule(self.loop.time(), handle)

    def kill(self):
        """No `finally` block runs."""
        self.alive = False
        for callback in self.on_death:
            callback()


class Handle:
    __slots__ = ("args", "callback", "context")

    def __init__(self, callback, args, context):
        self.callback, self.args = callback, args
        self.context = contextvars.copy_context() if context is None else context

    def cancel(self):
        self.callback = None


class VirtualLoop(asyncio.AbstractEventLoop):
    def __init__(self):
        self._now = 0.0
        self._queue = []
        self._order = itertools.count()
        self._tasks = []

    def time(self):
        return self._now

    def schedule(self, when, handle):
        heapq.heappush(self._queue, (max(when, self._now), next(self._order), handle))
        return handle

    def call_at(self, when, callback, *args, context=None):
        return self.schedule(when, Handle(callback, args, context))

    def call_later(self, delay, callback, *args, context=None):
        return self.call_at(self._now + delay, callback, *args, context=context)

    def call_soon(self, callback, *args, context=None):
        return self.call_at(self._now, callback, *args, context=context)

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coroutine, **options):
        self._tasks.append(asyncio.Task(coroutine, loop=self, **options))
        return self._tasks[-1]

    def get_debug(self):
        return False

    def is_running(self):
        return True

    def call_exception_handler(self, context):
        """Only hears of tasks that a kill left behind; a callback's error ends `run_until`."""

    def run_until(self, done):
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

    def close(self):
        """Unwind unfinished coroutines now, or the garbage collector would do it noisily."""
        asyncio._set_running_loop(self)
        try:
            for task in self._tasks:
                while task.get_coro().cr_frame is not None:
                    try:
                        task.get_coro().throw(asyncio.CancelledError)
                    except (Exception, asyncio.CancelledError):
                        break
        finally:
            asyncio._set_running_loop(None)
