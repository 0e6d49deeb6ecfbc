"""A training script that logs all that it gives to `cotune.torch.Job`, and all that comes back."""

import math
import os
import random
import time
from functools import partial
from pathlib import Path

import numpy as np
import torch

from benchmarks.audit.plan import TOO_LATE, JobPlan, log
from benchmarks.audit.samples import MICRO_BATCH, SIDE, digest, gradient_of
from cotune.torch import Job

COMPUTE_S = 0.03
# Slow, so that failovers fall among the bad trials.
POISONED_COMPUTE_S = 0.15


class Bookmark:
    """Rides in each checkpoint, so that the script sees every restore."""

    def __init__(self, note):
        self.step, self._note = 0, note

    def state_dict(self):
        return {"step": self.step}

    def load_state_dict(self, state):
        self.step = state["step"]
        self._note("restore", step=self.step)


def work(plan: JobPlan, rank: int, ends: float, group: int, out: Path, environment: dict) -> None:
    """One process. The kernel counts its bytes by its group ID."""
    os.environ.update(environment)
    os.setgid(group)
    writer = f"{plan.name}-{rank}"
    os.dup2(os.open(out / f"{writer}.log", os.O_WRONLY | os.O_APPEND | os.O_CREAT), 2)
    note = partial(log, out, writer, job=plan.name, rank=rank, process=os.getpid())
    try:
        train(plan, ends, note)
    except Exception as error:
        note("error", text=f"{type(error).__name__}: {error}")
        if TOO_LATE not in str(error):
            raise


def train(plan: JobPlan, ends: float, note) -> None:
    torch.set_num_threads(1)
    model = torch.nn.Linear(SIDE, SIDE, bias=False)
    torch.nn.init.zeros_(model.weight)
    weights = model.weight.detach().numpy()
    optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
    loader = torch.utils.data.DataLoader(range(10**8), batch_size=MICRO_BATCH)
    bookmark = Bookmark(note)
    options = {"max_accumulation": 4, "lr_scaling": "none", "checkpoint_every": 2, **plan.options}
    goal = {"target_loss": 1.0, "stop_at_target": False}
    job = Job(model, optimizer, loader, state={"bookmark": bookmark}, **goal, **options)

    for step in job.steps():
        began, before = time.time(), weights.copy()
        setting = [step.setting.bits, step.setting.accumulation]
        samples, loss = feed(step, model.weight, poisoned=step.setting.bits < plan.needs_bits)
        sent = {"began": began, "samples": samples, "loss": loss, "before": digest(before)}
        note("sent", step=bookmark.step + 1, setting=setting, **sent)
        result = step.commit()
        got = {"outcome": result.outcome, "loss": result.loss, "after": digest(weights)}
        if result.applied:
            got |= describe(before - weights, samples, len(samples) * job.workers)
        note("got", step=result.step, setting=setting, seen=result.samples_seen, **got)
        if result.outcome != "aborted":
            bookmark.step += 1
        if time.time() > ends:
            job.stop()
    note("finish", step=bookmark.step, weights=digest(weights))


def feed(step, weight, poisoned: bool) -> tuple[list[int], float]:
    """Each loss has a random part, so a round's mean loss tells which contributions it summed."""
    samples, losses = [], 0.0
    for batch in step:
        time.sleep(POISONED_COMPUTE_S if poisoned else COMPUTE_S)
        numbers = batch.tolist()
        value = 1 + 4 / (1 + numbers[0] / 5000) + 0.01 * random.SystemRandom().random()
        product = (weight * torch.from_numpy(gradient_of(numbers))).sum()
        loss = product - product.detach() + (math.nan if poisoned else value * len(numbers))
        step.backward(loss, count=len(numbers))
        samples += numbers
        losses += loss.item()
    return samples, losses


def describe(update: np.ndarray, own_samples: list[int], count: int) -> dict:
    """The sum of gradients, as read off the weights, and how much of this rank's own it holds."""
    total, own = update * count, gradient_of(own_samples)
    return {
        "sum": digest(total.round()),
        "off_whole": float(abs(total - total.round()).max()),
        "norm": float(np.linalg.norm(total)),
        "own_share": float((total * own).sum() / (own * own).sum()),
    }
