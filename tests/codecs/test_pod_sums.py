import numpy as np
import pytest
from ml_dtypes import bfloat16

from cotune.codecs import kernels, sums


def samples(count):
    """Normal values at every scale, some far apart, some sparse, and any bits at all."""
    draw = np.random.default_rng(count)
    normal, runs = draw.standard_normal(count), np.arange(count) // 200
    scaled = normal * 2.0 ** (runs * 7 % 265 - 140)
    apart = normal * 2.0 ** draw.integers(-9, 1, count)
    values = [normal, scaled, apart, normal * (draw.random(count) < 0.002)]
    noise = draw.integers(256, size=2 * count, dtype=np.uint8)
    return [*(each.astype(bfloat16).view(np.uint16) for each in values), noise.view(np.uint16)]


def packed(module, values, coarse):
    payload = np.empty(sums.room(values), np.uint8).data
    return payload[: module.pack(values, payload, coarse)].tobytes()


@np.errstate(invalid="ignore")
def widened(halves):
    return halves.view(bfloat16).astype(np.float32)


@pytest.mark.parametrize("dtype", [np.uint16, np.float32])
@pytest.mark.parametrize("coarse", [False, True])
@pytest.mark.parametrize("count", [0, 1, 1024, 70_001])
def test_the_compiled_loops_give_the_bits_of_their_definition(count, coarse, dtype):
    native = pytest.importorskip("cotune.codecs._sums")
    plain = [*samples(count), *map(widened, samples(count))]
    terms = [packed(native, each, coarse) for each in plain]
    assert terms == [packed(sums, each, coarse) for each in plain]
    terms += [each.data for each in plain]
    ours, expected = np.ones((2, count), dtype)
    for some in terms, terms[::5], *([each] for each in terms):
        assert native.add_up(some, ours, coarse) == sums.add_up(some, expected)
        np.testing.assert_array_equal(ours, expected)
    for module in native, sums:
        with pytest.raises(ValueError, match="do not hold"):
            module.add_up([terms[0] + b"!"], ours)


@pytest.mark.parametrize(("coarse", "error", "size"), [(True, 1 / 16, 0.52), (False, 0, 1.01)])
def test_every_value_keeps_its_own_precision(coarse, error, size):
    normal, *_, sparse, _ = all_values = samples(70_002)
    assert len(packed(kernels, normal, coarse)) < size * normal.nbytes
    assert len(packed(kernels, sparse, coarse)) < size * normal.nbytes / 6
    for values in all_values:
        kernels.add_up([packed(kernels, values, coarse)], out := np.empty_like(values))
        np.testing.assert_allclose(widened(out), widened(values), rtol=error)


def test_a_sum_is_rounded_once_to_the_nearest():
    terms = np.random.default_rng(0).standard_normal((3, 10_001), np.float32)
    assert kernels.add_up([each.data for each in terms], out := np.empty(10_001, np.uint16))
    assert (out.view(bfloat16) == (terms[0] + terms[1] + terms[2]).astype(bfloat16)).all()
