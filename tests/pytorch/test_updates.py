"""What one step does to the weights, alone and on two workers with each engine."""

import math
import os

import numpy as np
import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from cotune.codecs.ladder import RUNGS
from cotune.torch import Job
from cotune.torch.tensors.gradients import Gradients
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import (
    Line,
    classifier,
    line_job,
    line_updates,
    plain_pytorch,
    points,
    train,
    weights,
)


class Optimistic(torch.optim.Optimizer):
    """It keeps earlier gradients without copying them."""

    @torch.no_grad()
    def step(self):
        for parameter in self.param_groups[0]["params"]:
            state, gradient = self.state[parameter], parameter.grad
            earlier = state.setdefault("earlier", [gradient])
            parameter -= 0.1 * (3 * gradient - state.get("last", gradient) - earlier[0])
            state["last"], earlier[:] = gradient, [earlier[-1], gradient]


def test_a_model_may_be_converted_and_back_between_steps():
    def ends_at(after_step):
        model = classifier()
        job = Job(model, torch.optim.SGD(model.parameters(), 0.1), points(), max_steps=5)
        train(job, model, lambda _: after_step(model))
        return weights(model)

    assert (ends_at(lambda model: model.double().float()) == ends_at(bool)).all()


def test_an_optimizer_may_keep_a_gradient():
    ours, stock = classifier(), classifier()
    job = Job(
        ours,
        Optimistic(ours.parameters(), {}),
        points(),
        epochs=1,
        accumulation=4,
        max_grad_norm=0.5,
    )
    train(job, ours)
    right = plain_pytorch(stock, Optimistic(stock.parameters(), {}), epochs=1)
    np.testing.assert_allclose(weights(ours), right, atol=1e-6)


@pytest.fixture(params=["cotune", "ddp"])
def pair(request, tmp_path):
    return Launcher(tmp_path, request.param)


def moves(steps):
    return [move for _, move in steps]


@pytest.mark.parametrize("batches", [[[4], [0, 0, 0]], [[4, 0], [], [0, 0]], [[0, 0, 4, 0]]])
def test_the_mean_is_over_counts_however_they_are_split(batches):
    assert moves(line_updates(batches, {"accumulation": 4})) == [1]


@pytest.mark.parametrize(("uncounted", "move"), [(3.0, 5), (math.nan, 2)])
def test_a_loss_with_no_count_is_dropped_only_if_it_is_padding(uncounted, move):
    model, job = line_job([(2.0, 1), (uncounted, 0)], accumulation=2)
    for step in job.steps():
        for value, count in step:
            step.backward(value * (model([1]) + 1), count=count)
        assert step.commit().loss == move
    assert model.weight.item() == -move


def test_the_mean_is_over_counts_on_all_workers(pair):
    ranks = pair.run(line_updates, [[4], [0, 0, 0], [], []], {"accumulation": 2})
    assert [moves(steps) for steps in ranks] == [[1], [1]]


def test_an_epochs_short_last_group_is_divided_by_its_own_count(pair):
    assert moves(line_updates([[1]] * 10, {"accumulation": 4})) == [1, 1, 1]
    # The second worker has no micro-batch at all in the last step.
    ranks = pair.run(line_updates, [[1]] * 9, {"accumulation": 2, "epochs": 2})
    assert [moves(steps) for steps in ranks] == [[1] * 6] * 2


def test_clipping_sees_the_whole_step():
    options = {"accumulation": 2, "max_grad_norm": 1}
    assert moves(line_updates([[10], [-9], [10], [10]], options)) == pytest.approx([0.5, 1])


def train_with_leftover_calls():
    model, job = line_job([[2], [4], [6], [8]], accumulation=2)
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    for step in job.steps():
        for batch in step:
            optimizer.zero_grad()
            step.backward(model(batch), count=1)
            nn.utils.clip_grad_norm_(model.parameters(), 0.1)
            optimizer.step()
        step.commit()
    return model.weight.item()


