"""Episodes of faults under load, after each of which every saved write must still be there."""

import asyncio
import contextlib
import random
import signal
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from functools import partial

from cotune.cluster import issue_ticket
from cotune.core.entries import Shard
from cotune.storage.checkpoints import Store
from cotune.storage.ledger import Ledger
from rigs.cluster import Process, Rig, eventually
from rigs.scribe import Write, lost_writes, saved_writes

EPISODES = ("kill", "pause", "upgrade", "return", "crash-in-rejoin", "majority", "all", "lagging")


class Soak:
    """In each episode a minority of the disks may be wiped or rolled back."""

    def __init__(self, rig: Rig, seed: int) -> None:
        self.rig, self.random = rig, random.Random(seed)
        self.minority = len(rig.nodes) // 2
        self.faults: Counter[str] = Counter()
        self.recoveries: defaultdict[str, list[float]] = defaultdict(list)

    async def episode(self, name: str) -> None:
        for process in self.rig.processes:
            if not self.faults or self.random.random() < 0.3:
                process.save_disk()
        order = self.random.sample(self.rig.processes, len(self.rig.nodes))
        await getattr(self, "_" + name.replace("-", "_"))(order)
        began = time.monotonic()
        await self.rig.start()
        self.recoveries[name].append(time.monotonic() - began)

    async def _kill(self, order: list[Process]) -> None:
        self._crash(order[: self.minority])
        await self._linger(2)

    async def _pause(self, order: list[Process]) -> None:
        paused = order[: self.random.randint(1, len(order))]
        for process in paused:
            process.pause()
            self.faults["pause"] += 1
        await self._linger(5)
        for process in paused:
            process.resume()

    async def _upgrade(self, order: list[Process]) -> None:
        order[0].kill(signal.SIGTERM)
        self.faults["restart"] += 1

    async def _return(self, order: list[Process]) -> None:
        self._crash(order[: self.minority], spoil=self.minority)
        await self._linger(1)

    async def _crash_in_rejoin(self, order: list[Process]) -> None:
        self._crash(order[: self.minority], spoil=self.minority)
        for _ in range(2):
            for process in order[: self.minority]:
                process.start()
            await asyncio.sleep(0.5)
            await self._linger(1.5)
            self._crash(order[: self.random.choice([self.minority, len(order)])])
            for process in order[self.minority :]:
                if not process.running:
                    process.start()

    async def _majority(self, order: list[Process]) -> None:
        self._crash(order[: self.minority + 1], spoil=self.minority)

    async def _all(self, order: list[Process]) -> None:
        self._crash(order, spoil=self.minority)

    async def _lagging(self, order: list[Process]) -> None:
        """A bare majority saves writes, and then all but one of its disks go bad."""
        self._crash(order[-self.minority :])
        await asyncio.sleep(2.5)
        self._crash(order[: self.minority + 1], spoil=self.minority)
        for process in order[: self.minority] + order[-self.minority :]:
            process.start()
        await self._linger(4)

    def _crash(self, processes: list[Process], spoil: int = 0) -> None:
        for process in processes:
            process.kill()
            self.faults["kill"] += 1
        for process in processes[:spoil]:
            harm = self.random.choice(["wipe", "roll_back"])
            getattr(process, harm)()
            self.faults[harm] += 1

    async def _linger(self, longest: float) -> None:
        await asyncio.sleep(self.random.uniform(0, longest))


async def soak_ledger(rig: Rig, episodes: Iterable[str], seed: int) -> tuple[Soak, int]:
    soak, ledger = Soak(rig, seed), Ledger(rig.cluster.ledger)
    watched: dict[str, bytes] = {}

    async def watch() -> None:
        async for key, value in ledger.watch("log/"):
            assert watched.setdefault(key, value) == value, f"the watch saw {key} change"

    async def saved_since(moment: float) -> list[Write]:
        return [write for write in saved_writes(rig.cluster.folder) if write["at"] > moment]

    async def all_watched(writes: list[Write]) -> bool:
        return watching.done() or not lost_writes(writes, watched)

    await rig.start()
    watching = asyncio.create_task(watch())
    try:
        for name in episodes:
            await soak.episode(name)
            await eventually(partial(saved_since, time.time()))
            writes = saved_writes(rig.cluster.folder)
            lost = lost_writes(writes, await ledger.read("log/", timeout=60))
            assert not lost, f"{name} lost {len(lost)} saved writes, the first {lost[0]}"
        await eventually(lambda: all_watched(writes))
    finally:
        watching.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await watching
        await ledger.close()
    return soak, len(writes)


async def soak_store(rig: Rig, episodes: Iterable[str], seed: int) -> tuple[Soak, int]:
    soak = Soak(rig, seed)
    saved: list[Shard] = []
    await rig.start()
    access = (await issue_ticket(rig.cluster, "soak")).store
    assert access
    store = Store(access)

    async def write() -> None:
        while True:
            data = random.Random(len(saved)).randbytes(5000 + len(saved) * 7919 % 50_000)
            saved.append(await store.put(1, len(saved), data))
            await asyncio.sleep(0.2)

    writing = asyncio.create_task(write())
    try:
        for name in episodes:
            await soak.episode(name)
            await asyncio.sleep(0.5)
            for shard in list(saved):
                await store.get(shard)
    finally:
        writing.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await writing
    return soak, len(saved)
