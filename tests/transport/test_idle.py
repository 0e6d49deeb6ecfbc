import asyncio
import random

import pytest

from cotune.core.configuration import Stamp
from cotune.core.labels import Kind, Label
from cotune.transport import mesh
from cotune.transport.frames import Frame
from cotune.transport.idle import IDLE_POOL, IdlePool
from tests.collective.participants import TICKET, until


class End:
    """One of two workers, in one generation. It says who it is as soon as it can."""

    def __init__(self, pool, rank, generation):
        IDLE_POOL.set(pool)
        self.mesh, self.rank = mesh.Mesh(TICKET, rank, "127.0.0.1", self), rank
        self.generation, self.heard, self.breaks = generation, [], []

    def join(self, address):
        self.mesh.join(self.generation, {1 - self.rank: None}, {0: address})
        self.link = self.mesh.links[1 - self.rank]
        self.send(1)

    def send(self, size):
        payload, label = bytes([self.generation]) * size, Label(Kind.VOTE, self.rank, 1 - self.rank)
        self.link.send_frame(Frame(Stamp(1, 1, 0, 1), label, memoryview(payload), self.mesh.seed))

    def on_link(self, peer):
        self.link.send_message(bytes([self.generation]))

    def place(self, stamp, label, size):
        return memoryview(bytearray(size))

    def on_frame(self, peer, stamp, label, payload):
        self.heard.append(payload[-1])

    def on_message(self, peer, message):
        self.heard.append(message[0])

    def on_break(self, peer, why):
        self.breaks.append(why)


@pytest.fixture
def handshakes(monkeypatch):
    done, dial = [], mesh.dial

    async def counted(*arguments):
        done.append(await dial(*arguments))
        return done[-1]

    monkeypatch.setattr(mesh, "dial", counted)
    return done


async def talk(ends):
    await until(lambda: all(len(end.heard) >= 2 for end in ends))
    assert all(end.heard == [end.generation] * 2 and not end.breaks for end in ends)


def test_one_connection_serves_many_generations_and_carries_nothing_between_them(handshakes):
    async def run():
        pools, draw = [IdlePool(), IdlePool()], random.Random(0)
        ends = [End(pool, rank, 1) for rank, pool in enumerate(pools)]
        for generation in range(2, 40):
            for end in draw.sample(ends, 2):
                end.join(ends[0].mesh.address)
                await asyncio.sleep(draw.choice([0, 0.01]))
            await talk(ends)
            for end in draw.sample(ends, 2):
                end.send(draw.choice([10, 20_000_000]))
                end.on_link(None)
                end.mesh.close()
                ends[end.rank] = End(pools[end.rank], end.rank, generation)
                await asyncio.sleep(draw.choice([0, 0.01]))
            await until(lambda: pools[1].find(0, ends[0].mesh.address))
        for each in *(end.mesh for end in ends), *pools:
            each.close()

    asyncio.run(run())
    assert len(handshakes) == 1


@pytest.mark.parametrize("fault", ["replaced", "reset", "silent"])
def test_a_connection_that_no_longer_serves_is_made_anew(monkeypatch, handshakes, fault):
    monkeypatch.setattr(mesh, "_DIAL_TIMEOUT_S", 1)

    async def run():
        pools = [IdlePool(), IdlePool()]
        for generation in 1, 2:
            first = IdlePool() if fault == "replaced" and generation == 2 else pools[0]
            ends = End(first, 0, generation), End(pools[1], 1, generation)
            await asyncio.sleep(0.05)
            for idle in list(first.idle.get(1, ())):
                asyncio.get_running_loop().remove_reader(idle.connection._socket)
                if fault == "reset":
                    idle.close()
            for end in ends:
                end.join(ends[0].mesh.address)
            await talk(ends)
            for end in ends:
                end.mesh.close()
        for pool in first, *pools:
            pool.close()

    asyncio.run(run())
    assert len(handshakes) == 2
