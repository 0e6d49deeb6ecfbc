"""A streamed step that only some have landed. The others need its pieces, and no whole state.

In a new launch they do take a whole state, and add what their own pod has stashed.
"""

from collections.abc import Sequence
from itertools import accumulate, pairwise

import msgspec
import numpy as np

from cotune.codecs.streaming import Piece
from cotune.worker.core.round import TALLY_TYPE
from cotune.worker.recovery.holdings import Holdings
from cotune.worker.trainer import Applied, Arrivals, Blob, Streams

_SIZE = np.dtype("<i8")
_Packed = tuple[
    list[tuple[int, int, bool, bytes]],
    dict[int, float],
    dict[int, bytes],
    tuple[int, ...],
    bytes,
    dict[int, float],
]


async def land(trainer: Streams, holdings: Holdings, arrivals: Arrivals) -> Applied:
    assert holdings.unlanded
    stamp, applied = holdings.unlanded.stamp, await trainer.land(arrivals)
    holdings.landed, holdings.unlanded = ((stamp.generation, stamp.step), arrivals), None
    return applied


def pack(arrivals: Arrivals) -> bytes:
    """Without the late pieces that were leaving, as a new generation recalls those."""
    tallies = {pod: tally.tobytes() for pod, tally in arrivals.tallies.items()}
    rest = arrivals.non_finite_ranks, arrivals.offer, arrivals.batch_shares
    return msgspec.msgpack.encode((arrivals.due, arrivals.shares, tallies, *rest))


def unpack(packed: Blob) -> Arrivals:
    fields = msgspec.msgpack.decode(packed, type=_Packed)
    due, shares, tallies = fields[:3]
    by_pod = {pod: np.frombuffer(tally, TALLY_TYPE) for pod, tally in tallies.items()}
    return Arrivals([Piece(*each) for each in due], shares, (), by_pod, *fields[3:])


def pack_stash(shards: Sequence[Blob], update: bytes) -> list[Blob]:
    """In parts, so that none is copied."""
    files = [*shards, update]
    return [np.array([len(files), *map(len, files)], _SIZE).tobytes(), *files]


def unpack_stash(packed: Blob) -> tuple[list[bytes], bytes]:
    count = int(np.frombuffer(packed, _SIZE, 1)[0])
    sizes = np.frombuffer(packed, _SIZE, 1 + count)
    edges = accumulate(sizes[1:].tolist(), initial=sizes.nbytes)
    *shards, update = (bytes(packed[start:stop]) for start, stop in pairwise(edges))
    return shards, update
