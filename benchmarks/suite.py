"""Every ratio and floor of the tuner's targets, over generated scenarios (simulated).

    python benchmarks/suite.py --seeds 0:10 --policies best-fixed     # quick
    python benchmarks/suite.py --seeds 1000:1030 --json               # all rivals, fresh seeds
    python benchmarks/suite.py FILE.toml ...                          # these scenarios instead

A result is reused until a source file that it depends on changes. Scenarios are kept in the cache
folder, so any one can be run again with `cotune simulate`.
"""

import cotune.cli  # isort: skip  # One BLAS thread, as the command has.

import argparse
import hashlib
import math
import os
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import Executor, ProcessPoolExecutor
from functools import partial
from pathlib import Path
from statistics import geometric_mean
from typing import NamedTuple

import msgspec

import cotune
from cotune.history.results import Results
from cotune.lab.scenario.generator import generate
from cotune.lab.scenario.loading import load
from cotune.lab.scenario.model import Scenario
from cotune.lab.simulator.comparison import POLICIES, run_policy

SOURCE = Path(cotune.__file__).parent
RECORDINGS = [
    Path(__file__).parents[1] / "scenarios" / "recordings" / f"{name}.csv"
    for name in ("lm", "mlp", "wide-lm")
]
SHARED_SOURCES = (
    *("scenario/*.py", "simulator/*.py", "history/results/*.py", "collective/costs.py"),
    *("protocol/pacing.py", "tuning/fixed.py", "tuning/grants.py"),
)
OWN_SOURCES = {
    "best-fixed": (),
    "untuned": (),
    "bandit": ("tuning/bandit.py", "tuning/per_job.py"),
    "independent": ("tuning/independent.py", "tuning/per_job.py"),
}
TUNER_SOURCES = ("tuning/*.py", "control/*.py", "protocol/lead.py")
# A ratio counts only if joint leaves other tenants at most this much less than the rival does.
TENANTS_MARGIN = 0.01

CONGESTED = (0.695, 0.955)
LOADS_JUDGED_S = 3600

Runs = dict[str, Results]


class Case(NamedTuple):
    scenario: Scenario
    runs: Runs


class Target(NamedTuple):
    what: str
    floor: float
    goal: float
    # Gives one scenario's figure, or None if it has none.
    measure: Callable[[Runs], float | None]
    needs: tuple[str, ...] = ()
    # Judged on the geometric mean over scenarios; else on the worst one.
    averaged: bool = False
    applies: Callable[[Scenario], bool] = lambda scenario: True

    def figure(self, case: Case) -> float | None:
        judged = set(self.needs) <= set(case.runs) and self.applies(case.scenario)
        return self.measure(case.runs) if judged else None

    def shortfall(self, figure: float, bar: float) -> float:
        return bar - figure if self.goal > self.floor else figure - bar


def loads(scenario: Scenario) -> set[float]:
    curves = map(scenario.load_curve, range(scenario.network.pods))
    return {load for curve in curves for lasts, load in curve.segments(0, LOADS_JUDGED_S) if lasts}


def congested(scenario: Scenario) -> bool:
    return all(CONGESTED[0] <= load <= CONGESTED[1] for load in loads(scenario))


def steady(scenario: Scenario) -> bool:
    return len(loads(scenario)) == 1


def time_of(results: Results) -> float:
    return results.geomean_s or math.inf


def lead_over(*rivals: str) -> Callable[[Runs], float | None]:
    def measure(runs: Runs) -> float | None:
        joint, rival = runs["joint"], min((runs[name] for name in rivals), key=time_of)
        if joint.geomean_s is None or joint.tenants_kept < rival.tenants_kept - TENANTS_MARGIN:
            return math.ulp(0)
        return rival.geomean_s and rival.geomean_s / joint.geomean_s

    return measure


def behind(rival: str, figure: Callable[[Results], float]) -> Callable[[Runs], float | None]:
    return lambda runs: runs[rival].geomean_s and figure(runs["joint"]) / figure(runs[rival])


def worst_job(runs: Runs) -> float | None:
    pairs = zip(runs["joint"].jobs, runs["best-fixed"].jobs, strict=True)
    times = [(ours.time_to_loss_s or math.inf, theirs.time_to_loss_s) for ours, theirs in pairs]
    return max((ours / theirs for ours, theirs in times if theirs), default=None)


def ratio(what: str, floor: float, goal: float, *rivals: str) -> Target:
    return Target(f"{what} over joint", floor, goal, lead_over(*rivals), rivals, True, congested)


def own(
    what: str, floor: float, goal: float, figure: Callable[[Results], float | None], **rest: object
) -> Target:
    return Target(what, floor, goal, lambda runs: figure(runs["joint"]), **rest)


FIXED = ("best-fixed",)
TARGETS = (
    ratio("single knob", 1.18, 1.67, "precision-only", "accumulation-only"),
    ratio("best-fixed", 1.10, 1.35, "best-fixed"),
    ratio("selfish", 1.05, 1.25, "selfish"),
    ratio("bandit", 1.25, 2.0, "bandit"),
    Target("joint over oracle", 1.15, 1.05, behind("oracle", time_of), ("oracle",), True),
    Target("joint over best-fixed, time", 1.03, 1.0, behind("best-fixed", time_of), FIXED),
    Target(
        "joint over best-fixed, worker-hours",
        *(1.03, 1.0, behind("best-fixed", lambda results: results.worker_hours), FIXED),
    ),
    Target("one job over best-fixed", 1.5, 1.2, worst_job, FIXED),
    own("tenants kept", 0.98, 0.995, lambda r: r.tenants_kept),
    own("tenants kept, worst 10 s", 0.90, 0.97, lambda r: r.tenants_kept_worst_10s),
    own("largest move", 0.25, 0.10, lambda r: r.herding.largest_move),
    own(
        "reversals, steady", 0.5, 0.1, lambda r: r.herding.reversals_per_job_minute, applies=steady
    ),
    own("swing, steady", 0.25, 0.10, lambda r: r.herding.swing, applies=steady),
    own("rates settled, s", 10, 3, lambda r: r.settling.rates_s),
    own("settings settled, s", 30, 10, lambda r: r.settling.settings_s),
    own("repeated bad trials", 0, 0, lambda r: r.repeated_bad_trials),
    own("violations", 0, 0, lambda r: len(r.violations)),
    own("unfinished jobs", 0, 0, lambda r: sum(not job.reached for job in r.jobs)),
)


