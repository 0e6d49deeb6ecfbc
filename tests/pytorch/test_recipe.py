import pytest
import torch
from torch import nn
from torch.optim.lr_scheduler import LambdaLR

from cotune.torch import Job
from tests.pytorch.toys import classifier, points


def digest(model=None, optimizer=torch.optim.SGD, rate=0.1, decay=0.9, count=100, **options):
    model = model or classifier()
    optimizer = optimizer(model.parameters(), lr=rate)
    scheduler = LambdaLR(optimizer, lambda step: decay**step) if decay else None
    loader = points(count, shuffle=True)
    return Job(model, optimizer, loader, scheduler=scheduler, **options)._spec.recipe


def test_the_seed_and_the_tuners_limits_are_no_part_of_a_recipe():
    assert digest() == digest(classifier(seed=1), seed=5, min_bits=4, weight=2) != ""


@pytest.mark.parametrize(
    "change",
    [
        {"model": nn.Linear(8, 3)},
        {"optimizer": torch.optim.Adam},
        {"rate": 0.2},
        {"decay": 0.8},
        {"count": 200},
        {"accumulation": 2},
        {"max_grad_norm": 1.0},
    ],
    ids=lambda change: min(change),
)
def test_another_recipe_has_another_digest(change):
    assert digest(**change) != digest()


def test_a_function_for_the_rate_is_known_by_its_values():
    slow, fast = (digest(decay=None, lr=lambda seen, rate=rate: rate) for rate in (0.1, 0.2))
    assert slow != fast
