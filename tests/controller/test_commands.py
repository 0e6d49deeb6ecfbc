"""The operator's commands, against a real cluster."""

import asyncio
import os
import signal
import subprocess
import time
from functools import partial

import aiohttp
import pytest

from cotune.cli.operate import parse_steps
from cotune.cluster import create_cluster, issue_ticket, wait_until_ready
from cotune.cluster.files import lock_holder
from cotune.controller.web import authorization
from cotune.core.entries import Manifest
from cotune.core.errors import InputError
from cotune.core.jobs import FleetSpec, LinkSpec
from cotune.core.tickets import read_ticket
from cotune.storage.checkpoints.store import Store
from tests.cluster.commands import run_command
from tests.controller.core.world import FAST, SAFE
from tests.controller.rig import LiveJob, synchronous, until

NAME = "[bold]lm :smile: <b>"


@pytest.mark.parametrize(
    ("text", "steps"), [("5:9", (5, 9)), (" 5 : 9 ", (5, 9)), (":9", (0, 9)), ("7", (7, 7))]
)
def test_a_range_of_steps(text, steps):
    assert parse_steps(text) == steps


@pytest.mark.parametrize("text", ["", "9:5", "a:b", "-3:4", "1:2:3", "9" * 40])
def test_a_wrong_range_of_steps(text):
    with pytest.raises(InputError, match="--steps"):
        parse_steps(text)


@pytest.fixture
def nodes():
    return []


@pytest.fixture
def cluster(tmp_path, nodes):
    links = tuple(LinkSpec(pod, 1e9, monitored=False) for pod in (0, 1))
    cluster = create_cluster(tmp_path / "cluster", FleetSpec(links, 0.2, "untuned"))
    nodes += [
        subprocess.Popen(cluster.command(node), start_new_session=True) for node in cluster.nodes
    ]
    try:
        asyncio.run(wait_until_ready(cluster))
        yield cluster
    finally:
        for node in nodes:
            os.killpg(node.pid, signal.SIGKILL)
            node.wait()


@synchronous
async def test_a_night_with_a_job_whose_loss_looks_wrong(cluster, nodes, tmp_path):
    cotune = partial(run_command, cluster)

    async def launch(ticket):
        job = LiveJob(ticket)
        tasks.append(asyncio.create_task(job.run()))
        await until(lambda: job.begun and job.step > job.begun.configuration.effective_step + 20)
        return job

    async def has_checkpoint():
        return (await cotune("status", "--json"))["fleet"]["jobs"][0]["checkpoints"]

    tasks, ticket = [], await issue_ticket(cluster, NAME)
    job = await launch(ticket)
    shard = await Store(ticket.store).put(1, 10, b"weights")
    job.do(job.lead.uploaded(time.monotonic(), Manifest(1, 10, (shard,))))
    await until(has_checkpoint)

    pinned = await cotune("pin", NAME, "--bits", 8, "--json")
    assert pinned["pinned"] == {"bits": 8, "accumulation": 1}
    await job.reaches(FAST)
    assert await cotune("freeze", "--json") == {"frozen": True}
    shown = await cotune("status")
    assert NAME in shown and "FROZEN" in shown and "pinned at 8 bits x1" in shown

    told = await cotune("explain", NAME, "--steps", "3:4", "--json")
    assert told["steps"][0]["first"] <= 3 and told["steps"][-1]["last"] >= 4
    first = told["steps"][0]
    assert (first["loss"], first["codec_error"], first["learning_rate"]) == (2.0, 0.25, 0.001)
    assert "an operator pinned the job" in await cotune("explain", NAME)

    viewer = await cotune("viewer", "--json")
    headers = {"Authorization": authorization(viewer["password"])}
    async with aiohttp.request("GET", viewer["urls"][viewer["leader"]], headers=headers) as page:
        assert "an operator pinned the job" in await page.text()

    await cotune("unfreeze")
    await cotune("unpin", NAME)
    await job.reaches(SAFE)

    with pytest.raises(InputError, match="no checkpoint of step 11; it keeps steps 10"):
        await cotune("fork", NAME, "--from-step", 11)
    with pytest.raises(InputError, match="already a job"):
        await cotune("fork", NAME, "--name", NAME)
    made = await cotune("fork", NAME, "--from-step", 10, "--out", tmp_path / "t.json", "--json")
    await cotune("cancel", NAME)
    await until(lambda: job.stopped == "cancelled")

    ticket = read_ticket(tmp_path / "t.json")
    twin = await launch(ticket)
    assert (ticket.job, twin.begun.configuration.effective_step) == (made["job"], 11)
    assert await Store(ticket.store).get(twin.begun.checkpoint.shards[0]) == b"weights"

    # An export waits out an outage of the store.
    stores = cluster.nodes_of("store")
    for node in stores:
        os.killpg(lock_holder(cluster.lock(node)), signal.SIGKILL)
    exporting = asyncio.create_task(cotune("export", NAME, tmp_path / "out"))
    await asyncio.sleep(1)
    assert not exporting.done()
    nodes += (subprocess.Popen(cluster.command(node), start_new_session=True) for node in stores)
    await exporting
    assert (tmp_path / "out" / "0.shard").read_bytes() == b"weights"
    with pytest.raises(InputError, match="not an empty folder"):
        await cotune("export", NAME, tmp_path / "out")
