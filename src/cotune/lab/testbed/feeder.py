"""A process that keeps a tenant's sockets full, or empty. The kernel sets their pace.

Arguments: the bytes in one write, the descriptors to write to, `--`, and those to read from.
"""

import os
import select
import sys
import time
from contextlib import suppress

# Far less than the sockets hold, so waking late costs no load.
_NAP_S = 0.004
_READ_BYTES = 1 << 20
_NICENESS = -15


def feed(write_bytes: int, senders: list[int], receivers: list[int]) -> None:
    filler, scratch = bytes(write_bytes), [bytearray(_READ_BYTES)]
    poller = select.epoll()
    for descriptor in senders:
        poller.register(descriptor, select.EPOLLOUT)
    for descriptor in receivers:
        poller.register(descriptor, select.EPOLLIN)
    while True:
        for descriptor, events in poller.poll():
            with suppress(BlockingIOError):
                while events & select.EPOLLIN and os.readv(descriptor, scratch) == _READ_BYTES:
                    pass
                while events & select.EPOLLOUT:
                    os.write(descriptor, filler)
        time.sleep(_NAP_S)


if __name__ == "__main__":
    # Tenants that a busy machine starves would seem to have been squeezed by the fleet.
    with suppress(PermissionError):
        os.nice(_NICENESS)
    divider = sys.argv.index("--")
    size, *writing = map(int, sys.argv[1:divider])
    feed(size, writing, [int(word) for word in sys.argv[divider + 1 :]])
