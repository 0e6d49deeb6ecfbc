"""One real cluster: what a relay sees of a job, and the end of a ticket and of the secret."""

import asyncio
import contextlib
import shutil
import time
from functools import partial
from unittest import mock

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from cotune.cli.main import app
from cotune.cluster import create_cluster, find_cluster, issue_ticket, wait_until_ready
from cotune.cluster.jobs import operator
from cotune.controller.core.work import Freeze
from cotune.core.entries import Manifest
from cotune.core.errors import CotuneError, InputError
from cotune.core.jobs import FleetSpec, LinkSpec
from cotune.core.tickets import read_ticket
from cotune.storage.checkpoints import Store, StoreError
from cotune.storage.checkpoints.nodes import calls
from cotune.transport import Refused, Revoked, connect
from cotune.transport.sockets import dial
from tests.cluster.commands import run_command
from tests.controller.rig import LiveJob, synchronous, until
from tests.transport.tap import Tap

WEIGHTS = b"known plaintext!" * 4096
NAME = "hush-hush"


@pytest.fixture
def cluster(tmp_path):
    links = tuple(LinkSpec(pod, 1e9, monitored=False) for pod in (0, 1))
    cluster = create_cluster(tmp_path / "cluster", FleetSpec(links, 0.2, "untuned"))
    yield cluster
    CliRunner().invoke(app, ["down", "--cluster", str(cluster.folder)])


@contextlib.contextmanager
def tapped_store(access, tap):
    """Each of its connections goes through the tap."""

    async def dial_through(address, *rest):
        return await dial(await tap.before(address), *rest)

    with mock.patch.multiple(calls, dial=dial_through, _idle={}):
        yield Store(access, patience=0)


async def assert_refused_everywhere(ticket, shard, how, why):
    for address in ticket.controllers:

        async def is_refused(address=address):
            with pytest.raises(OSError) as failure:
                await connect(address, f"job:{ticket.job}", ticket.credentials)
            return isinstance(failure.value, how)

        await until(is_refused)
    for endpoint in ticket.store.endpoints:
        with pytest.raises(StoreError, match=why):
            await Store(replace(ticket.store, endpoints=(endpoint,)), patience=0).get(shard)


@synchronous
async def test_a_job_is_unreadable_until_revoked_and_its_work_outlasts_the_secret(
    cluster, tmp_path
):
    cotune = partial(run_command, cluster)

    async def launch(ticket):
        job = LiveJob(ticket)
        job.task = asyncio.create_task(job.run())
        await until(lambda: job.step > 5)
        return job

    async def status():
        return (await cotune("explain", NAME, "--json"))["job"]

    async def is_saved():
        return (await status())["checkpoints"]

    await cotune("up", "--detach")
    ticket, other = [await issue_ticket(cluster, name) for name in (NAME, "other")]
    tap = Tap()
    replicas = tuple([await tap.before(address) for address in ticket.controllers])
    job = await launch(replace(ticket, controllers=replicas))
    with tapped_store(ticket.store, tap) as store:
        shard = await store.put(1, 3, WEIGHTS)
        assert await store.get(shard) == WEIGHTS
    job.do(job.lead.uploaded(time.monotonic(), Manifest(1, 3, (shard,))))
    await until(is_saved)
    assert len(tap.seen) > 2 * len(WEIGHTS)
    for plain in (WEIGHTS[:16], NAME.encode(), shard.key.encode(), b"generation"):
        assert plain not in tap.seen

    for way, attempt in enumerate([lambda s: s.put(1, 4, WEIGHTS), lambda s: s.get(shard)]):
        tap = Tap()
        tap.flip = way, len(WEIGHTS) // 2
        with pytest.raises(StoreError), tapped_store(ticket.store, tap) as tapped:
            await attempt(tapped)
    assert shard.key.replace("/3/", "/4/") not in (await store.contents()).keys

    kept = await Store(other.store).put(1, 1, WEIGHTS)
    listening = asyncio.create_task(LiveJob(ticket).uplink.run())
    await cotune("revoke", NAME)
    with pytest.raises(Revoked):
        await listening
    await assert_refused_everywhere(ticket, shard, Revoked, "revoked")
    job.task.cancel()
    with pytest.raises(InputError, match="revoked for good"):
        await issue_ticket(cluster, NAME)
    with pytest.raises(CotuneError, match="cotune down"):
        await cotune("rotate")

    # Every replica forgets, as on an old disk, and so does one store node.
    await cotune("down")
    for node in cluster.nodes[:3]:
        (cluster.disk(node) / "revoked.json").unlink()
    shutil.rmtree(cluster.disk(cluster.nodes[3]))
    await cotune("rotate")
    await cotune("up", "--detach")
    await wait_until_ready(new := find_cluster(cluster.folder))
    await assert_refused_everywhere(other, kept, Refused, "issue the ticket again")
    await assert_refused_everywhere(new.ticket(NAME), shard, Revoked, "revoked")
    with pytest.raises(Refused):
        await operator(cluster).command(Freeze(True))

    again = await issue_ticket(new, "other")
    assert again.key != other.key and await Store(again.store).get(kept) == WEIGHTS
    assert (await status())["state"] == "cancelled"
    await cotune("fork", NAME, "--name", "heir", "--out", tmp_path / "ticket")
    heir = await launch(heirs := read_ticket(tmp_path / "ticket"))
    assert await Store(heirs.store).get(heir.begun.checkpoint.shards[0]) == WEIGHTS
    heir.task.cancel()
