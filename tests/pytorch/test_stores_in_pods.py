"""A job of 100 MB on a cluster whose store nodes are in both of its pods."""

import os
import signal

import pytest
import torch
from torch.utils.data import DataLoader, TensorDataset

from cotune.cluster import create_cluster
from cotune.torch import Job
from cotune.torch.tensors.memory import digest
from tests.pytorch.launching import Launcher
from tests.released.commands import Commands

LAST_STEP = 6


def train(stop_at=None, is_signalled=False):
    torch.manual_seed(0)
    model = torch.nn.ParameterList(torch.rand(1 << 20) for _ in range(8))
    optimizer = torch.optim.Adam(model.parameters(), 0.01)
    loader = DataLoader(TensorDataset(torch.rand(100)), 1)
    job, steps = Job(model, optimizer, loader, max_steps=LAST_STEP, pin=(32, 1)), []
    for step in job.steps():
        for (scale,) in step:
            step.backward(sum(each.dot(each) for each in model) * scale[0], count=1)
        steps.append(step.commit().step)
        if steps[-1] == stop_at:
            os.kill(os.getpid(), signal.SIGTERM) if is_signalled else job.stop()
    moments = [each for state in optimizer.state.values() for each in state.values()]
    return steps[0], sorted(map(digest, [*model, *moments]))


@pytest.fixture(scope="module")
def unbroken(tmp_path_factory):
    return Launcher(tmp_path_factory.mktemp("unbroken"), "cotune").run(train)[0][1]


def cluster_in(folder, pods, store_cap=None):
    hosts = [f"127.0.0.{2 + number}" for number in range(len(pods))]
    create_cluster(folder, stores=hosts, store_pods=pods)
    if store_cap:
        text = (file := folder / "cluster.toml").read_text()
        file.write_text(text.replace("[[pods]]", f'[[pods]]\nstore_cap = "{store_cap}"'))
    return Commands(folder)


def test_it_saves_and_resumes_though_the_spine_would_take_an_hour(tmp_path, unbroken):
    with cluster_in(tmp_path / "cluster", (0, 0, 1, 1), "200 kb/s") as cluster:
        launcher = cluster.launcher(tmp_path, "job")
        launcher.run(train, 2)
        assert launcher.run(train) == [(4, unbroken)] * 2


@pytest.mark.parametrize("is_signalled", [False, True])
def test_its_gateway_uploads_once_its_pod_has_no_store_node_left(tmp_path, unbroken, is_signalled):
    with cluster_in(tmp_path / "cluster", (0, 0, 1, 1, 1)) as cluster:
        launcher = cluster.launcher(tmp_path, "job")
        launcher.environment["POD_SIZE"] = 2
        for node in ("store:0", "store:1"):
            cluster._here("drain", node)
        for worker in [launcher.start(rank, train, 2, is_signalled) for rank in (0, 1)]:
            worker.process.join()
        [saved] = cluster.job("job")["checkpoints"]
        assert saved >= 2 and launcher.run(train) == [(saved + 1, unbroken)] * 2
