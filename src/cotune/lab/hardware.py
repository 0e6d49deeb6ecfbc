"""What a worker's machine can do, and the count of what one round asks of it."""

from functools import cache
from math import inf, prod
from typing import NamedTuple

from msgspec import Struct

from cotune.codecs.chunks import chunk_target, split
from cotune.codecs.parts import flat_codec, layout_for
from cotune.core.configuration import FULL_BITS
from cotune.core.gradients import Shapes
from cotune.worker.core.rollback_schedule import PACKING_SPEED

VALUE_BYTES = 4
# Factoring makes three products with a matrix, and the last is twice as wide.
FACTORING_FLOPS_PER_RANK = 8
# `benchmarks/codec_speed.py` encodes and decodes bfloat16 this many times as fast as 8 bits.
CAST_SPEED_UP = 3


class Hardware(Struct, frozen=True, kw_only=True):
    """One worker's, with all its cores at work. Speeds are in bytes a second unless they say."""

    link: float = inf
    # Of fp32 values, at the rungs from 8 bits to 1.
    encoding: float = inf
    decoding: float = inf
    # Read plus written. With none stated, a pass at 16 bits costs a third of one at 8.
    memory: float = inf
    # Operations a second in matrix products. With none stated, low rank costs what 8 bits do.
    arithmetic: float = inf
    # Of low rank's factors as fp32, for all but those products.
    factoring: float = inf
    expanding: float = inf
    # What factoring a matrix takes whatever its size, and so does expanding two payloads.
    matrix_s: float = 0.0
    # Sent plus received.
    sockets: float = inf
    # The same over the spine, where bytes are paced and encrypted.
    sealed: float = inf
    # The cores that they then keep busy.
    socket_cores: float = 1.0
    # What handing over one piece of work, or one frame, takes whatever its size.
    call_s: float = 0.0
    # 0 if the exchange takes nothing from the processor that computes.
    cores: float = 0.0
    packing: float = PACKING_SPEED
    store: float = inf


class Passes(NamedTuple):
    """Seconds for each value at one rung."""

    encode_s: float
    # Of one payload, alone or added to others.
    decode_s: float
    # Adding the residual before, and taking the payload from it after.
    feedback_s: float


@cache
def passes(hardware: Hardware, matrices: Shapes, bits: float) -> Passes:
    """The mean over a gradient that is made of these matrices."""
    pieces = [shape for chunk in split(matrices) for shape in chunk.shapes]
    seconds = zip(*(_passes_over(hardware, shape, bits) for shape in pieces), strict=True)
    return Passes(*(sum(each) / sum(map(prod, pieces)) for each in seconds))


@cache
def chunk_values(matrices: Shapes, values: float) -> float:
    """The mean size of a chunk of such a gradient."""
    target = chunk_target(int(values))
    copies = 1 + 16 * target // sum(map(prod, matrices))
    chunks = split(matrices * copies, target)
    return chunks[-1].start / (len(chunks) - 1)


def transformer(gradient_bytes: float) -> Shapes:
    """One layer's matrices, in a model of this size that is 40 times as wide as it is deep."""
    width = max(64, 64 * round((gradient_bytes / VALUE_BYTES * 40 / 12) ** (1 / 3) / 64))
    return (3 * width, width), (width, width), (4 * width, width), (width, 4 * width)


def _passes_over(hardware: Hardware, shape: tuple[int, ...], bits: float) -> Passes:
    size = VALUE_BYTES * prod(shape)
    pass_s = size / hardware.memory
    if bits >= FULL_BITS:
        # A payload is the values themselves; adding it reads two arrays and writes one.
        return Passes(0.0, 3 * pass_s, 0.0)
    encode_s, decode_s = size / hardware.encoding, size / hardware.decoding
    if bits >= 16 and pass_s:
        encode_s, decode_s = 1.5 * pass_s, 2.5 * pass_s
    elif bits >= 16:
        encode_s, decode_s = encode_s / CAST_SPEED_UP, decode_s / CAST_SPEED_UP
    elif hardware.arithmetic < inf and (layout := layout_for(bits, shape)):
        product_s = layout.rank * prod(shape) / hardware.arithmetic
        factors = VALUE_BYTES * layout.entries
        encode_s = FACTORING_FLOPS_PER_RANK * product_s + factors / hardware.factoring + 3 * pass_s
        decode_s = 2 * product_s + factors / hardware.expanding + pass_s
        encode_s, decode_s = encode_s + hardware.matrix_s, decode_s + hardware.matrix_s / 2
    feedback_s = 3 * pass_s + decode_s if flat_codec(bits, 1).feedback else 0.0
    return Passes(encode_s, decode_s, feedback_s)
