"""Inside a worker: runs its script, strikes it at the planned places, and notes what it saw."""

import faulthandler
import json
import multiprocessing
import os
import random
import signal
import sys
import time
from collections import Counter
from importlib import import_module

import torch

from cotune.torch.sharding import update
from cotune.worker.core.quotas import Quotas
from cotune.worker.core.steering import Steering
from cotune.worker.kinds.twinning import Twinning
from rigs.table.recipes import RECIPES

# Only a launch that is broken waits for so long.
PATIENCE_S = 100
# A signal that is heard later is only saved at a later step.
_HEARING_S = 0.2


def work(row, interface, launch, folder, files):
    rank, recipe = int(os.environ["RANK"]), RECIPES[row]
    log = os.open(folder / f"{rank}.log", os.O_WRONLY | os.O_CREAT)
    for stream in sys.__stdout__, sys.__stderr__:
        os.dup2(log, stream.fileno())
    faulthandler.dump_traceback_later(PATIENCE_S, file=log)
    multiprocessing.set_start_method("fork", force=True)  # For loaders, as in a script.
    if launch.is_stock:
        for name in [name for name in os.environ if name.startswith("COTUNE_")]:
            del os.environ[name]
        interface = "ddp" if interface in ("session", "job") else interface
    signal.signal(signal.SIGHUP, lambda *_: None)
    # On a busy machine one rank could pass for slow, and the other would draw its random numbers.
    Quotas.wants_timing = lambda *_: False
    probe = Probe(rank, launch, folder)
    if recipe.shares_update is not False:
        probe.share_small_updates()
    if launch.mirrors is not None:
        switch_at_random(launch.mirrors)
        probe.note_predictions()
    probe.recipe = recipe = recipe(probe, launch.size, files)
    import_module(f"rigs.table.drivers.{interface}").train(recipe, launch)
    torch.save(recipe.final(), folder / f"{rank}.pt")
    recipe.finish()
    probe.note(outcome=getattr(probe.find_job(), "outcome", None))


def switch_at_random(seed):
    """The lead of a job that is pinned to mirror has a third of its steps summed."""
    draw, stock = random.Random(seed), Steering._can_repeat
    Steering._can_repeat = lambda *given: stock(*given) and draw.random() < 2 / 3


class Probe:
    def __init__(self, rank, launch, folder):
        self.rank, self._launch, self._folder = rank, launch, folder
        # A driver replaces this.
        self.find_job = lambda: None
        self._visits, self._step, self._rows, self._rates = Counter(), None, [], []
        self._evaluates, self._due = False, dict(enumerate(launch.faults))

    def note(self, **event):
        with (self._folder / f"{self.rank}.events").open("a") as events:
            print(json.dumps(event), file=events)

    def hear(self, rows, is_training):
        """Of a forward pass."""
        if getattr(getattr(self.find_job(), "step", None), "is_twin", False):
            return None
        was_evaluating, self._evaluates = self._evaluates, not is_training
        if is_training:
            if (step := getattr(self.find_job(), "step", None)) is not self._step:
                # At half the batch, a trainer's hooks hear of only every other step.
                if self._step and self._step.result.applied:
                    self.note_step()
                elif self._step:  # Its passes come again.
                    self.note(redone=self._step.result.outcome)
                    self._visits["pass"] -= len(self._rows) // self._launch.size.batch
                self._step, self._rows = step, []
            if step and step.is_replica:
                return self.note(replica=True)
            self._rows += rows.tolist()
            groups = self.recipe.optimizer.param_groups
            self._rates = [[float(it["lr"]), it.get("momentum", 0)] for it in groups]
            self.at("pass")
        elif not was_evaluating:
            self.at("evaluation")

    def note_step(self):
        result = getattr(self._step, "result", None)
        if self._rows and result and result.outcome == "aborted":  # Its gradient was sent again.
            self.note(redone=result.outcome)
            self._step = self.find_job().step
        if self._rows:  # Or else a relaunch is repeating the step's hook.
            self.note(step={"rows": self._rows, "rates": self._rates})
        self._rows = []

    def at(self, place):
        # A relaunch may begin by ending the last one's step or epoch.
        self._visits[place] += self._step is not None
        for number, fault in [*self._due.items()]:
            if (fault.place, fault.visit) == (place, self._visits[place]):
                del self._due[number]
                self._meet(number)
                self._abort() if fault.kind == "abort" else self._signal(fault)

    def _meet(self, number):
        (self._folder / f"{self.rank}.at-{number}").touch()
        _wait(lambda: len([*self._folder.glob(f"*.at-{number}")]) == self._launch.size.workers)

    def _signal(self, fault):
        self.note(fault=fault.kind)
        # A job that has ended passes no signal on.
        if fault.rank in (None, self.rank) or not self.find_job().is_running:
            os.kill(os.getpid(), signal.SIGTERM)
        if fault.kind == "interrupt":
            _wait(bool)
        elif fault.place == "pass":
            _wait(lambda: self._step.is_aborted)
        else:
            time.sleep(_HEARING_S)

    def _abort(self):
        """The job gives up the step to save. The script's handler then returns, and it goes on."""
        signal.raise_signal(signal.SIGHUP)
        _wait(lambda: self._step.is_aborted)
        self.note(fault="abort")

    def note_predictions(self):
        stock = Twinning._check

        def check(*given):
            miss = stock(*given)
            # No twin has another rank's `state`, so a recipe that reads its own must meet a miss.
            is_due = bool(miss) == bool(self.recipe.state)
            self.note(**{"replica": True} if is_due else {"miss": miss})
            return miss

        Twinning._check = check

    def share_small_updates(self):
        """A model of the true least size would make each cell ten times as dear."""
        update.LEAST_VALUES, stock = 0, update.Sharding.step

        def step(*given):
            if was_shared := stock(*given):
                self.note(shared=True)
            return was_shared

        update.Sharding.step = step


def _wait(has_come):
    deadline = time.monotonic() + PATIENCE_S
    while not has_come():
        if time.monotonic() > deadline:
            raise TimeoutError("a fault did not take effect")
        time.sleep(0.01)
