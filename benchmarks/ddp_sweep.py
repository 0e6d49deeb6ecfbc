"""Finds the best settings for stock DDP, and cotune's best fixed setting, for `ddp.py`.

Steps to the target do not depend on the link, nor on how a batch is shared among ranks. So a grid
is first trained on one rank, with the stock hooks. A rough model of step time then picks a few
candidates, and racing those on the emulated spine picks the winners.
"""

import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from math import inf, prod
from pathlib import Path
from statistics import fmean, geometric_mean

from ddp_arena import LOADS, MODELS, shapes

from cotune.codecs.ladder import wire_bits
from cotune.lab.scenario.recording_csv import read_recording
from cotune.lab.workloads.catalogue import WORKLOADS

HERE = Path(__file__).parent
GRID_FILE, WINNERS_FILE = HERE / "ddp_grid.jsonl", HERE / "ddp_winners.json"
CODECS = ("fp32", "fp16", *(f"powersgd:{rank}" for rank in (2, 4, 8, 16, 32)))
ACCUMULATIONS = (1, 2, 4, 8)
RATES = (0.5, 0.7, 1.0, 1.5)
MAX_BATCHES = 3000
CANDIDATES = 3
# An update and its coding, in micro-batches; it only has to be near enough to pick candidates.
STEP_OVERHEAD = 0.2


def train_grid():
    """Stores one row for each run: its options, and its steps to the target or None."""

    def train(point):
        name, codec, accumulation, rate = point
        options = {"codec": codec, "accumulation": accumulation, "rate": rate}
        command = [sys.executable, HERE / "ddp_peer.py", name, "--alone"]
        command += [f"--{key}={value}" for key, value in options.items()]
        outcome = json.loads(subprocess.check_output([*command, f"--max-batches={MAX_BATCHES}"]))
        return {"model": name, **options, "steps": outcome["steps"] if outcome["reached"] else None}

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        rows = list(pool.map(train, product(MODELS, CODECS, ACCUMULATIONS, RATES)))
    GRID_FILE.write_text("".join(json.dumps(row) + "\n" for row in rows))


def hook_bytes(name, codec):
    """What one all-reduce of a step holds."""
    if not codec.startswith("powersgd"):
        return sum(map(prod, shapes(name))) * (2 if codec == "fp16" else 4)
    rank = int(codec.partition(":")[2])
    sides = [(shape[0], prod(shape[1:])) for shape in shapes(name)]
    # The hook factors only what it can at least halve.
    return 4 * sum(rank * (m + n) if 2 * rank * (m + n) < m * n else m * n for m, n in sides)


def predicted_s(arena, spine, name, steps, accumulation, sent_bytes):
    free = 1 - fmean(LOADS) if spine == "congested" else 1
    # Jobs send for only part of the time, so each gets more than an even share.
    rate = arena.scaled_spine * free / (len(MODELS) - 1)
    return steps * ((accumulation + STEP_OVERHEAD) * arena.compute_s[name] + sent_bytes / rate)


def ddp_candidates(arena, spine, grid, name):
    """The best few, each a different codec or accumulation at its best learning rate."""
    ring = 2 * (arena.workers - 1) / arena.workers

    def seconds(row):
        sent = ring * hook_bytes(name, row["codec"])
        return predicted_s(arena, spine, name, row["steps"], row["accumulation"], sent)

    best = {}
    for row in sorted((row for row in grid if row["model"] == name and row["steps"]), key=seconds):
        options = {key: row[key] for key in ("codec", "accumulation", "rate")}
        best.setdefault((row["codec"], row["accumulation"]), options)
    return list(best.values())[:CANDIDATES]


def fixed_candidates(arena, spine):
    """The best few settings for the whole fleet, going by the recordings."""
    times = {}
    for name in MODELS:
        target, values = WORKLOADS[name].target_loss, sum(map(prod, shapes(name)))
        for run in read_recording(HERE.parent / "scenarios/recordings" / f"cotune-{name}.csv").runs:
            rows = zip(run.steps, run.losses, strict=True)
            steps = next((step for step, loss in rows if loss <= target), inf)
            bits, accumulation = run.setting.bits, run.setting.accumulation
            sent = values * wire_bits(bits, shapes(name)) / 8
            seconds = predicted_s(arena, spine, name, steps, accumulation, sent)
            times.setdefault((bits, accumulation), []).append(seconds)
    return sorted(times, key=lambda setting: prod(times[setting]))[:CANDIDATES]


def _time(outcome):
    return outcome["time_to_loss_s"] if outcome["reached"] else inf


def race_ddp(arena, spine, grid):
    """Each job's own best options. Every heat runs all the jobs at once."""
    entrants = [ddp_candidates(arena, spine, grid, name) for name in MODELS]
    heats = [dict(zip(MODELS, heat, strict=True)) for heat in zip(*entrants, strict=True)]
    results = [(heat, arena.run_ddp(spine, heat, seed=0)) for heat in heats]
    return {name: min(results, key=lambda r: _time(r[1][name]))[0][name] for name in MODELS}


def race_fixed(arena, spine):
    def geomean_s(setting):
        outcomes = arena.run_cotune(spine, {name: {"pin": setting} for name in MODELS}, seed=0)
        return geometric_mean(map(_time, outcomes.values()))

    return min(fixed_candidates(arena, spine), key=geomean_s)


def winners(arena, spine, anew):
    """The stored ones, or else those of a race that is run now and stored."""
    stored = json.loads(WINNERS_FILE.read_text())
    key = f"{spine}, {arena.workers} workers"
    if anew or key not in stored:
        grid = [json.loads(line) for line in GRID_FILE.read_text().splitlines()]
        stored[key] = {"ddp": race_ddp(arena, spine, grid), "fixed": race_fixed(arena, spine)}
        WINNERS_FILE.write_text(json.dumps(stored, indent=2) + "\n")
    return stored[key]
