"""Every use of `.grad` acts as in PyTorch, or raises."""

from math import nan

import pytest
import torch
from torch.nn.utils import clip_grad_norm_

from cotune.core.errors import CotuneError
from cotune.torch import Job, Session
from tests.pytorch.toys import classifier, weights

STEPS, PASSES = 4, 3


def loss_of(model, number):
    return model(torch.linspace(-1, number % 5, 8)).square().mean()


def backward(model, loss, _):
    loss.backward()


def plain(in_pass=backward, leaves_out=None):
    optimizer = torch.optim.SGD((model := classifier()).parameters(), 0.1)
    for step in range(STEPS):
        optimizer.zero_grad()
        numbers = [PASSES * step + it for it in range(PASSES) if it != leaves_out]
        for number in numbers:
            in_pass(model, loss_of(model, number) / len(numbers), number)
        optimizer.step()
    return weights(model)


def session(in_pass=backward, before=id, inside=id, trained=slice(None), model=None):
    model = model or classifier()
    optimizer, number = torch.optim.SGD([*model.parameters()][trained], 0.1), 0
    for step in Session(model, optimizer, max_steps=STEPS, accumulation=PASSES).steps():
        for _ in step:
            is_padding = in_pass(model, loss := loss_of(model, number), number)
            step.record(nan if is_padding else loss, count=not is_padding)
            number += 1
        before(model)
        with step.update():
            inside(model)
            optimizer.step()
        assert step.result.applied
    return weights(model)


def assign(model, loss, _):
    parameters = [*model.parameters()]
    for each, gradient in zip(parameters, torch.autograd.grad(loss, parameters), strict=True):
        each.grad = gradient if each.grad is None else each.grad + gradient


def by_turns(model, loss, number):
    (assign, backward)[number % 2](model, loss, number)


@pytest.mark.parametrize("in_pass", [assign, by_turns])
def test_an_assigned_gradient_counts(in_pass):
    assert session(in_pass) == pytest.approx(plain(), abs=1e-6)


USES = {
    "clip": lambda it: clip_grad_norm_(it, 1e-3),
    "scale": lambda it: it.grad.data.mul_(2),
    "drop": lambda it: setattr(it, "grad", None),
    "replace": lambda it: setattr(it, "grad", torch.zeros_like(it)),
    "step": lambda it: torch.optim.SGD([it]).step(),
}


@pytest.mark.parametrize("use", USES)
@pytest.mark.parametrize("place", [*range(PASSES), "after the loop"])
def test_a_use_before_the_block_raises_for_each_parameter(use, place):
    for index, _ in enumerate(classifier().parameters()):
        parameters = [*(model := classifier()).parameters()]

        def act(here, parameter=parameters[index]):
            if here == place:
                USES[use](parameter)

        with pytest.raises(CotuneError, match="not been exchanged yet"):
            session(
                lambda _, loss, number: loss.backward() or act(number),
                lambda _: act("after the loop"),
                model=model,
            )
        assert all(type(it.grad) in (torch.Tensor, type(None)) for it in parameters)


def test_a_clip_raises_after_a_pass_that_reaches_only_one_tensor():
    def in_pass(model, *_):
        [*model.parameters()][-1].sum().backward()
        clip_grad_norm_(model.parameters(), 1e-3)

    with pytest.raises(CotuneError, match="not been exchanged yet"):
        session(in_pass)


def test_a_second_pass_is_named():
    with pytest.raises(CotuneError, match="two gradients in one micro-batch"):
        session(lambda _, loss, __: loss.backward(retain_graph=True) or loss.backward())


@pytest.mark.parametrize("place", range(PASSES))
def test_padding_whose_gradient_is_not_finite_is_dropped(place):
    def in_pass(_, loss, number):
        (loss * (nan if number % PASSES == place else 1)).backward()
        return number % PASSES == place

    assert session(in_pass) == pytest.approx(plain(leaves_out=place), abs=1e-6)


_ADDED_ALREADY = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has been added")


@pytest.mark.parametrize("records_first", [True, pytest.param(False, marks=_ADDED_ALREADY)])
@pytest.mark.parametrize("place", range(PASSES))
def test_so_is_padding_whose_gradient_is_finite(place, records_first):
    optimizer, number = torch.optim.SGD((model := classifier()).parameters(), 0.1), 0
    for step in Session(model, optimizer, max_steps=STEPS, accumulation=PASSES).steps():
        for _ in step:
            loss, counts = loss_of(model, number), number % PASSES != place
            if not records_first:
                loss.backward()
            step.record(loss if counts else nan, count=counts)
            if records_first:
                loss.backward()
            number += 1
        step.commit()
    assert weights(model) == pytest.approx(plain(leaves_out=place), abs=1e-6)


def test_such_a_gradient_of_a_batch_that_counts_skips_the_step():
    with pytest.raises(AssertionError, match="skipped"):
        session(lambda _, loss, __: (loss * nan).backward())


def test_a_gradient_outside_the_optimizer_cannot_be_clipped_and_does_not_pile_up():
    with pytest.raises(CotuneError, match="not in the optimizer"):
        session(inside=lambda model: clip_grad_norm_(model.parameters(), 1), trained=slice(1, None))
    session(trained=slice(1, None), model=(model := classifier()))
    assert next(model.parameters()).grad is None


KEEPERS = {
    "array": lambda it: it.numpy(),
    "view": lambda it: it.view(-1),
    "storage": lambda it: it.untyped_storage(),
}


@pytest.mark.parametrize("keeper", KEEPERS)
@pytest.mark.parametrize("kind", [Session, Job])
def test_a_kept_gradient_never_changes(kind, keeper):
    kept, model = [], classifier()

    def keep(_):
        held = KEEPERS[keeper](next(model.parameters()).grad) if kept else torch.zeros(())
        kept.append((held, held.tolist()))

    if kind is Session:
        session(inside=keep, model=model)
    else:
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        for step in Job(model, optimizer, [*range(STEPS)], epochs=1).steps():
            for number in step:
                step.backward(loss_of(model, number), count=1)
            keep(step.commit())
    assert [held.tolist() == was for held, was in kept] == [True] * STEPS


def test_a_forward_pass_may_be_compiled_after_the_backward_pass():
    def in_pass(model, loss, _):
        loss.backward()
        with torch.no_grad():
            torch.compile(model, backend="eager")(torch.ones(8))

    assert session(in_pass) == pytest.approx(plain(), abs=1e-6)
