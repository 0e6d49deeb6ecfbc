"""The threads on which a worker codes, and makes its other passes over a whole gradient."""

import os
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from contextvars import ContextVar
from functools import cache, partial
from threading import Lock
from typing import TypeVar

from cotune.core.pages import PASS_THREADS

Item = TypeVar("Item")
Returned = TypeVar("Returned")

# In a burst. Jobs differ in size, so with fewer most cores would wait for the longest.
_JOBS_FOR_EACH_CORE = 2
_LEAST_HELPED_BYTES = 1 << 25

_count = 1
_least = ContextVar("least", default=1)
# Inside `in_bursts`, the jobs that wait for the next one, with their sizes.
_backlog: list[tuple[int, Callable[[], None]]] | None = None
_lock = Lock()


def use(count: int) -> None:
    """Each thread makes its own matrix products, so numpy's BLAS is left with no threads to spin
    on the cores that the backward pass needs. A BLAS that PyTorch shares is left alone.
    """
    global _count
    _count = count
    if os.environ.get("OPENBLAS_NUM_THREADS") != "1":
        from threadpoolctl import ThreadpoolController

        ThreadpoolController().select(prefix="libscipy_openblas").limit(limits=1)


def help_with(gradient_bytes: int) -> bool:
    """Whether other threads should add and send plain floats. Waking them must be worth it."""
    return _count > 1 and gradient_bytes >= _LEAST_HELPED_BYTES


def submit(call: Callable[[], Returned], size: int) -> Future[Returned]:
    future: Future[Returned] = Future()
    job = partial(_run, call, future)
    with _lock:
        if _backlog is None:
            _threads(_count).submit(job)
        else:
            _backlog.append((size, job))
    return future


@contextmanager
def in_bursts() -> Iterator[None]:
    """Around a backward pass, which calls `burst` between its operations.

    Its threads work in step, so a job that took one core from it would hold up all of them.
    """
    global _backlog
    with _lock:
        _backlog = (_backlog or []) if _count > 1 else None
    try:
        yield
    finally:
        with _lock:
            jobs, _backlog = _backlog or [], None
            for _, job in jobs:
                _threads(_count).submit(job)


@contextmanager
def borrowed() -> Iterator[None]:
    """While the machine's other workers wait for this one, `each` may use their cores."""
    token = _least.set(PASS_THREADS)
    try:
        yield
    finally:
        _least.reset(token)


def burst() -> None:
    """Run the jobs that wait, once there are enough for all cores, and return when they end."""
    with _lock:
        if _backlog is None or len(_backlog) < _count * _JOBS_FOR_EACH_CORE:
            return
        jobs = sorted(_backlog, key=lambda job: -job[0])
        _backlog.clear()
    each(lambda job: job[1](), jobs)


def _run(call: Callable[[], Returned], future: Future[Returned]) -> None:
    if future.set_running_or_notify_cancel():
        try:
            future.set_result(call())
        except Exception as error:
            future.set_exception(error)


def each(call: Callable[[Item], Returned], items: Iterable[Item]) -> list[Returned]:
    """In the order of `items`, so that the number of cores never shows in a result."""
    items, count = list(items), max(_count, _least.get())
    return list((_threads(count).map if count > 1 and len(items) > 1 else map)(call, items))


@cache
def _threads(count: int) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(count, "cotune-coder")


os.register_at_fork(after_in_child=_threads.cache_clear)
