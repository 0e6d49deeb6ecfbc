import pytest
import torch
from torch.optim import ASGD, Adam, AdamW, RMSprop

from cotune.torch.update.optimizers import ignores_scale
from cotune.torch.update.schedule import Schedule


def during_and_after(kind, key, match, **options):
    optimizer = kind([torch.nn.Parameter(torch.zeros(2))], lr=0.1, **options)
    (group,), schedule = optimizer.param_groups, Schedule(optimizer, None, None, "auto", 1, True)
    before = dict(group)
    with schedule.applied(0, 1.0, match):
        during = group[key]
    assert group == before
    return during


@pytest.mark.parametrize(
    ("kind", "key", "given", "used"),
    [
        (RMSprop, "alpha", 0.9, 0.975),
        (AdamW, "betas", (0.8, 0.9), (0.8, 0.975)),
        (AdamW, "betas", (0.8, 0.96), (0.8, 0.98)),
        (Adam, "betas", (0.9, 0.999), (0.9, 0.999)),
        (ASGD, "alpha", 0.75, 0.75),
    ],
)
def test_only_a_short_second_moment_gets_a_longer_memory_and_only_for_the_update(
    kind, key, given, used
):
    assert during_and_after(kind, key, 2**0.5, **{key: given}) == pytest.approx(used)
    assert during_and_after(kind, key, 1.0, **{key: given}) == given


def test_a_decay_that_is_added_to_the_gradient_makes_its_scale_matter():
    weights = [torch.nn.Parameter(torch.zeros(2))]
    assert ignores_scale(Adam(weights))
    assert ignores_scale(AdamW(weights, weight_decay=0.1))
    assert not ignores_scale(Adam(weights, weight_decay=0.1))
    assert not ignores_scale(torch.optim.SGD(weights))
