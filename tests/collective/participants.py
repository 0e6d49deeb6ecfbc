"""A job's exchanges on one event loop, with the test as their lead."""

import asyncio
import contextlib
from functools import partial
from math import inf, prod

import numpy as np

from cotune.codecs.ladder import spec_of
from cotune.collective import TreeExchange
from cotune.collective.core.plan import Plan
from cotune.core.configuration import Grant, Packing, Setting, Stamp
from cotune.core.tickets import Ticket
from cotune.lab.replay.exchange import StandInExchange
from cotune.transport.segments import shared_zeros

TICKET = Ticket(job="job", key=b"k" * 32)
OPEN = Grant(ceiling=inf, floor=0.0)


class Member:
    def __init__(self, rank, shapes, stand_in=None, ticket=TICKET, host="127.0.0.1", **options):
        vars(self).update(options)
        self.shapes = shapes
        size = sum(map(prod, shapes))
        # Whole numbers, so that every order of summing gives the same fp32 result.
        self.gradient = shared_zeros(size)
        self.gradient[:] = np.random.default_rng(rank).integers(-99, 99, size)
        self.result = np.zeros(size, np.float32)
        self.messages, self.links, self.troubles = [], [], []
        exchange = partial(StandInExchange, stand_in) if stand_in else TreeExchange
        self.exchange = exchange(ticket, rank, host, self, self)

    def on_message(self, peer, message):
        self.messages.append((peer, message))

    def on_outage(self, peer, round_trip_s):
        pass

    def on_quiet(self, peer):
        pass

    def on_break(self, peer):
        pass

    def on_link(self, peer):
        self.links.append(peer)

    def on_trouble(self, stamp, peer, why):
        self.troubles.append((stamp, peer, why))


class Participants(list):
    def begin(self, stamp, bits, packing=Packing.NONE, **way):
        spec = spec_of(Setting(bits, 1), packing=packing)
        attempts = [member.exchange.begin(stamp, spec, **way) for member in self]
        for member, attempt in zip(self, attempts, strict=True):
            attempt.ready(len(member.shapes))
        return attempts

    async def round(self, step, bits=32.0, attempt=0, **way):
        attempts = self.begin(Stamp(1, step, attempt, 1), bits, **way)
        reports = await asyncio.gather(*(each.finished() for each in attempts))
        for member in self:
            member.exchange.commit()
        return reports

    def abort(self):
        for member in self:
            member.exchange.abort()

    def plain_sum(self):
        return sum(member.gradient for member in self)


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.005)


@contextlib.asynccontextmanager
async def participants(
    pod_of, shapes, stand_in=None, grant=OPEN, detour=None, machines=(), **options
):
    """`detour(address)` may give another address by which to reach rank 0."""
    members = Participants(Member(rank, shapes, stand_in, **options) for rank in range(len(pod_of)))
    size = stand_in.gradient_bytes if stand_in else members[0].gradient.nbytes
    members.plan = plan = Plan(pod_of, size, machine_of=machines)
    addresses = {rank: member.exchange.address for rank, member in enumerate(members)}
    if detour:
        addresses[0] = await detour(addresses[0])
    try:
        for member in members:
            member.exchange.join(1, plan, addresses)
            member.exchange.obey(grant)
        wanted = sum(len((plan.tree_peers if stand_in else plan.peers)(rank)) for rank in addresses)
        await until(lambda: sum(len(member.links) for member in members) >= wanted)
        yield members
    finally:
        for member in members:
            member.exchange.close()
