"""What the controller keeps in the ledger, and under which keys.

    state/serial                   counts the writes, each of which compares it
    state/era                      new whenever the ledger is founded or restored
    state/fleet                    FleetRecord
    state/job/NAME/record          JobRecord, but for its parts that seldom change:
    state/job/NAME/spec
    state/job/NAME/checkpoints
    state/job/NAME/account
    state/job/NAME/memory          Memory
    state/job/NAME/trace           Trace
    state/job/NAME/steps-N         the steps since that was saved
    state/archive/NAME/            in place of all those, the JobRecord of a job that ended long ago
    entry/NAME/NUMBER              Entry; a job's last KEPT_ENTRIES are kept

A new leader loads `state/` only. Each value but the first two is a format byte and then
MessagePack, or the byte "z" and all that, deflated.
"""

import zlib
from typing import TypeVar
from urllib.parse import quote, unquote

import msgspec
from msgspec import Struct

from cotune.controller.core.lease import Lapse, Rations
from cotune.core.accounts import Account, Usage
from cotune.core.configuration import Configuration, Position, Setting
from cotune.core.entries import END_LOST, Ending, Entry, Manifest
from cotune.core.errors import CotuneError
from cotune.core.jobs import JobSpec
from cotune.core.overrides import NO_OVERRIDES, Overrides
from cotune.core.tickets import Address

FORMAT = 1
KEPT_ENTRIES = 64
KEPT_HANDOVERS = 8

STATE = "state/"
ENTRIES = "entry/"
SERIAL = STATE + "serial"
ERA = STATE + "era"
FLEET = STATE + "fleet"
_JOBS = STATE + "job/"
_ARCHIVE = STATE + "archive/"

_FORMAT_BYTE = bytes([FORMAT])
_DEFLATED = b"z"
_WORTH_DEFLATING = 400
_encoder = msgspec.msgpack.Encoder()
Value = TypeVar("Value")


class Doom(Struct, frozen=True, array_like=True):
    """Which job of its name was forgotten, and how far it had come."""

    name: str
    life: int
    edition: tuple[int, int]
    era: str = ""
    # Up to 0.5.1, `ended_jobs_kept` also forgot jobs that had failed.
    is_sure: bool = False

    @classmethod
    def of(cls, name: str, record: "JobRecord") -> "Doom":
        return cls(name, record.life, record.edition, record.era, True)


class FleetRecord(Struct, frozen=True):
    frozen: bool = False
    # No other policy is given the memory.
    policy: str = ""
    memory: bytes = b""
    # Jobs that are forgotten, but may still have objects in the store.
    uncollected: tuple[str, ...] = ()
    # Hashes of the names that were forgotten last.
    forgotten: tuple[int, ...] = ()
    # Of the uncollected. Releases up to 0.3.0 noted only their names.
    dooms: tuple[Doom, ...] = ()
    # Of all the jobs that have been forgotten.
    usage: dict[str, Usage] = {}
    # No forgotten job's `rank_of_life` was higher.
    last_life: int = 0


class Memory(Struct, frozen=True):
    """What a policy has learned about a job, from its measurements up to `observed`."""

    policy: str
    observed: Position
    learned: bytes


