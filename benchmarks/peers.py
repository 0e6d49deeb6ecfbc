"""cotune against the best outside methods, each really training on emulated links.

ddp_over_joint                 time to a mid-curve loss on a congested spine, DDP's over `joint`'s
best_peer_over_joint           the same for each model's best of DDP, post-local SGD and DiLoCo
annealed_best_peer_over_joint  the same for the shortest schedule that ends within 2% of the owner's
scarce_best_peer_over_joint    the same on an eighth of the spine, with `--races scarce`
four_pods_best_peer_over_joint the same on four pods, with `--races four-pods`
own_share_joint_over_compute   the owner's schedule with default options, over exchanging nothing
step_time_over_ddp             a step at a pinned 32 bits over DDP's in fp32, on a fast, idle spine

Old against new: `--contenders joint@FOLDER joint --repeats 3 --at-once 1`.
docs/figures.md describes the method and holds the figures.
"""

import cotune.cli  # noqa: F401  # isort: skip  # One BLAS thread, as the command has.

import argparse
import json
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from races import contenders
from races.arena import RunFailed
from races.entries import REFERENCES, Part, say
from races.ratios import EVERY_RACE, summary
from races.suite import FIRST_SEED, PODS, RACES, SUITES, goal_of, named
from races.timing import speed

from cotune.core.errors import CotuneError

# The rest is for the controllers, the tenants and the emulated links.
WORKERS_SHARE_OF_CORES = 0.75
DEFAULT_CONTENDERS = ("peers", "joint", "fixed:0.25:1")
# The longest go first, so that few cores are idle at the end.
LONGEST_FIRST = ("scarce", "four-pods", "annealed", "own-share", "mid-curve", "step-time")
DEFAULT_RACES = LONGEST_FIRST[2:]


def take(part):
    entry = {key: getattr(part, key) for key in ("model", "seed", "race", "contender")}
    label = " ".join(map(str, entry.values()))
    entry |= part.speed | {"spine_mbit_s": part.congested_rate * 8e-6}
    try:
        entry |= part.take()
    except RunFailed as error:
        say(f"{label} failed: {error}")
        return entry | {"error": str(error)}
    say(f"{label}: {entry['seconds']:.3g} s{'' if entry['reached'] else ', and missed'}")
    return entry


def entrants(model, race, wanted):
    if race not in RACES:
        ours = [name for name in dict.fromkeys(wanted) if name.startswith("joint")]
        return ours and [*(REFERENCES if race == "own-share" else ["ddp"]), *ours]
    goal_of(model, race)
    names = contenders.with_peers(wanted, [model], race)
    if "peers" in wanted and (left_out := contenders.unswept([model], race)):
        say(f"{model} {race}: not swept, and so left out: {', '.join(left_out)}")
    return names


def measure(options):
    # Contenders take turns, so that a machine's changing speed favours none.
    parts = [
        (model, seed, race, contender)
        for race in LONGEST_FIRST
        if race in options.races
        for model in named(options.models)
        for names in [entrants(model, race, options.contenders)]
        for seed in options.seeds * options.repeats
        for contender in names
    ]
    by_pods, entries = {}, []
    for part in parts:
        by_pods.setdefault(RACES[part[2]].pods if part[2] in RACES else PODS, []).append(part)
    for pods, own in by_pods.items():
        at_once = max(1, options.at_once * PODS // pods)
        speeds = {model: speed(model, at_once, pods) for model in {part[0] for part in own}}
        with ThreadPoolExecutor(at_once) as pool:
            entries += pool.map(take, [Part(*part, speeds[part[0]], options.out) for part in own])
    return entries


def arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add, cores = parser.add_argument, len(os.sched_getaffinity(0))
    add("--json", action="store_true", help="print one JSON object")
    seen = " ".join(SUITES["seen"])
    suites = f"names; seen, the default: {seen}; assorted; or unseen, for final figures"
    add("--models", nargs="+", default=["seen"], help=suites)
    usual = f"default: {' '.join(DEFAULT_RACES)}"
    add("--races", nargs="+", choices=EVERY_RACE, default=DEFAULT_RACES, help=usual)
    who = f"{contenders.HELP} (default: {' '.join(DEFAULT_CONTENDERS)})"
    add("--contenders", nargs="+", type=contenders.checked, default=DEFAULT_CONTENDERS, help=who)
    add("--seeds", nargs="+", type=int, default=[FIRST_SEED])
    add("--repeats", type=int, default=1, help="of each seed, with the contenders in turn")
    at_once = max(1, int(cores * WORKERS_SHARE_OF_CORES) // PODS)
    add("--at-once", type=int, default=at_once, help=f"runs of two pods (default: {at_once})")
    add("--out", type=Path, help="a folder in which to keep cotune's histories")
    add("--merge", nargs="+", type=Path, help="run nothing: join --json outputs")
    options = parser.parse_args()
    if min(options.at_once, options.repeats) < 1:
        parser.error("--at-once and --repeats must be at least 1")
    return options


def show(result):
    for race, table in result["races"].items():
        for model, row in table.items():
            cells = (f"{n} {'' if c['reached'] else '>'}{c['seconds']} s" for n, c in row.items())
            print(f"{race}, {model}: {', '.join(cells)}")
    for name, value in result.items():
        if "_over_" in name and value:
            print(f"{name} {value:.2f}")


def main():
    options = arguments()
    try:
        parts = [json.loads(path.read_text())["entries"] for path in options.merge or ()]
        entries = [entry for part in parts for entry in part] if parts else measure(options)
    except (CotuneError, OSError, json.JSONDecodeError) as error:
        sys.exit(str(error))
    result = summary(entries) | {"entries": entries}
    if options.json:
        print(json.dumps(result))
    else:
        show(result)
    sys.exit(any("error" in entry for entry in entries))


if __name__ == "__main__":
    main()
