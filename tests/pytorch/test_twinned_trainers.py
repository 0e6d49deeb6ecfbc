"""Under a trainer too, a twinned run is a summed one in all that it computes, logs and counts."""

from functools import partial

import numpy as np
import pytest
import torch
from torch.nn.functional import cross_entropy

from cotune.accelerate import Accelerator
from tests.pytorch.hosting import as_torchrun
from tests.pytorch.test_mirrored_trainers import hugging_face, lightning
from tests.pytorch.test_mirroring import launch
from tests.pytorch.test_twins import SUMS, TWINS, noting_steps
from tests.pytorch.toys import classifier, points, weights


def accelerate(pin, folder):
    accelerator = Accelerator(cpu=True, gradient_accumulation_steps=2, cotune={"pin": pin})
    model, seen = classifier(dropout=0.2), []
    torch.manual_seed(accelerator.process_index)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    parts = model, optimizer, points(56, shuffle=True), torch.optim.lr_scheduler.LinearLR(optimizer)
    model, optimizer, loader, scheduler = accelerator.prepare(*parts)
    for _ in range(2):
        for number, (inputs, labels) in enumerate(loader):
            with accelerator.accumulate(model):
                loss = cross_entropy(model(inputs), labels) * (1 + number / 10)
                seen += accelerator.gather(loss.detach()).tolist()
                accelerator.backward(loss)
                if accelerator.sync_gradients:
                    accelerator.clip_grad_norm_(model.parameters(), 1.0)
                optimizer.step(), scheduler.step(), optimizer.zero_grad()
            seen += accelerator.gather_for_metrics(labels).tolist()
            if accelerator.sync_gradients and number == 3:
                accelerator.save_state(folder / "saved")
    accelerator._loop.end_training()  # The process group is still needed.
    return seen, weights(model)


def untimed(has_own_backward, pin, folder):
    return hugging_face(has_own_backward, pin, folder) | {"board": None}


def noted(run, pin, folder):
    return noting_steps(partial(run, pin, folder / str(len(pin))))


@pytest.mark.parametrize(
    "run",
    [partial(untimed, False), partial(untimed, True), partial(lightning, "edits"), accelerate],
    ids=["hugging face", "with its own backward", "lightning", "accelerate"],
)
def test_a_twinned_run_is_a_summed_one(tmp_path, run):
    runs = (partial(as_torchrun, partial(noted, run, pin), tmp_path) for pin in (SUMS, TWINS))
    for (summed, _), (twinned, steps) in zip(*launch(tmp_path, *runs), strict=True):
        assert len(steps) > 6 and {*steps} == {True}
        np.testing.assert_equal(twinned, summed)
