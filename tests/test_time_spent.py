"""The tables of where a fleet's time goes: a slip in them would point the work the wrong way."""

import pytest

from benchmarks.races import time_spent
from benchmarks.races.time_spent import Job, limits_s
from cotune.core.configuration import Setting
from cotune.core.jobs import JobSpec
from cotune.core.measurements import Measurement, Parts, Signals, Transfer
from cotune.history.events import StepMeasured

HALF, MIRRORED = Setting(16.0, 1), Setting(32.0, 1, landing="mirror")


def job_of(name, batch_s, *settings):
    """It arrives at 0, and ends ten steps of 3 s at its last setting, from 5 s on."""
    terms = {"offered": settings, "harmless": settings, "finite": True, "fixed_batch": True}
    spec = JobSpec(name=name, default=HALF, gradient_bytes=3200, **terms)
    job = Job(name, 10, batch_s, "exact", spec, pods=2, came={0: [{"at": 0.0}], 1: [{"at": 1.0}]})
    rest = settings[-1], 3.0, 2.1, 0.0, (Transfer(0, 1, 0.2),), Signals(1.0)
    for step in range(1, 11):
        measured = Measurement(name, 1, step, 1, *rest, parts=Parts(2.0, 0.1, 0.3, 0.0, 0.5, 0.1))
        job.steps.append(StepMeasured(2.0 + 3 * step, measured))
    job.ends[time_spent.LEFT] = {0: 33.0, 1: 36.0}
    return job


def test_the_shares_add_up_to_the_time_and_a_machine_ends_with_its_last_worker():
    job = job_of("a", 1.0, HALF, MIRRORED)
    assert list(map(job.shares().get, time_spent.SHARES)) == pytest.approx(
        [10, 10, 1, 0, 3, 2, 3, 1, 0, 2, 4]
    )
    assert job.shares(until=9.5).total() == pytest.approx(9.5)
    assert [ends[-1] for size in (1, 2) for ends in job.machines(size)] == [33, 36, 36]


def test_the_free_bytes_go_to_the_steps_that_they_save_most():
    jobs = [job_of("quick", 1.0, HALF, MIRRORED), job_of("slow", 2.0, HALF, MIRRORED)]
    wanted = 10 * jobs[0].fewest_bytes
    assert limits_s(jobs, 1.5 * wanted, 100) == pytest.approx({"slow": 20, "quick": 15})
    assert limits_s([job_of("sums", 1.0, HALF)], 2 * wanted, 100) == pytest.approx({"sums": 50})
