"""Reads the files that Garage 2.2 kept for releases up to 0.4.0, without Garage.

Its rows are in LMDB's file, as mdb.c lays that out on 64-bit machines. An object's row names a
version, whose row lists its blocks. A block is a file, named by its hash. No row has a checksum,
so every node's list of blocks is tried, and the spare lists that 0.4.0 wrote beside a shard.
"""

import contextlib
import hashlib
import os
import re
import shutil
import struct
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from xxhash import xxh3_128_hexdigest

from cotune.core.disk import sync
from cotune.storage.checkpoints.contents import SYNCED
from cotune.storage.checkpoints.nodes.messages import MOVED_STAMP, Object, key_id

NODES = 3

# A second object on a shard's blocks.
_TWIN = ".twin"
_NAME_BYTES = 32
_ANY_NAME = "[0-9a-f]" * 2 * _NAME_BYTES
# Two blocks' names differ in about 128 bits, so one that is this close was the same.
_DAMAGED_BITS = 32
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
_MALFORMED = (
    struct.error,
    ValueError,
    LookupError,
    TypeError,
    RecursionError,
    msgspec.MsgspecError,
)


class Row(msgspec.Struct, frozen=True, array_like=True):
    """The last whole version of an object."""

    bucket: bytes
    key: str
    time: int
    version: bytes
    # None if it has been deleted.
    size: int | None = None
    # Its bytes, if it is small; or else the name of its first block.
    inline: bytes | None = None
    first: bytes = b""


class Catalog(msgspec.Struct, tag=True):
    """One node's rows."""

    buckets: dict[bytes, str] = {}
    rows: list[Row] = []
    versions: dict[bytes, tuple[bytes, ...]] = {}
    is_readable: bool = True
    # The size of each block that its disk had when it started.
    blocks: dict[bytes, int] = {}


class Recipe(NamedTuple):
    object: Object
    # Each lists the object's bytes if it `is_inline`, or else the names of its blocks.
    ways: list[tuple[bytes, ...]]
    is_inline: bool

    @property
    def blocks(self) -> set[bytes]:
        return set() if self.is_inline else {name for way in self.ways for name in way}

    @property
    def content(self) -> tuple[Any, ...]:
        """The same for a checkpoint and its forks."""
        return self.object.size, self.object.digest, *self.ways[:1]


class GarageDisk:
    def __init__(self, root: Path) -> None:
        self._root, self._metadata, self._data = root, root / "metadata", root / "data"

    @property
    def exists(self) -> bool:
        return self._metadata.exists()

    def catalog(self) -> Catalog:
        found = Catalog()
        if not self.exists:
            return found
        try:
            with (self._metadata / "db.lmdb" / "data.mdb").open("rb") as file:
                trees = _Trees(file.fileno())
                for table, note in (
                    (b"key", _note_key),
                    (b"object", _note_object),
                    (b"version", _note_version),
                ):
                    for _, row in trees.items(table + b":table"):
                        try:  # After a marker of its format, it is MessagePack.
                            note(found, msgspec.msgpack.decode(re.sub(rb"^G\w+", b"", row)))
                        except _MALFORMED:
                            found.is_readable = False
        except (OSError, *_MALFORMED):
            found.is_readable = False
        return found

    def block_sizes(self) -> dict[bytes, int]:
        sizes = {}
        for path in self._data.glob(f"??/??/{_ANY_NAME}"):
            with contextlib.suppress(OSError):
                sizes[bytes.fromhex(path.name)] = path.stat().st_size
        return sizes

    def has(self, names: Iterable[bytes]) -> bool:
        return all(self._path(name).exists() for name in names)

    def block(self, name: bytes) -> bytes | None:
        """None unless it is whole."""
        path = self._path(name)
        with contextlib.suppress(OSError):
            path = path if path.exists() else self._nearest(name) or path
            data = path.read_bytes()
            if hashlib.blake2b(data).digest()[:_NAME_BYTES].hex() == path.name:
                return data
        return None

    def make_room(self) -> None:
        (self._root / "reserve").unlink(missing_ok=True)
        shutil.rmtree(self._metadata.with_suffix(".moved"), ignore_errors=True)

    def free(self, names: Iterable[bytes]) -> None:
        for name in names:
            self._path(name).unlink(missing_ok=True)

    def remove(self) -> None:
        for folder in self._data.glob("[0-9a-f][0-9a-f]"):
            shutil.rmtree(folder)
        for path in (self._data / "garage-marker", *self._root.glob("layout*")):
            path.unlink(missing_ok=True)
        self._metadata.rename(self._metadata.with_suffix(".moved"))
        sync(self._root)
        self.make_room()

    def _path(self, name: bytes) -> Path:
        text = name.hex().rjust(2 * _NAME_BYTES, "0")
        return self._data / text[:2] / text[2:4] / text

    def _nearest(self, name: bytes) -> Path | None:
        """In its own folder only, as a look at every block would take long."""
        for path in self._path(name).parent.glob(_ANY_NAME):
            if (int(path.name, 16) ^ int.from_bytes(name)).bit_count() < _DAMAGED_BITS:
                return path
        return None


