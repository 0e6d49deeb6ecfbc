"""An export, a skipped step or a write to the weights leaves a step as safe as any other."""

import math
import os
import signal
import time

import pytest
import torch

from tests.pytorch.killing import be_impatient
from tests.pytorch.test_ways_out import launch, meet, run_out, saved_steps  # noqa: F401
from tests.pytorch.toys import line_job


def export_and_leave(folder):
    model, job = line_job([[1]] * 8)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=1)
        if step.commit().step == 5 and folder:
            job.step_done()
            model.weight.data.fill_(100)
            job.export(folder)
            break
    return model.weight.item()


def test_an_export_keeps_the_copy_of_a_step_that_is_done(launch, tmp_path):  # noqa: F811
    launch.workers = launch.environment["WORLD_SIZE"] = 1
    launch.run(export_and_leave, tmp_path / "export")
    assert saved_steps(tmp_path) == [5] and launch.run(export_and_leave, None) == [-8]


def skip_and_signal(spoiled, ranks):
    """Only a bad loss calls for a further step, so after a bad gradient none ends in time."""
    be_impatient()
    model, job = line_job([[1]] * 40)
    for number, step in enumerate(job.steps(), 1):
        if number == 6:
            meet(job)
            signal.raise_signal(signal.SIGTERM)
            time.sleep(4 if spoiled == "loss" else 50)
        for batch in step:
            loss = model(batch)
            if number == 5 and job.rank in ranks:
                loss.register_hook(lambda gradient: gradient * math.inf)
                loss = loss * (math.nan if spoiled == "loss" else 1)
            step.backward(loss, count=1)
        step.commit()


@pytest.mark.parametrize(
    ("spoiled", "ranks"), [("gradient", [1]), ("gradient", [0, 1]), ("loss", [1])]
)
def test_a_signal_after_a_skipped_step_saves(launch, tmp_path, spoiled, ranks):  # noqa: F811
    assert run_out(launch, skip_and_signal, spoiled, ranks) == [-signal.SIGTERM] * 2
    assert max(saved_steps(tmp_path), default=0) >= 5 + (spoiled == "loss")


def write_and_lose_a_rank(pin):
    (model, job), steps = line_job([[1]] * 30, pin=pin), []
    for step in job.steps():
        if job.rank == job.workers - 1 and len(steps) == 6:
            signal.raise_signal(signal.SIGKILL)
        for batch in step:
            step.backward(model(batch), count=1)
        if (result := step.commit()).applied:
            steps.append(result.step)
            if result.step == 5:
                model.weight.data.mul_(0.5)
    return steps


@pytest.mark.parametrize(("pin", "count"), [((32, 1), 2), ((1, 1, "split"), 3)])
def test_a_kill_just_after_all_have_written_alike_costs_no_step(launch, pin, count):  # noqa: F811
    launch.environment["WORLD_SIZE"] = count
    workers = [launch.start(rank, write_and_lose_a_rank, pin) for rank in range(count)]
    try:
        steps = workers[0].result()
    finally:
        for worker in workers:
            worker.kill()
    assert len(steps) > 6 and steps == sorted(set(steps))


def evaluate_while_rank_1_is_ended(pin, folder):
    be_impatient()
    model, job = line_job([[1]] * 40, pin=pin)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=1)
        if step.commit().step == 5:
            job.step_done()
            with torch.inference_mode():
                model.weight.data.fill_(100)
                meet(job)
                if job.rank:
                    signal.raise_signal(signal.SIGTERM)
                while not (folder / "ended").exists():
                    time.sleep(0.05)
            os._exit(abs(model.weight.item() - 100) > 5)


@pytest.mark.parametrize("pin", [(32, 1), (1, 1, "split")])
def test_one_ranks_signal_is_saved_for_while_the_others_evaluate(launch, tmp_path, pin):  # noqa: F811
    workers = [launch.start(rank, evaluate_while_rank_1_is_ended, pin, tmp_path) for rank in (0, 1)]
    try:
        workers[1].process.join(60)
        saved = saved_steps(tmp_path)
        (tmp_path / "ended").touch()
        workers[0].process.join(60)
        assert workers[0].process.exitcode == 0
        assert saved == [5]
    finally:
        for worker in workers:
            worker.kill()


def take_a_long_step_while_rank_1_is_ended():
    be_impatient()
    model, job = line_job([[1]] * 40)
    for number, step in enumerate(job.steps(), 1):
        if number == 6:
            meet(job)
            if job.rank:
                signal.raise_signal(signal.SIGTERM)
            time.sleep(50)
        for batch in step:
            step.backward(model(batch), count=1)
        step.commit()


def test_so_it_is_while_another_is_in_a_long_step(launch, tmp_path):  # noqa: F811
    workers = [launch.start(rank, take_a_long_step_while_rank_1_is_ended) for rank in (0, 1)]
    workers[1].process.join(60)
    for worker in workers:
        worker.kill()
    assert saved_steps(tmp_path) == [5]
