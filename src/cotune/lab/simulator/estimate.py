"""A quick guess at a fleet's time to loss, for many choices of fixed settings at once.

It only says which choices are worth simulating. Jobs flow, with no single steps: a crossing
shares its link with the mean number of other crossings, as in mean value analysis.
"""

import math
from collections.abc import Sequence
from statistics import NormalDist
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cotune.core.configuration import Setting
from cotune.lab.costs import WIRE_OVERHEAD, step_cost
from cotune.lab.scenario.model import ReplayJob, Scenario
from cotune.lab.simulator.future import ScenarioFuture
from cotune.lab.simulator.steps import VERDICT_S

Reals = NDArray[np.float64]

# Time moves on by this share of the age of the youngest job, or of its least time if that is more.
STRIDE = 0.1
REFINEMENTS = 3


class Pace(NamedTuple):
    """A round takes `max(least_s + on-time crossing, serial_s + whole crossing)`."""

    # Infinite if it never gets there.
    rounds: float
    least_s: float
    serial_s: float
    wire_bytes: float
    on_time_bytes: float


def steps_to_target(job: ReplayJob, setting: Setting) -> float:
    run = job.recording.by_setting[setting]
    if not run.steps:
        return math.inf
    return 1.0 if run.row_reaching(job.target_loss) == 0 else run.step_reaching(job.target_loss)


def pace(job: ReplayJob, setting: Setting) -> Pace:
    """The mean of what `Steps` draws."""
    whole = step_cost(job.stand_in, setting, job.pod_sizes.values())
    cost, stream = whole.exchange, whole.stream
    # Blom's approximation to the largest of so many normal deviations.
    slowest = NormalDist().inv_cdf((job.workers - 0.375) / (job.workers + 0.25))
    batches = setting.accumulation * job.places(setting.kind)
    compute_s = job.compute * (batches + job.compute_jitter * math.sqrt(batches) * slowest)
    ready_s = compute_s - job.stand_in.overlap_s
    rounds, closing_s = float(np.ceil(steps_to_target(job, setting))), VERDICT_S + whole.update_s
    least_s = max(compute_s, ready_s + cost.least_s) + closing_s
    if stream is None:
        serial_s = ready_s + cost.before_s + cost.after_s + closing_s
        return Pace(rounds, least_s, serial_s, cost.wire_bytes, 0.0)
    least_s += stream.coding_s + stream.landing_s
    on_time, late = WIRE_OVERHEAD * stream.on_time_bytes, WIRE_OVERHEAD * stream.late_bytes
    return Pace(rounds, least_s, 0.0, on_time + late, on_time)


def alone_s(paces: Reals, rate: float | Reals) -> Reals:
    """Times to loss if every crossing runs at `rate`. The last axis holds a `Pace`."""
    rounds, least_s, serial_s, wire_bytes, on_time = np.moveaxis(paces, -1, 0)
    return np.asarray(rounds * np.maximum(least_s + on_time / rate, serial_s + wire_bytes / rate))


def mean_log_times(scenario: Scenario, jobs: Sequence[ReplayJob], paces: Reals) -> Reals:
    """`paces` is by choice, then by job, and finite. A job that the deadline stops is very late."""
    rounds, least_s, serial_s, wire_bytes, on_time = np.moveaxis(paces, -1, 0)
    future, starts = ScenarioFuture(scenario, {}), np.array([job.start for job in jobs])
    pods = sorted({pod for job in jobs for pod in job.pods_used})
    links = {pod: np.array([pod in job.pods_used for job in jobs]) for pod in pods}
    quickest = (rounds * least_s).min(axis=0)
    left, ends = rounds.copy(), np.full(rounds.shape, 10 * scenario.deadline)
    # The share of its time that each job spends crossing.
    crossing = np.zeros(rounds.shape)
    now = float(starts.min())
    while left.any() and now < scenario.deadline:
        waited = np.where(starts > now, starts - now, 0.0)
        strides = waited + STRIDE * np.maximum(now - starts, quickest)
        until = now + float(strides[left.any(axis=0)].min())
        began = np.clip(starts, now, until)
        present = (left > 0) * (until - began) / (until - now)
        free = {pod: max(future.free_capacity(pod, now, until), 1.0) for pod in pods}
        for _ in range(REFINEMENTS):
            mine, byte_s = crossing * present, np.zeros(rounds.shape)
            for pod, on in links.items():
                sharing = 1 + (mine @ on)[:, None] - mine
                np.maximum(byte_s, on * sharing / free[pod], out=byte_s)
            round_s = np.maximum(least_s + on_time * byte_s, serial_s + wire_bytes * byte_s)
            crossing = wire_bytes * byte_s / round_s
        done_at = began + left * round_s
        ends = np.where((left > 0) & (done_at <= until), done_at, ends)
        left = np.where(done_at <= until, 0.0, left - (until - began) / round_s)
        now = until
    return np.asarray(np.log(ends - starts).mean(axis=1))
