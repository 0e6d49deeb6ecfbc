"""Ports for programs that are yet to start, which nothing else will take meanwhile."""

import contextlib
import random
import socket
from functools import cache
from itertools import cycle, islice

# Above a cluster's ports, and below those of a job's lead and of outgoing connections.
_FIRST, _STOP, _BLOCK = 16_400, 20_000, 40


def free_port():
    for port in islice(_own_ports(), _BLOCK):
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return port
    raise OSError(f"all {_BLOCK} of this process's ports are in use")


@cache
def _own_ports():
    """A name in the abstract namespace holds a block until this process ends."""
    blocks = range(_FIRST, _STOP, _BLOCK)
    for first in random.SystemRandom().sample(blocks, len(blocks)):
        with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as claim:
            claim.bind(f"\0cotune-test-ports-{first}")
            claim.detach()
            return cycle(range(first, first + _BLOCK))
    raise OSError("other processes hold every block of ports")
