"""What a worker's process keeps from one generation to the next."""

import contextlib
import logging
from collections.abc import Sequence
from tempfile import SpooledTemporaryFile
from typing import NamedTuple

from cotune.core.configuration import Configuration, Position, Stamp
from cotune.worker.core.own_parts import newest_by_rank
from cotune.worker.core.round_messages import Held, OwnPart
from cotune.worker.saving.stash import Stash
from cotune.worker.trainer import Arrivals, Shift

# In a pod too small to spread a copy thinly, the rest is left to the kernel's file cache.
_COPY_IN_MEMORY_BYTES = 32 << 20

_log = logging.getLogger(__name__)


class Unlanded(NamedTuple):
    """A streamed step for which the trainer has updated, and done nothing since."""

    stamp: Stamp
    configuration: Configuration
    shift: Shift


class Holdings:
    def __init__(self, stash: Stash) -> None:
        self.stash = stash
        self.unlanded: Unlanded | None = None
        self.landed: tuple[Position, Arrivals] | None = None
        # What the trainer holds. None while it may be loading another state.
        self.live: Held | None = None
        self.copy: Held | None = None
        self.keepsakes: dict[int, OwnPart] = {}
        # In the vote tree of the last generation.
        self.neighbours: Sequence[int | None] = ()
        self._file: SpooledTemporaryFile[bytes] | None = None
        self._spans: dict[int, tuple[int, int]] = {}

    def keep(self, part: OwnPart) -> None:
        self.keepsakes = newest_by_rank([*self.keepsakes.values(), part])

    def forget_keepsakes(self, before: int) -> None:
        """Those of earlier generations are no longer being kept up to date here."""
        self.keepsakes = {
            r: part for r, part in self.keepsakes.items() if part.generation >= before
        }

    def add_to_copy(self, position: Position, apart: bool, index: int, shard: bytes) -> None:
        self._file = self._file or SpooledTemporaryFile(_COPY_IN_MEMORY_BYTES)  # noqa: SIM115
        try:
            start = self._file.seek(0, 2)
            self._file.write(shard)
            self._file.flush()
        except OSError as error:
            _log.warning("going back will need a checkpoint, as a copy does not fit: %s", error)
            return self.drop_copy()
        self._spans[index] = start, len(shard)
        self.copy = Held(position, apart, tuple(self._spans))

    def read_copy(self, index: int) -> bytes:
        assert self._file
        start, size = self._spans[index]
        self._file.seek(start)
        return self._file.read(size)

    def drop_copy(self) -> None:
        file, self._file, self._spans, self.copy = self._file, None, {}, None
        if file:
            with contextlib.suppress(OSError):
                file.close()
