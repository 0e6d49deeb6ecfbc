"""A process of the run, and all that can be done to it. Faults on one node may overlap."""

import asyncio
import shutil
import signal
import subprocess
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from pathlib import Path

from cotune.lab.testbed.network import Edge, Host, Side
from cotune.lab.testbed.processes import Process
from cotune.lab.testbed.skew import set_offset


class Node:
    def __init__(
        self, name: str, host: Host, folder: Path, launch: Callable[["Node"], Awaitable[Process]]
    ) -> None:
        self.name = name
        self.host = host
        self.log = folder / f"{name}.log"
        self.disk: Path | None = None
        self.clock_offset: Path | None = None
        self.starts = 0
        self._launch = launch
        self._process: Process | None = None
        self._killed_on_purpose: Process | None = None
        self._may_run = asyncio.Event()
        self._may_run.set()
        # Held while the node starts, and while its disk is read or replaced.
        self._changing = asyncio.Lock()
        self._faults = Counter[str]()
        self._skew = 0.0

    async def run(self) -> int:
        """Start it, and again after each planned kill. Returns the code if it exits by itself."""
        while True:
            await self._may_run.wait()
            async with self._changing:
                if not self._may_run.is_set():
                    continue
                self._process = process = await self._launch(self)
                self.starts += 1
            if self._faults["pause"]:
                process.signal(signal.SIGSTOP)
            try:
                code = await asyncio.shield(process.exit_code)
            finally:
                await process.kill()
            if process is not self._killed_on_purpose or code == 0:
                return code

    def last_words(self) -> str:
        return self.log.read_text(errors="replace").strip().rpartition("\n")[2]

    def allow_skew(self) -> None:
        """Call before it starts."""
        self.clock_offset = self.log.with_suffix(".clock")
        set_offset(self.clock_offset, 0.0)

    @asynccontextmanager
    async def killed(self, new_disk: Callable[[Path], object] | None = None) -> AsyncIterator[None]:
        """`new_disk`, if given, makes the folder that replaces its disk."""
        self._faults["kill"] += 1
        self._may_run.clear()
        async with self._changing:
            await self._kill()
            if new_disk is not None and self.disk is not None:
                await asyncio.to_thread(shutil.rmtree, self.disk, ignore_errors=True)
                new_disk(self.disk)
        yield
        if self._last_to_end("kill"):
            self._may_run.set()

    @asynccontextmanager
    async def paused(self) -> AsyncIterator[None]:
        self._faults["pause"] += 1
        self._signal(signal.SIGSTOP)
        yield
        if self._last_to_end("pause"):
            self._signal(signal.SIGCONT)

    @asynccontextmanager
    async def cut_off(self, network: Edge, side: Side) -> AsyncIterator[None]:
        if not self._faults[side]:
            network.cut(self.host, side)
        self._faults[side] += 1
        yield
        if self._last_to_end(side):
            network.mend(self.host, side)

    @asynccontextmanager
    async def skewed(self, seconds: float) -> AsyncIterator[None]:
        self._move_clock(seconds)
        yield
        self._move_clock(-seconds)

    async def copy_disk(self, copy: Path) -> None:
        """As a snapshot of the disk would be: all of it from one moment."""
        async with self._changing, self.paused():
            if self.disk is None or not self.disk.exists():
                copy.mkdir()
                return
            command = ["cp", "--archive", "--sparse=always", str(self.disk), str(copy)]
            await asyncio.to_thread(subprocess.run, command, check=True)

    async def _kill(self) -> None:
        if self._process is None or self._process.exit_code.done():
            return
        self._killed_on_purpose = self._process
        await self._process.kill()

    def _signal(self, number: int) -> None:
        if self._process is not None and not self._process.exit_code.done():
            self._process.signal(number)

    def _last_to_end(self, fault: str) -> bool:
        self._faults[fault] -= 1
        return not self._faults[fault]

    def _move_clock(self, seconds: float) -> None:
        assert self.clock_offset is not None
        self._skew += seconds
        set_offset(self.clock_offset, self._skew)