def fingerprint(policy: str) -> str:
    patterns = SHARED_SOURCES + OWN_SOURCES.get(policy, TUNER_SOURCES)
    paths = sorted(path for pattern in patterns for path in SOURCE.glob(pattern))
    return hashlib.sha256(b"".join(path.read_bytes() for path in paths)).hexdigest()[:12]


def run(scenario: Scenario, policy: str, sources: str, cache: Path) -> Results:
    content = hashlib.sha256(msgspec.msgpack.encode(scenario)).hexdigest()[:12]
    saved = cache / f"{content}-{policy}-{sources}.json"
    if not saved.exists():
        saved.write_bytes(msgspec.json.encode(run_policy(scenario, policy)))
    return msgspec.json.decode(saved.read_bytes(), type=Results)


def run_all(pool: Executor, paths: list[Path], policies: list[str], cache: Path) -> list[Case]:
    scenarios = list(pool.map(load, paths))
    sources = {policy: fingerprint(policy) for policy in policies}
    # The search for the best fixed setting takes longest, so it goes first.
    futures = {
        (index, policy): pool.submit(run, scenario, policy, sources[policy], cache)
        for policy in sorted(policies, key=lambda policy: policy != "best-fixed")
        for index, scenario in enumerate(scenarios)
    }
    return [
        Case(scenario, {policy: futures[index, policy].result() for policy in policies})
        for index, scenario in enumerate(scenarios)
    ]


def judge(cases: list[Case]) -> Iterator[dict[str, object]]:
    for target in TARGETS:
        measured = ((case.scenario.name, target.figure(case)) for case in cases)
        figures = {name: figure for name, figure in measured if figure is not None}
        if not figures:
            continue
        worst = max(figures, key=lambda name: target.shortfall(figures[name], target.floor))
        value = geometric_mean(figures.values()) if target.averaged else figures[worst]
        bars = {"goal": target.goal, "floor": target.floor}
        met = [name for name, bar in bars.items() if target.shortfall(value, bar) <= 0]
        yield {
            "what": target.what,
            "value": value,
            "floor": target.floor,
            "goal": target.goal,
            "met": met[0] if met else "MISSED",
            "scenarios": len(figures),
            "worst": figures[worst],
            "worst_scenario": worst,
        }


def misses(case: Case) -> Iterator[str]:
    """The floors that every scenario must meet by itself, and this one does not."""
    for target in TARGETS:
        figure = None if target.averaged else target.figure(case)
        if figure is not None and target.shortfall(figure, target.floor) > 0:
            yield f"{target.what} {figure:.3g}"


def print_tables(cases: list[Case]) -> None:
    rivals = list(cases[0].runs)[1:]
    print(f"{'scenario':26}jobs  joint, s", *(f"{name[:10]:>10}" for name in rivals))
    for case in cases:
        joint, fixed = case.runs["joint"], case.runs.get("best-fixed")
        ratios = (f"{time_of(case.runs[name]) / time_of(joint):10.3f}" for name in rivals)
        remarks = f" {fixed.policy if fixed else '':14}{'; '.join(misses(case))}".rstrip()
        print(f"{joint.scenario:26}{len(joint.jobs):4}{time_of(joint):10.1f}", *ratios, remarks)
    print(f"\n{'':36}  value  floor   goal  met      worst")
    row = "{what:36}{value:7.3f}{floor:7.3g}{goal:7.3g}  {met:7}{worst:7.3f} in {worst_scenario}"
    for verdict in judge(cases):
        print(row.format(**verdict))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    rivals = [policy for policy in POLICIES if any(policy in each.needs for each in TARGETS)]
    parser.add_argument("scenarios", nargs="*", type=Path)
    parser.add_argument("--seeds", default="0:30", help="FIRST:END[:STEP], without END itself")
    parser.add_argument("--policies", nargs="*", default=rivals, help="rivals to run beside joint")
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--cache", type=Path, default=Path(tempfile.gettempdir()) / "cotune-suite")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    seeds = range(*map(int, options.seeds.split(":")))
    policies = list(dict.fromkeys(["joint", *options.policies]))
    options.cache.mkdir(parents=True, exist_ok=True)
    with ProcessPoolExecutor(options.processes) as pool:
        make = partial(generate, recordings=RECORDINGS, folder=options.cache)
        paths = options.scenarios or list(pool.map(make, seeds))
        cases = run_all(pool, paths, policies, options.cache)
    if options.json:
        times = {
            scenario.name: {policy: results.geomean_s for policy, results in runs.items()}
            for scenario, runs in cases
        }
        print(msgspec.json.encode({"targets": list(judge(cases)), "geomean_s": times}).decode())
    else:
        print_tables(cases)


if __name__ == "__main__":
    main()
