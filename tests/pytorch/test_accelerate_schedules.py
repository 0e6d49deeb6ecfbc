"""Stock steps a prepared scheduler once for each worker. A resize must not change its speed."""

import pytest
import torch
from torch.optim.lr_scheduler import LambdaLR
from torch.utils.data import DataLoader

from tests.pytorch.launching import Launcher

pytest.importorskip("accelerate")

from tests.pytorch.accelerate_scripts import make_accelerator

EPOCHS, ROWS = 4, 64


def script(kind, epochs, options, folder=None):
    """Each step's rate, by the samples up to its end."""
    accelerator = make_accelerator({"epochs": epochs, **options}, gradient_accumulation_steps=2)
    optimizer = torch.optim.SGD((model := torch.nn.Linear(1, 1)).parameters(), 0.1)
    loader = DataLoader(torch.ones(ROWS, 1), 2)
    model, optimizer, loader = accelerator.prepare(model, optimizer, loader)
    length = EPOCHS * len(loader) // 2 if "fitted" in kind else 64
    scheduler, rates = LambdaLR(optimizer, lambda step: 1 - step / length), {}
    if "registered" in kind:
        accelerator.register_for_checkpointing(scheduler)
    else:
        scheduler = accelerator.prepare(scheduler)
    place = accelerator.resume()
    for epoch in range(place.epoch, epochs):
        for rows in accelerator.skip_first_batches(loader, place.first_batch(epoch)):
            with accelerator.accumulate(model):
                accelerator.backward(model(rows).square().mean())
                optimizer.step()
            if accelerator.sync_gradients:
                rates[accelerator.job.progress.samples] = optimizer.param_groups[0]["lr"]
                if kind != "by epoch":
                    scheduler.step()
            elif "by batch" in kind:
                scheduler.step()
        if folder and accelerator.job.progress.epoch == epochs:
            accelerator.job.export(folder)
        if kind == "by epoch":
            scheduler.step()
    accelerator.end_training()
    return rates


def resized(tmp_path, kind, first, second):
    Launcher(tmp_path, "cotune", first).run(script, kind, 2, {}, folder := tmp_path / "export")
    options = {"resume": folder, "fitted_schedule": "fitted" in kind}
    return Launcher(tmp_path, "cotune", second).run(script, kind, EPOCHS, options)[0]


@pytest.mark.parametrize("kind", ["prepared", "registered and fitted"])
def test_more_workers_keep_a_schedules_course(tmp_path, kind):
    course = {end: 0.1 * (1 - (end - 8) / 256) for end in range(136, 257, 8)}
    assert resized(tmp_path, kind, 1, 2) == pytest.approx(course)


def test_so_do_fewer_if_it_is_stepped_once_an_epoch(tmp_path):
    rates = resized(tmp_path, "by epoch", 2, 1)
    assert [rates[192], rates[256]] == pytest.approx([0.1 * 60 / 64, 0.1 * 58 / 64])


def test_one_that_the_job_cannot_pace_is_refused(tmp_path):
    with pytest.raises(RuntimeError, match="was not prepared"):
        resized(tmp_path, "registered by batch", 1, 2)


@pytest.mark.parametrize(("first", "second"), [(1, 2), (2, 1)])
def test_one_that_is_only_registered_keeps_its_course(tmp_path, first, second):
    old, new = 4 * first, 4 * second
    course = {end: 0.1 * (1 - (end - new) // old / 64) for end in range(128 + new, 257, new)}
    assert resized(tmp_path, "registered", first, second) == pytest.approx(course)
