"""One job of `faults.py`: its training script, and the launcher of its machines."""

import asyncio
import logging
import multiprocessing
import os
import time
from math import inf
from pathlib import Path

import msgspec

from cotune.core.tickets import Ticket
from cotune.lab.testbed.namespaces import Namespace
from cotune.lab.testbed.network import Network

PODS, MACHINES = 4, 8
MICRO_BATCH_S, ACCUMULATION = 0.04, 8
LEAD_PORT, POLL_S = 7000, 0.1

# Each worker begins with torch imported, and shares that memory with the others.
_forks = multiprocessing.get_context("forkserver")
_forks.set_forkserver_preload(["torch._dynamo", "cotune.torch", "benchmarks.faults"])


def train(namespace: str, environment: dict[str, str], folder: Path, machine: int) -> None:
    """A small classifier with exact sums. Sleep stands in for an accelerator's time."""
    import torch

    from cotune.torch import Job

    Namespace.at(namespace).move_in()
    os.environ.update(environment)
    rank, events = environment["RANK"], (folder / "events").open("a", buffering=1)
    logging.basicConfig(filename=folder / "log", format=f"%(created).3f {rank} %(message)s")

    def note_start(record: logging.LogRecord) -> bool:
        if " resumes after step " in record.getMessage():
            events.write(f"{record.created} {rank} 0\n")
        return True

    logging.getLogger().handlers[0].addFilter(note_start)
    torch.set_num_threads(1)
    torch.manual_seed(0)
    width, points = int(environment["WIDTH"]), torch.randn(8192, 32)
    samples = torch.utils.data.TensorDataset(points, points[:, :10].argmax(1))
    layers = torch.nn.Linear(32, width), torch.nn.GELU(), torch.nn.Linear(width, 10)
    model, slowness = torch.nn.Sequential(*layers), folder / f"slowness-{machine}"
    loader = torch.utils.data.DataLoader(samples, batch_size=4)
    optimizer = torch.optim.AdamW(model.parameters())
    job = Job(model, optimizer, loader, max_steps=10**6, accumulation=ACCUMULATION, min_bits=16)
    for step in job.steps():
        padding_s = MICRO_BATCH_S * (int(slowness.read_text() or 1) if slowness.exists() else 1)
        for inputs, labels in step:
            time.sleep(padding_s)
            loss = torch.nn.functional.cross_entropy(model(inputs), labels, reduction="sum")
            step.backward(loss, count=len(labels))
        if (result := step.commit()).applied:
            events.write(f"{time.time()} {rank} {result.step}\n")


class Trainee:
    """`each` is the number of workers on a machine."""

    def __init__(
        self, network: Network, folder: Path, ticket: Ticket, each: int, width: int
    ) -> None:
        self.network, self.folder, self.workers = network, folder, each * MACHINES
        self._each, self._width = each, width
        self.hosts = [network.add_host(number * PODS // MACHINES) for number in range(MACHINES)]
        self.processes: dict[int, multiprocessing.process.BaseProcess] = {}
        # The seconds that each fault cost, and when the one under way began.
        self.waits: list[float] = []
        self.struck_at = inf
        folder.mkdir()
        (folder / "ticket").write_bytes(msgspec.json.encode(ticket))
        self._file = (folder / "events").open("a+")
        # Each is a time, a rank, and the step that it applied; or 0 if it began a generation.
        self._events: list[tuple[float, int, int]] = []

    async def start(self, machine: int) -> None:
        for rank in self._ranks(machine):
            await self.start_rank(rank)

    async def start_rank(self, rank: int) -> None:
        while rank in self.processes and self.processes[rank].is_alive():
            await asyncio.sleep(POLL_S)
        host = self.hosts[machine := rank // self._each]
        environment = {
            "RANK": rank,
            "WORLD_SIZE": self.workers,
            "WIDTH": self._width,
            "MASTER_ADDR": self.hosts[0].address,
            "COTUNE_PORT": LEAD_PORT,
            "COTUNE_HOST": host.address,
            "COTUNE_POD": host.pod,
            "COTUNE_TICKET": self.folder / "ticket",
            "COTUNE_HISTORY": self.folder / "history",
            "COTUNE_STASH": self.folder / f"stash-{machine}",
        }
        environment = {name: str(value) for name, value in environment.items()}
        arguments = host.namespace.path, environment, self.folder, machine
        self.processes[rank] = _forks.Process(target=train, args=arguments)
        self.processes[rank].start()

    def signal(self, machine: int, number: int) -> None:
        for rank in self._ranks(machine):
            if self.processes[rank].is_alive():
                os.kill(self.processes[rank].pid, number)

    def slow_down(self, machine: int, times: int) -> None:
        (self.folder / f"slowness-{machine}").write_text(str(times))

    def pod_of(self, machine: int) -> list[int]:
        return [n for n, host in enumerate(self.hosts) if host.pod == self.hosts[machine].pod]

    def starts(self, since: float) -> list[tuple[float, int]]:
        """When each later generation began, and its lead. The job's first is not among them."""
        return [(at, rank) for at, rank, step in self._since(since) if not step]

    def drops(self) -> int:
        """How often a worker has given up on another."""
        log = (self.folder / "log").read_text()
        return sum(map(log.count, ("it is silent", "takes the lead", "are set aside")))

    def leading_machine(self) -> int:
        return max(self.starts(0), default=(0, 0))[1] // self._each

    def machines_training(self, since: float) -> set[int]:
        return {rank // self._each for _, rank, step in self._since(since) if step}

    def step_at(self, moment: float) -> int:
        return max((step for at, _, step in self._since(0) if at <= moment), default=0)

    async def next_step(self, since: float) -> float:
        """When a step first ended in a generation that began since then."""
        while True:
            begun = min(self.starts(since), default=(inf,))[0]
            if ends := [at for at, _, step in self._since(begun) if step]:
                return min(ends)
            await asyncio.sleep(POLL_S)

    async def until_whole(self) -> None:
        since = time.time()
        while len({rank for _, rank, step in self._since(since) if step}) < self.workers:
            await asyncio.sleep(POLL_S)

    def _ranks(self, machine: int) -> range:
        return range(machine * self._each, (machine + 1) * self._each)

    def _since(self, moment: float) -> list[tuple[float, int, int]]:
        for at, rank, step in map(str.split, self._file.readlines()):
            self._events.append((float(at), int(rank), int(step)))
        return [event for event in self._events if event[0] >= moment]
