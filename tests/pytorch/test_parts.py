"""A model and its optimizer come back whole, in the objects that the script holds."""

from copy import deepcopy

import pytest
import torch
from torch import nn, optim
from torch.nn.utils import prune

from cotune.core.errors import InputError
from cotune.torch.checkpoint.optimizer_part import OptimizerPart
from cotune.torch.checkpoint.parts import ModelPart


def layers():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(3, 3), nn.Linear(3, 3))


def advance(model, optimizer):
    model.zero_grad()
    model(torch.ones(3)).square().sum().backward()
    optimizer.step()


class Wrapper(optim.Optimizer):
    def __init__(self, inner, shares_state):
        super().__init__(inner.param_groups, inner.defaults)
        self.inner, self.param_groups = inner, inner.param_groups
        if shares_state:
            self.state = inner.state

    def step(self):
        self.inner.step()


class Delegates(Wrapper):
    def state_dict(self):
        return self.inner.state_dict()

    def load_state_dict(self, state):
        self.inner.load_state_dict(state)


OPTIMIZERS = {
    "plain": lambda it: optim.Adam(it),
    "a rate in a tensor": lambda it: optim.Adam(it, torch.tensor(1e-3)),
    "wrapper": lambda it: Wrapper(optim.Adam(it), shares_state=True),
    "wrapper with a state of its own": lambda it: Wrapper(optim.Adam(it), shares_state=False),
    "wrapper that delegates": lambda it: Delegates(optim.Adam(it), shares_state=True),
}


@pytest.mark.parametrize("order", [list, reversed])
@pytest.mark.parametrize("kind", OPTIMIZERS)
def test_a_loaded_optimizer_steps_as_the_saved_one_at_the_rate_that_the_script_writes(kind, order):
    first, second = layers(), layers()
    saved = OPTIMIZERS[kind](list(first.parameters()))
    loaded = OPTIMIZERS[kind](list(order(list(second.parameters()))))
    held = [(group, group["lr"]) for group in saved.param_groups + loaded.param_groups]
    advance(first, saved)
    second.load_state_dict(first.state_dict())
    state = deepcopy(OptimizerPart(saved, first.parameters()).state_dict())
    OptimizerPart(loaded, second.parameters()).load_state_dict(state)
    for group, rate in held:
        rate.fill_(0.5) if torch.is_tensor(rate) else group.update(lr=0.5)
    advance(first, saved), advance(second, loaded)
    torch.testing.assert_close(second.state_dict(), first.state_dict(), rtol=0, atol=0)


def test_an_earlier_releases_optimizer_loads_in_its_own_order():
    model = layers()
    saved, loaded = (optim.Adam(list(model.parameters())[::-1]) for _ in range(2))
    advance(model, saved)
    OptimizerPart(loaded, model.parameters()).load_state_dict(deepcopy(saved.state_dict()))
    torch.testing.assert_close(loaded.state_dict()["state"], saved.state_dict()["state"])


class WithoutBackbone(nn.Sequential):
    def state_dict(self):
        return {name: it for name, it in super().state_dict().items() if name.startswith("1.")}


def test_a_model_that_saves_only_a_part_loads_it():
    saved, loaded = (WithoutBackbone(nn.Linear(3, 3), nn.Linear(3, 3)) for _ in range(2))
    ModelPart(loaded).load_state_dict(ModelPart(saved).state_dict())
    assert loaded[1].weight.equal(saved[1].weight)
    with pytest.raises(RuntimeError, match="Missing key"):
        ModelPart(layers()).load_state_dict(ModelPart(saved).state_dict())


def test_a_model_takes_up_the_pruning_of_the_state_that_it_loads():
    whole, pruned, loaded = layers(), layers(), layers()
    prune.l1_unstructured(pruned[0], "weight", 0.5)
    parameters = set(loaded.parameters())
    for source in pruned, whole:
        ModelPart(loaded).load_state_dict(source.state_dict())
        assert loaded(torch.ones(3)).equal(source(torch.ones(3)))
        assert set(loaded.parameters()) == parameters


def heads(names, trained="abc"):
    model = nn.ModuleDict([(name, nn.Linear(2, 2)) for name in names])
    optimizer = optim.Adam(
        it for name in names if name in trained for it in model[name].parameters()
    )
    named = dict(model.named_parameters())
    return model, optimizer, OptimizerPart(optimizer, named.values(), named)


def saved_heads(*given):
    model, optimizer, part = heads(*given)
    sum(ord(name) * it(torch.ones(2)).sum() ** 2 for name, it in model.items()).backward()
    optimizer.step()
    return model, optimizer, deepcopy(part.state_dict())


def test_moments_go_by_their_parameters_names():
    (first, saved, state), (second, loaded, part) = saved_heads("abc"), heads("cab")
    part.load_state_dict(state)
    for name, parameter in first.named_parameters():
        torch.testing.assert_close(loaded.state[second.get_parameter(name)], saved.state[parameter])


def test_moments_of_parameters_that_are_trained_no_more_are_refused():
    with pytest.raises(InputError, match=r"trained b\.bias"):
        heads("abc", "ac")[2].load_state_dict(saved_heads("abc", "ab")[2])
