"""What each contender runs in the forty-job fleet."""

import os
import tempfile
from collections import defaultdict
from itertools import product
from pathlib import Path

from msgspec import to_builtins

from cotune.core.configuration import FULL_BITS, Setting
from cotune.core.errors import CotuneError
from cotune.core.terms import Limits
from cotune.history.results import results
from cotune.lab.scenario.loading import load
from cotune.lab.simulator.comparison import compare, rank, resolve
from cotune.lab.simulator.estimate import steps_to_target
from cotune.lab.simulator.hindsight import BEST_FIXED, Entrant, entrants
from cotune.lab.simulator.simulation import simulate
from cotune.lab.workloads.catalogue import find
from cotune.tuning.limits import runnable

from . import arena, forty_parts, time_spent
from .contenders import checkout, name_and_options
from .entries import ONE_POD, REFERENCES, finished, kept, say
from .fleet import STOCK
from .forty import TERMS
from .groups import run_all
from .methods import EXACT, train
from .suite import PATIENCE, PEERS, PODS, recipe, swept
from .timing import time_parts

# These are timed for some steps, and those that use no link for only so long.
EXTRAPOLATED, LINKLESS_S = (*REFERENCES, ONE_POD), 30
# One setting cannot suit the mixed fleet's owners, so its best-fixed tries a list with one choice
# from each row: for jobs that may stream, that may code, whose batch may grow, and for the rest.
BY_TERMS = (
    ["0.125:1:split/0.35:1:split/0.5:1:split/1:1:split"],
    ["2.7:1", ""],
    ["16:2", "16:4", "16:8", "16:16", ""],
    ["32:1:rest/32:1:mirror", "32:1:mirror", "16:1"],
)
# What is kept of `cotune run --json`.
OF_THE_RUN = ("tenants_kept", "tenants_kept_worst_10s", "herding", "settling", "failovers")
OF_THE_RUN += ("repeated_bad_trials", "violations", "promises_checked", "notes")


def _most_batches(job):
    return find(job.model).budget * (1 if job.has_budget else PATIENCE)


