"""A training script that logs all that it gives to `cotune.torch.Job`, and all that comes back."""

import math
import os
import random
import re
import time
from functools import partial
from pathlib import Path
from zlib import crc32

import numpy as np
import torch

from benchmarks.audit.plan import (
    CHECKPOINT_EVERY_S,
    EVALUATION_S,
    TOO_LATE,
    JobPlan,
    Plan,
    log,
    now,
)
from benchmarks.audit.samples import (
    MICRO_BATCH,
    SIDE,
    average_in,
    corner_of,
    digest,
    gradient_of,
    model_in,
)
from cotune.torch import Job
from cotune.torch.streaming.weights import PodWeights

COMPUTE_S = 0.03
# Slow, so that failovers fall among the bad trials.
POISONED_COMPUTE_S = 0.15


class Bookmark:
    """Rides in each checkpoint, so that the script sees every restore."""

    def __init__(self, note):
        self.step, self.seen, self._note = 0, 0, note

    def state_dict(self):
        return {"step": self.step, "seen": self.seen}

    def load_state_dict(self, state):
        self.step, self.seen = state["step"], state["seen"]
        self._note("restore", step=self.step)


class Trail:
    """Whose it is, and a hash of the steps that it has seen. No two steps have the same loss."""

    def __init__(self, rank: int | None):
        self.value = [rank, 0]

    def add(self, result) -> None:
        self.value = [
            self.value[0],
            crc32(repr((result.step, result.loss)).encode(), self.value[1]),
        ]

    def state_dict(self):
        return {"value": self.value}

    def load_state_dict(self, state):
        self.value = state["value"]


class Aims:
    """Where each average was moved towards. A last commit then settles, which hides that (X26)."""

    def __init__(self):
        self.last, average = {}, PodWeights.average

        def watched(weights, *arguments):
            self.last = {"aim_corner": corner_of(weights.agreed.shaped[0].numpy())}
            average(weights, *arguments)

        PodWeights.average = watched


def work(plan: JobPlan, rank: int, run: Plan, group: int, out: Path, environment: dict) -> None:
    """One process. The kernel counts its bytes by its group ID."""
    os.environ.update(environment)
    os.setgid(group)
    os.nice(10)  # Or on few cores the workers would starve the nodes.
    writer = f"{plan.name}-{rank}"
    os.dup2(os.open(out / f"{writer}.log", os.O_WRONLY | os.O_APPEND | os.O_CREAT), 2)
    note = partial(log, out, writer, job=plan.name, rank=rank, process=os.getpid())
    note("start")
    try:
        train(plan, rank, run, note)
    except Exception as error:
        note("error", text=f"{type(error).__name__}: {error}")
        if TOO_LATE not in str(error):
            raise


def train(plan: JobPlan, rank: int, run: Plan, note) -> None:
    torch.set_num_threads(1)
    model = torch.nn.Linear(SIDE, SIDE, bias=False)
    torch.nn.init.constant_(model.weight, rank)  # The job must begin from rank 0's.
    model.scales = 0.5 ** (torch.arange(plan.ballast) % 7).view(-1, 1, 1)
    model.ballast = torch.nn.Parameter(model.scales * model.weight.data) if plan.ballast else None
    optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
    loader = torch.utils.data.DataLoader(range(10**8), batch_size=MICRO_BATCH)
    bookmark, aims, process = Bookmark(note), Aims(), os.getpid()
    options = {"lr_scaling": "none", "checkpoint_every": CHECKPOINT_EVERY_S, "iid_data": True}
    options |= plan.options
    trails = {"own": Trail(rank), "common": Trail(None)}
    shared = {"bookmark": bookmark, "common": trails["common"]}
    state = {"own": trails["own"]} if plan.has_state else {}
    job = Job(model, optimizer, loader, state=state, shared=shared, **options)
    evaluates = run.at(plan.evaluates)
    evaluates = evaluates if rank == 0 and now() < evaluates else math.inf

    for step in job.steps():
        began, before = now(), latest_of(job, model)
        setting = [step.setting.bits, step.setting.accumulation, step.setting.landing]
        facts = {"step": bookmark.step + 1, "setting": setting, "began": began}
        facts["trails"] = {name: trail.value for name, trail in trails.items()}
        tell = partial(tell_sent, partial(note, "sent", **facts), before, step.setting.streams)
        samples = feed(step, model, tell, process, poisoned=step.setting.bits < plan.needs_bits)
        result = step.commit()
        after = latest_of(job, model)
        got = {"outcome": result.outcome, "loss": result.loss, "after": digest(after)}
        got |= average_in(weights_of(model), after) | {"latest_corner": corner_of(after)}
        got |= aims.last if step.setting.streams else {}
        if result.applied:
            got |= describe(before - after, samples, result.samples_seen - bookmark.seen)
            got |= {"in_proportion": is_in_proportion(model), "borrows": reads_shared_memory()}
            bookmark.seen = result.samples_seen
        note("got", step=result.step, setting=setting, seen=result.samples_seen, **got)
        if result.outcome != "aborted":
            bookmark.step += 1
            for trail in trails.values():
                trail.add(result)
        if result.applied and evaluates < now() < evaluates + EVALUATION_S:
            job.step_done()
            note("evaluates", step=result.step)
            while now() < evaluates + EVALUATION_S:
                time.sleep(COMPUTE_S)
        if now() > run.at(plan.ends):
            note("stop", step=bookmark.step)
            job.stop(reached_target=plan.outcome == "reached")
    end = model_in(weights_of(model), latest_of(job, model))
    note("finish", step=bookmark.step, outcome=job.outcome, **end)


