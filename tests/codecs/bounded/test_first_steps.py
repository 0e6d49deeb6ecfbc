"""A sender that is new to a rate sends its share at once, even of values that are all one size."""

from itertools import count

import numpy as np
import pytest

from benchmarks.audit.samples import SIDE, gradient_of
from benchmarks.audit.work import OWN_SHARE
from cotune.codecs.ladder import coder, spec_of
from cotune.core.configuration import Setting
from tests.codecs.pods import Pods

SHAPES = ((SIDE, SIDE),)


def shares(pods, samples, first_step=0):
    """For each of 14 steps, how much of each pod's gradient the sum holds."""
    numbers, found = count(1000 * first_step), []
    for step in range(first_step, first_step + 14):
        sums = np.array([gradient_of(next(numbers) for _ in range(n)).ravel() for n in samples])
        found.append(sums @ pods.round(sums, step) / np.square(sums).sum(axis=1))
    return np.array(found)


@pytest.mark.parametrize("before", [None, 4, 2])
@pytest.mark.parametrize("samples", [(2, 2, 4), (4, 4, 8), (8, 8, 16), (4, 4, 4), (2, 4)])
def test_each_step_at_one_bit_holds_enough_of_each_pod(samples, before):
    pods = Pods(before or 1, len(samples), SHAPES)
    if before:
        shares(pods, samples, 20)
        spec = spec_of(Setting(1, 1))
        pods.coders = [coder(spec, SHAPES, n, replacing=it) for n, it in enumerate(pods.coders)]
    found, (least, most) = shares(pods, samples), OWN_SHARE[1]
    # The audit reads each rank's share, which strays a little from its pod's.
    assert least + 0.04 < found.min() and found.max() < most - 0.04


@pytest.mark.parametrize("bits", [0.5, 0.125])
def test_no_step_at_fewer_bits_leaves_a_pod_out(bits):
    assert shares(Pods(bits, 2, SHAPES), (2, 4)).min() > bits / 2
