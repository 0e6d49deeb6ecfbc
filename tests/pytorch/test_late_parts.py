"""The ranks' own parts of a periodic checkpoint may reach the lead some steps after it."""

import asyncio
import os
import time
from pathlib import Path

from cotune.transport.mesh import Link
from cotune.worker.core.rollback_schedule import RollbackSchedule
from tests.pytorch.test_resume import Holder
from tests.pytorch.test_ways_out import launch, run_out, saved_steps  # noqa: F401
from tests.pytorch.toys import line_job


def counting(dies):
    """Its state is copied in memory after each step, and so while those parts cross."""

    def send_late(link, message, can_wait=False, send=Link.send_message):
        if not can_wait:
            return send(link, message)
        asyncio.get_running_loop().call_later(0.5, send, link, message)

    Link.send_message, RollbackSchedule._is_wanted = send_late, lambda *_: True
    options = {"state": {"own": (held := Holder(1))}, "checkpoint_every": 0.01, "pin": (32, 1)}
    model, job = line_job([[1]] * 4000, **options)
    for step in job.steps():
        if not dies:
            return job.own_steps, int(held.values[0]) / (1 + job.rank)
        for batch in step:
            step.backward(model(batch), count=1)
        held.values += (1 + job.rank) * step.commit().applied
        time.sleep(0.05)
        if saved_steps(Path(os.environ["COTUNE_HISTORY"]).parent):
            os._exit(3)


def test_they_are_of_its_step_though_the_state_was_copied_since(launch, tmp_path):  # noqa: F811
    run_out(launch, counting, True)
    saved = saved_steps(tmp_path)[-1]
    assert launch.run(counting, False) == [(saved, saved)] * 2
