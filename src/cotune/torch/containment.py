"""Forks a copy of the process that can compute and read files, and can change nothing else.

The kernel sees to that, so it holds for native code too. journal/twins.md has the design.
"""

import ctypes
import fcntl
import gc
import mmap
import os
import platform
import re
import resource
import signal
import stat
import struct
import sys
import threading
import time
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from multiprocessing.connection import wait
from pathlib import Path
from typing import Any

import torch

_PATIENCE_S, _QUIET_S = 5.0, 0.25
_OMP_PAUSE_SOFT = 1
_PR_SET_PDEATHSIG, _PR_SET_NO_NEW_PRIVS = 1, 38
_PR_GET_TID_ADDRESS, _WAIT_FOR_CLONE = 40, -1 << 31
# The flags of glibc's `fork`, but for the signal that tells the parent of the child's end.
_AS_A_FORK = 0x1200000
_PRCTL, _SECCOMP, _SET_MODE_FILTER, _FOR_ALL_THREADS = 157, 317, 1, 1
_MAP_FIXED = 0x10
# Shared memory of up to this size may well be a progress bar's lock, so the copy gets its own.
_SMALL_BYTES = 1 << 16

# System calls, by their numbers on x86-64. No descriptor that the copy has leads to the outside.
_ON_DESCRIPTORS = 0, 1, 3, 7, 8, 17, 19, 20, 23, 32, 217, 221, 270, 271, 295
_ON_METADATA = 4, 5, 6, 21, 79, 89, 137, 138, 262, 267, 269, 332
_ON_MEMORY = _MMAP, _MPROTECT, *_ = 9, 10, 11, 12, 25
_ON_OWN_THREADS = 13, 14, 15, 24, 60, 131, 158, 202, 203, 204, 219, 231, 273, 309, 334
_ON_CLOCKS = 35, 38, 96, 98, 100, 228, 229, 230
_QUESTIONS = 39, 63, 99, 102, 104, 107, 108, 110, 186, 318
_SYNCS = 74, 75
_MADVISE, _CLONE, _FCNTL, _OPENAT, _PRLIMIT = 28, 56, 72, 257, 302
_MADV_REMOVE, _CLONE_THREAD, _F_DUPFD_CLOEXEC = 9, 0x10000, 1030
_WRITING = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC

# Classic BPF, over a `struct seccomp_data`: see seccomp(2).
_LOAD, _IF_EQUAL, _IF_ABOVE, _IF_ANY_BIT, _RETURN = 0x20, 0x15, 0x25, 0x45, 0x06
_NUMBER_AT, _ARCHITECTURE_AT, _ARGUMENTS_AT, _X86_64 = 0, 4, 16, 0xC000003E
# A refused call seems not to exist, as glibc then tries `clone` in place of `clone3`.
_ALLOW, _REFUSE = (_RETURN, 0, 0, 0x7FFF0000), (_RETURN, 0, 0, 0x50000 | 38)
_PRETEND = _RETURN, 0, 0, 0x50000

# A call to the second keeps the interpreter's lock.
_libc, _holding_libc = ctypes.CDLL(None), ctypes.PyDLL(None)
# In a copy: tensors that may count their users in shared memory, and so must never be freed.
_kept: list[object] = []
# Until a copy has hung, as in a library's hook that waits for its threads. Most need no hook.
_runs_hooks = True


def is_possible() -> bool:
    return (sys.platform, platform.machine()) == ("linux", "x86_64")


class Copy:
    """Its end sends no SIGCHLD, and `os.wait()` neither returns it nor waits for it."""

    def __init__(self, pid: int) -> None:
        self._pid, self._status = pid, 0
        # Giving its memory back takes about as long as a step.
        self._reaper = threading.Thread(target=self._reap, name="cotune-reaper", daemon=True)
        self._reaper.start()

    def wait(self) -> int:
        """Returns its exit code."""
        self._reaper.join()
        return os.waitstatus_to_exitcode(self._status)

    def lower_priority(self, by: int) -> None:
        with suppress(OSError):
            os.setpriority(os.PRIO_PROCESS, self._pid, os.getpriority(os.PRIO_PROCESS, 0) + by)

    def kill(self) -> None:
        if self._reaper.is_alive():
            with suppress(ProcessLookupError):
                os.kill(self._pid, signal.SIGKILL)

    def _reap(self) -> None:
        self._status = os.waitpid(self._pid, _WAIT_FOR_CLONE)[1]


