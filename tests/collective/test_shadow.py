import numpy as np
import pytest

from cotune.collective.core.shadow import COORDINATES, COSTS, PATH_STEPS, Reading, Shadow, sample

STEPS = 80
SIZES = np.geomspace(1e-3, 1, COORDINATES, dtype=np.float32)


def gradients(seed=0):
    return np.random.default_rng(seed).standard_normal((STEPS, COORDINATES), np.float32) * SIZES


def deviations(exact, decoded, clip=1.0):
    shadow = Shadow()
    pairs = zip(exact, decoded, strict=True)
    readings = [shadow.step(2 * sample(one / 2, 1), other, 2, clip) for one, other in pairs]
    return [reading and reading.deviation for reading in readings]


def test_an_exact_sum_has_no_deviation_once_there_are_steps_enough():
    read = deviations(gradients(), gradients())
    assert read == [None] * (PATH_STEPS - 1) + [0.0] * (STEPS - PATH_STEPS + 1)


def test_an_error_that_is_repaid_counts_for_far_less_than_one_that_is_not():
    exact, error = gradients(), 0.3 * gradients(seed=1)
    repaid = np.diff(error, axis=0, prepend=0) / np.sqrt(2)
    assert deviations(exact, exact + repaid)[-1] < deviations(exact, exact + error)[-1] / 4


def test_noise_that_drowns_the_faint_values_shows_though_its_energy_is_small():
    exact = gradients()
    error = 0.03 * np.random.default_rng(1).standard_normal(exact.shape)
    assert np.sum(error**2) < 0.02 * np.sum(exact**2)
    assert deviations(exact, exact + error)[-1] > 0.4


def test_a_longer_wait_bends_the_path_more():
    exact = gradients()
    late = [deviations(exact[wait:], exact[:-wait])[-1] for wait in (1, 4, 16)]
    assert late[0] < late[1] / 2 < late[2] / 4


@pytest.mark.parametrize("scale", [1e-30, 1e30])
def test_the_size_of_the_gradients_does_not_matter(scale):
    exact, decoded = gradients(), gradients() + gradients(seed=1)
    assert deviations(exact, decoded, scale)[-1] == pytest.approx(deviations(exact, decoded)[-1])


def test_zeros_say_nothing_and_an_overflow_is_passed_over():
    assert set(deviations(0 * gradients(), 0 * gradients())) == {None}
    spoiled = gradients()
    spoiled[20, 3] = np.inf
    read = deviations(spoiled, gradients())
    assert (read[20], read[-1]) == (None, 0.0)


@pytest.mark.parametrize("counts", [(8, 8), (1, 5, 0, 26), (1,) * 128])
@pytest.mark.parametrize("signal", [0.0, 0.3, 0.9])
def test_the_share_of_signal_is_found_however_the_batch_is_dealt(counts, signal):
    random, shadow, count = np.random.default_rng(0), Shadow(), sum(counts)
    for mean in gradients() * np.sqrt(signal / count):
        noises = random.standard_normal((len(counts), COORDINATES)) * SIZES * np.sqrt(1 - signal)
        parts = zip(counts, noises, strict=True)
        summed = sum(sample(each * mean + np.sqrt(each) * noise, each) for each, noise in parts)
        reading = shadow.step(summed, summed[:COORDINATES], count, 1.0)
    assert reading.signal == pytest.approx(signal, abs=0.05)


def test_one_worker_cannot_tell_noise_from_signal():
    shadow = Shadow()
    assert {shadow.step(sample(each, 4), each, 4, 1.0) for each in gradients()} == {None}


def test_a_deviation_costs_more_where_there_is_little_noise_and_the_lookahead_gains():
    noisy, clear = (Reading(0.3, signal).causes(0) @ COSTS for signal in (0.05, 0.9))
    assert Reading(0, 0.05).causes(1) @ COSTS < 0 < noisy < clear / 2
