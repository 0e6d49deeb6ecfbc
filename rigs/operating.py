"""A seeded mix of an operator's commands and of faults, on real nodes under a running job.

`python -m rigs.operating PODS SEED [FAULTS]` runs one, where PODS is such as 0011.
"""

import asyncio
import errno
import itertools
import os
import random
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Any

import msgspec

from cotune.cluster import Cluster, Node, admin, create_cluster, health, jobs, scaling
from cotune.cluster.node import run_node
from cotune.controller.core.records import entry_prefix
from cotune.controller.core.status import Explanation
from cotune.controller.core.work import Cancel, Delete
from cotune.controller.requests import Explain
from cotune.core.tickets import Address
from cotune.storage.checkpoints import Store, StoreError
from cotune.worker import run_worker
from cotune.worker.placement import Placement
from rigs.cluster import PATIENCE_S, eventually
from rigs.live import Live
from rigs.ports import free_port
from rigs.toy import JOB, State, Toy, toy_spec

_OF_DISKS = {"dead disk": errno.EIO, "full disk": errno.ENOSPC, "hung disk": 0}
FAULTS = (*_OF_DISKS, "kill", "pause", "wipe", "override", "loss", "drain", "failover")


def _run_node(cluster: Cluster, node: Node) -> None:
    """Its writes fare as a file beside its disk says."""
    pwrite = os.pwrite

    def afflicted(*arguments: Any) -> int:
        for fault, number in _OF_DISKS.items():
            while (cluster.home(node) / fault).exists():
                if number:
                    raise OSError(number, os.strerror(number))
                time.sleep(0.1)
        return pwrite(*arguments)

    os.pwrite = afflicted
    run_node(cluster, node)


class _Slow(Toy):
    async def compute(self, step: Any) -> None:
        await asyncio.sleep(0.1)


def _train(placement: Placement, steps: int) -> None:
    assert placement.ticket
    spec = msgspec.structs.replace(toy_spec(), name=placement.ticket.job)
    asyncio.run(run_worker(placement, spec, _Slow(0, 1, steps)))


