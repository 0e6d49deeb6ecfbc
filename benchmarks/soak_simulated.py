"""A simulated week of jobs arriving and leaving, with faults: does anything grow without bound?

Each day it weighs the leading controller, its policy included, and the ledger. Every job's history
is checked against the promises once the job is long over, and then dropped.
"""

import cotune.cli  # noqa: F401  # isort: skip  # One BLAS thread, as the command has.

import argparse
import gc
import json
import random
import sys
import time
from collections import defaultdict
from pathlib import Path
from types import FunctionType, MethodType, ModuleType

from msgspec.structs import replace

from cotune.history import events as ev
from cotune.history.check import check
from cotune.lab.scenario.faults import RandomFaults
from cotune.lab.scenario.loading import load
from cotune.lab.scenario.model import Scenario
from cotune.lab.simulator.simulation import Simulation

LARKSPUR = Path(__file__).parents[1] / "scenarios" / "larkspur.toml"
DAY_S = 86400
FAULT_EVERY_S = 1800
CHECK_AFTER_S = 600
ENDED_JOBS_KEPT = 200


def long_scenario(days: float, arrival_s: float, seed: int) -> Scenario:
    """Larkspur's jobs in random order. Families come and go too, one for each model and day."""
    larkspur, draws = load(LARKSPUR, seed), random.Random(seed)
    jobs, start = [], 0.0
    while start < days * DAY_S:
        job = draws.choice(larkspur.jobs)
        family = f"{job.family}-{int(start // DAY_S)}"
        jobs.append(replace(job, name=f"job-{len(jobs)}", start=start, family=family))
        start += draws.expovariate(1 / arrival_s)
    faults = RandomFaults(
        count=int(days * DAY_S / FAULT_EVERY_S),
        start=0.0,
        every=FAULT_EVERY_S,
        longest=60.0,
        actions=("kill", "pause", "isolate", "wipe", "rollback"),
        kinds=("controller", "store", "monitor"),
    ).draw(seed, {"controller": 3, "store": 3, "monitor": 2}, {})
    return replace(
        larkspur,
        jobs=tuple(jobs),
        faults=tuple(faults),
        ended_jobs_kept=ENDED_JOBS_KEPT,
        deadline=(days + 1) * DAY_S,
    )


def weight(root: object) -> int:
    """Bytes in all the objects that `root` holds, leaving out code."""
    seen, waiting, total = {id(root)}, [root], 0
    while waiting:
        held = waiting.pop()
        total += sys.getsizeof(held)
        for each in gc.get_referents(held):
            if id(each) not in seen and not isinstance(
                each, type | ModuleType | FunctionType | MethodType
            ):
                seen.add(id(each))
                waiting.append(each)
    return total


class Soak:
    def __init__(self, scenario: Scenario) -> None:
        self.days: list[dict[str, float]] = []
        self.violations: list[str] = []
        self.finished = self.steps = self.elections = 0
        self._started: list[ev.Event] = []
        self._by_job: dict[str, list[ev.Event]] = defaultdict(list)
        self._simulation = Simulation(scenario, "joint", self._record)
        self._clock = self._simulation.world.clock

    def run(self) -> None:
        self._clock.after(DAY_S - 1, self._weigh)
        self._simulation.run()
        for job in list(self._by_job):
            self._check(job)

    def _record(self, event: ev.Event) -> None:
        match event:
            case ev.RunStarted():
                self._started.append(event)
            case ev.LeaderElected():
                self.elections += 1
            case ev.StepMeasured():
                self.steps += 1
            case ev.TargetReached(job=job):
                self.finished += 1
                self._clock.after(CHECK_AFTER_S, self._check, job)
            case ev.EntrySaved(entry=entry):
                self._by_job[entry.configuration.job].append(event)
            case ev.Event(job=job):
                self._by_job[job].append(event)

    def _check(self, job: str) -> None:
        self.violations += map(str, check([*self._started, *self._by_job.pop(job)]).violations)

    def _weigh(self) -> None:
        control = self._simulation.control
        self.days.append(
            {
                "jobs_finished": self.finished,
                "controller_mb": round(weight(control.controller) / 1e6, 2),
                "ledger_keys": len(control.ledger),
                "ledger_mb": round(
                    sum(len(k) + len(v) for k, v in control.ledger.items()) / 1e6, 2
                ),
            }
        )
        print(f"day {len(self.days)}: {self.days[-1]}", file=sys.stderr)
        self._clock.after(DAY_S, self._weigh)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--days", type=float, default=7)
    parser.add_argument("--arrival-s", type=float, default=120, help="mean gap between jobs")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    scenario = long_scenario(options.days, options.arrival_s, options.seed)
    soak, began = Soak(scenario), time.process_time()
    soak.run()
    summary = {
        "jobs": len(scenario.jobs),
        "finished": soak.finished,
        "steps": soak.steps,
        "faults": len(scenario.faults),
        "elections": soak.elections,
        "violations": soak.violations,
        "days": soak.days,
        "cpu_s": round(time.process_time() - began),
    }
    print(json.dumps(summary, indent=None if options.json else 2))
    sys.exit(bool(soak.violations) or soak.finished < len(scenario.jobs))


if __name__ == "__main__":
    main()
