"""One script, written for Accelerate, with either import."""

import os
import signal
from functools import partial

import numpy as np
import pytest
import torch
from torch.nn.functional import cross_entropy
from torch.optim.lr_scheduler import CosineAnnealingLR, ExponentialLR

from tests.pytorch.killing import killed_and_relaunched, on_cluster, signal_and_wait
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import classifier, points, weights

accelerate = pytest.importorskip("accelerate")

from tests.pytorch.accelerate_scripts import rest, resume  # noqa: E402

EPOCHS, STEPS = 5, 25
# Stock DDP can deadlock if it is freed after its process group.
_NEVER_FREED = []


def script(options, after_step=int, steps_every=1):
    """With None for options, it is the stock one. An epoch ends with a short step."""
    os.environ |= {"LOCAL_RANK": os.environ["RANK"], "LOCAL_WORLD_SIZE": os.environ["WORLD_SIZE"]}
    make = accelerate.Accelerator
    if options is not None:
        from cotune.accelerate import Accelerator

        make = partial(Accelerator, cotune={"pin": (32, 2), "checkpoint_every": 0.01, **options})
    accelerator = make(cpu=True, gradient_accumulation_steps=2)
    model = classifier()
    model[0] = torch.nn.Sequential(torch.nn.BatchNorm1d(8, affine=False), model[0])
    first = torch.optim.SGD(model[0].parameters(), 0.1, momentum=0.9)
    second = torch.optim.AdamW(model[3].parameters(), 0.01)
    by_step, by_epoch = CosineAnnealingLR(first, 2 * STEPS), ExponentialLR(second, 0.5)
    model, first, second, loader, held_out, by_step = accelerator.prepare(
        model, first, second, points(100), points(30), by_step
    )
    accelerator.register_for_checkpointing(by_epoch)
    place = resume(accelerator)
    steps, batches, evaluated = place.step, 0, []
    for epoch in range(place.epoch, EPOCHS):
        model.train()
        for inputs, labels in rest(accelerator, loader, place, epoch):
            batches += 1
            with accelerator.accumulate(model):
                accelerator.backward(cross_entropy(model(inputs), labels))
                if accelerator.sync_gradients:
                    accelerator.clip_grad_norm_(model.parameters(), 0.5)
                for each in (first, by_step, second) * (batches % steps_every == 0):
                    each.step()
                first.zero_grad()
                second.zero_grad()
            steps += accelerator.sync_gradients
            after_step(steps)
            if steps == STEPS:
                break
        with torch.no_grad():
            model.eval()
            seen = [accelerator.gather_for_metrics(model(inputs)) for inputs, _ in held_out]
        evaluated.append(torch.cat(seen).numpy())
        if steps == STEPS:
            break
        by_epoch.step()
    _NEVER_FREED.append(model)
    accelerator.end_training()
    job = getattr(accelerator, "job", None)
    return weights(model), evaluated[-1], batches, job and job.outcome


@pytest.fixture(scope="module")
def stock(tmp_path_factory):
    return Launcher(tmp_path_factory.mktemp("stock"), "ddp").run(script, None)[0]


@pytest.mark.parametrize("engine", ["ddp", "cotune"])
def test_it_equals_stock(tmp_path, stock, engine):
    for found in Launcher(tmp_path, engine).run(script, {}):
        np.testing.assert_allclose(found[0], stock[0], atol=2e-6)
        np.testing.assert_allclose(found[1], stock[1], atol=1e-5)


@pytest.mark.parametrize("options", [{}, {"max_steps": STEPS}])
def test_it_equals_stock_through_a_kill(issue_ticket, tmp_path, stock, options):
    launcher = on_cluster(issue_ticket, tmp_path)
    for found, outputs, batches, outcome in killed_and_relaunched(launcher, script, options):
        np.testing.assert_allclose(outputs, stock[1], atol=1e-5)
        np.testing.assert_allclose(found, stock[0], atol=2e-6)
        assert batches < stock[2] and outcome == "finished"


def test_it_streams(tmp_path, stock):
    first, second = Launcher(tmp_path, "cotune").run(script, {"pin": (2, 2, "split")})
    np.testing.assert_array_equal(first[0], second[0])
    assert (first[1].argmax(1) == stock[1].argmax(1)).mean() > 0.8


def test_accumulating_by_hand_is_refused(tmp_path):
    with pytest.raises(RuntimeError, match="step every optimizer for every batch"):
        Launcher(tmp_path, "cotune").run(script, {}, int, 4)


def preempt_rank_1(step):
    if step == 9 and os.environ["RANK"] == "1":
        signal_and_wait()


def test_a_signal_to_one_rank_ends_all_and_costs_no_step(issue_ticket, tmp_path, stock):
    launcher, options = on_cluster(issue_ticket, tmp_path), {"max_steps": STEPS}
    for worker in [launcher.start(rank, script, options, preempt_rank_1) for rank in (0, 1)]:
        worker.process.join()
        assert worker.process.exitcode == -signal.SIGTERM
    for found, _, batches, _ in launcher.run(script, options):
        np.testing.assert_allclose(found, stock[0], atol=2e-6)
        assert batches <= stock[2] - 17
