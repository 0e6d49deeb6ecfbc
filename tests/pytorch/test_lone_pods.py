"""Real jobs on three pods of one worker, where a step's news is all that it waits for."""

import math
import os
from types import SimpleNamespace

import pytest
import torch
from torch import nn
from torch.nn.functional import cross_entropy
from torch.optim.lr_scheduler import LinearLR
from torch.utils.checkpoint import checkpoint

from cotune.history.check import check
from cotune.history.files import read_history
from cotune.torch import Job
from tests.pytorch.launching import Launcher, free_port
from tests.pytorch.toys import classifier, points

WORKERS, STEPS, SURPRISE = 3, 40, 20


class Counting(nn.Sequential):
    def __init__(self, is_recomputed=False):
        super().__init__(classifier(), nn.BatchNorm1d(3))
        self.register_buffer("marks", torch.zeros(()))
        self.is_recomputed = is_recomputed

    def forward(self, inputs):
        if self.is_recomputed:
            return checkpoint(super().forward, inputs, use_reentrant=False, early_stop=False)
        return super().forward(inputs)


def run(
    model, after_backward=lambda job, step: None, pin=(2, 1, "late"), optimizer=None, **options
):
    optimizer = optimizer or torch.optim.AdamW(model.parameters(), 0.01)
    scheduler = LinearLR(optimizer, 1.0, 0.1, STEPS)
    job = Job(
        model, optimizer, points(4000), scheduler=scheduler, pin=pin, max_steps=STEPS, **options
    )
    seen = SimpleNamespace(results=[], shown=[], losses=[])
    for number, step in enumerate(job.steps(), 1):
        for inputs, labels in step:
            loss = cross_entropy(model(inputs), labels, reduction="sum")
            seen.losses.append(loss.item() / len(labels))
            step.backward(loss, count=len(labels))
        after_backward(job, number)
        seen.results.append(step.commit())
        seen.shown.append({name: it.tolist() for name, it in model.state_dict().items()})
    return seen


def usual(rank):
    return run(Counting())


def split(rank):
    return run(Counting(), pin=(2, 1, "split"))


def recomputed(rank):
    return run(Counting(is_recomputed=True))


def scaled(rank):
    return run(Counting(), scaler=torch.amp.GradScaler("cpu"))


def marked_once(rank):
    model = Counting()
    return run(model, lambda _, step: step == SURPRISE and model.marks.add_(1))


def stopped(rank):
    return run(Counting(), lambda job, step: (rank, step) == (1, SURPRISE) and job.stop())


def hooked_on_one_rank(rank):
    model = Counting()
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)

    def hook(_, step):
        if (rank, step) == (0, SURPRISE):
            optimizer.register_step_post_hook(lambda *_: None)

    return run(model, hook, optimizer=optimizer)


def large_gradient(rank):
    return bad_gradient(rank, 1e6)


def bad_gradient(rank, factor=math.nan):
    model, passes = Counting(), iter(range(1, STEPS + 1))
    spoil = {(1, SURPRISE): factor}
    model[1].bias.register_hook(lambda grad: grad * spoil.get((rank, next(passes)), 1))
    return run(model)


CASES = usual, split, recomputed, scaled, marked_once, stopped, bad_gradient
CASES += large_gradient, hooked_on_one_rank


def run_all(ports, folder):
    rank, ends = int(os.environ["RANK"]), {}
    os.environ["COTUNE_POD"] = str(rank)
    for port, case in zip(ports, CASES, strict=True):
        history = folder / case.__name__
        os.environ["COTUNE_PORT"], os.environ["COTUNE_HISTORY"] = str(port), str(history)
        ends[case] = case(rank)
    return ends


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    folder = tmp_path_factory.mktemp("lone")
    ends = Launcher(folder, "cotune", WORKERS).run(run_all, [free_port() for _ in CASES], folder)
    for case in CASES:
        assert check(read_history(folder / case.__name__)).violations == []
    return {case: [each[case] for each in ends] for case in CASES}


@pytest.mark.parametrize("case", CASES)
def test_all_ranks_see_one_model_and_each_steps_own_loss_and_rate(runs, case):
    first, *others = ranks = runs[case]
    for each in others:
        assert (repr(each.results), each.shown) == (repr(first.results), first.shown)
    losses = [sum(each) / WORKERS for each in zip(*(it.losses for it in ranks), strict=True)]
    if case is bad_gradient:  # Its pod has left that step to the others.
        losses[SURPRISE - 1] = sum(it.losses[SURPRISE - 1] for it in ranks[::2]) / 2
    assert [result.loss for result in first.results] == pytest.approx(losses, rel=1e-5)
    rates = [result.lr for result in first.results]
    assert rates == sorted(set(rates), reverse=True)


def test_buffers_that_the_backward_pass_changes_are_shared(runs):
    assert runs[recomputed][0].shown[-1]["1.num_batches_tracked"] == 2 * STEPS


def test_what_a_script_writes_to_a_buffer_after_the_backward_pass_is_kept(runs):
    seen = runs[marked_once][0]
    assert [each["marks"] for each in seen.shown] == [step >= SURPRISE for step in range(1, 41)]


def test_a_stop_after_the_backward_pass_ends_the_job_with_that_step(runs):
    assert len(runs[stopped][0].results) == SURPRISE


def test_a_step_has_its_own_gradients_norm(runs):
    norms = [result.grad_norm for result in runs[large_gradient][0].results]
    assert norms.index(max(norms)) + 1 == SURPRISE


def test_a_gradient_that_is_not_finite_is_named_and_costs_its_pod_that_step_alone(runs):
    results = runs[bad_gradient][0].results
    assert {it.step: it.non_finite_ranks for it in results if it.non_finite_ranks} == {
        SURPRISE: (1,)
    }
    assert results[-1].loss < 1.1 * runs[usual][0].results[-1].loss


def test_a_step_hook_on_one_rank_sends_all_back_to_one_model(runs):
    results = runs[hooked_on_one_rank][0].results
    assert (len(results), results[-1].setting.streams) == (STEPS, False)
