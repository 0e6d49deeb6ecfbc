"""Whichever rank leads, a job that goes back to its start has the one that it began with."""

import math
import os
import random
import signal
import time

import numpy as np
import pytest
import torch
from torch.nn.functional import cross_entropy

from cotune.torch import Job
from cotune.worker.core.lead import Lead
from tests.pytorch.test_resume import Holder
from tests.pytorch.test_ways_out import STEPS, launch  # noqa: F401
from tests.pytorch.toys import classifier, points, train, weights


def script(has_faults):
    """Ranks differ in their weights, trained or frozen, and in their order."""
    rank = int(os.environ.get("RANK", 0))
    model = classifier(seed=rank)
    model[0].requires_grad_(False)
    optimizer = torch.optim.SGD(model[3].parameters(), 0.1, momentum=0.5)
    accumulation = 1 if has_faults else 2
    options = {"accumulation": accumulation, "pin": (32, accumulation), "quorum": 0.5}
    job, bad = Job(model, optimizer, points(200, shuffle=True), max_steps=STEPS, **options), 0
    for step in job.steps():
        if has_faults and rank == 0 and job.own_steps == 3:
            time.sleep(0.2)
            os.kill(os.getpid(), signal.SIGKILL)
        scale = math.nan if has_faults and job.own_steps == 6 and bad < 4 else 1
        for inputs, labels in step:
            loss = cross_entropy(model(inputs), labels, reduction="sum")
            step.backward(loss * scale, count=len(labels))
        bad += step.commit().outcome == "skipped"
    return weights(model).tolist()


def test_without_rank_0_a_job_goes_back_to_rank_0s_weights_and_order(launch):  # noqa: F811
    workers = [launch.start(rank, script, True) for rank in (0, 1)]
    try:
        assert workers[1].result() == pytest.approx(script(False), abs=1e-6)
    finally:
        for worker in workers:
            worker.kill()


def outlives_both(role, is_alike, mark):
    """A replacement is left alone, and must then go back."""
    if is_alike:
        random.seed(0)
        np.random.seed(0)
    if is_alike and role != "alone":
        Lead.save_soon = lambda _: None  # As if the store were away.
    model = classifier(seed=0 if is_alike else int(os.environ.get("RANK", 0)))
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    accumulation = 2 if role == "alone" else 1
    options = {"accumulation": accumulation, "pin": (32, accumulation), "quorum": 0.5}
    job, taken = Job(model, optimizer, points(20000, shuffle=True), max_steps=400, **options), 0
    for step in job.steps():
        if (role, taken) == ("first to go", 2) or (role == "next to go" and mark.exists()):
            os.kill(os.getpid(), signal.SIGKILL)
        time.sleep(0.15 * (role == "next to go"))
        scale = math.nan if role == "replacement" and 5 <= taken < 9 else 1
        for inputs, labels in step:
            loss = cross_entropy(model(inputs), labels, reduction="sum")
            step.backward(loss * scale, count=len(labels))
        taken += step.commit().outcome != "aborted"
        if role == "replacement" and taken:
            mark.touch()
    return weights(model).tolist(), taken


@pytest.mark.parametrize("is_alike", [True, False])
def test_a_replacement_goes_back_though_no_rank_that_began_is_left(launch, tmp_path, is_alike):  # noqa: F811
    rest, roles = (is_alike, tmp_path / "joined"), enumerate(("next to go", "first to go"))
    workers = [launch.start(rank, outlives_both, role, *rest) for rank, role in roles]
    try:
        workers[1].process.join(60)
        workers.append(launch.start(1, outlives_both, "replacement", *rest))
        ended, taken = workers[2].result()
    finally:
        for worker in workers:
            worker.kill()
    assert ended == pytest.approx(outlives_both("alone", *rest)[0], abs=1e-5)
    assert taken > 400


def first_stage():
    model = classifier()
    train(Job(model, torch.optim.SGD(model.parameters()), points(), max_steps=2), model)


def second_stage(dies_after, has_state):
    """Gives the steps since it last began the stage, each with its passes or its updates so far."""
    model, passes, seen, bad = classifier(), Holder(1), [], 0
    optimizer, state = torch.optim.Adam(model.parameters()), {"passes": passes} if has_state else {}
    options = {"stage": "second", "pin": (32, 1), "quorum": 1, "state": state}
    job = Job(model, optimizer, points(200), max_steps=STEPS, **options)
    for step in job.steps():
        scale = math.nan if job.own_steps == 6 and bad < 4 and not has_state else 1
        for inputs, labels in step:
            if job.own_steps == dies_after:
                time.sleep(0.2)
                os.kill(os.getpid(), signal.SIGKILL)
            passes.values += 1
            step.backward(cross_entropy(model(inputs), labels) * scale, count=1)
        bad += (result := step.commit()).outcome == "skipped"
        if result.applied:
            count = passes.values if has_state else optimizer.state[model[0].bias]["step"]
            seen[result.step - 1 :] = [(result.step, int(count))]
    return seen


@pytest.mark.parametrize(("dies_after", "has_state"), [(3, False), (0, True)])
def test_survivor_and_replacement_both_begin_a_stage_anew(launch, dies_after, has_state):  # noqa: F811
    launch.run(first_stage)
    workers = [launch.start(1, second_stage, None, has_state)]
    launch.start(0, second_stage, dies_after, has_state).process.join()
    workers.append(launch.start(0, second_stage, None, has_state))
    try:
        for worker in workers:
            assert worker.result() == [(step, step) for step in range(1, STEPS + 1)]
    finally:
        for worker in workers:
            worker.kill()
