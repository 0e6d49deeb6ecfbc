"""Tells datasets apart. It reads no sample, as that may be slow, or change the dataset."""

import os
import subprocess
import sys
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import psutil
import torch
import xxhash
from torch import Tensor
from torch.utils.data import Dataset

from cotune.torch.checkpoint.functions import as_text

# Data is known by this many values from each of its arrays, items of each of its lists or tables,
# attributes of each object, and bytes from each of `_ITEMS` places in a file.
_VALUES, _ITEMS, _ATTRIBUTES, _BYTES = 256, 8, 64, 4096
_DEPTH = 4
_DIRECTIONS = 1.0, 2.1, 3.3
# What counts as rounding.
_OF_SPREAD, _OF_SIZE = 1e-3, 1e-6
# A process's start is known to this.
_TICK_S = 0.01
# What their datasets and loaders note is of the launch, as a cache's name or a batch size is.
_LIBRARIES = {"builtins", "torch", "datasets", "accelerate", "transformers", "cotune"}
# In place of a path.
OF_ALL = "all"
_READER = """
import os, sys
file, length, most, stride = os.open(sys.argv[1], os.O_RDONLY), *map(int, sys.argv[2:])
for place in range(0, length, stride):
    sys.stdout.buffer.write(os.pread(file, min(most, length - place), place))
"""


class File(NamedTuple):
    path: str
    size: int
    digest: str

    def differs(self, now: "File") -> bool:
        """One that has only been added to may be a log."""
        if self.path == now.path and self.size < now.size:
            return self.digest != _sampled(Path(now.path), self.size)
        return self.digest != now.digest

    @property
    def is_input(self) -> bool:
        """Nothing has written it since this process began, as it would a log, a cache or a copy."""
        began = psutil.Process().create_time() - psutil.boot_time()
        age = time.clock_gettime(time.CLOCK_BOOTTIME) - began
        try:
            return os.stat(self.path).st_mtime < time.time() - age + _TICK_S
        except OSError:
            return False


class Mark(NamedTuple):
    """Of some data, whose real numbers may differ in their last bits by machine, or by threads."""

    digest: str
    # For each array: how much rounding may move the rest, which are its shadows on some directions.
    reals: Sequence[Sequence[float]]

    @classmethod
    def of(cls, data: object, depth: int, in_rows: bool = False) -> "Mark":
        found: list[Any] = []
        parts = b"".join(_contents(data, depth, in_rows, found))
        singles = [each[0] for each in found if len(each) == 1]
        arrays = [singles, *(each for each in found if len(each) > 1)][:_ATTRIBUTES]
        reals = [_shadows(each) for each in arrays if each]
        return cls(xxhash.xxh32_hexdigest(parts) if parts else "", reals)

    def differs(self, now: "Mark") -> bool:
        pairs = zip(self.reals, now.reals, strict=False)
        is_near = all(np.allclose(was[1:], it[1:], 0, was[0]) for was, it in pairs)
        return self.digest != now.digest or not is_near


def _shadows(reals: list[float]) -> list[float]:
    values = np.arcsinh(np.nan_to_num(reals, posinf=0, neginf=0))  # So no outlier hides the rest.
    directions = np.cos(np.outer(_DIRECTIONS, np.arange(len(values)) ** 2))
    slack = _OF_SPREAD * np.linalg.norm(values - values.mean()) + _OF_SIZE * np.linalg.norm(values)
    return [float(slack), float(values.mean()), *(directions @ values).tolist()]


def size(data: Any) -> str:
    try:
        return f"{len(data):,} items"
    except (TypeError, NotImplementedError):
        return "a stream"


def digest(data: object) -> str:
    """Of the arrays and lists that PyTorch's datasets hold."""
    return xxhash.xxh32_hexdigest(b"".join(_contents(data, _DEPTH)))


def marks(data: object) -> dict[str, Mark]:
    """Of the same; and by where they are held, of tables and of any other kind of dataset."""
    held = list(_held("", None, data, _DEPTH))
    # What lies beside a table describes it, and a mapping is more often a cache or options.
    have_tables = {id(holder) for _, holder, value in held if _is_table(value)}
    found = {OF_ALL: Mark.of(data, _DEPTH)}
    for path, holder, value in held:
        is_known = holder is None or isinstance(holder, Dataset) or id(holder) in have_tables
        if _is_table(value):
            value = _rows(value)
        elif is_known or isinstance(value, Mapping):
            continue
        if (mark := Mark.of(value, 2 * _DEPTH, in_rows=True)).digest:
            found[path] = mark
    return found


def settings(data: object) -> Iterator[tuple[str, object]]:
    """The single strings, paths and numbers that it holds, and where."""
    for path, holder, value in _held("", None, data, _DEPTH):
        is_scripts = type(holder).__module__.partition(".")[0] not in _LIBRARIES
        if is_scripts and isinstance(value, str | os.PathLike | int | float):
            yield path, value


def digest_of_text(value: object) -> str:
    return xxhash.xxh32_hexdigest(str(value).encode(errors="replace"))


