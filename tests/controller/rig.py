"""Real replicas and leads on real sockets, over a ledger in memory whose elections a test calls."""

import asyncio
import functools
import time
from unittest import mock

from cotune.controller import replica
from cotune.controller.client import Operator
from cotune.controller.core.status import FleetStatus
from cotune.controller.requests import Status
from cotune.core.jobs import FleetSpec, LinkSpec
from cotune.core.measurements import Measurement, Signals
from cotune.core.messages import JOB, OPERATOR, Report
from cotune.core.tickets import Address, Ticket
from cotune.core.transactions import Outcome
from cotune.transport.certificates import issue
from cotune.transport.uplink import Uplink
from cotune.worker.core.lead import Lead
from cotune.worker.core.lead_work import Begin, Dismissed
from rigs.ports import free_port
from tests.controller.core.world import spec_of

SECRET = b"the cluster's secret"
INTERVAL = 0.05
PATIENCE_S = 60


def synchronous(test):
    @functools.wraps(test)
    def run(*args, **kwargs):
        return asyncio.run(test(*args, **kwargs))

    return run


async def until(condition):
    async with asyncio.timeout(PATIENCE_S):
        while not (await value if asyncio.iscoroutine(value := condition()) else value):
            await asyncio.sleep(0.01)


def free_addresses(count):
    return [Address("127.0.0.1", free_port()) for _ in range(count)]


class MemoryTerm:
    def __init__(self, ledger):
        self.ledger, self.values, self.number = ledger, ledger.values, ledger.terms
        self.over = asyncio.Event()

    def commit(self, transaction):
        outcome = asyncio.get_running_loop().create_future()
        if self.ledger.terms == self.number:
            self.values.update(transaction.put)
            outcome.set_result(Outcome.SAVED)
        return outcome

    async def ended(self):
        await self.over.wait()
        return "it resigned"

    def resign(self):
        self.over.set()


class MemoryLedger:
    """A deposed leader is never told, and its writes hang: as if it were cut off from the rest."""

    def __init__(self):
        self.values, self.terms = {}, 0
        self.seats = [asyncio.Queue(), asyncio.Queue()]

    def elect(self, number):
        self.terms += 1
        term = MemoryTerm(self)
        self.seats[number].put_nowait(term)
        return term

    async def campaign(self, number, objects_to):
        return await self.seats[number].get()

    async def close(self):
        pass


class LiveJob:
    """A lead whose steps take no work."""

    def __init__(self, ticket, **spec):
        self.name, self.lead = ticket.job, Lead(ticket.control_interval)
        self.spec = spec_of(self.name, **spec)
        self.uplink = Uplink.of_job(
            ticket,
            lambda: self.do(self.lead.connected(time.monotonic())),
            lambda update: self.do(self.lead.receive(time.monotonic(), update)),
        )
        self.configuration = self.stopped = self.begun = None
        self.step = 0

    def do(self, work):
        for item in work:
            if isinstance(item, Report):
                self.uplink.send(item)
            elif isinstance(item, Begin):
                self.begun, self.configuration = item, item.configuration
                self.step = item.configuration.effective_step
            elif isinstance(item, Dismissed):
                self.stopped = item.reason.code

    async def run(self):
        calling = asyncio.create_task(self.uplink.run())
        self.do(self.lead.request_generation(time.monotonic(), self.spec, "first", id(self)))
        try:
            while not self.stopped:
                await asyncio.sleep(0.02)
                self.do(self.lead.tick(time.monotonic()))
                if self.configuration:
                    self.commit()
        finally:
            calling.cancel()

    def leave(self):
        self.do(self.lead.goodbye(time.monotonic()))
        self.task.cancel()

    def commit(self):
        ran, step = self.configuration, self.step
        stamp = (self.name, ran.generation, step, ran.version, ran.setting)
        signals = Signals(2.0, None, ((ran.setting.bits, 0.25),), 0.001)
        measurement = Measurement(*stamp, 0.02, 0.01, 0.0, (), signals)
        (self.configuration, *_), work = self.lead.step(time.monotonic(), measurement)
        self.step += 1
        self.do(work)

    async def reaches(self, setting):
        await until(lambda: self.configuration and self.configuration.setting == setting)


class Rig:
    def __init__(self, policy="untuned", cap=None, http_credentials=(None, None)):
        links = (
            LinkSpec(0, 1e9, fleet_cap=cap, monitored=not cap),
            LinkSpec(1, 1e9, monitored=False),
        )
        self.fleet = FleetSpec(links, INTERVAL, policy)
        addresses = free_addresses(4)
        self.replicas, self.web = tuple(addresses[:2]), addresses[2:]
        self.operator = Operator(self.replicas, issue(SECRET, OPERATOR), PATIENCE_S)
        self.tasks, self.http_credentials = [], http_credentials

    async def __aenter__(self):
        self.ledger = MemoryLedger()
        self.patch = mock.patch.object(replica, "Ledger", lambda *_, **__: self.ledger)
        self.patch.start()
        for number, (listen, http) in enumerate(zip(self.replicas, self.web, strict=True)):
            plan = replica.ReplicaPlan(
                replica=number,
                listen=listen,
                secret=SECRET,
                fleet=self.fleet,
                ledger=None,
                host_pods={"new-host": 1},
                http=http,
                all_http=tuple(self.web),
                http_credentials=self.http_credentials[number],
            )
            self.spawn(replica.run_replica(plan))
        self.term = self.ledger.elect(0)
        await self.status()
        return self

    async def __aexit__(self, *_):
        self.patch.stop()
        for task in self.tasks:
            task.cancel()
        for result in await asyncio.gather(*self.tasks, return_exceptions=True):
            if isinstance(result, Exception):
                raise result

    def spawn(self, coroutine):
        self.tasks.append(asyncio.create_task(coroutine))
        return self.tasks[-1]

    def ticket(self, name):
        keys = {"key": name.encode(), "credentials": issue(SECRET, JOB + name)}
        return Ticket(job=name, **keys, controllers=self.replicas, control_interval=INTERVAL)

    async def start(self, name="job", **spec):
        job = LiveJob(self.ticket(name), **spec)
        job.task = self.spawn(job.run())
        await until(lambda: job.step > 2)
        return job

    async def status(self):
        return await self.operator.ask(Status(), FleetStatus)
