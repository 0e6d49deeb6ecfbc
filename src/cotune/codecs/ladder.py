"""The rungs of the precision ladder, by the bits a value that each sends."""

from math import prod

from cotune.codecs.chunks import split
from cotune.codecs.codec import Codec
from cotune.codecs.floating import BFloat16, Float32
from cotune.codecs.interface import Coder
from cotune.codecs.lowrank import LowRank
from cotune.codecs.rotated import Rotated
from cotune.codecs.summing import SummingCoder
from cotune.core.gradients import Shapes

RUNGS = (32.0, 16.0, 8.0, 4.0, 2.0, 1.0, 0.5, 0.25, 0.125, 0.0625, 0.03125)


def codec(bits: float, shapes: Shapes) -> Codec:
    """The codec for one chunk. Above 1 bit, a value between two rungs gets the lower."""
    if not bits > 0:
        raise ValueError(f"bits must be above 0, not {bits}")
    count = sum(map(prod, shapes))
    if bits >= 16:
        return Float32(count) if bits >= 32 else BFloat16(count)
    if bits >= 1:
        return Rotated(count, int(max(rung for rung in RUNGS if rung <= bits)))
    return LowRank(shapes, bits)


def coder(
    bits: float, shapes: Shapes, pod_index: int, seed: int = 0, replacing: Coder | None = None
) -> Coder:
    """One pod's coder for one chunk. Give each chunk its own `seed`, such as its start.

    Between neighbouring low-rank rungs it takes over the residual of the coder that it replaces,
    which holds several steps' worth of gradient. A much finer rung would send all that at once.
    """
    new = SummingCoder(bits, codec(bits, shapes), pod_index, seed)
    if isinstance(replacing, SummingCoder):
        lower, higher = sorted((bits, replacing.bits))
        if higher < 1 and higher <= 2 * lower:
            new.take_residuals(replacing)
    return new


def payload_bytes(bits: float, shapes: Shapes) -> int:
    """The size of one pod's payload for one chunk."""
    return codec(bits, shapes).size


def wire_bits(bits: float, shapes: Shapes) -> float:
    """Bits a value that a rung really sends for a whole gradient, scales and padding included."""
    size = sum(payload_bytes(bits, chunk.shapes) for chunk in split(shapes))
    return 8 * size / max(1, sum(map(prod, shapes)))
