"""The parts of large_step.py's step, and the processor time that each takes."""

import time
from collections import Counter
from functools import partial
from pkgutil import resolve_name
from threading import Lock, local

# Each part's functions, and the bytes that it moves for a value below 32 bits, under a Job: on
# every worker, once on each machine, and once in each pod.
PARTS = {
    "backward": (["__main__:Made.backward"], 4, 0, 0),
    "take": (["cotune.torch.tensors.gradients:Gradients._take"], 6, 0, 0),
    "add": (["cotune.collective.reducer:add_up", "cotune.collective.spine:add_up"], 2, 4, 4),
    "code": (["cotune.codecs.bounded.coder:BoundedCoder.encode"], 0, 0, 12),
    "decode": (["cotune.codecs.bounded.coder:BoundedCoder.finish"], 0, 0, 4),
    "pack": (["cotune.codecs.floating:FloatCoder.encode"], 0, 0, 4),
    "unpack": (["cotune.codecs.floating:FloatCoder.finish"], 0, 0, 6),
    "stream": (
        ["cotune.codecs.streaming:Stream.code", "cotune.codecs.streaming:Stream.land"],
        0,
        16,
        12,
    ),
    "norm": (["cotune.collective.core.norms:fold"], 0, 2, 0),
    "scale": (["cotune.torch.tensors.gradients:Gradients.scale_total"], 0, 6, 0),
    "copy": (["cotune.torch.sharding.group:MachineGroup.copy_shard"], 0, 16, 0),
    "AdamW": (["cotune.torch.update.native:step_runs"], 0, 28, 0),
    "hash": (["cotune.torch.tensors.hashes:_hash"], 0, 4, 0),
    "sockets": (
        [f"cotune.transport.connection:Connection.{name}" for name in ("flush", "_read")],
        0,
        8,
        0,
    ),
}


def wrap(path, wrapper):
    owner, _, name = path.rpartition("." if "." in path.partition(":")[2] else ":")
    owner = resolve_name(owner)
    setattr(owner, name, wrapper(getattr(owner, name)))


def time_parts():
    """Returns a running count of each part's processor time, less that of the parts inside it."""
    spent, thread, lock = Counter(), local(), Lock()

    def timed(part, function):
        def call(*arguments, **options):
            outer, thread.inner, began = getattr(thread, "inner", 0), 0, time.thread_time()
            try:
                return function(*arguments, **options)
            finally:
                seconds = time.thread_time() - began
                with lock:
                    spent[part] += seconds - thread.inner
                thread.inner = outer + seconds

        return call

    for part, (paths, *_) in PARTS.items():
        spent[part] = 0
        for path in paths:
            wrap(path, partial(timed, part))
    return spent


def part_bytes(part, machine_size, pod_size):
    _, each, machine, pod = PARTS[part]
    return each + machine / machine_size + pod / pod_size
