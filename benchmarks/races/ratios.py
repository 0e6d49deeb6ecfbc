"""The figures of `peers.py`, from many contenders' parts."""

from collections import defaultdict
from statistics import fmean, geometric_mean

from .suite import PEERS, RACES

EVERY_RACE = (*RACES, "own-share", "step-time")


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
    cell = {"seconds": float(f"{seconds:.4g}"), "reached": all(e["reached"] for e in entries)}
    return cell | ({"loss": fmean(e["loss"] for e in entries)} if "loss" in entries[0] else {})


def _ratios(table, above, below):
    """None for a model on which either failed, or `below` missed. A miss `above` is a bound."""
    pairs = {m: (row[above], row[below]) for m, row in table.items() if {above, below} <= {*row}}
    return {
        model: a["seconds"] / b["seconds"] if a["seconds"] and b["reached"] else None
        for model, (a, b) in pairs.items()
    }


def _own_share(table, ours):
    """Times over compute alone, and losses over stock DDP's."""
    times, losses = {}, {}
    for model, inverse in _ratios(table, "alone", ours).items():
        own, exact = table[model][ours], table[model].get("exact", {}).get("loss")
        times[model] = inverse and 1 / inverse
        losses[model] = own["loss"] / exact if own["reached"] and exact else None
    return times, losses


def summary(entries):
    """A ratio is a geometric mean over the models, or the worst; None unless all have one."""
    tables = {race: _table(entries, race) for race in EVERY_RACE}
    each = {"step_time_over_ddp": _ratios(tables["step-time"], "joint", "ddp")}
    # Those with further options, or of other checkouts.
    others = sorted(
        {e["contender"] for e in entries if e["contender"].startswith(("joint+", "joint@"))}
    )
    for race in RACES:
        prefix = "" if race == "mid-curve" else f"{race.replace('-', '_')}_"
        pairs = [(name, "joint") for name in ("ddp", "best-peer", "best-fixed", *others)]
        for above, below in (*pairs, *(("best-peer", name) for name in others)):
            name = f"{prefix}{above.replace('best-', 'best_')}_over_{below}"
            each[name] = _ratios(tables[race], above, below)
    for ours in ("joint", *others):
        times, losses = _own_share(tables["own-share"], ours)
        each[f"own_share_{ours}_over_compute"] = times
        each[f"own_share_{ours}_worst_loss_over_ddp"] = losses
    means = {
        name: (max if name.endswith("worst_loss_over_ddp") else geometric_mean)(ratios.values())
        if ratios and all(ratios.values())
        else None
        for name, ratios in each.items()
    }
    return means | {"kind": "live training", "each_model": each, "races": tables}
