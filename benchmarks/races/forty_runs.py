"""What each contender runs in the forty-job fleet."""

import os
import tempfile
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

from . import arena, forty_parts
from .contenders import checkout, name_and_options
from .entries import REFERENCES, kept, say
from .forty import MAX_ACCUMULATION
from .groups import run_all
from .methods import EXACT, train
from .suite import PATIENCE, PEERS, PODS, recipe, swept
from .timing import time_parts

ALONE_S = 30
# What is kept of `cotune run --json`.
OF_THE_RUN = ("tenants_kept", "tenants_kept_worst_10s", "herding", "settling", "failovers")
OF_THE_RUN += ("repeated_bad_trials", "violations", "promises_checked", "notes")


def _most_batches(job):
    return PATIENCE * find(job.model).budget


def references(fleet):
    """For each job: the batches that DDP needs, and the sleep that pads a micro-batch here.

    The sleep is given for each number of workers in a pod that a contender may have.
    """
    cores = len(os.sched_getaffinity(0))
    for job in fleet.jobs:
        find(job.model).held_out()  # Loads the data before the fork.
    sizes = {(job.model, each) for job in fleet.jobs for each in (1, job.workers_a_pod)}
    parts = run_all({(name, n): (time_parts, name, PODS * n) for name, n in sizes}, cores, size=1)
    recipes = {job: recipe(job.model, fleet.race, _most_batches(job)) for job in fleet.jobs}
    calls = {job: (train, "ddp", each, EXACT, job.seed, True) for job, each in recipes.items()}
    exact, found = run_all(calls, max(1, cores // PODS)), []
    for job in fleet.jobs:
        if not (exact[job] and exact[job]["reached"]):
            raise CotuneError(f"DDP does not take {job.model} to its target at seed {job.seed}")
        computing_s = {str(n): parts[job.model, n][1] for n in (1, job.workers_a_pod)}
        padding_s = {n: job.micro_batch_s - seconds for n, seconds in computing_s.items()}
        if min(padding_s.values()) < 0:
            raise CotuneError(f"{job.model}'s micro-batch takes over {job.micro_batch_s:g} s here")
        found.append({"batches": exact[job]["batches_needed"], "padding_s": padding_s})
    return found


def _scenario(fleet):
    with tempfile.TemporaryDirectory() as folder:
        return load(fleet.replayed(Path(folder)))


def simulated(fleet, contender):
    """As `run` gives it. DDP's batches are those of the exact recording."""
    scenario = _scenario(fleet)
    known = [{"batches": steps_to_target(job, job.spec().default)} for job in scenario.jobs]
    if contender == "alone":
        pairs = zip(fleet.jobs, known, strict=True)
        times = (job.micro_batch_s * reference["batches"] for job, reference in pairs)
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
    offered = set(runnable(Setting(FULL_BITS, 1), Limits()))
    menus = tuple(tuple(each for each in job.offered if each in offered) for job in scenario.jobs)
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
        workers, limit_s = 1, give_up_s
        if contender in REFERENCES:
            method, options = REFERENCES[contender]
            limit_s = ALONE_S if contender == "alone" else fleet.spine.cycle_s
        elif contender in PEERS:
            winner = swept(job.model, contender, fleet.race)["trials"][0]
            method, options = contender, winner["options"]
        else:
            given = {"max_accumulation": MAX_ACCUMULATION} | name_and_options(contender)[1]
            method, options, workers = "cotune", {"job": given}, job.workers_a_pod
        way = method, options | {"give_up_s": limit_s}, _most_batches(job), job.seed
        padding_s = reference["padding_s"][str(workers)]
        found.append(arena.Entry(job.model, fleet.race, *way, workers, job.arrives_s, padding_s))
    return found


def run(fleet, contender, known, give_up_s, out=None):
    given, policy = entries(fleet, contender, known, give_up_s), name_and_options(contender)[0]
    try:
        where = fleet.spine, checkout(contender), out
        outcomes, summary, events = arena.run(given, *where, policy, with_events=True)
    except arena.RunFailed as error:
        say(f"{contender} failed: {error}")
        return {"contender": contender, "error": str(error)}
    jobs = list(map(kept, outcomes))
    if contender in REFERENCES:
        jobs = list(map(_extrapolated, jobs, known))
    for number, steps in forty_parts.steps_by_job(events).items():
        jobs[number] |= forty_parts.account(steps, outcomes[number]["began_at"], jobs[number])
    late_s = max(it["began"] - entry.arrives_s for it, entry in zip(outcomes, given, strict=True))
    times = (f"{'' if job['reached'] else '>'}{job['training_s']:.0f}" for job in jobs)
    say(f"{contender}: {' '.join(times)} s")
    found = {key: summary[key] for key in OF_THE_RUN if key in summary} if summary else {}
    found = {"contender": contender, "latest_arrival_s": late_s, **found, "jobs": jobs}
    if events:
        found |= forty_parts.failures(events)
        say(forty_parts.table(fleet, known, found))
    return found


def _extrapolated(job, reference):
    seconds = job["training_s"] / job["batches_needed"] * reference["batches"]
    timed = {"timed_batches": job["batches_needed"], "batches_needed": reference["batches"]}
    return {"reached": True, "training_s": seconds, **timed}
