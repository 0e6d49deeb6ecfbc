"""Finds the one setting for the whole fleet that is best in hindsight.

Every setting is a candidate. One is passed over, or its simulation cut short, only when a lower
bound on its result is already worse than another's.
"""

import itertools
import math
from collections.abc import Iterator, Sequence
from statistics import fmean
from typing import NamedTuple

import numpy as np
from msgspec.structs import astuple
from scipy.optimize import linear_sum_assignment

from cotune.core.configuration import Setting
from cotune.history.events import Event, TargetReached
from cotune.lab.costs import round_cost
from cotune.lab.scenario.loads import summed_changes
from cotune.lab.scenario.model import ReplayJob, Scenario
from cotune.lab.simulator.job import Phase
from cotune.lab.simulator.simulation import Simulation, replay_jobs
from cotune.tuning.fixed import nearest

BEST_FIXED = "best-fixed"
CHECK_EVERY_S = 10.0
# Senders that are slow to yield, or hold a stale floor, take a little more than is free.
CAPACITY_SLACK = 1.03
# The slowest of at least this many workers is, over a run, never faster than their mean.
MANY_WORKERS = 4


class Demand(NamedTuple):
    """The least that a job needs under one setting. `steps` is infinite if it never gets there."""

    job: ReplayJob
    steps: float
    step_s: float
    step_bytes: float


def resolve(scenario: Scenario, policy: str) -> str:
    """`policy` under a name that a controller knows."""
    return _name(best_fixed(scenario)) if policy == BEST_FIXED else policy


def best_fixed(scenario: Scenario) -> Setting:
    """If none lets every job finish, one that lets the most."""
    candidates = dict(_candidates(scenario))
    hopeless = {each: sum(d.steps == math.inf for d in candidates[each]) for each in candidates}
    fewest = min(hopeless.values())
    supplies = [_Supply(scenario, pod) for pod in range(scenario.network.pods)]
    bounds = sorted(
        (_bound([demand for demand in demands if demand.steps < math.inf], supplies), setting)
        for setting, demands in candidates.items()
        if hopeless[setting] == fewest
    )
    best_score, best = math.inf, bounds[0][1]
    for bound, setting in [] if fewest else bounds:
        if bound >= best_score:
            break
        score = _Trial(scenario, setting, candidates[setting], best_score).score()
        if score < best_score:
            best_score, best = score, setting
    return best


def _name(setting: Setting) -> str:
    local = f":{setting.local_steps}" if setting.local_steps > 1 else ""
    return f"fixed:{setting.bits:g}:{setting.accumulation}{local}"


def _candidates(scenario: Scenario) -> Iterator[tuple[Setting, list[Demand]]]:
    """Settings that differ in what they give at least one job."""
    jobs = replay_jobs(scenario)
    menus = [job.offered for job in jobs]
    offered = set(itertools.chain(*menus))
    grid = itertools.product(*map(set, zip(*map(astuple, offered), strict=True)))
    seen = set()
    for setting in sorted(itertools.starmap(Setting, grid), key=lambda s: (s not in offered, s)):
        choices = {menu: nearest(menu, setting) for menu in dict.fromkeys(menus)}
        if (key := tuple(choices.values())) not in seen:
            seen.add(key)
            pairs = zip(jobs, menus, strict=True)
            yield setting, [_demand(job, choices[menu], scenario) for job, menu in pairs]


def _demand(job: ReplayJob, setting: Setting, scenario: Scenario) -> Demand:
    run = job.recording.by_setting[setting]
    steps = 1.0 if run.row_reaching(job.target_loss) == 0 else run.step_reaching(job.target_loss)
    cost = round_cost(job.stand_in, setting.bits, job.pod_sizes.values())
    luck = job.compute_jitter if job.workers < MANY_WORKERS else 0.0
    compute_s = job.compute * setting.accumulation * (1 - luck)
    crossing_s = cost.before_s + cost.wire_bytes / scenario.network.spine + cost.after_s
    round_s = max(cost.least_s, crossing_s) - job.overlap * job.compute
    step_s = compute_s + max(round_s, 0)
    if (updates := setting.local_steps) > 1:
        steps, step_s = steps / updates, max(updates * compute_s, cost.least_s, crossing_s)
    return Demand(job, steps if run.steps else math.inf, step_s, cost.wire_bytes)