class JobRecord(Struct, frozen=True, omit_defaults=True):
    # Both are None until the first generation.
    spec: JobSpec | None = None
    entry: Entry | None = None
    # From the request that began the newest generation.
    token: int | None = None
    doors: tuple[Address, ...] = ()
    # The newest version under which a round is known to have committed.
    confirmed: Configuration | None = None
    # The setting of the newest such version that was not risky.
    proven: Setting | None = None
    # Acknowledged and kept, oldest first. Their steps only rise.
    checkpoints: tuple[Manifest, ...] = ()
    # They are from a lead, which knows only the last. The store's record may have more.
    lacks_earlier: bool = False
    pinned: Setting | None = None
    cancelled: bool = False
    # Why the job has no grant in force, though it has not ended. `rations` may still hold a part.
    lapsed: Lapse | None = None
    # For how long leaders have heard nothing of it, while a second launch has been waiting.
    silent_s: float = 0.0
    # The serial of the write that saved this record.
    serial: int = 0
    # As it was loaded or archived; `Job.books` goes on from there.
    account: Account | None = None
    # How it ended before it was launched again, until it has trained another step.
    concluded: Ending | None = None
    rations: Rations = Rations()
    # The version under which the newest generation began. None before it is in force any more.
    first_version: int = 0
    # Of the last few generations, the state that each took over from the workers.
    carried: tuple[tuple[int, Position], ...] = ()
    # Tells a fork from the earlier jobs of its name, whose lives are lower. 0 for any other job.
    life: int = 0
    # The ledger's, when it last gave the job a generation or a checkpoint.
    era: str = ""
    # A later era ended it with no word from its lead, so it may have gone further than this says.
    ended_unheard: bool = False
    # When it last ended, and when it was cancelled.
    ended_at: float = 0.0
    cancelled_at: float = 0.0
    # By round, the script's steps in those checkpoints whose manifests do not say.
    own_steps: dict[int, int] = {}
    # The last generation that began by undoing a trial or a divergence.
    went_back: int = 0
    # The operator's, in place of the owner's.
    weight: float | None = None
    overrides: Overrides = NO_OVERRIDES
    # The generation and clock in the last report of a lead that has exited.
    last_words: tuple[int, float] = (0, 0.0)
    # How often its workers have lost steps with its state, so that a generation began behind.
    restores: int = 0
    # How many of its generations only saved.
    saves: int = 0
    # The era and serial of the write in which it ended well, or was cancelled as it trained.
    closed: tuple[str, int] | None = None
    # The rest of the newest generation's doors; and those that it left behind, with its state.
    holders: tuple[Address, ...] = ()
    earlier_holders: tuple[Address, ...] = ()
    # When an operator last set `weight` or `overrides`, which only rises; and the ledger's era.
    terms_given: tuple[float, str] = (0.0, "")

    @property
    def rank_of_life(self) -> int:
        """A later fork of its name has a higher life. One that never began goes by its cancel."""
        return self.life if self.has_begun else int(self.cancelled_at * 1e6)

    @property
    def is_live(self) -> bool:
        return self.entry is not None and self.entry.kind != "finish"

    @property
    def has_ended(self) -> bool:
        return not self.is_live and bool(self.entry or self.cancelled)

    @property
    def has_exited(self) -> bool:
        """Its lead has said goodbye, or an operator that it is dead, but not how the job ended."""
        ending = self.entry.ending if self.entry else None
        if self.is_live:
            return self.lapsed == "exited" and not success_in(self.concluded)
        # A launch that fails before its first step changes nothing.
        return any(each and each.is_presumed for each in (ending, self.concluded))

    @property
    def is_saved(self) -> bool:
        """Its last step is in a checkpoint. Needs its account."""
        _, last = (self.account or Account()).position
        saved = filter(None, (*self.checkpoints, self.unacknowledged))
        return any(each.step >= last or self.is_unchanged(each, last) for each in saved)

    def is_unchanged(self, checkpoint: Manifest, last: int) -> bool:
        """Whether the rounds since it, up to `last`, made no step. Needs its account."""
        odometer = (self.account or Account()).odometer
        return odometer.stood_at(self.own_step(checkpoint), checkpoint.step + 1, last)

    @property
    def usage(self) -> dict[str, Usage]:
        """Needs its account."""
        return self.account.by_owner(self.spec.workers) if self.account and self.spec else {}

    @property
    def is_stopped(self) -> bool:
        """As by a signal: nothing is lost, and it waits to be launched again."""
        return self.has_exited and self.is_saved and not self.cancelled

    @property
    def end_is_unknown(self) -> bool:
        """For all that a restored ledger knows, it was only stopped."""
        is_adopted = END_LOST in (self.entry and self.entry.ending, self.concluded)
        return (is_adopted or self.ended_unheard) and not self.cancelled

    @property
    def is_forking(self) -> bool:
        """Its name is taken for a fork, whose checkpoint has yet to be copied."""
        return bool(self.life) and not any(self.edition)

    @property
    def has_begun(self) -> bool:
        return bool(any(self.edition) or self.life)

    @property
    def is_blank(self) -> bool:
        return not (self.has_begun or self.cancelled)

    @property
    def active_at(self) -> float:
        """When it is last known to have trained, begun or ended. 0 if it never did."""
        account = self.account or Account()
        return max(self.ended_at, self.cancelled_at, account.ended_at, account.opened_at)

    @property
    def number(self) -> int:
        return self.entry.number if self.entry else 0

    @property
    def generation(self) -> int:
        return self.entry.configuration.generation if self.entry else 0

    @property
    def upload(self) -> Position | None:
        return self.entry.upload if self.entry else None

    @property
    def unacknowledged(self) -> Manifest | None:
        return self.entry.unacknowledged if self.entry else None

    @property
    def edition(self) -> tuple[int, int]:
        """Orders a job's records, even where a restored ledger has used a number again."""
        return self.checkpoints[-1].step if self.checkpoints else 0, self.number

    def may_be_behind(self, era: str) -> bool:
        """Whether a restore may have lost a checkpoint of it. `era` is the ledger's."""
        return self.ended_unheard or (self.is_live and self.era != era)

    def may_acknowledge(self, snapshot: Position) -> bool:
        """Whether this record or a later one might yet add it to the checkpoints."""
        newest = self.checkpoints[-1].position if self.checkpoints else (0, 0)
        # Generation 0 is for a fork's one seed.
        is_current = snapshot[0] >= max(self.generation, bool(self.checkpoints))
        earlier = self.upload, self.unacknowledged and self.unacknowledged.position
        return snapshot > newest and (is_current or snapshot in earlier)

    def has_left(self, snapshot: Position) -> bool:
        """Whether it is known to be of no more use."""
        is_kept = any(each.position == snapshot for each in self.checkpoints)
        return not (is_kept or self.may_acknowledge(snapshot))

    def own_step(self, checkpoint: Manifest) -> int:
        """Its step as the script counts. The odometer is a stopgap, until its header is read."""
        if checkpoint.own_step is not None:
            return checkpoint.own_step
        estimate = (self.account or Account()).odometer.after(checkpoint.step)
        return self.own_steps.get(checkpoint.step, estimate)


