"""Forks a copy of the process that can compute and read files, and can change nothing else.

The kernel sees to that, so it holds for native code too. One call of _containment.c forks and
contains the copy: no hook or finalizer runs there before that, and no Python runs in the original
meanwhile. journal/twins.md has the design.
"""

import ctypes
import gc
import mmap
import os
import re
import signal
import sys
import threading
import time
from _signal import getsignal  # type: ignore[import-not-found]
from array import array
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from multiprocessing.connection import wait
from pathlib import Path
from typing import Any, TypeVar

import torch
from threadpoolctl import ThreadpoolController

from cotune.torch import seccomp

try:
    from cotune.torch._containment import (
        call_holding_signals,
        fork_contained,
        has_seccomp,
        reset_thread_locals,
    )

    _IS_BUILT = True
except ImportError:
    _IS_BUILT = False

T = TypeVar("T")

_PATIENCE_S, _QUIET_S, _ASLEEP_S, _LOOK_S = 5.0, 0.25, 0.5, 0.02
_WAIT_FOR_CLONE = -1 << 31
_SIGNALS = tuple(map(int, signal.valid_signals()))
# A hook of `transport.segments` maps these again in the copy, as private memory.
_SEGMENTS = "/memfd:cotune-"

_libc = ctypes.CDLL(None)
# In a copy: tensors that may count their users in shared memory, and so must never be freed.
_kept: list[object] = []
# Native libraries' hooks, until a copy has failed in one, as by waiting for threads that it lacks.
_runs_hooks = True


class NoCopy(Exception):
    """Its text says why."""


def why_impossible() -> str:
    """Empty if copies can be made here."""
    if not _IS_BUILT:
        return "cotune's native module for forks is not built: it needs Linux, x86-64 and gcc"
    return "" if has_seccomp() else "the kernel allows no seccomp filter"


def holding_signals(work: Callable[[], T]) -> T:
    """No handler of the script's runs in `work`, so all that is caught there was raised there."""
    if not _IS_BUILT or threading.current_thread() is not threading.main_thread():
        return work()
    return call_holding_signals(bytes(_handled_signals()), work)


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

    def await_end(self, timeout_s: float) -> None:
        self._reaper.join(timeout_s)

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

    It dies with the calling thread, and must end by `os._exit`. Raises `NoCopy`.
    """
    if why := why_impossible():
        raise NoCopy(why)
    return holding_signals(lambda: _fork(descriptors, addresses))


def make_read_only(start: int, size: int) -> None:
    if _libc.mprotect(ctypes.c_void_p(start), ctypes.c_size_t(size), mmap.PROT_READ):
        raise OSError("the kernel would not protect this memory")


def _fork(descriptors: Collection[int], addresses: Collection[int]) -> Copy | None:
    global _runs_hooks
    try:
        maps, (reading, writing) = Path("/proc/self/maps").read_text(errors="replace"), os.pipe()
    except OSError as error:
        raise NoCopy(str(error)) from None
    with open(reading, "rb", 0) as heard, open(writing, "wb", 0) as told:
        openmp, collects = [*_loaded("libgomp", maps)], gc.isenabled()
        torch_threads = torch.get_num_threads()
        arrays = [*descriptors, writing], addresses, _scripts_threads(), _openblas_flags(maps)
        kept, mappings, threads, flags = (array("q", it).tobytes() for it in arrays)
        filters = seccomp.program(for_hooks=True), seccomp.program(for_hooks=False)
        pid, trouble = fork_contained(
            kept, mappings, threads, flags, *filters, _SEGMENTS, _runs_hooks, _QUIET_S, _PATIENCE_S
        )
        if not pid:
            try:
                _settle(collects)
                _mend_pools(openmp, torch_threads)
                told.write(b"!")
            except BaseException:
                os._exit(1)
            return None
        told.close()
        copy = Copy(pid) if pid > 0 else None
        if trouble or not copy:
            raise NoCopy(trouble)
        if (has_stirred := _stirs_soon(pid, reading)) and heard.read(1):
            return copy
    if has_stirred and copy.wait() == -signal.SIGKILL:
        raise NoCopy("the copy of the process was killed")
    copy.kill()
    if not _runs_hooks:
        raise NoCopy("the copy of the process hung or ended in a hook of `os.register_at_fork`")
    _runs_hooks = False
    return _fork(descriptors, addresses)


def _stirs_soon(pid: int, report: int) -> bool:
    """A native hook that waits for threads sleeps for good, so that is not waited out."""
    awake_at = began = time.monotonic()
    while not wait([report], _LOOK_S):
        now, is_asleep = time.monotonic(), False
        with suppress(OSError):
            is_asleep = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")[2][:1] == b"S"
        awake_at = awake_at if is_asleep and _runs_hooks else now
        if now > min(began + _PATIENCE_S, awake_at + _ASLEEP_S):
            return False
    return True


def _handled_signals() -> list[int]:
    return [number for number in _SIGNALS if callable(getsignal(number))]


def _scripts_threads() -> list[int]:
    others = (it for it in threading.enumerate() if it is not threading.current_thread())
    return [it.native_id for it in others if it.native_id and not it.name.startswith("cotune")]


def _loaded(name: str, maps: str) -> Iterator[ctypes.CDLL]:
    for path in {*re.findall(rf"/.*{name}.*", maps)}:
        with suppress(OSError):
            yield ctypes.CDLL(path, os.RTLD_NOLOAD)


def _openblas_flags(maps: str) -> Iterator[int]:
    """Each is true while a library has threads, for which its hook would wait. Some hide it."""
    for library in _loaded("openblas", maps):
        with suppress(ValueError):
            yield ctypes.addressof(ctypes.c_int.in_dll(library, "blas_server_avail"))


def _settle(collects: bool) -> None:
    """In the copy, which is contained, and has run its hooks."""
    if torch.multiprocessing.get_sharing_strategy() == "file_system":  # type: ignore[no-untyped-call]
        _kept.extend(it for it in gc.get_objects() if issubclass(type(it), torch.Tensor))
    gc.freeze()  # No finalizer of the original's garbage is to run.
    if collects:
        gc.enable()
    for number in _handled_signals():
        signal.signal(number, signal.SIG_DFL)
    sys.dont_write_bytecode = True


def _mend_pools(openmp: Collection[ctypes.CDLL], torch_threads: int) -> None:
    """Their threads are not in the copy. The original's are left alone."""
    # GNU OpenMP has no hook, and would wait for the pool that it keeps in thread-local memory.
    for library in openmp:
        threads, is_dynamic = library.omp_get_max_threads(), library.omp_get_dynamic()
        reset_thread_locals(library._handle)
        library.omp_set_num_threads(threads)
        library.omp_set_dynamic(is_dynamic)
    # LLVM's has one, which forgets the number of threads.
    if torch.get_num_threads() != (wanted := torch_threads if openmp or _runs_hooks else 1):
        torch.set_num_threads(wanted)
    if _runs_hooks:
        return
    ThreadpoolController().select(internal_api="openblas").limit(limits=1)
    if fft := sys.modules.get("scipy.fft"):
        fft.set_global_backend(_OneThreadFft)


class _OneThreadFft:
    """A backend of `scipy.fft`."""

    __ua_domain__ = "numpy.scipy.fft"

    @staticmethod
    def __ua_function__(method: Any, arguments: Any, options: dict[str, Any]) -> Any:
        fft = sys.modules["scipy.fft"]
        with fft.set_backend("scipy", only=True), fft.set_workers(1):
            return method(*arguments, **{n: it for n, it in options.items() if n != "workers"})
