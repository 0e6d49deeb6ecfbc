"""How a ledger replica comes back, given that its disk may be old or empty and it cannot tell.

No etcd member is ever restarted on its directory. While the others have a quorum, a replica joins
them as a new member, and keeps its old copy until the new one has caught up.

With no quorum, all must stop and report. The replica with the freshest copy claims a new epoch, and
once every replica has promised to run no older one, it seeds a new etcd cluster from that copy. A
saved write is on a majority of disks, so it survives if any one of those is still good.
"""

from collections.abc import Collection, Sequence
from enum import StrEnum
from typing import Literal, NamedTuple

from msgspec import Struct


class Position(NamedTuple):
    """How fresh a copy of the ledger is. A greater one holds every saved write of a lesser."""

    epoch: int
    revision: int


class Phase(StrEnum):
    STOPPED = "stopped"
    # Seeding, or copying from the others as a learner.
    STARTING = "starting"
    # A voter, in touch with a quorum.
    SERVING = "serving"
    # A voter that has lost touch for longer than an election takes.
    STRANDED = "stranded"


class Standing(Struct, frozen=True):
    """What a replica tells the others."""

    phase: Phase
    # It will run no older epoch; unless it is stopped, it runs this one. Kept on its disk.
    epoch: int
    # Of its copy, while it is stopped. None: it has no copy.
    position: Position | None = None
    # Its disk seems to lack the room to run a member, though it can still promise.
    is_cramped: bool = False


class Promise(Struct, frozen=True):
    """Write `epoch` to the disk, then report it. With `claim`, remember that it is our own."""

    epoch: int
    claim: bool = False


class Seed(Struct, frozen=True):
    """Forget the claim, and start the promised epoch from our copy."""


class Join(Struct, frozen=True):
    """Promise `epoch`, and join it as a new member through that replica."""

    epoch: int
    through: int


class Halt(Struct, frozen=True):
    """Stop our member."""


class Wait(Struct, frozen=True):
    why: Literal["nothing-to-do", "missing", "others", "empty"]
    replicas: tuple[int, ...] = ()


Decision = Promise | Seed | Join | Halt | Wait


def decide(
    replica: int,
    reports: Sequence[Standing | None],
    claim: int | None,
    excused: Collection[int] = (),
    lowest_epoch: int = 0,
) -> Decision:
    """What `replica` does next. Its own report is current; the others may be of any age.

    None is a replica that did not answer; the operator may have `excused` it, and then names a
    `lowest_epoch` past any that it may have run. A cramped one may be excused its copy.
    """
    own = reports[replica]
    assert own is not None
    present = {number: report for number, report in enumerate(reports) if report is not None}
    missing = tuple(sorted(set(range(len(reports))) - present.keys() - set(excused)))
    # A restored copy will replace whatever an older epoch saves, so none may run meanwhile.
    least = max((r.position.epoch for r in present.values() if r.position), default=0)
    if own.phase is not Phase.STOPPED:
        must_stop = own.epoch < least or _must_stop(own, present.values(), missing)
        return Halt() if must_stop else Wait("nothing-to-do")
    serving = [(r.epoch, number) for number, r in present.items() if r.phase is Phase.SERVING]
    if serving and max(serving)[0] >= max(own.epoch, least):
        return Join(*max(serving))
    if missing:
        return Wait("missing", missing)
    if running := tuple(n for n, report in present.items() if report.phase is not Phase.STOPPED):
        return Wait("others", running)
    return _restart_cold(replica, present, len(reports), claim, excused, lowest_epoch)


def _must_stop(own: Standing, present: Collection[Standing], missing: tuple[int, ...]) -> bool:
    serving = [report.epoch for report in present if report.phase is Phase.SERVING]
    if serving and max(serving) > own.epoch:
        return True
    if missing:
        # A cold restart could not finish, whereas a running member may yet regain its quorum.
        return False
    if any(report.epoch > own.epoch for report in present):
        return True
    stuck = own.phase is Phase.STRANDED and not serving
    return stuck and any(report.phase is Phase.STOPPED for report in present)


def _restart_cold(
    replica: int,
    stopped: dict[int, Standing],
    replicas: int,
    claim: int | None,
    excused: Collection[int],
    lowest_epoch: int,
) -> Decision:
    copies = [
        (report.position, not report.is_cramped, -number)
        for number, report in stopped.items()
        if report.position is not None and not (report.is_cramped and number in excused)
    ]
    if not copies:
        return Wait("empty")
    freshest = -max(copies)[-1]
    highest = max(report.epoch for report in stopped.values())
    if freshest != replica:
        return Promise(highest) if highest > stopped[replica].epoch else Wait("others", (freshest,))
    if claim != highest:
        # Each replica claims epochs of its own, so no two seed the same one.
        first = max(highest + 1, lowest_epoch)
        return Promise(first + (replica - first) % replicas, claim=True)
    behind = tuple(number for number, report in stopped.items() if report.epoch != claim)
    return Wait("others", behind) if behind else Seed()
