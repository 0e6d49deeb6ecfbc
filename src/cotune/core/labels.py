"""What a frame of gradient data says that it is."""

from enum import IntEnum
from functools import cached_property
from typing import NamedTuple


class Kind(IntEnum):
    # A partial sum on its way up a chunk's tree, and one of the result's payloads on its way down.
    # The latter is for a whole pod, and its `target` is its number.
    PARTIAL = 1
    RESULT = 2
    # A codec's payload, between the owners of a chunk.
    ENCODED = 3
    # A stand-in's bytes over the spine, and the word that starts and ends their crossing.
    FILLER = 4
    SIGNAL = 5
    # From a streaming pod to every worker: its vote on a step, and the pieces of its distance.
    # A twinned pod's ballot says whether its predictions held.
    BALLOT = 6
    ON_TIME = 7
    LATE = 8
    SETTLING = 9
    # In a summed step of one trip, from one worker to another: as `ENCODED`, and a vote.
    POD_SUM = 10
    VOTE = 11
    # From the lead to every worker, before a step. It goes the way of a ballot.
    BUFFERS = 12
    # From a streaming pod that waits for the others' before its update. It goes the same way.
    SUMMARY = 13
    # In a twinned step, from a worker to one that predicts its gradient: the hash of that.
    CLAIM = 14

    @cached_property
    def is_parcel(self) -> bool:
        """It is of a step, and outlasts any attempt."""
        return self >= Kind.BALLOT

    @cached_property
    def is_streamed(self) -> bool:
        return Kind.BALLOT <= self <= Kind.SETTLING or Kind.BUFFERS <= self <= Kind.SUMMARY


class Label(NamedTuple):
    """Names a piece of data within an attempt: the phase that it is for, its sender and chunk."""

    kind: Kind
    origin: int
    target: int
    chunk: int = 0
