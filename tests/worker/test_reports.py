"""What a lead sends to the controller counts against its grant."""

import asyncio
import time
from itertools import accumulate, chain
from unittest import mock

from msgspec import msgpack
from msgspec.structs import replace

from cotune.core.configuration import Configuration, Grant, Reason
from cotune.core.entries import Entry
from cotune.core.messages import Presence, Report, Update, encode
from cotune.core.tickets import Address
from cotune.transport import serve
from cotune.transport.pacer import wire_bytes
from cotune.transport.pacing import TokenBucket
from rigs.toy import JOB, Toy, toy_spec
from tests.worker.test_alone import TICKET, launch, places

GRANTED = Configuration(JOB, 1, 1, 1, toy_spec().default, Grant(1e6, 1e3), Reason("opening", ""))


def test_the_reports_of_a_job_that_sends_nothing_else_are_paid_for():
    sizes = []

    async def lead_the_cluster(channel):
        while True:
            channel.send(encode(Presence(1)))
            while not isinstance(report := await receive(channel), Report):
                pass
            if request := report.request:
                channel.send(encode(Update(Entry(1, "generation", GRANTED), request.token)))
            elif report.ending:
                channel.send(encode(Update(Entry(2, "finish", GRANTED, ending=report.ending))))

    async def receive(channel):
        message = msgpack.decode(data := await channel.receive(), type=Presence | Report)
        if isinstance(message, Report) and message.measurements:
            sizes.append(wire_bytes(len(data)))
        return message

    async def run():
        server = await serve(Address("127.0.0.1", 0), TICKET.key, lead_the_cluster)
        ticket = replace(TICKET, controllers=(server.address,))
        await launch(replace(places([0])[0], ticket=ticket), Toy(0, 1, 200))
        server.close()

    with mock.patch.object(TokenBucket, "take", autospec=True, return_value=0.0) as take:
        asyncio.run(run())
    assert sum(call.args[1] for call in take.call_args_list) >= sum(sizes) > 10_000


def test_a_backlog_for_a_new_leader_waits_for_the_grant():
    steps, arrivals, has_all = 600, [], asyncio.Event()

    class Waiting(Toy):
        async def compute(self, step):
            if step > steps:
                await has_all.wait()

    async def lead_the_cluster(channel):
        granted, asked_at = replace(GRANTED, grant=Grant(1e5, 1e3)), None
        while True:
            channel.send(encode(Presence(1)))
            report = msgpack.decode(data := await channel.receive(), type=Presence | Report)
            if isinstance(report, Presence):
                continue
            if request := report.request:
                channel.send(encode(Update(Entry(1, "generation", granted), request.token)))
            elif report.ending:
                channel.send(encode(Update(Entry(2, "finish", granted, ending=report.ending))))
            elif asked_at and not has_all.is_set():
                numbers = [each.step for each in report.measurements]
                arrivals.append((time.monotonic() - asked_at, len(data), numbers))
                if steps in numbers:
                    has_all.set()
            elif report.measurements and report.measurements[-1].step == steps:
                asked_at = time.monotonic()
                channel.send(encode(Update(Entry(1, "generation", granted), resend=True)))

    async def run():
        server = await serve(Address("127.0.0.1", 0), TICKET.key, lead_the_cluster)
        ticket = replace(TICKET, controllers=(server.address,), control_interval=1.0)
        await launch(replace(places([0])[0], ticket=ticket), Waiting(0, 1, steps + 1))
        server.close()

    asyncio.run(run())
    times, sizes, numbers = zip(*arrivals, strict=True)
    assert [*chain(*numbers)] == [*range(1, steps + 1)]
    assert all(sent < 1e5 * (at + 0.25) for at, sent in zip(times, accumulate(sizes), strict=True))
