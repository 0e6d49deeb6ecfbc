"""Running statistics cross the spine as their change, in a byte a value."""

import copy

import pytest
import torch
from torch import nn

from cotune.torch.learner import Offer
from cotune.torch.streaming import buffer_deltas
from cotune.torch.tensors.buffers import Buffers

CHANNELS = 256


class Pair:
    """Two workers' models. The first computes, and both adopt what it sends."""

    def __init__(self, model):
        self.models = model, copy.deepcopy(model)
        self.buffers = [Buffers(each) for each in self.models]
        first = self.buffers[0].offer_all(())
        for each in self.buffers:
            each.adopt_all(first)

    def step(self, inputs):
        """Returns the bytes that crossed."""
        for each in self.buffers:
            each.begin()
        self.models[0](inputs)
        sent = Offer(
            buffer_deltas.shrink(self.buffers[0].offer_changes(), self.buffers[0]), {}
        ).pack()
        for each in self.buffers:
            each.adopt(buffer_deltas.expand(Offer.unpack(sent).buffers, each))
        assert_equal(*self.models)
        return len(sent)


def assert_equal(model, other):
    states = model.state_dict(), other.state_dict()
    torch.testing.assert_close(*states, rtol=0, atol=0, equal_nan=True)


def batches(count, scales=1.0):
    generator = torch.Generator().manual_seed(0)
    return ((torch.randn(16, CHANNELS, generator=generator) + 1) * scales for _ in range(count))


def test_they_follow_the_exact_ones_in_channels_of_any_scale():
    exact, scales = nn.BatchNorm1d(CHANNELS), torch.logspace(-2, 2, CHANNELS)
    pair = Pair(copy.deepcopy(exact))
    for inputs in batches(300, scales):
        exact(inputs)
        assert pair.step(inputs) < 2 * CHANNELS + 100
    sent = pair.models[1]
    assert sent.num_batches_tracked == 300
    # The batches' own noise leaves 0.06 of a scale in a mean, and 0.08 in a variance.
    assert ((sent.running_mean - exact.running_mean) / scales).abs().max() < 0.015
    assert (sent.running_var / exact.running_var - 1).abs().max() < 0.025


@pytest.mark.parametrize("widest", [1e6, 1e12])
def test_one_wide_column_holds_no_other_still(widest):
    exact, scales = nn.BatchNorm1d(CHANNELS), torch.full([CHANNELS], 0.02)
    pair, scales[0] = Pair(copy.deepcopy(exact)), widest
    for inputs in batches(200, scales):
        exact(inputs)
        pair.step(inputs)
    assert ((pair.models[1].running_mean - exact.running_mean) / scales).abs().max() < 0.015
    assert (pair.models[1].running_var / exact.running_var - 1).abs().max() < 0.025


def test_a_variance_that_collapses_is_not_rounded_past_zero():
    pair = Pair(nn.BatchNorm1d(CHANNELS, momentum=1.0))
    for inputs in batches(3):
        pair.step(inputs)
        pair.step(inputs / 100)
        assert (pair.models[1].running_var > 0).all()


def test_what_the_script_writes_between_steps_arrives_exactly():
    exact = nn.BatchNorm1d(CHANNELS)
    pair = Pair(copy.deepcopy(exact))
    for model in exact, pair.models[0]:
        model.running_mean.copy_(torch.linspace(-9, 9, CHANNELS))
        model.running_var.copy_(torch.linspace(1, 9, CHANNELS))
    exact(inputs := next(batches(1)))
    pair.step(inputs)
    assert_equal(pair.models[1], exact)


class Copying(nn.BatchNorm1d):
    """No batch would make up for a rounding of what it is given."""

    def forward(self, inputs):
        self.running_mean.copy_(inputs[0])


@pytest.mark.parametrize(
    ("model", "scale"),
    [
        (Copying(CHANNELS).eval(), 1.0),
        (nn.BatchNorm1d(CHANNELS).double(), torch.ones(CHANNELS).double()),
        (nn.BatchNorm1d(CHANNELS), torch.inf),
    ],
)
def test_others_cross_whole(model, scale):
    pair = Pair(copy.deepcopy(model))
    model(inputs := next(batches(1, scale)))
    pair.step(inputs)
    assert_equal(pair.models[1], model)
