"""A sum over the whole ledger, since etcd has none, and would copy one replica's damage to all.

A leader rewrites it with each change. Releases up to 0.3.0 kept none, so one that is older than the
newest value proves nothing.
"""

import contextlib
from collections.abc import Mapping
from typing import Any

import xxhash

from cotune.storage.ledger.members import LedgerDamaged, Members, RevisionGone
from cotune.storage.ledger.seat import CHECKSUM_KEY, DATA_PREFIX, data_key


def checksum(values: Mapping[str, bytes | None]) -> int:
    """That of two ledgers with no key in common is the XOR of theirs. None is no value."""
    total = 0
    for key, value in values.items():
        if value is not None:
            total ^= xxhash.xxh3_64_intdigest(value, xxhash.xxh3_64_intdigest(key.encode()))
    return total


async def read_checked(members: Members) -> dict[str, bytes]:
    """The whole ledger. Raises `LedgerDamaged` if no member's copy is what was written."""
    for _ in members.all:
        items, noted = await _read_with_checksum(members)
        with contextlib.suppress(UnicodeDecodeError):
            values = {data_key(item): item.value for item in items}
            if not noted or any(item.mod_revision > noted[0].mod_revision for item in items):
                return values
            if noted[0].value == b"%d" % checksum(values):
                return values
        members.prefer_another()
    raise LedgerDamaged("its copy of the ledger does not match its checksum")


async def _read_with_checksum(members: Members) -> tuple[list[Any], list[Any]]:
    """Both as of one revision, even if that takes longer than etcd keeps one.

    While the checksum has not been written again, nothing has, and what has been read still holds.
    """
    items, seen = list[Any](), None
    while True:
        answer = await members.range(key=CHECKSUM_KEY)
        if (state := (answer.header.cluster_id, list(answer.kvs))) != seen:
            items, seen = [], state
        with contextlib.suppress(RevisionGone):
            await members.read_rest(DATA_PREFIX, answer.header.revision, items)
            return items, list(answer.kvs)
