import numpy as np
import pytest

from cotune.codecs.codec import Into
from cotune.codecs.ladder import RUNGS
from cotune.codecs.parts import parts
from cotune.codecs.probe import probe

SHAPES = ((512, 768),)


def gradient(decay):
    random = np.random.default_rng(0)
    left = random.standard_normal((512, 512)) * np.arange(1, 513) ** -decay
    return np.float32(left @ random.standard_normal((512, 768))).ravel()


def true_error(values, bits):
    rung, error = parts(bits, SHAPES)[0].codec, values.copy()
    rung.decode(rung.encode(values, 0), error, Into.SUBTRACT)
    return error @ error / (values @ values)


@pytest.mark.parametrize("decay", [0.3, 0.6, 1.0])
def test_the_probe_is_near_each_rungs_true_error(decay):
    values = gradient(decay)
    errors = dict(probe(values, SHAPES, RUNGS, step=1))
    assert errors == pytest.approx({bits: true_error(values, bits) for bits in RUNGS}, rel=0.25)


@pytest.mark.parametrize("value", [0.0, np.nan, np.inf])
def test_a_gradient_that_says_nothing_gives_nothing(value):
    assert probe(np.full(512 * 768, value, np.float32), SHAPES, RUNGS, step=1) == ()


@pytest.mark.parametrize("shapes", [((),), ((3,), (2, 2)), ((4, 3, 3, 3), (0,), (1, 9))])
def test_any_shapes_can_be_probed(shapes):
    values = np.arange(1, sum(np.prod(shape, dtype=int) for shape in shapes) + 1, dtype=np.float32)
    assert [bits for bits, _ in probe(values, shapes, RUNGS, step=1)] == list(RUNGS)
