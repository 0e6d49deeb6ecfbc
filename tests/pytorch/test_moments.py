"""Streaming pods keep the moments of one optimizer, and clip by one norm."""

from contextlib import ExitStack
from functools import partial
from unittest.mock import patch

import pytest
import torch
from torch import nn, optim
from torch.nn.functional import cross_entropy
from torch.nn.utils import clip_grad_norm_
from torch.utils.data import DataLoader

from cotune.core.configuration import Setting
from cotune.torch.update import match_kernel, matching, native
from cotune.worker.trainer import Commit
from tests.pytorch.emulating import STREAMED, SUMMED, Script, emulated, trained
from tests.pytorch.test_aborted_updates import lend

OPTIMIZERS = {
    "Adam": partial(optim.Adam, weight_decay=0.1),
    "fused AdamW": partial(optim.AdamW, fused=True),
    "AMSGrad": partial(optim.AdamW, amsgrad=True, maximize=True),
    "NAdam": optim.NAdam,
    "RAdam": optim.RAdam,
    "Adamax": partial(optim.Adamax, weight_decay=0.1),
    "RMSprop": partial(optim.RMSprop, momentum=0.5),
    "Adagrad": optim.Adagrad,
    "SGD": partial(optim.SGD, momentum=0.9),
}
SHAPES = (8, 3, 2, 2), (20_003,), (), (0, 4), (40, 9)


def given_gradients(kind, draw, pods=2, setting=STREAMED, dtype=torch.float32, **options):
    """`draw` is given a generator and a shape. The model has two groups, and a frozen tensor."""

    def script(rank):
        model = nn.ParameterList(torch.randn(shape, dtype=dtype) for shape in (*SHAPES, 3))
        model[-1].requires_grad_(False)
        groups = [{"params": model[:2]}, {"params": model[2:], "lr": 0.02}]
        random = torch.Generator().manual_seed(rank)
        rows = [[draw(random, shape) for shape in SHAPES] for _ in range(30)]

        def loss_of(_, row):
            return sum((weights * it).sum() for weights, it in zip(model, row, strict=False)), 1

        return Script(model, kind(groups, 0.01), rows, loss_of, sharded=True, **options)

    return emulated(script, setting, pods)


def heavy_tailed(random, shape):
    return torch.randn(shape, generator=random) ** 5 + 0.1


def held(pod):
    state = (it for each in pod.script.optimizer.state.values() for it in each.values())
    return [each.detach() for each in (*pod.script.model, *state)]


def assert_equal(ours, theirs):
    torch.testing.assert_close([*map(held, ours)], [*map(held, theirs)], rtol=0, atol=0)


@pytest.mark.parametrize("name", OPTIMIZERS)
def test_a_native_step_gives_the_bits_of_pytorchs_after_either_preparation(name):
    def pods_after(*changes):
        with ExitStack() as patches:
            for change in changes:
                patches.enter_context(patch.object(*change))
            job = given_gradients(OPTIMIZERS[name], heavy_tailed, max_grad_norm=4e3)
            for pod in job.pods:  # It is then shown the gradient at another size.
                pod.learner.updater.before_update = bool if name == "Adam" else dict
            trained(job, 7)
        return job.pods

    unfused = native, "may_serve", lambda _: False
    assert_equal(fused := pods_after(), pods_after(unfused))
    assert_equal(fused, pods_after(unfused, (matching, "match_runs", match_kernel.match_slowly)))


@pytest.mark.parametrize("name", OPTIMIZERS)
def test_pods_with_equal_gradients_keep_the_state_that_a_sum_would(name):
    def state(setting):
        def draw(_, shape):
            return heavy_tailed(None, shape)

        job = given_gradients(partial(OPTIMIZERS[name], weight_decay=0), draw, 3, setting)
        trained(job, 8)
        return job.optimizer.state_dict()["state"]

    torch.testing.assert_close(state(STREAMED), state(SUMMED), rtol=1e-3, atol=1e-5)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
