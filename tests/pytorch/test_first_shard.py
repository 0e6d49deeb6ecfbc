"""Only one pod makes a checkpoint's first shard, so all that is in it crosses the spine."""

import torch
from torch.utils.data import DataLoader

from cotune.core.tickets import read_ticket
from cotune.torch import Job
from cotune.torch.checkpoint.snapshots import is_first
from tests.pytorch.killing import on_cluster


def train():
    model = torch.nn.Linear(400, 400)
    loader = DataLoader(torch.ones(8, 400))
    job = Job(model, torch.optim.Adam(model.parameters()), loader, max_steps=1, pin=(32, 1))
    for step in job.steps():
        for inputs in step:
            step.backward(model(inputs).sum(), count=1)
        step.commit()


def test_a_small_models_weights_are_not_in_it(issue_ticket, cluster_folder, tmp_path):
    (launcher := on_cluster(issue_ticket, tmp_path)).run(train)
    bucket = read_ticket(launcher.environment["COTUNE_TICKET"]).store.bucket
    files = cluster_folder.glob(f"nodes/*/disk/data/{bucket}/*")
    assert max(map(len, filter(is_first, (it.read_bytes() for it in files)))) < 100_000
