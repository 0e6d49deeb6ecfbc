"""Checks the rows of a stopped Garage, which reads them unchecked and copies a damaged one to all.

It does keep each row's hash, for comparing nodes: in the table's Merkle tree, or in the queue for
that, which it writes with the row. The file is LMDB's, as mdb.c lays it out on 64-bit machines.
"""

import contextlib
import mmap
import os
import re
import struct
from collections.abc import Iterator
from pathlib import Path

import msgspec

from cotune.storage.checkpoints.witnesses import block_name

# Of MDB_meta: the page size, the main tree's root, and the transaction.
_META = struct.Struct("<40xI 84xQ 8xQ")
# Of MDB_page: its number, its flags, and the end of its nodes' offsets.
_PAGE = struct.Struct("<Q 2xHH 2x")
# Of MDB_node: its value's size, its flags, its key's size. In a branch the first two are a page.
_NODE = struct.Struct("<IHH")
# Of MDB_db.
_ROOT = struct.Struct("<40xQ")
_NO_PAGE = 2**64 - 1
_BRANCH = _OVERFLOWS = 1
_DEEPEST = 32
_TABLE = b":table"
_MALFORMED = (struct.error, ValueError, msgspec.DecodeError)
# Of an object's current version, in milliseconds. No key can look like this, as it is not UTF-8.
_TIME = re.compile(rb"\xa4uuid\xc4\x20.{32}\xa9timestamp\xcf(.{8})", re.DOTALL)
# In the years 2109 and 6429.
_LATEST_TIME, _IMPOSSIBLE_TIME = 2**42 - 1, 2**47


class _MerkleNode(msgspec.Struct, rename="pascal"):
    leaf: tuple[list[int] | bytes, bytes] | None = None


def damage_in(database: Path) -> str:
    """What is wrong with it, if anything."""
    try:
        with database.open("rb") as file:
            trees = _Trees(file.fileno())
            for name in trees.roots:
                if name.endswith(_TABLE) and not _is_whole(trees, name.removesuffix(_TABLE)):
                    return f"a row of {name.decode(errors='replace')} does not match its hash"
    except FileNotFoundError:
        pass
    except _MALFORMED:
        return "its pages cannot be made out"
    return ""


def mend_times(database: Path) -> None:
    """Garage dies at a date that it cannot write, and may first give the row to the others.

    No node then has a sound copy, so each clears the time's high bits, and the row's hash follows.
    """
    with contextlib.suppress(FileNotFoundError, *_MALFORMED), database.open("r+b") as file:
        rows = (row for _, row in _Trees(file.fileno()).items(b"object" + _TABLE))
        for found in filter(None, map(_TIME.search, rows)):
            if (time := int.from_bytes(found[1])) >= _IMPOSSIBLE_TIME:
                row, (start, end) = found.string, found.span(1)
                mended = row[:start] + (time & _LATEST_TIME).to_bytes(8) + row[end:]
                with mmap.mmap(file.fileno(), 0) as pages:
                    _replace(pages, row, mended)
                    _replace(pages, block_name(row), block_name(mended))
                    pages.flush()


def _replace(pages: mmap.mmap, old: bytes, new: bytes) -> None:
    while (start := pages.find(old, 0)) >= 0:
        pages[start : start + len(old)] = new


def _is_whole(trees: "_Trees", table: bytes) -> bool:
    decode = msgspec.msgpack.Decoder(_MerkleNode).decode
    leaves = (decode(node).leaf for _, node in trees.items(table + b":merkle_tree"))
    hashes = {bytes(key): its for key, its in filter(None, leaves)}
    hashes.update(trees.items(table + b":merkle_todo"))
    if any(hashes.pop(key, b"") != block_name(row) for key, row in trees.items(table + _TABLE)):
        return False
    # A row that has been removed is queued with no hash.
    return not any(hashes.values())


class _Trees:
    def __init__(self, file: int) -> None:
        self._file, self._file_bytes = file, os.fstat(file).st_size
        self._page_bytes = _META.unpack(self._read(0, _META.size))[0]
        metas = (_META.unpack(self._read(start, _META.size)) for start in (0, self._page_bytes))
        _, main, _ = max(metas, key=lambda meta: meta[-1])
        self.roots = {name: _ROOT.unpack(tree)[0] for name, tree in self._walk(main)}

    def items(self, tree: bytes) -> Iterator[tuple[bytes, bytes]]:
        # Garage makes a table's trees one by one.
        return self._walk(self.roots.get(tree, _NO_PAGE))

    def _walk(self, number: int, depth: int = 0) -> Iterator[tuple[bytes, bytes]]:
        if number == _NO_PAGE:
            return
        page = self._read(number * self._page_bytes, self._page_bytes)
        its_number, kind, end = _PAGE.unpack_from(page)
        if its_number != number or depth > _DEEPEST:
            raise ValueError(number)
        for (start,) in struct.iter_unpack("<H", page[_PAGE.size : end]):
            size, flags, key_bytes = _NODE.unpack_from(page, start)
            if kind & _BRANCH:
                yield from self._walk(size | flags << 32, depth + 1)
                continue
            at = start + _NODE.size + key_bytes
            key = page[at - key_bytes : at]
            if flags & _OVERFLOWS:
                (first,) = struct.unpack_from("<Q", page, at)
                yield key, self._read(first * self._page_bytes + _PAGE.size, size)
            else:
                yield key, page[at : at + size]

    def _read(self, start: int, size: int) -> bytes:
        if start + size > self._file_bytes:
            raise ValueError(start)
        return os.pread(self._file, size, start)
