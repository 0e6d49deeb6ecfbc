"""What any sender can get of a link that UDP tenants flood, with none of cotune's code in it.

    python benchmarks/flood.py --load 1.0 1.1 1.4 --senders cubic:1 cubic:16 bbr:1 udp:1

Bulk senders, each `KIND:CONNECTIONS`, together offer what would deliver `min_share` in each
direction. A cell is the share of that which arrived, and `udp` shows what ignoring losses gives.
"""

import argparse
import contextlib
import itertools
import socket
import time

from cotune.lab.testbed import sandbox
from cotune.lab.testbed.network import Network
from cotune.lab.testbed.shaping import FRAME_BYTES, LinkShape
from cotune.lab.testbed.tenants import Tenant
from cotune.transport import tcp

MIN_SHARE, WARM_UP_S, TICK_S = 0.05, 1.0, 0.001
PAYLOAD = bytes(FRAME_BYTES - tcp.PACKET_HEADER_BYTES)


def connect(kind, source, sink):
    kinds = socket.SOCK_DGRAM if kind == "udp" else socket.SOCK_STREAM
    with source.namespace.entered():
        sender = socket.socket(type=kinds)
    with sink.namespace.entered():
        receiver = socket.socket(type=kinds)
    receiver.bind((sink.address, 0))
    if kind == "udp":
        sender.connect(receiver.getsockname())
    else:
        tcp.tune(sender)
        tcp.limit_unsent(sender, len(PAYLOAD))
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, kind.encode())
        with receiver as listener:
            listener.listen()
            sender.connect(listener.getsockname())
            receiver = listener.accept()[0]
    sender.setblocking(False)
    receiver.setblocking(False)
    return sender, receiver


def measure(network, tenant, hosts, load, sender, seconds):
    kind, count = sender.split(":")
    tenant.set_load(0)
    time.sleep(0.2)
    ways = [[connect(kind, *ends) for _ in range(int(count))] for ends in (hosts, hosts[::-1])]
    tenant.set_load(load)
    share = MIN_SHARE * network.shape.capacity
    # Delivered packets are counted, so each that is lost is made up for.
    arrived, offered, before = [0, 0], [0, 0], None
    turns, began = [itertools.cycle(way) for way in ways], time.monotonic()
    while (elapsed := time.monotonic() - began) < WARM_UP_S + seconds:
        if before is None and elapsed > WARM_UP_S:
            before = network.taps[0].read()["up"], elapsed, sum(arrived)
        for index, way in enumerate(ways):
            for _, receiver in way:
                with contextlib.suppress(BlockingIOError):
                    while True:
                        arrived[index] += len(receiver.recv(1 << 16))
            due = share * elapsed / FRAME_BYTES * len(PAYLOAD)
            behind = due - (arrived[index] + share * 0.05 if kind == "udp" else offered[index])
            for _ in range(min(int(behind / len(PAYLOAD)), 1 + int(share * TICK_S / FRAME_BYTES))):
                for each, _ in itertools.islice(turns[index], len(way)):
                    with contextlib.suppress(BlockingIOError):
                        offered[index] += each.send(PAYLOAD)
                        break
        time.sleep(TICK_S)
    count, since, had = before
    elapsed -= since
    delivered = network.taps[0].read()["up"].tenant_bytes - count.tenant_bytes
    row = {
        "of_min_share": (sum(arrived) - had) / 2 / elapsed / share * FRAME_BYTES / len(PAYLOAD),
        "tenants_kept": min(1.0, delivered / elapsed / (network.shape.capacity - share)),
    }
    if kind != "udp":
        counts = [tcp.info(each) for each, _ in ways[0]]
        row["resent"] = sum(c.retransmissions for c in counts) / sum(c.packets for c in counts)
        row["rtt_ms"] = 1e3 * counts[0].rtt
    for each, receiver in itertools.chain(*ways):
        tcp.reset(each)
        receiver.close()
    return row


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add = parser.add_argument
    add("--megabits", type=float, default=100)
    add("--load", type=float, nargs="+", default=[1.0, 1.1, 1.4])
    add("--senders", nargs="+", default=["cubic:1", "cubic:4", "cubic:16", "bbr:1", "udp:1"])
    add("--seconds", type=float, default=5)
    options = parser.parse_args()
    sandbox.enter()
    network = Network(2, LinkShape(options.megabits * 1e6 / 8))
    tenant, hosts = Tenant(network, "udp", [0, 1]), [network.add_host(pod) for pod in (0, 1)]
    for load, sender in itertools.product(options.load, options.senders):
        row = measure(network, tenant, hosts, load, sender, options.seconds)
        cells = ", ".join(f"{key} {value:.2f}" for key, value in row.items())
        print(f"load {load}, {sender}: {cells}", flush=True)
    tenant.close()


if __name__ == "__main__":
    main()
