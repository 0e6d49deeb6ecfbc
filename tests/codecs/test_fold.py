import numpy as np
import pytest

from cotune.codecs import fold as reference


@pytest.mark.parametrize("count", [0, 1, 1024, 70_001])
def test_the_compiled_fold_gives_the_bits_of_its_definition(count):
    native = pytest.importorskip("cotune.codecs._fold")
    values = np.random.default_rng(0).standard_normal(count, np.float32)
    ours, expected = np.ones((2, 2, reference.FOLDED), np.float32)
    native.fold(values, ours, 7)
    reference.fold(values, expected, 7)
    assert ours.tobytes() == expected.tobytes()
