"""Measures a worker's hardware, one speed at a time, on sizes and shapes of its own.

All the workers of a machine run each probe at once, as they will share its cores and its memory.
"""

import asyncio
import itertools
import time
from functools import partial
from math import inf
from statistics import median, median_low
from unittest import mock

import numpy as np
from msgspec.structs import asdict

from cotune.codecs.chunks import split
from cotune.codecs.ladder import coder
from cotune.codecs.spec import BF16, CodecSpec, Form
from cotune.codecs.streaming import Stream
from cotune.collective import TreeExchange, cores
from cotune.collective.core.plan import Plan
from cotune.collective.interface import Arrays
from cotune.core.configuration import SAFE_BOUND, Grant, Stamp
from cotune.core.labels import Kind, Label
from cotune.core.tickets import Ticket
from cotune.lab.costs import BLOCK_BITS, MEASURE_PASSES
from cotune.lab.hardware import Hardware
from cotune.transport.frames import Frame
from cotune.transport.mesh import Mesh
from cotune.transport.pacer import Pacer

# Together they are far larger than a cache.
BLOCKS, ROWS, COLUMNS = 24, 900, 1500
# For each, a worker has two jobs of coding, a frame out and a frame in.
CRUMBS, CALLS_PER_CRUMB = 100, 4


class Probes:
    """`meet` returns once all workers have called it. They share `addresses` and `busy`."""

    def __init__(self, rank, meet, addresses, busy):
        self.rank, self.meet, self.addresses, self.busy = rank, meet, addresses, busy
        noise = np.random.default_rng(rank).standard_normal(ROWS * COLUMNS, np.float32)
        self.blocks = [noise.copy() for _ in range(BLOCKS)]
        self.outs = [noise.copy() for _ in range(BLOCKS)]
        self.size = BLOCKS * noise.nbytes
        self.pairs = {}

    async def connect(self):
        pacer = Pacer(1.0, 1.0, Ticket(job="", key=b"").spine_buffer)
        pacer.obey(Grant(inf, 0))
        for name, paced in ("sockets", None), ("sealed", pacer):
            pair = self.pairs[name] = Pair(self.rank, self.outs)
            self.addresses[self.rank] = pair.mesh.address
            await self.meet()
            pair.mesh.join(1, {self.rank ^ 1: paced}, dict(self.addresses))
            await self.meet()
        self.crumbs = Crumbs(self.rank)
        self.addresses[self.rank] = self.crumbs.address
        await self.meet()
        self.crumbs.join(1, Plan([0, 0], 1), {0: self.addresses[self.rank & ~1]})
        await self.meet()

    async def timed(self, work):
        """Until the last worker is done."""
        began = await self.meet()
        await work()
        return await self.meet() - began

    async def on_blocks(self, call):
        return await self.timed(lambda: asyncio.to_thread(cores.each, call, range(BLOCKS)))

    async def hardware(self, own_cores):
        blocks, outs, size = self.blocks, self.outs, self.size
        pass_s = await self.on_blocks(lambda n: np.add(blocks[n], outs[n], out=outs[n])) / 3
        spec = CodecSpec(Form.CAUTIOUS, SAFE_BOUND)
        coders = [coder(spec, ((ROWS, COLUMNS),), 0) for _ in blocks]
        payloads = [each.encode(block, 0) for each, block in zip(coders, blocks, strict=True)]
        encode_s = await self.on_blocks(lambda n: coders[n].encode(blocks[n], 1, outs[n]))
        decode_s = await self.on_blocks(lambda n: coders[n].finish(payloads[:2], outs[n])) / 2
        speeds = {"memory": size / pass_s, "encoding": size / encode_s, "decoding": size / decode_s}
        speeds |= {"streaming": size / await self.streamed_pass_s(pass_s), **await self.links()}
        return Hardware(cores=own_cores, **speeds)

    async def streamed_pass_s(self, pass_s):
        """Weighing, coding and landing every block are a pass each, beside those over memory."""
        streams = [Stream([own], [own / 2], 0) for own in self.outs]

        def step(n):
            pieces = streams[n].code(0, self.blocks[n], BLOCK_BITS, 0, 0)
            streams[n].land(pieces, [], {0: 0.5})

        await self.on_blocks(step)  # The first surveys all blocks.
        step_s = await self.on_blocks(step)
        return max(step_s - (MEASURE_PASSES + 2) * pass_s, step_s / 10) / 3

    async def links(self):
        large = [block.data.cast("B") for block in self.blocks]
        speeds = {"call_s": await self.timed(self.crumbs.round) / CRUMBS / CALLS_PER_CRUMB}
        self.crumbs.commit()  # Or the first worker to exit would trouble the other's round.
        began, used = time.monotonic(), time.process_time()
        for name, pair in self.pairs.items():
            speeds[name] = 2 * self.size / await self.timed(partial(pair.swap, large))
        self.busy[self.rank] = (time.process_time() - used) / (time.monotonic() - began)
        await self.meet()
        return speeds | {"socket_cores": median(self.busy)}


