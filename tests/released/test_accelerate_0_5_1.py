"""What 0.5.1 kept of a loop for Accelerate comes back, through `place.variables`."""

import shutil
from copy import deepcopy
from pathlib import Path

import pytest

from tests.pytorch.launching import Launcher

pytest.importorskip("accelerate")

# As that release's unbroken run printed them.
WEIGHT, AVERAGE, BEST = -0.12008337676525116, -0.1193619892001152, 0.25


def upgraded(export, steps_scheduler):
    from tests.released.accelerate_0_5_1 import learn, parts

    accelerator, model, optimizer, loader, scheduler = parts(resume=export)
    accelerator.register_for_checkpointing(average := deepcopy(model), scheduler)
    place = accelerator.resume()
    average.load_state_dict(place.variables["prepared in the loop"][0])
    for _ in range(place.variables["scheduler.last_epoch"] * steps_scheduler):
        scheduler.step()
    for epoch in range(place.epoch, 4):
        for rows in accelerator.skip_first_batches(loader, place.first_batch(epoch)):
            learn(accelerator, model, optimizer, rows)
            average.weight.data.lerp_(model.weight.data, 0.5)
        scheduler.step()
    accelerator.end_training()
    return model.weight.item(), average.weight.item(), place.variables["best"]


def test_an_upgraded_script_ends_as_under_that_release(tmp_path):
    shutil.unpack_archive(Path(__file__).with_name("accelerate-0.5.1.tar.xz"), tmp_path)
    launcher = Launcher(tmp_path, "cotune", 1)
    with pytest.raises(RuntimeError, match="lacks a scheduler"):
        launcher.run(upgraded, tmp_path / "export", False)
    [found] = launcher.run(upgraded, tmp_path / "export", True)
    assert found == pytest.approx((WEIGHT, AVERAGE, BEST))
