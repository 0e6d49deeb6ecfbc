"""On a capped link, a relaunch waits for the earlier launch only while that may be sending."""

import os
import signal
import time

import pytest

from cotune.cluster import create_cluster
from cotune.controller.core.lease import LEASE_S
from cotune.core.jobs import FleetSpec, LinkSpec
from rigs.ports import free_port
from tests.released.commands import Commands, launched
from tests.released.train import STEPS_AN_EPOCH, train

# Each step sleeps, and none is saved.
ENDLESS = {"epochs": 1000, "pin": (32, 1), "checkpoint_every": 600}
SHORT = {"epochs": 1, "pin": (32, 1)}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    links = tuple(LinkSpec(pod, 1e9, fleet_cap=1e8, monitored=False) for pod in (0, 1))
    folder = tmp_path_factory.mktemp("capped") / "cluster"
    # Three intervals of silence let a second launch start, so those must outlast a test.
    create_cluster(folder, FleetSpec(links, policy="untuned", control_interval=LEASE_S / 3))
    with Commands(folder) as cluster:
        yield cluster


def assert_no_lease_lapsed(cluster, job, relaunch):
    """Only a lapse, which takes this long, could otherwise have let it start."""
    began = time.monotonic()
    assert relaunch()["steps"] == list(range(1, STEPS_AN_EPOCH + 1))
    assert time.monotonic() - began < LEASE_S - 20
    assert cluster.job(job)["generation"] == 2


def test_after_a_power_cut(cluster, tmp_path):
    launcher = cluster.launcher(tmp_path, "cut")
    with launched(launcher, ENDLESS):
        cluster.await_job("cut", lambda job: job["step"])
        cluster("down")
    cluster("up", "--detach")
    assert_no_lease_lapsed(cluster, "cut", lambda: launcher.run(train, SHORT)[0])


def test_beside_a_silent_launch_until_one_of_its_workers_is_seen_to_be_gone(cluster, tmp_path):
    launcher = cluster.launcher(tmp_path, "silent")
    with launched(launcher, ENDLESS) as first:
        cluster.await_job("silent", lambda job: job["step"])
        for worker in first:
            os.kill(worker.process.pid, signal.SIGSTOP)
        launcher.environment["COTUNE_PORT"] = free_port()
        with launched(launcher, SHORT) as second:
            cluster.await_job("silent", lambda job: job["state"] == "waiting-for-copy")
            time.sleep(3)
            assert cluster.job("silent")["state"] == "waiting-for-copy"
            first[1].kill()
            assert_no_lease_lapsed(cluster, "silent", second[0].result)
