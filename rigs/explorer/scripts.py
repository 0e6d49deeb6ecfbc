"""Seeded faults for a script's thread, which runs the table `Custody`.

The other schedules have a toy in that thread's place. These run a real `Session` of one worker, in
real time, on the job that COTUNE_TICKET names. Call `explore` in a process of its own.
"""

import math
import random
import signal
import sys
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from types import FrameType
from typing import Any
from unittest.mock import patch

import torch

from cotune.torch import Session
from cotune.torch.engines import preemption, shared_loop, tuned
from cotune.worker.core.life import Machine
from cotune.worker.recovery import busy_script

STEPS, LAUNCHES, MOST_LINES = 30, 4, 400
PLACES = "top", "pass", "update", "unscheduled", "done"
FAULTS = "raise", "exit", "signal", "signal and wait", "signal at a line", "signal at a line"
_TRACED = {tuned.__file__, preemption.__file__, shared_loop.__file__}


class Left(Exception):
    pass


class Faults:
    """One launch's. A handler that returns leaves room for another."""

    def __init__(self, draw: random.Random) -> None:
        self._draw, self._steps, self._is_handled = draw, 0, False
        self._plan()
        signal.signal(signal.SIGTERM, self._handle)

    def at(self, place: str) -> None:
        self._steps += place == "top"
        if (self._steps, place) != self._due:
            return
        fault, self._is_handled = self._fault, False
        self._plan()
        if fault in ("raise", "exit"):
            raise Left if fault == "raise" else SystemExit
        if fault == "signal at a line":
            return sys.settrace(self._trace)
        signal.raise_signal(signal.SIGTERM)
        waits_until = time.monotonic() + 2 * (fault == "signal and wait")
        while not self._is_handled and time.monotonic() < waits_until:
            time.sleep(0.01)

    def _plan(self) -> None:
        draw = self._draw
        self._due = self._steps + draw.randint(1, 7), draw.choice(PLACES)
        self._fault, self._lines = draw.choice(FAULTS), draw.randint(1, MOST_LINES)
        self._reaction = draw.choice([None, Left, SystemExit])

    def _trace(self, frame: FrameType, event: str, _: object) -> Any:
        if frame.f_code.co_filename not in _TRACED:
            return None
        self._lines -= event == "line"
        if not self._lines:
            sys.settrace(None)
            self._plan()
            signal.raise_signal(signal.SIGTERM)
        return self._trace

    def _handle(self, *_: object) -> None:
        self._is_handled = True
        if self._reaction:
            raise self._reaction


def _parts() -> tuple[torch.nn.Module, torch.optim.Optimizer, Any]:
    torch.manual_seed(0)
    optimizer = torch.optim.Adam((model := torch.nn.Linear(4, 1)).parameters(), 0.001)
    return model, optimizer, torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.95)


def _backward(model: torch.nn.Module) -> Any:
    (loss := (model(torch.randn(64, 4)) - 3).square().mean()).backward()
    return loss


def unbroken() -> Any:
    model, optimizer, scheduler = _parts()
    for _ in range(STEPS):
        optimizer.zero_grad()
        _backward(model)
        optimizer.step()
        scheduler.step()
    return model.state_dict()


def launch(faults: Faults | None) -> Any:
    (model, optimizer, scheduler), at = _parts(), faults.at if faults else str
    session: Any = Session(model, optimizer, max_steps=STEPS, shared={"scheduler": scheduler})
    with closing(session.steps()) as steps:
        for step in steps:
            at("top")
            for _ in step:
                step.record(_backward(model))
                at("pass")
            with step.update():
                optimizer.step()
                at("update")
            at("unscheduled")
            for _ in range(step.schedule_steps):
                scheduler.step()
            session.step_done()
            at("done")
    return model.state_dict()


@contextmanager
def _noting_moves() -> Iterator[set[tuple[str, str, str]]]:
    moves, on = set(), Machine.on

    def note(machine: Any, event: str) -> None:
        moves.add((type(machine).__name__, machine.state, event))
        on(machine, event)

    with patch.object(Machine, "on", note):
        yield moves


def explore(seed: int) -> set[tuple[str, str, str]]:
    """Returns each table, state and event that it met. The job must end as an unbroken one does."""
    draw = random.Random(seed)
    impatience = patch.multiple(busy_script, _PATIENT_SHARE=0.004, _SAVING_S=math.inf)
    with _noting_moves() as moves, patch.multiple(preemption, _REMIND_S=0.02), impatience:
        for _ in range(LAUNCHES):
            with suppress(Left, SystemExit):
                launch(Faults(draw))
            sys.settrace(None)
        torch.testing.assert_close(launch(None), unbroken(), rtol=0, atol=0)
    return moves
