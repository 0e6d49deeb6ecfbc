"""Kills a whole launch on a real cluster some steps after a checkpoint, and launches it again."""

import gc
import math
import os
import signal
import time
from pathlib import Path
from uuid import uuid4

from cotune.core.tickets import read_ticket
from cotune.history.events import CheckpointAcknowledged
from cotune.history.files import read_history
from cotune.torch.engines import preemption
from cotune.worker.recovery import busy_script
from cotune.worker.recovery.holdings import Holdings
from tests.pytorch.launching import Launcher

KILLED_AT = 12


def on_cluster(issue_ticket, folder, workers=2):
    (folder := folder / f"job-{uuid4().hex[:8]}").mkdir()
    issue_ticket(folder.name, folder / "issued")
    return Launcher(folder, "cotune", workers, read_ticket(folder / "issued"))


def be_impatient():
    """In a worker: a signal's save soon does without a busy script."""
    busy_script._REPEATED_SHARE = busy_script._PATIENT_SHARE = 0.02
    busy_script._SAVING_S, preemption._REMIND_S = math.inf, 0.1


def signal_and_wait():
    """Until the lead has heard. A tiny model's next step could else be decided before that."""
    os.kill(os.getpid(), signal.SIGTERM)
    workers = [it for it in gc.get_objects() if type(it) is Holdings]
    while all(it.signals_began_at == -math.inf for it in workers):
        time.sleep(0.005)


def wait_until_saved():
    history = Path(os.environ["COTUNE_HISTORY"])
    while not any(isinstance(it, CheckpointAcknowledged) for it in read_history(history)):
        time.sleep(0.05)


def wait_for_all():
    """Once in a job, with no process group."""
    folder = Path(os.environ["COTUNE_HISTORY"]).parent
    (folder / f"{os.environ['RANK']}.dying").touch()
    while len([*folder.glob("*.dying")]) < int(os.environ["WORLD_SIZE"]):
        time.sleep(0.01)


def die_once_saved(step):
    """The job must save at its first chance, as with `checkpoint_every=0.01`."""
    time.sleep(0.01)
    if step == KILLED_AT:
        wait_until_saved()
        wait_for_all()
        os.kill(os.getpid(), signal.SIGKILL)


def kill(launcher, train, *arguments):
    """`train` takes one more argument, which it calls with the number of each step."""
    ranks = range(launcher.workers)
    for worker in [launcher.start(rank, train, *arguments, die_once_saved) for rank in ranks]:
        worker.process.join()
        assert worker.process.exitcode == -signal.SIGKILL, worker.result()


def killed_and_relaunched(launcher, train, *arguments):
    kill(launcher, train, *arguments)
    return launcher.run(train, *arguments)
