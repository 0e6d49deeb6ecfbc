"""A rank that stays in one call, which holds the interpreter's lock, is busy and not lost."""

import ctypes
import os
import signal
import time
from pathlib import Path

import pytest

from cotune.history.events import CheckpointAcknowledged
from cotune.history.files import read_history
from cotune.worker.core import heartbeat
from cotune.worker.membership import liveness
from tests.pytorch.killing import on_cluster
from tests.pytorch.toys import line_job


def evaluating(busy_rank, seconds):
    heartbeat.UNANSWERED_PINGS, liveness.LONGEST_STALL_S = 3, 2
    model, job = line_job([[1]] * 12)
    evaluated = []

    def evaluate():
        evaluated.append(job.own_steps)
        if job.rank == busy_rank and job.own_steps == 2:
            (Path(os.environ["COTUNE_HISTORY"]).parent / "busy").touch()
            ctypes.PyDLL(None).sleep(seconds)

    for step in job.steps(evaluate=evaluate, every=2):
        for batch in step:
            step.backward(model(batch), count=1)
        step.commit()
    return evaluated


@pytest.mark.parametrize("rank", [0, 1])
def test_it_misses_no_evaluation(issue_ticket, tmp_path, rank):
    assert on_cluster(issue_ticket, tmp_path).run(evaluating, rank, 14) == [[2, 4, 6]] * 2


@pytest.mark.parametrize("rank", [0, 1])
def test_a_signals_save_does_without_it(issue_ticket, tmp_path, rank):
    launcher = on_cluster(issue_ticket, tmp_path)
    history = launcher.environment["COTUNE_HISTORY"]
    workers = [launcher.start(each, evaluating, rank, 600) for each in range(2)]
    try:
        while not (history.parent / "busy").exists():
            time.sleep(0.05)
        time.sleep(1)
        for worker in workers:
            os.kill(worker.process.pid, signal.SIGTERM)
        workers[1 - rank].process.join()
    finally:
        for worker in workers:
            worker.kill()
    assert 2 in [it.step for it in read_history(history) if isinstance(it, CheckpointAcknowledged)]
