"""The headline fleet: twelve jobs really train their owners' annealed recipes on one spine.

joint_over_compute    cotune's time with tolerance=0.02, over the same fleet's exchanging nothing
worst_loss_over_ddp   the worst job's final held-out loss, over stock DDP's at the same seed
best_peer_over_joint  the best outside peer's time over cotune's. A peer's job that would end over
                      2% above DDP's loss gets the longer schedule that it needs
default_over_compute, default_worst_loss_over_ddp    the first two, with no option
default_over_one_pod  that time, over stock DDP's in each job's largest pod with the same batch
mirror_over_compute, mirror_worst_loss_over_ddp, mirror_over_one_pod    those, with mirror=True
joint_mirror_over_compute, joint_mirror_worst_loss_over_ddp    with that and the tolerance

Times are geometric means over the jobs, from the first step to the last. It needs a core for each
worker, and about eight more. To measure the rest once, and then only cotune:

    python benchmarks/fleet.py --contenders alone exact peers --json > rest.json
    python benchmarks/fleet.py --contenders joint --against rest.json
"""

import cotune.cli  # noqa: F401  # isort: skip  # One BLAS thread, as the command has.

import argparse
import json
import os
import sys
from pathlib import Path

from races import contenders
from races.contenders import positive
from races.entries import say
from races.fleet import FLEETS, MIRRORING, STOCK, Fleet, conclude, figures
from races.suite import FIRST_SEED, named

from cotune.core.errors import CotuneError, InputError

WORKERS = 24
DEFAULT_CONTENDERS = ("alone", "exact", "one-pod", "peers", "joint", "default", *MIRRORING)


def read(path):
    try:
        saved = json.loads(path.read_text())
        return Fleet(**saved["fleet"]), list(saved["runs"])
    except (OSError, ValueError, KeyError, TypeError) as error:
        raise InputError(f"{path} is not the output of fleet.py --json: {error}") from None


def measure(options):
    saved, runs = read(options.against) if options.against else (None, [])
    layout = options.pods or (1, 1)
    if saved:
        models, seed = saved.models, saved.seed
    else:
        kinds, seed = named(options.models or ["seen"], FLEETS), options.seed or FIRST_SEED
        jobs = options.jobs or max(1, WORKERS // sum(layout))
        models = [kinds[number % len(kinds)] for number in range(jobs)]
    shape = len(models) // 2 * options.four_pods, layout, options.round_trip / 1000
    untimed = saved or Fleet(models, seed, {}, *shape)
    names = contenders.with_peers(options.contenders, models, untimed.races[-1])
    if (cores := len(os.sched_getaffinity(0))) < (workers := sum(map(sum, untimed.layouts))):
        say(f"{workers} workers share {cores} cores, which slows every contender.")
    fleet = saved or Fleet.timed(models, seed, *shape)
    runs = [run for run in runs if run["contender"] not in names]
    # The link does not change a loss, so those are found first, with none.
    if "exact" in names:
        runs.append(fleet.exact())
    entries = {name: fleet.entries(name, runs) for name in names if name != "exact"}
    for name in [*entries] * options.repeats:
        runs.append(fleet.run(name, entries[name], options.out, options.part))
    return figures(runs) | fleet.description() | {"runs": runs}


def contender(text):
    return text if text in STOCK else contenders.checked(text)


def layout_of(text):
    sizes = tuple(map(positive, text.split("+")))
    if len(sizes) < 2 or sum(sizes) not in (2, 4):
        raise argparse.ArgumentTypeError("give two or more pods, with 2 or 4 workers in all")
    return sizes


def arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--json", action="store_true", help="print one JSON object")
    seen = " ".join(FLEETS["seen"])
    suites = f"names; seen, the default: {seen}; assorted; or unseen, for final figures"
    add("--models", nargs="+", help=suites)
    add(
        "--jobs",
        type=positive,
        help=f"they take the models in turn (default: {WORKERS} workers' worth)",
    )
    add("--seed", type=positive, help=f"default: {FIRST_SEED}")
    add("--four-pods", action="store_true", help="half of the jobs split their batch over four")
    add("--pods", type=layout_of, metavar="3+1", help="each job's workers by pod (default: 1+1)")
    add("--round-trip", type=positive, default=0, metavar="MS", help="between the pods")
    who = "alone, the limit; exact, for DDP's losses; one-pod; one-pod-crowded, which keeps the"
    who += f" freed cores busy; ddp-bf16; {contenders.HELP}"
    who += f" (default: {' '.join(DEFAULT_CONTENDERS)})"
    add("--contenders", nargs="+", type=contender, default=DEFAULT_CONTENDERS, help=who)
    add("--against", type=Path, help="an earlier --json: its fleet, its spine, and its other runs")
    add("--repeats", type=positive, default=1, help="with the contenders in turn")
    add("--part", type=float, default=1.0, help="time this share of the steps, and extrapolate")
    add("--out", type=Path, help="keeps cotune's histories, and shows where their time went")
    options = parser.parse_args()
    if not 0 < options.part <= 1:
        parser.error("--part is a share, above 0 and at most 1")
    chosen = options.models, options.jobs, options.seed, options.four_pods, options.pods
    if options.against and (any(chosen) or options.round_trip):
        parser.error("--against gives the models, the jobs, their pods and the seed")
    return options


def main():
    options = arguments()
    try:
        result = measure(options)
    except CotuneError as error:
        sys.exit(str(error))
    conclude(result, len(result["fleet"]["models"]), options.json)


if __name__ == "__main__":
    main()
