"""A native step gives PyTorch's bits, or leaves the step to PyTorch."""

from copy import deepcopy
from itertools import product

import numpy as np
import pytest
import torch
from torch import optim

from cotune.torch.tensors.flat import Backup, putting_off_spares
from cotune.torch.update import native
from cotune.torch.update.scripts_step import ScriptsStep

SHAPES = (3,), (), (0, 4), (64,), (65, 7), (40_003,), (17, 8)


def stepped_once(kind=optim.AdamW, **options):
    torch.manual_seed(0)
    weights = [torch.nn.Parameter(torch.randn(shape)) for shape in SHAPES]
    second = {"params": weights[4:], "lr": 0.02, "betas": (0.8, 0.95), "weight_decay": 0}
    optimizer = kind([{"params": weights[:4]}, second], weight_decay=0.1, **options)
    give_gradients(optimizer, 0)
    optimizer.step()
    return optimizer


def weights_of(optimizer):
    return [it for group in optimizer.param_groups for it in group["params"]]


def give_gradients(optimizer, seed):
    """They have zeros, and values whose squares are subnormal."""
    torch.manual_seed(seed)
    for each in weights_of(optimizer):
        each.grad = (torch.randn_like(each) * 10 ** (-50 * torch.rand_like(each) ** 3)).detach()


def held(optimizer):
    state = (it for each in optimizer.state.values() for it in each.values())
    return [it.detach() for it in (*weights_of(optimizer), *state)]


def bits(tensors):
    return [it if it is None else it.resolve_neg().numpy().tobytes() for it in tensors]


WAYS = {}, {"foreach": True}, {"fused": True}
MOMENTA = {}, {"momentum": 0.9, "dampening": 0.1}, {"momentum": 0.9, "nesterov": True}
SERVED = [
    *product([optim.Adam, optim.AdamW], WAYS),
    *product([optim.Adamax, optim.Adagrad, optim.RMSprop], WAYS[:1]),
    *((optim.SGD, way | momentum) for way, momentum in product(WAYS[::2], MOMENTA)),
    (optim.Adam, {"decoupled_weight_decay": True}),
    (optim.RMSprop, {"momentum": 0.8}),
    (optim.Adagrad, {"lr_decay": 0.1, "initial_accumulator_value": 0.1}),
]


@pytest.mark.parametrize(("kind", "way"), SERVED, ids=str)
def test_it_scales_copies_and_steps_as_pytorch_does(kind, way):
    ours, stock, backup = stepped_once(kind, **way), stepped_once(kind, **way), Backup()
    for seed in range(1, 12):
        factor, tables, before = 1 / seed, [], bits(held(ours))
        for optimizer in ours, stock:
            give_gradients(optimizer, seed)
            weights_of(optimizer)[seed % len(SHAPES)].grad = None
        with putting_off_spares(tables):
            copies = backup.take(held(ours))
        assert tables
        assert native.step(ours, factor, b"".join(tables))
        torch._foreach_mul_([it.grad for it in weights_of(stock) if it.grad is not None], factor)
        stock.step()
        assert bits(held(ours)) == bits(held(stock))
        assert bits(it.grad for it in weights_of(ours)) == bits(it.grad for it in weights_of(stock))
        assert bits(copies) == before


def transpose_a_moment(optimizer, weight):
    optimizer.state[weight]["exp_avg"] = torch.zeros(weight.shape[::-1]).T


CHANGES = {
    "amsgrad": lambda it, _: it.param_groups[1].update(amsgrad=True),
    "maximize": lambda it, _: it.param_groups[1].update(maximize=True),
    "a tensor's rate": lambda it, _: it.param_groups[1].update(lr=torch.tensor(0.1)),
    "little momentum": lambda it, _: it.param_groups[1].update(betas=(0.5, 0.9)),
    "one fused group": lambda it, _: it.param_groups[1].update(fused=True),
    "a hook": lambda it, _: it.register_step_post_hook(lambda *_: None),
    "a weight twice": lambda it, weight: it.param_groups[0]["params"].append(weight),
    "no state": lambda it, weight: it.state[weight].clear(),
    "a short moment": lambda it, weight: it.state[weight].update(exp_avg=torch.zeros(3)),
    "a wide moment": lambda it, weight: it.state[weight].update(exp_avg=weight.data.double()),
    "a transposed moment": transpose_a_moment,
    "a sparse gradient": lambda _, weight: setattr(weight, "grad", weight.grad.to_sparse()),
    "a negated view": lambda _, weight: setattr(weight, "grad", weight.grad._neg_view()),
}


@pytest.mark.parametrize("change", CHANGES)
def test_it_changes_nothing_where_it_cannot_serve(change):
    optimizer = stepped_once()
    assert native.step(optimizer)
    CHANGES[change](optimizer, weights_of(optimizer)[4])
    before = bits(deepcopy(held(optimizer)))
    assert not native.step(optimizer)
    assert bits(held(optimizer)) == before


def test_only_a_scripts_first_plain_call_is_taken():
    optimizer, calls = stepped_once(), []
    optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
    own, step = optimizer.step, ScriptsStep(optimizer)

    def take():
        calls.append("taken")
        return native.step(optimizer)

    with step.taken_by(take):
        (kept := optimizer.step)()
        kept()
    with step.taken_by(take):
        optimizer.step(lambda: calls.append("closure"))
    kept()
    assert calls == ["taken", "closure"] and optimizer.step is own
    assert {float(it["step"]) for it in optimizer.state.values()} == {5}


def test_a_compiled_step_is_not_compiled_anew():
    optimizer, graphs = stepped_once(optim.SGD), []
    compiled = torch.compile(
        lambda: optimizer.step(), backend=lambda it, _: graphs.append(it) or it
    )
    step, counts = ScriptsStep(optimizer), set()
    for _ in range(3):
        before = bits(held(optimizer))
        with step.taken_by(lambda: native.step(optimizer)):
            compiled()
        counts.add(len(graphs))
        assert bits(held(optimizer)) != before
    assert counts == {1}


def test_it_does_not_serve_a_pytorch_that_rounds_otherwise(monkeypatch):
    def unfused_lerp(start, end, weight):
        return start.add_((end - start) * np.float32(weight))

    assert native._tried.__wrapped__(optim.AdamW, (("fused", False),))
    monkeypatch.setattr(torch.Tensor, "lerp_", unfused_lerp)
    assert not native._tried.__wrapped__(optim.AdamW, (("fused", False),))
