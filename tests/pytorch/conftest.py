import asyncio
import os
import subprocess
import sys

import msgspec
import pytest

from cotune import cluster


@pytest.fixture(scope="package")
def cluster_folder(tmp_path_factory):
    return tmp_path_factory.mktemp("cluster")


@pytest.fixture(scope="package")
def cotune(cluster_folder):
    """Runs a command on a cluster that these tests share."""
    environment = {**os.environ, "COTUNE_CLUSTER": str(cluster_folder)}

    def run(*arguments):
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
