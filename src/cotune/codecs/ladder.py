"""The rungs of the precision ladder, by the bits a value that each sends."""

from math import prod

from cotune.codecs.bounded.coder import BoundedCoder
from cotune.codecs.chunks import split
from cotune.codecs.interface import Coder
from cotune.codecs.parts import parts
from cotune.codecs.spec import CodecSpec, Form
from cotune.codecs.summing import SummingCoder
from cotune.core.configuration import Setting
from cotune.core.gradients import Shapes

RUNGS = (32.0, 16.0, 8.0, 4.0, 2.0, 1.0, 0.5, 0.25, 0.125, 0.0625, 0.03125)


def spec_of(setting: Setting) -> CodecSpec:
    """The codec of a setting's sum."""
    if setting.bound:
        return CodecSpec(Form(setting.form), bound=setting.bound)
    return CodecSpec.of_rung(setting.gradient_bits)


def coder(
    spec: CodecSpec,
    shapes: Shapes,
    pod_index: int,
    seed: int = 0,
    replacing: Coder | None = None,
    typical: int = 0,
) -> Coder:
    """One pod's coder for one chunk. Give each chunk its own `seed`, such as its start.
    `typical` is that of the `Chunk`.

    At the same rung, or a neighbouring low-rank one, it takes over the residual of the coder that
    it replaces, which holds several steps' gradient. A much finer rung would send that at once.
    """
    if spec.is_bounded:
        bounded = BoundedCoder(spec, shapes, pod_index, seed, typical)
        if isinstance(replacing, BoundedCoder):
            bounded.take_over(replacing)
        return bounded
    bits = spec.expected_bits
    new = SummingCoder(bits, shapes, pod_index, seed)
    if isinstance(replacing, SummingCoder):
        lower, higher = sorted((bits, replacing.bits))
        if higher == lower or (higher < 1 and higher <= 2 * lower):
            new.take_residuals(replacing)
    return new


def partial_bits(bits: float) -> float:
    """The rung of a pod's partial sums. It has no feedback, and errs far less than 4 bits do,
    or than the rung itself does below that.
    """
    return max(bits, 8.0) if bits >= 4 else 4.0


def payload_bytes(bits: float, shapes: Shapes) -> int:
    """The size of one pod's payload for a chunk with no zeros."""
    return sum(part.codec.size for part in parts(bits, shapes))


def wire_bits(bits: float, shapes: Shapes) -> float:
    """Bits a value that a rung really sends for a dense gradient, scales and padding included."""
    size = sum(payload_bytes(bits, chunk.shapes) for chunk in split(shapes))
    return 8 * size / max(1, sum(map(prod, shapes)))
