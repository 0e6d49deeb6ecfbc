"""Ties the processes of multiprocessing's fork server to the program that asked for them."""

import os
import signal
from multiprocessing import forkserver

from cotune.lab.testbed.sandbox import system_call

_PR_SET_PDEATHSIG = 1


def end_with_parent() -> None:
    """Call it first in each forked process.

    The server runs until a pipe has no writer, and gives every child one. Without the child's, it
    ends with the program, however that ends; and the kernel then kills the child, even if stopped.
    """
    system_call("prctl", _PR_SET_PDEATHSIG, signal.SIGKILL)
    server = vars(forkserver._forkserver)
    os.close(server["_forkserver_alive_fd"])
    server["_forkserver_alive_fd"] = None
