"""The least time that some hosts need for the large step, as journal/real-bytes.md counts it."""

import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from statistics import fmean
from threading import Thread

import numpy as np
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from large_step_timeline import core_times

from cotune.codecs.kernels import add_up
from cotune.transport import tcp

# By kind of step, for each value: the bytes that must pass through memory on every worker, and once
# on each machine; and the bits in which a pod's machines add it up.
KINDS = {
    "plain": (12, 52, 16),
    "coded": (12, 80, 16),
    "mirrored": (24, 60, 32),
    "streamed": (12, 80, 8),
}
# The entropy of a Gaussian value in bfloat16.
PACKED_BITS = 10.5
PROBE_S, BLOCK_BYTES, TAG_BYTES, NONCE = 2, 1 << 20, 16, bytes(12)


def rooflines(values, kind, bits, speeds, workers, machine_size, pods, hosts):
    """Seconds by each limit. `workers` are those of one host, with a core each."""
    each, machine, pod_bits = KINDS[kind]
    seconds = {"memory_s": values * (each + machine / machine_size) / speeds["memory"]}
    if "spine" in speeds:
        bits = 0 if kind == "mirrored" else PACKED_BITS if bits == 16 else bits
        across = values * bits / 4 * (1 - 1 / pods)
        within = values * max(pod_bits, bits) / 4 * (1 - pods / hosts)
        seconds["spine_s"] = across / speeds["spine"]
        way, carried = "pod" if within else "spine", within + across * pods / hosts
        seconds["link_s"] = carried / speeds[way]
        seconds["processor_s"] = seconds["memory_s"] + carried / speeds[f"{way} core"] / workers
    return seconds | {"roofline_s": max(seconds.values())}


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
    """Takes in whatever `link_speed` sends. A first byte says whether that is sealed."""

    def drain(connection):
        block, plain = bytearray(BLOCK_BYTES + TAG_BYTES), bytearray(BLOCK_BYTES)
        with connection:
            cipher = connection.recv(1) == b"\1" and AESGCM(bytes(32))
            while connection.recv_into(block, 0, socket.MSG_WAITALL):
                if cipher:
                    cipher.decrypt_into(NONCE, block, None, plain)

    def accept(listener):
        while True:
            Thread(target=drain, args=(listener.accept()[0],)).start()

    Thread(target=accept, args=(socket.create_server((host, port)),), daemon=True).start()


def link_speed(host, port, is_sealed, connections):
    """Bytes that TCP carries there: in a second, and in a second of one core's time.

    Run it both ways at once. A connection that stalls at its end does not count against it.
    """

    def send(plain):
        sent, block, cipher = 0, bytearray(BLOCK_BYTES + TAG_BYTES), AESGCM(bytes(32))
        with socket.create_connection((host, port)) as connection:
            tcp.tune(connection)
            connection.sendall(bytes([is_sealed]))
            while time.monotonic() < began + PROBE_S:
                if is_sealed:
                    cipher.encrypt_into(NONCE, plain, None, block)
                connection.sendall(block)
                sent += len(block)
            speed = (sent - tcp.unacknowledged(connection)) / (time.monotonic() - began)
            connection.shutdown(socket.SHUT_WR)
            connection.recv(1)
        return speed, sent

    cores, began, before = len(os.sched_getaffinity(0)), time.monotonic(), core_times()
    with ThreadPoolExecutor(connections) as pool:
        speed, sent = np.sum([*pool.map(send, [os.urandom(BLOCK_BYTES)] * connections)], axis=0)
    busy_s = cores * (core_times()["busy_s"] - before["busy_s"])
    return speed, sent / busy_s
