"""Every ratio and floor of the tuner's targets, over generated scenarios (simulated).

    python benchmarks/suite.py --seeds 0:10 --policies best-fixed     # quick
    python benchmarks/suite.py --seeds 1000:1030 --json               # all rivals, fresh seeds

A result is reused until a source file that it depends on changes. Scenarios are kept in the cache
folder, so any one can be run again with `cotune simulate`.
"""

import argparse
import hashlib
import math
import os
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import geometric_mean
from typing import NamedTuple

import msgspec

import cotune
from cotune.history.results import Results
from cotune.scenario.generator import generate, kind_of
from cotune.scenario.loading import load
from cotune.simulator.comparison import POLICIES, run_policy

SOURCE = Path(cotune.__file__).parent
RECORDINGS = [
    Path(__file__).parents[1] / "scenarios" / "recordings" / f"{name}.csv"
    for name in ("lm", "mlp", "wide-lm")
]
SHARED_SOURCES = (
    *("scenario/**/*.py", "simulator/*.py", "history/results/*.py", "collective/costs.py"),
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

Runs = dict[str, Results]


class Target(NamedTuple):
    what: str
    floor: float
    goal: float
    # Gives one scenario's figure, or None if it has none.
    measure: Callable[[Runs], float | None]
    needs: tuple[str, ...] = ()
    # Judged on the geometric mean over scenarios; else on the worst one.
    averaged: bool = False
    applies: Callable[[int], bool] = lambda seed: True
    higher_is_better: bool = False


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
    def congested(seed: int) -> bool:
        return kind_of(seed).congested

    return Target(
        f"{what} over joint", floor, goal, lead_over(*rivals), rivals, True, congested, True
    )


def own(
    what: str, floor: float, goal: float, figure: Callable[[Results], float | None], **rest: object
) -> Target:
    higher = goal > floor
    return Target(
        what, floor, goal, lambda runs: figure(runs["joint"]), higher_is_better=higher, **rest
    )


def steady(seed: int) -> bool:
    return kind_of(seed).holds is None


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


def run(path: Path, policy: str, saved: Path) -> Results:
    if not saved.exists():
        saved.write_bytes(msgspec.json.encode(run_policy(load(path), policy)))
    return msgspec.json.decode(saved.read_bytes(), type=Results)


def run_all(seeds: range, policies: list[str], cache: Path, processes: int) -> dict[int, Runs]:
    prints = {policy: fingerprint(policy) for policy in policies}
    with ProcessPoolExecutor(processes) as pool:
        paths = {seed: pool.submit(generate, seed, RECORDINGS, cache) for seed in seeds}
        # The search for the best fixed setting takes longest, so it goes first.
        futures = {
            (seed, policy): pool.submit(
                run, path.result(), policy, cache / f"{seed}-{policy}-{prints[policy]}.json"
            )
            for policy in sorted(policies, key=lambda policy: policy != "best-fixed")
            for seed, path in paths.items()
        }
        return {seed: {each: futures[seed, each].result() for each in policies} for seed in seeds}


def judge(suite: dict[int, Runs], policies: list[str]) -> Iterator[dict[str, object]]:
    for target in TARGETS:
        if not set(target.needs) <= set(policies):
            continue
        figures = {
            runs["joint"].scenario: figure
            for seed, runs in suite.items()
            if target.applies(seed) and (figure := target.measure(runs)) is not None
        }
        if not figures:
            continue
        sign = 1 if target.higher_is_better else -1
        worst = min(figures, key=lambda name: sign * figures[name])
        value = geometric_mean(figures.values()) if target.averaged else figures[worst]
        met = [name for name in ("goal", "floor") if sign * value >= sign * getattr(target, name)]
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


def print_tables(suite: dict[int, Runs], verdicts: list[dict[str, object]]) -> None:
    rivals = list(next(iter(suite.values())))[1:]
    print(f"{'scenario':26}jobs  joint, s", *(f"{name[:12]:>12}" for name in rivals), " best fixed")
    for runs in suite.values():
        joint = runs["joint"]
        ratios = (f"{time_of(runs[name]) / time_of(joint):12.3f}" for name in rivals)
        fixed = runs["best-fixed"].policy if "best-fixed" in runs else ""
        print(f"{joint.scenario:26}{len(joint.jobs):4}{time_of(joint):10.1f}", *ratios, "", fixed)
    print(f"\n{'':36}  value  floor   goal  met      worst")
    row = "{what:36}{value:7.3f}{floor:7.3g}{goal:7.3g}  {met:7}{worst:7.3f} in {worst_scenario}"
    for verdict in verdicts:
        print(row.format(**verdict))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    rivals = [policy for policy in POLICIES if any(policy in each.needs for each in TARGETS)]
    parser.add_argument("--seeds", default="0:30", help="FIRST:END[:STEP], without END itself")
    parser.add_argument("--policies", nargs="*", default=rivals, help="rivals to run beside joint")
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--cache", type=Path, default=Path(tempfile.gettempdir()) / "cotune-suite")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    seeds = range(*map(int, options.seeds.split(":")))
    policies = list(dict.fromkeys(["joint", *options.policies]))
    suite = run_all(seeds, policies, options.cache, options.processes)
    verdicts = list(judge(suite, policies))
    if options.json:
        times = {
            runs["joint"].scenario: {name: results.geomean_s for name, results in runs.items()}
            for runs in suite.values()
        }
        print(msgspec.json.encode({"targets": verdicts, "geomean_s": times}).decode())
    else:
        print_tables(suite, verdicts)


if __name__ == "__main__":
    main()
