"""Entries of a job's append-only log in the ledger."""

from collections.abc import Mapping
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
    # Its step as the script counts. None from releases up to 0.3.0.
    own_step: int | None = None
    # Some shard is on two machines of one pod, and has yet to reach another pod.
    is_crossing: bool = False

    @property
    def position(self) -> Position:
        return self.generation, self.step


def leads_to(held: Position, later: tuple[int, float], handovers: Mapping[int, Position]) -> bool:
    """Whether `later` has gone on from `held`. `handovers` has what each generation carried."""
    generation, step = later
    while generation > held[0] and generation in handovers:
        generation, step = handovers[generation]
    return generation == held[0] and held[1] <= step


EntryKind = Literal["generation", "change", "deferral", "unacknowledged", "checkpoint", "finish"]
# Those that decide no configuration.
OF_CHECKPOINTS: tuple[EntryKind, ...] = "unacknowledged", "checkpoint", "finish"

# reached: its target loss. finished: it had no target, and did its budget. missed: it had a target,
# and ended short of it. failed: an error ended it, or it could not save its result.
JobOutcome = Literal["reached", "finished", "missed", "failed", "cancelled"]


class Ending(Struct, frozen=True, omit_defaults=True):
    outcome: JobOutcome
    # For a failure.
    why: str = ""
    # Some worker's weights were wrong, so no state but a checkpoint may be taken up.
    is_unsound: bool = False

    @property
    def is_presumed(self) -> bool:
        """The controller wrote it, as its lead had left. Other workers may yet go on."""
        return self == EXITED


# Ledgers hold these words.
EXITED = Ending("failed", "its lead exited before the job's end")
END_LOST = Ending("failed", "how it ended was lost with the ledger; it can be launched again")


def outcome_of(target_loss: float | None, reached: bool) -> JobOutcome:
    """Of a job that has trained to its end."""
    return "reached" if reached else "finished" if target_loss is None else "missed"


LossCause = Literal[
    "diverged", "undone", "gone", "silent", "unusable", "rank-state", "pod-state", "unsound"
]
_LOSSES: dict[LossCause, str] = {
    "diverged": "training diverged",
    "undone": "a trial was undone",
    "gone": "no worker that held them is left",
    "silent": "no worker that held them came back or saved them in time",
    "unusable": "what the workers hold of them is not whole, or may not be sound",
    "rank-state": "a rank's own `state` lacks them. Pass objects that are alike on all ranks in "
    "`shared=`, and the job trains on through such a fault",
    "pod-state": "a streaming pod's own weights or optimizer are lost",
    "unsound": "some worker's weights had gone wrong, or could not be shown to match another's",
}


class GivenUp(Struct, frozen=True):
    """Committed steps that a generation starts behind: from its own first, up to `last`."""

    last: int
    cause: LossCause

    def told(self, first: int) -> str:
        return f"steps {first} to {self.last} are given up: {_LOSSES[self.cause]}"


class Entry(Struct, frozen=True):
    """One numbered entry. Each repeats the job's newest configuration and newest checkpoint.

    generation: starts one, from `carried`, or else from `saved`, or else from nothing.
        It may keep the last version under a lower ceiling, if others have taken the room.
    change: a new version.
    deferral: the same version, at a later step.
    unacknowledged: lists `unacknowledged`. In 0.5.1, one with none took back an end.
    checkpoint: acknowledges `checkpoint`.
    finish: the job has ended, as `ending` says. Unless cancelled, it may be started again.
        It is repeated to acknowledge a checkpoint that has crossed the spine since.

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
    given_up: GivenUp | None = None
    # Tells a fork from the earlier jobs of its name. 0 for any other job.
    life: int = 0
    # Only 0.4.0 stored this: the pending version that it replaced, and so skipped.
    withdrawn: int = 0
    # A snapshot of an earlier generation that may yet be acknowledged: all since went on from it.
    upload: Position | None = None
    # A later snapshot than `checkpoint`, which is crossing. It is given up if its pod is lost.
    unacknowledged: Manifest | None = None
    # Its generation runs no round, so the job has not started again.
    only_saves: bool = False

    @property
    def saved(self) -> Manifest | None:
        """The newest state that a launch can take from the store."""
        return self.unacknowledged or self.checkpoint
