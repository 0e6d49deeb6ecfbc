"""A store node has many connections, most of which carry little."""

import subprocess
import sys
from unittest import mock

from cotune.storage.checkpoints.nodes import wire

SCRIPT = """
import psutil
from cotune.transport.sealing import Opener

resident = lambda: psutil.Process().memory_info().rss
bytes(bytearray(16 << 20))  # From now on, glibc takes smaller blocks from its heap.
before, openers, later = resident(), [], []
for _ in range(50):
    openers.append(Opener(bytes(32)))
    openers[-1].space[: 1 << 20] = bytes(1 << 20)
    later.append(bytearray(100_000))
del openers
print(resident() - before)
"""


def test_the_buffers_of_closed_connections_go_back_to_the_system():
    assert int(subprocess.check_output([sys.executable, "-c", SCRIPT])) < 20e6


def test_a_bursts_buffers_are_used_again_and_go_once_they_are_idle(monkeypatch):
    monkeypatch.setattr(wire, "time", clock := mock.Mock())
    buffers = wire.Buffers(1, most_kept=4)

    def marks_found_at(now):
        clock.monotonic.return_value = now
        with buffers.lend():
            pass
        with buffers.lend() as one, buffers.lend() as other:
            found, one[0], other[0] = one[0] + other[0], 1, 1
        return found

    assert [marks_found_at(now) for now in (0, 50, 200)] == [0, 2, 1]
