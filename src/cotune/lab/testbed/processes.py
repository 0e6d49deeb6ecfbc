"""Starts the run's processes, each leading a process group so that a fault hits its children."""

import asyncio
import os
import signal
import subprocess
import sys
import threading
from collections import deque
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from cotune.core.errors import CotuneError
from cotune.lab.scenario.model import Scenario
from cotune.lab.testbed import fork_server
from cotune.lab.testbed.network import Host

# The processes are many and small, so none gains from threads of its own.
_ONE_THREAD = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
_POLL_S = 0.05


class Process(NamedTuple):
    id: int
    exit_code: asyncio.Future[int]

    def signal(self, number: int) -> bool:
        """Signal its whole group; False if none of it is left."""
        try:
            os.killpg(self.id, number)
        except ProcessLookupError:
            return False
        return True

    async def kill(self) -> None:
        """Returns when its children are gone too, as until then they hold ports and files."""
        while self.signal(signal.SIGKILL):
            await asyncio.sleep(_POLL_S)


def start_module(
    host: Host,
    arguments: Sequence[str],
    log: Path,
    environment: Mapping[str, str] = {},
    clock_offset: Path | None = None,
) -> Process:
    """Run `python -m ARGUMENTS` on a host."""
    if clock_offset is not None:
        arguments = ["cotune.lab.testbed.skew", str(clock_offset), *arguments]
    with log.open("ab") as output, host.namespace.entered():
        child = subprocess.Popen(
            [sys.executable, "-m", *arguments],
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            env={**os.environ, **_ONE_THREAD, **environment},
            process_group=0,
        )
    loop = asyncio.get_running_loop()
    process = Process(child.pid, loop.create_future())

    def reap() -> None:
        code = child.wait()
        with suppress(RuntimeError):  # The run, and its loop, may have ended first.
            loop.call_soon_threadsafe(process.exit_code.set_result, code)

    threading.Thread(target=reap, daemon=True).start()
    return process


class Forks:
    """The run's end of the fork server. `serve` must be running while `start` is used."""

    def __init__(self, scenario: Scenario, niceness: int) -> None:
        self._niceness = niceness
        self._orders = asyncio.Queue[bytes]()
        self._orders.put_nowait(fork_server.frame(scenario))
        self._unanswered = deque[asyncio.Future[Process]]()
        self._running: dict[int, Process] = {}

    async def start(self, order: fork_server.Order) -> Process:
        started = asyncio.Future[Process]()
        self._unanswered.append(started)
        self._orders.put_nowait(fork_server.frame(order))
        return await asyncio.shield(started)

    async def serve(self) -> None:
        server = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", fork_server.__name__, str(self._niceness)),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env={**os.environ, **_ONE_THREAD},
        )
        assert server.stdin is not None and server.stdout is not None
        try:
            await asyncio.gather(self._send(server.stdin), self._receive(server.stdout))
        except asyncio.IncompleteReadError:
            raise CotuneError("the fork server of the replay workers has ended") from None
        finally:
            with suppress(ProcessLookupError):
                server.kill()
            await server.wait()

    async def _send(self, pipe: asyncio.StreamWriter) -> None:
        while True:
            pipe.write(await self._orders.get())

    async def _receive(self, pipe: asyncio.StreamReader) -> None:
        while True:
            child, code = fork_server.REPORT.unpack(await pipe.readexactly(fork_server.REPORT.size))
            if code == fork_server.STARTED:
                self._running[child] = Process(child, asyncio.Future())
                self._unanswered.popleft().set_result(self._running[child])
            else:
                self._running.pop(child).exit_code.set_result(code)
