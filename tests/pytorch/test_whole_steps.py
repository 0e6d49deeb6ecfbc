"""A step is saved only where it is known to be whole, so a resume equals an unbroken run."""

import signal
import time
from contextlib import suppress
from unittest import TestCase

import pytest
import torch
from torch.nn.functional import cross_entropy

from cotune.core.errors import CotuneError
from cotune.torch import Job
from tests.pytorch.killing import be_impatient
from tests.pytorch.test_resume import Holder
from tests.pytorch.test_ways_out import STEPS, launch, meet, run_out, saved_steps  # noqa: F401
from tests.pytorch.toys import classifier, line_job, points, train, weights


class Gated(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.net, self.gate = classifier(), torch.nn.Parameter(torch.tensor([0.3]))
        self.register_buffer("scale", torch.ones(()))

    def forward(self, inputs):
        return self.net(inputs) * self.gate * self.scale


def clamp(model, optimizer):
    for weight in model.parameters():
        weight.data.mul_(0.99).clamp_(-0.3, 0.3)


def mask(model, optimizer):
    model.net[0].weight.data.triu_()
    model.net[0].bias.data.zero_()


def open_the_gate(model, optimizer):
    model.gate.data.fill_(1)


def halve_a_matrix(model, optimizer):
    model.net[3].weight.data /= 2


def average(model, optimizer):
    for weight in model.parameters():
        weight.data.lerp_(torch.ones_like(weight), 0.001)


def halve_a_buffer(model, optimizer):
    model.scale /= 2


def halve_the_rate(model, optimizer):
    optimizer.param_groups[0]["lr"] /= 2


def halve_a_moment(model, optimizer):
    optimizer.state[model.gate]["momentum_buffer"] /= 2


def script(case, is_signalled):
    """After each step `at`, it does `before`, an evaluation with `during`, and `after`."""
    model = Gated()
    optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.5)
    options = {"max_steps": STEPS, "pin": (32, 1)}
    if case.get("scheduled", True):
        options["scheduler"] = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.99)
    if "keeps" in case:
        options[case["keeps"]] = {"counter": (counter := Holder(1))}
    job = Job(model, optimizer, points(200), **options)

    def do(when):
        if when in case:
            case[when](model, optimizer)

    def after_step(result):
        if not (result.applied and result.step in case.get("at", range(99))):
            return
        do("before")
        if "keeps" in case:
            counter.values += 1
        if case.get("says"):
            job.step_done()
        if is_signalled and result.step == 5:
            do("during")
            if "keeps" in case:
                counter.values += 100
            if job.workers > 1:
                meet(job)
            be_impatient()
            signal.raise_signal(signal.SIGTERM)
            time.sleep(600)
        do("after")

    train(job, model, after_step)
    return weights(model).tolist(), "keeps" in case and int(counter.values[0])


CASES = {
    "nothing to come": ({}, []),
    "done with nothing": ({"says": True}, [5]),
    "a first mask to come": ({"after": mask, "at": (5,)}, []),
    "a first cut of a schedule to come": ({"after": halve_the_rate, "at": (5,)}, []),
    "a clamp": ({"before": clamp}, []),
    "a scalar": ({"before": clamp, "during": open_the_gate}, []),
    "a halved matrix": ({"before": clamp, "during": halve_a_matrix}, []),
    "an average": ({"during": average}, []),
    "a buffer": ({"during": halve_a_buffer}, []),
    "a rate": ({"during": halve_the_rate}, []),
    "a moment": ({"during": halve_a_moment}, []),
    "a mask to come": ({"after": mask, "at": (2, 5)}, []),
    "a cut to come": ({"after": halve_the_rate, "at": (2, 5)}, []),
    "a first cut to come": ({"after": halve_the_rate, "at": (5,), "scheduled": False}, []),
    "done with a clamp": ({"before": clamp, "says": True, "during": open_the_gate}, [5]),
    "done with a first mask": ({"before": mask, "at": (5,), "says": True, "during": average}, [5]),
    "done with a cut": ({"before": halve_the_rate, "says": True, "during": halve_a_moment}, [5]),
    "done with no schedule": ({"scheduled": False, "says": True, "during": halve_a_buffer}, [5]),
}


@pytest.fixture
def alone(launch):  # noqa: F811
    launch.workers = launch.environment["WORLD_SIZE"] = 1
    return launch


@pytest.mark.parametrize(("case", "saved"), CASES.values(), ids=CASES)
def test_a_signal_in_an_evaluation(alone, tmp_path, case, saved):
    if not saved:  # It waits for all of the grace.
        alone.environment["COTUNE_GRACE"] = 2
    assert run_out(alone, script, case, True) == [-signal.SIGTERM]
    saved_then = saved_steps(tmp_path)
    assert alone.run(script, case, False) == [script(case, False)]
    assert saved_then == saved


@pytest.mark.parametrize("keeps", ["state", "shared"])
def test_all_ranks_save_the_copy_that_they_took_as_they_were_done(launch, tmp_path, keeps):  # noqa: F811
    case = {"keeps": keeps, "before": clamp, "says": True, "during": average}
    run_out(launch, script, case, True)
    assert saved_steps(tmp_path) == [5]
    resumed = launch.run(script, case, False)
    launch.environment["COTUNE_DISABLE"] = 1
    unbroken, _ = launch.run(script, case, False)[0]
    assert resumed == [(pytest.approx(unbroken, abs=1e-6), STEPS)] * 2


def count_with_named_steps(fails):
    model, counter = classifier(), Holder(1)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    job = Job(model, optimizer, points(200), max_steps=STEPS, state={"counter": counter})
    steps = job.steps()
    with suppress(ValueError):
        for step in steps:
            for inputs, labels in step:
                step.backward(cross_entropy(model(inputs), labels), count=1)
            if step.commit().step == 5 and fails:
                raise ValueError
            counter.values += 1
    return int(counter.values[0])


def logged(train, *arguments):
    with TestCase().assertLogs("cotune") as logs:
        train(*arguments)
    return "\n".join(logs.output)


def test_a_caught_exception_tears_no_state_and_the_log_names_the_remedy(alone):
    [log] = alone.run(logged, count_with_named_steps, True)
    assert alone.run(count_with_named_steps, False) == [STEPS]
    assert "cannot save step 5" in log and "job.step_done()" in log


def test_a_step_that_is_under_way_is_not_done():
    _, job = line_job([[1]])
    with pytest.raises(CotuneError, match="between steps"):
        for step in job.steps():
            for _ in step:
                job.step_done()
