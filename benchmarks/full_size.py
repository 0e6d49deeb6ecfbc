"""Larkspur's fleet with all its 3,968 workers, in live training: where does its time go?

Jobs, workers, arrivals, micro-batches' times and tenants are those of scenarios/larkspur.toml, and
the owners' terms are dealt as in `larkspur.py --mixed`. Gradients and the spine are divided by
--scale. Each worker is a PyTorch process, whose micro-batch is padded with sleep.

    python benchmarks/full_size.py plan fleet.toml
    python benchmarks/full_size.py run fleet.toml --out runs/full --machines A,B,...
    python benchmarks/full_size.py tables fleet.toml --out runs/full

`plan` also trains each recipe with no cotune, for the losses. Give every computer that file and the
same `run`, as for `cotune run --machines`. The first prints the tables. Allow a core for every
eight workers. On one computer, plan a part of the fleet with --every and --thin.
"""

import cotune.cli  # noqa: F401  # isort: skip  # One BLAS thread, as the command has.

import argparse
import json
import os
import random
import sys
from collections import Counter, defaultdict
from pathlib import Path

import tomlkit
from races import full_testbed, time_spent
from races.contenders import positive
from races.marks import is_mark, marks_of

from cotune.core.errors import CotuneError
from cotune.history.results import results
from cotune.lab.scenario.loading import load

LARKSPUR = Path(__file__).parents[1] / "scenarios/larkspur.toml"
# A target is a little above the loss at which DDP would end its budget. A job gets twice as long.
TARGET_MARGIN, PATIENCE = 1.02, 2
# A job stops after so many times its compute. Fork servers load during the lead-in.
GIVE_UP, LEAD_IN_S = 4, 10


def reference(gradient_bytes, workers, batches, has_budget, seed):
    """Of one process that trains on the whole batch."""
    from races.full_rank import student
    from races.methods import EXACT, train
    from races.timing import time_parts

    size = gradient_bytes, workers
    recipe = [*size, batches, None if has_budget else 0.0]
    loss = train("ddp", student(*recipe), EXACT, seed, False)["held_out_loss"]
    if not has_budget:
        recipe = [*size, PATIENCE * batches, TARGET_MARGIN * loss]
        batches = train("ddp", student(*recipe), EXACT, seed, True)["batches_needed"]
    computing_s = time_parts(student(*recipe), workers)[1]
    return {"student": recipe, "batches": batches, "loss": loss, "computing_s": computing_s}


