import numpy as np
import pytest

from cotune.collective.core.shadow import COORDINATES, COSTS, SETTLING_STEPS, Shadow, causes

STEPS = 80


def gradients(seed=0):
    """Coordinates differ in size a thousandfold."""
    noise = np.random.default_rng(seed).standard_normal((STEPS, COORDINATES), np.float32)
    return noise * np.geomspace(1e-3, 1, COORDINATES, dtype=np.float32)


def deviations(exact, decoded, scale=1.0):
    shadow = Shadow()
    return [shadow.deviation(*pair, scale) for pair in zip(exact, decoded, strict=True)]


def test_an_exact_sum_has_no_deviation_once_there_are_steps_enough():
    read = deviations(gradients(), gradients())
    assert read == [None] * (SETTLING_STEPS - 1) + [0.0] * (STEPS - SETTLING_STEPS + 1)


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


def test_a_deviation_and_the_lookahead_both_cost_more_where_there_is_little_noise():
    assert 0 < causes(0.3, 0.05, 0) @ COSTS < causes(0.3, 0.9, 0) @ COSTS / 2
    assert causes(0.0, 0.05, 1) @ COSTS < 0 < causes(0.0, 0.9, 1) @ COSTS
