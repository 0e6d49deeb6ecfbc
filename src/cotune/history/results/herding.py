"""Whether jobs move together, dither, or make a link's traffic swing."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from typing import Literal, NamedTuple

import numpy as np
from msgspec import Struct

from cotune.core.configuration import Setting
from cotune.history.results.links import STEADY_WITHIN, level_stretches
from cotune.history.results.timeline import JobTimeline, LinkTimeline, Timeline

MIN_JOBS = 10
# Two planning passes are an interval apart, less some jitter in when their entries are seen.
SAME_INTERVAL = 0.95
# A link is overloaded if this share of it was asked for in any of the last few intervals.
OVERLOADED, OVERLOAD_INTERVALS = 0.95, 3
# The load counts as steady from this long after it last changed.
SETTLE_S = 10.0
MIN_STEADY_INTERVALS = 10
# A stretch also ends when the number of jobs has changed by this share.
JOBS_WITHIN = 0.1


class Herding(Struct, frozen=True):
    largest_move: float
    reversals_per_job_minute: float
    swing: float
    # The longest that any link with enough jobs was under steady load. At 0, `swing` is unmeasured.
    steady_s: float
    # A job's rate is its ceiling. These two count a change of priority as a move as well.
    largest_move_with_priority: float
    reversals_with_priority: float


class Move(NamedTuple):
    at: float
    job: str
    knob: Literal["precision", "accumulation", "landing", "rate", "priority"]
    # Whether the job will send more for it: more bits, less accumulation or a higher grant. An
    # earlier landing counts too, as more of its bytes are then urgent.
    heavier: bool


def herding(run: Timeline) -> Herding:
    every = {name: list(_moves(job)) for name, job in run.jobs.items()}
    moves = {name: [m for m in each if m.knob != "priority"] for name, each in every.items()}
    job_minutes = sum(job.ended - job.submitted for job in run.jobs.values()) / 60 or 1
    pods = [link.pod for link in run.started.fleet.links]
    swings = [_swing(run, link) for link in run.links]
    return Herding(
        largest_move=max((_largest_move(run, pod, moves) for pod in pods), default=0.0),
        reversals_per_job_minute=sum(map(_reversals, moves.values())) / job_minutes,
        swing=max((swing for swing, _ in swings), default=0.0),
        steady_s=max((seconds for _, seconds in swings), default=0.0),
        largest_move_with_priority=max((_largest_move(run, p, every) for p in pods), default=0.0),
        reversals_with_priority=sum(map(_reversals, every.values())) / job_minutes,
    )


def _moves(job: JobTimeline) -> Iterator[Move]:
    for (_, old), (at, new) in pairwise(job.versions):
        if (bits := _sent_bits(new.setting)) != _sent_bits(old.setting):
            yield Move(at, job.name, "precision", bits > _sent_bits(old.setting))
        if (accumulation := new.setting.accumulation) != old.setting.accumulation:
            yield Move(at, job.name, "accumulation", accumulation < old.setting.accumulation)
        if (lateness := new.setting.lateness) != old.setting.lateness:
            yield Move(at, job.name, "landing", lateness < old.setting.lateness)
        if new.grant.ceiling != old.grant.ceiling:
            yield Move(at, job.name, "rate", new.grant.ceiling > old.grant.ceiling)
        if new.grant.priority != old.grant.priority:
            yield Move(at, job.name, "priority", new.grant.priority > old.grant.priority)


def _sent_bits(setting: Setting) -> float:
    return 0.0 if setting.kind.keeps_off_spine else setting.step_bits


def _reversals(moves: list[Move]) -> int:
    last: dict[str, bool] = {}
    reversals = 0
    for move in moves:
        reversals += last.get(move.knob, move.heavier) != move.heavier
        last[move.knob] = move.heavier
    return reversals


def _largest_move(run: Timeline, pod: int, moves: dict[str, list[Move]]) -> float:
    by_way: dict[bool, list[Move]] = defaultdict(list)
    for move in sorted(m for name, ms in moves.items() if run.jobs[name].crosses(pod) for m in ms):
        if not _is_exempt(run, move):
            by_way[move.heavier].append(move)
    largest = 0.0
    for way in by_way.values():
        times = np.array([move.at for move in way])
        ends = np.searchsorted(times, times + SAME_INTERVAL * run.interval)
        for start, (end, jobs) in enumerate(zip(ends, run.jobs_on(pod, times), strict=True)):
            if jobs >= MIN_JOBS and end - start > largest * jobs:
                largest = max(largest, len({move.job for move in way[start:end]}) / int(jobs))
    return min(largest, 1.0)


def _is_exempt(run: Timeline, move: Move) -> bool:
    """A cut in rate, while one of the job's links is overloaded."""
    if move.knob != "rate" or move.heavier:
        return False
    job = run.jobs[move.job]
    return any(job.crosses(link.spec.pod) and _overloaded(link, move.at) for link in run.links)


def _overloaded(link: LinkTimeline, at: float) -> bool:
    end = int(np.searchsorted(link.edges, at))
    recent = slice(max(end - OVERLOAD_INTERVALS, 0), end)
    asked = link.fleet_bytes[recent] + link.offered[recent]
    return bool((asked >= OVERLOADED * link.capacity[recent]).any())


def _swing(run: Timeline, link: LinkTimeline) -> tuple[float, float]:
    """The swing around each steady stretch's own mean, pooled; and the stretches' total length."""
    rates = link.fleet_bytes / link.seconds
    squares = seconds = 0.0
    for stretch in _steady_stretches(run, link):
        if mean := rates[stretch].mean():
            length = float(link.seconds[stretch].sum())
            squares += length * float(rates[stretch].var() / mean**2)
            seconds += length
    return math.sqrt(squares / (seconds or 1)), seconds


def _steady_stretches(run: Timeline, link: LinkTimeline) -> Iterator[slice]:
    jobs = run.jobs_on(link.spec.pod, link.edges[1:])
    for level in level_stretches(link.load, STEADY_WITHIN):
        settled = level.start + math.ceil(SETTLE_S / run.interval)
        for part in level_stretches(np.log1p(jobs[settled : level.stop]), JOBS_WITHIN):
            stretch = slice(settled + part.start, settled + part.stop)
            if part.stop - part.start >= MIN_STEADY_INTERVALS and jobs[stretch].min() >= MIN_JOBS:
                yield stretch
