"""Upgrades a cluster on loopback to this checkout, one node at a time, under the old one's jobs.

    python benchmarks/upgrade.py OLD_CHECKOUT --first stores
    python benchmarks/upgrade.py OLD_CHECKOUT --first replicas
    python benchmarks/upgrade.py OLD_CHECKOUT --shuffle 1

The old checkout needs its own `.venv`. After each node, one job must take a pin, and each must
have a later checkpoint acknowledged, with no restart. After the first node, a job of this release
joins, with no option and a link that is slow for it. At the end all are pre-empted, and go on under
this release from that very step, the last job with twins. Any other outcome is an error.
"""

import argparse
import contextlib
import json
import os
import random
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

# Each job's pods and options.
JOBS = {
    "summed": ("01", {"min_bits": 8}),
    "streamed": ("01", {"pin": (1, 1, "split")}),
    "one-pod": ("00", {"pin": (32, 1)}),
    "newcomer": ("01", {}),
}
*OLD_JOBS, NEWCOMER = JOBS
CAPPED = '[[pods]]\nfleet_cap = "10 Mb/s"'
NODES = {kind: [f"{kind}:{number}" for number in range(3)] for kind in ("store", "controller")}
PATIENCE_S = 180


def train(name: str) -> None:
    """One worker, of either release. It prints each step."""
    import torch

    from cotune.torch import Job

    torch.manual_seed(0)
    width = 256 if name == NEWCOMER else 64
    model, inputs = torch.nn.Linear(width, width), torch.randn(4096, width)
    optimizer = torch.optim.AdamW(model.parameters(), 1e-4)
    loader = torch.utils.data.DataLoader(inputs, 8)
    job = Job(model, optimizer, loader, epochs=1000, checkpoint_every=2, **JOBS[name][1])
    for step in job.steps():
        for batch in step:
            time.sleep(0.1)
            step.backward((model(batch) - batch.sin()).square().mean(1).sum(), count=len(batch))
        if (result := step.commit()).applied:
            print(result.step, result.setting.bits, result.setting.landing or "sum", flush=True)


