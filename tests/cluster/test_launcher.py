import asyncio
import sys
from unittest.mock import Mock

import pytest

from cotune.cluster import Node, launcher
from cotune.core.errors import CotuneError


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


@pytest.mark.xfail(
    strict=True, raises=CotuneError, reason="journal/bugs/a-store-disk-took-its-hosts-replicas.md"
)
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
