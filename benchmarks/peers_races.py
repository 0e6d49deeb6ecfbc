"""One contender's part in a race, and the ratios that follow from many."""

import sys
from collections import defaultdict
from math import inf, log
from statistics import geometric_mean

from peers_suite import PATIENCE, PEERS, RACES, stored

from cotune.lab.workloads.catalogue import find

# cotune is stopped at this many times the owner's compute; a pin sooner, as most are poor.
GIVE_UP = {"joint": 30, "fixed": 6}
# The search for the shortest schedule strides between these ratios, and ends when the goal lies
# between two schedules that are at most one stride apart.
LEAST_STRIDE, MOST_STRIDE = 1.1, 1.5
LEAST_SLOPE = 0.02
STEP_TIMING_S = 8
SHORTEST_TIMED_STEP_S = 0.1


def say(text):
    print(text, file=sys.stderr, flush=True)


def enter(arena, race, contender):
    """`contender` is a peer, `joint`, `joint@CHECKOUT` or `fixed:BITS:ACCUMULATION[:LOCAL]`."""
    goals, budget = stored(arena.model, "goals"), find(arena.model).budget
    goal, (name, _, checkout) = goals[race], contender.partition("@")
    if name in PEERS:
        winner = stored(arena.model, name)[race]["trials"][0]
        method, options, guess = name, winner["options"], winner["batches"]
    else:
        kind, *pin = name.split(":")
        method, guess = "cotune", budget
        options = {"give_up_s": round(GIVE_UP[kind] * budget * arena.speed["step_s"], 1)}
        options |= {"pin": [float(pin[0]), *map(int, pin[1:])]} if pin else {}
    runs = []

    def run(batches):
        outcome = arena.run(race, method, options, batches, checkout)
        kept = "held_out_loss", "batches_needed", "training_s", "median_step_s", "settings"
        runs.append({key: outcome[key] for key in kept if key in outcome})
        say(f"  {arena.model} {arena.seed} {race} {contender}: {runs[-1]}")
        return outcome

    if race == "annealed":
        figures = shortest_schedule(run, goal, guess, PATIENCE * budget)
    else:
        outcome = run(PATIENCE * budget)
        figures = {"reached": outcome["reached"], "seconds": outcome["training_s"]}
        figures["batches"] = outcome["batches_needed"]
    return figures | {"options": options, "runs": runs}


def shortest_schedule(run, goal, batches, most):
    """Interpolates between the shortest that ends at the goal and the next shorter one.

    After a miss, the seconds are those of the longest run: the least that it could take.
    """
    ends = {}
    while len(ends) < 2:
        outcome = run(batches)
        loss = outcome["held_out_loss"] if outcome["held_out_loss"] < inf else inf
        gap, seconds = log(loss / goal["loss"]), outcome["training_s"]
        if outcome.get("gave_up") or (gap > 0 and (batches >= most or loss == inf)):
            return {"reached": False, "seconds": seconds, "batches": batches}
        if gap <= 0 and batches <= LEAST_STRIDE / (LEAST_STRIDE - 1):
            return {"reached": True, "seconds": seconds, "batches": batches}
        ends[gap <= 0] = gap, seconds, batches
        wanted = abs(gap) / max(LEAST_SLOPE, goal["slope"])
        stride = min(MOST_STRIDE, LEAST_STRIDE * (1 + wanted))
        batches = round(batches / stride) if gap <= 0 else min(most, round(batches * stride))
    (above, *short), (below, *long) = ends[False], ends[True]
    share = above / (above - below)
    seconds, batches = (a * (b / a) ** share for a, b in zip(short, long, strict=True))
    return {"reached": True, "seconds": seconds, "batches": round(batches)}


def step_time(arena, contender):
    """At 32 bits on a fast and idle spine, where only overhead shows."""
    micro_batch_s = arena.speed["micro_batch_s"]
    accumulation = 1 + int(SHORTEST_TIMED_STEP_S / micro_batch_s)
    batches = accumulation * max(10, round(STEP_TIMING_S / micro_batch_s / accumulation))
    method, options = "ddp", {"hook": "fp32", "accumulation": accumulation}
    if contender != "ddp":
        method, options = "cotune", {"pin": [32, accumulation], "give_up_s": 10 * STEP_TIMING_S}
    checkout = contender.partition("@")[2]
    outcome = arena.run("annealed", method, options, batches, checkout, congested=False)
    return {"reached": True, "seconds": outcome["median_step_s"], "options": options}


def _table(entries, race):
    """Each model's contenders, over the seeds. Machines are compared by their micro-batches."""
    groups = defaultdict(lambda: defaultdict(list))
    for entry in entries:
        if entry["race"] == race:
            groups[entry["model"]][entry["contender"]].append(entry)
    table = {}
    for model, contenders in groups.items():
        unit = geometric_mean(e["micro_batch_s"] for own in contenders.values() for e in own)
        table[model] = row = {name: _cell(own, unit) for name, own in contenders.items()}
        for best, names in (("best-peer", PEERS), ("best-fixed", _pins(row))):
            # A peer that missed takes at least its seconds; a pin that missed is out.
            able = [n for n in names if n in row and (best == "best-peer" or row[n]["reached"])]
            if able := [name for name in able if row[name]["seconds"]]:
                name = min(able, key=lambda name: row[name]["seconds"])
                row[best] = row[name] | {"contender": name}
    return table


def _pins(row):
    return [name for name in row if name.startswith("fixed:") and "@" not in name]


def _cell(entries, unit):
    if any("error" in entry for entry in entries):
        return {"seconds": None, "reached": False}
    seconds = geometric_mean(e["seconds"] * unit / e["micro_batch_s"] for e in entries)
    return {"seconds": float(f"{seconds:.4g}"), "reached": all(e["reached"] for e in entries)}


def _ratios(table, above, below):
    """None for a model on which either failed, or `below` missed. A miss `above` is a bound."""
    pairs = {m: (row[above], row[below]) for m, row in table.items() if {above, below} <= {*row}}
    return {
        model: a["seconds"] / b["seconds"] if a["seconds"] and b["reached"] else None
        for model, (a, b) in pairs.items()
    }


def summary(entries):
    """A ratio is a geometric mean over the models, and None unless all of them have one."""
    tables = {race: _table(entries, race) for race in (*RACES, "step-time")}
    each = {"step_time_over_ddp": _ratios(tables["step-time"], "joint", "ddp")}
    older = sorted({e["contender"] for e in entries if e["contender"].startswith("joint@")})
    for race, prefix in zip(RACES, ("", "annealed_"), strict=True):
        for name in ("ddp", "best-peer", "best-fixed", *older):
            ratios = _ratios(tables[race], name, "joint")
            each[f"{prefix}{name.replace('-', '_')}_over_joint"] = ratios
    means = {
        name: geometric_mean(ratios.values()) if ratios and all(ratios.values()) else None
        for name, ratios in each.items()
    }
    return means | {"kind": "live training", "each_model": each, "races": tables}