def until(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        if time.monotonic() > deadline:
            sys.exit(f"failed: waited {PATIENCE_S} s until {what}")
        time.sleep(1)


def require(holds: object, what: str) -> None:
    if not holds:
        sys.exit(f"failed: {what}")


class Site:
    """Its processes each run under the Python of the release that they are given."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.processes = folder, dict[str, subprocess.Popen[bytes]]()
        self.launched: set[str] = set()
        self._environment = os.environ | {
            "COTUNE_CLUSTER": str(folder / "cluster"),
            "COTUNE_HISTORY": str(folder / "history"),
            "COTUNE_STASH": str(folder / "stash"),
            "OMP_NUM_THREADS": "1",
        }

    def cotune(self, python: str, *words: object) -> str:
        command = [python, "-m", "cotune", *map(str, words)]
        return subprocess.check_output(command, env=self._environment, text=True)

    def start(self, name: str, command: list[str], **variables: str) -> None:
        with (
            (self.folder / f"{name}.out").open("w") as out,
            (self.folder / f"{name}.log").open("a") as log,
        ):
            environment = self._environment | variables
            self.processes[name] = subprocess.Popen(
                command, stdout=out, stderr=log, env=environment
            )

    def stop(self, *names: str) -> None:
        for name in names:
            self.processes[name].terminate()
        for name in names:
            self.processes.pop(name).wait(PATIENCE_S)

    def launch(self, python: str, job: str) -> None:
        with socket.create_server(("127.0.0.1", 0)) as probe:
            port = str(probe.getsockname()[1])
        shared = {"WORLD_SIZE": "2", "MASTER_ADDR": "127.0.0.1", "COTUNE_PORT": port}
        shared["COTUNE_TICKET"] = str(self.folder / job)
        self.launched.add(job)
        for rank, pod in enumerate(JOBS[job][0]):
            # Without -P, this folder's modules would hide others of their names.
            command = [python, "-P", __file__, "--train", job]
            self.start(f"{job}-{rank}", command, RANK=str(rank), COTUNE_POD=pod, **shared)

    def steps(self, job: str) -> list[tuple[int, float, str]]:
        """Of its present launch, each with its bits and its landing."""
        lines = (self.folder / f"{job}-0.out").read_text().split("\n")[:-1]
        return [(int(step), float(bits), landing) for step, bits, landing in map(str.split, lines)]

    def jobs(self) -> dict[str, dict]:
        """Empty unless every node serves, and one leads."""
        command = [sys.executable, "-m", "cotune", "status", "--json"]
        said = subprocess.run(command, env=self._environment, capture_output=True).stdout
        status = json.loads(said) if said else {"cluster": {"nodes": []}}
        is_ready = all(node["state"] == "serving" for node in status["cluster"]["nodes"])
        jobs = (status.get("fleet") or {}).get("jobs", []) if is_ready else []
        return {job["name"]: job for job in jobs}

    def await_checkpoints(self) -> None:
        """Of steps that are yet to be taken."""
        until("every job trains", lambda: all(map(self.steps, self.launched)))
        taken = {job: self.steps(job)[-1][0] for job in self.launched}

        def are_saved() -> bool:
            kept = {name: job["checkpoints"] for name, job in self.jobs().items()}
            return all(max(kept.get(job) or [0]) > step for job, step in taken.items())

        until(f"there are checkpoints after {taken}", are_saved)


def begin(site: Site, old: str, order: list[str]) -> None:
    """All is of the old release."""
    site.cotune(old, "up", "--detach")
    for job in JOBS:
        site.cotune(old, "ticket", job, "--out", site.folder / job)
    site.cotune(old, "down")
    file = site.folder / "cluster" / "cluster.toml"
    file.write_text(file.read_text().replace("[[pods]]", CAPPED))
    for node in order:
        site.start(node, [old, "-m", "cotune", "node", node])
    for job in OLD_JOBS:
        site.launch(old, job)
    site.await_checkpoints()


def upgrade(site: Site, old: str, order: list[str]) -> None:
    new = sys.executable
    begin(site, old, order)
    generations = {name: job["generation"] for name, job in site.jobs().items()}
    generations[NEWCOMER] = 1

    for number, node in enumerate(order):
        began, bits = time.monotonic(), (8, 16)[number % 2]
        site.stop(node)
        site.start(node, [new, "-m", "cotune", "node", node])
        if number == 0:
            site.launch(new, NEWCOMER)
        site.await_checkpoints()
        site.cotune((old, new)[number % 2], "pin", "summed", "--bits", bits, "--accumulation", 1)
        until("the pin is obeyed", lambda bits=bits: site.steps("summed")[-1][1] == bits)
        print(
            f"{node} is upgraded, and all jobs have saved: {time.monotonic() - began:.0f} s",
            flush=True,
        )
    now = {name: job["generation"] for name, job in site.jobs().items()}
    require(now == generations, f"jobs have restarted, from generations {generations} to {now}")

    site.stop(*(f"{job}-{rank}" for job in JOBS for rank in (0, 1)))
    stopped = {job: site.steps(job)[-1][0] for job in JOBS}
    for job in JOBS:
        site.launch(new, job)
    site.await_checkpoints()
    resumed = {job: site.steps(job)[0][0] - 1 for job in JOBS}
    require(resumed == stopped, f"jobs stopped after {stopped}, and resumed after {resumed}")
    until("the newcomer has twins", lambda: site.steps(NEWCOMER)[-1][2] == "twin")
    site.stop(*(f"{job}-{rank}" for job in JOBS for rank in (0, 1)))
    kept = [(name, step) for name, job in site.jobs().items() for step in job["checkpoints"]]
    require(kept, "status names no checkpoint")
    for job, step in kept:
        site.cotune(new, "export", job, site.folder / f"export-{job}-{step}", "--step", step)
    site.cotune(new, "check", site.folder / "history")
    print(f"passed: jobs resumed after {resumed}, and all {len(kept)} checkpoints can be read")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("old", type=Path, nargs="?", help="the previous release's checkout")
    parser.add_argument("--first", choices=("stores", "replicas"), default="replicas")
    parser.add_argument("--shuffle", type=int, metavar="SEED", help="take the nodes in any order")
    parser.add_argument("--train", choices=JOBS, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.train:
        return train(options.train)
    if not (options.old and (old := options.old.absolute() / ".venv/bin/python").exists()):
        parser.error("name a checkout that has a .venv")
    kinds = ("store", "controller") if options.first == "stores" else ("controller", "store")
    order = [node for kind in kinds for node in NODES[kind]]
    if options.shuffle is not None:
        random.Random(options.shuffle).shuffle(order)
    site = Site(Path(tempfile.mkdtemp(prefix="cotune-upgrade-")))
    print(f"The cluster and its logs are in {site.folder}")
    try:
        upgrade(site, str(old), order)
    finally:
        for name in reversed([*site.processes]):
            with contextlib.suppress(subprocess.TimeoutExpired):
                site.stop(name)


if __name__ == "__main__":
    main()
