"""Each race's goal, from exact training alone, with seeds that no race uses."""

from dataclasses import replace
from math import inf, log
from statistics import fmean

from cotune.lab.workloads.catalogue import find

from .groups import run_all
from .methods import EXACT, Ddp, train
from .suite import WITHIN, annealed, at_constant_rate

SEEDS = (0, 100, 101)
# The mid-curve target is the loss at this share of the budget, at the best of these constant rates.
MID_CURVE = 0.75
RATES = (1.0, 0.5, 0.25, 0.125)
SHORTER = 0.7


def loss_around_the_end(workload, seed):
    """At a constant rate the loss is noisy, so this is a mean over a tenth either side."""
    peer = Ddp(replace(workload, budget=round(1.1 * workload.budget)), EXACT, seed)
    marks, losses = {round(workload.budget * n / 50) for n in range(45, 56)}, []
    for step in range(1, peer.steps + 1):
        peer.step(step)
        if step in marks:
            losses.append(workload.held_out_loss(peer.model))
    return fmean(losses) if fmean(losses) < inf else inf


def final_loss(workload, seed):
    return train("ddp", workload, EXACT, seed, to_target=False)["held_out_loss"]


def mid_curve_goal(model, at_once):
    middle = round(MID_CURVE * find(model).budget)
    calls = {
        rate: (loss_around_the_end, replace(at_constant_rate(model, rate), budget=middle), 0)
        for rate in RATES
    }
    losses = run_all(calls, at_once)
    rate = min(RATES, key=losses.get)
    return {"loss": round(losses[rate], 5), "batches": middle, "rate": rate}


def annealed_goal(model, at_once):
    budget = find(model).budget
    shorter = round(SHORTER * budget)
    calls = {(budget, seed): (final_loss, annealed(model, budget), seed) for seed in SEEDS}
    calls[shorter, 0] = final_loss, annealed(model, shorter), 0
    losses = run_all(calls, at_once)
    ends = [losses[budget, seed] for seed in SEEDS]
    return {
        "loss": round(WITHIN * fmean(ends), 5),
        "batches": budget,
        "exact_ends": [round(end, 5) for end in ends],
        # How the final loss falls with the schedule's length, both in logarithms.
        "slope": round(log(losses[shorter, 0] / ends[0]) / log(budget / shorter), 4),
    }


GOALS = {"mid-curve": mid_curve_goal, "annealed": annealed_goal}
