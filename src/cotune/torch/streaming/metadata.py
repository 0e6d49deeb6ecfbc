"""What a piece carries beside the coder's payload, or in its place."""

import struct
from collections.abc import Iterable, Sequence
from operator import itemgetter

import numpy as np

from cotune.codecs.streaming import Piece
from cotune.core.gradients import Floats

# A piece begins with the length of what rides with it: outliers, or else a mark.
_METADATA = struct.Struct("<I")
# It is not coded, but plain weights.
UNCODED = b"u"


def with_metadata(piece: Piece, metadata: bytes) -> Piece:
    return Piece(*piece[:3], b"".join([_METADATA.pack(len(metadata)), metadata, piece.payload]))


def apart(pieces: Sequence[Piece]) -> tuple[list[Piece], list[memoryview]]:
    """The coder's pieces and their metadata, in an order that is the same on every worker."""
    plain, all_metadata = [], []
    for piece in sorted(pieces, key=itemgetter(0, 1, 2)):
        (length,) = _METADATA.unpack_from(piece.payload)
        rest = memoryview(piece.payload)[_METADATA.size :]
        plain.append(Piece(*piece[:3], rest[length:]))
        all_metadata.append(rest[:length])
    return plain, all_metadata


def uncoded(whole: Floats, pod: int, shards: Iterable[int], count: int) -> list[Piece]:
    parts = np.array_split(whole, count)
    return [with_metadata(Piece(pod, n, False, parts[n].tobytes()), UNCODED) for n in shards]


def take_uncoded(pieces: Sequence[Piece], whole: Floats) -> None:
    """Those of the first pod. They are as `apart` gives them."""
    first = (piece for piece in pieces if piece.pod == pieces[0].pod)
    np.concatenate([np.frombuffer(it.payload, np.float32) for it in first], out=whole)
