"""What a model's steps cost on this machine, and a model of a peer's time on the link."""

import time
from collections import deque
from functools import cache
from math import prod
from statistics import fmean, median

from torch.nn.utils import clip_grad_norm_

from cotune.core.errors import CotuneError
from cotune.lab.workloads.catalogue import find

from . import diloco, sparseloco
from .groups import run_all
from .suite import FASTEST_SPINE, LOAD_S, LOADS, MICRO_BATCHES_PER_CROSSING, PODS, RACES, trained

TIMING_S = 4
# What TCP delivers of a link's free rate, after headers and the other direction's acknowledgements.
GOODPUT = 0.9
PHASES = 5


@cache
def shapes(model):
    return tuple(tuple(weight.shape) for weight in trained(find(model).model()))


def gradient_bytes(model):
    return 4 * sum(map(prod, shapes(model)))


def time_parts(workload, pods):
    workload, times = find(workload) if isinstance(workload, str) else workload, []
    model, samples = workload.seeded_model(0), range(workload.batch_size // pods)
    optimizer = workload.optimizer(model.parameters())
    end = time.perf_counter() + TIMING_S
    while (began := time.perf_counter()) < end or len(times) < 5:
        model.zero_grad()
        loss = workload.loss(model, workload.batch(samples))[0]
        forward = time.perf_counter()
        loss.backward()
        backward = time.perf_counter()
        if workload.max_grad_norm:
            clip_grad_norm_(model.parameters(), workload.max_grad_norm)
        optimizer.step()
        times.append((forward - began, backward - began, time.perf_counter() - began))
    return [median(column) for column in zip(*times, strict=True)]


def speed(model, at_once, pods=PODS):
    """Timed with `at_once` jobs computing, as the races share the machine so."""
    find(model).held_out()
    calls = dict.fromkeys(range(at_once), (time_parts, model, pods))
    times = run_all(calls, at_once, pods).values()
    if None in times:
        raise CotuneError(f"{model} failed to train")
    parts = map(median, zip(*times, strict=True))
    return dict(zip(("forward_s", "micro_batch_s", "step_s"), parts, strict=True))


def spine_rate(jobs):
    """In bytes a second, for jobs that are each a model and its micro-batch's time."""
    flood = sum(gradient_bytes(model) / micro_batch_s for model, micro_batch_s in jobs)
    return min(FASTEST_SPINE, flood / MICRO_BATCHES_PER_CROSSING)


def own_share(model, race, micro_batch_s):
    return RACES[race].share * spine_rate([(model, micro_batch_s)])


def _hook_bytes(model, hook):
    if not hook.startswith("powersgd"):
        return gradient_bytes(model) / (2 if hook == "fp16" else 1)
    rank = int(hook.removeprefix("powersgd:"))
    sides = [(prod(shape[:1]), prod(shape[1:])) for shape in shapes(model)]
    return 4 * sum(min(rank * (m + n), m * n) for m, n in sides)


def _sending(model, peer, options):
    """Bytes sent after a given step, and how many steps later they are waited for."""
    if peer == "ddp":
        size = _hook_bytes(model, options["hook"])
        return lambda step: size, 0
    period, whole = options["period"], gradient_bytes(model)
    if peer == "post-local":
        return lambda step: whole * (step % period == 0), 0
    if peer == "sparseloco":
        size = sparseloco.payload_bytes(whole // 4, options["kept"])
        return lambda step: size * (step % period == 0), diloco.flight_steps(options)
    fragments = options["fragments"]
    size = whole * (4 + 16 / diloco.BLOCK) / 32 / fragments
    flight = diloco.flight_steps(options)
    return lambda step: size * len(diloco.due(step, period, fragments)), flight


def _crossed(at, size, rate):
    while True:
        turn = int(at / LOAD_S + 1e-9)
        free, left_s = rate * GOODPUT * (1 - LOADS[turn % len(LOADS)]), (turn + 1) * LOAD_S - at
        if size <= free * left_s:
            return at + size / free
        at, size = at + left_s, size - free * left_s


def predicted_s(model, race, peer, options, steps, step_s, micro_batch_s):
    """A mean over where in the load's cycle the run begins."""
    (sent, flight), pods = _sending(model, peer, options), RACES[race].pods
    # An all-reduce sends 2 (pods - 1) / pods of its size from each pod. Sparse parts do not add.
    copies = pods - 1 if peer == "sparseloco" else 2 * (pods - 1) / pods
    rate = own_share(model, race, micro_batch_s) / copies

    def from_time(began):
        now, link_free, arrivals = began, began, deque()
        for step in range(1, steps + 1):
            now += step_s
            if size := sent(step):
                link_free = _crossed(max(now, link_free), size, rate)
                arrivals.append((step + flight, link_free))
            while arrivals and arrivals[0][0] <= step:
                now = max(now, arrivals.popleft()[1])
        return now - began

    return fmean(from_time(LOAD_S * len(LOADS) * phase / PHASES) for phase in range(PHASES))
