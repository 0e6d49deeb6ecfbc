"""Nodes are restarted one at a time, as a later build and then as this one, under a running job."""

import ast
import asyncio
import os
import shutil
import sys
from itertools import cycle
from pathlib import Path

import msgspec

import cotune
from cotune.cluster import wait_until_ready
from cotune.cluster.jobs import operator
from cotune.controller.core.status import FleetStatus
from cotune.controller.core.work import Pin
from cotune.controller.requests import Status
from cotune.core.configuration import Setting
from cotune.history.check import check
from cotune.history.files import read_history
from cotune.worker import run_worker
from rigs.live import Live
from rigs.toy import JOB, Toy, toy_spec
from tests.controller.rig import synchronous, until

# What nodes say to each other, to leads and to operators, and what they save.
MESSAGES = (
    "core/messages core/entries core/jobs core/measurements core/configuration transport/tls "
    "controller/requests controller/core/status controller/core/records controller/core/work "
    "storage/rejoin storage/checkpoints/nodes/messages cluster/calls cluster/store/peers"
)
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


def run_node_of(build, command):
    os.execve(command[0], command, os.environ | {"PYTHONPATH": str(build)})


class Steady(Toy):
    async def compute(self, step):
        assert not self.wrong
        await asyncio.sleep(0.05)


def train(placement):
    trainer = Steady(placement.rank, placement.workers, sys.maxsize)
    asyncio.run(run_worker(placement, toy_spec(), trainer))


@synchronous
async def test_a_job_is_tuned_and_saved_all_through_an_upgrade_and_its_undoing(tmp_path):
    async def restart(node, build):
        live.kill(node)
        live.start(node, run_node_of, build, cluster.command(node))
        await wait_until_ready(cluster, 120)
        await desk.command(Pin(JOB, setting := next(settings)))
        await until(lambda: live.newest.configuration.setting == setting)
        step = live.newest.configuration.effective_step
        await until(lambda: live.newest.checkpoint and live.newest.checkpoint.step > step)

    settings = cycle([Setting(16, 2), Setting(32, 1)])
    async with Live(tmp_path, interval=0.25).running() as live:
        cluster, desk = live.cluster, operator(live.cluster)._replace(patience=60)
        for placement in await live.placements(2, checkpoint_every=0.5):
            live.start(placement.rank, train, placement)
        later = later_build(tmp_path / "later")
        await until(lambda: live.newest)
        for node in (*cluster.nodes_of("controller"), *cluster.nodes_of("store")):
            await restart(node, later)
        status = await desk.ask(Status(), dict)
        assert status["later"] and msgspec.convert(status, FleetStatus).jobs[0].state == "running"
        for node in cluster.nodes_of("controller"):
            await restart(node, Path(cotune.__file__).parents[1])
        assert "later" not in await desk.ask(Status(), dict)
        assert live.newest.configuration.generation == 1
    assert not check(read_history(live.history)).violations
