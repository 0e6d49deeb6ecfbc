import numpy as np
import pytest

from cotune.codecs import kernels, pairs
from cotune.codecs.reference import bfloat16


def samples(count):
    """Normal values at every scale, some far apart, some sparse, and any bits at all."""
    draw = np.random.default_rng(count)
    normal, runs = draw.standard_normal(2 * count), np.arange(2 * count) // 200
    scaled = normal * 2.0 ** (runs * 7 % 265 - 140)
    apart = normal * 2.0 ** draw.integers(-9, 1, 2 * count)
    values = [normal, scaled, apart, normal * (draw.random(2 * count) < 0.002)]
    noise = draw.integers(256, size=4 * count, dtype=np.uint8)
    return [*(each.astype(bfloat16()).view(np.float32) for each in values), noise.view(np.float32)]


def squeezed(module, values, exact):
    payload = np.empty(pairs.room(len(values)), np.uint8)
    return payload[: module.squeeze(values, payload, exact)].tobytes()


@pytest.mark.parametrize("exact", [False, True])
@pytest.mark.parametrize("count", [0, 1, 512, 35_001])
def test_the_compiled_loops_give_the_bits_of_their_definition(count, exact):
    native = pytest.importorskip("cotune.codecs._native")
    terms = [squeezed(native, each, exact) for each in samples(count)]
    assert terms == [squeezed(pairs, each, exact) for each in samples(count)]
    ours, expected = np.ones((2, count), np.float32)
    for some in [samples(count)[0].data, *terms], *([each] for each in terms):
        native.add_pairs(some, ours)
        pairs.add_pairs(some, expected)
        assert ours.tobytes() == expected.tobytes()
    for module in native, pairs:
        with pytest.raises(ValueError, match="a term does not hold"):
            module.add_pairs([terms[0] + b"!"], ours)


@pytest.mark.parametrize(("exact", "error", "size"), [(False, 1 / 16, 0.52), (True, 0, 1.01)])
def test_every_value_keeps_its_own_precision(exact, error, size):
    normal, *_, sparse, _ = all_values = samples(35_001)
    assert len(squeezed(kernels, normal, exact)) < size * normal.nbytes
    assert len(squeezed(kernels, sparse, exact)) < size * normal.nbytes / 6
    for values in all_values:
        kernels.add_pairs([squeezed(kernels, values, exact)], out := np.empty_like(values))
        with np.errstate(invalid="ignore"):
            sent, came = (each.view(bfloat16()).astype(np.float32) for each in (values, out))
        np.testing.assert_allclose(came, sent, rtol=error)
