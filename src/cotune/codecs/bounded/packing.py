"""Packs streams of symbols into bytes that suit a Huffman coder, in plain numpy.

Such a coder spends at least a bit on a byte, and wastes least on bytes that hold four or more. So
small symbols share a byte, and rare ones are told by the gaps between them. What a symbol has
beyond its field goes to a further section, which is packed in the same way.
"""

from collections.abc import Iterator, Sequence
from typing import TypeAlias

import numpy as np

from cotune.codecs.bounded.format import ESCAPED, HEADS, STREAMS
from cotune.codecs.codec import Bytes
from cotune.codecs.interface import Payload

# What the kernels decode: the dither's seed, the modes, and the sections.
Sections: TypeAlias = tuple[int, bytes, Sequence[Payload]]

# A section's mode is the bits of its fields, or one of these.
EMPTY, GAPS = 0, 1
LONGEST_GAP = 255
# A stream's last possible section has whole bytes, and so has a very short one.
MOST_SECTIONS, FEWEST_PACKED = 4, 12


def pack(streams: Sequence[Bytes]) -> tuple[bytes, list[bytes]]:
    """The modes, and a section for each that is not `EMPTY`."""
    modes, sections = [], []
    for index, symbols in enumerate(streams):
        if not len(symbols):
            modes.append(EMPTY)
        left = 1 if index in (HEADS, ESCAPED) else MOST_SECTIONS
        while len(symbols):
            left -= 1
            modes.append(mode := _mode(symbols) if left else 8)
            top = (1 << mode) - 1
            sections.append((_gaps(symbols) if mode == GAPS else _fields(symbols, mode)).tobytes())
            symbols = symbols[symbols >= top] - np.uint8(top) if mode < 8 else symbols[:0]
    return bytes(modes), sections


def unpack(modes: bytes, sections: Sequence[Payload], most: int) -> list[Bytes]:
    """Streams may end in a few more zeros than were packed. All hold at most `most` symbols."""
    if len(sections) != len(modes) - modes.count(EMPTY):
        raise ValueError("its sections do not match their modes")
    data = iter(sections)
    parts = ((mode, np.frombuffer(next(data) if mode else b"", np.uint8)) for mode in modes)
    streams = []
    for _ in range(STREAMS):
        streams.append(_unpacked(parts, most, MOST_SECTIONS))
        most -= len(streams[-1])
    if next(parts, None):
        raise ValueError("it has too many sections")
    return streams


def _mode(symbols: Bytes) -> int:
    count = len(symbols)
    if count < FEWEST_PACKED:
        return 8
    if 4 * np.count_nonzero(symbols) < count:
        return GAPS
    if 6 * np.count_nonzero(symbols >= 3) < count:
        return 2
    return 4 if 12 * np.count_nonzero(symbols >= 15) < count else 8


def _gaps(symbols: Bytes) -> Bytes:
    """Each byte counts zeros. Unless it is the last or `LONGEST_GAP`, another symbol follows."""
    gaps = np.diff(np.flatnonzero(symbols), prepend=-1, append=len(symbols)) - 1
    ends = np.cumsum(gaps // LONGEST_GAP + 1)
    packed = np.full(ends[-1], LONGEST_GAP, np.uint8)
    packed[ends - 1] = gaps % LONGEST_GAP
    return packed


def _fields(symbols: Bytes, bits: int) -> Bytes:
    each = 8 // bits
    packed = np.zeros(-(-len(symbols) // each), np.uint8)
    for place in range(each):
        fields = np.minimum(symbols[place::each], (1 << bits) - 1)
        packed[: len(fields)] |= fields << bits * place
    return packed


def _unpacked(parts: Iterator[tuple[int, Bytes]], most: int, left: int) -> Bytes:
    mode, packed = next(parts, (-1, np.empty(0, np.uint8)))
    if mode not in (EMPTY, GAPS, 2, 4, 8) or not left or (mode and not len(packed)):
        raise ValueError("a section is missing, or of no known mode")
    if mode == EMPTY:
        return packed
    top = (1 << mode) - 1
    if mode == GAPS:
        ends = np.cumsum(packed.astype(np.int64) + (packed < LONGEST_GAP))
    count = int(ends[-1]) - 1 if mode == GAPS else len(packed) * 8 // mode
    if count > most:
        raise ValueError("it has too many symbols")
    if mode == GAPS:
        symbols = np.zeros(count, np.uint8)
        symbols[ends[:-1][packed[:-1] < LONGEST_GAP] - 1] = 1
    else:
        symbols = np.ravel(packed[:, None] >> np.arange(0, 8, mode, dtype="u1") & np.uint8(top))
    if mode < 8 and len(full := np.flatnonzero(symbols == top)):
        beyond = _unpacked(parts, len(full) + 3, left - 1)
        if len(beyond) < len(full):
            raise ValueError("a section is too short")
        symbols[full] += beyond[: len(full)]
    return symbols
