"""A script makes collectives of its own with no `quorum=1`, and a rank is paused in a step."""

import os
import signal
import subprocess
import sys

import pytest
import torch
import torch.distributed as dist

from cotune.worker.core import heartbeat
from tests.pytorch.killing import on_cluster
from tests.pytorch.toys import line_job

# It ends early if its parent does.
WAKING = """
import os, signal, time
parent, due = os.getppid(), time.monotonic() + 20
while os.getppid() == parent and time.monotonic() < due:
    time.sleep(0.1)
if os.getppid() == parent:
    os.kill(parent, signal.SIGCONT)
"""


def pausing(reduces):
    """Rank 0 returns once the job has taken a step without rank 1."""
    heartbeat.UNANSWERED_PINGS = 2
    dist.init_process_group("gloo")
    model, job = line_job([[1]] * 24)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=1)
        if job.rank == 1 and job.own_steps == 2:
            os.kill(os.getpid(), signal.SIGSTOP)
        if step.commit().applied:
            if reduces:
                dist.all_reduce(torch.ones(1))
            if job.own_steps == 3:
                return "it has gone on"
    return None


def rank_0s(launcher, reduces):
    workers = [launcher.start(rank, pausing, reduces) for rank in range(2)]
    try:
        return workers[0].result()
    finally:
        for worker in workers:
            worker.kill()


def test_a_collective_that_needs_the_absent_rank_is_refused(issue_ticket, tmp_path):
    with pytest.raises(RuntimeError, match=r"needs ranks \[1\].*quorum=1"):
        rank_0s(on_cluster(issue_ticket, tmp_path), reduces=True)


def test_an_idle_group_holds_nothing_up(issue_ticket, tmp_path):
    assert rank_0s(on_cluster(issue_ticket, tmp_path), reduces=False) == "it has gone on"


def napping():
    """Rank 1 is woken only after the job could have gone on without it."""
    heartbeat.UNANSWERED_PINGS, naps = 2, 1
    dist.init_process_group("gloo")
    model, job = line_job([[1]] * 12)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=1)
        if job.rank == 1 and job.own_steps == 2 and naps:
            naps -= 1
            subprocess.Popen([sys.executable, "-c", WAKING])
            os.kill(os.getpid(), signal.SIGSTOP)
        if step.commit().applied:
            dist.all_reduce(torch.ones(1))
    return job.own_steps


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="only quorum=1 makes the job wait")
def test_the_job_waits_for_a_rank_that_its_collectives_need(issue_ticket, tmp_path):
    assert on_cluster(issue_ticket, tmp_path).run(napping) == [6, 6]
