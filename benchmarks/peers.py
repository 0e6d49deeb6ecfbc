"""cotune against the best outside methods, each really training on emulated links.

ddp_over_joint                 time to a mid-curve loss on a congested spine, DDP's over `joint`'s
best_peer_over_joint           the same for each model's best of DDP, post-local SGD and DiLoCo
annealed_best_peer_over_joint  the same for the shortest schedule that ends within 2% of the owner's
step_time_over_ddp             a step at a pinned 32 bits over DDP's in fp32, on a fast, idle spine

docs/figures.md describes the method and holds the figures.
"""

import argparse
import json
import os
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch
from peers_arena import Arena, RunFailed
from peers_races import enter, say, step_time, summary
from peers_suite import PEERS, PODS, RACES, SUITE, stored
from peers_timing import speed

from cotune.core.errors import CotuneError

# The sweep trains with other seeds, so the figures come from weights that it has not seen.
FIRST_SEED = 1
# The rest is for the controllers, the tenants and the emulated links.
WORKERS_SHARE_OF_CORES = 0.75
CONTENDER = re.compile(rf"peers|{'|'.join(PEERS)}|(joint|fixed:[\d.]+(:\d+){{1,2}})(@.+)?")
DEFAULT_CONTENDERS = ("peers", "joint", "fixed:0.25:1")
OUT_OF_REACH = 1.5


def take_part(arena, race, contender):
    entry = {"model": arena.model, "seed": arena.seed, "race": race, "contender": contender}
    label = " ".join(map(str, entry.values()))
    entry |= arena.speed | {"spine_mbit_s": arena.congested_rate * 8e-6}
    try:
        entry |= (
            step_time(arena, contender) if race == "step-time" else enter(arena, race, contender)
        )
    except RunFailed as error:
        say(f"{label} failed: {error}")
        return entry | {"error": str(error)}
    if race in RACES:
        entry["owners_compute_s"] = stored(arena.model, "goals")[race]["batches"] * entry["step_s"]
    say(f"{label}: {entry['seconds']:.3g} s{'' if entry['reached'] else ', and missed'}")
    return entry


def contending_peers(model, race):
    """Those that a figure needs, or to which the sweep left a chance of being the best."""
    found = {peer: stored(model, peer)[race] for peer in PEERS}
    times = {p: own["trials"][0]["estimated_s"] / own["micro_batch_s"] for p, own in found.items()}
    close = [peer for peer in PEERS if times[peer] <= OUT_OF_REACH * min(times.values())]
    return close if race == "annealed" else ["ddp", *close]


def entrants(model, race, contenders):
    stored(model, "goals")
    if race == "step-time":
        ours = [name for name in contenders if name.startswith("joint")]
        return ["ddp", *ours] if ours else []
    peers = contending_peers(model, race) if "peers" in contenders else []
    names = dict.fromkeys([*peers, *(name for name in contenders if name != "peers")])
    for peer in names.keys() & PEERS:
        stored(model, peer)
    return names


def measure(options):
    # The longest go first, so that few cores are idle at the end.
    parts = [
        (model, race, contender)
        for race in ("annealed", "mid-curve", "step-time")
        if race in options.races
        for model in options.models
        for contender in entrants(model, race, options.contenders)
    ]
    speeds = {model: speed(model, options.at_once) for model in options.models}
    parts = [
        (Arena(model, seed, speeds[model], options.out), race, contender)
        for model, race, contender in parts
        for seed in options.seeds
    ]
    with ThreadPoolExecutor(options.at_once) as pool:
        return list(pool.map(lambda part: take_part(*part), parts))


def contender(text):
    if not CONTENDER.fullmatch(text):
        raise argparse.ArgumentTypeError(f"{text} is not a contender; see --help")
    if (checkout := text.partition("@")[2]) and not Path(checkout, "src/cotune").is_dir():
        raise argparse.ArgumentTypeError(f"{checkout} is not a checkout of cotune")
    return text


def arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    races, cores = (*RACES, "step-time"), len(os.sched_getaffinity(0))
    parser.add_argument("--json", action="store_true", help="print one JSON object")
    parser.add_argument("--models", nargs="+", default=SUITE, help=f"default: {' '.join(SUITE)}")
    parser.add_argument("--races", nargs="+", choices=races, default=races)
    parser.add_argument(
        "--contenders",
        nargs="+",
        type=contender,
        default=DEFAULT_CONTENDERS,
        help=f"{', '.join(PEERS)}; peers, for those of them that can matter; joint; joint@FOLDER,"
        " for another checkout; fixed:BITS:ACCUMULATION[:LOCAL_STEPS]"
        f" (default: {' '.join(DEFAULT_CONTENDERS)})",
    )
    parser.add_argument("--seeds", nargs="+", type=int, default=[FIRST_SEED])
    at_once = max(1, int(cores * WORKERS_SHARE_OF_CORES) // PODS)
    parser.add_argument("--at-once", type=int, default=at_once, help=f"runs (default: {at_once})")
    parser.add_argument("--out", type=Path, help="a folder in which to keep cotune's histories")
    parser.add_argument("--merge", nargs="+", type=Path, help="run nothing: join --json outputs")
    options = parser.parse_args()
    if options.at_once < 1:
        parser.error("--at-once must be at least 1")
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
    torch.set_num_threads(1)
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
