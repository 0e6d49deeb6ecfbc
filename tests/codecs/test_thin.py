import numpy as np
import pytest
from ml_dtypes import bfloat16

from cotune.codecs import thin
from cotune.codecs.factored import Layout


@pytest.mark.parametrize("size", [0, 1e-38, 1e-9, 1, 1e30, np.inf, np.nan])
@pytest.mark.parametrize("layout", [(33, 70, 2, 2), (100, 41, 7, 3), (64, 256, 16, 4)])
def test_the_compiled_passes_give_the_bits_of_their_definition(layout, size):
    layout, random = Layout(*layout), np.random.default_rng(0)
    width = layout.rows + layout.columns
    payload = random.integers(256, size=layout.size).astype(np.uint8)
    payload[: 2 * layout.rank].view(bfloat16)[:] = size * (0.1 + random.random(layout.rank))
    scales = 0.1 + random.random(width, np.float32)

    def passes(module):
        factors, energies = np.empty((layout.rank, width), np.float32), np.empty(width)
        module.unpack(payload, scales, factors, layout.factor_bits)
        module.energies(factors, layout.rows, energies)
        module.coarsen(coarse := factors.copy(), width)
        return [np.nan_to_num(each).tobytes() for each in (factors, energies, coarse)]

    assert passes(pytest.importorskip("cotune.codecs._thin")) == passes(thin)


def test_a_payload_of_the_wrong_size_is_refused():
    compiled, out = pytest.importorskip("cotune.codecs._thin"), np.ones((2, 9), np.float32)
    with pytest.raises(ValueError, match="do not fit"):
        compiled.unpack(np.zeros(5, np.uint8), out[0], out, 2)