class Operating(Live):
    """Commands and the first nodes keep the first cluster file, however the store changes."""

    def __init__(self, folder: Path, pods: Sequence[int], seed: int) -> None:
        super().__init__(folder, 0.25, _run_node)
        self._hosts = (f"127.0.0.{number}" for number in itertools.count(2))
        fleet, hosts = self.cluster.fleet, [next(self._hosts) for _ in pods]
        links = tuple(msgspec.structs.replace(fleet.links[0], pod=pod) for pod in sorted({*pods}))
        fleet = msgspec.structs.replace(fleet, links=links, store_pod=None)
        self.cluster = create_cluster(folder / "laid-out", fleet, stores=hosts, store_pods=pods)
        self._desk = jobs.operator(self.cluster)._replace(patience=PATIENCE_S)
        self._pods = dict(zip(self.cluster.nodes_of("store"), pods, strict=True))
        self._files: dict[Node, Cluster] = {}
        self._draw, self._count = random.Random(seed), itertools.count()
        # The shards of each job that no longer trains.
        self._kept: dict[str, list[bytes]] = {}
        self._revoked: list[str] = []
        # Commands share this process, and many at once would take its lag for the nodes' silence.
        self._exporting = asyncio.Semaphore(3)

    def start_node(self, node: Node) -> None:
        self.start(node, self._node, self._files.get(node, self.cluster), node)

    async def run(self, faults: Sequence[str]) -> None:
        async with self.running():
            for name, steps in ("first", 3), ("second", 5), (JOB, sys.maxsize):
                await self._launch(name, steps)
            for fault in self._draw.sample(faults, len(faults)):
                async with asyncio.timeout(2 * PATIENCE_S):
                    await self._go_through(fault)
            for step in await self._stop_job():
                assert _step_of(await self._export(JOB, step)) == step

    async def _go_through(self, fault: str) -> None:
        await self._fork()  # So that something has only its first two copies.
        async with self._suffering(fault, nodes := self._victims(fault)):
            print(fault, *nodes, flush=True)
            await self._check_exports()
            others = [pod for node, pod in self._pods.items() if node not in nodes]
            if len(nodes) == 1 or len(set(others)) > 1 or fault in ("override", "loss"):
                await self._await_save()
                await self._draw.choice([self._fork, self._delete, self._revoke])()
        for name in self._revoked:
            with suppress(StoreError):
                await Store(self.cluster.ticket(name).store, patience=0).empty()
        await eventually(self._is_well)
        await self._await_save()
        await self._check_exports()

    def _victims(self, fault: str) -> list[Node]:
        node = self._draw.choice(list(self._pods))
        pod = [each for each, its in self._pods.items() if its == self._pods[node]]
        may_lose_pod = len(self._pods) - len(pod) > 1 and fault not in (*_OF_DISKS, "drain")
        return pod if may_lose_pod and self._draw.random() < 0.7 else [node]

    @asynccontextmanager
    async def _suffering(self, fault: str, nodes: list[Node]) -> AsyncIterator[None]:
        if fault in _OF_DISKS:
            (flag := self.cluster.home(nodes[0]) / fault).touch()
            yield
            flag.unlink()
            await self._fork()  # A write that succeeds ends `failing` sooner.
        elif fault == "pause":
            self._signal(nodes, signal.SIGSTOP)
            yield
            self._signal(nodes, signal.SIGCONT)
        elif fault == "drain":
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._replace(nodes, is_lost=False))
                yield
            self.kill(nodes[0])
        else:
            if fault == "failover":
                nodes = [Node("controller", (await health(self.cluster)).leader or 0)]
            for node in nodes:
                self.kill(node)
                if fault == "wipe":
                    shutil.rmtree(self.cluster.disk(node))
            if fault in ("override", "loss"):
                await admin.override(self.cluster, nodes)
            await self._steps(JOB)  # Waits for a leader.
            yield
            if fault == "loss":
                await self._replace(nodes, is_lost=True)
            for node in () if fault == "loss" else nodes:
                self.start_node(node)

    def _signal(self, nodes: list[Node], how: signal.Signals) -> None:
        for pid in filter(None, (self.processes[node].pid for node in nodes)):
            os.kill(pid, how)

    async def _replace(self, nodes: list[Node], is_lost: bool) -> None:
        for pod in map(self._pods.pop, nodes):
            file, added = await scaling.add_store(self.cluster, next(self._hosts), None, pod)
            self._files[added], self._pods[added] = file, pod
            self.start_node(added)
            await admin.wait_until_serving(file, added, PATIENCE_S)
        for node in nodes:
            await scaling.drain(self.cluster, str(node), is_lost, print)

    async def _launch(self, name: str, steps: int) -> None:
        ticket = await admin.issue_ticket(self.cluster, name)
        lead = Address("127.0.0.1", free_port())
        place = Placement(
            ticket=ticket, rank=0, workers=1, pod=0, lead=lead, host=lead.host, checkpoint_every=0.5
        )
        self.start(name, _train, place, steps)
        if name == JOB:
            await eventually(lambda: asyncio.sleep(0, self.newest and self.newest.checkpoint))
        else:
            await asyncio.to_thread(self.processes[name].join, PATIENCE_S)
            self._kept[name] = await self._export(name)
            assert _step_of(self._kept[name]) == steps

    def _record(self, key: str, value: bytes) -> None:
        if key.startswith(entry_prefix(JOB)):
            super()._record(key, value)

    async def _stop_job(self) -> Sequence[int]:
        self.kill(JOB)
        await self._desk.command(Cancel(JOB))
        return await self._steps(JOB)

    async def _fork(self) -> None:
        source, name = self._draw.choice(list(self._kept)), f"fork-{next(self._count)}"
        await jobs.fork(self.cluster, source, None, name, self.folder / f"{name}.ticket", None)
        self._kept[name] = self._kept[source]

    async def _delete(self) -> None:
        del self._kept[name := self._draw.choice(list(self._kept)[2:])]
        await self._desk.command(Cancel(name))
        await self._desk.command(Delete(name))

    async def _revoke(self) -> None:
        await jobs.revoke(self.cluster, name := self._draw.choice(list(self._kept)))
        self._revoked.append(name)

    async def _is_well(self) -> bool:
        nodes = (await health(self.cluster)).nodes
        return all((each.state, each.detail) == ("serving", "") for each in nodes)

    async def _steps(self, name: str) -> Sequence[int]:
        return (await self._desk.ask(Explain(name), Explanation)).job.checkpoints

    async def _await_save(self) -> None:
        """Twice, as the first may have been on its way."""

        async def has_saved() -> bool:
            return (await self._steps(JOB))[-1] > last

        for _ in range(2):
            last = (await self._steps(JOB))[-1]
            await eventually(has_saved)

    async def _export(self, name: str, step: int | None = None) -> list[bytes]:
        with tempfile.TemporaryDirectory(dir=self.folder) as folder:
            async with self._exporting:
                await jobs.export(self.cluster, name, step, out := Path(folder, "out"))
            return [path.read_bytes() for path in sorted(out.glob("*.shard"))]

    async def _check_exports(self) -> None:
        assert await asyncio.gather(*map(self._export, self._kept)) == list(self._kept.values())


def _step_of(shards: list[bytes]) -> int:
    return msgspec.msgpack.decode(shards[0][1:], type=State).step


def main(pods: str, seed: str, *faults: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        operating = Operating(Path(folder), list(map(int, pods)), int(seed))
        asyncio.run(operating.run(faults or FAULTS))


if __name__ == "__main__":
    main(*sys.argv[1:])