class Crumbs(TreeExchange):
    """Two workers sum chunks of almost nothing, which leaves what a chunk costs at any size."""

    def __init__(self, rank):
        shapes, values = ((16, 64), (16,)) * CRUMBS, np.ones(1040 * CRUMBS, np.float32)
        ticket, buffers = Ticket(job="probe", key=b"benchmark"), Arrays(shapes, values, -values)
        super().__init__(ticket, rank % 2, "127.0.0.1", buffers, Quiet())
        self.steps = itertools.count(1)

    def _cuts(self, plan):
        return [split(self._buffers.shapes, 1024)]

    async def round(self):
        with mock.patch("cotune.collective.work.LEAST_CODED", 0):
            attempt = self.begin(Stamp(1, next(self.steps), 0, 1), BF16)
            attempt.ready(2 * CRUMBS)
            await attempt.finished()


class Quiet:
    def on_message(self, peer, message):
        pass

    def on_link(self, peer):
        pass

    def on_break(self, peer, why=""):
        pass

    def on_trouble(self, stamp, peer, why):
        raise SystemExit(why)


class Pair(Quiet):
    """One of the product's links, to the neighbouring rank."""

    def __init__(self, rank, outs):
        self.rank, self.outs, self.arrived = rank, itertools.cycle(outs), asyncio.Queue()
        self.mesh = Mesh(Ticket(job="probe", key=b"benchmark"), rank, "127.0.0.1", self)

    async def swap(self, payloads):
        label = Label(Kind.FILLER, self.rank, self.rank ^ 1)
        for payload in payloads:
            frame = Frame(Stamp(1, 1, 0, 1), label, payload, self.mesh.seed)
            self.mesh.links[self.rank ^ 1].send_frame(frame)
        for _ in payloads:
            await self.arrived.get()

    def place(self, stamp, label, size):
        return next(self.outs).data.cast("B")

    def on_frame(self, peer, stamp, label, payload):
        self.arrived.put_nowait(None)


def typical(probed):
    """Each speed's median."""
    return Hardware(
        **{key: median_low(getattr(its, key) for its in probed) for key in asdict(probed[0])}
    )


def as_table(hardware):
    """For a scenario file."""
    rates = "encoding", "decoding", "streaming", "memory", "sockets", "sealed"
    return "\n".join(
        [
            "[hardware]",
            f"workers_per_machine = {hardware.workers_per_machine:.0f}",
            f"cores = {hardware.cores:g}",
            *(f'{key} = "{getattr(hardware, key) / 1e9:.3g} GB/s"' for key in rates),
            f"socket_cores = {hardware.socket_cores:.2g}",
            f'call = "{hardware.call_s * 1e3:.2g} ms"',
        ]
    )
