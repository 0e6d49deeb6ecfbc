"""Memory that processes of one machine share.

A segment is an anonymous file (see memfd_create(2)), so it has no name in any folder, is not
limited by the size of /dev/shm, and is freed when the last process that maps it ends, however it
ends. Others open it through /proc/PID/fd, which the kernel allows only to the same user.
journal/shared-memory.md weighs the alternatives.
"""

import contextlib
import ctypes
import errno
import mmap
import os
import secrets
import threading
import weakref
from functools import cache
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import DTypeLike, NDArray

_MAP_FIXED, _MAP_NORESERVE = 0x10, 0x4000
_READ_WRITE = mmap.PROT_READ | mmap.PROT_WRITE
_PRIVATE = mmap.MAP_PRIVATE | _MAP_NORESERVE
# The two bits above it say that the page is in memory, or swapped out.
_OF_A_FILE_BIT = 61
_MADV_HUGEPAGE, _MADV_POPULATE_READ, _MADV_POPULATE_WRITE, _MADV_COLLAPSE = 14, 22, 23, 25
_HUGE_PAGE, _LEAST_HUGE_BYTES = 1 << 21, 1 << 23
# MREMAP_MAYMOVE, _FIXED and _DONTUNMAP. The last leaves no gap that another thread could take.
_MOVE_PAGES = 1 | 2 | 4

# Python's `mmap` can neither replace a mapping in place, nor give up its copy of the descriptor.
_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_ssize_t
_libc.mmap.argtypes = ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long
_libc.madvise.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int
_libc.munmap.argtypes = ctypes.c_void_p, ctypes.c_size_t


class Handle(NamedTuple):
    """What another process needs to open a segment, for as long as `pid` keeps it open."""

    pid: int
    descriptor: int
    # It is random, so that a reused pid or descriptor is never taken for the segment.
    name: str


class _Mapping(NamedTuple):
    handle: Handle
    size: int
    writable: bool


# By address.
_mappings: dict[int, _Mapping] = {}
# The sizes of the windows that show a segment.
_shown: dict[int, int] = {}
# Of those, the ones that write to it too, with the array that each stands for.
_aliases: dict[int, NDArray[Any]] = {}
# Any thread may fork, and so change the windows.
_changing = threading.RLock()


class Segment:
    """It stays mapped while this object, or any view of its `bytes`, exists.

    A forked child, such as a data loader, never writes to it. The child gets a copy-on-write
    mapping of a writable segment, which is no snapshot, and zeros in place of a read-only one.
    """

    def __init__(self, descriptor: int, name: str, writable: bool) -> None:
        size = os.fstat(descriptor).st_size
        access = _READ_WRITE if writable else mmap.PROT_READ
        address = _map(_reserve(size), size, access, mmap.MAP_SHARED | _MAP_FIXED, descriptor)
        self.handle = Handle(os.getpid(), os.dup(descriptor), name)
        _mappings[address] = _Mapping(self.handle, size, writable)
        view = _viewed(address, size)
        self.bytes = np.frombuffer(view if writable else view.toreadonly(), np.uint8)

    @classmethod
    def create(cls, size: int, prefix: str = "") -> Self:
        """Zeros, which take memory only once they are touched. Raises `OSError` if it cannot."""
        name = f"cotune-{prefix}{secrets.token_hex(12)}"
        if not hasattr(_libc, "memfd_create"):
            raise OSError(errno.ENOSYS, "this system has no memfd_create")
        with open(_checked(_libc.memfd_create(name.encode(), 1)), "r+b", 0) as file:
            os.fchmod(file.fileno(), 0o600)
            file.truncate(max(1, size) if size < _LEAST_HUGE_BYTES else whole_pages(size))
            return cls(file.fileno(), name, writable=True)

    @classmethod
    def open(cls, handle: Handle, writable: bool = False) -> Self:
        """Raises `OSError` if its holder has ended, or is another user's."""
        path, target = f"/proc/{handle.pid}/fd/{handle.descriptor}", f"/memfd:{handle.name} "
        if os.readlink(path).startswith(target):
            with open(path, "r+b" if writable else "rb", 0) as file:
                if os.readlink(f"/proc/self/fd/{file.fileno()}").startswith(target):
                    return cls(file.fileno(), handle.name, writable)
        raise FileNotFoundError(errno.ENOENT, "the segment has been closed", path)

    def make_private(self) -> None:
        """What this process writes from now on is its own. Pages that it leaves alone still show
        what others write. The segment can no longer be opened through this one's handle."""
        if (address := self.bytes.ctypes.data) in _mappings:
            _make_private(address)


