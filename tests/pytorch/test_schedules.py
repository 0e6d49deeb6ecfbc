"""A job learns of its owner's schedule only what it sees happen."""

import math
from functools import partial
from time import time
from types import SimpleNamespace

import pytest
import torch
from torch.optim.lr_scheduler import LambdaLR, StepLR
from torch.utils.data import DataLoader

from cotune.torch import Job
from cotune.torch.checkpoint.functions import ignores_argument, numbers_in
from tests.pytorch.toys import classifier, points, train


@pytest.mark.parametrize("through", ["scheduler", "lr"])
def test_a_function_is_called_just_as_a_plain_loop_calls_it(through, tmp_path):
    def calls(steps, **options):
        model, asked = classifier(), []
        groups = [{"params": [each]} for each in model.parameters()]
        optimizer = torch.optim.SGD(groups if through == "lr" else model.parameters(), 0.1)

        def shape(place):
            asked.append(place)
            return 0.1

        options[through] = shape if through == "lr" else LambdaLR(optimizer, shape)
        train(job := Job(model, optimizer, points(), max_steps=steps, **options), model)
        job.export(tmp_path)
        return asked

    assert calls(3) == {"scheduler": [0, 1, 2, 3], "lr": [0, 4, 8]}[through]
    assert calls(5, resume=tmp_path) == {"scheduler": [0, 4, 5], "lr": [12, 16]}[through]


def stable_then_decay(step):
    return min(0.1, 0.001 * (104 - step))


def seen(way, shape, **options):
    """After each step: has the rate fallen, and does the script count steps for it?"""
    model, done, notes = classifier(), SimpleNamespace(steps=0), []
    first, *rest = model.parameters()
    optimizer = torch.optim.SGD([{"params": [first]}, {"params": rest}], shape(0))
    own = LambdaLR(optimizer, lambda step: shape(step) / shape(0)) if "scheduler" in way else None
    options |= {
        "scheduler": {"scheduler": own},
        "lr by samples": {"lr": lambda samples: shape(samples // 4)},
        "lr by steps": {"lr": lambda _: shape(done.steps)},
    }.get(way, {})
    job = Job(model, optimizer, points(24), **options)

    def after(_):
        notes.append((job.progress.rate_has_fallen, job.progress.counts_steps))
        done.steps += 1
        if way == "own scheduler":
            own.step()
        elif way == "by hand":
            optimizer.param_groups[1]["lr"] = shape(done.steps)
        if done.steps == 5:
            job.stop()

    train(job, model, after)
    return zip(*notes, strict=True)


@pytest.mark.parametrize(
    ("way", "counts"),
    [
        ("scheduler", False),
        ("lr by samples", False),
        ("lr by steps", True),
        ("own scheduler", True),
        ("by hand", True),
    ],
)
def test_a_fall_is_seen_at_once_and_a_count_of_steps_before_it(way, counts):
    fallen, counted = seen(way, stable_then_decay, epochs=1)
    assert fallen == (False,) * 5 + (True,)
    assert set(counted[1:]) == {counts}
    fallen, counted = seen(way, lambda step: 0.01 * (step + 1), target_loss=0.0)
    assert not any(fallen + counted)


@pytest.mark.parametrize("budget", [{"epochs": 1}, {"max_steps": 9}, {"max_samples": 99}])
def test_a_script_that_keeps_its_rate_to_itself_may_write_it_at_a_late_milestone(budget):
    _, counted = seen("not yet", lambda _: 0.1, max_accumulation=8, **budget)
    assert all(counted)


def test_a_restore_is_neither_a_fall_nor_a_rate_set_by_hand():
    model = classifier()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    job = Job(model, optimizer, points(24), epochs=1, scheduler=StepLR(optimizer, 1, 1.5))
    start, results = job._learner.state.pack(), []

    def go_back_once(result):
        results.append(result)
        if len(results) == 3:
            job._learner.restore(start)

    train(job, model, go_back_once)
    assert len(results) == 9
    assert not (job.progress.rate_has_fallen or job.progress.counts_steps)


class Shape:
    def __init__(self, steps):
        self.steps, self.unrelated = steps, id(self)

    def __call__(self, step):
        return self.share(step)

    def share(self, step):
        return math.cos(step / self.steps)

    def level(self, step):
        return self.steps


def falling(step, total):
    return 1 - step / total


@pytest.mark.parametrize(
    "written",
    [
        lambda steps: eval(f"lambda step: 1 - step / {steps}"),
        lambda steps: eval("lambda step: 1 - step / STEPS", {"STEPS": steps}),
        lambda steps: lambda step: falling(step, steps),
        lambda steps: partial(falling, total=steps),
        lambda steps: lambda step, table=[1.0] * steps: table[step],
        lambda steps: partial(lambda it, step: step / it["steps"], {"steps": steps, "t": time()}),
        lambda steps: partial(lambda loader, step: step / len(loader), DataLoader(range(steps))),
        lambda steps: Shape(steps).share,
        Shape,
    ],
)
def test_a_function_is_known_by_its_numbers(written):
    first, again, other = map(written, (50, 50, 700))
    assert numbers_in(first) == numbers_in(again) != numbers_in(other)


def test_a_function_that_ignores_the_samples_is_told_from_one_that_reads_them():
    assert all(map(ignores_argument, [lambda _: 1, lambda *_: 1, Shape(1).level]))
    readers = [lambda seen: min(seen / n for n in (1, 2)), Shape(1), partial(falling, total=1), abs]
    assert not any(map(ignores_argument, readers))
