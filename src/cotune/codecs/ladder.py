"""The rungs of the precision ladder, by the bits a value that each sends."""

from msgspec.structs import replace

from cotune.codecs.bounded.coder import BoundedCoder
from cotune.codecs.floating import FloatCoder
from cotune.codecs.interface import Coder
from cotune.codecs.spec import BF16, FP32, CodecSpec, Form
from cotune.core.configuration import BOUNDED_RUNGS, FULL_BITS, Packing, Setting
from cotune.core.gradients import Shapes

RUNGS = tuple(sorted({FULL_BITS / 2**power for power in range(11)} | {*BOUNDED_RUNGS}))[::-1]


def spec_of(
    setting: Setting,
    whitened: bool = False,
    noise_share: float = 1.0,
    packing: Packing = Packing.NONE,
) -> CodecSpec:
    """The codec of a setting's sum."""
    if not setting.form:
        return FP32 if setting.gradient_bits >= FULL_BITS else replace(BF16, packing=packing)
    bound, bits = (setting.bound, None) if setting.bound else (None, setting.bits)
    return CodecSpec(Form(setting.form), bound, bits, whitened, noise_share)


def coder(
    spec: CodecSpec,
    shapes: Shapes,
    pod_index: int,
    seed: int = 0,
    replacing: Coder | None = None,
    typical: int = 0,
) -> Coder:
    """One pod's coder for one chunk. Give each chunk its own `seed`, such as its start.
    `typical` is that of the `Chunk`. It takes over the state of the coder that it replaces.
    """
    if spec.is_bounded:
        bounded = BoundedCoder(spec, shapes, pod_index, seed, typical)
        if isinstance(replacing, BoundedCoder):
            bounded.take_over(replacing)
            if spec.expected_bits > 2 * replacing.spec.expected_bits:
                # So coarse a rung's residual would put the first step far beyond its own bound.
                bounded.scale_residuals(0)
        return bounded
    return FloatCoder(spec, shapes, pod_index)
