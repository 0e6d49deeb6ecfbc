"""A save counts an evaluation's draws, unless the script could take them back."""

import random
from copy import deepcopy
from types import SimpleNamespace

import numpy as np
import pytest
import torch

from cotune.torch import lasting_draws
from cotune.torch.generators import Generators
from cotune.torch.lasting_draws import lasting

OWN = np.random.default_rng(5)


@pytest.fixture
def generators(monkeypatch):
    monkeypatch.setattr(lasting_draws, "_SEARCH_S", 600)
    with (generators := Generators({"own": OWN})).seeded(random.SystemRandom().getrandbits(32)):
        yield generators


def draw():
    return random.random(), np.random.rand(), torch.rand(1), OWN.random()


@pytest.mark.parametrize(
    ("name", "copy"),
    [
        ("python", random.getstate),
        ("numpy", np.random.get_state),
        ("numpy", lambda: {"in a dictionary": np.random.get_state(legacy=False)}),
        ("torch", lambda: SimpleNamespace(states=[torch.get_rng_state().numpy()])),
        ("torch", torch.default_generator.clone_state),
        ("own", lambda: OWN.bit_generator.state),
        ("own", lambda: deepcopy(OWN)),
    ],
)
def test_only_a_generator_with_a_copy_goes_back(generators, name, copy):
    before, _held = generators.capture(), copy()
    draw()
    now = generators.capture()
    assert lasting(before, now) == now | {name: before[name]}


def test_fork_rng_holds_one(generators):
    before = generators.capture()
    with torch.random.fork_rng():
        torch.manual_seed(0)
        assert lasting(before, generators.capture()) == before
