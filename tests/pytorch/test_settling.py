"""With SGD on a linear loss, streaming ends where exact sums do, but for what settlings drop."""

import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader

from cotune.core.configuration import Setting
from tests.pytorch.emulating import SUMMED, Script, emulated, trained

# The size of each tensor's gradient. The last two share a block of the steps' coder.
SCALES = {(128, 128): 1, (64, 64): 1e-3, (96,): 1e-4, (20,): 1}


def script(_):
    def loss_of(model, batch):
        random = torch.Generator().manual_seed(int(batch))
        terms = (
            (weight * torch.randn(weight.shape, generator=random)).sum() * scale
            for weight, scale in zip(model, SCALES.values(), strict=True)
        )
        return sum(terms), 1

    model = nn.ParameterList(map(torch.zeros, SCALES))
    optimizer, loader = torch.optim.SGD(model.parameters(), 1), DataLoader(range(1000))
    return Script(model, optimizer, loader, loss_of)


@pytest.mark.parametrize("bits", [0.25, 0.03])
@pytest.mark.parametrize("settlings", [1, 4])
def test_a_settling_drops_under_a_tenth_of_each_tensors_own_step(bits, settlings):
    exact, job = (
        trained(emulated(script, SUMMED), 80),
        emulated(script, Setting(bits, 1, landing="split")),
    )
    for _ in range(settlings):
        trained(job, 80 // settlings)
    for ours, theirs, step in zip(job.model, exact, SCALES.values(), strict=True):
        assert (ours - theirs).square().mean().sqrt() < 0.1 * step * settlings**0.5
