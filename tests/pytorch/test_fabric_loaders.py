"""Fabric's loader tells its sampler an epoch by its own count, which a new process begins at 0."""

import pytest
import torch
from torch.utils.data import DataLoader, DistributedSampler

from cotune.torch import Resumable, Session
from tests.pytorch.toys import Line

fabric = pytest.importorskip("lightning.fabric")


def rows(steps, evaluates, folder=None, **options):
    """An epoch has four steps."""
    data, model, seen = torch.arange(12.0), Line(), []
    loader = DataLoader(data, 3, sampler=DistributedSampler(data, 1, 0))
    loader = fabric.Fabric(accelerator="cpu").setup_dataloaders(loader)
    optimizer = torch.optim.SGD(model.parameters())
    session = Session(model, optimizer, Resumable(loader), max_steps=steps, **options)
    for step in session.steps():
        for batch in step:
            (loss := model(batch)).backward()
            step.record(loss)
            seen.append(batch.tolist())
        step.commit()
        if evaluates and session.own_steps % 4 == 0:
            list(loader)
    if folder:
        session.export(folder)
    return seen


@pytest.mark.parametrize("evaluates", [False, True])
@pytest.mark.parametrize("stop", [4, 8, 10])
def test_a_resume_has_an_unbroken_runs_rows(tmp_path, stop, evaluates):
    resumed = rows(stop, evaluates, tmp_path) + rows(16, evaluates, resume=tmp_path)
    assert resumed == rows(16, evaluates)
