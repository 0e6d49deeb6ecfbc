"""A test process that is killed, as at a timeout, leaves no fork server and no worker behind."""

import contextlib
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest


def hang():
    print(flush=True)
    signal.pause()


def runs(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE


@pytest.mark.parametrize("kind", ["launcher", "cluster"])
def test_forked_processes_end_with_the_program_that_started_them(tmp_path, kind):
    command, root = [sys.executable, "-m", __name__, kind, tmp_path], Path(__file__).parents[1]
    with subprocess.Popen(command, cwd=root, stdout=subprocess.PIPE) as program:
        assert program.stdout.readline()
        started = psutil.Process(program.pid).children(recursive=True)
        program.kill()
    deadline = time.monotonic() + 30
    while (left := list(filter(runs, started))) and time.monotonic() < deadline:
        time.sleep(0.05)
    for each in left:
        each.kill()
    assert len(started) >= 2 and not left


if __name__ == "__main__":
    if sys.argv[1] == "launcher":
        from tests.pytorch.launching import Launcher

        Launcher(Path(sys.argv[2]), "cotune").start(0, hang)
    else:
        from rigs.live import Live

        Live(Path(sys.argv[2]), 1.0).start("worker", hang)
    signal.pause()
