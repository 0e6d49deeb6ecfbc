"""What a frame of gradient data says that it is."""

from enum import IntEnum
from typing import NamedTuple


class Kind(IntEnum):
    # A partial sum on its way up a chunk's tree, and the whole sum on its way down.
    PARTIAL = 1
    RESULT = 2
    # A codec's payload, between the owners of a chunk.
    ENCODED = 3
    # A stand-in's bytes over the spine, and the word that starts and ends their crossing.
    FILLER = 4
    SIGNAL = 5


class Label(NamedTuple):
    """Names a piece of data within an attempt: the phase that it is for, its sender and chunk."""

    kind: Kind
    origin: int
    target: int
    chunk: int = 0