def test_calls_left_over_from_a_ddp_script_spoil_no_gradient(pair):
    assert pair.run(train_with_leftover_calls) == [-5, -5]


def train_with_spare_parameters():
    model = nn.ModuleDict({name: Line() for name in ("always", "early", "never", "frozen")})
    model["frozen"].requires_grad_(False)
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    job = Job(model, optimizer, [4, 0, 0, 0], sharded=False, accumulation=2, epochs=1)
    for step in job.steps():
        for value in step:
            loss = model["always"](1) + model["frozen"](1)
            step.backward(loss + model["early"](value) if value else loss, count=1)
        step.commit()
    return {k: None if m.weight.grad is None else m.weight.grad.item() for k, m in model.items()}


def test_a_parameter_that_one_early_micro_batch_used_reaches_every_worker(pair):
    expected = {"always": 1, "early": 1, "never": None, "frozen": None}
    assert pair.run(train_with_spare_parameters) == [expected, expected]


def non_finite_under_each_rung():
    batches = [[1], [1], [1], [math.nan], [1], [1], [1], [math.inf], [1], [1]]
    return [line_updates(batches, {"pin": (bits, 1)}, size=512) for bits in RUNGS]


def test_all_skip_a_non_finite_step_and_name_the_worker(tmp_path):
    first, second = Launcher(tmp_path, "cotune").run(non_finite_under_each_rung)
    assert [moves(steps) for steps in first] == [moves(steps) for steps in second]
    for steps in first:
        assert [result.non_finite_ranks for result, _ in steps] == [(), (1,), (), (1,), ()]
        assert [move == 0 for move in moves(steps)] == [False, True, False, True, False]
        assert np.isfinite(moves(steps)).all()


def train_with_overflow():
    model = Line()
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
    scaler = torch.amp.GradScaler("cpu", init_scale=1024)
    values = [1, 1, 1, 1e37, 1, 1, 1, 1, 1, 1]
    job = Job(model, optimizer, values, sharded=False, epochs=1, scheduler=scheduler, scaler=scaler)
    for step in job.steps():
        for value in step:
            step.backward(model(value + 0 * model.weight.item()), count=1)
        step.commit()
    return model.weight.item(), scheduler.last_epoch, scaler.get_scale()


def test_an_overflow_moves_neither_weights_nor_schedule_and_all_hold_one_scale(pair):
    assert pair.run(train_with_overflow) == [(-1.875, 4, 512)] * 2


def half_precision_job(**options):
    model, scaler = torch.nn.Linear(1, 1), torch.amp.GradScaler("cpu", init_scale=1024)
    torch.nn.init.zeros_(model.weight), torch.nn.init.zeros_(model.bias)
    parts = model, torch.optim.SGD(model.parameters(), lr=1), [torch.ones(1000, 1)] * 4
    return model, scaler, Job(*parts, sharded=True, epochs=1, scaler=scaler, **options)


def sum_in_half_precision():
    model, scaler, job = half_precision_job()
    for step in job.steps():
        for batch in step:
            with torch.autocast("cpu", torch.float16):
                outputs = model(batch)
            step.backward(outputs.float().sum(), count=len(batch))
        step.commit()
    return model.weight.item(), scaler.get_scale()


def test_a_sum_overflows_no_sooner_than_the_mean_that_a_scaler_is_made_for(pair):
    assert pair.run(sum_in_half_precision) == [(-4, 1024)] * 2


@pytest.mark.parametrize(("is_old", "scale"), [(False, 1024), (True, 1024 * 1024)])
def test_a_scale_that_an_earlier_release_found_for_sums_is_made_one_for_means(
    tmp_path, is_old, scale
):
    model, _, job = half_precision_job()
    for step in job.steps():
        for batch in step:
            step.backward(model(batch).sum(), count=len(batch))
        step.commit()
    job.progress.scales_means = not is_old
    job.export(tmp_path)
    assert half_precision_job(resume=tmp_path)[1].get_scale() == scale


