"""A piece on the wire: a list of entries, each of which is one pass over one block.

After the header come each entry's 128 signs, each entry's scale, the masks, and the positions.

A scale is 7 bits: 0 for zero, 127 for NaN, and else a float with 2 bits of mantissa, counted from
the header's floor. The eighth bit says that the entry has a mask, of values that decode as zero.
A mask is sent as the places where it changes: 16 bits that say which of their 16 bytes are not
zero, and those bytes. Positions never fall, and are in Elias and Fano's code.
"""

import struct
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cotune.codecs.codec import Bytes

HEADER = struct.Struct("<IIH")
SIGN_BYTES = 16
ENTRY_BYTES = SIGN_BYTES + 1
MASKED, NOT_FINITE = 128, 127
# A float's bits over this are its scale.
SCALE_UNIT = 1 << 21
# From 2^-100, so that decoding meets no subnormal number, to where it could overflow.
FLOORS = range(4 * 27, 4 * 200)
# With fewer blocks than this for each entry, plain bits would save under a hundredth.
_SPARSE = 5


class Entries(NamedTuple):
    seed: int
    floor: int
    positions: NDArray[np.int32]
    scales: Bytes
    signs: Bytes
    # A row for each masked entry, with a bit set where its mask changes.
    changes: Bytes


def low_bits(count: int, blocks: int) -> int:
    """How many bits of each position are sent plainly. The rest go in unary, which is quicker."""
    gap = blocks // max(count, 1)
    return gap.bit_length() - 1 if gap >= _SPARSE else 0


def position_bits(count: int, blocks: int) -> int:
    low = low_bits(count, blocks)
    return count and count * (low + 1) + (blocks >> low)


def room(size: int, blocks: int) -> tuple[int, int]:
    """The bits that `size` bytes have for entries, and what one with no mask takes of them."""
    low = low_bits(size // ENTRY_BYTES, blocks)
    return max(8 * (size - HEADER.size) - (blocks >> low), 0), 8 * ENTRY_BYTES + low + 1


def pack(entries: Entries, blocks: int) -> bytes:
    positions, count = entries.positions, len(entries.positions)
    low = low_bits(count, blocks)
    bits = np.zeros(position_bits(count, blocks), np.uint8)
    if low:
        bits[: low * count] = np.ravel(positions >> np.arange(low, dtype=np.int32)[:, None] & 1)
    bits[low * count :][(positions >> low) + np.arange(count)] = 1
    parts = [entries.signs, entries.scales, _packed(bits)]
    if len(entries.changes):
        changed = entries.changes != 0
        parts[2:2] = _packed(changed), entries.changes[changed]
    return b"".join([HEADER.pack(entries.seed, count, entries.floor), *(p.data for p in parts)])


def unpack(payload: bytes | memoryview, blocks: int) -> Entries:
    """Raises ValueError unless `pack` could have made it. Signs and scales are views of it."""
    rest = np.frombuffer(payload, np.uint8)

    def take(size: int) -> Bytes:
        nonlocal rest
        if size > len(rest):
            raise ValueError("a streamed piece is cut short")
        taken, rest = rest[:size], rest[size:]
        return taken

    seed, count, floor = HEADER.unpack(take(HEADER.size).data)
    signs, scales = take(count * SIGN_BYTES), take(count)
    changes = scales[:0]
    if masked := int(np.count_nonzero(scales >= MASKED)):
        changed = _unpacked(take(2 * masked)).view(bool)
        changes = np.zeros(len(changed), np.uint8)
        changes[changed] = take(int(np.count_nonzero(changed)))
    low, bits = low_bits(count, blocks), _unpacked(take(-(-position_bits(count, blocks) // 8)))
    (marks,) = bits[low * count :].view(bool).nonzero()
    if len(rest) or len(marks) != count or floor not in FLOORS:
        raise ValueError("a streamed piece is malformed")
    positions = (marks - np.arange(count)) << low
    for bit in range(low):
        positions |= bits[bit * count :][:count].astype(np.int64) << bit
    if count and (positions[-1] >= blocks or (low and (positions[1:] < positions[:-1]).any())):
        raise ValueError("a streamed piece names blocks out of order, or outside its shard")
    return Entries(seed, floor, positions.astype(np.int32), scales, signs, changes)


def _packed(bits: NDArray[np.uint8] | NDArray[np.bool_]) -> Bytes:
    return np.packbits(bits, bitorder="little")


def _unpacked(packed: Bytes) -> Bytes:
    return np.unpackbits(packed, bitorder="little")