def fork(descriptors: Collection[int] = (), addresses: Collection[int] = ()) -> Copy | None:
    """None in the copy, which keeps these descriptors, and the shared mappings that begin there.

    It dies with the calling thread, and must end by `os._exit`.
    """
    global _runs_hooks
    if not is_possible():
        raise OSError("a copy of the process can be contained only under Linux on x86-64")
    # A copy would wait forever for OpenMP's threads, unless they have been ended.
    pause = getattr(_libc, "omp_pause_resource_all", None)
    has_paused = pause and pause(_OMP_PAUSE_SOFT) == 0
    reading, writing = os.pipe()
    with open(reading, "rb", 0) as heard:
        # No handler of the script's may run in a copy that is not contained yet.
        blocked = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        try:
            pid = _clone_while_others_sleep()
            if not (copy := Copy(pid) if pid else None):
                _contain([*descriptors, writing], addresses)
                os.write(writing, b"!")
        finally:
            os.close(writing)
            signal.pthread_sigmask(signal.SIG_SETMASK, blocked)
        # Until then the two still share their locks, and their files' positions.
        if copy and not ((has_stirred := wait([reading], _PATIENCE_S)) and heard.read(1)):
            copy.kill()
            if _runs_hooks and not has_stirred:
                _runs_hooks = False
                return fork(descriptors, addresses)
            raise OSError("the copy of the process could not be contained, as without seccomp")
    if not (copy or has_paused):
        torch.set_num_threads(1)
    return copy


def _clone_while_others_sleep() -> int:
    """A library's lock that another thread held would stay taken in the copy.

    So this keeps the interpreter's lock, for which each other thread waits as it leaves a library.
    """
    interval, copy, own_id = sys.getswitchinterval(), -1, ctypes.c_long()
    with suppress(OSError):  # It tells where glibc keeps this thread's number.
        _call(_PRCTL, _PR_GET_TID_ADDRESS, ctypes.addressof(own_id))
    pools, parent = [*_openblas_pools()], os.getpid()
    ctypes.pythonapi.PyOS_BeforeFork()
    try:
        sys.setswitchinterval(2 * _QUIET_S)
        time.sleep(interval)  # No thread then waits by the old interval.
        deadline = time.monotonic() + _QUIET_S
        while any(map(_is_busy, threading.enumerate())):
            if time.monotonic() > deadline:
                raise OSError("another of the script's threads is busy in native code")
            _holding_libc.usleep(200)
        if not (copy := _call(_CLONE, _AS_A_FORK, 0, 0, own_id.value)):
            _run_hooks_of_fork(parent, pools)
    finally:
        getattr(ctypes.pythonapi, "PyOS_AfterFork_Parent" if copy else "PyOS_AfterFork_Child")()
        sys.setswitchinterval(interval + 5e-7)  # It rounds down to a microsecond.
    return copy


def _openblas_pools() -> Iterator[ctypes.c_int]:
    """Each is true while that library has threads."""
    for path in {*re.findall(r"/.*openblas.*", _maps())}:
        with suppress(OSError, ValueError):
            yield ctypes.c_int.in_dll(ctypes.CDLL(path, os.RTLD_NOLOAD), "blas_server_avail")


def _run_hooks_of_fork(parent: int, pools: Collection[ctypes.c_int]) -> None:
    """Only glibc's `fork` runs those of native libraries. Here it finds itself in the child."""
    try:
        _call(_PRCTL, _PR_SET_PDEATHSIG, signal.SIGKILL)  # First, as a hook may hang.
        if os.getppid() != parent:
            raise ProcessLookupError
        for has_threads in pools:  # Or else its hook would wait for them to end.
            has_threads.value = 0
        is_fork = (_LOAD, 0, 0, _ARGUMENTS_AT), (_IF_EQUAL, 0, 1, _AS_A_FORK | signal.SIGCHLD)
        _filter_system_calls(
            [(_LOAD, 0, 0, _NUMBER_AT), (_IF_EQUAL, 0, 3, _CLONE), *is_fork, _PRETEND, _ALLOW]
        )
        if _runs_hooks and _holding_libc.fork():
            raise OSError
    except BaseException:
        os._exit(1)


def _maps() -> str:
    return Path("/proc/self/maps").read_text(errors="replace")


def _is_busy(thread: threading.Thread) -> bool:
    if thread is threading.current_thread() or thread.name.startswith("cotune"):
        return False
    text = ctypes.create_string_buffer(128)
    file = _holding_libc.open(f"/proc/self/task/{thread.native_id}/stat".encode(), os.O_RDONLY)
    is_alive = _holding_libc.read(file, text, ctypes.c_size_t(len(text))) > 0
    _holding_libc.close(file)
    return is_alive and not text.raw.rpartition(b") ")[2].startswith(b"S")


def _contain(descriptors: Collection[int], addresses: Collection[int]) -> None:
    try:
        if torch.multiprocessing.get_sharing_strategy() == "file_system":  # type: ignore[no-untyped-call]
            _kept.extend(it for it in gc.get_objects() if issubclass(type(it), torch.Tensor))
        gc.freeze()  # No finalizer of the original's garbage is to run.
        for number in signal.valid_signals():
            if callable(signal.getsignal(number)):
                signal.signal(number, signal.SIG_DFL)
        with suppress(OSError):  # If memory runs out, the copy is the one to go.
            Path("/proc/self/oom_score_adj").write_text("1000")
        # Unlike 0, a limit of one byte also keeps a core from being piped to a program.
        most = 1 if resource.getrlimit(resource.RLIMIT_CORE)[1] else 0
        resource.setrlimit(resource.RLIMIT_CORE, (most, most))
        _detach_files(descriptors)
        _detach_shared_memory(addresses)
        _filter_system_calls(_filter())
        sys.dont_write_bytecode = True
        sys.addaudithook(_refuse_pipes)
    except BaseException:
        os._exit(1)


