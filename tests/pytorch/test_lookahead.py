import pytest
import torch

from cotune.torch.update.lookahead import GROWING_STEPS, Lookahead

OPTIMIZERS = {
    "sgd": lambda weights: torch.optim.SGD([weights], lr=0.1, momentum=0.9),
    "adam": lambda weights: torch.optim.Adam([weights], lr=0.1),
    "no momentum": lambda weights: torch.optim.SGD([weights], lr=0.1),
}


def path(optimizer, rungs):
    """The weights after each step, given gradients that do not depend on them."""
    weights = torch.zeros(5, requires_grad=True)
    lookahead, visited = Lookahead(OPTIMIZERS[optimizer](weights)), []
    for step, bits in enumerate(rungs):
        weights.grad = torch.cos(torch.arange(5.0) + step)
        lookahead.plan(is_delayed=bits <= 2)
        lookahead.step()
        visited.append(weights.detach().clone())
    return visited


@pytest.mark.parametrize("optimizer", ["sgd", "adam"])
def test_error_feedback_leads_along_the_last_update_and_a_higher_rung_takes_the_lead_back(
    optimizer,
):
    rungs = [32, 0.5, 0.25, *[2] * GROWING_STEPS, 4]
    plain, led = path(optimizer, [32] * len(rungs)), path(optimizer, rungs)
    assert torch.equal(led[0], plain[0])
    torch.testing.assert_close(led[2], plain[2] + 2.25 * 2 / GROWING_STEPS * (plain[2] - plain[1]))
    torch.testing.assert_close(led[-2], plain[-2] + 2.25 * (plain[-2] - plain[-3]))
    torch.testing.assert_close(led[-1], plain[-1])


def test_a_direction_that_is_stable_only_without_an_offset_stays_stable():
    """Momentum SGD bears a curvature of 3.8 over its rate, and with the full offset 0.7."""
    weights = torch.ones(8, requires_grad=True)
    lookahead = Lookahead(torch.optim.SGD([weights], lr=1.0, momentum=0.9))
    noise, sizes = torch.Generator().manual_seed(0), []
    for bits in [32] * 100 + [2] * 5 * GROWING_STEPS:
        weights.grad = 2 * weights.detach() + 0.01 * torch.randn(8, generator=noise)
        lookahead.watch(weights.grad.numpy())
        lookahead.plan(is_delayed=bits <= 2)
        lookahead.step()
        sizes.append(float(weights.detach().norm()))
    assert max(sizes[100:]) < 10 * max(sizes[90:100])
    assert 0 < lookahead.reach < 0.2


def test_without_momentum_there_is_no_lead():
    assert torch.equal(path("no momentum", [0.25] * 3)[-1], path("no momentum", [32] * 3)[-1])


def clamp(weights):
    weights.clamp_(-0.25, 0.25)


def normalise(weights):
    weights /= weights.norm()


@pytest.mark.parametrize("project", [clamp, normalise])
@pytest.mark.parametrize("by", ["hook", "subclass"])
def test_a_bound_that_the_optimizers_step_enforces_holds(project, by):
    weights = torch.zeros(50, requires_grad=True)

    class Projected(torch.optim.Adam):
        def step(self):
            super().step()
            project(weights.data)

    optimizer = (Projected if by == "subclass" else torch.optim.Adam)([weights], lr=0.1)
    if by == "hook":
        optimizer.register_step_post_hook(lambda *_: project(weights.data))
    lookahead = Lookahead(optimizer)
    for step, bits in enumerate([0.25] * 20 + [32] * 2):
        weights.grad = torch.cos(torch.arange(50.0) + step / 5).relu() - step % 2
        lookahead.plan(is_delayed=bits <= 2)
        lookahead.step()
        project(projected := weights.detach().clone())
        torch.testing.assert_close(weights.detach(), projected, rtol=0, atol=1e-7)
        assert optimizer.param_groups[0]["lr"] == 0.1


class Lazy(torch.optim.Adam):
    def step(self):
        [weights] = self.param_groups[0]["params"]
        before = weights.detach().clone()
        super().step()
        if weights.grad is not None:
            weights.data.copy_(weights.data.where(weights.grad != 0, before))


@pytest.mark.parametrize("bits", [0.25, 32])
@pytest.mark.parametrize("why", ["no gradient", "no rate", "lazy rows"])
def test_a_weight_that_the_optimizer_leaves_alone_stays_where_it_is(why, bits):
    weights = torch.zeros(4, requires_grad=True)
    optimizer = Lazy([weights], lr=0.1)
    lookahead, weights.grad = Lookahead(optimizer), torch.ones(4)
    lookahead.plan(0.25)
    lookahead.step()
    before = weights.detach().clone()
    weights.grad = None if why == "no gradient" else torch.tensor([0.0, 0, 1, 1])
    optimizer.param_groups[0]["lr"] = 0.1 * (why != "no rate")
    lookahead.plan(is_delayed=bits <= 2)
    lookahead.step()
    assert (weights == before).tolist() == [True, True] + 2 * [why != "lazy rows"]


class OwnRate(torch.optim.SGD):
    def step(self):
        self.param_groups[0]["lr"] = 0.1
        super().step()


class Foreign(torch.optim.Optimizer):
    def __init__(self, weights, **defaults):
        super().__init__(weights, defaults)

    def step(self):
        [weights] = self.param_groups[0]["params"]
        weights.data -= 0.1 * weights.grad


@pytest.mark.parametrize("kind", [OwnRate, Foreign])
def test_an_optimizer_that_may_not_heed_the_rate_gets_no_lead(kind, monkeypatch):
    monkeypatch.setitem(OPTIMIZERS, kind, lambda weights: kind([weights], lr=0.1, momentum=0.9))
    assert torch.equal(path(kind, [0.25] * 3)[-1], path(kind, [32] * 3)[-1])
