"""Whether the machine has memory and cores for twins."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import torch

# A twin may come to take this many times its worker's memory, and is then forked anew.
GROWTH = 1.5
# By a hierarchy's controllers: its folder, the files of its limit and use, and its cache.
_CGROUPS = {
    "": ("/sys/fs/cgroup", "memory.max", "memory.current", "active_file"),
    "memory": (
        "/sys/fs/cgroup/memory",
        "memory.limit_in_bytes",
        "memory.usage_in_bytes",
        "total_active_file",
    ),
}


def peak_bytes() -> int:
    """Without mapped files, such as a dataset's, whose pages a twin shares."""
    own = _fields(Path("/proc/self/status"))
    return own["VmHWM:"] - own["RssFile:"] << 10


def has_memory_for(twins: int) -> bool:
    """All else that is in use may be workers which fork as many just now, one for each core."""
    own = peak_bytes()
    peers = own * (os.cpu_count() or 1)
    needs = ((limit - used, max(GROWTH * own, min(used, peers))) for limit, used in _limits())
    return all(free >= twins * each for free, each in needs)


def passes_at_once() -> int:
    """More would be slower than in turns, as their threads spin while they wait for each other."""
    cores, threads = os.sched_getaffinity(0), torch.get_num_threads()
    with suppress(OSError, ValueError, KeyError):
        if threads > 1 and cores == os.sched_getaffinity(os.getppid()):  # No worker is pinned.
            threads *= max(1, int(os.environ["LOCAL_WORLD_SIZE"]))
    return max(1, len(cores) // threads)


def queued_s() -> float:
    """How long this thread has waited for a core so far, if the kernel counts that."""
    with suppress(OSError):
        return int(Path("/proc/thread-self/schedstat").read_bytes().split()[1]) / 1e9
    return 0.0


def _limits() -> Iterator[tuple[int, int]]:
    """Of the machine and of each cgroup that holds this process, with the bytes in use."""
    machine = _fields(Path("/proc/meminfo"))
    yield machine["MemTotal:"] << 10, machine["MemTotal:"] - machine["MemAvailable:"] << 10
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if names := _CGROUPS.get(controllers):
            root, limit, use, cache = names
            for folder in (Path(root + str(it)) for it in (path, *Path(path).parents)):
                with suppress(OSError, ValueError, KeyError):  # It has no limit.
                    most, used = (int((folder / it).read_text()) for it in (limit, use))
                    held = _fields(folder / "memory.stat")
                    yield most, used - held[cache] - held[cache.replace("active", "inactive")]


def _fields(path: Path) -> dict[str, int]:
    found = re.findall(rb"^(\S+)\s+(\d+)", path.read_bytes(), re.MULTILINE)
    return {name.decode(): int(number) for name, number in found}
