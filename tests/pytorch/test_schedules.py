"""A job learns of its owner's schedule only what it sees happen."""

from types import SimpleNamespace

import pytest
import torch
from torch.optim.lr_scheduler import LambdaLR, StepLR

from cotune.torch import Job
from tests.pytorch.toys import classifier, points, train


@pytest.mark.parametrize("through", ["scheduler", "lr"])
def test_a_function_is_asked_only_for_what_a_plain_loop_asks(through, tmp_path):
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
    assert calls(5, resume=tmp_path) == {"scheduler": [0, 3, 4, 5], "lr": [8, 12, 16]}[through]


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
        "lr by steps": {"lr": lambda _: shape(done.steps), "stateful_schedule": True},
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
