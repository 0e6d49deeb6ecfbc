"""The forty-job fleet: jobs of ten models really train to held-out targets, with all three knobs.

joint_over_compute       cotune's time, over that of DDP's batches with nothing exchanged
single_knob_over_joint   the better of precision-only and accumulation-only, over cotune
best_fixed_over_joint    the best fixed setting for the fleet, of those that the simulator picks
best_peer_over_joint     the best outside peer that ran

With --mixed, the owners give different terms, and some jobs have four pods or uneven ones:

mirror_knob_over_joint   each job sends its fewest allowed bits or mirrors, over cotune
one_pod_over_joint       stock DDP in each job's largest pod with the same batch, over cotune
worst_loss_over_ddp      of the jobs with a budget, the worst final held-out loss over DDP's

Every job passes mirror=True, and those on uneven pods rest=True.
Times are geometric means over the jobs, from each one's arrival.
It needs 32 cores, and 5 to 15 minutes for each contender.
To measure the rest once, and then only cotune:

    python benchmarks/larkspur.py --contenders alone diloco --json > rest.json
    python benchmarks/larkspur.py --contenders joint joint@../old --repeats 3 --against rest.json

`--models unseen` and seeds from 100 on are kept for final figures.
"""

import cotune.cli  # noqa: F401  # isort: skip  # One BLAS thread, as the command has.

import argparse
import json
import os
import re
import sys
from dataclasses import asdict
from pathlib import Path

from races import contenders, forty_runs
from races.contenders import positive
from races.entries import ONE_POD, say
from races.fleet import conclude
from races.forty import JOBS, MODELS, Forty
from races.forty_figures import MIRROR_KNOB, SINGLE_KNOBS, figures
from races.suite import FIRST_SEED, PEERS, named, swept

from cotune.core.errors import CotuneError, InputError
from cotune.lab.simulator.hindsight import BEST_FIXED
from cotune.tuning.policies import SEARCHES

DEFAULT_CONTENDERS = ("alone", "joint", *SINGLE_KNOBS, BEST_FIXED, "diloco")
MIXED_CONTENDERS = ("alone", "joint", *SINGLE_KNOBS, BEST_FIXED, MIRROR_KNOB, ONE_POD)
POLICIES = "|".join([*SEARCHES, "bandit", "independent", "untuned", contenders.FIXED_BY_TERMS])
LIVE_ONLY = "|".join([*PEERS, "exact", "[+@]"])
CORES_A_JOB = 0.8


def read(path):
    try:
        saved = json.loads(path.read_text())
        return Forty(**saved["fleet"]), saved["references"], list(saved["runs"])
    except (OSError, ValueError, KeyError, TypeError) as error:
        raise InputError(f"{path} is not the output of larkspur.py --json: {error}") from None


def fleet_of(options):
    models, seed = named(options.models or ["seen"], MODELS), options.seed or FIRST_SEED
    spine = options.scarce, not options.shared_queue
    rest = options.round_trip / 1000, options.failover, options.mixed, options.ample
    return Forty(models, seed, *spine, options.jobs or JOBS, *rest)


def simulate(options):
    fleet = fleet_of(options)
    if live_only := [name for name in options.contenders if re.search(LIVE_ONLY, name)]:
        raise InputError(f"{live_only[0]} cannot be simulated; name others with --contenders")
    names = [name for name in options.contenders if name != BEST_FIXED]
    names += forty_runs.best_fixed(fleet, 1) if BEST_FIXED in options.contenders else []
    runs = [forty_runs.simulated(fleet, name) for name in dict.fromkeys(names)]
    return figures(fleet, runs) | described(fleet, "simulated") | {"runs": runs}


def described(fleet, kind):
    return {"kind": kind, "spine_mbit_s": fleet.spine.rate * 8e-6, "fleet": asdict(fleet)}