def success_in(ending: Ending | None) -> Ending | None:
    return ending if ending and ending.outcome != "failed" else None


def encode(value: object) -> bytes:
    return _FORMAT_BYTE + _encoder.encode(value)


def deflate(value: bytes) -> bytes:
    """The same value in about half the room. One that is deflated already is returned as it is."""
    if len(value) < _WORTH_DEFLATING or value.startswith(_DEFLATED):
        return value
    return _DEFLATED + zlib.compress(value, 1)


def decode(key: str, value: bytes, kind: type[Value]) -> Value:
    if value.startswith(_DEFLATED):
        value = zlib.decompress(memoryview(value)[1:])
    if value[:1] != _FORMAT_BYTE:
        found = value[0] if value else "none"
        raise CotuneError(f"ledger key {key} has format {found}; this version reads {FORMAT}")
    try:
        return msgspec.msgpack.decode(memoryview(value)[1:], type=kind)
    except msgspec.DecodeError as error:
        raise CotuneError(f"ledger key {key} cannot be read: {error}") from None


def decode_entry(key: str, value: bytes) -> Entry | None:
    """The entry under a ledger key; None if the key holds something else."""
    return decode(key, value, Entry) if key.startswith(ENTRIES) else None


def job_prefix(job: str) -> str:
    return f"{_JOBS}{quote(job, safe='')}/"


def job_of_record(key: str) -> str | None:
    name, _, part = key.removeprefix(_JOBS).partition("/")
    return unquote(name) if key.startswith(_JOBS) and part == "record" else None


def archive_key(job: str) -> str:
    return f"{_ARCHIVE}{quote(job, safe='')}/"


def job_of_archive(key: str) -> str | None:
    return unquote(key[len(_ARCHIVE) : -1]) if key.startswith(_ARCHIVE) else None


def entry_prefix(job: str) -> str:
    return f"{ENTRIES}{quote(job, safe='')}/"


def entry_key(job: str, number: int) -> str:
    return f"{entry_prefix(job)}{number:012d}"
