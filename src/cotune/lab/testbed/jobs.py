"""One job of a live run: its hosts, its worker processes, and when it is over."""

import asyncio
import time
from collections import defaultdict
from functools import partial

import msgspec

from cotune.core.tickets import Address, Ticket
from cotune.history.events import JobSubmitted
from cotune.lab.scenario.faults import ScheduledFault, Target
from cotune.lab.scenario.model import ModelJob, ReplayJob
from cotune.lab.testbed.fork_server import Order
from cotune.lab.testbed.layout import Berth, Ranks, berths, machine_for
from cotune.lab.testbed.meters import count_job
from cotune.lab.testbed.network import Host
from cotune.lab.testbed.nodes import Node
from cotune.lab.testbed.processes import Forks, Process, start_module
from cotune.lab.testbed.stage import Stage
from cotune.worker.core.round_roster import TOO_LATE

# Below the kernel's range for outgoing connections, so it is free when a lead restarts.
_LEAD_PORT = 7000
# How long the others get to exit, once one worker has said that the job is done.
_EXIT_GRACE_S = 10.0


class LiveJob:
    """The part of a job that runs on this machine."""

    def __init__(
        self, stage: Stage, job: ReplayJob | ModelJob, number: int, forks: Forks, per_process: int
    ) -> None:
        self.name = job.name
        self.failed = False
        self._stage = stage
        self._job = job
        self._forks = forks
        self._ticket: Ticket
        self._ticket_file = stage.scratch / f"ticket-{number}.json"
        self._running = False
        self._hosts: dict[int, list[Host]] = defaultdict(list)
        self._by_rank: dict[int, Node] = {}
        self._lead: Address
        for berth in berths(stage.scenario, job, per_process):
            machine = machine_for(number + job.pods.index(berth.pod), stage.machines)
            if machine == stage.network.machine:
                address = self._settle(berth, number).address
            else:
                address = stage.network.new_address(berth.pod, machine)
            if berth.processes[0][0] == 0:
                self._lead = Address(address, _LEAD_PORT)

    def candidates(self, target: Target) -> list[Node]:
        node = self._by_rank.get(int(target.which))
        return [node] if node else []

    async def resolve(self, fault: ScheduledFault) -> list[Node]:
        return self.candidates(fault.target) if self._running else []

    async def run(self, ticket: Ticket) -> None:
        job, pods = self._job, tuple(self._job.pod_sizes)
        if not self._by_rank:
            return
        self._ticket = ticket
        self._ticket_file.write_bytes(msgspec.json.encode(ticket))
        await self._stage.until(job.start)
        if 0 in self._by_rank:
            self._stage.history.write(
                JobSubmitted(time.time(), job.name, job.workers, pods, job.target_loss, job.weight)
            )
        counting = asyncio.create_task(count_job(self._stage, job.name, self._hosts))
        nodes = dict.fromkeys(self._by_rank.values())
        workers = {asyncio.create_task(node.run()): node for node in nodes}
        self._running = True
        try:
            await self._await_end(workers)
        finally:
            self._running = False
            for task in (counting, *workers):
                task.cancel()

    async def _await_end(self, workers: dict[asyncio.Task[int], Node]) -> None:
        """A worker that fails with no fault to blame fails the job: a restart would hide a bug."""
        ended: set[asyncio.Task[int]] = set()
        while workers and not ended:
            ended, _ = await asyncio.wait(workers, return_when=asyncio.FIRST_COMPLETED)
            self._running = False
            ended -= _drop_latecomers(workers)
        if workers and all(task.result() == 0 for task in ended):
            ended, _ = await asyncio.wait(workers, timeout=_EXIT_GRACE_S)
            ended -= _drop_latecomers(workers)
        for task in ended:
            if code := task.result():
                node, self.failed = workers[task], True
                self._stage.note(
                    f"A worker of {self.name} exited with code {code}: "
                    f"{node.last_words()} (see {node.log})"
                )
                return

    def _settle(self, berth: Berth, number: int) -> Host:
        host = self._stage.network.add_host(berth.pod)
        self._hosts[berth.pod].append(host)
        for ranks in berth.processes:
            name = f"job-{number}-rank-{ranks[0]}"
            node = Node(name, host, self._stage.logs, partial(self._launch, ranks))
            self._by_rank |= dict.fromkeys(ranks, node)
        return host

    async def _launch(self, ranks: Ranks, node: Node) -> Process:
        if isinstance(self._job, ModelJob):
            return self._launch_model(self._job, ranks[0], node)
        order = Order(
            ticket=self._ticket,
            ranks=ranks,
            lead=self._lead,
            address=node.host.address,
            namespace=node.host.namespace.path,
            history=str(self._stage.out),
            log=str(node.log),
            clock_offset=str(node.clock_offset) if node.clock_offset else None,
            restarted=node.starts > 0,
        )
        return await self._forks.start(order)

    def _launch_model(self, job: ModelJob, rank: int, node: Node) -> Process:
        environment = {
            "RANK": str(rank),
            "WORLD_SIZE": str(job.workers),
            "MASTER_ADDR": self._lead.host,
            "COTUNE_PORT": str(self._lead.port),
            "COTUNE_HOST": node.host.address,
            "COTUNE_POD": str(job.pod_of(rank)),
            "COTUNE_TICKET": str(self._ticket_file),
            "COTUNE_HISTORY": str(self._stage.out),
        }
        arguments = workload_command(job, self._stage.scenario.seed)
        return start_module(node.host, arguments, node.log, environment, node.clock_offset)


def _drop_latecomers(workers: dict[asyncio.Task[int], Node]) -> set[asyncio.Task[int]]:
    """The job may end while it does without a worker, which is then turned away."""
    failed = (task for task in workers if task.done() and task.result())
    late = {task for task in failed if TOO_LATE.why in workers[task].last_words()}
    for task in late:
        del workers[task]
    return late


def workload_command(job: ModelJob, seed: int) -> list[str]:
    options = {
        "target_loss": job.target_loss,
        "seed": seed,
        "max_accumulation": job.max_accumulation,
        "min_bits": job.min_bits,
        "tolerance": job.tolerance,
        "family": job.family,
        "weight": job.weight,
        "checkpoint_every": job.checkpoint_every,
    }
    command = ["cotune.lab.workloads", job.model]
    for key, value in (options | job.options).items():
        if value is not None and value is not False:
            values = value if isinstance(value, list) else [] if value is True else [value]
            command += [f"--{key.replace('_', '-')}", *map(str, values)]
    return command