class Window:
    """Shows a part of a segment at a fixed address. What is written here stays in this process."""

    def __init__(self, size: int) -> None:
        self._size = whole_pages(size)
        # The second half is for `exchange`.
        self._room = self._size + -self._size % _HUGE_PAGE
        self._address = _reserve(2 * self._room)
        self.bytes = np.frombuffer(_viewed(self._address, 2 * self._room), np.uint8, self._size)
        self.clear()

    def clear(self) -> None:
        """It then shows zeros, in this process's own memory."""
        flags = _PRIVATE | _MAP_FIXED | mmap.MAP_ANONYMOUS
        _map(self._address, self._size, _READ_WRITE, flags, -1)
        _libc.madvise(self._address, self._size, _MADV_HUGEPAGE)
        _shown.pop(self._address, None)

    def show(self, segment: Segment, offset: int = 0) -> None:
        """Drops whatever was written. `offset` is in bytes, and a number of `whole_pages`."""
        source = segment.handle.descriptor, offset
        _map(self._address, self._size, _READ_WRITE, _PRIVATE | _MAP_FIXED, *source)
        _shown[self._address] = self._size

    def alias(self, array: NDArray[Any]) -> None:
        """Until `keep` or a fork, it is another address for that array, which begins a segment."""
        with _changing:
            if self._address not in _aliases:
                _map_again(array, self._address, self._size, mmap.MAP_SHARED)
                _shown[self._address], _aliases[self._address] = self._size, array

    def prefault(self) -> None:
        """For one that is about to be read whole."""
        _libc.madvise(self._address, self._size, _MADV_POPULATE_READ)

    def keep(self) -> None:
        """Copies what it shows, so that the segment may change."""
        _keep(self._address)

    def exchange(self, other: int) -> None:
        """Swaps pages with the window of this size at that address. Neither may show a segment."""
        own, spare = self._address, self._address + self._room
        for source, target in (own, spare), (other, own), (spare, other):
            _checked(_libc.mremap(source, self._size, self._size, _MOVE_PAGES, target))

    @staticmethod
    @cache
    def can_exchange() -> bool:
        """It needs Linux 5.7."""
        try:
            _libc.mremap.restype = ctypes.c_ssize_t
            _libc.mremap.argtypes = ctypes.c_void_p, *[ctypes.c_size_t] * 3, ctypes.c_void_p
            first, second = Window(1), Window(1)
            first.exchange(second._address)
        except (AttributeError, OSError):
            return False
        return True

    @property
    def is_unwritten(self) -> bool:
        """Whether the kernel says that all its pages are the segment's: see proc_pid_pagemap(5)."""
        first, count = self._address // mmap.PAGESIZE, self._size // mmap.PAGESIZE
        try:
            with open("/proc/self/pagemap", "rb", 0) as file:
                pages = np.frombuffer(os.pread(file.fileno(), 8 * count, 8 * first), np.uint64)
        except OSError:
            return False
        kinds = pages >> np.uint64(_OF_A_FILE_BIT)
        return len(pages) == count and bool((kinds[kinds != 0] & np.uint64(1)).all())


