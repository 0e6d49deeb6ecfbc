"""A contained copy of the process can compute, and leaves no trace."""

import contextlib
import ctypes
import faulthandler
import fcntl
import mmap
import multiprocessing
import os
import select
import signal
import socket
import subprocess
import sys
import threading
import time
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
import scipy.fft
import torch
from threadpoolctl import threadpool_limits

from cotune.torch import containment
from tests.pytorch.launching import Launcher

pytestmark = pytest.mark.filterwarnings("ignore:.*fork")
LIBC = ctypes.CDLL(None)


def read_the_pipe(at):
    os.read(os.open(at.folder / "pipe", os.O_RDONLY | os.O_NONBLOCK), 9)


def connect(at):
    socket.socket(socket.AF_UNIX).connect(at.listener.getsockname())


def make_a_child(at):
    if not os.fork():
        os._exit(0)
    at.report[0] = 1


ACTS = {
    "write to an open file": lambda at: os.write(at.log.fileno(), b"more"),
    "move an open file's position": lambda at: at.read.read(3),
    "make a file natively": lambda at: LIBC.creat(bytes(at.folder / "new"), 0o600),
    "cut a file natively": lambda at: LIBC.open(bytes(at.folder / "data"), os.O_TRUNC),
    "delete a file natively": lambda at: LIBC.unlink(bytes(at.folder / "data")),
    "make a folder": lambda at: (at.folder / "new").mkdir(),
    "lock a file": lambda at: at.report.write(fcntl.lockf(at.read, fcntl.LOCK_SH) or b"1"),
    "write to a mapped file": lambda at: at.mapped.fill(0),
    "write to a shared tensor": lambda at: at.large.fill_(0),
    "count in shared memory": lambda at: setattr(at.counter, "value", 1),
    "take a lock": lambda at: at.lock.acquire(),
    "use a socket": lambda at: (os.write(at.near.fileno(), b"x"), os.read(at.far.fileno(), 9)),
    "read a named pipe": read_the_pipe,
    "connect": connect,
    "signal": lambda at: os.kill(os.getppid(), signal.SIGUSR1),
    "run a program": lambda at: subprocess.run(["touch", at.folder / "new"], check=False),
    "fork": make_a_child,
}


def in_a_copy(act, report):
    if not (copy := containment.fork(addresses=[np.frombuffer(report, np.uint8).ctypes.data])):
        with contextlib.suppress(BaseException):
            act()
        os._exit(0)
    return copy.wait()


@pytest.mark.parametrize("act", ACTS)
def test_a_copy_changes_nothing(tmp_path, act):
    (path := tmp_path / "data").write_bytes(b"bytes")
    os.mkfifo(tmp_path / "pipe")
    at, heard = SimpleNamespace(folder=tmp_path, report=mmap.mmap(-1, 1)), []
    at.mapped, at.large = np.memmap(path, mode="r+"), torch.ones(1 << 16).share_memory_()
    at.lock, at.counter = multiprocessing.Lock(), multiprocessing.RawValue("i")
    with contextlib.ExitStack() as stack:
        enter = stack.enter_context
        at.log, at.read = enter(path.open("ab")), enter(path.open("rb", 0))
        at.near, at.far = map(enter, socket.socketpair())
        at.listener = enter(socket.socket(socket.AF_UNIX))
        at.listener.bind(""), at.listener.listen(), at.listener.setblocking(False)
        (pipe := enter((tmp_path / "pipe").open("r+b", 0))).write(b"a"), at.near.send(b"a")
        before = signal.signal(signal.SIGUSR1, lambda *_: heard.append(1))
        stack.callback(signal.signal, signal.SIGUSR1, before)
        assert in_a_copy(lambda: ACTS[act](at), at.report) in (0, -signal.SIGSEGV)
        pipe.write(b"b"), at.near.send(b"b")
        assert pipe.read(9) == at.far.recv(9) == b"ab" and at.read.read() == b"bytes"
        with pytest.raises(BlockingIOError):
            at.listener.accept()
    assert sorted(os.listdir(tmp_path)) == ["data", "pipe"]
    assert at.large.all() and at.lock.acquire(False)
    assert not (heard or at.counter.value or at.report[0])


def test_a_copy_that_cannot_be_contained_runs_nothing(tmp_path, monkeypatch):
    monkeypatch.setattr(containment, "_SET_MODE_FILTER", 99)
    with pytest.raises(OSError, match="could not be contained"):
        in_a_copy((tmp_path / "new").touch, mmap.mmap(-1, 1))
    assert not os.listdir(tmp_path)


