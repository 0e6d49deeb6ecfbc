"""A script that limits its epochs trains and decides after a relaunch as in an unbroken run."""

import math
import signal
from itertools import islice, takewhile

import pytest
import torch
from torch.utils.data import DataLoader

from tests.pytorch.killing import on_cluster

pytest.importorskip("accelerate")

from tqdm import tqdm

from cotune.accelerate.counting import is_counted
from tests.pytorch.accelerate_scripts import make_accelerator, preempt

_UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no epoch was cut so far")
_LIMITS = {
    "islice": lambda loader: enumerate(islice(loader, 4)),
    "wrapped": lambda loader: islice(enumerate(tqdm(loader, disable=True)), 4),
    "zip": lambda loader: zip(range(4), loader, strict=False),
    "takewhile": lambda loader: takewhile(lambda it: it[0] < 4, enumerate(loader)),
}


def train(limit, stop=None):
    accelerator, model = make_accelerator({"pin": (32, 1), "epochs": 3}), torch.nn.Linear(1, 1)
    parts = model, torch.optim.SGD(model.parameters()), DataLoader(torch.ones(9, 1))
    model, optimizer, loader = accelerator.prepare(*parts)
    best = math.inf
    accelerator.register_variables("best")

    def take_step(rows):
        accelerator.backward(model(rows).sum())
        optimizer.step()
        if stop == accelerator.job.global_step:
            preempt()

    for loss in 3.0, 1.0, 2.0:
        if limit == "break":
            for number, rows in enumerate(loader):
                if number == 4:
                    break
                take_step(rows)
        elif limit == "counter":
            left = 4
            for rows in loader:
                take_step(rows)
                left -= 1
                if not left:
                    break
        else:
            for _, rows in _LIMITS[limit](loader):
                take_step(rows)
        if not accelerator.is_catching_up:
            if stop == f"loss {loss}":
                preempt()
            best = min(best, loss)
    accelerator.end_training()
    return best, accelerator.job.global_step


@pytest.mark.parametrize(
    ("limit", "stop"),
    [
        ("break", "loss 1.0"),
        ("break", 6),
        ("islice", 6),
        *((it, 2) for it in ("islice", "wrapped", "zip", "break", "counter")),
        pytest.param("takewhile", 2, marks=_UNSEEN),
    ],
)
def test_a_signal_changes_nothing(issue_ticket, tmp_path, limit, stop):
    launcher = on_cluster(issue_ticket, tmp_path, 1)
    (worker := launcher.start(0, train, limit, stop)).process.join()
    assert worker.process.exitcode == -signal.SIGTERM, worker.result()
    assert launcher.run(train, limit) == [(1, 12)]


def anneal(stops):
    """Each step's rate and mode. The model begins in eval mode, as a pretrained one does."""
    accelerator, model = make_accelerator({"pin": (32, 1), "epochs": 2}), torch.nn.Linear(1, 1)
    parts = model.eval(), torch.optim.SGD(model.parameters()), DataLoader(torch.ones(4, 1))
    (model, optimizer, loader), seen = accelerator.prepare(*parts), {}
    for epoch in range(2):
        for number, rows in enumerate(loader):
            done = epoch * len(loader) + number
            optimizer.param_groups[0]["lr"] = 2**-done
            accelerator.backward(model(rows).sum())
            optimizer.step()
            seen[accelerator.job.global_step] = optimizer.param_groups[0]["lr"], model.training
            if stops and done == 5:
                preempt()
        if not accelerator.is_catching_up:
            model.train()
    accelerator.end_training()
    return seen


def test_a_relaunch_has_the_models_mode_and_a_rate_by_the_batchs_number(issue_ticket, tmp_path):
    launcher = on_cluster(issue_ticket, tmp_path, 1)
    (worker := launcher.start(0, anneal, True)).process.join()
    assert worker.process.exitcode == -signal.SIGTERM, worker.result()
    assert launcher.run(anneal, False)[0][8] == (2**-7, True)


def test_a_number_that_is_only_reported_needs_no_past_batch():
    def batches():
        yield is_counted(has_step_budget=False)

    limit = None
    for number, is_needed in enumerate(batches()):
        if limit and number >= limit:
            break
        if number % 10 == 0:
            print(number, lr := 1 / (number + 1), {"lr": lr})
        assert not is_needed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the loop's own text is read")
def test_a_number_by_which_a_helper_sets_the_rate_needs_the_past_batches():
    def batches():
        yield is_counted(has_step_budget=False)

    def adjust(group, number):
        group["lr"] = 2**-number

    for number, is_needed in enumerate(batches()):
        adjust({}, number)
        assert is_needed


def test_nor_does_one_for_a_history_a_mean_or_a_look_at_the_clock():
    def batches():
        yield is_counted(has_step_budget=False)

    lr_history, is_late = [], False
    for number, is_needed in enumerate(batches()):
        (loss := torch.ones(1, requires_grad=True)).backward()
        loss = loss / (number + 1)
        lr_history.append(number)
        if number % 4 == 0 and is_late:
            break
        assert not is_needed


def test_a_bar_that_is_made_before_the_loop_hides_no_count():
    def batches():
        yield is_counted(has_step_budget=False)

    bar = tqdm(enumerate(batches()), disable=True)
    for number, is_needed in bar:
        if number >= 5:
            break
        assert is_needed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its condition is not read")
def test_a_warm_up_that_is_over_needs_no_past_batch():
    def batches():
        yield is_counted(has_step_budget=False)

    epoch, group = 2, {}
    for number, is_needed in enumerate(batches()):
        if epoch == 0:
            group["lr"] = number / 10
        assert not is_needed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no rule knows these")
@pytest.mark.parametrize("use", ["a remainder", "a schedule's update"])
def test_other_uses_of_the_number_need_the_past_batches(use):
    def batches():
        yield is_counted(has_step_budget=False)

    lr_scheduler, needs = set(), []
    if use == "a remainder":
        for number, is_needed in enumerate(batches()):
            needs.append(is_needed)
            if (number + 1) % 6 == 0:
                break
    else:
        for number, is_needed in enumerate(batches()):
            needs.append(is_needed)
            lr_scheduler.update([number])
    assert needs == [True]