def whole_pages(size: int) -> int:
    """So many bytes, rounded up: to huge pages, if that adds little."""
    page = _HUGE_PAGE if size >= _LEAST_HUGE_BYTES else mmap.PAGESIZE
    return max(1, -(-size // page)) * page


def use_huge_pages(array: NDArray[Any], first: float = 0.0) -> None:
    """For a part of a segment that is about to be filled. It takes its memory now.

    Showing it in a window is then a hundred times as quick. Processes that all call this should
    each begin at another share of it, `first`. It needs Linux 6.1, and else changes nothing.
    """
    start = array.ctypes.data
    if array.nbytes < _LEAST_HUGE_BYTES or not locate(array):
        return
    pages = range(start + -start % _HUGE_PAGE, start + array.nbytes, _HUGE_PAGE)
    cut = int(first * len(pages))
    for page in *pages[cut:], *pages[:cut]:
        ctypes.string_at(page, 1)  # The kernel passes over a range that has no page at all.
        _libc.madvise(page, _HUGE_PAGE, _MADV_COLLAPSE)


def shared_zeros(count: int, dtype: DTypeLike = np.float32) -> NDArray[Any]:
    """In a new segment, or in private memory where there can be none."""
    size = count * np.dtype(dtype).itemsize
    try:
        return Segment.create(size).bytes[:size].view(dtype)
    except OSError:
        return np.zeros(count, dtype)


def locate(array: NDArray[Any]) -> tuple[Handle, int] | None:
    """The segment in which an array lies, and its offset there."""
    address = array.ctypes.data
    for start, mapping in _mappings.copy().items():  # A finalizer may change it at any time.
        if start <= address < start + mapping.size:
            return mapping.handle, address - start
    return None


def _checked(returned: int) -> int:
    if returned == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return returned


def _map(
    address: int | None, size: int, access: int, flags: int, descriptor: int, offset: int = 0
) -> int:
    return _checked(_libc.mmap(address, size, access, flags, descriptor, offset))


def _map_again(array: NDArray[Any], address: int, size: int, flags: int) -> None:
    place = locate(array)
    assert place
    _map(address, size, _READ_WRITE, flags | _MAP_FIXED, place[0].descriptor, place[1])


def _reserve(size: int) -> int:
    """Addresses that begin at a huge page."""
    start = _map(None, size + _HUGE_PAGE, 0, _PRIVATE | mmap.MAP_ANONYMOUS, -1)
    address, size = start + -start % _HUGE_PAGE, size + -size % mmap.PAGESIZE
    _libc.munmap(start, address - start)
    _libc.munmap(address + size, start + _HUGE_PAGE - address)
    return address


def _viewed(address: int, size: int) -> memoryview:
    """It is unmapped once nothing refers to it."""
    pages = (ctypes.c_ubyte * size).from_address(address)
    weakref.finalize(pages, _unmap, address, size).atexit = False
    return memoryview(pages)


def _unmap(address: int, size: int) -> None:
    if mapping := _mappings.pop(address, None):
        os.close(mapping.handle.descriptor)
    with _changing:
        _shown.pop(address, None)
        _aliases.pop(address, None)
        _libc.munmap(address, size)


def _keep(address: int) -> None:
    with _changing:
        size = _shown.pop(address, 0)
        if (array := _aliases.pop(address, None)) is not None:
            _map_again(array, address, size, _PRIVATE)
        if size and _libc.madvise(address, size, _MADV_POPULATE_WRITE):  # Before Linux 5.14.
            pages = np.ctypeslib.as_array((ctypes.c_ubyte * size).from_address(address))
            pages[:: mmap.PAGESIZE] |= 0


def _keep_all() -> None:
    """A child may save or evaluate what a window shows, and counts on a snapshot."""
    for address in list(_shown):
        _keep(address)


def _make_private(address: int) -> None:
    (handle, size, writable), private = _mappings.pop(address), _PRIVATE | _MAP_FIXED
    source = (private, handle.descriptor) if writable else (private | mmap.MAP_ANONYMOUS, -1)
    try:
        _map(address, size, _READ_WRITE, *source)
    finally:
        os.close(handle.descriptor)


def _detach() -> None:
    global _changing
    _changing = threading.RLock()  # A thread that this process lacks may have held it.
    for address in list(_mappings):
        with contextlib.suppress(KeyError, OSError):
            _make_private(address)


os.register_at_fork(before=_keep_all, after_in_child=_detach)
