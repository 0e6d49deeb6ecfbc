"""Child processes that never outlive their parent, and whose logs stay bounded."""

import asyncio
import contextlib
import logging
import os
import queue
import re
import sys
import threading
from collections import deque
from collections.abc import AsyncIterator, Mapping, Sequence
from logging.handlers import RotatingFileHandler
from pathlib import Path
from typing import Any

from cotune.cluster import tether
from cotune.cluster.programs import clean_environment
from cotune.core.errors import CotuneError

_GRACE_S = 2.0
_LOG_BYTES = 8 << 20
_LINE_BYTES = 1 << 20
_UNWRITTEN_LINES = 100_000
_LAST_LINES, _LAST_CHARACTERS = 3, 500
# Go names the cause first, and then prints its stacks or its usage.
_CAUSE = re.compile(r"panic: |fatal error: |flag provided but not defined")


class ProgramFailed(CotuneError):
    """A child process ended; the message has its last words."""

    def __init__(self, name: str, status: int, last_words: str) -> None:
        # Otherwise it gave up by itself.
        self.killed, self.status, self.last_words = status < 0, status, last_words
        how = f"was killed by signal {-status}" if self.killed else f"ended with status {status}"
        super().__init__(f"{name} {how}: {_shortened(last_words)}")


def _shortened(words: str) -> str:
    if len(words) <= _LAST_CHARACTERS:
        return words
    return f"{words[: _LAST_CHARACTERS // 2]} ... {words[-_LAST_CHARACTERS // 2 :]}"


class Child:
    def __init__(self, name: str, process: asyncio.subprocess.Process, log: Path) -> None:
        self.pid = process.pid
        self._name, self._process, self._log = name, process, log
        self._last_lines: deque[str] = deque(maxlen=_LAST_LINES)
        self._cause = ""
        self._logging = asyncio.create_task(self._copy_output())

    async def ended(self) -> ProgramFailed:
        await asyncio.wait([self._logging])
        status = await self._process.wait()
        return ProgramFailed(self._name, status, self._cause or " ".join(self._last_lines))

    async def raise_when_ended(self) -> None:
        raise await self.ended()

    def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            self._process.kill()

    async def stop(self, grace: float) -> None:
        try:
            with contextlib.suppress(ProcessLookupError, TimeoutError):
                self._process.terminate()
                async with asyncio.timeout(grace):
                    await self._process.wait()
        finally:
            self.kill()
            await self.ended()

    async def _copy_output(self) -> None:
        assert self._process.stdout
        lines: queue.SimpleQueue[str] = queue.SimpleQueue()
        # A hung disk must hold up neither this program, nor the others, nor our exit.
        (writer := threading.Thread(target=_write, args=(lines, self._log), daemon=True)).start()
        try:
            async for line in self._process.stdout:
                if text := line.decode(errors="replace").rstrip():
                    self._last_lines.append(text)
                    if not self._cause and _CAUSE.match(text):
                        self._cause = text
                    if lines.qsize() < _UNWRITTEN_LINES:
                        lines.put(text)
        finally:
            lines.put("")
        await asyncio.to_thread(writer.join, _GRACE_S)


def _write(lines: queue.SimpleQueue[str], path: Path) -> None:
    with contextlib.closing(_Log(path, maxBytes=_LOG_BYTES, backupCount=1, delay=True)) as log:
        while text := lines.get():
            log.emit(logging.makeLogRecord({"msg": text}))


class _Log(RotatingFileHandler):
    def handleError(self, record: logging.LogRecord) -> None:
        """On a full or dead disk, lose the line and carry on."""

    def close(self) -> None:
        with contextlib.suppress(OSError):
            super().close()


@contextlib.asynccontextmanager
async def running(
    name: str,
    command: Sequence[str],
    log: Path,
    environment: Mapping[str, str],
    grace: float = _GRACE_S,
    **options: Any,
) -> AsyncIterator[Child]:
    """Run a program, in the folder of its log, for as long as the block lasts."""
    process = await _spawn(
        command, env=environment, cwd=log.parent, stderr=asyncio.subprocess.STDOUT, **options
    )
    child = Child(name, process, log)
    try:
        yield child
    finally:
        await child.stop(grace)


async def output_of(*command: str) -> bytes:
    process = await _spawn(command, env=clean_environment(), stderr=asyncio.subprocess.PIPE)
    try:
        output, errors = await process.communicate()
    except asyncio.CancelledError:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()
        raise
    if process.returncode:
        raise ProgramFailed(Path(command[0]).name, process.returncode, errors.decode().strip())
    return output


async def _spawn(command: Sequence[str], **options: Any) -> asyncio.subprocess.Process:
    return await asyncio.create_subprocess_exec(
        *(sys.executable, "-I", "-S", tether.__file__, str(os.getpid()), *command),
        stdin=asyncio.subprocess.DEVNULL,
        stdout=asyncio.subprocess.PIPE,
        limit=_LINE_BYTES,
        **options,
    )
