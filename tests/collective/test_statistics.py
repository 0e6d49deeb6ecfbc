import numpy as np
import pytest

from cotune.collective.core.statistics import NoiseScale, NoiseSketch

SIZE = 2000


def estimate(noise_scale, counts, weights=None, steps=150):
    random = np.random.default_rng(0)
    mean, sketch, estimator = random.standard_normal(SIZE), NoiseSketch(SIZE), NoiseScale()
    for step in range(steps):
        noise = random.standard_normal((len(counts), SIZE)) * np.sqrt(noise_scale)
        sums = [
            np.float32(n * mean + np.sqrt(n) * own) for n, own in zip(counts, noise, strict=True)
        ]
        tallies = [sketch.tally(g, n, step, weights) for g, n in zip(sums, counts, strict=True)]
        result = estimator.update(np.sum(tallies, axis=0))
    return result


@pytest.mark.parametrize("counts", [(16, 16), (4,) * 8, (1, 30, 0, 9)])
@pytest.mark.parametrize("noise_scale", [5.0, 100.0])
def test_the_estimate_is_near_the_truth_however_samples_are_shared_out(noise_scale, counts):
    assert estimate(noise_scale, counts) == pytest.approx(noise_scale, rel=0.2)


def test_one_worker_gives_no_estimate():
    assert estimate(10.0, (16,), steps=10) is None


def test_weights_choose_which_coordinates_count():
    sketch = NoiseSketch(SIZE)
    weights = (sketch.coordinates < SIZE // 2).astype(np.float32)
    gradient = np.r_[np.zeros(SIZE // 2), np.ones(SIZE // 2)].astype(np.float32)
    assert sketch.tally(gradient, 1, 0)[:-2].any()
    assert not sketch.tally(gradient, 1, 0, weights)[:-2].any()


def test_a_step_that_is_not_finite_leaves_the_estimate_alone():
    sketch, clean, spoilt = NoiseSketch(SIZE), NoiseScale(), NoiseScale()
    assert spoilt.update(2 * sketch.tally(np.full(SIZE, np.inf, np.float32), 4, 0)) is None
    for step, pair in enumerate(np.random.default_rng(0).normal(1, 1, (10, 2, SIZE))):
        tally = sum(sketch.tally(np.float32(gradient), 4, step) for gradient in pair)
        results = clean.update(tally), spoilt.update(tally)
    assert results[0] == results[1] > 0
