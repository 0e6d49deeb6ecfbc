"""`cotune run`'s testbed, with each job's machines of eight workers dealt among the computers.

The testbed keeps a job's pod on one computer. There its 128 workers would all want a core at once.
"""

import asyncio
import subprocess
import sys
from itertools import count
from types import SimpleNamespace

import numpy as np

from cotune.history.events import SpineCounted
from cotune.history.files import read_file
from cotune.lab.testbed import jobs, machines, preflight, processes, run
from cotune.lab.testbed.fork_server import Order, frame
from cotune.lab.testbed.layout import Berth, machine_for
from cotune.lab.testbed.namespaces import Namespace, bring_up, route
from cotune.lab.testbed.network import NO_POD_ZONE, block

from .marks import mark_machine

_SERVER = "races.full_rank"
_MARK_EVERY_S = 2


def _berths(scenario, job, _per_process):
    size = scenario.hardware.workers_per_machine
    for first in range(0, job.workers, size):
        yield Berth(job.pod_of(first), [(rank,) for rank in range(first, first + size)])


class _Job(jobs.LiveJob):
    mtu = 1500

    def _settle(self, berth, number):
        host = super()._settle(berth, number)
        host.namespace.ip(f"link set {host.device} mtu {self.mtu}")
        self._stage.network.hub.ip(f"link set {host.address.removeprefix('10.')} mtu {self.mtu}")
        return host

    async def _launch(self, ranks, node):
        where = {"address": node.host.address, "namespace": node.host.namespace.path}
        files = {"history": str(self._stage.out), "log": str(node.log), "clock_offset": None}
        place = {"ticket": self._ticket, "ranks": ranks, "lead": self._lead}
        return await self._forks.start(Order(**place, **where, **files, restarted=False))


class _Mesh(machines.Machines):
    def lay_trunks(self, edge):
        """Traffic inside a pod goes straight to its computer, and not through the first."""
        super().lay_trunks(edge)
        outside, pods = Namespace(self.outside), range(len(edge.routers))
        for other in set(range(1, len(self.addresses))) - {self.this} if self.this else ():
            low, high = sorted((self.this, other))
            device, number = f"trunk{other}", low << 16 | high << 8 | NO_POD_ZONE
            outside.ip(
                f"link add {device} netns {edge.hub.path} mtu {_Job.mtu} type vxlan id {number} "
                f"nolearning remote {self.addresses[other]} dstport {machines._VXLAN_PORT}"
            )
            routes = (route(str(block(pod, other)), device) for pod in pods)
            edge.hub.ip(*bring_up(device, self.this == low), *routes)


async def _watch(stage):
    while True:
        mark_machine(stage.out, stage.network.machine)
        await asyncio.sleep(_MARK_EVERY_S)


def play(scenario, policy, out, names, mtu):
    """This computer's number, and whether no worker failed."""
    spread, turns = _Mesh.find(names) if names else None, count()
    _Job.mtu, run.LiveJob, run.watch_processors = mtu, _Job, _watch
    jobs.berths, jobs.machine_for = _berths, lambda _, size: machine_for(next(turns), size)
    processes.fork_server = SimpleNamespace(
        __name__=_SERVER,
        frame=frame,
        REPORT=processes.fork_server.REPORT,
        STARTED=processes.fork_server.STARTED,
    )
    preflight._check_workloads = lambda _scenario: None
    # With no orders it only loads. A cold disk would otherwise delay the first arrivals.
    subprocess.run([sys.executable, "-m", _SERVER], stdin=subprocess.DEVNULL, check=True)
    preflight.prepare(scenario)
    return spread.this if spread else 0, run.run_scenario(scenario, policy, out, 1, 1, spread)


def whole_history(out):
    """Each computer has counted its own part of what a job's pod sent. This adds those up."""
    events, parts = [], {}
    for path in out.glob("*.jsonl"):
        for event in read_file(path):
            if isinstance(event, SpineCounted):
                parts.setdefault((event.job, event.pod), {}).setdefault(path, []).append(event)
            else:
                events.append(event)
    for (job, pod), by_file in parts.items():
        series = [
            ([it.at for it in own], [it.sent_bytes for it in own]) for own in by_file.values()
        ]
        times, _ = max(series, key=lambda each: each[1][-1])
        sums = sum(np.interp(times, *each) for each in series)
        events += (
            SpineCounted(at, job, pod, float(it)) for at, it in zip(times, sums, strict=True)
        )
    return sorted(events, key=lambda event: event.at)
