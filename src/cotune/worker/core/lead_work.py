"""What a `Lead` asks its worker to do."""

from typing import TypeAlias

from msgspec import Struct

from cotune.core.configuration import Configuration, Grant, Position, Reason
from cotune.core.entries import GivenUp, Manifest
from cotune.core.jobs import StartCause
from cotune.core.messages import Report
from cotune.core.overrides import NO_OVERRIDES, Overrides
from cotune.core.tickets import Address


class Begin(Struct, frozen=True):
    """Take up `carried`, or else `checkpoint`. The configuration's step is announced."""

    configuration: Configuration
    checkpoint: Manifest | None
    carried: Position | None = None
    given_up: GivenUp | None = None
    life: int = 0
    # As in `Entry`.
    upload: Position | None = None
    # As in `Update`.
    handovers: tuple[tuple[int, Position], ...] = ()
    overrides: Overrides = NO_OVERRIDES


class Regroup(Struct, frozen=True):
    """End the generation: for "undone" after its next commit, and else now."""

    cause: StartCause
    why: str


class NewTerms(Struct, frozen=True):
    """End the generation after its next commit, as only a new one takes other terms."""


class Cut(Struct, frozen=True):
    """Obey this lower grant now, and until `version` or a later one is in force."""

    version: int
    grant: Grant


class Knock(Struct, frozen=True):
    """Try a door of an earlier group: call `unanswered`, or `found`; and `vacated` if it is."""

    generation: int
    door: Address
    # It is one of `Update.holders`, of which only `found` is to be told.
    only_holds: bool = False


class Evicted(Struct, frozen=True):
    """Another group waits for the last step. Save it; and `give_way`, if that is another launch."""

    launch: int | None


class Refused(Struct, frozen=True):
    """This group may not start, though it holds the job's state. Another may be requested."""

    reason: Reason


class Acknowledged(Struct, frozen=True):
    checkpoint: Manifest


class Listed(Struct, frozen=True):
    """The ledger has it as unacknowledged, and the store nodes will see to the rest."""

    snapshot: Manifest


class Dismissed(Struct, frozen=True):
    """The job is over for this lead.

    Codes: finished, too-late, failed, cancelled, fenced, refused.
    """

    reason: Reason


class Alarm(Struct, frozen=True):
    """The controller contradicts what this lead has seen saved. Log it; training goes on."""

    reason: Reason


# A `Report` is to be sent to the leading replica, or dropped if there is none.
Work: TypeAlias = (
    Report
    | Begin
    | Regroup
    | NewTerms
    | Cut
    | Knock
    | Evicted
    | Refused
    | Acknowledged
    | Listed
    | Dismissed
    | Alarm
)