class _Supply:
    """The most bytes that one link can have carried for the fleet by each time."""

    def __init__(self, scenario: Scenario, pod: int) -> None:
        self.pod = pod
        self._scenario = scenario
        self._changes = summed_changes(scenario.backgrounds_on(pod))
        self._load = 0.0
        self._times, self._bytes = [0.0], [0.0]

    def times_for(self, totals: np.ndarray) -> np.ndarray:
        network, deadline, most = self._scenario.network, self._scenario.deadline, totals.max()
        while self._bytes[-1] < most and self._times[-1] < deadline:
            at, load = next(self._changes, (deadline, 0.0))
            rate = max(1 - self._load, network.min_share) * network.spine * CAPACITY_SLACK
            self._bytes.append(self._bytes[-1] + rate * (at - self._times[-1]))
            self._times.append(at)
            self._load = load
        return np.asarray(np.interp(totals, self._bytes, self._times))


def _bound(demands: Sequence[Demand], supplies: Sequence[_Supply]) -> float:
    """A lower bound on the mean of log(time to loss): each job alone, or all on one link."""
    alone = np.array([demand.steps * demand.step_s for demand in demands])
    starts = np.array([demand.job.start for demand in demands])
    delay = 0.0
    for supply in supplies:
        sizes = np.array(
            [d.steps * d.step_bytes * (supply.pod in d.job.pods_used) for d in demands]
        )
        if (on := sizes > 0).any():
            delay = max(delay, _least_delay(sizes[on], starts[on], alone[on], supply))
    return (float(np.log(alone).sum()) + delay) / max(len(demands), 1)


def _least_delay(sizes: np.ndarray, starts: np.ndarray, alone: np.ndarray, link: _Supply) -> float:
    """The least that sharing a link adds to the sum of log(time), over all orders of finishing.

    A job that ends in place k does so after its own bytes and at least the k - 1 smallest loads.
    """
    smallest = np.cumsum(np.sort(sizes))
    carried = np.maximum(smallest, sizes[:, None] + np.concatenate(([0.0], smallest[:-1])))
    times = np.maximum(link.times_for(carried) - starts[:, None], alone[:, None])
    delays = np.log(times / alone[:, None])
    return float(delays[linear_sum_assignment(delays)].sum())


class _Trial:
    """Simulates one setting until it ends, or can no longer beat `to_beat`."""

    def __init__(
        self, scenario: Scenario, setting: Setting, demands: Sequence[Demand], to_beat: float
    ) -> None:
        self._demands = demands
        self._to_beat = to_beat
        self._reached_at: dict[str, float] = {}
        self._simulation = Simulation(scenario, _name(setting), self._record)
        self._clock = self._simulation.world.clock

    def score(self) -> float:
        """The mean of log(time to loss); infinite if it was cut short or a job did not finish."""
        self._check()
        self._simulation.run()
        return self._least_score() if len(self._reached_at) == len(self._demands) else math.inf

    def _record(self, event: Event) -> None:
        if isinstance(event, TargetReached):
            self._reached_at[event.job] = event.at

    def _check(self) -> None:
        if self._least_score() > self._to_beat:
            self._clock.stop()
        self._clock.after(CHECK_EVERY_S, self._check)

    def _least_score(self) -> float:
        return fmean(math.log(self._earliest_end(each) - each.job.start) for each in self._demands)

    def _earliest_end(self, demand: Demand) -> float:
        actor = self._simulation.jobs[demand.job.name]
        if actor.phase is Phase.OVER:
            return self._reached_at.get(demand.job.name, math.inf)
        # The step under way may be about to end.
        steps_left = max(demand.steps - actor.replay.cursor.position - 1, 0.5)
        return max(self._clock.now, demand.job.start) + steps_left * demand.step_s