def fork_beside_a_product():
    threadpool_limits(2, "blas")
    square, is_done = np.ones((300, 300)), threading.Event()

    def multiply():
        while not is_done.is_set():
            square @ square

    (thread := threading.Thread(target=multiply, daemon=True)).start()
    faulthandler.dump_traceback_later(30, exit=True, file=sys.__stderr__)
    report = mmap.mmap(-1, 1)
    for _ in range(10):
        in_a_copy(lambda: report.write_byte(report[0] + int((square @ square).all())), report)
    is_done.set()
    thread.join()
    return report[0]


def test_a_fork_hangs_no_thread_that_is_in_blas_and_the_copy_has_blas_too(tmp_path):
    assert Launcher(tmp_path, "ddp", workers=1).run(fork_beside_a_product) == [10]


def fork_with_native_hooks():
    ran, report = [], mmap.mmap(-1, 3)
    hooks = [ctypes.CFUNCTYPE(None)(partial(ran.append, it)) for it in b"bpc"]
    LIBC["__register_atfork"](*hooks, None)
    in_a_copy(lambda: report.write(bytes(ran)), report)
    return bytes(ran), report[:]


def test_a_native_librarys_hooks_run_only_in_the_copy(tmp_path):
    assert Launcher(tmp_path, "ddp", workers=1).run(fork_with_native_hooks) == [(b"", b"bc\0")]


def fork_with_a_hook_that_hangs():
    containment._PATIENCE_S, report = 1.0, mmap.mmap(-1, 1)
    LIBC["__register_atfork"](LIBC.pause, None, None, None)
    in_a_copy(lambda: report.write(b"!"), report)
    return report[:]


def test_a_copy_does_without_hooks_that_hang(tmp_path):
    assert Launcher(tmp_path, "ddp", workers=1).run(fork_with_a_hook_that_hangs) == [b"!"]


def holds_soon(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (is_so := condition()) and time.monotonic() < deadline:
        time.sleep(0.01)
    return is_so


def kill_a_worker_whose_copy_is_in_a_hook():
    report, (reading, writing) = mmap.mmap(-1, 4), os.pipe()

    def hang():
        report.write(os.getpid().to_bytes(4))
        LIBC.pause()

    if not (worker := os.fork()):
        LIBC["__register_atfork"](hook := ctypes.CFUNCTYPE(None)(hang), None, None, None)
        containment.fork()
        os._exit(bool(hook))
    os.close(writing)
    assert holds_soon(lambda: any(report[:]), 30)
    os.kill(worker, signal.SIGKILL)
    if not (has_ended := select.select([reading], [], [], 10)[0]):
        os.kill(int.from_bytes(report), signal.SIGKILL)
    return bool(has_ended)


def test_a_copy_that_hangs_in_a_hook_dies_with_its_worker(tmp_path):
    assert Launcher(tmp_path, "ddp", workers=1).run(kill_a_worker_whose_copy_is_in_a_hook) == [True]


def fork_beside_the_threads_of_an_fft():
    containment._PATIENCE_S, report = 0.5, mmap.mmap(-1, 1)
    (transform := partial(scipy.fft.fft2, np.ones((256, 256)), workers=2))()
    if not (copy := containment.fork(addresses=[np.frombuffer(report, np.uint8).ctypes.data])):
        report[0] = transform().any().item()
        os._exit(0)
    is_done = holds_soon(lambda: report[0], 1)
    copy.kill()
    return is_done


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its pool has no threads there")
def test_a_copy_has_scipys_threaded_fft(tmp_path):
    assert Launcher(tmp_path, "ddp", workers=1).run(fork_beside_the_threads_of_an_fft) == [1]


def test_a_copy_reads_files_and_has_threads(tmp_path):
    (path := tmp_path / "data").write_bytes(b"bytes")
    report, lock = mmap.mmap(-1, 8), multiprocessing.Lock()

    def read():
        with lock:
            report.write(held.read() + path.read_bytes())

    with path.open("rb", 0) as held:
        held.read(2)
        in_a_copy(
            lambda: [it() for t in [threading.Thread(target=read)] for it in (t.start, t.join)],
            report,
        )
    assert report[:] == b"tesbytes"


def test_an_open_file_with_no_position_does_not_prevent_a_copy():
    report = mmap.mmap(-1, 1)
    with open("/proc/self/ns/net", "rb", 0):
        assert in_a_copy(lambda: report.write(b"1"), report) == 0
    assert report[:] == b"1"
