"""cotune against stock PyTorch DDP, really training three models at once on emulated links.

ddp_over_joint       time to the target held-out loss on a congested spine, DDP's over `joint`'s
step_time_over_ddp   a step at a pinned 32 bits over DDP's in fp32, on a fast and idle spine

docs/ddp.md describes the method and holds the figures.
"""

import argparse
import json
import sys
from pathlib import Path
from statistics import geometric_mean

import ddp_sweep
from ddp_arena import MODELS, Arena

# The sweep trains with seed 0, so the figures come from data and weights that it has not seen.
FIRST_SEED = 1
STEP_TIMING_S = 20
SHORTEST_TIMED_STEP_S = 0.1


def say(text):
    print(text, file=sys.stderr, flush=True)


def time_to_loss(arena, spine, winners, seed):
    """One run of each contender, with every job's outcome."""
    pinned = {name: {"pin": winners["fixed"]} for name in MODELS}
    contenders = {
        "ddp": (arena.run_ddp, winners["ddp"]),
        "joint": (arena.run_cotune, {name: {} for name in MODELS}),
        "best-fixed": (arena.run_cotune, pinned),
    }
    runs = {}
    for contender, (run, options) in contenders.items():
        jobs = run(spine, options, seed)
        if missed := [name for name, job in jobs.items() if not job["reached"]]:
            sys.exit(f"under {contender}, {missed[0]} did not reach its target: {jobs[missed[0]]}")
        times = {name: round(job["time_to_loss_s"], 1) for name, job in jobs.items()}
        say(f"{spine}, seed {seed}, {contender}: {times}")
        runs[contender] = {"geomean_s": geometric_mean(times.values()), "jobs": jobs}
    return runs


def step_time(arena, seed):
    """Each job runs for about as long as the others, so that all of them share the machine."""
    plain, pinned = {}, {}
    for name, seconds in arena.compute_s.items():
        accumulation = 1 + int(SHORTEST_TIMED_STEP_S / seconds)
        length = {"max_batches": max(10 * accumulation, round(STEP_TIMING_S / seconds))}
        plain[name] = {"codec": "fp32", "accumulation": accumulation} | length
        pinned[name] = {"pin": [32, accumulation]} | length
    runs = {
        "ddp": arena.run_ddp("fast", plain, seed),
        "cotune": arena.run_cotune("fast", pinned, seed),
    }
    times = {
        who: {name: job["median_step_s"] for name, job in jobs.items()}
        for who, jobs in runs.items()
    }
    say(f"step times, seed {seed}: {times}")
    return times


def summary(repeats):
    """Ratios of geometric means over jobs; each is given for every repeat too."""

    def ratios(above, below):
        return [run[above]["geomean_s"] / run[below]["geomean_s"] for run in repeats]

    def steady_s(run):
        """Without what a longer run would not notice, such as PowerSGD's two steps in fp32."""
        jobs = run["jobs"].values()
        return geometric_mean(
            j["seconds"] - j["first_two_steps_s"] - j["evaluation_s"] for j in jobs
        )

    each = {
        "ddp_over_joint": ratios("ddp", "joint"),
        "ddp_over_best_fixed": ratios("ddp", "best-fixed"),
        "best_fixed_over_joint": ratios("best-fixed", "joint"),
        "steady_ddp_over_joint": [steady_s(run["ddp"]) / steady_s(run["joint"]) for run in repeats],
    }
    return {name: geometric_mean(values) for name, values in each.items()} | {
        "each_repeat": each,
        "runs": repeats,
    }


def measure(arena, winners, parts, seeds):
    result = {
        "kind": "live training",
        "workers_per_job": arena.workers,
        "micro_batch_s": arena.compute_s,
        "spine_mbit_s": arena.scaled_spine * 8e-6,
        "settings": winners,
    }
    say(f"micro-batches take {arena.compute_s}, so the spine has {result['spine_mbit_s']:.0f} Mb/s")
    if "step-time" in parts:
        runs = [step_time(arena, seed) for seed in seeds]
        ratios = [run["cotune"][name] / run["ddp"][name] for run in runs for name in MODELS]
        result |= {"step_time_over_ddp": geometric_mean(ratios), "step_times": runs}
    for spine, settings in winners.items():
        figures = summary([time_to_loss(arena, spine, settings, seed) for seed in seeds])
        result |= figures if spine == "congested" else {"idle": figures}
    return result


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--json", action="store_true", help="print one JSON object")
    parser.add_argument(
        "--parts",
        nargs="+",
        choices=("congested", "step-time", "idle"),
        default=("congested", "step-time"),
        help="idle is the time to loss with no other tenants (default: the other two)",
    )
    parser.add_argument("--repeats", type=int, default=1, help="alternating runs, a new seed each")
    parser.add_argument("--seed", type=int, default=FIRST_SEED, help="of the first repeat")
    parser.add_argument("--workers", type=int, choices=(2, 4, 8), default=2, help="of each job")
    parser.add_argument("--sweep", action="store_true", help="find the settings anew; takes hours")
    parser.add_argument("--out", type=Path, help="a folder in which to keep cotune's histories")
    options = parser.parse_args()
    if options.repeats < 1:
        parser.error("--repeats must be at least 1")
    if options.out:
        options.out.mkdir(parents=True, exist_ok=True)

    arena = Arena(options.workers, options.out)
    if options.sweep:
        ddp_sweep.train_grid()
    spines = [part for part in options.parts if part != "step-time"]
    winners = {spine: ddp_sweep.winners(arena, spine, anew=options.sweep) for spine in spines}
    seeds = range(options.seed, options.seed + options.repeats)
    result = measure(arena, winners, options.parts, seeds)
    if options.json:
        print(json.dumps(result))
        return
    for prefix, figures in (("", result), ("idle: ", result.get("idle", {}))):
        for name, value in figures.items():
            if "_over_" in name:
                print(f"{prefix}{name} {value:.2f}")


if __name__ == "__main__":
    main()
