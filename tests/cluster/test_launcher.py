import asyncio
import errno
import os
import sys
import threading
from pathlib import Path
from unittest.mock import Mock

import pytest

from cotune.cluster import Node, create_cluster, launcher
from cotune.core.errors import CotuneError
from cotune.core.jobs import FleetSpec, LinkSpec


@pytest.mark.parametrize(("status", "outcome"), [(0, EOFError), (1, CotuneError)])
def test_only_a_node_that_fails_at_its_start_stops_the_others(tmp_path, status, outcome):
    command = [sys.executable, "-c", f"raise SystemExit({status})"]
    cluster = Mock(folder=tmp_path, home=lambda _: tmp_path, command=lambda _: command)
    says_it_restarts = Mock(side_effect=EOFError)
    with pytest.raises(outcome):
        asyncio.run(launcher.keep_running(cluster, [Node("store", 0)], says_it_restarts))


def test_a_drained_node_is_not_started_again(tmp_path, monkeypatch):
    command = [sys.executable, "-c", ""]
    cluster = Mock(folder=tmp_path, home=lambda _: tmp_path, command=lambda _: command)
    monkeypatch.setattr(launcher, "find_cluster", lambda _: Mock(nodes=[]))
    asyncio.run(launcher._keep_one_running(cluster, Node("store", 0), pytest.fail, 0.0))


def test_one_nodes_dead_disk_does_not_end_the_others(tmp_path):
    scripts = {
        "store": "raise OSError(5, 'Input/output error')",
        "controller": "import time; time.sleep(600)",
    }
    cluster = Mock(folder=tmp_path, home=lambda _: tmp_path)
    cluster.command = lambda node: [sys.executable, "-c", scripts[node.kind]]
    nodes = [Node(kind, 0) for kind in scripts]
    with pytest.raises(EOFError):  # It says that it starts that one again.
        asyncio.run(launcher.keep_running(cluster, nodes, Mock(side_effect=EOFError)))


def test_nor_does_it_if_its_whole_folder_is_on_that_disk(tmp_path, monkeypatch):
    cluster = create_cluster(tmp_path / "cluster", FleetSpec((LinkSpec(0, 1e9),)))
    home = cluster.home(node := Node("store", 0))

    def failing(method):
        def call(path, *args, **options):
            if path.is_relative_to(home):
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            return method(path, *args, **options)

        return call

    for name in ("open", "stat", "mkdir"):
        monkeypatch.setattr(Path, name, failing(getattr(Path, name)))
    launcher.check_can_start(cluster, [node])
    with pytest.raises(EOFError):
        asyncio.run(launcher.keep_running(cluster, [node], Mock(side_effect=EOFError)))
    assert not launcher.stop_all(cluster.folder)


def test_a_log_on_a_hung_disk_holds_up_no_other_node(tmp_path):
    scripts = {
        "store": "print('serving', flush=True); import time; time.sleep(600)",
        "controller": "import time; time.sleep(2)",
    }
    cluster = Mock(folder=tmp_path, home=lambda node: tmp_path / node.kind)
    cluster.command = lambda node: [sys.executable, "-c", scripts[node.kind]]
    (tmp_path / "store").mkdir()
    os.mkfifo(log := tmp_path / "store" / "node.log")  # Opening it hangs until it is read.
    events, readers = [], []

    def thaw(event):
        events.append(event)
        readers.append(os.open(log, os.O_RDONLY | os.O_NONBLOCK))

    def say(_):
        thaw("restarted")
        raise EOFError

    (rescue := threading.Timer(30, thaw, ["rescued"])).start()
    with pytest.raises(EOFError):
        asyncio.run(launcher.keep_running(cluster, [Node(kind, 0) for kind in scripts], say))
    rescue.cancel()
    for reader in readers:
        os.close(reader)
    assert events == ["restarted"]