def digest_of_path(name: str | os.PathLike[str]) -> str:
    """The same for a copy of that file or folder. Empty if it names neither, or holds no file."""
    found: list[object] = []
    with suppress(OSError, ValueError):
        path = Path(name)
        # A folder is known by its names, and by the same of the last thing in it.
        while name and path.is_dir() and len(found) < 2 * _DEPTH:
            found.append(digest_of_text(names := sorted(os.listdir(path))))
            path /= max(names)
        if path.is_file():
            return digest_of_text([*found, _sampled(path, path.stat().st_size)])
    return ""


def files(data: object) -> dict[str, File]:
    """Those that it names, by where it does."""
    found = {}
    for path, _, value in _held("", None, data, _DEPTH):
        if _may_be_cache(value):
            value = value.filename
        if isinstance(value, str | os.PathLike):
            with suppress(OSError, ValueError):  # Most strings name no file.
                if (file := Path(value)).is_file() and (length := file.stat().st_size):
                    found[path] = File(str(file.absolute()), length, _sampled(file, length))
    return {path: file for path, file in found.items() if file.is_input}


def _sampled(path: Path, length: int) -> str:
    """Another process reads it, as closing the file here would drop the script's locks on it."""
    numbers = map(str, (length, _BYTES, max(length // _ITEMS, _BYTES)))
    command = [sys.executable, "-I", "-S", "-c", _READER, str(path.resolve()), *numbers]
    read = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True)
    if read.returncode or read.stderr:
        raise OSError(f"cannot read {path}: {read.stderr.decode(errors='replace')}")
    return xxhash.xxh32_hexdigest(str(length).encode() + read.stdout)


def _held(path: str, holder: object, value: Any, depth: int) -> Iterator[tuple[str, object, Any]]:
    """It goes only into datasets: of PyTorch's kind, or of any that has a length and items."""
    yield path, holder, value
    if not depth or isinstance(value, Tensor) or _is_table(value):
        return
    if isinstance(value, list | tuple):
        items = enumerate(value if len(value) <= _ITEMS else ())
        held = [(str(n), it) for n, it in items if _is_dataset(it) or isinstance(it, str | Path)]
    else:
        held = list(islice(vars(value).items(), _ATTRIBUTES)) if _is_dataset(value) else []
    for name, item in held:
        owner = holder if isinstance(value, list | tuple) else value
        yield from _held(f"{path}.{name}", owner, item, depth - 1)


def _is_dataset(value: object) -> bool:
    has_items = hasattr(type(value), "__len__") and hasattr(type(value), "__getitem__")
    # A tokenizer has a length and items too, but it is called.
    is_data = isinstance(value, Dataset) or (has_items and not callable(value))
    return is_data and hasattr(value, "__dict__")


def _may_be_cache(value: object) -> bool:
    """It is known by its file alone, which counts only if the launch does not write to it."""
    return isinstance(value, np.memmap) and value.flags.writeable and value.mode != "c"


def _is_table(value: object) -> bool:
    return hasattr(type(value), "iloc") or hasattr(type(value), "to_pylist")


def _rows(table: Any) -> list[Any]:
    """Some of a table of pandas, or of Arrow, such as Hugging Face's datasets hold."""
    places = range(0, len(table), 1 + len(table) // (_ITEMS - 1))
    if hasattr(table, "iloc"):
        return [table.iloc[at : at + 1].to_numpy().tolist() for at in places]
    return [table.slice(at, 1).to_pylist() for at in places]


def _contents(
    value: object, depth: int, in_rows: bool = False, reals: list[Any] | None = None
) -> Iterator[bytes]:
    """If `reals` is given, such numbers go there."""
    match value:
        case _ if reals is not None and _may_be_cache(value):
            pass
        case Tensor() if value.layout == torch.strided and value.ndim and not value.is_meta:
            rows = value.detach()[:: 1 + len(value) // _ITEMS].flatten()
            rows = rows[:: 1 + len(rows) // _VALUES]
            yield _aside(rows.tolist(), reals) or as_text(rows).encode()
        case np.ndarray() if value.dtype.kind in "biuf":
            some = value.flat[:: 1 + value.size // _VALUES]
            yield _aside(np.ma.filled(some, 0).tolist(), reals) or some.tobytes()
        case range():
            yield repr(value).encode()
        case Mapping() if in_rows and depth:
            for item in value.values():
                yield from _contents([item], depth - 1, in_rows, reals)
        case Dataset() | Mapping() if depth:
            held = value if isinstance(value, Mapping) else vars(value)
            for item in islice(held.values(), _ATTRIBUTES):
                yield from _contents(item, depth - 1, False, reals)
        case list() | tuple() if depth:
            for item in value[:: 1 + len(value) // _ITEMS]:
                if isinstance(item, str | int | float):
                    # Of a path, only the name: its folder may differ between machines.
                    name = as_text(item).rpartition("/")[2]
                    yield _aside([item], reals) or name.encode(errors="replace")
                yield from _contents(item, depth - 1, in_rows, reals)


def _aside(values: list[Any], reals: list[Any] | None) -> bytes:
    """What stands for them, if they are real numbers and have been put there."""
    if reals is None or not (values and isinstance(values[0], float)):
        return b""
    reals.append(values)
    return b"real"
