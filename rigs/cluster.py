"""Real nodes on loopback, each its own process, and the faults that can befall them."""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import Self, TypeVar

import psutil

from cotune.cluster import Cluster, Node, create_cluster
from cotune.cluster.calls import NodeReport, Unreachable, gather_reports
from cotune.cluster.model import Kind
from cotune.cluster.programs import ensure_programs
from rigs import scribe

PATIENCE_S = 120.0
T = TypeVar("T")


class Process:
    def __init__(self, cluster: Cluster, node: Node, command: list[str]) -> None:
        self.node, self.disk, self._command = node, cluster.disk(node), command
        self.log = cluster.folder / f"{node.kind}-{node.number}.log"
        self._old_disk = self.disk.with_name("old-disk")
        self._process: subprocess.Popen[bytes] | None = None

    @property
    def running(self) -> bool:
        return self._process is not None

    @property
    def _pid(self) -> int:
        assert self._process, f"{self.node} is not running"
        return self._process.pid

    @property
    def family(self) -> list[psutil.Process]:
        parent = psutil.Process(self._pid)
        return [parent, *parent.children(recursive=True)]

    def start(self) -> None:
        with self.log.open("a") as log:
            self._process = subprocess.Popen(self._command, stderr=log, start_new_session=True)

    def kill(self, how: signal.Signals = signal.SIGKILL) -> None:
        """Only the supervisor: its children must die with it."""
        if self._process:
            family = self.family
            self._process.send_signal(how)
            self._process.wait()
            self._process = None
            deadline = time.monotonic() + PATIENCE_S
            while any(map(is_alive, family)):
                assert time.monotonic() < deadline, f"{self.node} left a process behind"
                time.sleep(0.01)

    def pause(self) -> None:
        os.killpg(self._pid, signal.SIGSTOP)

    def resume(self) -> None:
        os.killpg(self._pid, signal.SIGCONT)

    def save_disk(self) -> None:
        shutil.rmtree(self._old_disk, ignore_errors=True)
        self.pause()
        try:
            shutil.copytree(self.disk, self._old_disk, ignore=shutil.ignore_patterns("wal"))
        finally:
            self.resume()

    def wipe(self) -> None:
        shutil.rmtree(self.disk, ignore_errors=True)

    def roll_back(self) -> None:
        self.wipe()
        shutil.copytree(self._old_disk, self.disk)


class Rig:
    """One kind of node of a new cluster. Its controllers are scribes, or else plain members."""

    def __init__(
        self,
        folder: Path,
        kind: Kind,
        count: int = 3,
        scribes: bool = True,
        pods: Sequence[int] = (),
    ) -> None:
        """With `pods`, each store node is in its own, and at an address of its own."""
        replicas = count if kind == "controller" else 3
        stores = [f"127.0.0.{2 + number}" for number in range(len(pods))]
        self.cluster = cluster = create_cluster(
            folder,
            controllers=["127.0.0.1"] * replicas,
            stores=stores or ["127.0.0.1"] * (count if kind == "store" else 3),
            store_pods=pods,
        )
        self.nodes = cluster.nodes_of(kind)
        self.processes = [
            Process(cluster, node, self._command(node, scribes)) for node in self.nodes
        ]

    def _command(self, node: Node, scribes: bool) -> list[str]:
        if node.kind != "controller":
            return self.cluster.command(node)
        silent = [] if scribes else ["--silent"]
        return [sys.executable, scribe.__file__, str(self.cluster.folder), str(node), *silent]

    def __getitem__(self, number: int) -> Process:
        return self.processes[number]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.processes:
            process.kill()

    async def start(self, numbers: Sequence[int] | None = None) -> None:
        """Start these nodes, or else all, and wait until those that run serve."""
        await ensure_programs(self.cluster.file.etcd)
        for process in self.processes:
            if not process.running and (numbers is None or process.node.number in numbers):
                process.start()
        await self.settle()

    async def reports(self) -> list[NodeReport | Unreachable]:
        return await gather_reports(self.cluster, self.nodes)

    async def settle(self) -> None:
        """Wait until every running node serves, and has healed if all are running."""
        whole = all(process.running for process in self.processes)

        def ready(report: NodeReport | Unreachable) -> bool:
            if not isinstance(report, NodeReport) or report.state != "serving":
                return False
            return bool(report.ledger or report.healed or not whole)

        async def settled() -> bool:
            reports = zip(self.processes, await self.reports(), strict=True)
            return all(ready(report) for process, report in reports if process.running)

        try:
            await eventually(settled)
        except TimeoutError:
            raise AssertionError(f"not settled: {await self.reports()}") from None


async def eventually(probe: Callable[[], Awaitable[T]], timeout: float = PATIENCE_S) -> T:
    """The first true result of an async function."""
    async with asyncio.timeout(timeout):
        while not (result := await probe()):
            await asyncio.sleep(0.1)
    return result


def is_alive(process: psutil.Process) -> bool:
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and (
            process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
        )
    return False
