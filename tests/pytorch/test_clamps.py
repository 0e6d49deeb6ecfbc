"""Which writes to the weights are known for the script's own work on a step."""

import pytest
import torch
from torch.nn.functional import normalize

from cotune.torch.saving.clamps import CommittedWeights

BOUNDS = {
    "clamp": lambda it: it.clamp(-0.01, 0.01),
    "positive": lambda it: it.clamp(min=0),
    "decay and clamp": lambda it: (0.99 * it).clamp(-1, 1),
    "unit rows": lambda it: normalize(it, dim=1),
    "unit columns": lambda it: normalize(it, dim=0),
    "largest norm": lambda it: it.renorm(2, 0, 3),
}
SWAPS = {
    "average": lambda it: it + 0.1 * torch.randn_like(it),
    "clamped average": lambda it: (it + 0.1 * torch.randn_like(it)).clamp(-1, 1),
    "signs": torch.sign,
    "zeros": torch.zeros_like,
    "rounded": lambda it: (4 * it).round() / 4,
}
MASK = pytest.mark.xfail(strict=True, reason="a lasting mask looks like one for an evaluation")


def is_bounded(write, dtype=torch.float32):
    torch.manual_seed(0)
    weights = [torch.randn(9, 12).to(dtype), torch.arange(3)]
    (committed := CommittedWeights(weights)).note()
    weights[0].copy_(write(weights[0]))
    return committed.are_only_bounded


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("name", [*BOUNDS, *SWAPS])
def test_a_bound_is_told_from_other_weights(name, dtype):
    assert is_bounded((BOUNDS | SWAPS)[name], dtype) == (name in BOUNDS)


@pytest.mark.parametrize("then", [-0.1, 0.1, [-0.1, 0.0], [0.1, 1.0]])
def test_a_part_that_is_switched_off_is_no_bound(then):
    (committed := CommittedWeights([gate := torch.tensor(then)])).note()
    gate.zero_()
    assert not committed.are_only_bounded


@pytest.mark.xfail(strict=True, reason="it looks like a part that is switched off")
def test_a_clamp_may_leave_only_zeros():
    (committed := CommittedWeights([gate := torch.tensor(-0.1)])).note()
    gate.clamp_(min=0)
    assert committed.are_only_bounded


def test_an_average_that_is_very_near_is_no_bound():
    assert not is_bounded(lambda it: it + 1e-6 * torch.randn_like(it))


@MASK
def test_a_mask_is_told_from_other_weights():
    assert is_bounded(lambda it: it * (it.abs() > 0.5))
