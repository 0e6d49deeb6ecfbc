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
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from types import SimpleNamespace

import grpc
import numpy as np
import pytest
import scipy.fft
import torch
from threadpoolctl import threadpool_limits

from cotune.torch import containment, seccomp
from tests.pytorch.launching import Launcher

pytestmark = pytest.mark.filterwarnings("ignore:.*fork")
LIBC = ctypes.CDLL(None)


def read_the_pipe(at):
    os.read(os.open(at.folder / "pipe", os.O_RDONLY | os.O_NONBLOCK), 9)


def read_the_pipe_natively(at):
    pipe = LIBC.open(bytes(at.folder / "pipe"), os.O_RDONLY | os.O_NONBLOCK)
    LIBC.read(pipe, ctypes.create_string_buffer(9), 9)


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
    "read a named pipe natively": read_the_pipe_natively,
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
    monkeypatch.setattr(seccomp, "program", lambda for_hooks: b"\xff" * 8)
    with pytest.raises(containment.NoCopy, match="could not be contained"):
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
        containment.fork([writing], [np.frombuffer(report, np.uint8).ctypes.data])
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
    is_done = holds_soon(lambda: report[0], 20)
    copy.kill()
    return is_done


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


def test_without_the_native_module_no_copy_is_made(monkeypatch):
    monkeypatch.setattr(containment, "_IS_BUILT", False)
    with pytest.raises(containment.NoCopy, match="not built"):
        containment.fork()


def test_a_copy_finalizes_other_threads_locals_to_no_effect(tmp_path):
    local = threading.local()

    def begin():
        local.scratch = tempfile.TemporaryDirectory(dir=tmp_path)
        local.log = (tmp_path / "log").open("w")
        local.log.write("once")

    with ThreadPoolExecutor(1) as thread:
        thread.submit(begin).result()
        assert in_a_copy(bool, mmap.mmap(-1, 1)) == 0
        assert len(os.listdir(tmp_path)) == 2
        thread.submit(lambda: (local.log.close(), local.scratch.cleanup())).result()
    assert (tmp_path / "log").read_text() == "once"


def fork_with_hooks_that_write(path):
    with path.open("wb", 0) as file:
        write, report = partial(file.write, b"!"), mmap.mmap(-1, 1)
        hook = ctypes.CFUNCTYPE(None)(write)
        LIBC["__register_atfork"](hook, None, hook, None)
        os.register_at_fork(after_in_child=lambda: (write(), report.write(b"r")))
        in_a_copy(bool, report)
    return path.read_bytes(), report[:]


def test_hooks_run_only_once_the_copy_is_contained(tmp_path):
    work = partial(fork_with_hooks_that_write, tmp_path / "log")
    assert Launcher(tmp_path, "ddp", workers=1).run(work) == [(b"", b"r")]


def fork_beside_grpc():
    containment._PATIENCE_S = 1.0
    server, echo = grpc.server(ThreadPoolExecutor(1)), lambda it, _: it
    methods = {"echo": grpc.unary_unary_rpc_method_handler(echo)}
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("log", methods)])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    with grpc.insecure_channel(f"127.0.0.1:{port}") as channel:
        call, report = partial(channel.unary_unary("/log/echo"), timeout=20), mmap.mmap(-1, 1)
        call(b"before")
        in_a_copy(lambda: report.write(b"!"), report)
        answer = call(b"after")
    server.stop(0).wait()
    return report[:], answer


def test_a_fork_leaves_the_originals_grpc_working(tmp_path):
    assert Launcher(tmp_path, "ddp", workers=1).run(fork_beside_grpc) == [(b"!", b"after")]


def test_no_thread_meets_a_lock_that_it_has_given_up(tmp_path):
    is_done = threading.Event()

    def lock_again_and_again():
        while not is_done.is_set():
            with (tmp_path / "data").open("ab") as file:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                time.sleep(0.001)

    with ThreadPoolExecutor(1) as thread:
        locking = thread.submit(lock_again_and_again)
        codes = [in_a_copy(bool, mmap.mmap(-1, 1)) for _ in range(5)]
        is_done.set()
    assert codes == [0] * 5 and not locking.exception()


def test_a_copy_reads_a_mapped_file_and_keeps_no_lock_on_it(tmp_path):
    (path := tmp_path / "data").write_bytes(b"bytes")
    report = mmap.mmap(-1, 5)
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        fcntl.flock(file, fcntl.LOCK_EX)
        if not (copy := containment.fork(addresses=[np.frombuffer(report, np.uint8).ctypes.data])):
            report[:] = mapped[:]
            time.sleep(600)
    try:
        with path.open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        assert holds_soon(lambda: report[:] == b"bytes", 20)
    finally:
        copy.kill()


def fork_with_a_signal_in_a_hook():
    lock, heard = threading.Lock(), []

    def handle(*_):
        heard.append(lock.locked())
        raise TimeoutError

    def take_and_signal():
        lock.acquire()
        other.submit(signal.raise_signal, signal.SIGUSR1).result()  # Blocking it here is vain.
        time.sleep(0.01)

    signal.signal(signal.SIGUSR1, handle)
    with ThreadPoolExecutor(1) as other:
        other.submit(bool).result()
        os.register_at_fork(before=take_and_signal, after_in_parent=lock.release)
        with pytest.raises(TimeoutError):
            in_a_copy(bool, mmap.mmap(-1, 1))
    return heard


def test_a_handler_runs_once_the_forks_locks_are_free_and_its_exception_comes_out(tmp_path):
    assert Launcher(tmp_path, "ddp", workers=1).run(fork_with_a_signal_in_a_hook) == [[False]]


def fork_while_threads_come_and_go():
    """From Python 3.13, such a thread waits for the fork's lock, and keeps the interpreter's."""
    is_done = threading.Event()

    def churn():
        while not is_done.is_set():
            (short := threading.Thread(target=time.sleep, args=[0.001])).start()
            short.join()

    faulthandler.dump_traceback_later(60, exit=True, file=sys.__stderr__)
    (thread := threading.Thread(target=churn)).start()
    codes = {in_a_copy(bool, mmap.mmap(-1, 1)) for _ in range(20)}
    is_done.set()
    thread.join()
    return codes


def test_a_fork_hangs_no_thread_that_begins_or_ends(tmp_path):
    assert Launcher(tmp_path, "ddp", workers=1).run(fork_while_threads_come_and_go) == [{0}]


def fork_beside_openmp():
    torch.set_num_threads(2)
    tiny, report = torch.full([1 << 18], 1e-40), mmap.mmap(-1, 1)
    tiny.mul(1.5)
    torch.set_flush_denormal(True)  # On this thread, and on any that it starts from now on.
    before = tiny.mul(1.5).view(torch.int32).count_nonzero().item()
    in_a_copy(lambda: report.write_byte(int((tiny + torch.get_num_threads()).mean())), report)
    return tiny.mul(1.5).view(torch.int32).count_nonzero().item() - before, report[0]


def test_the_original_keeps_its_openmp_threads_and_the_copy_has_its_own(tmp_path):
    assert Launcher(tmp_path, "ddp", workers=1).run(fork_beside_openmp) == [(0, 2)]
