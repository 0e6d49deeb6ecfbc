"""How a replayed job moves through its recording. Nothing here is random."""

import math
from bisect import bisect_right
from typing import Literal

from msgspec import Struct

from cotune.core.configuration import Setting
from cotune.lab.scenario.recording import Recording, Run

IDLE_STEPS_PER_DOUBLING = 5

Failure = Literal["stalled", "diverged"]


class Cursor(Struct, frozen=True, array_like=True, gc=False):
    """All of a replayed job's state. MessagePack can hold it; JSON cannot hold its NaN."""

    # That of the last step; once the loss is NaN, that of the step which made it so.
    setting: Setting | None = None
    # Steps along the run of `setting`. Infinite where that run never reached `best_loss`.
    position: float = 0.0
    loss: float = math.inf
    best_loss: float = math.inf
    # Steps without progress that are still owed for jumps in accumulation.
    idle_steps: int = 0


def advance(cursor: Cursor, recording: Recording, setting: Setting) -> Cursor:
    """One optimizer update under `setting`."""
    run = recording.by_setting[setting]
    position, loss, best, idle = cursor.position, cursor.loss, cursor.best_loss, cursor.idle_steps
    if math.isnan(loss):
        return cursor
    if cursor.setting is not None and setting != cursor.setting:
        position, loss = run.step_reaching(best), best
        idle += _jump_cost(cursor.setting.accumulation, setting.accumulation)
    if position == math.inf:
        loss = math.nan if run.diverges_at < math.inf else best
    elif not idle:
        position += 1
        loss = run.loss_at(position)
    return Cursor(setting, position, loss, loss if loss < best else best, max(idle - 1, 0))


def failure(cursor: Cursor, run: Run) -> Failure | None:
    """Whether the job has diverged, or can never better its best loss while it stays in `run`."""
    if math.isnan(cursor.loss):
        return "diverged"
    if run.best_from[bisect_right(run.steps, cursor.position)] >= cursor.best_loss:
        return "stalled"
    return None


def _jump_cost(before: int, after: int) -> int:
    """The first doubling or halving is free; a further one counts once it is begun."""
    doublings = math.ceil(math.log2(max(before, after) / min(before, after)))
    return IDLE_STEPS_PER_DOUBLING * max(doublings - 1, 0)
