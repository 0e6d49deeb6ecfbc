"""Which state a new generation starts from: one that workers hold, or else the checkpoint."""

from collections.abc import Mapping
from typing import NamedTuple

from cotune.controller.core.job import Job
from cotune.core.configuration import Position
from cotune.core.entries import Manifest
from cotune.core.jobs import StartCause
from cotune.core.messages import GenerationRequest


class Origin(NamedTuple):
    cause: StartCause
    # None for the newest checkpoint.
    carried: Position | None
    step: int


def origin_of(job: Job, request: GenerationRequest) -> Origin:
    cause, checkpoint = _cause(job, request), job.checkpoint
    stashed, saved_step = request.stashed, checkpoint.step if checkpoint else 0
    if stashed and not (stashed[0] <= job.generation and stashed[1] > saved_step):
        stashed = None
    stashed, live, copy = (
        held if held and descends(held, checkpoint, dict(job.latest.carried)) else None
        for held in (stashed, request.live, request.copy)
    )
    # A stash is offered only if it is ahead of `live`.
    carried = copy if cause in ("diverged", "undone") else stashed or live or copy
    return Origin(cause, carried, carried[1] if carried else saved_step)


def descends(held: Position, checkpoint: Manifest | None, carried: Mapping[int, Position]) -> bool:
    """A state of an earlier generation may have a later step, on a path that the job has left."""
    generation, step = held
    if checkpoint is None or (generation >= checkpoint.generation and step >= checkpoint.step):
        return True
    if step <= checkpoint.step:
        return False
    while generation > checkpoint.since and generation in carried:
        generation, step = carried[generation]
    return generation == checkpoint.since and step >= checkpoint.step


def _cause(job: Job, request: GenerationRequest) -> StartCause:
    """A lead in a new process knows nothing of the generation before."""
    recent, pending = job.trace.last_steps(1), job.pending
    if recent and recent[-1].diverged and recent[-1].generation == job.generation:
        return "diverged"
    last = request.stashed or request.live
    owes_undo = pending and last and last[0] <= pending.undoes
    if owes_undo and request.cause != "diverged":
        return "undone"
    return "lost-worker" if request.cause == "first" and job.generation else request.cause
