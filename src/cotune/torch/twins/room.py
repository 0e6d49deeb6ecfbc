"""Whether the machine has memory and cores for twins."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from resource import RUSAGE_SELF, getrusage

import torch
from torch.optim import SGD, Optimizer

from cotune.torch.tensors.gradients import Gradients

# A twin may come to take this many times its worker's memory, and is then forked anew.
GROWTH = 1.5
# Copies of the gradient that a worker's first step adds to it.
_SUMS = 2
# So many times the need must be free where running out would end the worker too.
_MARGIN = 2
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
NO_MEMORY = "the machine has too little memory for a twin"
NO_MARGIN = (
    "a twin would come near a limit of memory at which the kernel ends the whole container "
    "(memory.oom.group)"
)


def peak_bytes() -> int:
    """Without mapped files, such as a dataset's, whose pages a twin shares."""
    own = _fields(Path("/proc/self/status"))
    # gVisor tells neither.
    peak = own.get("VmHWM:") or max(own.get("VmRSS:", 0), getrusage(RUSAGE_SELF).ru_maxrss)
    return peak - own.get("RssFile:", 0) << 10


def lack_of_memory(
    twins: int, gradients: Gradients, optimizer: Optimizer, workers: int, opening: int | None
) -> str:
    """Why this worker cannot have so many more twins. Empty if it can.

    All else that is in use may be workers which fork as many just now, one for each core.
    `opening` is its peak before the job, or None once it has taken a step.
    """
    gradient, peak = 4 * gradients.packing.size, peak_bytes()
    moments = _moments(optimizer) * gradient
    # What a worker has yet to take, and its twins with it.
    coming = 0
    if opening is not None:
        coming = max(opening + _SUMS * gradient + moments - peak, moments * (not optimizer.state))
    # A save copies the state once on a machine. Each worker has a lane, and its twins' weights.
    save = gradient + moments + sum(it.numel() * it.element_size() for it in gradients.frozen)
    margin = _MARGIN if _ends_whole_group() else 1
    for limit, used in _limits():
        peers = min(max(used, peak), peak * (os.cpu_count() or 1))
        ours = min(peers / peak, workers)
        each = max(GROWTH * (peak + coming), peers + ours * coming)
        need = twins * each + ours * (coming + 2 * gradient) + save
        if limit - used < margin * need:
            return NO_MEMORY if limit - used < need else NO_MARGIN
    return ""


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


def _moments(optimizer: Optimizer) -> int:
    """Copies of the weights in its state. One that is not known is taken for Adam."""
    if isinstance(optimizer, SGD):
        return any(group["momentum"] for group in optimizer.param_groups)
    return 2 + any(group.get("amsgrad") for group in optimizer.param_groups)


def _limits() -> Iterator[tuple[int, int]]:
    """Of the machine and of each cgroup that holds this process, with the bytes in use."""
    machine = _fields(Path("/proc/meminfo"))
    yield machine["MemTotal:"] << 10, machine["MemTotal:"] - machine["MemAvailable:"] << 10
    for folder, (limit, use, cache) in _cgroups():
        with suppress(OSError, ValueError, KeyError):  # It has no limit.
            most, used = (int((folder / it).read_text()) for it in (limit, use))
            held = _fields(folder / "memory.stat") if (folder / "memory.stat").exists() else {}
            inactive = cache.replace("active", "inactive")
            yield most, used - held.get(cache, 0) - held.get(inactive, 0)


def _ends_whole_group() -> bool:
    """As under Kubernetes. Elsewhere a wrong guess costs only a twin, which is killed first."""
    files = (folder / "memory.oom.group" for folder, _ in _cgroups())
    return any(it.exists() and it.read_text().startswith("1") for it in files)


def _cgroups() -> Iterator[tuple[Path, list[str]]]:
    """Each that holds this process, with the names of its files."""
    own = Path("/proc/self/cgroup")
    for line in own.read_text().splitlines() if own.exists() else ():
        _, controllers, path = line.split(":", 2)
        if controllers in _CGROUPS:
            root, *names = _CGROUPS[controllers]
            yield from ((Path(root + str(it)), names) for it in (path, *Path(path).parents))


def _fields(path: Path) -> dict[str, int]:
    found = re.findall(rb"^(\S+)\s+(\d+)", path.read_bytes(), re.MULTILINE)
    return {name.decode(): int(number) for name, number in found}
