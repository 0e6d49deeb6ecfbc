from dataclasses import replace

import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader

from benchmarks.hard_recipes import (
    MUON_GAP,
    NEARLY_UNSTABLE,
    NOISY_ROWS_AND_OUTLIER,
    PADDED_SHORT_BATCH,
    REPEATED_INPUTS,
)
from cotune.core.configuration import Setting
from cotune.core.harm import Doubt
from cotune.lab.workloads.emulation import EmulatedJob
from tests.pytorch.emulating import Script, emulated, trained

# At 96% of the rate that diverges.
ALMOST_DIVERGING = replace(NEARLY_UNSTABLE, learning_rate=1.2 * NEARLY_UNSTABLE.learning_rate)


@pytest.mark.parametrize(
    "recipe",
    [REPEATED_INPUTS, PADDED_SHORT_BATCH, NOISY_ROWS_AND_OUTLIER, MUON_GAP, ALMOST_DIVERGING],
    ids=lambda recipe: recipe.name,
)
def test_the_cautious_coder_does_no_harm_to_recipes_that_were_written_to_break_it(recipe):
    def final_loss(bits):
        job = EmulatedJob(recipe, Setting(bits, 1), 0)
        return recipe.held_out_loss(trained(job, recipe.budget))

    assert final_loss(2.7) < 1.02 * final_loss(32)


@pytest.mark.parametrize(
    "recipe", [MUON_GAP, REPEATED_INPUTS, NOISY_ROWS_AND_OUTLIER], ids=lambda recipe: recipe.name
)
def test_nor_does_it_under_a_pin_or_at_a_coarser_rung(recipe):
    def final_loss(bits, **word):
        job = EmulatedJob(recipe, Setting(bits, 1), 0, **(word or {"pin": (bits, 1)}))
        return recipe.held_out_loss(trained(job, recipe.budget))

    worst = max(final_loss(2.7), final_loss(0.5), final_loss(4, min_bits=4))
    assert worst < 1.02 * final_loss(32)


def test_a_run_that_churns_goes_exact_at_the_finest_rung_too():
    trained(job := EmulatedJob(REPEATED_INPUTS, Setting(8, 1), 0, min_bits=2.7), 300)
    assert job.spine.noise_share == 0


def test_the_tuner_cannot_leave_a_safe_rung_for_one_with_no_guard():
    spec = EmulatedJob(REPEATED_INPUTS, Setting(32, 1), 0, min_bits=2.7).pods[0].script.job._spec
    assert {each.bits for each in spec.harmless} == {32, 16, 8, 5, 2.7}
    assert spec.heeded == (Doubt.EDITS, Doubt.STALLED)


def test_a_narrow_model_still_learns_at_a_quarter_of_a_bit():
    def final_loss(bits):
        inputs = torch.randn(4000, 16, generator=torch.Generator().manual_seed(0))

        def loss_of(model, rows):
            return (model(rows) - rows[:, :4] * rows[:, 4:8]).square().sum(), len(rows)

        def script(_):
            widths = (16, 96), (96, 96), (96, 4)
            model = nn.Sequential(*(it for w in widths for it in (nn.Linear(*w), nn.GELU())))[:-1]
            optimizer = torch.optim.Adam(model.parameters())
            return Script(model, optimizer, DataLoader(inputs, 16), loss_of)

        return loss_of(trained(emulated(script, Setting(bits, 1)), 300), inputs)[0].item()

    assert final_loss(0.25) < 1.15 * final_loss(32)