@pytest.mark.parametrize("name", ["Adam", "AMSGrad", "Adamax", "RMSprop", "Adagrad"])
def test_no_gradient_takes_a_second_moment_below_zero(name, dtype):
    def draw(random, shape):
        sizes = 10 ** (38 * torch.rand(shape, generator=random) - 26)
        return torch.randn(shape, generator=random) * sizes

    trained(job := given_gradients(OPTIMIZERS[name], draw, 8, dtype=dtype), 6)
    assert all(each.isfinite().all() for pod in job.pods for each in held(pod))


@pytest.mark.parametrize("form", ["plain", "channels last"])
def test_all_pods_get_the_moments_of_a_value_that_only_one_has_seen(form):
    def state(setting):
        def script(rank):
            model = nn.ParameterList([torch.zeros(16, 4, 2, 2)])
            model.to(
                memory_format=torch.contiguous_format if form == "plain" else torch.channels_last
            )
            rows = torch.zeros(8, 16, 4, 2, 2)
            rows[rank, rank] = torch.arange(1.0, 17).view(4, 2, 2)
            given = optim.Adam(model.parameters()), [*rows], lambda it, x: ((it[0] * x).sum(), 1)
            return Script(model, *given, sharded=True)

        trained(job := emulated(script, setting, 4), 6)
        return [pod.script.optimizer.state_dict()["state"][0] for pod in job.pods]

    for ours, exact in zip(state(STREAMED), state(SUMMED), strict=True):
        torch.testing.assert_close(ours["exp_avg_sq"], exact["exp_avg_sq"], rtol=0.6, atol=0)
        assert (ours["exp_avg"] - exact["exp_avg"]).norm() < 0.3 * exact["exp_avg"].norm()


@pytest.mark.parametrize("kind", [optim.Adam, optim.NAdam, optim.Adagrad])
def test_a_thousand_classes_end_as_under_a_sum(kind):
    def loss_of(model, rows):
        return cross_entropy(model(inputs[rows]), labels[rows], reduction="sum"), len(rows)

    def final_loss(setting):
        def script(_):
            model, loader = nn.Linear(16, 1000), DataLoader(range(2000, 9999), 32, shuffle=True)
            return Script(model, kind(model.parameters(), 0.01), loader, loss_of)

        return loss_of(trained(emulated(script, setting), 120), torch.arange(2000))[0].item()

    torch.manual_seed(0)
    labels = torch.randint(1000, (9999,))
    inputs = 2 * torch.randn(1000, 16)[labels] + torch.randn(9999, 16)
    assert final_loss(Setting(1, 1, landing="split")) < 1.02 * final_loss(SUMMED)


def test_a_spike_that_all_pods_share_moves_the_weights_no_further_than_under_a_sum():
    def moved(setting):
        def script(rank):
            model, random = nn.ParameterList([torch.zeros(4096)]), torch.Generator()
            rows = torch.randn(40, 4096, generator=random.manual_seed(rank))
            rows[30] += 100
            given = optim.Adam(model.parameters(), 0.01, (0.9, 0.95)), [*rows]
            return Script(model, *given, lambda it, row: (it[0] @ row, 1), sharded=True)

        return trained(emulated(script, setting, 4), 39)[0].mean().item()

    assert moved(Setting(1, 1, landing="split")) == pytest.approx(moved(SUMMED), rel=0.1)


@pytest.mark.parametrize("way", ["aborted", "replaced"])
def test_a_pod_that_redoes_a_step_or_is_lent_its_state_goes_on_to_the_bit(way):
    on_time = Setting(1, 1, landing="on-time")
    make = partial(given_gradients, optim.AdamW, heavy_tailed, 2, on_time, max_grad_norm=4e3)
    jobs = make(), make()
    for job in jobs:
        for pod in job.pods:
            pod.learner.batches.keeps_marks = True
        for _ in range(5):
            job.step()
    for pod in jobs[0].pods:
        if way == "replaced":
            lend(pod, pod)
            continue
        own = pod.contribute(on_time)
        pod.drive(pod.streamed.update(Commit(own.tally), on_time, pod.sending(1)))
        pod.streamed.drop_step()
        pod.learner.resume()
        pod.streamed.take_update_back()
    for job in jobs:
        job.step()
    states = ([pod.script.optimizer.state_dict()["state"] for pod in it.pods] for it in jobs)
    torch.testing.assert_close(*states, rtol=0, atol=0)


