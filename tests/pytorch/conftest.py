import asyncio
import os
import subprocess
import sys

import msgspec
import pytest

from cotune import cluster
from tests.pytorch.hosting import as_torchrun
from tests.pytorch.launching import Launcher
from tests.released.commands import cotune_here


@pytest.fixture(scope="session")
def cluster_folder(tmp_path_factory):
    return tmp_path_factory.mktemp("cluster")


@pytest.fixture(scope="session")
def cotune(cluster_folder):
    """Runs a command on a cluster that these tests share."""
    environment = {**os.environ, "COTUNE_CLUSTER": str(cluster_folder)}

    def run(*arguments):
        if arguments[0] == "ticket":
            return cotune_here(*arguments, "--cluster", cluster_folder)
        command = [sys.executable, "-m", "cotune", *map(str, arguments)]
        subprocess.run(command, env=environment, check=True)

    try:
        run("up", "--detach")
        yield run
    finally:
        run("down")


@pytest.fixture
def issue_ticket(cotune, cluster_folder):
    def issue(job, path):
        ticket = asyncio.run(cluster.issue_ticket(cluster.find_cluster(cluster_folder), job, None))
        path.write_bytes(msgspec.json.encode(ticket))

    return issue


@pytest.fixture
def on_two_workers(cluster_folder, issue_ticket, tmp_path):
    def launch(prefix, jobs, work):
        """`work(folder)` may use a ticket for each of `jobs`. Otherwise it is switched off."""
        (folder := tmp_path / "runs").mkdir()
        for job in jobs:
            issue_ticket(f"{prefix}{job}", folder / f"{prefix}{job}.ticket")
        launcher = Launcher(folder, "ddp")
        launcher.environment |= {"COTUNE_CLUSTER": cluster_folder, "LOCAL_WORLD_SIZE": 2}
        return launcher.run(as_torchrun, work, folder)

    return launch
