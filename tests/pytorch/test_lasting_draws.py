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
    assert lasting(generators, before) == now | {name: before[name]}


@pytest.mark.parametrize("earlier", [0, 1, 5000])
def test_fork_rng_keeps_only_the_draws_before_it(generators, earlier):
    before = generators.capture()
    torch.randn(earlier)
    kept = generators.capture()["torch"]
    with torch.random.fork_rng():
        torch.rand(3)
        with torch.random.fork_rng():
            torch.manual_seed(0)
            assert lasting(generators, before) == {"torch": kept}


def test_an_older_copy_counts_for_nothing(generators):
    _held = random.getstate(), np.random.get_state(), torch.get_rng_state(), deepcopy(OWN)
    draw()
    before = generators.capture()
    draw()
    assert lasting(generators, before) == generators.capture()


def test_nor_does_a_seed(generators):
    before = generators.capture()
    torch.manual_seed(0)
    assert lasting(generators, before) == {}