def plan(options):
    from races.forty import TERMS
    from races.groups import run_all

    whole, table = load(LARKSPUR), tomlkit.parse(LARKSPUR.read_text()).unwrap()
    terms = list(Counter({name: it.jobs for name, it in TERMS.items()}).elements())
    random.Random(options.seed).shuffle(terms)
    dealt = list(zip(whole.jobs, terms, strict=True))[:: options.every]
    machines = whole.network.pods * whole.hardware.workers_per_machine
    recipes = [
        (
            job.stand_in.gradient_bytes / options.scale,
            max(machines, job.workers // options.thin),
            round(options.compute / job.compute),
            TERMS[name].has_budget,
            options.seed,
        )
        for job, name in dealt
    ]
    known = run_all({it: (reference, *it) for it in recipes}, len(os.sched_getaffinity(0)), size=1)
    table["jobs"] = []
    for (job, name), recipe in zip(dealt, recipes, strict=True):
        told = known[recipe] | {"terms": name, "micro_batch_s": job.compute}
        told |= {
            "padding_s": job.compute - told["computing_s"],
            "give_up_s": GIVE_UP * options.compute,
        }
        told["job"] = TERMS[name].options | {"mirror": True, "checkpoint_every": options.save_every}
        start_s = LEAD_IN_S + job.start / options.every * (not options.faults)
        keys = {"name": job.name, "workers": recipe[1], "start": f"{start_s} s"}
        keys |= {"model": "student", "target_loss": told["loss"]}
        table["jobs"].append(keys | {"options": {"told": json.dumps(told)}})
    spine = whole.network.spine / options.scale * len(dealt) / len(whole.jobs)
    table["network"] = {"pods": whole.network.pods, "spine": f"{spine * 8e-6:.2f} Mb/s"}
    table |= {"seed": options.seed, "deadline": f"{GIVE_UP * options.compute + 250} s"}
    table["faults"] = list(faults(table["jobs"], options.compute)) if options.faults else []
    options.scenario.write_text(tomlkit.dumps(table))


def faults(jobs, compute_s):
    """In turn: a worker of every job, the lead of every job, and the leader with a store node."""
    waves = (
        [f"worker:{job['name']}:{job['workers'] - 3}" for job in jobs],
        [f"worker:{job['name']}:0" for job in jobs],
        ["controller:leader", "store:0"],
    )
    for turn, targets in enumerate(waves, 1):
        kill = {"do": "kill", "at": f"{LEAD_IN_S + 0.45 * turn * compute_s} s", "duration": "5 s"}
        yield from (kill | {"target": target} for target in targets)


def run(options):
    if any(options.out.glob("*.jsonl")):
        raise CotuneError(f"{options.out} already holds a history")
    paths = [str(Path(__file__).parent), *filter(None, [os.environ.get("PYTHONPATH")])]
    os.environ["PYTHONPATH"] = os.pathsep.join(paths)
    where = options.out, options.machines and options.machines.split(","), options.mtu
    number, clean = full_testbed.play(load(options.scenario), options.policy, *where)
    sys.exit(not ((number or tables(options)) and clean))


def computers(marks):
    """Whether they were large enough, and what the cluster's nodes took of the first."""
    seen = defaultdict(list)
    for each in marks:
        if each["mark"] == "machine":
            seen[each["number"]].append(each)
    first, *_, last = seen[0]
    cores = {
        name: round((seconds - first["services"].get(name, 0)) / (last["at"] - first["at"]), 2)
        for name, seconds in sorted(last["services"].items())
    }
    found = {"cores of the cluster's nodes": cores}
    for name, numbers in ("the first computer", [0]), ("the others", seen.keys() - {0}):
        for key in ("busy", "memory") if numbers else ():
            shares = [it[key] for number in numbers for it in seen[number][1:]]
            cells = time_spent.spread(shares, (50, 99, 100), digits=2)
            found[f"{name}, {key}: typical, 99% and most"] = ", ".join(cells)
    return found


def tables(options):
    """True if every job ended as it should, and no promise was broken."""
    scenario, events = load(options.scenario), full_testbed.whole_history(options.out)
    told = {job.name: json.loads(job.options["told"]) for job in scenario.jobs}
    jobs = [
        time_spent.Job(n, it["batches"], it["micro_batch_s"], it["terms"]) for n, it in told.items()
    ]
    print(time_spent.tables(events, jobs, scenario.hardware.workers_per_machine), end="\n\n")
    marks, losses = marks_of(events), defaultdict(list)
    outcomes = {each["job"]: each["outcome"] for each in marks if each["mark"] == "outcome"}
    ended = {name: it for name, it in outcomes.items() if not it["gave_up"]}
    ended = {name: it for name, it in ended.items() if it["reached"] or "ended" in it}
    for name, outcome in ended.items():
        losses[told[name]["terms"]].append(outcome["held_out_loss"] / told[name]["loss"])
    summary = results([event for event in events if not is_mark(event)])
    found = {"unfinished": sorted(told.keys() - ended.keys())} | computers(marks)
    found["held-out loss over DDP's"] = {
        k: f"{min(v):.4f} to {max(v):.4f}" for k, v in losses.items()
    }
    for key in "violations", "promises_checked", "tenants_kept", "free_capacity_used", "herding":
        found[key] = getattr(summary, key)
    found |= {"failovers": summary.failovers, "regroups": len(summary.regroups)}
    for key, value in (found | {"notes": summary.notes}).items():
        print(f"- {key}: {value}")
    return not (found["unfinished"] or summary.violations)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = {command.__name__: command for command in (plan, run, tables)}
    add = parser.add_argument
    add("command", choices=commands)
    add("scenario", type=Path)
    add = parser.add_argument_group("for plan").add_argument
    add("--scale", type=positive, default=500, help="default: 500")
    add("--compute", type=positive, default=100, metavar="S", help="of each job (default: 100)")
    add("--save-every", type=positive, default=100, metavar="S", help="default: 100")
    add("--every", type=positive, default=1, metavar="N", help="only every Nth job, and its spine")
    add("--thin", type=positive, default=1, metavar="N", help="divides each job's workers")
    add("--faults", action="store_true", help="all jobs arrive at once, and all are struck at once")
    add("--seed", type=positive, default=1)
    add = parser.add_argument_group("for run and tables").add_argument
    add("--out", type=Path, default=Path("runs/full-size"), help="default: runs/full-size")
    add("--machines", metavar="A,B,...")
    add("--mtu", type=positive, default=1450, help="inside a pod: 50 under the computers' own")
    add("--policy", default="joint")
    options = parser.parse_args()
    try:
        commands[options.command](options)
    except CotuneError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