def _ddp_outcomes(fleet, cores):
    """With no link. Where a final loss is compared, DDP has the job's own number of workers."""
    calls, outcomes = defaultdict(dict), {}
    for job in fleet.jobs:
        workload = recipe(job.model, fleet.race_of(job), _most_batches(job))
        call = train, "ddp", workload, EXACT, job.seed, not job.has_budget
        calls[job.workers if job.has_budget else PODS][job] = call
    for workers, own in calls.items():
        outcomes |= run_all(own, max(1, cores // workers), workers)
    return outcomes


def references(fleet):
    """For each job: DDP's batches and loss, and the sleep that pads a micro-batch here.

    The sleep is given for each number of workers that a contender may have.
    """
    cores = len(os.sched_getaffinity(0))
    for job in fleet.jobs:
        find(job.model).held_out()  # Loads the data before the fork.
    sizes = {(job.model, n) for job in fleet.jobs for n in (len(job.pod_sizes), job.workers)}
    parts = run_all({size: (time_parts, *size) for size in sizes}, cores, size=1)
    exact, found = _ddp_outcomes(fleet, cores), []
    for job in fleet.jobs:
        if not (exact[job] and _has_ended(job, exact[job])):
            raise CotuneError(f"DDP does not take {job.model} to its end at seed {job.seed}")
        computing_s = {str(n): parts[job.model, n][1] for n in (len(job.pod_sizes), job.workers)}
        padding_s = {n: job.micro_batch_s - seconds for n, seconds in computing_s.items()}
        if min(padding_s.values()) < 0:
            raise CotuneError(f"{job.model}'s micro-batch takes over {job.micro_batch_s:g} s here")
        batches, loss = exact[job]["batches_needed"], exact[job]["held_out_loss"]
        found.append({"batches": batches, "loss": loss, "padding_s": padding_s})
    return found


def _has_ended(job, outcome):
    return finished(outcome) if job.has_budget else outcome["reached"]


def _scenario(fleet):
    with tempfile.TemporaryDirectory() as folder:
        return load(fleet.replayed(Path(folder)))


def simulated(fleet, contender):
    """As `run` gives it. DDP's batches are those of the exact recording."""
    scenario = _scenario(fleet)
    known = [{"batches": steps_to_target(job, job.spec().default)} for job in scenario.jobs]
    if contender in ("alone", ONE_POD):
        times = (
            job.micro_batch_s * reference["batches"] * job.workers / job.workers_under(contender)
            for job, reference in zip(fleet.jobs, known, strict=True)
        )
        return {"contender": contender, "jobs": [{"reached": True, "training_s": s} for s in times]}
    events = simulate(*resolve(scenario, contender))
    summary, steps, jobs = to_builtins(results(events)), forty_parts.steps_by_job(events), []
    for number, (member, job) in enumerate(zip(fleet.jobs, summary["jobs"], strict=True)):
        last_s = steps[number][-1].at - member.arrives_s
        kept = {it.measurement.step: it.measurement.setting.accumulation for it in steps[number]}
        own = {
            "reached": job["reached"],
            "training_s": last_s,
            "batches_needed": sum(kept.values()),
        }
        jobs.append(own | forty_parts.account(steps[number], member.arrives_s, own))
    found = {"contender": contender, **{key: summary[key] for key in OF_THE_RUN}, "jobs": jobs}
    say(forty_parts.table(fleet, known, found))
    return found | forty_parts.failures(events)


def best_fixed(fleet, count):
    """The fixed settings that do best in the simulator, of those that a `Job` is offered."""
    scenario = _scenario(fleet)
    if fleet.mixed:
        finalists = ["fixed:" + "/".join(filter(None, each)) for each in product(*BY_TERMS)]
    else:
        offered = set(runnable(Setting(FULL_BITS, 1), Limits()))
        menus = tuple(tuple(it for it in job.offered if it in offered) for job in scenario.jobs)
        scenario = Entrant(BEST_FIXED, BEST_FIXED, menus).narrow(scenario)
        finalists = [each.policy for each in entrants(scenario, [BEST_FIXED])[BEST_FIXED]]
    compared = compare(scenario, finalists, None)
    for name, result in compared.items():
        say(f"simulated, {name}: {result.geomean_s} s")
    return sorted(compared, key=lambda name: rank(compared[name]))[:count]


def entries(fleet, contender, known, give_up_s):
    """A peer has one worker in each pod, so its heavy jobs sum their pods at no cost."""
    found = []
    for job, reference in zip(fleet.jobs, known, strict=True):
        layout, limit_s, race = job.pod_sizes, give_up_s, fleet.race_of(job)
        if contender in (*REFERENCES, *PEERS):
            layout = (1,) * len(layout)
        if contender in EXTRAPOLATED:
            method, options = STOCK[contender]
            limit_s = fleet.spine.cycle_s if contender == "exact" else LINKLESS_S
        elif contender in PEERS:
            winner = swept(job.model, contender, fleet.race)["trials"][0]
            method, options = contender, winner["options"]
        else:
            words = {"mirror": True} | ({"rest": True} if len(set(layout)) > 1 else {})
            given = words | TERMS[job.terms].options | name_and_options(contender)[1]
            method, options = "cotune", {"job": given}
        way = method, options | {"give_up_s": limit_s}, _most_batches(job), job.seed
        padding_s = reference["padding_s"][str(sum(layout))]
        found.append(arena.Entry(job.model, race, *way, layout, job.arrives_s, padding_s))
    return [entry.in_one_pod() for entry in found] if contender == ONE_POD else found


def run(fleet, contender, known, give_up_s, out=None):
    given, policy = entries(fleet, contender, known, give_up_s), name_and_options(contender)[0]
    try:
        where = fleet.spine, checkout(contender), out
        outcomes, summary, events, marks = arena.run(given, *where, policy, with_events=True)
    except arena.RunFailed as error:
        say(f"{contender} failed: {error}")
        return {"contender": contender, "error": str(error)}
    jobs = list(map(kept, outcomes))
    for member, job, reference in zip(fleet.jobs, jobs, known, strict=True):
        job["reached"] = _has_ended(member, job)
        if member.has_budget and job["reached"]:
            job["loss_over_ddp"] = job["held_out_loss"] / reference["loss"]
    if contender in EXTRAPOLATED:
        jobs = list(map(_extrapolated, jobs, known))
    for number, steps in forty_parts.steps_by_job(events).items():
        jobs[number] |= forty_parts.account(steps, outcomes[number]["began_at"], jobs[number])
    for member, job in zip(fleet.jobs, jobs, strict=True):
        if member.has_budget and not job["reached"]:  # The least that the rest could have taken.
            left = member.usual_batches - job["batches_needed"]
            job["training_s"] += left * member.micro_batch_s
    late_s = max(it["began"] - entry.arrives_s for it, entry in zip(outcomes, given, strict=True))
    times = (f"{'' if job['reached'] else '>'}{job['training_s']:.0f}" for job in jobs)
    say(f"{contender}: {' '.join(times)} s")
    found = {key: summary[key] for key in OF_THE_RUN if key in summary} if summary else {}
    found = {"contender": contender, "latest_arrival_s": late_s, **found, "jobs": jobs}
    if events:
        found |= forty_parts.failures(events)
        say(forty_parts.table(fleet, known, found))
    if events and out:
        owed = [
            time_spent.Job(f"{job.model}-{number}", ddp["batches"], job.micro_batch_s, job.terms)
            for number, (job, ddp) in enumerate(zip(fleet.jobs, known, strict=True))
        ]
        say(time_spent.tables(marks + events, owed, workers_a_machine=1))
    return found


def _extrapolated(job, reference):
    seconds = job["training_s"] / job["batches_needed"] * reference["batches"]
    timed = {"timed_batches": job["batches_needed"], "batches_needed": reference["batches"]}
    return {"reached": True, "training_s": seconds, **timed}
