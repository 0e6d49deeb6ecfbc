"""Weights that have gone bad are not saved."""

import math

import pytest
import torch

from cotune.torch.saving.soundness import Soundness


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


@pytest.mark.xfail(strict=True, reason="only later steps can show that such weights diverge")
def test_weights_of_a_usual_size_that_give_no_finite_loss_are_refused():
    soundness = Soundness([weight := torch.ones(1)])
    soundness.trust()
    weight *= 100
    assert not weight.exp().isfinite() and soundness.objection()
