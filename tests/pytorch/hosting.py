"""Runs a trainer's cases one after another, on two workers that share a process group."""

import os
import subprocess
import sys
import time
from contextlib import contextmanager
from functools import partial
from itertools import count, cycle
from pathlib import Path
from unittest.mock import patch

import pytest
import torch

from cotune.history.events import CheckpointAcknowledged, RoundApplied
from cotune.history.files import read_history
from cotune.torch.data.batches import Batches
from cotune.torch.engines.plain import Alone
from cotune.torch.engines.tuned import Tuned
from cotune.torch.session import Session
from cotune.worker.core.lead import HEALTHY_STEPS
from cotune.worker.core.quotas import Quotas
from cotune.worker.core.snapshots import Snapshots
from tests.pytorch.launching import Launcher, agreed_port


class Crash(Exception):
    pass


def as_torchrun(work, folder):
    os.environ |= {
        "LOCAL_RANK": os.environ["RANK"],
        "TORCHELASTIC_RUN_ID": "test",
        "GROUP_RANK": "0",
    }
    return work(folder)


@contextmanager
def on_cluster(folder, job):
    variables = {"COTUNE_TICKET": str(folder / f"{job}.ticket"), "COTUNE_PORT": agreed_port()}
    variables |= {"COTUNE_DISABLE": "0", "COTUNE_HISTORY": str(folder / f"{job}.history")}
    with patch.dict(os.environ, variables):
        yield


def ticket(folder):
    """For one worker, and no cluster."""
    path = Launcher(folder, "cotune").environment["COTUNE_TICKET"]
    return patch.dict(os.environ, COTUNE_TICKET=str(path))


SAVED_STEP = 14


def _history(kind):
    return [it for it in read_history(Path(os.environ["COTUNE_HISTORY"])) if isinstance(it, kind)]


def restarted(folder, job, run):
    """`run(name, after_step, options)` crashes some steps after a periodic save, and runs again."""
    due = Snapshots.due

    def is_due(snapshots, now, step, _):
        return step == SAVED_STEP and due(snapshots, now, step, 0)

    def crash_once_saved(step):
        if step == SAVED_STEP + 2 * HEALTHY_STEPS:
            while not _history(CheckpointAcknowledged):
                time.sleep(0.05)
            torch.distributed.barrier()
            raise Crash

    periodic = patch.object(Snapshots, "due", is_due)
    unsaved = patch.object(Tuned, "_leave_by_itself", lambda _: None)  # As if it were killed.
    with on_cluster(folder, job), periodic, unsaved, pytest.raises(Crash):
        run(job, crash_once_saved, {"pin": (32, 2)})
    with on_cluster(folder, job):
        return run(job, int, {"pin": (32, 2)})


def changed(folder, job, run, accumulation):
    """An operator raises the accumulation after step 3. Steps are ever slower until that holds."""
    waits = (min(1, 0.02 * 1.3**number) for number in count())

    def pin(step):
        if step == 3 and torch.distributed.get_rank() == 0:
            command = ["cotune", "pin", job, "--accumulation", str(accumulation)]
            subprocess.run([sys.executable, "-m", *command], check=True)
        if all(each.setting.accumulation != accumulation for each in _history(RoundApplied)):
            time.sleep(next(waits))

    with on_cluster(folder, job):
        return run(job, pin, {"min_bits": 32, "max_accumulation": accumulation})


def uneven(folder, job, run):
    """Rank 1 does a quarter of one step's micro-batches, and none of the next's."""
    turns = cycle([(3, 1), (4, 0)])
    with on_cluster(folder, job), patch.object(Quotas, "of", lambda *_: next(turns)):
        return run(folder / job)


RESIZING = {"pin": (32, 2), "resize_batches": True}


def resized(folder, job, run):
    """Rank 1 has a single sample in each micro-batch, and rank 0 the rest."""

    def sizes(_, usual, *__):
        return (2 * usual - 1, 1) if usual else ()

    taken, take = set(), Batches.take

    def note(batches):
        batch, samples = take(batches)
        taken.add(samples)
        return batch, samples

    ordered, noted = patch.object(Quotas, "sizes", sizes), patch.object(Batches, "take", note)
    with on_cluster(folder, job), ordered, noted:
        return run(folder / job) | {"sizes": taken}


# Dropout would draw other numbers on another rank, or after a checkpoint with no random state.
no_dropout = partial(patch.object, torch.nn.functional, "dropout", lambda inputs, *_, **__: inputs)


@contextmanager
def aborting(saves_before, aborts):
    """One worker, whose step `aborts` is aborted once, as when another worker is replaced.

    It goes back to the state before step `saves_before`, or with None keeps its own.
    """

    class Aborting(Alone):
        saved, goes_back, has_aborted = None, False, False

        def next_step(self):
            if self.goes_back:
                self._learner.restore(self.saved) if self.saved else self._learner.resume()
                self.goes_back = False
            elif self._learner.state.progress.step + 1 == saves_before:
                self.saved = self._learner.state.pack()
            return super().next_step()

        def commit(self, contribution, setting):
            if self._learner.state.progress.step + 1 == aborts and not self.has_aborted:
                self.goes_back = self.has_aborted = True
                return None
            return (yield from super().commit(contribution, setting))

    def engine(job, stack):
        job._learner.batches.keeps_marks = True
        stack.enter_context(job._learner.gradients.collected_during_backward())
        return Aborting(job._learner, job._spec.default)

    with patch.object(Session, "_engine", engine):
        yield
