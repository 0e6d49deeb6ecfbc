"""Entries of a job's append-only log in the ledger."""

from typing import Literal

from msgspec import Struct

from cotune.core.configuration import Configuration, Position


class Shard(Struct, frozen=True):
    """One object of a checkpoint."""

    key: str
    size: int
    digest: str


class Manifest(Struct, frozen=True):
    """A checkpoint: the job's state after `step`."""

    generation: int
    step: int
    shards: tuple[Shard, ...]
    # If its generation only saved it: the one that took that step, and may have taken the next.
    since: int = 0

    @property
    def position(self) -> Position:
        return self.generation, self.step


EntryKind = Literal["generation", "change", "deferral", "checkpoint", "finish"]

# reached: its target loss. finished: it had no target, and did its budget. missed: it had a target,
# and ended short of it. failed: an error ended it, or it could not save its result.
JobOutcome = Literal["reached", "finished", "missed", "failed", "cancelled"]


class Ending(Struct, frozen=True):
    outcome: JobOutcome
    # For a failure.
    why: str = ""


def outcome_of(target_loss: float | None, reached: bool) -> JobOutcome:
    """Of a job that has trained to its end."""
    return "reached" if reached else "finished" if target_loss is None else "missed"


class Entry(Struct, frozen=True):
    """One numbered entry. Each repeats the job's newest configuration and newest checkpoint.

    generation: starts one, from `carried`, or else from `checkpoint`, or else from nothing.
    change: a new version.
    deferral: the same version, at a later step.
    checkpoint: acknowledges `checkpoint`.
    finish: the job has ended, as `ending` says. Unless cancelled, it may be started again.

    In the ledger's log, the checkpoint of a change or a deferral has its shards left out.
    """

    number: int
    kind: EntryKind
    configuration: Configuration
    checkpoint: Manifest | None = None
    # None also in a `finish` that was written before outcomes were kept.
    ending: Ending | None = None
    # A state in the workers' memory, or on their disks. It is never behind `checkpoint`.
    carried: Position | None = None
