"""What a `Lead` asks its worker to do."""

from typing import TypeAlias

from msgspec import Struct

from cotune.core.configuration import Configuration, Grant, Position, Reason
from cotune.core.entries import Manifest
from cotune.core.jobs import StartCause
from cotune.core.messages import Report
from cotune.core.tickets import Address


class Begin(Struct, frozen=True):
    """Take up `carried`, or else `checkpoint`. The configuration's step is announced."""

    configuration: Configuration
    checkpoint: Manifest | None
    carried: Position | None = None


class Regroup(Struct, frozen=True):
    """End the generation: for "undone" after its next commit, and else now."""

    cause: StartCause
    why: str


class Cut(Struct, frozen=True):
    """Obey this lower grant now, and until `version` or a later one is in force."""

    version: int
    grant: Grant


class Knock(Struct, frozen=True):
    """Call `vacated` if nothing listens at this door of an earlier launch, or `unanswered`."""

    generation: int
    door: Address


class Evicted(Struct, frozen=True):
    """Another launch waits to start. Save the last step if that can be done, and `give_way`."""


class Acknowledged(Struct, frozen=True):
    checkpoint: Manifest


class Dismissed(Struct, frozen=True):
    """The job is over for this lead. Codes: finished, too-late, cancelled, fenced, refused."""

    reason: Reason


class Alarm(Struct, frozen=True):
    """The controller contradicts what this lead has seen saved. Log it; training goes on."""

    reason: Reason


# A `Report` is to be sent to the leading replica, or dropped if there is none.
Work: TypeAlias = (
    Report | Begin | Regroup | Cut | Knock | Evicted | Acknowledged | Dismissed | Alarm
)
