"""Tells whether all ranks are inside a step, before they wait for each other there.

An aborted step may have been offered to some ranks only, and the job needs those back to save.
"""

import time
from typing import Any
from uuid import uuid4

from torch.distributed.distributed_c10d import _get_default_store

# Well within the grace that a signal's save has.
_PATIENCE_S = 5.0
_LOOK_S = 0.002


class Meeting:
    """Make it on all ranks together."""

    def __init__(self, trainer: Any) -> None:
        self._workers, self._held = trainer.world_size, 0
        # A store may outlive a launch.
        self._name = trainer.strategy.broadcast(f"cotune-meeting-{uuid4()}")

    def all_come(self, place: object) -> bool:
        """The first answer for `place` holds for every rank, however late it comes."""
        if self._workers == 1:
            return True
        store, key = _get_default_store(), f"{self._name} {self._held} {place}"
        deadline, present = time.monotonic() + _PATIENCE_S, store.add(key, 1)
        while present < self._workers and time.monotonic() < deadline:
            time.sleep(_LOOK_S)
            present = store.add(key, 0)
        answer = "yes" if present == self._workers else "no"
        have_come = store.compare_set(f"{key} answer", "", answer) == b"yes"
        self._held += have_come
        return have_come