def rates_by_samples(accumulation, scheduled):
    model = Line()
    optimizer = torch.optim.AdamW(model.parameters(), lr=1)
    schedule = {"lr": lambda samples: 1 / (1 + samples / 8)}
    if scheduled:
        schedule = {"scheduler": torch.optim.lr_scheduler.StepLR(optimizer, 4, 0.5)}
    batches = [[1] * 8] * 24
    job = Job(
        model, optimizer, batches, sharded=False, epochs=1, pin=(32, accumulation), **schedule
    )
    rates, seen = {}, 0
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=len(batch))
        result = step.commit()
        rates[seen], seen = (result.lr, result.lr_factor), result.samples_seen
    return rates


def test_schedules_count_samples_and_the_batch_factor_stands_apart(pair):
    assert rates_by_samples(1, False)[128] == (1 / 17, 1)
    assert rates_by_samples(4, False)[128] == (1 / 17, 2)
    assert pair.run(rates_by_samples, 4, False)[0][128] == (1 / 17, 2)
    assert rates_by_samples(1, True)[128] == (1 / 16, 1)
    assert rates_by_samples(4, True)[128] == (1 / 16, 2)


class Tied(nn.Module):
    """Uses one matrix three times, twice under re-entrant checkpointing."""

    def __init__(self):
        super().__init__()
        self.first, self.again, self.last = nn.Linear(8, 8), nn.Linear(8, 8), nn.Linear(8, 3)
        self.again.weight = self.first.weight

    def forward(self, inputs):
        hidden = self.first(inputs).tanh()
        for _ in range(2):
            hidden = checkpoint(self.again, hidden, use_reentrant=True).tanh()
        return self.last(hidden)


def build(kind, seed):
    torch.manual_seed(seed)
    model = Tied() if kind == "tied" else classifier(seed)
    return model, torch.optim.AdamW(model.parameters(), lr=0.01)


def train_from_own_seed(kind):
    model, optimizer = build(kind, int(os.environ["RANK"]))
    train(Job(model, optimizer, points(), accumulation=2, epochs=2, max_grad_norm=0.5), model)
    return weights(model)


def train_the_head_alone():
    model = classifier(int(os.environ["RANK"]))
    train(Job(model, torch.optim.SGD(model[-1].parameters()), points(), max_steps=2), model)
    return weights(model)


def test_parameters_outside_the_optimizer_are_rank_0s(pair):
    first, second = pair.run(train_the_head_alone)
    assert (first == second).all()


@pytest.mark.parametrize("kind", ["mlp", "tied"])
@pytest.mark.parametrize("engine", ["cotune", "ddp"])
def test_32_bits_match_one_process_from_rank_0s_weights(tmp_path, engine, kind):
    first, second = Launcher(tmp_path, engine).run(train_from_own_seed, kind)
    assert (first == second).all()
    np.testing.assert_allclose(first, plain_pytorch(*build(kind, 0), epochs=2), atol=1e-5)


def train_batch_norm():
    model = nn.Sequential(nn.BatchNorm1d(1, momentum=0.5))
    values = [2, 100, math.nan, 100, 4, 100]
    batches = [torch.tensor([[value], [value]], dtype=torch.float32) for value in values]
    job = Job(model, torch.optim.SGD(model.parameters()), batches, sharded=False, epochs=1)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch).sum(), count=2)
        step.commit()
    return model[0].running_mean.item(), model[0].num_batches_tracked.item()


def test_buffers_follow_rank_0_and_forget_a_skipped_step(pair):
    assert pair.run(train_batch_norm) == [(2.5, 2)] * 2


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_training_under_autocast_stops_at_the_target(dtype):
    model = classifier().to(dtype)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.02)
    with torch.autocast("cpu", cache_enabled=False):
        results = train(Job(model, optimizer, points(), target_loss=0.3, epochs=50), model)
    assert results[-1].epoch < 49
    assert np.mean([result.loss for result in results[-25:]]) < 0.3 < results[0].loss


