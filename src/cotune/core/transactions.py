"""What the controller asks of the ledger, which knows only keys and bytes."""

from collections.abc import Iterable, Mapping
from enum import StrEnum

from msgspec import Struct


class Transaction(Struct, frozen=True):
    """Applied whole, and only if the writer still leads and every `expect` holds."""

    id: int
    # The value that each key must have; None means that it must be absent.
    expect: dict[str, bytes | None]
    put: dict[str, bytes]
    delete_prefixes: tuple[str, ...] = ()

    def holds(self, values: Mapping[str, bytes]) -> bool:
        return all(values.get(key) == value for key, value in self.expect.items())

    def deletes(self, keys: Iterable[str]) -> list[str]:
        prefixes = self.delete_prefixes
        return [key for key in keys if key.startswith(prefixes)] if prefixes else []


class Outcome(StrEnum):
    # A majority of the configured replicas hold it.
    SAVED = "saved"
    # An `expect` failed; nothing was written.
    CONFLICT = "conflict"
    # The writer no longer leads; nothing was written.
    DEPOSED = "deposed"
    # It may have been written, or may be yet.
    UNKNOWN = "unknown"
