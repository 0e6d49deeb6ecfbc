"""A history on disk: a folder of JSON Lines files, one for each process that wrote."""

import hashlib
import os
import platform
import re
from collections.abc import Iterable, Iterator
from itertools import accumulate
from operator import itemgetter
from pathlib import Path

import msgspec

from cotune.core.errors import InputError
from cotune.history.events import FORMAT, AnyEvent, Event, RunStarted

_LONGEST_NAME = 200
_WORKER = "worker-"

_encoder = msgspec.json.Encoder()
_decoder = msgspec.json.Decoder(AnyEvent)


class HistoryWriter:
    """Appends events to `folder/name.jsonl`. Unbuffered, so a killed process loses none."""

    def __init__(self, folder: Path, name: str) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._file = (folder / f"{_file_name(name)}.jsonl").open("ab", buffering=0)

    def write(self, event: Event) -> None:
        self.write_all((event,))

    def write_all(self, events: Iterable[Event]) -> None:
        self._file.write(_encoder.encode_lines(events))

    def close(self) -> None:
        self._file.close()


def worker_file(job: str, rank: int) -> str:
    """No two processes share one, so that machines' folders can be copied into each other."""
    process = hashlib.sha256(f"{platform.node()} {os.getpid()}".encode()).hexdigest()[:8]
    return f"{_WORKER}{job}-{process}-{rank}"


def _file_name(name: str) -> str:
    """A job's name may hold anything, so an odd one becomes its safe letters and a hash."""
    safe = re.sub(r"[^A-Za-z0-9_.-]", "_", name)[:_LONGEST_NAME]
    return name if safe == name else f"{safe}-{hashlib.sha256(name.encode()).hexdigest()[:12]}"


def read_file(path: Path) -> Iterator[AnyEvent]:
    try:
        lines = path.open("rb")
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    with lines:
        for number, line in enumerate(lines, 1):
            if not line.endswith(b"\n"):
                return  # Its writer is still writing it.
            try:
                event = _decoder.decode(line)
            except msgspec.DecodeError as error:
                raise InputError(f"{path}, line {number}: {error}") from None
            if isinstance(event, RunStarted) and event.format > FORMAT:
                raise InputError(f"{path} has history format {event.format}; this reads {FORMAT}")
            yield event


def read_history(folder: Path) -> list[AnyEvent]:
    """All events in the folder, in order of time."""
    paths = sorted(folder.glob("*.jsonl"))
    if not paths:
        raise InputError(f"{folder} holds no history (no .jsonl file)")
    timed = (each for path in paths for each in _timed(path))
    return [event for _, event in sorted(timed, key=itemgetter(0))]


def _timed(path: Path) -> Iterator[tuple[float, AnyEvent]]:
    """A worker's own order holds, even if its clock has gone back."""
    events = list(read_file(path))
    times = (event.at for event in events)
    return zip(
        accumulate(times, max) if path.name.startswith(_WORKER) else times, events, strict=True
    )
