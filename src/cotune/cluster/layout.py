"""Garage's file of which node holds what. It never syncs that, so each node keeps a copy."""

import contextlib
from pathlib import Path

import msgspec
from xxhash import xxh3_64_digest

from cotune.cluster.files import write_private

# The file is a version marker, and then MessagePack.
_MARKER_BYTES = 6
_MALFORMED = (msgspec.DecodeError, ValueError, LookupError, TypeError)


def applied_layout(file: Path) -> bytes:
    """Empty unless it is whole and in force: Garage rewrites the file in place, and late."""
    with contextlib.suppress(FileNotFoundError, *_MALFORMED):
        layout = file.read_bytes()
        if msgspec.msgpack.decode(layout[_MARKER_BYTES:])["versions"][-1]["version"]:
            return layout
    return b""


def kept_layout(copy: Path) -> bytes:
    """Empty if it is damaged, so that a peer's is borrowed. Releases up to 0.3.0 kept no hash."""
    layout, noted = applied_layout(copy), _hash_file(copy)
    return b"" if noted.exists() and noted.read_bytes() != xxh3_64_digest(layout) else layout


def keep_layout(copy: Path, layout: bytes) -> None:
    write_private(_hash_file(copy), xxh3_64_digest(layout))
    write_private(copy, layout)


def _hash_file(copy: Path) -> Path:
    return copy.with_suffix(".hash")
