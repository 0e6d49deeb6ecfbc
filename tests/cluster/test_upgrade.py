"""Nodes are restarted one at a time, as a later build and then as this one, under a running job."""

import ast
import asyncio
import os
import shutil
import sys
from itertools import count, cycle
from pathlib import Path

import msgspec
from msgspec.structs import replace

import cotune
from cotune.cluster import Node, calls, issue_ticket, wait_until_ready
from cotune.cluster.jobs import operator
from cotune.cluster.node import run_node
from cotune.controller.core.records import decode, entry_prefix, job_prefix
from cotune.controller.core.status import Explanation, FleetStatus
from cotune.controller.core.work import Pin
from cotune.controller.requests import Explain, Status
from cotune.core.configuration import Setting
from cotune.core.jobs import JobSpec
from cotune.core.releases import PREVIOUS
from cotune.core.tickets import Address
from cotune.history.check import check
from cotune.history.files import read_history
from cotune.transport.uplink import locate
from cotune.worker import run_worker
from cotune.worker.placement import Placement
from rigs.cluster import eventually
from rigs.live import Live
from rigs.ports import free_port
from rigs.toy import JOB, Toy, toy_spec
from tests.controller.rig import synchronous, until

# What nodes say to each other, to leads and to operators, and what they save.
MESSAGES = (
    "core/messages core/entries core/jobs core/measurements core/configuration transport/tls "
    "controller/requests controller/core/status controller/core/records controller/core/work "
    "storage/rejoin storage/checkpoints/nodes/messages cluster/calls cluster/store/peers "
    "core/tickets core/odometer controller/core/trace controller/core/lease cluster/revoking "
    "storage/checkpoints/nodes/directory"
)
THIS_BUILD, LOOPBACK = Path(cotune.__file__).parents[1], "127.0.0.1"
LAST_TO_UPGRADE = Node("controller", 2)
HEARTBEAT = "channel.send(presence)"


def later_build(folder):
    """Every message has one more field, and replicas send a new kind."""
    package = folder / "cotune"
    shutil.copytree(Path(cotune.__file__).parent, package)
    new_field = ast.parse("later: int = __import__('msgspec').field(default_factory=lambda: 7)")
    for name in MESSAGES.split():
        module = ast.parse((path := package / f"{name}.py").read_text())
        classes = [node for node in module.body if isinstance(node, ast.ClassDef)]
        bases = {ast.unparse(base) for node in classes for base in node.bases}
        for node in classes:
            is_struct = any(ast.unparse(it).endswith(("Struct", "Request")) for it in node.bases)
            node.body += new_field.body * (is_struct and node.name not in bases)
        path.write_text(ast.unparse(module))
    source = (path := package / "controller" / "switchboard.py").read_text()
    assert HEARTBEAT in source
    path.write_text(
        source.replace(HEARTBEAT, HEARTBEAT + "; channel.send(encode({'type': 'New'}))")
    )
    return folder


def run_with(build, command):
    paths = f"{build}:{Path(__file__).parents[2]}"
    os.execve(command[0], command, os.environ | {"PYTHONPATH": paths})


class Steady(Toy):
    async def compute(self, step):
        assert not self.wrong
        await asyncio.sleep(0.05)


def train(placement, steps=sys.maxsize):
    spec = replace(toy_spec(), name=placement.ticket.job)
    asyncio.run(run_worker(placement, spec, Steady(placement.rank, placement.workers, steps)))


async def restart(live, node, build=THIS_BUILD):
    live.kill(node)
    live.start(node, run_with, build, live.cluster.command(node))
    await wait_until_ready(live.cluster, 120)


async def launch(live, job, build, steps, pods=(0, 1), ticket=None):
    """Runs a job to that step, from its checkpoint if it has one."""
    ticket, lead = ticket or await issue_ticket(live.cluster, job), Address(LOOPBACK, free_port())
    for rank, pod in enumerate(pods):
        place = Placement(ticket=ticket, rank=rank, workers=2, pod=pod, lead=lead, host=LOOPBACK)
        (path := live.folder / f"placement-{rank}").write_bytes(msgspec.json.encode(place))
        live.start((job, rank), run_with, build, [sys.executable, "-m", __name__, path, str(steps)])
    workers = [live.processes[job, rank] for rank in range(2)]
    await eventually(lambda: asyncio.sleep(0, all(it.exitcode is not None for it in workers)))
    assert [each.exitcode for each in workers] == [0, 0]
    told = await operator(live.cluster).ask(Explain(job), Explanation)
    assert told.job.checkpoints[-1] == steps
    return [it.configuration.effective_step for it in told.entries if it.kind == "generation"]


