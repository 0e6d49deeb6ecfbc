"""The filter of system calls under which a copy of the process can compute and read files."""

import fcntl
import os
import struct
from collections.abc import Iterator
from functools import cache

# System calls, by their numbers on x86-64. No descriptor that the copy has leads to the outside.
_ON_DESCRIPTORS = 0, 1, 3, 7, 8, 17, 19, 20, 23, 32, 217, 221, 270, 271, 295
_ON_METADATA = 4, 5, 6, 21, 79, 89, 137, 138, 262, 267, 269, 332
_ON_MEMORY = 9, 10, 11, 12, 25
_ON_OWN_THREADS = 13, 14, 15, 24, 60, 131, 158, 202, 203, 204, 219, 231, 273, 309, 334
_ON_CLOCKS = 35, 38, 96, 98, 100, 228, 229, 230
_QUESTIONS = 39, 63, 99, 102, 104, 107, 108, 110, 186, 318
_SYNCS = 74, 75
_MADVISE, _CLONE, _FCNTL, _OPENAT, _PRLIMIT, _SECCOMP = 28, 56, 72, 257, 302, 317
_MADV_REMOVE, _CLONE_THREAD, _F_DUPFD_CLOEXEC = 9, 0x10000, 1030
_WRITING = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
# Of glibc's `fork`; and the mark of an `openat` that _containment.c has checked.
_FORK_FLAGS, _CHECKED = 0x1200011, 0x0C07C4EC

# Classic BPF, over a `struct seccomp_data`: see seccomp(2).
_LOAD, _IF_EQUAL, _IF_ABOVE, _IF_ANY_BIT, _RETURN = 0x20, 0x15, 0x25, 0x45, 0x06
_NUMBER_AT, _ARCHITECTURE_AT, _ARGUMENTS_AT, _X86_64 = 0, 4, 16, 0xC000003E
# A refused call seems not to exist, as glibc then tries `clone` in place of `clone3`.
_ALLOW, _REFUSE = (_RETURN, 0, 0, 0x7FFF0000), (_RETURN, 0, 0, 0x50000 | 38)
_PRETEND, _TRAP = (_RETURN, 0, 0, 0x50000), (_RETURN, 0, 0, 0x30000)


@cache
def program(for_hooks: bool) -> bytes:
    """`for_hooks`: `fork` returns 0 and makes no process, and another filter may be added."""
    return b"".join(struct.pack("HBBI", *it) for it in _instructions(for_hooks))


def _instructions(for_hooks: bool) -> Iterator[tuple[int, int, int, int]]:
    """Each has its code, the jumps if its test holds and if not, and a value."""
    yield from ((_LOAD, 0, 0, _ARCHITECTURE_AT), (_IF_EQUAL, 1, 0, _X86_64), _REFUSE)
    yield _LOAD, 0, 0, _NUMBER_AT
    harmless = _ON_DESCRIPTORS, _ON_METADATA, _ON_MEMORY, _ON_OWN_THREADS, _ON_CLOCKS, _QUESTIONS
    for number in sum(harmless, (_SECCOMP,) * for_hooks):
        yield from ((_IF_EQUAL, 0, 1, number), _ALLOW)
    for number in _SYNCS:
        yield from ((_IF_EQUAL, 0, 1, number), _PRETEND)
    only_reading = (_IF_ANY_BIT, 4, 0, _WRITING), (_LOAD, 0, 0, _ARGUMENTS_AT + 8 * 4)
    as_a_fork = (_IF_EQUAL, 0, 1, _FORK_FLAGS), _PRETEND if for_hooks else _REFUSE
    # The tests of one argument end in `_ALLOW`, or else jump past it.
    for number, argument, *tests in (
        (_OPENAT, 2, *only_reading, (_IF_EQUAL, 1, 0, _CHECKED), _TRAP),
        (_CLONE, 0, *as_a_fork, (_IF_ANY_BIT, 0, 1, _CLONE_THREAD)),
        (_MADVISE, 2, (_IF_EQUAL, 1, 0, _MADV_REMOVE)),
        (_FCNTL, 1, (_IF_EQUAL, 1, 0, _F_DUPFD_CLOEXEC), (_IF_ABOVE, 1, 0, fcntl.F_SETFL)),
        (_PRLIMIT, 0, (_IF_EQUAL, 0, 1, 0)),
    ):
        yield _IF_EQUAL, 0, len(tests) + 3, number
        yield from ((_LOAD, 0, 0, _ARGUMENTS_AT + 8 * argument), *tests, _ALLOW, _REFUSE)
    yield _REFUSE
