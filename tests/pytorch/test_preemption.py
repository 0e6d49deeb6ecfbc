"""What happens while a signal is held back."""

import ctypes
import os
import signal
import threading
import time

import pytest

from cotune.torch.engines import preemption
from tests.pytorch.launching import Launcher


@pytest.mark.parametrize(
    ("first", "second", "is_delivered"),
    [
        (signal.SIGINT, signal.SIGINT, True),
        (signal.SIGINT, signal.SIGTERM, True),  # As torchrun passes on a second Ctrl-C.
        (signal.SIGTERM, signal.SIGTERM, False),
    ],
)
def test_only_a_second_ctrl_c_cuts_the_wait_short(first, second, is_delivered, monkeypatch):
    monkeypatch.setattr(preemption, "_IMPATIENT_S", 0.01)
    monkeypatch.setattr(preemption.Preemption, "_remind", lambda *_: None)
    heard = []
    before = {n: signal.signal(n, lambda n, _: heard.append(n)) for n in {first, second}}
    held = preemption.Preemption(25, int, int, int)
    try:
        held.arm()
        signal.raise_signal(first)
        time.sleep(0.02)
        assert heard == []
        signal.raise_signal(second)
        assert heard == [first] * is_delivered
    finally:
        held.disarm()
        for number, handler in before.items():
            signal.signal(number, handler)


def in_native_code(folder):
    def save():
        (folder / "saved").touch()
        held.due.set()

    (held := preemption.Preemption(25, save, int, int)).arm()
    if not (child := os.fork()):  # Its signal is not this process's.
        signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
        signal.raise_signal(signal.SIGTERM)
    os.waitpid(child, 0)
    time.sleep(0.3)
    assert not held.pending
    lock, libc = ctypes.create_string_buffer(64), ctypes.CDLL(None)
    libc.pthread_mutex_lock(lock)
    threading.Timer(0.2, os.kill, (os.getpid(), signal.SIGTERM)).start()
    libc.pthread_mutex_lock(lock)


def test_a_signal_is_heard_and_takes_its_course_where_no_handler_can_run(tmp_path):
    (worker := Launcher(tmp_path, "ddp", 1).start(0, in_native_code, tmp_path)).process.join(30)
    code = worker.process.exitcode
    worker.kill()
    assert code == -signal.SIGTERM and (tmp_path / "saved").exists()


def test_a_loader_that_dies_as_the_signal_is_noted_is_not_heard_of(monkeypatch):
    monkeypatch.setattr(preemption.Preemption, "_remind", lambda *_: None)
    heard, numbers = [], (signal.SIGTERM, signal.SIGCHLD)
    before = {n: signal.signal(n, lambda n, _: heard.append(n)) for n in numbers}
    held = preemption.Preemption(25, lambda: signal.raise_signal(signal.SIGCHLD), int, int)
    try:
        held.arm()
        signal.raise_signal(signal.SIGTERM)
        held.deliver()
        assert heard == [signal.SIGTERM]
    finally:
        held.disarm()
        for number, handler in before.items():
            signal.signal(number, handler)


def test_a_loaders_death_does_not_throw_the_script_out_while_a_signal_is_held_back(monkeypatch):
    monkeypatch.setattr(preemption.Preemption, "_remind", lambda *_: None)
    heard, numbers = [], (signal.SIGTERM, signal.SIGCHLD)
    before = {n: signal.signal(n, lambda n, _: heard.append(n)) for n in numbers}
    held = preemption.Preemption(25, int, int, int)
    try:
        held.arm()
        with held.deaf_to_children():
            signal.raise_signal(signal.SIGTERM)
        signal.raise_signal(signal.SIGCHLD)
        held.deliver()
        assert heard == [signal.SIGTERM]
        signal.raise_signal(signal.SIGCHLD)
        assert heard == [*numbers]
    finally:
        held.disarm()
        for number, handler in before.items():
            signal.signal(number, handler)


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_child_is_ended_by_a_signal_that_comes_just_after_its_fork():
    before = signal.signal(signal.SIGTERM, signal.SIG_DFL)
    (held := preemption.Preemption(25, int, int, int)).arm()
    try:
        for _ in range(5):
            if not (child := os.fork()):
                time.sleep(2)
                os._exit(0)
            os.kill(child, signal.SIGTERM)
            assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == -signal.SIGTERM
    finally:
        held.disarm()
        signal.signal(signal.SIGTERM, before)


def off_the_main_thread(folder, has_handler, comes_back):
    def save():
        (folder / "saved").touch()
        held.due.set()
        is_saved.set()

    def script():
        held.arm()
        os.kill(os.getpid(), signal.SIGTERM)
        if comes_back:
            is_saved.wait()
            held.deliver()
        is_heard.wait()
        held.deliver()
        held.disarm()

    def handle(*_):
        heard.append((folder / "saved").exists())
        is_heard.set()

    heard, is_saved, is_heard = [], threading.Event(), threading.Event()
    held = preemption.Preemption(25, save, int, int)
    signal.signal(signal.SIGTERM, handle if has_handler else signal.SIG_DFL)
    (thread := threading.Thread(target=script)).start()
    thread.join()
    time.sleep(0.1)
    os._exit(heard != [True])


@pytest.mark.parametrize("comes_back", [True, False])
@pytest.mark.parametrize("has_handler", [False, True])
def test_a_job_off_the_main_thread_is_saved_before_a_signal_takes_its_course(
    tmp_path, has_handler, comes_back
):
    launcher = Launcher(tmp_path, "ddp", 1)
    worker = launcher.start(0, off_the_main_thread, tmp_path, has_handler, comes_back)
    worker.process.join(30)
    code = worker.process.exitcode
    worker.kill()
    assert code == (0 if has_handler else -signal.SIGTERM) and (tmp_path / "saved").exists()
