"""Live training with `mirror=True` while the whole spine is down, or flooded. It prints JSON.

Three pods each have a controller replica and two store nodes, so an outage leaves no leader.

    python benchmarks/outage.py down --seconds 600
    python benchmarks/outage.py flooded --seconds 120

`pace` is a job's steps during the fault over those of stock DDP in one pod, with the same batch.
`checkpoint_gap` is the mean and the longest time between acknowledged checkpoints, over the time
that was asked for. It exits 1 if a job broke a promise, or ended with other weights than it should.
"""

import argparse
import asyncio
import hashlib
import json
import logging
import multiprocessing
import os
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path

import msgspec

sys.path.insert(0, str(Path(__file__).parents[1]))

from cotune.cluster.admin import issue_ticket, wait_until_ready
from cotune.cluster.folder import create_cluster
from cotune.cluster.programs import best_etcd_series, ensure_programs
from cotune.core.jobs import FleetSpec, LinkSpec
from cotune.history.check import check
from cotune.history.events import CheckpointAcknowledged
from cotune.history.files import read_history
from cotune.lab.testbed import sandbox
from cotune.lab.testbed.namespaces import Namespace
from cotune.lab.testbed.network import Network
from cotune.lab.testbed.processes import start_module
from cotune.lab.testbed.shaping import LinkShape
from cotune.lab.testbed.tenants import Tenant

PODS, CHECKPOINT_EVERY_S, MICRO_BATCH_S, POLL_S = 3, 10, 0.125, 0.2
MIRRORED = {"mirror": True, "pin": (32, 1, "mirror")}
# The tuner has the second sum while the link is free.
JOBS = {"mirrored": MIRRORED, "tuned": {"mirror": True}, "default": {}}

_forks = multiprocessing.get_context("forkserver")
_forks.set_forkserver_preload(["torch._dynamo", "cotune.torch", "benchmarks.outage"])


def train(namespace: str, environment: dict, folder: Path, options: dict | None, size: tuple):
    """With no `options`, under stock DDP. Sleep stands in for an accelerator's time."""
    import torch
    from torch import nn

    from cotune.torch import Job

    Namespace.at(namespace).move_in()
    os.environ.update(environment)
    rank, events = int(environment["RANK"]), (folder / "events").open("a", buffering=1)
    logging.basicConfig(filename=folder / "log", format=f"%(created).3f {rank} %(message)s")
    torch.set_num_threads(1)
    torch.manual_seed(0)
    (width, shared_values, padding_s), points = size, torch.randn(8192, 32)
    samples = torch.utils.data.TensorDataset(points, points[:, :10].argmax(1))
    layers = nn.Linear(32, width), nn.BatchNorm1d(width), nn.GELU(), nn.Dropout(0.1)
    model = nn.Sequential(*layers, nn.Linear(width, 10))
    loader = torch.utils.data.DataLoader(samples, batch_size=8)
    optimizer = torch.optim.AdamW(model.parameters())

    def loss_of(model, inputs, labels):
        time.sleep(padding_s)
        return nn.functional.cross_entropy(model(inputs), labels, reduction="sum")

    if options is None:
        torch.distributed.init_process_group("gloo")
        stock, (inputs, labels) = nn.parallel.DistributedDataParallel(model), next(iter(loader))
        for number in range(1, 10**9):
            with stock.no_sync():
                loss_of(stock, inputs, labels).backward()
            loss_of(stock, inputs, labels).backward()
            optimizer.step()
            optimizer.zero_grad()
            events.write(f"{time.time()} {rank} {number}\n")
    shared = {"table": nn.Embedding(shared_values, 1)}
    options = {"max_steps": 10**6, "checkpoint_every": CHECKPOINT_EVERY_S} | options
    job = Job(model, optimizer, loader, shared=shared, **options)
    for step in job.steps():
        for inputs, labels in step:
            step.backward(loss_of(model, inputs, labels), count=len(labels))
        if (result := step.commit()).applied:
            events.write(f"{time.time()} {rank} {result.step}\n")
            if rank == 0 and (folder / "stop").exists():
                job.stop()
    tensors = (it.numpy().tobytes() for it in model.state_dict().values())
    (folder / f"weights-{rank}").write_text(hashlib.sha1(b"".join(tensors)).hexdigest())


class Launch:
    def __init__(self, network, folder, ticket, pods, options, size) -> None:
        self.folder, self.processes = folder, []
        folder.mkdir()
        (folder / "events").touch()
        (folder / "ticket").write_bytes(msgspec.json.encode(ticket))
        hosts = [network.add_host(pod) for pod in pods]
        for rank, host in enumerate(hosts):
            environment = {
                "RANK": rank,
                "WORLD_SIZE": len(pods),
                "MASTER_ADDR": hosts[0].address,
                "MASTER_PORT": 7100,
                "GLOO_SOCKET_IFNAME": host.device,
                "COTUNE_HOST": host.address,
                "COTUNE_POD": host.pod,
                "COTUNE_TICKET": folder / "ticket",
                "COTUNE_HISTORY": folder / "history",
                "COTUNE_STASH": folder / f"stash-{rank}",
            }
            environment = {name: str(value) for name, value in environment.items()}
            arguments = host.namespace.path, environment, folder, options, size
            self.processes.append(_forks.Process(target=train, args=arguments))
            self.processes[-1].start()

    def steps(self, rank: int = 0, since: float = 0, until: float = 1e18) -> list[tuple]:
        rows = map(str.split, (self.folder / "events").read_text().split("\n")[:-1])
        own = ((float(at), int(step)) for at, its, step in rows if int(its) == rank)
        return [it for it in own if since <= it[0] < until]

    def acknowledged(self) -> list[float]:
        events = read_history(self.folder / "history") if self.steps() else ()
        return [it.at for it in events if isinstance(it, CheckpointAcknowledged)]

    async def weights(self) -> set[str]:
        """Once it has ended."""
        await until(lambda: not any(it.is_alive() for it in self.processes))
        paths = (self.folder / f"weights-{rank}" for rank in range(len(self.processes)))
        return {path.read_text() if path.exists() else f"no {path.name}" for path in paths}


