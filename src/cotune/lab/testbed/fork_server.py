"""Starts replay processes by forking one that has imported all they need.

Each then takes milliseconds to start and a few megabytes of its own. The run sends the scenario
and then orders on standard input, and reads reports from standard output. The argument is
the workers' niceness.
"""

import asyncio
import gc
import os
import select
import signal
import struct
import sys
import traceback
from pathlib import Path
from typing import NoReturn

import msgspec

from cotune.core.errors import CotuneError
from cotune.core.tickets import Address, Ticket
from cotune.lab.replay.process import run_workers
from cotune.lab.scenario.model import ReplayJob, Scenario
from cotune.lab.testbed.namespaces import Namespace
from cotune.lab.testbed.skew import follow_offset
from cotune.transport.certificates import context
from cotune.worker.placement import Placement

LENGTH = struct.Struct("=I")
# A process id, and its exit code; or STARTED, in answer to each order.
REPORT = struct.Struct("=ii")
STARTED = 1 << 16


class Order(msgspec.Struct, frozen=True, kw_only=True):
    ticket: Ticket
    ranks: tuple[int, ...]
    lead: Address
    address: str
    namespace: str
    history: str
    log: str
    clock_offset: str | None
    restarted: bool


def frame(message: Scenario | Order) -> bytes:
    body = msgspec.msgpack.encode(message)
    return LENGTH.pack(len(body)) + body


def serve(niceness: int) -> None:
    scenario = msgspec.msgpack.decode(_read_frame(), type=Scenario)
    jobs = {job.name: job for job in scenario.jobs if isinstance(job, ReplayJob)}
    # Otherwise each child's first collection touches, and so copies, every object.
    gc.collect()
    gc.freeze()
    woken, wake = os.pipe2(os.O_NONBLOCK)
    signal.signal(signal.SIGCHLD, lambda *_: None)
    signal.set_wakeup_fd(wake, warn_on_full_buffer=False)
    children = 0
    while True:
        if woken in select.select([sys.stdin, woken], [], [])[0]:
            os.read(woken, select.PIPE_BUF)
        else:
            order = msgspec.msgpack.decode(_read_frame(), type=Order)
            # Made here, they are shared by a job's workers, which saves each some megabytes.
            for listening in (False, True):
                context(order.ticket.key, listening)
            child = os.fork() or _work(order, jobs[order.ticket.job], scenario.seed, niceness)
            os.setpgid(child, child)
            children += 1
            _report(child, STARTED)
        while children and (ended := os.waitpid(-1, os.WNOHANG))[0]:
            children -= 1
            _report(ended[0], os.waitstatus_to_exitcode(ended[1]))


def _work(order: Order, job: ReplayJob, seed: int, niceness: int) -> NoReturn:
    code = 1
    try:
        os.nice(niceness)
        _leave_server(order)
        placements = [_placement(order, job, rank) for rank in order.ranks]
        asyncio.run(run_workers(job, seed, placements, order.restarted))
        code = 0
    except CotuneError as error:
        print(error, file=sys.stderr)
    except BaseException:
        traceback.print_exc()
    finally:
        sys.stderr.flush()
        os._exit(code)


def _leave_server(order: Order) -> None:
    signal.set_wakeup_fd(-1)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    log = os.open(order.log, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
    for standard in (sys.stdout, sys.stderr):
        os.dup2(log, standard.fileno())
    Namespace.at(order.namespace).move_in()
    if order.clock_offset is not None:
        follow_offset(Path(order.clock_offset))


def _placement(order: Order, job: ReplayJob, rank: int) -> Placement:
    return Placement(
        ticket=order.ticket,
        rank=rank,
        workers=job.workers,
        pod=job.pod_of(rank),
        lead=order.lead,
        host=order.address,
        history=Path(order.history),
        checkpoint_every=job.checkpoint_every,
    )


def _report(process: int, code: int) -> None:
    os.write(sys.stdout.fileno(), REPORT.pack(process, code))


def _read_frame() -> bytes:
    return _read_exactly(LENGTH.unpack(_read_exactly(LENGTH.size))[0])


def _read_exactly(size: int) -> bytes:
    data = b""
    while len(data) < size:
        data += os.read(sys.stdin.fileno(), size - len(data)) or sys.exit()
    return data


if __name__ == "__main__":
    serve(int(sys.argv[1]))
