"""Starts, restarts and stops the nodes of one machine."""

import asyncio
import contextlib
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from cotune.cluster.children import ProgramFailed, running
from cotune.cluster.files import blames_disk, hold_lock, lock_holder, make_folder, needing_room
from cotune.cluster.folder import FILE_NAME, find_cluster
from cotune.cluster.model import Cluster, Node
from cotune.cluster.tasks import race
from cotune.core.errors import CotuneError, InputError
from cotune.transport.hosts import is_local, listening_address

_LAUNCHER_LOCK = "up.pid"
_RESTART_S = 1.0
# A node that fails this soon after `cotune up` would only fail again.
_START_S = 30.0
_GRACE_S = 5.0
_POLL_S = 0.05


def local_nodes(cluster: Cluster) -> list[Node]:
    """The nodes whose address is one of this machine's."""
    nodes = [node for node in cluster.nodes if is_local(cluster.host(node))]
    if not nodes:
        raise InputError(f"no node in {cluster.folder} has an address of this machine")
    return nodes


def check_can_start(cluster: Cluster, nodes: Sequence[Node]) -> None:
    if is_up(cluster):
        raise CotuneError(f"the cluster in {cluster.folder} is already up; `cotune down` stops it")
    for node in nodes:
        if lock_holder(cluster.lock(node)):
            raise CotuneError(f"{node} is already running; `cotune down` stops it")
        if node.kind != "monitor":
            table = cluster.table(node)
            for port in range(table.port, table.port + table.PORTS):
                _check_port(node, table.host, port)


async def keep_running(cluster: Cluster, nodes: Sequence[Node], say: Callable[[str], None]) -> None:
    """Until cancelled. A node that ends is started again, unless it has been drained."""

    async def keep(node: Node) -> None:
        await _keep_one_running(cluster, node, say, _START_S)
        await asyncio.Future()

    name = "the cluster"
    with needing_room(name, cluster.folder), hold_lock(cluster.folder / _LAUNCHER_LOCK, name):
        await race(*map(keep, nodes), _start_added_stores(cluster, set(nodes), say))


def is_up(cluster: Cluster) -> bool:
    return bool(lock_holder(cluster.folder / _LAUNCHER_LOCK))


async def _start_added_stores(
    cluster: Cluster, known: set[Node], say: Callable[[str], None]
) -> None:
    """Those that `cotune add-store` writes into the file. One that fails stops no other node."""
    file, seen_at = cluster.folder / FILE_NAME, 0
    async with asyncio.TaskGroup() as tasks:
        while True:
            await asyncio.sleep(_RESTART_S)
            with contextlib.suppress(InputError, OSError):  # It may be halfway through an edit.
                if seen_at != (seen_at := file.stat().st_mtime_ns):
                    edited = find_cluster(cluster.folder)
                    for node in {it for it in local_nodes(edited) if it.kind == "store"} - known:
                        known.add(node)
                        tasks.create_task(_keep_one_running(edited, node, say, 0.0))


async def run_detached(cluster: Cluster) -> None:
    """Start `cotune up` in a session of its own. Raises if it ends; if cancelled, it runs on."""
    log = (cluster.folder / _LAUNCHER_LOCK).with_suffix(".log")
    command = [sys.executable, "-m", "cotune", "up", "--cluster", str(cluster.folder)]
    with needing_room("the cluster", cluster.folder), log.open("w") as output:
        launcher = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True
        )
    while launcher.poll() is None:
        await asyncio.sleep(_POLL_S)
    why = log.read_text().rpartition("cotune: ")[2].strip() or f"{log} is empty; is the disk full?"
    raise CotuneError(f"the cluster did not start: {why}")


def stop_all(folder: Path) -> bool:
    """Stop whatever of the cluster runs on this machine; False if nothing did."""
    # This first step needs no cluster file, which may be halfway through an edit.
    stopped = _stop([folder / _LAUNCHER_LOCK], 2 * _GRACE_S)
    if (folder / FILE_NAME).exists():
        cluster = find_cluster(folder)
        stores = (Node("store", number) for number in range(len(cluster.file.stores)))
        stopped |= _stop([cluster.lock(node) for node in {*cluster.nodes, *stores}], _GRACE_S)
    return stopped


async def _keep_one_running(
    cluster: Cluster, node: Node, say: Callable[[str], None], start_s: float
) -> None:
    log, began = cluster.home(node) / "node.log", time.monotonic()
    while True:
        failure = await _run_once(str(node), cluster.command(node), log)
        with contextlib.suppress(InputError):  # The file may be halfway through an edit.
            if node not in find_cluster(cluster.folder).nodes:
                return
        # One that was told to stop ends with status 0, and a bad disk is its node's alone.
        is_mistake = failure.status > 0 and not blames_disk(failure.last_words)
        if is_mistake and time.monotonic() < began + start_s:
            raise CotuneError(f"{failure}\nIts log is {log}")
        say(f"{failure}\nStarting it again; its log is {log}")
        await asyncio.sleep(_RESTART_S)


async def _run_once(name: str, command: Sequence[str], log: Path) -> ProgramFailed:
    try:
        make_folder(log.parent)
        # In a session of its own, so that Ctrl-C reaches only the launcher.
        async with running(name, command, log, os.environ, _GRACE_S, start_new_session=True) as it:
            return await it.ended()
    except OSError as error:
        if not blames_disk(str(error)):
            raise
        return ProgramFailed(name, 1, str(error))


def _stop(locks: Sequence[Path], grace: float) -> bool:
    found = any(map(lock_holder, locks))
    for how in (signal.SIGTERM, signal.SIGKILL):
        for pid in filter(None, map(lock_holder, locks)):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, how)
        deadline = time.monotonic() + grace
        while any(map(lock_holder, locks)) and time.monotonic() < deadline:
            time.sleep(_POLL_S)
    return found


def _check_port(node: Node, host: str, port: int) -> None:
    try:
        socket.create_server((listening_address(host), port)).close()
    except OSError as error:
        why = os.strerror(error.errno or 0)
        raise InputError(f"{node} cannot listen on {host}:{port}: {why}") from None
