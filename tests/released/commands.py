"""The `cotune` command on a cluster of its own, which may be one that a release left."""

import contextlib
import json
import re
import shutil
import subprocess
import sys
import tarfile
import time
from pathlib import Path

from typer.testing import CliRunner

from cotune.cli.main import app
from cotune.cluster import create_cluster
from cotune.core.tickets import read_ticket
from tests.pytorch.launching import Launcher
from tests.released.train import train, weights_in


class Refusal(AssertionError):
    pass


def cotune(*arguments):
    command = [sys.executable, "-m", "cotune", *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True)
    sys.stderr.write(done.stderr)
    done.check_returncode()
    return done.stdout


def cotune_here(*arguments):
    """In this process, for what is only asked in passing: a new one takes a second to start."""
    done = CliRunner().invoke(app, [*map(str, arguments)], catch_exceptions=False)
    if done.exit_code:
        raise Refusal(done.output)
    return done.stdout


def unpack(name, folder):
    """Its cluster gets ports that are free now."""
    with tarfile.open(Path(__file__).with_name(name)) as pack:
        pack.extractall(folder, filter="data")
    new = create_cluster(folder / "for-its-ports").file
    ports = (table.port for table in (*new.controllers, *new.stores))
    file = folder / "cluster" / "cluster.toml"
    file.write_text(re.sub(r"port = \d+", lambda _: f"port = {next(ports)}", file.read_text()))


@contextlib.contextmanager
def launched(launcher, options):
    workers = [launcher.start(rank, train, options) for rank in (0, 1)]
    try:
        yield workers
    finally:
        for worker in workers:
            worker.kill()


class Commands:
    def __init__(self, folder):
        self.folder = folder

    def __enter__(self):
        try:
            self("up", "--detach")
        except BaseException:
            self("down")
            raise
        return self

    def __exit__(self, *_):
        self("down")

    def await_job(self, name, holds):
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            with contextlib.suppress(Refusal):  # It may be between two leaders.
                for job in json.loads(self._here("status", "--json"))["fleet"]["jobs"]:
                    if job["name"] == name and holds(job):
                        return job
            time.sleep(0.2)
        raise TimeoutError(self("status"))

    def job(self, name):
        return json.loads(self._here("explain", name, "--json"))["job"]

    def export(self, job, folder, *options):
        """Its step, whether it was acknowledged, and its weights."""
        told = json.loads(self._here("export", job, folder, "--json", *options))
        return told["step"], told["acknowledged"], weights_in(folder)

    def __call__(self, *arguments):
        return cotune(*arguments, "--cluster", self.folder)

    def _here(self, *arguments):
        return cotune_here(*arguments, "--cluster", self.folder)

    def launcher(self, folder, job):
        self._here("ticket", job, "--out", folder / "issued")
        return Launcher(folder, "cotune", ticket=read_ticket(folder / "issued"))

    def restore(self, backup):
        """Every replica has lost its disk."""
        self("down")
        for disk in self.folder.glob("nodes/controller-*/disk"):
            shutil.rmtree(disk)
        self("restore", backup)
        self("up", "--detach")
