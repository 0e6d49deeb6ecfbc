"""What a piece carries beside the coder's payload, or in its place."""

import struct
from collections.abc import Iterable, Sequence

import numpy as np
from torch import Tensor

from cotune.codecs.streaming import Piece

# A piece begins with the length of what rides with it: second moments, or else a mark.
_RIDER = struct.Struct("<I")
# It is not coded, but plain weights.
UNCODED = b"u"


def with_rider(piece: Piece, rider: bytes) -> Piece:
    return piece._replace(payload=b"".join([_RIDER.pack(len(rider)), rider, piece.payload]))


def apart(pieces: Sequence[Piece]) -> tuple[list[Piece], list[memoryview]]:
    """The coder's pieces and their riders, in an order that is the same on every worker."""
    plain, riders = [], []
    for piece in sorted(pieces, key=lambda piece: piece[:3]):
        (length,) = _RIDER.unpack_from(piece.payload)
        rest = memoryview(piece.payload)[_RIDER.size :]
        plain.append(piece._replace(payload=rest[length:]))
        riders.append(rest[:length])
    return plain, riders


def uncoded(whole: Tensor, pod: int, shards: Iterable[int], count: int) -> list[Piece]:
    parts = np.array_split(whole.numpy(), count)
    return [with_rider(Piece(pod, n, False, parts[n].tobytes()), UNCODED) for n in shards]


def take_uncoded(pieces: Sequence[Piece], whole: Tensor) -> None:
    """Those of the first pod. They are as `apart` gives them."""
    first = (piece for piece in pieces if piece.pod == pieces[0].pod)
    np.concatenate([np.frombuffer(it.payload, np.float32) for it in first], out=whole.numpy())