def measure(options):
    fleet, known, runs = read(options.against) if options.against else (fleet_of(options), None, [])
    names = [name for name in options.contenders if name != BEST_FIXED]
    for peer in {*names} & {*PEERS}:
        for job in fleet.jobs:
            swept(job.model, peer, fleet.race)  # Refuses now, and not after an hour.
    if BEST_FIXED in options.contenders:
        names += forty_runs.best_fixed(fleet, options.finalists)
    if (cores := len(os.sched_getaffinity(0))) < CORES_A_JOB * fleet.size:
        say(f"{fleet.size} jobs share {cores} cores, so these times mean little.")
    known = known or forty_runs.references(fleet)
    runs = [run for run in runs if run["contender"] not in names]
    for name in [*dict.fromkeys(names)] * options.repeats:
        runs.append(forty_runs.run(fleet, name, known, options.give_up, options.out))
    found = figures(fleet, runs) | described(fleet, "live training") | {"cores": cores}
    return found | {"references": known, "runs": runs}


def contender(text):
    if text == "peers":
        raise argparse.ArgumentTypeError(f"name the peers: {', '.join(PEERS)}")
    is_named = text in (*forty_runs.EXTRAPOLATED, BEST_FIXED)
    return text if is_named else contenders.checked(text, POLICIES)


def arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--json", action="store_true", help="print one JSON object")
    add("--mixed", action="store_true", help="the owners' terms and the jobs' pods differ")
    spine = parser.add_mutually_exclusive_group().add_argument
    spine("--scarce", action="store_true", help="on an eighth of the spine")
    spine("--ample", action="store_true", help="on four times the spine")
    add("--shared-queue", action="store_true", help="with protect_tenants = false")
    add("--failover", action="store_true", help="kill the leading controller twice")
    add("--round-trip", type=positive, default=0, metavar="MS", help="between the pods")
    add("--models", nargs="+", help="names; seen, the default; or unseen")
    add("--jobs", type=positive, help=f"default: {JOBS}")
    add("--seed", type=positive, help=f"default: {FIRST_SEED}")
    who = (
        "alone, the limit, exact, which is stock DDP, and one-pod: all timed for some steps and"
        f" extrapolated; {', '.join(PEERS)}, as swept; {BEST_FIXED}; or a policy, to which add"
        " +OPTION=VALUE for an option of each Job, and then @FOLDER for another checkout"
        f" (default: {' '.join(DEFAULT_CONTENDERS)}; with --mixed, {' '.join(MIXED_CONTENDERS)})"
    )
    add("--contenders", nargs="+", type=contender, help=who)
    add("--finalists", type=positive, default=2, help="fixed settings that best-fixed runs")
    add("--give-up", type=positive, default=720, metavar="S", help="stops a job (default: 720)")
    add("--against", type=Path, help="an earlier --json: its fleet, and its other runs")
    add("--repeats", type=positive, default=1, help="with the contenders in turn")
    add("--out", type=Path, help="keeps cotune's histories, and shows where their time went")
    add("--simulate", action="store_true", help="from recordings, in about 20 s a policy")
    add("--scenario", type=Path, metavar="FOLDER", help="only write the fleet, for cotune simulate")
    options = parser.parse_args()
    chosen = options.models, options.jobs, options.seed, options.scarce, options.shared_queue
    chosen += options.round_trip, options.failover, options.mixed, options.ample
    if options.against and (any(chosen) or options.scenario or options.simulate):
        parser.error("--against gives the fleet, and runs it")
    if options.mixed and {*PEERS} & {*(options.contenders or ())}:
        parser.error("a peer would break the terms of the mixed fleet's exact jobs")
    options.contenders = options.contenders or (
        MIXED_CONTENDERS if options.mixed else DEFAULT_CONTENDERS
    )
    return options


def main():
    options = arguments()
    try:
        if options.scenario:
            return print(fleet_of(options).replayed(options.scenario))
        result = simulate(options) if options.simulate else measure(options)
    except CotuneError as error:
        sys.exit(str(error))
    conclude(result, result["fleet"]["size"], options.json)


if __name__ == "__main__":
    main()
