"""What goes into the controller besides reports, and what comes out of it."""

from typing import TypeAlias

from msgspec import Struct

from cotune.controller.core.records import JobRecord
from cotune.core.configuration import Setting
from cotune.core.entries import Manifest
from cotune.core.messages import Report, Update
from cotune.core.overrides import Overrides
from cotune.core.transactions import Transaction


class Pin(Struct, frozen=True, tag=True):
    """Hold a job at one setting; None hands it back to the tuner."""

    job: str
    setting: Setting | None


class Weigh(Struct, frozen=True, tag=True):
    """Give a job this weight; None gives it back its owner's."""

    job: str
    weight: float | None


class Override(Struct, frozen=True, tag=True):
    """Give a job these terms, besides any earlier ones unless it `resets`."""

    job: str
    terms: Overrides
    resets: bool = False


class Cancel(Struct, frozen=True, tag=True):
    job: str


class Release(Struct, frozen=True, tag=True):
    """The operator's word that a job's silent launches are dead, which frees what they hold."""

    job: str


class Delete(Struct, frozen=True, tag=True):
    """Forget a job that has ended, and delete its checkpoints."""

    job: str


class Freeze(Struct, frozen=True, tag=True):
    frozen: bool


class Reserve(Struct, frozen=True, tag=True):
    """Begin the life of a fork. Until its `Seed`, nothing launches it or collects its shards."""

    job: str


class Seed(Struct, frozen=True, tag=True):
    """Make a new job begin from a checkpoint that has been copied for it."""

    job: str
    checkpoint: Manifest
    # Its step as the script counts, where that is not its round.
    own_step: int | None = None


class Adopt(Struct, frozen=True, tag=True):
    """After a restore, take a lead's word for a lost entry, or a snapshot that no record names."""

    job: str
    step: int | None = None


JobCommand: TypeAlias = Pin | Weigh | Override | Cancel | Release | Reserve | Seed | Adopt
Command: TypeAlias = JobCommand | Delete | Freeze


class Send(Struct, frozen=True):
    """To every lead of the job that is connected. It may be dropped."""

    job: str
    update: Update
    # Only to the lead whose request has this token.
    asker: int | None = None
    # In place of the leads: to the new processes that have asked about the job.
    inquirers: bool = False

    def is_for(self, last: Report | None) -> bool:
        """`last` is a lead's newest report."""
        if self.inquirers != bool(last and last.inquires):
            return False
        return self.asker is None or bool(
            last and last.request and last.request.token == self.asker
        )


class Collect(Struct, frozen=True):
    """Call `surveyed`. Unless the store knows more, file `record` and delete what it has left.

    With no record, delete all unless the controller `spares` it, and then call `emptied`.
    """

    job: str
    record: JobRecord | None
    # A launch cannot begin without it.
    is_awaited: bool = False


class Done(Struct, frozen=True):
    """The command given with this id is saved."""

    id: int


class StepDown(Struct, frozen=True):
    """This controller no longer knows the ledger. Discard it, and campaign afresh."""

    why: str


Work: TypeAlias = Send | Transaction | Collect | Done | StepDown
