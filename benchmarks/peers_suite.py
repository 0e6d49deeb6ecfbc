"""The models, recipes and link of `peers.py`, all fixed before any race was run.

Larkspur has 40 jobs on 100 Gb/s, each with 1.5 GB of gradient and 400 ms a micro-batch. So on an
empty spine, shared evenly, a gradient in fp32 takes as long to cross as 12 micro-batches take to
compute. The spine here is sized to keep that ratio, from this machine's measured micro-batches.
"""

import json
from dataclasses import replace
from math import ceil
from pathlib import Path

import numpy as np

from cotune.lab.workloads import schedules
from cotune.lab.workloads.catalogue import find

# The last three are set aside. None needs the model hub.
SUITE = ("lion-lm", "lstm-words", "resnet", "vit", "gru-waves", "skip-gram")
RACES = ("mid-curve", "annealed")
PEERS = ("ddp", "post-local", "diloco")
PODS = 2

MICRO_BATCHES_PER_CROSSING = (1.5e9 * 8 * 40 / 100e9) / 0.4
# In bytes a second. The testbed cannot keep several faster ones congested; this binds `skip-gram`.
FASTEST_SPINE = 2e9 / 8
# Other tenants' share of the congested spine: each for LOAD_S in turn, and then again. The whole
# cycle is no longer than the shortest race, or the quick would meet only its first loads.
LOADS = (0.70, 0.85, 0.95, 0.80, 0.90)
LOAD_S = 2

WITHIN = 1.02
# A contender has missed if it needs more than this many times the owner's budget.
PATIENCE = 6
LEAST_WARM_UP_STEPS = 30

FOUND = Path(__file__).with_name("peers_found")


def stored(model, part):
    """What `peers_sweep.py` found: `part` is "goals" or a peer."""
    path = FOUND / f"{model}.{part}.json"
    if not path.exists():
        raise SystemExit(f"{model} has no {part} yet: python benchmarks/peers_sweep.py {model}")
    return json.loads(path.read_text())


def at_constant_rate(model, rate):
    owners = find(model)
    return replace(
        owners,
        schedule=schedules.constant,
        learning_rate=rate * owners.learning_rate,
        warm_up_steps=max(owners.warm_up_steps, LEAST_WARM_UP_STEPS),
    )


def annealed(model, batches):
    """The owner's schedule, stretched. A constant one is made to fall over its last fifth."""
    owners = find(model)
    shape = schedules.stable_then_decay if owners.schedule(1.0) else owners.schedule
    return replace(owners, schedule=shape, budget=batches)


def recipe(model, race, batches):
    """The workload as raced for at most `batches`, with the race's goal as its target."""
    goal = stored(model, "goals")[race]
    if race == "annealed":
        return replace(annealed(model, batches), target_loss=goal["loss"])
    return replace(at_constant_rate(model, goal["rate"]), budget=batches, target_loss=goal["loss"])


def sample_order(workload, seed):
    """Every contender is offered the same samples, in a new order each epoch."""
    needed, random = workload.budget * workload.batch_size, np.random.default_rng(seed)
    epochs = [random.permutation(workload.samples) for _ in range(ceil(needed / workload.samples))]
    return np.concatenate(epochs)[:needed]


def trained(model):
    return [weight for weight in model.parameters() if weight.requires_grad]
