"""Scripts for what 0.5.1 added, as its manual has them, and in the form of those of 0.4.0."""

import json
import math
import os
import sys
import time

import torch
from torch.utils.data import DataLoader

from cotune.torch import Resumable, Session
from tests.released import scripts_0_4, scripts_0_5
from tests.released.scripts_0_4 import BATCH, EPOCHS, EXACT, Model, Rows, Sum, preempt

FAILS_AFTER = 22


def hand_rate(signal_after=None, resizes=False):
    """The rate falls over three epochs. With `resizes`, the relaunch has half the batch."""
    model, is_resized = Model(), resizes and not signal_after
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    loader = DataLoader(Rows(), BATCH // 2 if is_resized else BATCH, shuffle=True)
    steps, rates = EPOCHS * len(loader) // 2, []
    options = EXACT | {"max_steps": steps} | ({"fitted_schedule": True} if is_resized else {})
    session = Session(model, optimizer, Resumable(loader), **options)
    for step in session.steps():
        rates.append(0.01 * (1 - session.own_steps / steps))
        optimizer.param_groups[0]["lr"] = rates[-1]
        for batch in step:
            loss = model(**batch)["loss"]
            loss.backward()
            step.record(loss)
        with step.update():
            optimizer.step()
        preempt(session.own_steps, signal_after)
    return model.result(step=session.own_steps, first_lr=rates[0], last_lr=rates[-1])


def accelerate(signal_after=None):
    from cotune.accelerate import Accelerator

    accelerator = Accelerator(cpu=True, cotune=EXACT | {"epochs": EPOCHS})
    bare, rows, updates, best = Model(), Sum(), 0, math.inf
    optimizer = torch.optim.AdamW(bare.parameters(), 0.01)
    loader = DataLoader(Rows(), BATCH, shuffle=True)
    model, optimizer, loader = accelerator.prepare(bare, optimizer, loader)
    accelerator.register_for_checkpointing(rows)
    accelerator.register_variables("updates", "best")
    for _ in range(EPOCHS):
        for batch in loader:
            accelerator.backward(loss := model(**batch)["loss"])
            optimizer.step()
            optimizer.zero_grad()
            rows.value += len(batch["row"])
            updates, best = updates + 1, min(best, loss.item() * (updates + 1))
            preempt(updates, signal_after)
    accelerator.end_training()
    return bare.result(rows=rows.value, updates=updates, best=best)


def upgraded_accelerate(_):
    """By the upgrade step of 0.6.0."""
    from cotune.accelerate import Accelerator

    accelerator = Accelerator(cpu=True, cotune=EXACT | {"epochs": EPOCHS})
    bare, rows, best = Model(), Sum(), Sum()
    optimizer = torch.optim.AdamW(bare.parameters(), 0.01)
    loader = DataLoader(Rows(), BATCH, shuffle=True)
    model, optimizer, loader = accelerator.prepare(bare, optimizer, loader)
    accelerator.register_for_checkpointing(rows, best)
    place = accelerator.resume()
    updates, best.value = place.variables["updates"], place.variables["best"]
    for epoch in range(place.epoch, EPOCHS):
        for batch in accelerator.skip_first_batches(loader, place.first_batch(epoch)):
            accelerator.backward(loss := model(**batch)["loss"])
            optimizer.step()
            optimizer.zero_grad()
            rows.value += len(batch["row"])
            updates, best.value = updates + 1, min(best.value, loss.item() * (updates + 1))
    accelerator.end_training()
    return bare.result(rows=rows.value, updates=updates, best=best.value)


def fail():
    raise RuntimeError("the script's own error")


def ended(signal_after=None, by=None):
    """Its first launch runs to its end, or is ended `by` a call some steps after a checkpoint."""
    model = Model()
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    data = Resumable(DataLoader(Rows(), BATCH, shuffle=True))
    session = Session(model, optimizer, data, max_steps=36, checkpoint_every=2, **EXACT)
    for step in session.steps():
        if is_doomed := by and signal_after:
            time.sleep(0.5)
        for batch in step:
            loss = model(**batch)["loss"]
            loss.backward()
            step.record(loss)
        with step.update():
            if is_doomed and session.own_steps == FAILS_AFTER:
                by()
            optimizer.step()
    return model.result(step=session.own_steps)


STREAMED = {"pin": (1, 1, "split")}
JOBS = {
    "finished": (ended, {}),
    "failed": (ended, {"by": fail}),
    "killed": (ended, {"by": lambda: os._exit(1)}),
    "cancelled": (scripts_0_5.session, {}),
    "stateful": (scripts_0_4.loop, {}),
    "hugging-face": (scripts_0_4.hugging_face, {}),
    "lightning": (scripts_0_4.lightning, {}),
    "hand-rate": (hand_rate, {}),
    "hand-rate-resized": (hand_rate, {"resizes": True}),
    "accelerate": (accelerate, {}),
    "streamed": (scripts_0_5.session, STREAMED),
    "streamed-stashed": (scripts_0_5.session, STREAMED | {"outage": True}),
}
# These are not launched again.
OVER = "finished", "cancelled"


def run(job, signal_after=None):
    return scripts_0_4.run(job, signal_after, JOBS)


def run_upgraded(job):
    return scripts_0_4.run(job, None, JOBS | {"accelerate": (upgraded_accelerate, {})})


if __name__ == "__main__":
    print("\n" + json.dumps(run(*json.loads(sys.argv[1]))))
