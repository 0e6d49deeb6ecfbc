"""Real jobs on three pods of one worker, which vote before the backward pass."""

import math
import os
from types import SimpleNamespace
from unittest.mock import patch

import pytest
import torch
from torch import nn
from torch.nn.functional import cross_entropy
from torch.optim.lr_scheduler import LinearLR
from torch.utils.checkpoint import checkpoint

from cotune.history.check import check
from cotune.history.files import read_history
from cotune.torch import Job
from cotune.worker import streaming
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


def run(model, after_backward=lambda job, step: None, pin=(2, 1, "late"), **options):
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    scheduler = LinearLR(optimizer, 1.0, 0.1, STEPS)
    job = Job(
        model, optimizer, points(4000), scheduler=scheduler, pin=pin, max_steps=STEPS, **options
    )
    seen = SimpleNamespace(results=[], shown=[], losses=[], early=[])
    vote_early = streaming.Streaming._vote_early

    def noted(self, stamp, *rest):
        seen.early.append(stamp.step)
        vote_early(self, stamp, *rest)

    with patch.object(streaming.Streaming, "_vote_early", noted):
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


def bad_gradient(rank):
    model, passes = Counting(), iter(range(1, STEPS + 1))
    spoil = {(1, SURPRISE): math.nan}
    model[1].bias.register_hook(lambda grad: grad * spoil.get((rank, next(passes)), 1))
    return run(model)


CASES = usual, split, recomputed, scaled, marked_once, stopped, bad_gradient


def run_all(ports, folder):
    rank, ends = int(os.environ["RANK"]), {}
    os.environ["COTUNE_POD"] = str(rank)
    streaming._LONGEST_EARLY_STEP_S = math.inf  # However busy the machine is.
    for port, case in zip(ports, CASES, strict=True):
        history = folder / case.__name__
        os.environ["COTUNE_PORT"], os.environ["COTUNE_HISTORY"] = str(port), str(history)
        ends[case] = case(rank)
    return ends


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    folder = tmp_path_factory.mktemp("early")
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
    assert [result.loss for result in first.results] == pytest.approx(losses, rel=1e-5)
    rates = [result.lr for result in first.results]
    assert rates == sorted(set(rates), reverse=True)


def test_most_votes_are_early_unless_a_piece_must_be_on_time(runs):
    assert all(len(each.early) > STEPS / 2 for each in runs[usual])
    for each in runs[split]:
        assert len(each.early) > 4
        assert all(each.results[step - 1].lr < 0.005 and step % 4 for step in each.early)


def test_buffers_that_the_backward_pass_changes_are_not_told_early(runs):
    assert not any(each.early for each in runs[recomputed])
    assert runs[recomputed][0].shown[-1]["1.num_batches_tracked"] == 2 * STEPS


def test_a_loss_scale_waits_to_hear_of_overflows(runs):
    assert not any(each.early for each in runs[scaled])


def test_what_a_script_writes_to_a_buffer_after_the_vote_is_kept(runs):
    seen = runs[marked_once][0]
    assert seen.early[-1] == SURPRISE
    assert [each["marks"] for each in seen.shown] == [step >= SURPRISE for step in range(1, 41)]


def test_a_stop_after_the_vote_ends_the_job_after_the_next_step(runs):
    assert len(runs[stopped][0].results) == SURPRISE + 1


def test_a_gradient_that_is_not_finite_after_all_costs_its_pod_that_step_alone(runs):
    first, spoiled, _ = runs[bad_gradient]
    assert spoiled.early[-1] == SURPRISE < first.early[-1]
    assert first.results[-1].loss < 1.1 * runs[usual][0].results[-1].loss
