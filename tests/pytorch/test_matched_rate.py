from functools import partial

import pytest
import torch
from torch.optim import SGD, Adagrad, Adam, Adamax, AdamW, NAdam, RMSprop
from torch.optim.lr_scheduler import ExponentialLR, LambdaLR

from cotune.core.configuration import Setting
from tests.pytorch.emulating import STREAMED, SUMMED, Script, emulated, trained


class Wrapper(torch.optim.Optimizer):
    """It steps the schedule too, if it has one, and else shows no rate."""

    def __init__(self, parameters, kind=SGD, schedule=None):
        self.inner = kind(parameters := list(parameters), 0.01)
        self._scheduler = schedule and schedule(self.inner)
        super().__init__(self.inner.param_groups if schedule else parameters, {})

    def step(self):
        self.inner.step()
        if self._scheduler:
            self._scheduler.step()


def noisy(make_optimizer, setting):
    """Each weight's gradient is a small pull, in far more noise."""

    def script(rank):
        model, random = torch.nn.ParameterList([torch.zeros(4096)]), torch.Generator()
        noise = 0.1 * torch.randn(200, 4096, generator=random.manual_seed(rank))
        optimizer, batches = make_optimizer(model.parameters()), [*(noise - 0.01)]
        return Script(model, optimizer, batches, lambda it, row: (it[0] @ row, 1), sharded=True)

    return emulated(script, setting)


@pytest.mark.parametrize(
    "make_optimizer",
    [partial(Wrapper, kind=Adam), Wrapper, partial(RMSprop, eps=1.0), Adamax, Adagrad, NAdam],
    ids=["Adam with no rate", "SGD with no rate", "a large eps", "Adamax", "Adagrad", "NAdam"],
)
def test_streaming_moves_the_weights_as_far_as_a_sum(make_optimizer):
    streamed, summed = (trained(noisy(make_optimizer, it), 100)[0] for it in (STREAMED, SUMMED))
    assert streamed.mean().item() == pytest.approx(summed.mean().item(), rel=0.1)


@pytest.mark.parametrize("setting", [STREAMED, Setting(32, 4)])
@pytest.mark.parametrize(
    "schedule", [partial(ExponentialLR, gamma=0.9), partial(LambdaLR, lr_lambda=lambda n: 0.9**n)]
)
def test_a_rate_that_the_optimizers_step_writes_is_kept(setting, schedule):
    trained(job := noisy(partial(Wrapper, schedule=schedule), setting), 12)
    assert job.optimizer.param_groups[0]["lr"] == pytest.approx(0.01 * 0.9**12)


def moved_by_adam(gradients_of):
    """The weights after 200 steps, streamed and summed."""

    def script(rank):
        model, random = torch.nn.ParameterList([torch.zeros(4096)]), torch.Generator()
        batches = [*gradients_of(torch.randn(200, 4096, generator=random.manual_seed(rank)))]
        optimizer = Adam(model.parameters(), 0.01, (0.9, 0.98))
        return Script(model, optimizer, batches, lambda it, row: (it[0] @ row, 1), sharded=True)

    return (trained(emulated(script, it), 200)[0] for it in (STREAMED, SUMMED))


def test_weights_whose_gradient_has_no_noise_take_the_owners_steps():
    streamed, summed = moved_by_adam(lambda noise: noise * (torch.arange(4096) >= 256) - 0.1)
    assert streamed[:256].mean().item() == pytest.approx(summed[:256].mean().item(), rel=0.1)


def test_skewed_noise_drives_streamed_weights_no_further_than_summed_ones():
    streamed, summed = moved_by_adam(lambda noise: noise**4 - 3)
    assert 0 < streamed.mean() < 1.2 * summed.mean()


@pytest.mark.parametrize("ways", [(SUMMED, STREAMED), (STREAMED, SUMMED)], ids=["on", "off"])
def test_a_switch_does_not_change_the_length_of_adams_steps(ways):
    def last_move(first, then):
        start = trained(job := noisy(Adam, first), 120)[0].mean().item()
        job.setting = then
        return trained(job, 80)[0].mean().item() - start

    assert last_move(*ways) == pytest.approx(last_move(SUMMED, SUMMED), rel=0.1)


def test_a_scripts_own_clip_sees_the_norm_that_a_sum_would_have():
    def last_norm(setting):
        job, norms = noisy(AdamW, setting), []
        job.pods[0].learner.updater.before_update = lambda: norms.append(job.model[0].grad.norm())
        trained(job, 120)
        return norms[-1].item()

    assert last_norm(STREAMED) == pytest.approx(last_norm(SUMMED), rel=0.1)


def test_each_of_several_optimizers_moves_its_weights_as_far_as_under_a_sum():
    def moved(setting):
        def script(rank):
            model, random = torch.nn.ParameterList([*torch.zeros(2, 4096)]), torch.Generator()
            noise = torch.randn(100, 2, 4096, generator=random.manual_seed(rank)) - 0.1
            given = [Adam(model[:1], 0.01), Wrapper(model[1:], Adam)], [*noise]
            return Script(
                model, *given, lambda it, x: ((torch.stack([*it]) * x).sum(), 1), sharded=True
            )

        return [each.mean().item() for each in trained(emulated(script, setting, 4), 100)]

    assert moved(STREAMED) == pytest.approx(moved(SUMMED), rel=0.1)