class WatchingOneJob(Live):
    def _record(self, key, value):
        if key.startswith(entry_prefix(JOB)):
            super()._record(key, value)


@synchronous
async def test_a_job_is_tuned_and_saved_all_through_an_upgrade_and_its_undoing(tmp_path):
    async def upgrade(node, build):
        await restart(live, node, build)
        await desk.command(Pin(JOB, setting := next(settings)))
        await until(lambda: live.newest.configuration.setting == setting)
        step = live.newest.configuration.effective_step
        await until(lambda: live.newest.checkpoint and live.newest.checkpoint.step > step)
        if node.number == 1:  # While the nodes differ, each build resumes what the other saved.
            starts.append(5 * len(starts) + 1)
            assert await launch(live, "other", next(builds), 5 * len(starts)) == starts

    settings, starts = cycle([Setting(16, 2), Setting(32, 1)]), []
    later = later_build(tmp_path / "later")
    builds = cycle([later, THIS_BUILD])
    async with WatchingOneJob(tmp_path, interval=0.25).running() as live:
        cluster, desk = live.cluster, operator(live.cluster)._replace(patience=60)
        nodes = (*cluster.nodes_of("controller"), *cluster.nodes_of("store"))
        for placement in await live.placements(2, checkpoint_every=0.5):
            live.start(placement.rank, train, placement)
        await until(lambda: live.newest)
        for node in nodes:
            await upgrade(node, later)
        status = await desk.ask(Status(), dict)
        assert status["later"] and msgspec.convert(status, FleetStatus).jobs[-1].state == "running"
        for node in nodes:
            await upgrade(node, THIS_BUILD)
        assert "later" not in await desk.ask(Status(), dict)
        assert live.newest.configuration.generation == 1
    assert not check(read_history(live.history)).violations


@synchronous
async def test_a_pod_is_added_under_a_running_job_and_an_old_ticket_runs_in_it(tmp_path):
    async with WatchingOneJob(tmp_path, interval=0.25).running() as live:
        for placement in await live.placements(2, checkpoint_every=0.5):
            live.start(placement.rank, train, placement)
        ticket = await issue_ticket(live.cluster, "other")
        await until(lambda: live.newest)
        with (live.cluster.folder / "cluster.toml").open("a") as file:
            file.write('\n[[pods]]\nspine = "10 Gb/s"\nhosts = ["new-host"]\n')
        for node in live.cluster.nodes_of("controller"):
            await restart(live, node)
        assert await locate(ticket, ("new-host",)) == 2
        assert await launch(live, "other", THIS_BUILD, 5, (2, 0), ticket) == [1]
        assert await launch(live, "other", THIS_BUILD, 10, (2, 2), ticket) == [1, 6]
        step = live.newest.checkpoint.step
        await until(lambda: live.newest.checkpoint.step > step)
        assert live.newest.configuration.generation == 1


def run_half_upgraded(cluster, node):
    if node == LAST_TO_UPGRADE:
        calls.RELEASE = PREVIOUS
    run_node(cluster, node)


@synchronous
async def test_no_twins_are_offered_while_an_older_replica_is_down_and_may_come_back(tmp_path):
    """It would exit as soon as it led, as it cannot read a ledger that names them."""

    async def offers_twins(job):
        ticket, lead = await issue_ticket(live.cluster, job), Address(LOOPBACK, free_port())
        places = [replace(it, ticket=ticket, lead=lead) for it in await live.placements(2)]
        spec = replace(toy_spec(twins=True), name=job)
        await asyncio.gather(*(run_worker(it, spec, Toy(it.rank, 2, 2)) for it in places))
        [(key, value)] = (await live.ledger.read(job_prefix(job) + "spec")).items()
        return any(it.kind.predicts for it in decode(key, value, JobSpec).offered)

    async with WatchingOneJob(tmp_path, 0.25, run_half_upgraded).running() as live:
        live.kill(LAST_TO_UPGRADE)
        assert not await offers_twins("meanwhile")
        live.start(LAST_TO_UPGRADE, run_node, live.cluster, LAST_TO_UPGRADE)
        names = (f"after-{number}" for number in count())
        await eventually(lambda: offers_twins(next(names)))


if __name__ == "__main__":
    train(msgspec.json.decode(Path(sys.argv[1]).read_bytes(), type=Placement), int(sys.argv[2]))