async def until(is_so) -> None:
    async with asyncio.timeout(300):
        while not is_so():
            await asyncio.sleep(POLL_S)


async def start_cluster(network: Network, folder: Path):
    pods = {"controller": [*range(PODS)], "store": [*range(PODS)] * 2}
    hosts = {kind: [*map(network.add_host, its)] for kind, its in pods.items()}
    addresses = {f"{kind}s": [host.address for host in its] for kind, its in hosts.items()}
    links = (LinkSpec(pod, network.shape.capacity, monitored=False) for pod in range(PODS))
    cluster = create_cluster(folder, FleetSpec(tuple(links)), store_pods=pods["store"], **addresses)
    for node in cluster.nodes:
        log = folder / f"{node.kind}-{node.number}.log"
        start_module(hosts[node.kind][node.number], cluster.command(node)[2:], log)
    await wait_until_ready(cluster, 180)
    return cluster


def figures_of(job: Launch, stock: Launch, began: float, ended: float) -> dict:
    steps, acknowledged = job.steps(0, began, ended), job.acknowledged()
    stalls = [b - a for a, b in pairwise([began, *(at for at, _ in steps), ended])]
    during = [it for it in acknowledged if began < it < ended]
    before = max(it for it in acknowledged if it < began)
    *gaps, unended = (b - a for a, b in pairwise([before, *during, ended]))
    gaps += [unended] * (unended > max(gaps, default=0))
    ranks, numbers = range(len(job.processes)), [step for _, step in job.steps()]
    return {
        "pace": round(len(steps) / len(stock.steps(0, began, ended)), 3),
        "longest_stall_s": round(max(stalls), 1),
        "checkpoint_gap": [
            round(it / CHECKPOINT_EVERY_S, 2) for it in (sum(gaps) / len(gaps), max(gaps))
        ],
        "steps_done_again": len(numbers) - len({*numbers}),
        # From the fault's end, by rank.
        "to_next_step_s": [round(job.steps(it, ended)[0][0] - ended, 1) for it in ranks],
        "to_checkpoint_s": round(min(it for it in acknowledged if it > ended) - ended, 1),
        "violations": [*map(str, check(read_history(job.folder / "history")).violations)],
    }


async def measure(options: argparse.Namespace, folder: Path) -> dict:
    network = Network(PODS, LinkShape(options.megabits * 1e6 / 8))
    tenant = Tenant(network, "udp", range(PODS))
    cluster = await start_cluster(network, folder / "cluster")
    size = options.width, int(options.shared_mb * 250_000) + 1

    async def launch(name: str, given: dict | None, padding_s: float = MICRO_BATCH_S) -> Launch:
        pods = [0] * options.each + [1] * options.each * (given is not None)
        ticket = await issue_ticket(cluster, name)
        return Launch(network, folder / name, ticket, pods, given, (*size, padding_s))

    jobs = {name: await launch(name, JOBS[name]) for name in options.jobs}
    stock = await launch("one-pod", None)
    await until(lambda: all(job.acknowledged() for job in jobs.values()))
    began, is_down = time.time(), options.fault == "down"
    network.spine.ip("rule add blackhole") if is_down else tenant.set_load(options.load)
    await asyncio.sleep(options.seconds)
    network.spine.ip("rule del blackhole") if is_down else tenant.set_load(0)
    ended = time.time()
    for process in stock.processes:
        process.kill()
    for job in jobs.values():
        await until(lambda job=job: job.acknowledged()[-1] > ended)
        await until(lambda job=job: job.steps(len(job.processes) - 1, ended))
        (job.folder / "stop").touch()
    weights = {name: await job.weights() for name, job in jobs.items()}
    if is_down and "mirrored" in jobs:
        steps = {"max_steps": jobs["mirrored"].steps()[-1][1]}
        weights["mirrored"] |= await (await launch("unbroken", MIRRORED | steps, 0)).weights()
    tenant.close()
    return {
        name: figures_of(job, stock, began, ended) | {"has_its_weights": len(weights[name]) == 1}
        for name, job in jobs.items()
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    add = parser.add_argument
    add("fault", choices=["down", "flooded"])
    add("--jobs", nargs="+", choices=JOBS, default=["mirrored", "tuned"])
    add("--seconds", type=float, default=600)
    add("--each", type=int, default=2, help="workers in each of a job's two pods")
    add("--width", type=int, default=64, help="of the model's hidden layer")
    add("--shared-mb", type=float, default=2, help="of an object in `shared`")
    add("--megabits", type=float, default=20, help="of each pod's link")
    add("--load", type=float, default=1.05, help="of a flood")
    add("--out", type=Path, help="a new folder in which to keep the logs")
    options = parser.parse_args()
    asyncio.run(ensure_programs(best_etcd_series()))
    sandbox.enter()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        figures = asyncio.run(measure(options, options.out or Path(folder)))
    print(json.dumps(figures, separators=(",", ":")), flush=True)
    sys.exit(any(it["violations"] or not it["has_its_weights"] for it in figures.values()))


if __name__ == "__main__":
    main()
