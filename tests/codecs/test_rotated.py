import numpy as np
import pytest

from cotune.codecs import reference
from cotune.codecs.codec import Into
from cotune.codecs.rotated import Rotated

WIDTHS = (1, 2, 4, 8)
# What theory gives for Gaussian values, evenly spaced levels and the unbiased scale, or at 1 bit
# the scale with the least error, which leaves 2/pi of each value.
RELATIVE_ERRORS = {1: 0.363, 2: 0.135, 4: 0.0117, 8: 0.00009}


def awkward_values(count, seed):
    """Blocks that are huge, tiny, zero, sparse or not finite."""
    random = np.random.default_rng(seed)
    scales = random.choice([1, 1e-8, 1e-29, 1e-41, 1e20, 1e36, 0], count // 256 + 1).repeat(256)
    values = random.standard_normal(count) * scales[:count] * (random.random(count) < 0.5)
    values[random.integers(count, size=count // 1000)] = random.choice([np.nan, np.inf, -np.inf])
    return values.astype(np.float32)


def round_trip(values, bits, seed):
    codec, out = Rotated(len(values), bits), np.empty_like(values)
    codec.decode(codec.encode(values, seed), out, Into.REPLACE)
    return out


@pytest.mark.parametrize("bits", (*WIDTHS, 16))
@pytest.mark.parametrize("count", [1, 255, 256, 257, 10_000])
def test_the_c_module_gives_the_same_bits_as_numpy(bits, count):
    native = pytest.importorskip("cotune.codecs._native")
    size = 2 * count if bits == 16 else -(-count // 256) * reference.block_layout(bits).itemsize
    for seed in (0, 1, 2**32 - 1):
        values = awkward_values(count, seed)
        payload, expected = np.empty((2, size), np.uint8)
        native.encode(values, payload, bits, seed)
        reference.encode(values, expected, bits, seed)
        assert payload.tobytes() == expected.tobytes()
        for into in Into:
            out, expected = values[::-1].copy(), values[::-1].copy()
            native.decode(payload, out, bits, seed, into)
            reference.decode(payload, expected, bits, seed, into)
            np.testing.assert_array_equal(out, expected)


def test_the_c_module_refuses_buffers_that_do_not_fit():
    native = pytest.importorskip("cotune.codecs._native")
    values = np.zeros(257, np.float32)
    with pytest.raises(ValueError, match="do not hold 257 values"):
        native.decode(np.zeros(34, np.uint8), values, 1, 0, 0)
    with pytest.raises(ValueError, match="at 3 bits"):
        native.encode(values, np.zeros(196, np.uint8), 3, 0)


@pytest.mark.parametrize("bits", WIDTHS)
@pytest.mark.parametrize("scale", [1e-25, 1.0, 1e30])
def test_the_error_is_as_theory_says_even_for_heavy_tails(bits, scale):
    values = np.random.default_rng(0).laplace(size=50_000) * scale
    error = round_trip(values.astype(np.float32), bits, 0) - values
    assert error @ error / (values @ values) == pytest.approx(RELATIVE_ERRORS[bits], rel=0.1)


@pytest.mark.parametrize("bits", (1, 2, 4))
def test_errors_average_out_over_seeds(bits):
    values, seeds = np.random.default_rng(0).standard_normal(1024, np.float32), 400
    error = np.mean([round_trip(values, bits, seed) for seed in range(seeds)], axis=0)
    kept = 2 / np.pi if bits == 1 else 1
    error -= values * kept
    variance = RELATIVE_ERRORS[bits] - (1 - kept) ** 2
    assert error @ error / (values @ values) < 1.3 * variance / seeds


@pytest.mark.parametrize("count", [0, 1, 1024, 70_001])
def test_the_compiled_fold_gives_the_bits_of_its_definition(count):
    native = pytest.importorskip("cotune.codecs._native")
    values = np.random.default_rng(0).standard_normal(count, np.float32)
    ours, expected = np.ones((2, 2, reference.FOLDED), np.float32)
    native.fold(values, ours, 7)
    reference.fold(values, expected, 7)
    assert ours.tobytes() == expected.tobytes()
