"""Launches a cell and its stock twin, and collects what their workers left."""

import json
import time
from collections import Counter
from contextlib import redirect_stdout
from dataclasses import dataclass
from functools import partial
from pathlib import Path

# So that the workers are forked with these imported.
import lightning.pytorch  # noqa: F401
import torch
import transformers.trainer  # noqa: F401

from rigs.ports import free_port
from rigs.table import judging
from rigs.table.plans import Launch
from rigs.table.probe import PATIENCE_S, work
from tests.pytorch.hosting import as_torchrun
from tests.pytorch.killing import on_cluster
from tests.pytorch.launching import Launcher
from tests.released.commands import cotune_here

_HANG = "a hang"


@dataclass
class Ran:
    launch: Launch
    folder: Path
    files: Path
    # By rank: an error, an exit code, or None if its script ran to the end.
    ends: list

    def noted(self, key):
        """By rank."""
        paths = (self.folder / f"{rank}.events" for rank in range(len(self.ends)))
        lines = (path.read_text().splitlines() if path.exists() else () for path in paths)
        return [[it[key] for it in map(json.loads, each) if key in it] for each in lines]

    def final(self, rank):
        return torch.load(self.folder / f"{rank}.pt", weights_only=False)


class Table:
    def __init__(self, folder):
        self._folder, self._twins = folder, {}

    def run(self, cell, issue_ticket, launches=None):
        """What was wrong with it, if anything. `launches` replace those of its seed."""
        launches = launches or cell.launches()
        launcher, runs = on_cluster(issue_ticket, self._folder), []
        for number, launch in enumerate(launches):
            runs.append(ran := _launch(launcher, cell, launch, self._folder / launcher.job, number))
            if judging.bad_ends(ran):
                break
        wrong = [*judging.judge(cell, runs, self._twin(cell))]
        return wrong and [*wrong, f"{launcher.job}: {launches}"]

    def _twin(self, cell):
        if (name := f"{cell.row}-{cell.interface.replace('job', 'session')}") not in self._twins:
            (home := self._folder / name).mkdir()
            run = partial(_launch, Launcher(home, "ddp"), cell, Launch(is_stock=True), home)
            # A stock run, in which cotune has no part, has been seen to hang.
            self._twins[name] = run(1) if _HANG in (ran := run(0)).ends else ran
        return self._twins[name]


def run_group(folder, cells):
    """Prints and counts the verdicts on cells of one row and interface."""

    def issue_ticket(job, path):
        with redirect_stdout(None):
            cotune_here("ticket", job, "--out", path, "--cluster", folder / "cluster")

    (home := folder / str(cells[0])).mkdir()
    table, verdicts = Table(home), Counter()
    for cell in cells:
        lines = [cell.why_not] if cell.why_not else table.run(cell, issue_ticket)
        verdict = "left out" if cell.why_not else "WRONG" if lines else "ok"
        verdicts[verdict] += 1
        print("\n    ".join([f"{verdict}: {cell}", *lines]), flush=True)
    return verdicts


def _launch(launcher, cell, launch, home, number):
    (folder := home / f"launch-{number}").mkdir()
    (files := home / "files").mkdir(exist_ok=True)
    workers, environment = launch.size.workers, launcher.environment
    environment |= {"WORLD_SIZE": workers, "LOCAL_WORLD_SIZE": workers, "MASTER_PORT": free_port()}
    if launch.mirrors is not None:
        environment["POD_SIZE"] = workers // 2
    elif cell.recipe.shares_update is not False:
        environment["POD_SIZE"] = workers
    script = partial(work, cell.row, cell.interface, launch, files=files)
    started = [launcher.start(rank, as_torchrun, script, folder) for rank in range(workers)]
    deadline = time.monotonic() + 1.5 * PATIENCE_S
    try:
        return Ran(launch, folder, files, [_end_of(worker, deadline, folder) for worker in started])
    finally:
        for worker in started:
            worker.kill()


def _end_of(worker, deadline, folder):
    worker.process.join(max(0, deadline - time.monotonic()))
    if worker.process.exitcode is None:
        return _HANG
    try:
        worker.result()
        return worker.process.exitcode or None
    except EOFError:
        return worker.process.exitcode
    except RuntimeError as error:
        with (folder / "errors.log").open("a") as log:
            print(error, file=log)
        return str(error).splitlines()[-1]