def _detach_files(kept: Collection[int]) -> None:
    """One that is only read gets a position of its own. All else leads nowhere."""
    paths, nowhere = list(Path("/proc/self/fd").iterdir()), os.open(os.devnull, os.O_RDWR)
    for path in paths:
        if (number := int(path.name)) in kept or not path.is_symlink():
            continue
        flags = fcntl.fcntl(number, fcntl.F_GETFL)
        own = nowhere
        with suppress(OSError):  # A namespace's has no position, and some cannot be opened again.
            if path.is_file() and not flags & (os.O_ACCMODE | os.O_PATH):
                position = os.lseek(number, 0, os.SEEK_CUR)
                os.lseek(own := os.open(path, os.O_RDONLY), position, os.SEEK_SET)
        os.dup2(own, number)
        if own != nowhere:
            os.close(own)


def _detach_shared_memory(kept: Collection[int]) -> None:
    """A write to a mapped file, or to much that other processes see, then ends the copy."""
    for line in _maps().splitlines():
        span, rights, *_ = line.split()
        start, stop = (int(each, 16) for each in span.split("-"))
        if rights[1::2] != "ws" or start in kept:
            continue
        make_read_only(start, size := stop - start)
        if size <= _SMALL_BYTES and " /dev/" in line:
            content = ctypes.string_at(start, size)
            flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | _MAP_FIXED
            _call(_MMAP, start, size, mmap.PROT_READ | mmap.PROT_WRITE, flags, -1)
            ctypes.memmove(start, content, size)


def make_read_only(start: int, size: int) -> None:
    _call(_MPROTECT, start, size, mmap.PROT_READ)


def _refuse_pipes(event: str, arguments: tuple[Any, ...]) -> None:
    """To the filter a named pipe is a file, but whoever reads it takes its data from others."""
    is_named = event == "open" and not isinstance(arguments[0], int)
    if is_named and os.path.exists(arguments[0]) and stat.S_ISFIFO(os.stat(arguments[0]).st_mode):
        raise PermissionError(arguments[0])


def _filter_system_calls(instructions: Iterable[tuple[int, int, int, int]]) -> None:
    code = b"".join(struct.pack("HBBI", *it) for it in instructions)
    held = ctypes.create_string_buffer(code)
    program = ctypes.create_string_buffer(struct.pack("HP", len(code) // 8, ctypes.addressof(held)))
    _call(_PRCTL, _PR_SET_NO_NEW_PRIVS, 1)
    if _call(_SECCOMP, _SET_MODE_FILTER, _FOR_ALL_THREADS, ctypes.addressof(program)):
        raise OSError  # A thread could not be given it.


def _filter() -> Iterator[tuple[int, int, int, int]]:
    """Each instruction has its code, the jumps if its test holds and if not, and a value."""
    yield from ((_LOAD, 0, 0, _ARCHITECTURE_AT), (_IF_EQUAL, 1, 0, _X86_64), _REFUSE)
    yield _LOAD, 0, 0, _NUMBER_AT
    harmless = _ON_DESCRIPTORS, _ON_METADATA, _ON_MEMORY, _ON_OWN_THREADS, _ON_CLOCKS, _QUESTIONS
    for number in sum(harmless, ()):
        yield from ((_IF_EQUAL, 0, 1, number), _ALLOW)
    for number in _SYNCS:
        yield from ((_IF_EQUAL, 0, 1, number), _PRETEND)
    # The tests of one argument end in `_ALLOW`, or else jump past it.
    for number, argument, *tests in (
        (_OPENAT, 2, (_IF_ANY_BIT, 1, 0, _WRITING)),
        (_CLONE, 0, (_IF_ANY_BIT, 0, 1, _CLONE_THREAD)),
        (_MADVISE, 2, (_IF_EQUAL, 1, 0, _MADV_REMOVE)),
        (_FCNTL, 1, (_IF_EQUAL, 1, 0, _F_DUPFD_CLOEXEC), (_IF_ABOVE, 1, 0, fcntl.F_SETFL)),
        (_PRLIMIT, 0, (_IF_EQUAL, 0, 1, 0)),
    ):
        yield _IF_EQUAL, 0, len(tests) + 3, number
        yield from ((_LOAD, 0, 0, _ARGUMENTS_AT + 8 * argument), *tests, _ALLOW, _REFUSE)
    yield _REFUSE


def _call(number: int, *arguments: int) -> int:
    call = ctypes.PYFUNCTYPE(ctypes.c_long, *[ctypes.c_long] * 7)(("syscall", _libc))
    if (result := call(number, *arguments, *[0] * (6 - len(arguments)))) == -1:
        raise OSError(f"the kernel has refused system call {number}")
    return int(result)
