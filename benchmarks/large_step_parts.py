"""The parts of large_step.py's step, and the limits of memory and links beside which they stand."""

import socket
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pkgutil import resolve_name
from statistics import fmean
from threading import Lock, Thread, local

import numpy as np

from cotune.codecs.kernels import add_up

# Bytes that must pass through memory for each value: on every worker, to make its gradient and
# halve it; and once on each machine, to sum, exchange, clip, update and hash, uncoded or coded.
EACH_BYTES, UNCODED_BYTES, CODED_BYTES = 12, 52, 80
# Each part's functions, and the bytes that it moves for a value below 32 bits, under a Job: on
# every worker, once on each machine, and once in each pod.
PARTS = {
    "backward": (["__main__:Made.backward"], 4, 0, 0),
    "take": (["cotune.torch.tensors.gradients:Gradients._take"], 6, 0, 0),
    "add": (["cotune.collective.reducer:add_up", "cotune.collective.spine:add_up"], 2, 4, 4),
    "code": (["cotune.codecs.bounded.coder:BoundedCoder.encode"], 0, 0, 12),
    "decode": (["cotune.codecs.bounded.coder:BoundedCoder.finish"], 0, 0, 4),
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
PROBE_S, PROBE_CONNECTIONS = 3, 4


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
            owner, _, name = path.rpartition("." if "." in path.partition(":")[2] else ":")
            owner = resolve_name(owner)
            setattr(owner, name, timed(part, getattr(owner, name)))
    return spent


def part_bytes(part, machine_size, pod_size):
    _, each, machine, pod = PARTS[part]
    return each + machine / machine_size + pod / pod_size


def step_bytes(bits, machine_size):
    return EACH_BYTES + (CODED_BYTES if bits < 16 else UNCODED_BYTES) / machine_size


def memory_speed(threads):
    """Bytes a second that each of so many cores reads and writes, when all add at once."""

    def add(arrays):
        began = time.thread_time()
        for _ in range(3):
            add_up([arrays[0].data, arrays[1].data], arrays[0])
        return 9 * arrays[0].nbytes / (time.thread_time() - began)

    arrays = [np.ones((2, 1 << 26), np.float32) for _ in range(threads)]
    with ThreadPoolExecutor(threads) as pool:
        return fmean(pool.map(add, arrays))


def serve_probes(host, port):
    """Takes in whatever `link_speed` sends."""

    def drain(connection, room):
        with connection:
            while connection.recv_into(room):
                pass

    def accept(listener):
        while True:
            Thread(target=drain, args=(listener.accept()[0], bytearray(1 << 20))).start()

    Thread(target=accept, args=(socket.create_server((host, port)),), daemon=True).start()


def link_speed(host, port):
    """Bytes a second that plain TCP carries there."""

    def send(block):
        sent = 0
        with socket.create_connection((host, port)) as connection:
            while time.monotonic() < began + PROBE_S:
                sent += connection.send(block)
            connection.shutdown(socket.SHUT_WR)
            connection.recv(1)
        return sent

    began = time.monotonic()
    with ThreadPoolExecutor(PROBE_CONNECTIONS) as pool:
        sent = sum(pool.map(send, [bytes(1 << 18)] * PROBE_CONNECTIONS))
    return sent / (time.monotonic() - began)
