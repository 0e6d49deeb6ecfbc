"""A job of toy workers, each a process, on a real cluster on this machine's loopback."""

import asyncio
import contextlib
import multiprocessing
import os
import sys
import time
from collections.abc import AsyncIterator, Callable, Hashable
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Any, Self

from cotune.cluster import Cluster, Node, create_cluster, issue_ticket, wait_until_ready
from cotune.cluster.node import run_node
from cotune.controller.core.records import ENTRIES, decode_entry
from cotune.core.entries import Entry
from cotune.core.jobs import FleetSpec, LinkSpec
from cotune.core.tickets import Address
from cotune.history.events import EntrySaved
from cotune.history.files import HistoryWriter
from cotune.storage.ledger import Ledger
from cotune.worker.placement import Placement
from rigs.forks import end_with_parent
from rigs.ports import free_port
from rigs.toy import JOB

PODS = 2
LINK = 1e10


def _main(log: Path, target: Callable[..., object], *arguments: Any) -> None:
    end_with_parent()
    with log.open("ab") as file:
        os.dup2(file.fileno(), sys.stderr.fileno())
    target(*arguments)


class Live:
    """`node` is what a cluster node's process runs."""

    def __init__(
        self, folder: Path, interval: float, node: Callable[[Cluster, Node], object] = run_node
    ) -> None:
        self.folder, self.history = folder, folder / "history"
        links = tuple(LinkSpec(pod, LINK, monitored=False) for pod in range(PODS))
        self.cluster = create_cluster(folder / "cluster", FleetSpec(links, interval, "untuned"))
        self._node = node
        self._context = multiprocessing.get_context("forkserver")
        self._context.set_forkserver_preload([__name__, "cotune.worker", node.__module__])
        self.processes: dict[Hashable, BaseProcess] = {}
        self.entries: dict[int, Entry] = {}

    @contextlib.asynccontextmanager
    async def running(self) -> AsyncIterator[Self]:
        self.ledger = Ledger(self.cluster.ledger)
        self._writer = HistoryWriter(self.history, "ledger")
        watch = asyncio.create_task(self._watch())
        try:
            for node in (*self.cluster.nodes_of("controller"), *self.cluster.nodes_of("store")):
                self.start_node(node)
            await wait_until_ready(self.cluster, 120)
            yield self
            for key, value in (await self.ledger.read(ENTRIES)).items():
                self._record(key, value)
        finally:
            watch.cancel()
            for name in list(self.processes):
                self.kill(name)
            await self.ledger.close()
            self._writer.close()

    async def placements(self, workers: int, **options: Any) -> list[Placement]:
        ticket = await issue_ticket(self.cluster, JOB)
        lead = Address("127.0.0.1", free_port())
        shared: dict[str, Any] = {
            "ticket": ticket,
            "workers": workers,
            "lead": lead,
            "host": lead.host,
        }
        return [
            Placement(
                rank=rank, pod=rank * PODS // workers, history=self.history, **shared, **options
            )
            for rank in range(workers)
        ]

    def start(self, name: Hashable, target: Callable[..., object], *arguments: Any) -> None:
        log = self.folder / f"{name}.log"
        self.processes[name] = self._context.Process(target=_main, args=(log, target, *arguments))
        self.processes[name].start()

    def start_node(self, node: Node) -> None:
        self.start(node, self._node, self.cluster, node)

    def kill(self, name: Hashable) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.join()

    @property
    def newest(self) -> Entry | None:
        return self.entries[max(self.entries)] if self.entries else None

    async def _watch(self) -> None:
        async for key, value in self.ledger.watch(ENTRIES):
            self._record(key, value)

    def _record(self, key: str, value: bytes) -> None:
        entry = decode_entry(key, value)
        if entry and self.entries.get(entry.number) != entry:
            self.entries[entry.number] = entry
            self._writer.write(EntrySaved(time.time(), entry))
