"""The names of a job's objects, and what a list of them shows.

checkpoints-v1/GENERATION/STEP/HASH        a shard
checkpoints-v1/GENERATION/STEP/HASH.TAG.upload   holds the ID of a shard's unfinished upload
checkpoints-v1/GENERATION/STEP/TAG-HASH    a shard that a fork has copied, or a trial has put
checkpoints-v1/GENERATION/STEP/spared      collection leaves this snapshot alone
checkpoints-v1/records/STEP/ENTRY/HASH     the ledger's record of the job, as of that checkpoint
"""

import re
import secrets
from collections.abc import Iterable

from cotune.core.configuration import Position

FOLDER = "checkpoints-v1"
RECORDS = "records"
SPARED = "spared"
SYNCED = ".synced"
UPLOAD = ".upload"

# A job can write any name in its bucket, and the ledger holds no number of any length.
_NAME = re.compile(rf"{FOLDER}/({RECORDS}/)?(\d{{1,15}})/(\d{{1,15}})/([^/]+)$")

# The step of a record's newest checkpoint, and the number of its entry. Neither ever falls.
Edition = tuple[int, int]


class Contents:
    def __init__(self, keys: Iterable[str], doubt: str = "") -> None:
        self.keys = tuple(keys)
        # Why the list may lack some, if it may.
        self.doubt = doubt
        self.snapshots: dict[Position, list[str]] = {}
        self.records: dict[Edition, list[str]] = {}
        self.spared: dict[Position, str] = {}
        for name in filter(None, map(_NAME.search, self.keys)):
            place = int(name[2]), int(name[3])
            (self.records if name[1] else self.snapshots).setdefault(place, []).append(name.string)
            if name[4] == SPARED:
                self.spared[place] = name.string
        # A refused upload can leave just its empty companion.
        self.records = {place: keys for place, keys in self.records.items() if hashed(keys)}


def hashed(keys: Iterable[str]) -> dict[str, str]:
    """Of those that hold data, each with its hash."""
    own = (key for key in keys if not key.endswith((SYNCED, SPARED, UPLOAD)))
    return {key: re.split("[/-]", key)[-1] for key in own}


def why_no_job_may_put(key: str, digest: str) -> str:
    """Empty if one may. A key that is no checkpoint's is the owner's to use."""
    if not (name := _NAME.search(key)):
        return ""
    if name[1]:
        return "only the leader files a job's records"
    return "" if hashed([key]).get(key) == digest else "a shard's name must end in its bytes' hash"


def tagged(key: str) -> str:
    """A name for the same bytes that has never been used."""
    folder, _, name = key.rpartition("/")
    return f"{folder}/{secrets.token_hex(4)}-{name.rpartition('-')[2]}"


def shard_of(key: str) -> str:
    return key.removesuffix(SYNCED)
