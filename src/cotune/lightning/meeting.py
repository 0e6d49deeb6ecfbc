"""Tells whether all ranks have come to a validation inside a step, which some may never reach.

An aborted step may have been offered to some ranks only, and the job needs those back to save. So
no rank may wait there in the process group.
"""

import time

from cotune.torch.adapter import LOOK_S, new_store

# Well within the grace that a signal's save has.
_PATIENCE_S = 5.0


class Meeting:
    """Make it on all ranks together."""

    def __init__(self, workers: int) -> None:
        self._workers, self._held = workers, 0
        self._store = new_store() if workers > 1 else None

    def all_come(self, place: object) -> bool:
        """The first answer for `place` holds for every rank, however late it comes."""
        if (store := self._store) is None:
            return True
        key = f"{self._held} {place}"
        deadline, present = time.monotonic() + _PATIENCE_S, store.add(key, 1)
        while present < self._workers and time.monotonic() < deadline:
            time.sleep(LOOK_S)
            present = store.add(key, 0)
        answer = "yes" if present == self._workers else "no"
        have_come = store.compare_set(f"{key} answer", "", answer) == b"yes"
        self._held += have_come
        return have_come
