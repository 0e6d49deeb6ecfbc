"""What a worker's machine can do, and the count of what one round asks of it."""

from functools import cache
from math import inf, prod
from typing import NamedTuple

from msgspec import Struct

from cotune.codecs.chunks import chunk_target, split
from cotune.core.configuration import FULL_BITS, HALF_BITS
from cotune.core.gradients import Shapes
from cotune.worker.core.rollback_schedule import PACKING_SPEED

VALUE_BYTES = 4
# Where no speed of memory is stated, bfloat16 is this many times as fast as the bounded coder.
CAST_SPEED_UP = 3


class Hardware(Struct, frozen=True, kw_only=True):
    """One worker's, with all its cores at work. Speeds are in bytes a second unless they say."""

    link: float = inf
    # So many share a machine's memory.
    workers_per_machine: int = 1
    # Of fp32 values, by the bounded coder.
    encoding: float = inf
    decoding: float = inf
    # Of fp32 values, in one pass of streaming's coder; by default, as `decoding`.
    streaming: float | None = None
    # Read plus written.
    memory: float = inf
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


def passes(hardware: Hardware, bits: float) -> Passes:
    pass_s = VALUE_BYTES / hardware.memory
    if bits >= FULL_BITS:
        # A payload is the values themselves, and adding it reads them once.
        return Passes(0.0, pass_s)
    coded = Passes(VALUE_BYTES / hardware.encoding, VALUE_BYTES / hardware.decoding)
    if bits < HALF_BITS:
        return coded
    if pass_s:
        return Passes(1.5 * pass_s, pass_s / 2)
    return Passes(*(each / CAST_SPEED_UP for each in coded))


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