def train_sparse():
    model = nn.Embedding.from_pretrained(torch.zeros(3, 2), freeze=False, sparse=True)
    job = Job(model, torch.optim.SGD(model.parameters(), lr=1), [0, 2], accumulation=2, epochs=1)
    for step in job.steps():
        for index in step:
            step.backward(model(torch.tensor([index])).sum(), count=1)
        step.commit()
    return weights(model).tolist()


def test_sparse_gradients_are_summed_dense(pair):
    assert pair.run(train_sparse) == [[-0.5, -0.5, 0, 0, -0.5, -0.5]] * 2


def stop_from_rank_1():
    model, job = line_job([[1]] * 100)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=1)
        result = step.commit()
        if result.step == 3 and job.rank == 1:
            job.stop()
    return result.step


def test_one_rank_stops_all(pair):
    assert pair.run(stop_from_rank_1) == [4, 4]


def test_tensors_are_announced_while_the_last_backward_pass_runs():
    model = nn.Sequential(nn.Linear(8, 1024), nn.Linear(1024, 1024))
    gradients = Gradients(model, torch.optim.SGD(model.parameters()))
    heard = []
    with gradients.collected_during_backward():
        gradients.begin()
        with gradients.backward_pass(None):
            model(torch.ones(8)).sum().backward()
        loss = model(torch.ones(8)).sum()
        with gradients.backward_pass(lambda count: heard.append((count, gradients.local.copy()))):
            loss.backward()
    count, early = heard[0]
    final = sum(math.prod(shape) for shape in gradients.shapes[:count])
    assert (early[:final] == gradients.local[:final]).all()
    assert (early[final:] != gradients.local[final:]).any()
    assert heard[-1][0] == len(gradients.shapes)


@pytest.mark.parametrize("passes", [0, 1, 3])
@pytest.mark.parametrize("width", [3, 1025])
def test_a_halved_gradient_is_rounded_once_and_its_sum_is_widened_in_place(width, passes):
    model = nn.Sequential(nn.Linear(8, width), nn.Linear(width, width))
    model.unused = nn.Parameter(torch.ones(5))
    gradients, heard = Gradients(model, torch.optim.SGD(model.parameters())), []
    paired = gradients.bf16.paired

    def hear(tensors):
        heard.append(paired.gradient[: sum(map(math.prod, paired.shapes[:tensors]))].tobytes())

    def step(halved):
        gradients.begin(halved)
        for left in reversed(range(passes)):
            loss = model(torch.arange(8.0) / (3 + left)).square().sum()
            with gradients.backward_pass(None if left else hear, last=not left):
                loss.backward()
        gradients.end(unscale=1.0 if passes else 0.5)

    with gradients.collected_during_backward():
        step(halved=False)
        expected = torch.tensor(gradients.local).bfloat16()
        gradients.local[:], heard[:] = math.nan, []
        step(halved=True)
    assert gradients.bf16.own.equal(expected)
    assert np.isfinite(paired.gradient).all()
    assert all(map(paired.gradient.tobytes().startswith, heard))
    assert bool(passes) == any(heard)
    paired.result[:] = paired.gradient
    gradients.take_pods_for_total()
    assert torch.from_numpy(gradients.total).equal(expected.float())


def test_a_stray_backward_pass_is_refused_though_it_reaches_only_a_small_tensor():
    model = classifier()
    for step in Job(model, torch.optim.SGD(model.parameters()), points(), epochs=1).steps():
        for inputs, _ in step:
            step.backward(model(inputs).sum(), count=1)
        model[-1].bias.sum().backward()
        with pytest.raises(Exception, match=r"not loss\.backward"):
            step.commit()
        break


@pytest.mark.parametrize(("pinned", "updates"), [(1, 10), (2, 5), (8, 2)])
def test_max_steps_counts_the_owners_batches_at_any_accumulation(pinned, updates):
    options = {"accumulation": 2, "pin": (32, pinned), "max_steps": 5}
    steps = line_updates([[1.0]] * 30, options)
    assert (len(steps), steps[-1][0].samples_seen) == (updates, 10)