def recipes(catalogs: Collection[Catalog]) -> tuple[list[Recipe], list[bytes], int]:
    """The objects, newest first.

    Then the IDs of deleted ones that some node still has, and how many cannot be made out.
    """
    names: dict[bytes, set[str]] = defaultdict(set)
    for bucket, name in (pair for catalog in catalogs for pair in catalog.buckets.items()):
        names[bucket].add(name)
    rows: dict[tuple[bytes, str], list[Row]] = defaultdict(list)
    # A small record's name has no hash, so only the other nodes can outvote a damaged one.
    votes = Counter(row for each in catalogs for row in each.rows)
    for row in sorted(votes, key=lambda it: (-it.time, -votes[it])):
        rows[row.bucket, row.key].append(row)
    live, dead, strange = list[Recipe](), list[bytes](), 0
    shards = (each for each in rows if not each[1].endswith(SYNCED))
    for bucket, key in dict.fromkeys((bucket, key.removesuffix(_TWIN)) for bucket, key in shards):
        both = rows.get((bucket, key), []), rows.get((bucket, key + _TWIN), [])
        whole = [row for each in both for row in each if row.size is not None]
        if all(each[0].size is None for each in both if each):
            dead += (key_id(name, key) + MOVED_STAMP for name in names[bucket] if whole)
            continue
        listed = [row.inline for row in rows.get((bucket, key + SYNCED), []) if row.inline]
        before = len(live)
        for name in sorted(names[bucket]):
            with contextlib.suppress(msgspec.ValidationError):
                live.append(_recipe(name, key, whole, listed, catalogs))
        strange += len(live) == before
    return live, dead, strange


def room_needed(live: Iterable[Recipe], blocks: Mapping[bytes, int]) -> int:
    """The most that a disk with these blocks needs to move them all, in whatever order."""
    distinct = {recipe.content: recipe for recipe in live}.values()
    uses = Counter(name for recipe in distinct for name in recipe.blocks)
    freed = [
        min(each.object.size, sum(blocks.get(name, 0) for name in each.blocks if uses[name] == 1))
        for each in distinct
    ]
    return sum(each.object.size for each in distinct) - sum(freed) + max(freed, default=0)


def _recipe(
    bucket: str, key: str, rows: list[Row], listed: list[bytes], catalogs: Collection[Catalog]
) -> Recipe:
    sizes = [row.size for row in rows]
    size, digest = max(sizes, key=sizes.count), re.split("[/-]", key)[-1]
    ways: list[tuple[bytes, ...]] = [(row.inline,) for row in rows if row.inline is not None]
    if is_inline := bool(ways):
        digest = digest if re.fullmatch("[0-9a-f]{32}", digest) else xxh3_128_hexdigest(ways[0][0])
    else:
        ways += (it.versions.get(row.version, ()) for row in rows for it in catalogs)
        ways += (tuple(re.findall(b".{%d}" % _NAME_BYTES, each, re.DOTALL)) for each in listed)
        ways += ((row.first,) for row in rows)
    described = msgspec.convert([bucket, key, MOVED_STAMP.hex(), size, digest], Object)
    return Recipe(described, list(dict.fromkeys(filter(None, ways))), is_inline)


def _note_key(found: Catalog, row: Any) -> None:
    """Each job's key has its own name for its bucket."""
    if row["state"] != "Deleted":
        names = {it: name for name, _, it in row["state"]["Present"]["local_aliases"]["vals"] if it}
        found.buckets |= msgspec.convert(names, dict[bytes, str])


def _note_object(found: Catalog, row: Any) -> None:
    for version in [each for each in row["versions"] if "Complete" in each["state"]][-1:]:
        fields = [row["bucket_id"], row["key"], version["timestamp"], version["uuid"]]
        match version["state"]["Complete"]:
            case {"Inline": [facts, data]}:
                fields += facts["size"], data
            case {"FirstBlock": [facts, name]}:
                fields += facts["size"], None, name
            case other if other != "DeleteMarker":
                raise ValueError(other)
        found.rows.append(msgspec.convert(fields, Row))


def _note_version(found: Catalog, row: Any) -> None:
    blocks = {row["uuid"]: [block["hash"] for _, block in row["blocks"]["vals"]]}
    found.versions |= msgspec.convert(blocks, dict[bytes, tuple[bytes, ...]])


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