def longest_move(job, steps=3):
    def moves():
        for _ in range(steps):
            before = [each.detach().clone() for each in job.model]
            job.step()
            yield from (
                (it - old).abs().flatten() for it, old in zip(job.model, before, strict=True)
            )

    return torch.cat([*moves()]).max().item()


def rare(random, shape):
    return torch.randn(shape, generator=random) * (torch.rand(shape, generator=random) < 0.03)


@pytest.mark.parametrize("name", ["fused AdamW", "NAdam", "Adamax"])
def test_a_script_may_reset_its_optimizer_while_corrections_are_on_their_way(name):
    job = given_gradients(partial(OPTIMIZERS[name], weight_decay=0), rare)
    longest_move(job, 6)
    for pod in job.pods:
        pod.script.optimizer.state.clear()
    assert longest_move(job) < 0.2


def test_a_pod_that_takes_anothers_optimizer_after_a_settling_steps_as_that_one_does():
    job = given_gradients(optim.Adam, rare)
    longest_move(job, 6)
    job.finish()
    lend(*job.pods)
    for pod in job.pods:
        own = pod.contribute(STREAMED)
        pod.learner.gradients.local[:] = 0
        pod.drive(pod.streamed.update(Commit(own.tally), STREAMED, pod.sending(1)))
    assert_equal(job.pods[:1], job.pods[1:])


def with_clip(clip, setting, spikes):
    """Under SGD, the weights end as the sum of the clipped gradients."""

    def script(rank):
        model, random = nn.ParameterList([torch.zeros(512)]), torch.Generator().manual_seed(rank)
        rows = (torch.randn(150, 512, generator=random) + 0.5) / 10
        rows[torch.rand(150, generator=random) < spikes] *= -30
        given = optim.SGD(model.parameters(), 1), [*rows], lambda it, row: (it[0] @ row, 1)
        made = Script(model, *given, max_grad_norm=1 if clip == "the job's" else None, sharded=True)
        if clip == "a hook's":
            made.job._learner.updater.before_update = lambda: clip_grad_norm_(model.parameters(), 1)
        return made

    job, results = emulated(script, setting, 4), []
    trained(job, 140, results.append)
    return job, [each.grad_norm for each in results]


@pytest.mark.parametrize("spikes", [0, 0.1])
@pytest.mark.parametrize("clip", ["the job's", "a hook's"])
def test_pods_clip_by_one_norm_and_wait_for_it_only_while_they_cannot_foretell_it(clip, spikes):
    (job, norms), (exact, true_norms) = (with_clip(clip, it, spikes) for it in (STREAMED, SUMMED))
    assert (job.model[0] - exact.model[0]).norm() < 0.1 * exact.model[0].norm()
    assert norms == pytest.approx(true_norms, rel=0.2)
    assert job.waits == 4 * 140 if spikes else 0 < job.waits < 4 * 50


class CountsInItsState(torch.optim.Optimizer):
    """As MADGRAD does."""

    @torch.no_grad()
    def step(self):
        count = self.state.setdefault("k", torch.tensor([0])).add_(1).item()
        for each in (group := self.param_groups[0])["params"]:
            average = self.state[each].setdefault("average", torch.zeros_like(each))
            each.add_(average.lerp_(each.grad, 0.1), alpha=-group["lr"] / (1 - 0.9**count))


@pytest.mark.parametrize("setting", [Setting(1, 1, landing="split"), Setting(32, 1)], ids=str)
def test_such_an_optimizer_takes_every_step_on_three_pods(setting):
    def script(_):
        hidden = nn.Linear(32, 256), nn.ReLU(), nn.Linear(256, 256), nn.ReLU()
        model = nn.Sequential(*hidden, nn.Linear(256, 32))
        optimizer = CountsInItsState(model.parameters(), {"lr": 0.01})
        loader = DataLoader(torch.randn(4800, 32), 16)
        return Script(model, optimizer, loader, lambda it, x: ((it(x) - x).square().sum(), len(x)))

    trained(job := emulated(script, setting, 3), 100, (results := []).append)
    assert all(each.applied and each.setting == setting for each in results)
    assert [pod.script.optimizer.state["k"].item() for pod in job.pods] == [100] * 3
    assert results[-1].loss < results[0].loss / 2
