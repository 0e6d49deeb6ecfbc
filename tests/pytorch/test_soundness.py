"""Weights that have gone bad are not saved."""

import math

import pytest
import torch

from cotune.torch.checkpoint.soundness import Soundness
from cotune.torch.checkpoint.spikes import SpikeDetector


@pytest.mark.parametrize(
    ("value", "words"), [(math.nan, "not finite"), (-math.inf, "not finite"), (1e16, "has leapt")]
)
def test_weights_that_an_update_has_ruined_are_refused(value, words):
    soundness = Soundness(weights := [torch.zeros(3), torch.tensor([-math.inf]), torch.empty(0)])
    soundness.trust()
    soundness.confirm(0.1, 1e17)
    weights[0][0] = 300
    assert soundness.objection() is None
    weights[0][1] = value
    assert words in soundness.objection()


@pytest.mark.parametrize(("value", "is_sound"), [(-math.inf, True), (1e9, True), (math.nan, False)])
def test_extremes_that_a_step_has_tried_are_the_scripts_design(value, is_sound):
    soundness = Soundness(weights := [torch.zeros(3)])
    soundness.trust()
    weights[0][0] = value
    soundness.note()
    soundness.confirm(0.1, 1e17)
    assert (soundness.objection() is None) == is_sound


@pytest.mark.parametrize("mask", [-1e9, -math.inf])
@pytest.mark.parametrize("step", [(0.1, 5.0), (math.nan, math.nan)])
def test_a_mask_that_the_script_writes_between_two_surveys_is_saved(mask, step):
    soundness = Soundness(weights := [torch.zeros(3)])
    soundness.trust()
    soundness.confirm(*step)
    weights[0][0] = mask
    assert soundness.objection() is None


def after(*steps):
    spikes = SpikeDetector()
    for step in [(1.0, 0.1, 1.0)] * 10 + list(steps):
        spikes.observe(*step)
    return spikes


@pytest.mark.parametrize("leap", [(20, 0.1, 1), (-20, 0.1, 1), (1, 2, 1), (1, math.nan, 20)])
def test_a_leap_of_loss_rate_or_gradient_is_owed_three_calm_steps(leap):
    assert [after(leap, *[(1, 0.1, 1)] * steps).owed for steps in range(4)] == [3, 2, 1, 0]


def test_a_slow_divergence_stays_unproven_but_a_new_level_does_not():
    assert all(after(*[(1.5**n, 0.1, 1) for n in range(steps)]).owed for steps in range(15, 60))
    assert not after(*[(100, 0.1, 1)] * 20).owed


def test_a_warm_up_is_no_leap():
    spikes = SpikeDetector()
    for step in range(1000):
        spikes.observe(1.0, step / 1000 or 1e-8, 1.0)
        assert not spikes.owed


@pytest.mark.parametrize(
    ("losses", "runs_away"), [((1e2, 1e4), True), ((1e9,), False), ((1e4, 1e4), False)]
)
def test_a_loss_runs_away_once_it_has_leapt_over_its_own_leap(losses, runs_away):
    assert after(*[(loss, 0.1, 1) for loss in losses]).is_running_away == runs_away


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only later steps can show that such weights diverge"
)
def test_weights_of_a_usual_size_that_give_no_finite_loss_are_refused():
    soundness = Soundness([weight := torch.ones(1)])
    soundness.trust()
    weight *= 100
    assert not weight.exp().isfinite() and soundness.objection()
