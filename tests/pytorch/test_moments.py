from functools import partial

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader

from cotune.core.configuration import Setting
from cotune.torch.streaming.moments import Moments, _means
from tests.pytorch.emulating import Script, emulated, trained

BITS, SHARDS = 0.5, 3


def pod(seed, optimizer=torch.optim.Adam, dtype=torch.float32, unused=0):
    torch.manual_seed(seed)
    model = nn.ModuleList([nn.Embedding(50, 7), nn.Conv2d(3, 4, 3), nn.Linear(5, 2)])
    parameters = list(model.to(dtype, memory_format=torch.channels_last).parameters())
    stepper = optimizer(parameters, lr=0.1)
    for parameter in parameters[unused:]:
        parameter.grad = torch.randn_like(parameter)
    stepper.step()
    return Moments(parameters, stepper), [stepper.state.get(each, {}) for each in parameters]


def every_part(moments):
    steps = range(7, 7 + int(8 / BITS))
    return [moments.part(BITS, step, shard, SHARDS) for step in steps for shard in range(SHARDS)]


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize(
    ("optimizer", "key"),
    [
        (torch.optim.AdamW, "exp_avg_sq"),
        (torch.optim.Adagrad, "sum"),
        (torch.optim.RMSprop, "square_avg"),
    ],
)
def test_one_cycle_moves_every_value_once_by_the_other_pods_share(optimizer, key, dtype):
    (ours, our_states), (theirs, their_states) = (pod(seed, optimizer, dtype) for seed in (0, 1))
    before = [state[key].clone().float() for state in our_states]
    for part in every_part(theirs):
        ours.take(part, 0.25)
    for old, new, other in zip(before, our_states, their_states, strict=True):
        wanted, other = new[key].float(), other[key].float()
        error = (wanted - old.lerp(other, 0.25)).abs()
        assert (error <= 0.25 * other / 3 + wanted / 100).all()


def test_a_moment_that_either_pod_lacks_is_left_alone():
    (ours, our_states), (theirs, their_states) = pod(0), pod(1, unused=1)
    before = our_states[0]["exp_avg_sq"].clone()
    for mine, other in zip(every_part(ours), every_part(theirs), strict=True):
        ours.take(other, 0.5)
        theirs.take(mine, 0.5)
    assert torch.equal(our_states[0]["exp_avg_sq"], before)
    assert not their_states[0]


def test_an_optimizer_with_no_second_moment_keeps_all_bits_for_the_weights():
    assert pod(0)[0].single_bits(8) == 1
    assert not pod(0, torch.optim.SGD)[0].single_bits(8)


@pytest.mark.parametrize("rare", [(256, 1), (1, 64), (1, 1)], ids=["rows", "columns", "whole"])
def test_single_values_are_pooled_where_gradients_come_in_fits_and_not_where_they_are_steady(rare):
    torch.manual_seed(0)
    steady, fitful = parameters = [nn.Parameter(torch.zeros(256, 64)) for _ in range(2)]
    moments = Moments(parameters, optimizer := torch.optim.Adam(parameters))
    for step in range(64):
        # Unlike a table's, these gradients are never zero.
        sizes = torch.where((torch.rand(rare) < 0.02) | (step == 0), 1, 1e-3 * (rare != (1, 1)))
        steady.grad = torch.randn(256, 64) * torch.logspace(-4, 0, 64)
        fitful.grad = torch.randn(256, 64) * sizes
        optimizer.step()
        moments.find_tables(flat := torch.cat([steady.grad, fitful.grad]).flatten().numpy())
        moments.find_steady(flat)
    assert moments.single_bits(64) == 4
    part = moments.part(4, 0, 0, 1)
    pooled = [optimizer.state[each]["exp_avg_sq"].zero_() for each in parameters]
    moments.take(part, 0.5)
    assert not pooled[0].any() and pooled[1].all()


