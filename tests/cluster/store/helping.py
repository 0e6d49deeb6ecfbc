import asyncio
import contextlib
import functools
import os

import aiohttp

from cotune.cluster.calls import answer_calls
from cotune.cluster.model import Node
from cotune.cluster.store.node import StoreNode
from cotune.storage.checkpoints import Store
from cotune.storage.checkpoints.hedging import finish
from cotune.transport.certificates import context
from cotune.transport.revocations import Revocations
from rigs.cluster import Rig, eventually

MB = 1 << 20


def synchronous(test):
    @functools.wraps(test)
    def run(*arguments, **named):
        asyncio.run(test(*arguments, **named))

    return run


async def until(holds):
    return await eventually(lambda: asyncio.sleep(0, holds()))


def store_of(cluster, job="job", **options):
    return Store(cluster.ticket(job).store, **options)


async def s3(cluster, method, key, data=None, **options):
    """The status and body that the first node's S3 port answers with."""
    access = cluster.ticket("job").store
    url, tls = f"{access.endpoints[0]}/{access.bucket}/{key}", context(access.credentials, False)
    async with aiohttp.request(method, url, data=data, ssl=tls, **options) as answer:
        return answer.status, await answer.read()


def files_of(cluster, shard):
    """By node, its file of a shard."""
    pattern = f"data/job-*/{shard.key.replace('/', '+')}~*{shard.digest}"
    numbers = range(len(cluster.file.stores))
    return {n: path for n in numbers for path in cluster.disk(Node("store", n)).glob(pattern)}


def flip_a_bit(path):
    with path.open("r+b") as file:
        first = file.read(1)
        os.pwrite(file.fileno(), bytes([first[0] ^ 1]), 0)
        os.fsync(file.fileno())


@contextlib.asynccontextmanager
async def in_process(cluster, numbers=None, registers=None):
    """Nodes on this loop, whose parts a test can slow down or watch."""
    nodes, tasks = {}, []
    with contextlib.ExitStack() as servers:
        try:
            for number in numbers or range(len(cluster.file.stores)):
                register = registers[number] if registers else Revocations()
                nodes[number] = node = StoreNode(cluster, number, register)
                server = await answer_calls(cluster, Node("store", number), node.answer, node.take)
                servers.callback(server.close)
                tasks.append(asyncio.create_task(node.run()))
            yield nodes
            for task in tasks:
                assert not task.done(), task.result()
        finally:
            await finish(*tasks)


@contextlib.asynccontextmanager
async def healed(folder, **layout):
    cluster = Rig(folder, "store", **layout).cluster
    async with in_process(cluster) as nodes:
        await until(lambda: all(node._describe().healed for node in nodes.values()))
        yield cluster, nodes
