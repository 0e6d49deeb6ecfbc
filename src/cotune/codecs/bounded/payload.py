"""Turns packed sections into a payload and back, with Zstandard as the entropy coder.

A payload is a tag, the number of pods that it sums, a body, and a checksum that also covers the
chunk's shapes.
"""

from enum import IntEnum
from typing import Any

import msgspec
import zstandard
from xxhash import xxh3_64_intdigest

from cotune.codecs.bounded.format import STREAMS
from cotune.codecs.bounded.packing import MOST_SECTIONS, Sections
from cotune.codecs.interface import Payload

HEAD_BYTES, CHECKSUM_BYTES = 2, 4
# A shorter section would not pay for its table of codes.
FEWEST_COMPRESSED = 48
# Symbols repeat only by chance, so the search for matches is as slight as it can be.
_HUFFMAN = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, min_match=7, hash_log=6, window_log=17
)


class Tag(IntEnum):
    CODED = 0xB1
    # The values in fp32, where they are too large to code or would take more bytes.
    EXACT = 0xB2
    # No body: some value was not finite.
    NOT_FINITE = 0xB3


class _Body(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    seed: int
    modes: bytes
    # A bit for each section that is a Zstandard frame, less the four bytes that begin them all.
    compressed: int
    sections: list[bytes]


_DECODER = msgspec.msgpack.Decoder(_Body)


def seal(tag: Tag, body: Payload, key: int, pods: int = 1) -> bytes:
    tagged = b"".join([bytes([tag, min(pods, 255)]), body])
    return tagged + _checksum(tagged, key)


def unseal(payload: Payload, key: int, largest: int) -> tuple[Tag, int, memoryview]:
    data = memoryview(payload).cast("B")
    if not HEAD_BYTES + CHECKSUM_BYTES <= len(data) <= largest:
        raise ValueError(f"it has {len(data)} bytes, and may have {largest} at most")
    if _checksum(data[:-CHECKSUM_BYTES], key) != data[-CHECKSUM_BYTES:]:
        raise ValueError("it is damaged, or is of another codec or of other shapes")
    return Tag(data[0]), data[1], data[HEAD_BYTES:-CHECKSUM_BYTES]


def compress(seed: int, modes: bytes, sections: list[bytes]) -> bytes:
    """All sections go in one call, as each call must win back the interpreter's lock."""
    body = _Body(seed, modes, 0, sections.copy())
    if long := [at for at, section in enumerate(sections) if len(section) >= FEWEST_COMPRESSED]:
        compressor = zstandard.ZstdCompressor(compression_params=_HUFFMAN)
        frames = compressor.multi_compress_to_buffer([sections[at] for at in long])
        for index, at in enumerate(long):
            frame = frames[index].tobytes()[len(zstandard.FRAME_HEADER) :]
            if len(frame) < len(sections[at]):
                body.sections[at] = frame
                body.compressed |= 1 << at
    return msgspec.msgpack.encode(body)


def expand(data: Payload, most: int) -> Sections:
    """What `compress` was given, unless its sections would take more than `most` bytes."""
    try:
        body = _DECODER.decode(data)
        if len(body.modes) + len(body.sections) > 2 * STREAMS * MOST_SECTIONS or body.seed >> 32:
            raise ValueError("it has too many sections, or too long a seed")
        sections: list[Any] = body.sections
        if long := [at for at in range(len(sections)) if body.compressed >> at & 1]:
            frames: list[Any] = [zstandard.FRAME_HEADER + sections[at] for at in long]
            sizes = list(map(zstandard.frame_content_size, frames))
            if min(sizes) <= 0 or sum(sizes) > most:
                raise ValueError("its sections are too large")
            expanded = zstandard.ZstdDecompressor().multi_decompress_to_buffer(frames)
            for index, at in enumerate(long):
                sections[at] = expanded[index]
    except (msgspec.DecodeError, zstandard.ZstdError) as error:
        raise ValueError(str(error)) from error
    return body.seed, body.modes, sections


def _checksum(data: Payload, key: int) -> bytes:
    return xxh3_64_intdigest(data, key).to_bytes(8, "little")[:CHECKSUM_BYTES]