@pytest.mark.parametrize("width", [8, 64, 128])
def test_a_rows_mean_is_added_in_an_order_that_no_processor_changes(width):
    rows = np.random.default_rng(0).random((500, width), np.float32)
    sums = rows.reshape(500, -1, 8).cumsum(axis=1)[:, -1]
    for _ in range(3):
        sums = sums[:, ::2] + sums[:, 1::2]
    assert (_means(rows) == sums[:, 0] / width).all()


def test_a_centred_moment_is_not_pooled_as_its_variance_could_turn_negative():
    ours, states = pod(0, partial(torch.optim.RMSprop, alpha=0.1, centered=True))
    for part in every_part(pod(1, torch.optim.RMSprop)[0]):
        ours.take(part, 0.5)
    assert all((state["square_avg"] >= state["grad_avg"].square()).all() for state in states)


@pytest.mark.parametrize("growth", [1.01, 0.99])
def test_pooling_does_not_hold_moments_back_from_a_slow_drift(growth):
    pods = [pod(0, torch.optim.Adagrad) for _ in range(3)]
    moment = pods[0][1][0]["sum"]
    first = moment.clone()
    for _ in range(100):
        for _, states in pods:
            states[0]["sum"] *= growth
        told = [moments.part(8, 0, 0, 1) for moments, _ in pods]
        for (moments, _), part in ((pods[n], told[n - by]) for n in range(3) for by in (1, 2)):
            moments.take(part, 1 / 3)
    torch.testing.assert_close(moment, first * growth**100, rtol=0.01, atol=0)


def test_an_optimizer_may_keep_more_than_dictionaries_in_its_state():
    parameters = [nn.Parameter(torch.zeros(3)) for _ in range(2)]
    optimizer = torch.optim.SGD(parameters)
    optimizer.state.update({"k": torch.tensor([1]), parameters[0]: torch.ones(3)})
    moments = Moments(parameters, optimizer)
    assert not moments.single_bits(8)
    moments.take(moments.part(8, 0, 0, 1), 0.5)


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


def test_two_pods_pool_what_each_has_seen_of_a_tables_rows():
    def script(rank):
        table = nn.Embedding(64, 32)
        optimizer, rows = torch.optim.Adam(table.parameters()), [torch.tensor([rank])] * 40
        return Script(table, optimizer, rows, lambda it, row: (it(row).sum(), 1), sharded=True)

    trained(job := emulated(script), 40)
    for each in job.pods:
        (state,) = each.script.optimizer.state.values()
        first, second, unseen = state["exp_avg_sq"][:3].mean(1).tolist()
        assert (first, unseen) == (pytest.approx(second, rel=0.4), 0)


@pytest.mark.parametrize(("rows", "is_sparse"), [(2, True), (256, False)])
def test_a_streamed_step_tells_whether_a_sum_would_have_left_out_zeros(rows, is_sparse):
    def script(rank):
        table, batches = nn.Embedding(256, 32), [torch.arange(rows)] * 2
        optimizer = torch.optim.Adam(table.parameters())
        return Script(table, optimizer, batches, lambda it, row: (it(row).sum(), 1), sharded=True)

    trained(job := emulated(script), 1)
    assert job.signals.is_sparse == is_sparse


@pytest.mark.parametrize("turns", [1, 8])
def test_pooling_rows_leaves_each_column_its_own_scale(turns):
    """A dense layer with idle ReLUs passes for a table, and its inputs may differ in size."""
    scales, pods = torch.tensor([100.0, 1, 1, 0.01]), []
    for used in 1, 4:
        weight = nn.Parameter(torch.zeros(8, 4))
        weight.grad = (torch.arange(8) < used)[:, None] * used * scales
        (optimizer := torch.optim.Adam([weight])).step()
        (moments := Moments([weight], optimizer)).find_tables(weight.grad.flatten().numpy())
        pods.append((moments, optimizer.state[weight]["exp_avg_sq"]))
    (ours, moment), (theirs, _) = pods
    for turn in reversed(range(turns)):
        ours.take(theirs.part(0, turn, 0, 1, 2 / turns), 0.5)
    torch.testing.assert_close((moment / moment[:, 1:2])[:4].sqrt(), scales.expand(4, 4))
