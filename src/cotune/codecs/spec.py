"""What a codec is: all that two pods must agree on to read each other's payloads."""

from enum import StrEnum
from math import ceil, inf, log2, prod

from msgspec import Struct

from cotune.codecs.bounded.format import matrices
from cotune.core.configuration import BOUNDED_RUNGS, FULL_BITS, HALF_BITS, Packing
from cotune.core.gradients import Shapes

# A vector gets a finer grid, and each tensor has a head.
_MORE_BITS_IF_NARROW, _BITS_A_TENSOR = 3, 80


class Form(StrEnum):
    FP32 = "fp32"
    BF16 = "bf16"
    # Each value's error is independent noise, and next to nothing arrives late.
    CAUTIOUS = "cautious"
    # Small values wait until they have added up. It takes fewer bits, and can harm.
    BOLD = "bold"


class CodecSpec(Struct, frozen=True):
    """A bounded form has either a `bound`, or the `bits` that each sender's bound follows."""

    form: Form
    # The largest error of a value, as a share of its scale.
    bound: float | None = None
    bits: float | None = None
    # For an optimizer that magnifies a matrix's weak directions, as Muon does. The bound is then a
    # share of what is left after the strong directions, which takes more bits.
    whitened: bool = False
    # Of the noise that the bound allows, what this sender may add. At 0 it sends exact values.
    # Under 1, it is a share of the safe bound's at most, whatever the rung.
    noise_share: float = 1.0
    # Only for bfloat16.
    packing: Packing = Packing.NONE

    def __post_init__(self) -> None:
        given = [number for number in (self.bound, self.bits) if number is not None]
        if len(given) != 1 or not 0 < given[0] < inf or (self.bound and not self.is_bounded):
            raise ValueError(f"{self} needs bits above 0 or, in a bounded form, a bound above 0")

    @property
    def is_bounded(self) -> bool:
        return self.form in (Form.CAUTIOUS, Form.BOLD)

    @property
    def is_plain(self) -> bool:
        """Such a codec treats each value alone, so a gradient may be cut anywhere."""
        return not (self.is_bounded or self.packing)

    @property
    def feedback(self) -> bool:
        """Whether a sender adds what one step's payload left out to the next step's values."""
        return self.is_bounded

    @property
    def expected_bits(self) -> float:
        """For each value of a large, dense matrix."""
        if self.bound is None:
            assert self.bits
            return self.bits
        for bits, rule in BOUNDED_RUNGS.items():
            if rule == (self.form, self.bound):
                return bits
        # A curve through those rungs, whose bits are about the median of real models'.
        least, growth = (4, 2.5) if self.form is Form.CAUTIOUS else (1, 1.5)
        return log2(least + growth / self.bound**2) / 2

    def expected_bytes(self, shapes: Shapes) -> int:
        bits = self.expected_bits * sum(map(prod, shapes))
        if self.is_bounded:
            narrow = sum(columns for rows, columns in matrices(shapes).tolist() if rows == 1)
            bits += _MORE_BITS_IF_NARROW * narrow + _BITS_A_TENSOR * len(shapes)
        return ceil(bits / 8)

    def largest_bytes(self, shapes: Shapes) -> int:
        """No payload of a chunk is longer, and a longer one is refused."""
        return sum(4 * prod(shape) + 64 for shape in shapes) + 512


FP32, BF16 = CodecSpec(Form.FP32, bits=FULL_BITS), CodecSpec(Form.BF16, bits=HALF_BITS)
