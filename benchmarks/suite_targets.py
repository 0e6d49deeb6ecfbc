"""The tuner's targets, and how `suite.py` works each out from a suite's results."""

import math
from collections.abc import Callable
from statistics import geometric_mean
from typing import NamedTuple

from cotune.history.results import Results
from cotune.lab.scenario.model import Scenario

# A ratio counts only if joint leaves other tenants at most this much less than the rival does.
TENANTS_MARGIN = 0.01
CONGESTED = (0.695, 0.955)
LOADS_JUDGED_S = 3600
# Bytes a second: a tenth of the usual spine.
SCARCE_SPINE = 10e9 / 8

Runs = dict[str, Results]


class Case(NamedTuple):
    scenario: Scenario
    runs: Runs


def loads(scenario: Scenario) -> set[float]:
    curves = map(scenario.load_curve, range(scenario.network.pods))
    return {load for curve in curves for lasts, load in curve.segments(0, LOADS_JUDGED_S) if lasts}


def congested(scenario: Scenario) -> bool:
    return all(CONGESTED[0] <= load <= CONGESTED[1] for load in loads(scenario))


def scarce(scenario: Scenario) -> bool:
    return congested(scenario) and scenario.network.spine <= SCARCE_SPINE


def steady(scenario: Scenario) -> bool:
    return len(loads(scenario)) == 1


def unprotected(scenario: Scenario) -> bool:
    return not scenario.network.protect_tenants


def time_of(results: Results) -> float:
    return results.geomean_s or math.inf


def lead(joint: Results, rival: Results) -> float:
    return time_of(rival) / time_of(joint)


def lag(joint: Results, rival: Results) -> float:
    return time_of(joint) / time_of(rival)


def worst_job(joint: Results, rival: Results) -> float:
    pairs = zip(joint.jobs, rival.jobs, strict=True)
    return max(ours.time_to_loss_s / theirs.time_to_loss_s for ours, theirs in pairs)


class Target(NamedTuple):
    what: str
    floor: float
    goal: float
    # One scenario's figure, from joint's results and, if it has rivals, from the quickest one's.
    measure: Callable[..., float | None]
    rivals: tuple[str, ...] = ()
    # Judged on the geometric mean over scenarios; else on the worst one.
    averaged: bool = False
    applies: Callable[[Scenario], bool] = lambda scenario: True

    def shortfall(self, figure: float, bar: float) -> float:
        return bar - figure if self.goal > self.floor else figure - bar

    def judge(self, cases: list[Case]) -> dict[str, object] | None:
        """A scenario is `void` if joint failed or took from other tenants. That is a miss."""
        figures, void, rival_failed = {}, [], []
        for scenario, runs in cases:
            if not (set(self.rivals) <= set(runs) and self.applies(scenario)):
                continue
            joint, rivals = runs["joint"], sorted((runs[name] for name in self.rivals), key=time_of)
            if not rivals:
                figures[scenario.name] = self.measure(joint)
            elif (
                not joint.geomean_s or joint.tenants_kept < rivals[0].tenants_kept - TENANTS_MARGIN
            ):
                void.append(scenario.name)
            elif not rivals[0].geomean_s:
                rival_failed.append(scenario.name)
            else:
                figures[scenario.name] = self.measure(joint, rivals[0])
        figures = {name: figure for name, figure in figures.items() if figure is not None}
        if not (figures or void):
            return None
        worst = max(
            figures, key=lambda name: self.shortfall(figures[name], self.floor), default=None
        )
        value = geometric_mean(figures.values()) if self.averaged and worst else figures.get(worst)
        bars = {} if void else {"goal": self.goal, "floor": self.floor}
        return {
            "what": self.what,
            "value": value,
            "floor": self.floor,
            "goal": self.goal,
            "met": next(
                (n for n, bar in bars.items() if self.shortfall(value, bar) <= 0), "MISSED"
            ),
            "scenarios": len(figures),
            "past_floor": sum(self.shortfall(each, self.floor) > 0 for each in figures.values()),
            "worst": figures.get(worst),
            "worst_scenario": worst,
            "void": void,
            "rival_failed": rival_failed,
        }


FIXED, KNOBS = ("best-fixed",), ("precision-only", "accumulation-only")
TARGETS = (
    Target("congested: best-fixed over joint", 1.0, 1.06, lead, FIXED, True, congested),
    Target("scarce: best-fixed over joint", 1.10, 1.25, lead, FIXED, True, scarce),
    Target("joint over informed", 1.08, 1.02, lag, ("informed",), True, congested),
    Target("congested: a single knob over joint", 1.15, 1.40, lead, KNOBS, True, congested),
    Target("selfish over joint", 1.00, 1.10, lead, ("selfish",), True, congested),
    Target("bandit over joint", 1.10, 1.5, lead, ("bandit",), True, congested),
    Target("any scenario: time over best-fixed", 1.05, 1.0, lag, FIXED),
    Target(
        "any scenario: hours over best-fixed",
        *(1.05, 1.0, lambda joint, rival: joint.worker_hours / rival.worker_hours, FIXED),
    ),
    Target("any job: time over best-fixed", 1.5, 1.2, worst_job, FIXED),
    Target("tenants kept", 0.98, 0.995, lambda r: r.tenants_kept, applies=unprotected),
    Target(
        "tenants kept, worst 10 s",
        0.9,
        0.97,
        lambda r: r.tenants_kept_worst_10s,
        applies=unprotected,
    ),
    Target("largest move", 0.25, 0.10, lambda r: r.herding.largest_move),
    Target(
        "reversals, steady", 0.5, 0.1, lambda r: r.herding.reversals_per_job_minute, applies=steady
    ),
    Target("swing, steady", 0.25, 0.10, lambda r: r.herding.swing, applies=steady),
    Target("settings settled, s", 30, 10, lambda r: r.settling.settings_s),
    Target("repeated bad trials", 0, 0, lambda r: r.repeated_bad_trials),
    Target("violations", 0, 0, lambda r: len(r.violations)),
    Target("unfinished jobs", 0, 0, lambda r: sum(not job.reached for job in r.jobs)),
)
