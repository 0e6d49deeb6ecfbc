"""Each worker's number of labels, for the passes that need their sum before the backward pass.

A collective would make all ranks wait in every step, and hang if a step is aborted. So each rank
posts its numbers and goes on, and only one that needs the sum waits.
"""

import time
from collections.abc import Callable
from contextlib import suppress

import msgspec
import torch.distributed as dist

from cotune.torch.adapter import LOOK_S, new_store
from cotune.torch.rate_limiter import RateLimiter

# Each look may cross the spine, so they come only this share of the wait apart.
_PAUSE_SHARE = 1 / 8
# A key with its prefixes, at most.
_KEY_BYTES = 128


class _Step(msgspec.Struct, array_like=True):
    number: int
    # For each of the owner's steps in it, so far.
    labels: list[float]
    is_whole: bool = False


class Counts:
    """Make it on all ranks together. One that mirrors may be a step ahead, so keys alternate."""

    def __init__(self) -> None:
        self._store, ranks = new_store(), range(dist.get_world_size())
        self._keys = [[f"{rank}-{parity}" for rank in ranks] for parity in (0, 1)]
        for number in -2, -1:
            self.begin(number)
            self._send()

    def begin(self, step: int) -> None:
        self._step = _Step(step, [])

    def post(self, labels: float, is_last: bool = False) -> None:
        self._step.labels.append(labels)
        self._step.is_whole = is_last
        self._send()

    def end(self) -> None:
        if not self._step.is_whole:
            self._step.is_whole = True
            self._send()

    def total(self, is_aborted: Callable[[], bool]) -> float | None:
        """Of what was posted last. None if the step is aborted, as some rank may never begin it."""
        number, place = self._step.number, len(self._step.labels) - 1
        began = time.monotonic()
        while not is_aborted():
            posts = self._store.multi_get(self._keys[number % 2])
            self._charge(posts)
            steps = [msgspec.json.decode(each, type=_Step) for each in posts]
            if all(it.number == number and (it.is_whole or it.labels[place:]) for it in steps):
                return sum(sum(it.labels[place : place + 1]) for it in steps)
            time.sleep(max(LOOK_S, _PAUSE_SHARE * (time.monotonic() - began)))
        return None

    def _send(self) -> None:
        post = msgspec.json.encode(self._step)
        self._charge([post])
        with suppress(dist.DistError):  # Its host has gone, which the job will soon hear.
            self._store.set(self._keys[self._step.number % 2][dist.get_rank()], post.decode())

    def _charge(self, posts: list[bytes]) -> None:
        if limiter := RateLimiter.current:
            limiter.charge_for_all(dist.get_rank(), sum(_KEY_BYTES + len(each) for each in posts))
