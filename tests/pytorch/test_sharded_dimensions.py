"""A checkpoint resumes though its weights are now cut along other dimensions."""

import os

import numpy as np
import pytest
import torch
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import Shard

from cotune.core.errors import InputError
from cotune.torch import Session
from tests.pytorch import sharded
from tests.pytorch.killing import on_cluster
from tests.pytorch.launching import Launcher, agreed_port
from tests.pytorch.test_sharded import in_pods
from tests.pytorch.test_sharded_state import Average, LocalMomentum, train

ROWS, COLUMNS, LAST, MIXED = (0, 0, 0), (1, 1, 1), (0, 0, 1), (0, 1, 0)


def launch(dims, steps, export=None, kind=torch.optim.Adam, freezes=False, **options):
    """The whole weights, and their average."""
    mesh = sharded.mesh_of_pods()
    os.environ["COTUNE_PORT"] = agreed_port()
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(8, 8), nn.Linear(8, 8), nn.Linear(8, 3))
    model[1].requires_grad_(not freezes)
    if dims:
        placements = {layer.weight: Shard(dim) for layer, dim in zip(model, dims, strict=True)}
        fully_shard(model, mesh=mesh, shard_placement_fn=placements.get)
    optimizer = kind([it for it in model.parameters() if it.requires_grad])
    shared = {"average": (average := Average(model, torch.detach))}
    session = Session(model, optimizer, max_steps=steps, shared=shared, pin=(32, 1), **options)
    train(session, optimizer, [average], export)
    held = *average.now(), *average.values
    return dims and torch.cat([it.full_tensor().flatten() for it in held]).numpy()


def resumes(folder, before, after, **options):
    folder /= f"{before}{after}"
    launch(before, 2, folder, **options)
    resumed = launch(after, 4, resume=folder, **options)
    np.testing.assert_allclose(resumed, launch(after, 4, **options), atol=1e-6)


def from_exports(folder):
    for before, after in (COLUMNS, ROWS), (ROWS, COLUMNS), (MIXED, LAST):
        resumes(folder, before, after)
    resumes(folder, MIXED, MIXED, freezes=True)
    launch((1, 1, 0), 2, folder / "local", LocalMomentum)
    with pytest.raises(InputError, match="only the same sharding"):
        launch(ROWS, 4, kind=LocalMomentum, resume=folder / "local")


def test_an_export_resumes_unless_it_has_state_for_a_workers_own_shard(tmp_path):
    in_pods(Launcher(tmp_path, "cotune"), 2, 2).run(from_exports, tmp_path)


def test_so_does_a_checkpoint_in_the_store(issue_ticket, tmp_path):
    unbroken = in_pods(Launcher(tmp_path, "cotune"), 2, 2).run(launch, ROWS, 6)
    (launcher := in_pods(on_cluster(issue_ticket, tmp_path), 2, 2)).run(launch, COLUMNS, 3)
    np.testing.assert_allclose(launcher.run(launch, ROWS, 6), unbroken, atol=1e-6)


def two_optimizers(weights):
    groups = [{"params": weights[:2:-1]}, {"params": weights[:2]}]
    return [torch.optim.Adam(weights[2:3], fused=True), torch.optim.Adam(groups, fused=True)]


def cut_differently(folder):
    for before in ROWS, (1, 0, 0), None:
        resumes(folder, before, MIXED)
        resumes(folder / "two", before, MIXED, kind=two_optimizers)


def test_weights_of_one_shape_may_come_to_be_cut_differently(tmp_path):
    in_pods(Launcher(tmp_path, "cotune"), 2, 2).run(cut_differently, tmp_path)
