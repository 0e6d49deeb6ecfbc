"""Private namespaces for a whole run, so that runs coexist and none leaves anything behind.

The run's processes live in a PID namespace whose first process dies with the program that the
user started. The kernel then kills the rest, and frees the network namespaces that they held.
"""

import ctypes
import os
import resource
import shutil
import signal
import sys
from pathlib import Path
from typing import NoReturn

from cotune.core.errors import CotuneError

NEW_MOUNTS = 0x0002_0000
NEW_USERS = 0x1000_0000
NEW_PIDS = 0x2000_0000
NEW_NETWORK = 0x4000_0000

_PRIVATE_RECURSIVELY = (1 << 18) | (1 << 14)
_NO_SUID_DEVICES_OR_PROGRAMS = 2 | 4 | 8
_SET_PARENT_DEATH_SIGNAL = 1
_FORWARDED = {signal.SIGINT, signal.SIGTERM, signal.SIGHUP}


class CannotRunLive(CotuneError):
    """This machine lacks something; the message says what."""


class NoNamespaces(CannotRunLive):
    """It cannot emulate links."""


def system_call(name: str, *arguments: object) -> None:
    """Make a call that the `os` module of Python 3.11 lacks."""
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments) != 0:
        number = ctypes.get_errno()
        raise OSError(number, f"{name}: {os.strerror(number)}")


def enter() -> None:
    """Go on in private namespaces, with no way out to any other network. Call before any thread.

    Like a daemon's start, this returns in a descendant. The calling process only forwards signals
    to it, and exits with its status.
    """
    require_tools()
    sys.stdout.flush()
    sys.stderr.flush()
    complaint, complain = os.pipe()
    # Only a process with one thread may make a user namespace, hence this first fork.
    if child := os.fork():
        os.close(complain)
        with open(complaint) as pipe:
            why = pipe.read()
        if why:
            os.waitpid(child, 0)
            raise NoNamespaces(f"this user may not make network namespaces here ({why})")
        _stand_by(child)
    os.close(complaint)
    try:
        _move_in(complain)
    except OSError as error:
        os.write(complain, str(error.strerror).encode())
        os._exit(1)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))


def require_tools() -> None:
    if sys.platform != "linux":
        raise NoNamespaces("emulated links need Linux")
    # Debian keeps `tc` off an ordinary user's PATH.
    os.environ["PATH"] = os.pathsep.join([*os.get_exec_path(), "/usr/sbin", "/sbin"])
    for tool, package in (("ip", "iproute2"), ("tc", "iproute2"), ("nsenter", "util-linux")):
        if shutil.which(tool) is None:
            raise NoNamespaces(f"emulated links need `{tool}`, from the package {package}")


def _move_in(complain: int) -> None:
    # A new session, so that Ctrl-C reaches the run once, and not each of its processes.
    os.setsid()
    _unshare()
    system_call("prctl", _SET_PARENT_DEATH_SIGNAL, signal.SIGKILL)
    if child := os.fork():
        os.close(complain)
        _stand_by(child)
    system_call("prctl", _SET_PARENT_DEATH_SIGNAL, signal.SIGKILL)
    system_call("mount", b"none", b"/", None, _PRIVATE_RECURSIVELY, None)
    system_call("mount", b"proc", b"/proc", b"proc", _NO_SUID_DEVICES_OR_PROGRAMS, None)
    os.close(complain)
    # This is process 1, which must reap orphans; the run itself is its child.
    if child := os.fork():
        _stand_by(child)


def _unshare() -> None:
    wanted = NEW_NETWORK | NEW_PIDS | NEW_MOUNTS
    try:
        system_call("unshare", wanted)
    except PermissionError:
        user, group = os.getuid(), os.getgid()
        system_call("unshare", wanted | NEW_USERS)
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {user} 1")
        Path("/proc/self/gid_map").write_text(f"0 {group} 1")


def _stand_by(child: int) -> NoReturn:
    for number in _FORWARDED:
        signal.signal(number, lambda received, _: os.kill(child, received))
    while True:
        ended, status = os.wait()
        if ended == child:
            code = os.waitstatus_to_exitcode(status)
            os._exit(code if code >= 0 else 128 - code)
