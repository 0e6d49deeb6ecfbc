"""Gets a download past an endpoint that crawls.

No rate shows that by itself, as the grant or the caller's own link may be what is slow. So another
endpoint gets a short trial, and goes on only if it has by then overtaken the first. An upload
gets none, as two writes of one key can undo each other.
"""

import asyncio
import itertools
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, TypeVar

from cotune.storage.checkpoints.bucket import Bucket, Progress

FIRST_TRIAL_S = 1.0
# The pause before a trial is this many times as long, and so is the next trial.
_FACTOR = 3

T = TypeVar("T")


async def quickest(
    first: Bucket,
    others: Sequence[Bucket],
    size: int,
    transfer: Callable[[Bucket, Progress], Coroutine[Any, Any, T]],
) -> tuple[Bucket, T]:
    """Any error is that of `first`, which keeps going, as a quicker endpoint may yet fail."""
    own, trial_s = Progress(), FIRST_TRIAL_S
    tasks = [holder := asyncio.create_task(transfer(first, own))]
    try:
        for other in itertools.cycle(others):
            paced_s, pause_s = first.paced_s, _FACTOR * trial_s
            await asyncio.wait([holder], timeout=pause_s)
            if holder.done():
                break
            if first.paced_s - paced_s > pause_s / 2 or own.moved() >= size:
                continue  # It waits for the grant or the disks, as any other would.
            tasks.append(rival := asyncio.create_task(transfer(other, theirs := Progress())))
            await asyncio.wait([holder, rival], timeout=trial_s, return_when="FIRST_COMPLETED")
            if theirs.moved() > own.moved():
                await asyncio.wait([holder, rival], return_when="FIRST_COMPLETED")
                if not _has_succeeded(holder):
                    await asyncio.wait([rival])
            if _has_succeeded(rival):
                return other, rival.result()
            rival.cancel()
            trial_s = pause_s
        return first, await holder
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


def _has_succeeded(task: asyncio.Task[T]) -> bool:
    return task.done() and task.exception() is None
