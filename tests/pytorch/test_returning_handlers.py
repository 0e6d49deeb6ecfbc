"""The script's own handler returns, and its evaluation goes on from where the signal found it."""

import signal
import time

import pytest
import torch

from tests.pytorch.hosting import as_torchrun
from tests.pytorch.killing import be_impatient
from tests.pytorch.test_ways_out import launch, meet, run_out, saved_steps  # noqa: F401
from tests.pytorch.toys import classifier, line_job, points


def evaluate_other_weights(signals):
    """With no `signals` it gets one all the same, but leaves its weights alone."""
    be_impatient()
    model, job = line_job([[n] for n in range(16)], size=20_000, pin=(1, 1, "split"))
    saved, seen = [], []
    signal.signal(signal.SIGTERM, lambda *_: saved.append(model.weight.detach().clone()))
    for step in job.steps():
        for batch in step:
            step.backward(model(batch) + (model.weight * job.rank).cumsum(0).mean(), count=1)
        if step.commit().step == 5 and not seen:
            job.step_done()
            trained = model.weight.detach().clone()
            if signals:
                model.weight.data.fill_(100)
            meet(job)
            for count in range(signals or 1):
                signal.raise_signal(signal.SIGTERM)
                while len(saved) == count:
                    time.sleep(0.05)
            seen = model.weight.unique().tolist()
            if signals:
                model.weight.data.copy_(trained)
    assert saved[0].unique().tolist() == [100] if signals else saved[0].equal(trained)
    return seen, job.progress.dropped_distances, model.weight.mean().item()


def test_copying_the_weights_back_loses_no_pods_progress(launch, issue_ticket):  # noqa: F811
    swapped = launch.run(evaluate_other_weights, 2)
    issue_ticket("unswapped", launch.environment["COTUNE_TICKET"])
    *_, mean = launch.run(evaluate_other_weights, 0)[0]
    assert swapped == [([100], 0, pytest.approx(mean, abs=1e-3))] * 2


def outlive_rank_1(its_handler):
    from tests.pytorch.accelerate_scripts import make_accelerator

    accelerator, model = make_accelerator({"epochs": 1, "pin": (32, 1)}), classifier()
    signal.signal(signal.SIGTERM, its_handler if accelerator.process_index else lambda *_: None)
    parts = model, torch.optim.SGD(model.parameters(), 0.1), points(160)
    model, optimizer, loader = accelerator.prepare(*parts)
    for number, (inputs, _) in enumerate(loader):
        if (number, accelerator.process_index) == (5, 1):
            signal.raise_signal(signal.SIGTERM)
        accelerator.backward(model(inputs).square().mean())
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize("handler", [signal.SIG_DFL, signal.default_int_handler], ids=["0", "1"])
def test_a_rank_that_outlives_another_of_its_process_group_fails(launch, tmp_path, handler):  # noqa: F811
    pytest.importorskip("accelerate")
    workers = [launch.start(rank, as_torchrun, outlive_rank_1, handler) for rank in (0, 1)]
    try:
        workers[0].process.join(90)
        assert workers[0].process.exitcode is not None and saved_steps(tmp_path)
        with pytest.raises(RuntimeError, match="launch all again"):
            workers[0].result()
    finally:
        for worker in workers:
            worker.kill()


def stop_at_ctrl_c():
    be_impatient()
    model, job = line_job([[1]] * 40)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=1)
        if step.commit().step == 5:
            job.step_done()
            meet(job)
            try:
                signal.raise_signal(signal.SIGINT)
                time.sleep(600)
            except KeyboardInterrupt:
                job.stop()


def test_a_script_may_catch_what_its_handler_raises_and_go_on(launch, tmp_path):  # noqa: F811
    assert run_out(launch, stop_at_ctrl_c) == [0, 0] and saved_steps(tmp_path) == [5, 6]
