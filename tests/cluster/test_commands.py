import os
import signal
import socket
import stat
import subprocess
import sys
import time

import psutil
import pytest
from typer.testing import CliRunner

from cotune.cli.cluster import app
from cotune.cluster import Cluster, create_cluster, find_cluster
from cotune.cluster.files import hold_lock, lock_holder
from cotune.core.errors import CotuneError
from cotune.core.tickets import read_ticket
from rigs.cluster import is_alive

# `cotune`, with one node that does nothing but keep a child.
IDLE_CLUSTER = """
import sys
from cotune.cli.main import main
from cotune.cluster import Cluster, launcher

node = "import asyncio; from cotune.cluster import children; asyncio.run(children.output_of(%s))"
Cluster.command = lambda *_: [sys.executable, "-c", node % "'/bin/sleep', '600'"]
launcher.local_nodes = lambda cluster: cluster.nodes[:1]
main()
"""


def cotune(folder, *words):
    return CliRunner().invoke(app, [*words, "--cluster", str(folder)], catch_exceptions=False)


@pytest.fixture
def folder(tmp_path):
    yield tmp_path / "my cluster"
    cotune(tmp_path / "my cluster", "down")


def test_up_serves_on_loopback_and_down_leaves_nothing(folder, tmp_path):
    assert cotune(folder, "up", "--detach").output.count("serving") == 6
    launcher = psutil.Process(lock_holder(folder / "up.pid"))
    family = [launcher, *launcher.children(recursive=True)]
    assert len(family) == 10
    ports = [c for each in family for c in each.net_connections() if c.status == psutil.CONN_LISTEN]
    assert {port.laddr.ip for port in ports} == {"127.0.0.1"}
    with pytest.raises(CotuneError, match="already up"):
        cotune(folder, "up")

    cotune(folder, "ticket", "lm", "--out", str(ticket := tmp_path / "ticket"))
    assert read_ticket(ticket).controllers == find_cluster(folder).controllers
    for private in (ticket, folder / "secret"):
        assert stat.S_IMODE(private.stat().st_mode) == 0o600

    cotune(folder, "down")
    assert not any(map(is_alive, family[1:]))
    assert "Nothing was running" in cotune(folder, "down").output


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGKILL])
def test_no_process_outlives_the_launcher(folder, how):
    command = [sys.executable, "-c", IDLE_CLUSTER, "up", "--cluster", str(folder)]
    with subprocess.Popen(command) as launcher:
        while len(family := psutil.Process(launcher.pid).children(recursive=True)) < 2:
            assert launcher.poll() is None
            time.sleep(0.05)
        launcher.send_signal(how)
    while any(map(is_alive, family)):
        time.sleep(0.05)
    assert launcher.returncode == (0 if how == signal.SIGINT else -how)


def test_up_fails_with_the_last_words_of_a_node_that_cannot_start(folder, monkeypatch):
    monkeypatch.setattr(Cluster, "command", lambda *_: ["/bin/sh", "-c", "echo broken; exit 3"])
    with pytest.raises(CotuneError, match="ended with status 3: broken"):
        cotune(folder, "up")


def test_up_names_a_port_that_is_taken(folder):
    address = create_cluster(folder).file.stores[1].supervisor
    with socket.create_server(address), pytest.raises(CotuneError, match=f"store:1 .* {address}"):
        cotune(folder, "up")


@pytest.mark.parametrize(
    ("words", "lock"), [(["node", "store:0"], "nodes/store-0/node.pid"), (["up"], "up.pid")]
)
def test_a_disk_with_no_room_for_a_process_id_is_a_clear_error(tmp_path, words, lock):
    create_cluster(tmp_path)
    (tmp_path / lock).parent.mkdir(parents=True, exist_ok=True)
    (tmp_path / lock).symlink_to("/dev/full")
    with pytest.raises(CotuneError, match=f"the disk is full; make room at {tmp_path}"):
        cotune(tmp_path, *words)


def test_a_process_id_replaces_the_longest_in_place(tmp_path):
    (lock := tmp_path / "lock").write_text("4194304\n")
    size = lock.stat().st_size
    with hold_lock(lock, "it"):
        assert (lock_holder(lock), lock.stat().st_size) == (os.getpid(), size)
