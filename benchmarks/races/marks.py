"""What a history lacks for `time_spent`: when workers come and go, and what they cost.

Marks are notes in JSON, so that a run on several machines gathers them with its history.
"""

import json
import os
import time
from contextlib import closing, suppress
from math import nan
from pathlib import Path

import psutil

from cotune.history.events import Note
from cotune.history.files import HistoryWriter

_FIRST = '{"mark": '


def mark(folder, name, **fields):
    with closing(HistoryWriter(folder, f"marks-{os.getpid()}")) as marks:
        marks.write(Note(time.time(), json.dumps({"mark": name, **fields})))


def mark_worker(folder, name, job):
    """With the kernel's running totals. Its wait for disks is that of the whole machine."""
    queued_ns = 0
    for thread in Path("/proc/self/task").iterdir():
        with suppress(OSError):  # The thread has just ended.
            queued_ns += int((thread / "schedstat").read_text().split()[1])
    totals = {"running_s": time.process_time(), "queued_s": queued_ns / 1e9}
    totals["disk_s"] = nan
    with suppress(OSError):  # Not every kernel counts it.
        some, _full = Path("/proc/pressure/io").read_text().splitlines()
        totals["disk_s"] = int(some.rpartition("=")[2]) / 1e6
    mark(folder, name, job=job, rank=int(os.environ["RANK"]), **totals)


def mark_machine(folder, number):
    """With the processor time of each of the cluster's nodes that runs here, and its children."""
    services = {}
    for child in psutil.Process().children():
        with suppress(psutil.Error, OSError):
            if (log := Path(os.readlink(f"/proc/{child.pid}/fd/1"))).suffix == ".log":
                family = child, *child.children(recursive=True)
                services[log.stem] = sum(sum(each.cpu_times()[:2]) for each in family)
    cores = psutil.cpu_percent(percpu=True)
    busy = [cores[core] / 100 for core in os.sched_getaffinity(0)]
    used = {"busy": sum(busy) / len(busy), "memory": psutil.virtual_memory().percent / 100}
    mark(folder, "machine", number=number, **used, services=services)


def is_mark(event):
    return isinstance(event, Note) and event.text.startswith(_FIRST)


def marks_of(events):
    return [json.loads(event.text) | {"at": event.at} for event in events if is_mark(event)]
