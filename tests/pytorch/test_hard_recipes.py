import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader

from benchmarks.hard_recipes import REPEATED_INPUTS
from cotune.core.configuration import Setting
from cotune.lab.workloads.emulation import EmulatedJob
from tests.pytorch.emulating import Script, emulated, trained


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/breaking-the-coder-again.md")
def test_the_cautious_coder_does_no_harm_where_the_training_loss_is_flat():
    def final_loss(bits):
        job = EmulatedJob(REPEATED_INPUTS, Setting(bits, 1), 0)
        return REPEATED_INPUTS.held_out_loss(trained(job, REPEATED_INPUTS.budget))

    assert final_loss(2.7) < 1.02 * final_loss(32)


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
