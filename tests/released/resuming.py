"""What a job that an earlier release stopped must end as."""

import pytest
from torch.utils.data import DataLoader

from tests.pytorch.launching import Launcher
from tests.released.train import BATCH, EPOCHS, STEPS_AN_EPOCH, WORKERS, recipe, train, weights

LAST_STEP = EPOCHS * STEPS_AN_EPOCH
EXACT = {"epochs": EPOCHS, "pin": (32, 1)}


def assert_ends_as_an_unbroken_run(ranks, after):
    model, optimizer, scheduler, data = recipe()
    for _ in range(EPOCHS):
        for inputs, goals in DataLoader(data, WORKERS * BATCH):
            optimizer.zero_grad()
            ((model(inputs) - goals).square().sum() / len(goals)).backward()
            optimizer.step()
            scheduler.step()
    for rank in ranks:
        assert rank["steps"] == list(range(after + 1, LAST_STEP + 1))
        assert rank["weights"] == pytest.approx(weights(model), abs=1e-5)


def assert_stopped_job_and_export_resume(old, cluster, tmp_path):
    after = cluster.job("stopped")["checkpoints"][-1]
    assert 13 <= after < LAST_STEP
    assert_ends_as_an_unbroken_run(cluster.launcher(tmp_path, "stopped").run(train, EXACT), after)
    options = EXACT | {"resume": old / "export"}
    assert_ends_as_an_unbroken_run(Launcher(tmp_path, "ddp").run(train, options), after)