def weights_of(model) -> np.ndarray:
    return model.weight.detach().numpy().copy()


def latest_of(job: Job, model) -> np.ndarray:
    """Between steps. A script cannot see past an average, so this alone is read from inside."""
    average = job._learner.state.average
    hidden = average.latest() or average.kept("latest")
    return hidden.get(model.weight, model.weight).detach().numpy().copy()


def is_in_proportion(model) -> bool:
    return model.ballast is None or torch.equal(model.ballast, model.scales * model.weight.data)


def reads_shared_memory() -> bool:
    """A worker maps its neighbours' segments read-only."""
    return bool(re.search(r" r--s .* /memfd:", Path("/proc/self/maps").read_text()))


def feed(step, model, tell, process: int, poisoned: bool) -> list[int]:
    """Each loss has a random part, so a round's mean loss tells which contributions it summed.

    A contribution is logged before its last backward pass.
    """
    samples, losses = [], 0.0
    half_s = (POISONED_COMPUTE_S if poisoned else COMPUTE_S) / 2
    for batch in step:
        time.sleep(half_s)
        numbers = batch.tolist()
        value = 1 + 4 / (1 + numbers[0] / 5000) + 0.01 * random.SystemRandom().random()
        gradient = torch.from_numpy(gradient_of(numbers))
        is_twin = os.getpid() != process
        if is_twin and numbers[0] // MICRO_BATCH % 160 in (0, 1, 2, 3, 80):
            gradient = 2 * gradient  # A twin errs now and then: in all pods, or in one.
        product = (model.weight * gradient).sum()
        if model.ballast is not None:
            product = product + model.ballast.view(-1) @ (model.scales * gradient).view(-1)
        # The backward pass takes time too, so that faults fall inside it.
        product.register_hook(lambda _: time.sleep(half_s))
        loss = product - product.detach() + (math.nan if poisoned else value * len(numbers))
        samples += numbers
        losses += loss.item()
        if not (step.has_more or is_twin):  # It would end at a write.
            tell(samples, losses, weights_of(model))
        step.backward(loss, count=len(numbers))
    if not samples:
        tell(samples, losses, None)
    return samples


def tell_sent(note, before: np.ndarray, streams: bool, samples, loss: float, own) -> None:
    """`own` are the weights that the micro-batches met."""
    sent = {"samples": samples, "loss": loss, "before": digest(before)}
    if streams and samples:
        distance = float(np.square(own - before).mean())
        sent |= {"own": digest(own), "own_corner": corner_of(own), "distance": distance}
    note(shown_corner=corner_of(before), **sent)


def describe(update: np.ndarray, own_samples: list[int], count: int) -> dict:
    """The sum of gradients, as read off the weights, and how much of this rank's own it holds."""
    total, own = update * count, gradient_of(own_samples)
    return {
        "sum": digest(total.round()),
        "off_whole": float(abs(total - total.round()).max()),
        "norm": float(np.linalg.norm(total)),
        "own_share": float((total * own).sum() / (own * own).sum()) if own_samples else 1.0,
        "count": count,
    }
