"""What the controller keeps in the ledger, and under which keys.

    state/serial              counts the writes; each compares it, and so every job's last entry
    state/fleet               FleetRecord
    state/job/NAME/record     JobRecord
    state/job/NAME/memory     what the policy has learned, up to the record's `observed`
    state/job/NAME/trace      Trace
    entry/NAME/NUMBER         Entry; a job's last KEPT_ENTRIES are kept

A new leader loads `state/` only. Each value but the serial is a format byte and then MessagePack.
"""

from typing import TypeVar
from urllib.parse import quote, unquote

import msgspec
from msgspec import Struct

from cotune.core.configuration import Configuration, Setting
from cotune.core.entries import Entry, Manifest
from cotune.core.errors import CotuneError
from cotune.core.jobs import JobSpec
from cotune.protocol.messages import ORIGIN, Position

FORMAT = 1
KEPT_ENTRIES = 64
KEPT_CHECKPOINTS = 3

STATE = "state/"
ENTRIES = "entry/"
SERIAL = STATE + "serial"
FLEET = STATE + "fleet"
_JOBS = STATE + "job/"

_FORMAT_BYTE = bytes([FORMAT])
_encoder = msgspec.msgpack.Encoder()
Value = TypeVar("Value")


class FleetRecord(Struct, frozen=True):
    frozen: bool = False
    # The policy that wrote all the memories. No other is given them.
    policy: str = ""
    memory: bytes = b""


class JobRecord(Struct, frozen=True, omit_defaults=True):
    # Both are None until the first generation.
    spec: JobSpec | None = None
    entry: Entry | None = None
    # From the request that began the newest generation.
    token: int | None = None
    # The newest version under which a round is known to have committed.
    confirmed: Configuration | None = None
    # The setting of the newest such version that was not risky.
    proven: Setting | None = None
    # Acknowledged and kept, oldest first. Their steps only rise.
    checkpoints: tuple[Manifest, ...] = ()
    pinned: Setting | None = None
    cancelled: bool = False
    # The newest measurement that the policy's memory has taken in, and that policy's name.
    observed: Position = ORIGIN
    policy: str = ""
    # The serial of the write that saved this record.
    serial: int = 0


def encode(value: object) -> bytes:
    return _FORMAT_BYTE + _encoder.encode(value)


def decode(key: str, value: bytes, kind: type[Value]) -> Value:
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


def entry_prefix(job: str) -> str:
    return f"{ENTRIES}{quote(job, safe='')}/"


def entry_key(job: str, number: int) -> str:
    return f"{entry_prefix(job)}{number:012d}"
