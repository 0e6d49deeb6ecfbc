"""Entries of a job's append-only log in the ledger."""

from typing import Literal

from msgspec import Struct

from cotune.core.configuration import Configuration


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


EntryKind = Literal["generation", "change", "deferral", "checkpoint", "finish"]


class Entry(Struct, frozen=True):
    """One numbered entry. Each repeats the job's newest configuration and newest checkpoint.

    generation: starts one, from `checkpoint` (from nothing if that is None).
    change: a new version.
    deferral: the same version, at a later step.
    checkpoint: acknowledges `checkpoint`.
    finish: the job has ended, or was cancelled. Unless cancelled, it may be started again.

    In the ledger's log, the checkpoint of a change or a deferral has its shards left out.
    """

    number: int
    kind: EntryKind
    configuration: Configuration
    checkpoint: Manifest | None = None
