"""What an operator's command line asks of the leading replica, and what it answers."""

from typing import TypeAlias

from msgspec import Raw, Struct

from cotune.controller.core.work import Adopt, Cancel, Command, Delete, Reserve, Seed

LAST_STEP = 2**62


class Status(Struct, frozen=True, tag=True):
    """Answered with a `FleetStatus`."""


class Explain(Struct, frozen=True, tag=True):
    """Answered with an `Explanation`."""

    job: str
    first: int = 0
    last: int = LAST_STEP


class FindCheckpoint(Struct, frozen=True, tag=True):
    """Answered with a `Located`: of `step`, or else the newest."""

    job: str
    step: int | None = None
    adopts: bool = False
    # A round that it must precede, as several stages may have that step.
    before: int | None = None


class InTouch(Struct, frozen=True, tag=True):
    """From a standby. Answered with the jobs that answer heartbeats, or None if it is swamped."""


# A command is answered with None, once it is saved.
Request: TypeAlias = Status | Explain | FindCheckpoint | Command
AnyRequest: TypeAlias = Request | InTouch
# For these the leader first looks in the store, which may take a while.
NeedsStore: TypeAlias = FindCheckpoint | Adopt | Reserve | Seed
MayNeedStore: TypeAlias = NeedsStore | Cancel | Delete


class Answer(Struct, frozen=True, tag=True):
    value: Raw


class Rejection(Struct, frozen=True, tag=True):
    """The request is wrong, and nothing was done."""

    why: str
    # It may be right, but the store could not be asked.
    store_is_away: bool = False


class Deposed(Struct, frozen=True, tag=True):
    """This replica does not lead. A command may or may not have been saved."""
