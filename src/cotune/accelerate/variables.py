"""The loop's own variables that catching up may not bring back, such as a best loss.

A checkpoint notes them, so that a relaunch can compare. It writes only those that the script has
registered, and a scheduler's. journal/bugs/a-best-loss-started-again.md says why.
"""

import ctypes
import math
import pathlib
import sys
from collections import Counter, deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import suppress
from functools import cache, reduce
from itertools import islice, product
from logging import Logger
from types import FrameType, SimpleNamespace
from typing import Any

import numpy as np
from accelerate import Accelerator, PartialState
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.utils.data import DataLoader, Dataset, Sampler

from cotune.core.errors import InputError
from cotune.torch import Session, script_code
from cotune.torch.checkpoint import snapshots
from cotune.torch.checkpoint.functions import as_text
from cotune.torch.generators import held_by
from cotune.torch.holding import copied

# The function or module, its variable, and the attributes and keys that lead on from that.
Path = tuple[Any, ...]

# How many attributes are followed, and how many numbers one variable may hold.
_DEPTH, _NUMBERS = 4, 1000
_JOBS_OWN = Tensor, Optimizer, DataLoader, Dataset, Sampler, Accelerator, Session, Logger
_TOO_LARGE, _HAS_TENSORS, _PATH = "<too large>", "tensors", "<path>"
_UNSET = "<unset>"
_UNCHANGED = None, None, False


class Variables:
    def __init__(self) -> None:
        self.registered: set[str] = set()
        # Those that are watched: as the loop began, and when they were last read.
        self._first: dict[Path, Any] = {}
        self._last: dict[Path, Any] = {}
        # The script compares the first kind, and so may decide by them.
        self._compared: set[Path] = set()
        self._restored: set[Path] = set()
        self._of_schedulers: set[Path] = set()
        # Those that look like a best loss or score, each with the type of what holds it.
        self._bests: dict[Path, type] = {}
        # By the step from which on they hold, what other ranks keep for this one.
        self._backups: dict[int, list[Any]] = {0: []}
        # The steps that changed it, less those that did not.
        self._moves: Counter[Path] = Counter()
        # The first value, that of the last whole step, and whether it is a counter.
        # A loop that is given no batches misses those, as the manual says.
        self._noted: dict[Path, tuple[Any, Any, bool]] = {}
        # The global batch of this launch, and of the one that noted them.
        self._batch = self._noted_batch = 0

    def watch(self, saved: Collection[object], batch: int) -> None:
        """What a loop carries into its next round has a value before it, or is read before that."""
        compared, seen = script_code.compared_in(script_code.codes()), set(map(id, saved))
        scopes, unknown = _scopes(), set(self.registered)
        named = dict(_places_of(self.registered, scopes.values()))
        variables = script_code.compared_variables()
        late = {it for it in variables if "best" in it.lower()}
        late |= variables & script_code.read_before_set()
        late_keys = script_code.compared_in(script_code.codes(), "<>") & script_code.asked_about()
        for scope, (_, names) in scopes.items():
            for path, holder, value in _walk(scope, names, seen, late, late_keys):
                kind: Any = type(holder)
                key = path[-1]
                if name := named.get((id(_table(holder)), str(key))):
                    self._restored.add(path)
                    unknown -= {name} if _size(value) <= _NUMBERS else set()
                is_best = "best" in str(key).lower()
                is_own = holder is names or isinstance(holder, dict) or not _is_librarys(kind)
                among = variables if holder is names else compared
                if isinstance(holder, LRScheduler):
                    self._of_schedulers.add(path)
                elif (is_own or is_best or value is _UNSET) and (
                    key in among or key in _compared_by(kind) or _is_worst(key, value)
                ):
                    self._compared.add(path)
                    if (is_best or _is_infinite(value)) and not isinstance(
                        value, bool | list | dict
                    ):
                        self._bests[path] = kind
                elif not (is_best or name):
                    continue
                if is_best or _size(value) <= _NUMBERS:
                    self._first[path] = _kept(value)
        self._last, self._batch = dict(self._first), batch
        if unknown:
            raise InputError(
                f"register_variables names {min(unknown)!r}, which the loop has not: give it a "
                "number, None or a short list before the first batch is read"
            )

    def look(self) -> None:
        """Before steps, so that what has changed since the last is not put down to them."""
        scopes = _scopes() if self._first else {}
        for path in self._first:
            with suppress(LookupError, TypeError):  # Its function has returned, say.
                self._last[path] = _kept(reduce(_item, path[1:], scopes[path[0]][1]))

    def note(self, after_step: bool = False) -> None:
        """A checkpoint may be of this place in the script."""
        before, self._noted_batch = dict(self._last), self._batch
        self.look()
        for path, value in self._last.items():
            self._moves[path] += after_step * (-1 if _is_same(value, before[path]) else 1)
            counts = self._moves[path] > 0 and "best" not in _name(path).lower()
            has_changed = not _is_same(value, first := self._first[path])
            self._noted[path] = (first, value, counts) if has_changed else _UNCHANGED

    def backup(self, step: int) -> dict[int, list[Any]] | None:
        """If it is news. A rank may judge alone, but its counters are as the others'."""
        seldom = (it for it in self._last if self._moves[it] <= 0 and it not in self._of_schedulers)
        changed = (it for it in seldom if not _is_same(self._last[it], self._first[it]))
        now = [[list(path), self._first[path], self._last[path], False] for path in changed]
        if _is_same(now, self._backups[max(self._backups)]):
            return None
        before = max(it for it in self._backups if it < step or not it)
        self._backups = {0: [], before: self._backups[before], step: now}
        return {at: [*filter(_is_storable, its)] for at, its in self._backups.items()}

    def of_all(self, given: Any, of_rank: Callable[[int], Any], _: int, at: Any) -> Any:
        """A rank that died was `given` another's, but may have left a backup."""
        own = of_rank(PartialState().process_index)
        if not (given and own) or "noted" in own:
            return given
        return given | {"noted": given["noted"] + own[max(it for it in own if it <= at.step)]}

    def take_up(self, epochs: int) -> InputError | None:
        """At the checkpoint's place. Gives a refusal, if the script would go on otherwise."""
        self.look()
        if not self._noted_batch:
            return self._without_notes()
        lost, decides = {}, False
        for path, own_first in self._first.items():
            noted = self._noted.get(path, _UNCHANGED)
            first, value, counts = (own_first, own_first, False) if noted == _UNCHANGED else noted
            if path not in self._noted or _is_same(value, self._last[path]) or value is _UNSET:
                continue
            if path in self._of_schedulers:
                count = (*path[:-1], "last_epoch")
                made = self._noted.get(count, _UNCHANGED)[1] or 0
                if self._batch == self._noted_batch or made <= epochs + 1:
                    _write(path, value)
                elif _is_same(self._last[count], self._first[count]):
                    return InputError(
                        f"with another global batch, {_name(path[:-1])} must count the past steps "
                        "again, as it was not prepared: step it while accelerator.is_catching_up"
                    )
            elif _is_too_large(value):
                if (
                    _HAS_TENSORS in value
                    and own_first is not _UNSET
                    and "best" in _name(path).lower()
                ):
                    lost[_name(path)], decides = value, decides or bool(self.registered)
            elif path in self._restored:
                _write(path, value)
            # One with another first value is a clock, or was set on purpose.
            elif _is_same(first, own_first):
                lost[_name(path)] = value
                decides |= path in self._compared and not counts
        return _refusal({it: lost[it] for it in sorted(lost)}) if decides else None

    def _without_notes(self) -> InputError | None:
        """Only the script's owner can say what its best loss was."""
        methods = (script_code.methods_of(it) for it in {*self._bests.values()})
        changing = script_code.set_again(script_code.codes().union(*methods))
        lost = {
            _name(path)
            for path, first in self._first.items()
            if path in self._bests
            and (path[-1] in changing or (len(path) > 2 and "best" in _name(path).lower()))
            and (path not in self._restored or not _is_number(first) or _is_infinite(first))
            and (first is not _UNSET or not self.registered)
        }
        if not (names := sorted(lost)):
            return None
        return InputError(
            f"the checkpoint is of 0.5.0, and lacks the script's {', '.join(names)}. Before the "
            f"loop, give each the value that it had then, and add {_line(names)}"
        )

    def state_dict(self) -> dict[str, Any]:
        noted = [[list(path), *its] for path, its in self._noted.items() if _is_storable(its)]
        return {"noted": noted, "batch": self._noted_batch}

    def load_state_dict(self, saved: Any, /) -> None:
        """Up to 0.5.0 none was noted."""
        noted, self._noted_batch = (saved["noted"], saved["batch"]) if saved else ((), 0)
        self._noted = {tuple(path): (first, it, counts) for path, first, it, counts in noted}
        self._moves = Counter(path for path, (*_, counts) in self._noted.items() if counts)


def _refusal(lost: dict[str, Any]) -> InputError:
    if large := [name for name, it in lost.items() if _is_too_large(it)]:
        return InputError(
            f"the script's {min(large)} is too large for the checkpoint to hold, so this launch "
            "would end with another. Keep it in a file in place of that variable"
        )
    values = ", ".join(f"{name} was {it!r:.40}" for name, it in lost.items())
    return InputError(
        f"the script decides by variables that this launch has not brought back: at the checkpoint "
        f"{values}. Add {_line(lost)} before the loop"
    )


def _line(names: Iterable[str]) -> str:
    return f"`accelerator.register_variables({', '.join(map(repr, names))})`"


def _is_number(value: object) -> bool:
    is_single = isinstance(value, float | np.floating | Tensor) and _size(value) == 1
    return is_single or type(value) is int


def _is_infinite(value: Any) -> bool:
    return _is_number(value) and bool(abs(value) == math.inf)


def _is_worst(key: object, first: object) -> bool:
    """Whether it begins as a best loss or score does, which a helper may be what compares."""
    return _is_infinite(first) or (type(first) is float and "best" in str(key).lower())


def _scopes() -> dict[str, tuple[FrameType, Any]]:
    """From the outermost, whose names for an object last longest."""
    found = {}
    for frame in reversed([*script_code.frames()]):
        found[f"module {frame.f_globals.get('__name__')}"] = frame, frame.f_globals
        if (names := frame.f_locals) is not frame.f_globals:
            found[frame.f_code.co_qualname] = frame, names
    return found


def _places_of(
    registered: Collection[str], scopes: Iterable[tuple[FrameType, Any]]
) -> Iterator[tuple[tuple[int, str], str]]:
    """Each one's table and key, as `self.best` may be another function's `trainer.best`."""
    for name, (_, names) in product(registered, scopes):
        *holders, key = name.split(".")
        for part in holders:
            held = names.items() if isinstance(names, Mapping) else held_by(names)
            names = {str(its): it for its, it in held}.get(part)
        yield (id(_table(names)), key), name


def _walk(
    scope: str, names: Any, seen: set[int], late: set[str], late_keys: set[str]
) -> Iterator[tuple[Path, object, object]]:
    """Each path, with what holds its value, and that value. The `late` ones need not be set yet."""
    yield from (((scope, name), names, _UNSET) for name in late.difference(names))
    waiting = deque[tuple[Path, object, object]](
        ((scope, name), names, it) for name, it in names.items() if not name.startswith("__")
    )
    while waiting:
        path, holder, value = waiting.popleft()
        yield path, holder, value
        if not (len(path) > _DEPTH or id(value) in seen or issubclass(type(value), _JOBS_OWN)):
            seen.add(id(value))
            if len(path) <= 3 and (held_by(value) or isinstance(value, dict | SimpleNamespace)):
                unset = late_keys.difference(key for key, _ in held_by(value))
                yield from (((*path, key), value, _UNSET) for key in unset)
            waiting += (
                ((*path, key), value, it) for key, it in held_by(value) if key != "_modules"
            )


def _is_librarys(kind: type) -> bool:
    """So is any module of the model, whose numbers may go with a cache."""
    is_installed = script_code.is_installed(str(kind.__module__))
    return issubclass(kind, nn.Module) or (is_installed and "Namespace" not in kind.__name__)


@cache
def _compared_by(kind: Any) -> set[str]:
    return script_code.compared_in(script_code.methods_of(kind))


def _table(holder: Any) -> Any:
    return (
        holder if isinstance(holder, dict | list | tuple) else getattr(holder, "__dict__", holder)
    )


def _item(holder: Any, key: Any) -> Any:
    return _table(holder)[key]


def _write(path: Path, value: object) -> None:
    if _is_too_large(value):
        return
    if isinstance(value, dict) and _PATH in value:
        value = pathlib.Path(value[_PATH])
    frame, names = _scopes()[path[0]]
    table = _table(reduce(_item, path[1:-1], names))
    if type(table.get(path[-1])) is type(value) is list:  # It may have other names.
        table[path[-1]][:] = copied(value)
    else:
        table[path[-1]] = copied(value)
    if sys.version_info < (3, 13):  # Until then `f_locals` was a copy.
        ctypes.pythonapi.PyFrame_LocalsToFast(ctypes.py_object(frame), 0)


def _name(path: Path) -> str:
    return ".".join(map(str, path[1:]))


def _size(value: Any, depth: int = _DEPTH) -> int:
    """In numbers. Anything that is not plain counts as too many."""
    kind = type(value)
    if kind in (int, float, bool, type(None)) or issubclass(kind, np.number | np.bool_):
        return 1
    if kind is str or (depth == _DEPTH and issubclass(kind, pathlib.Path)):
        return 1 + len(str(value)) // 8
    if kind is Tensor and value.numel() == 1:
        return 1
    if kind in (list, tuple, dict) and depth and len(value) <= _NUMBERS:
        items = [*value, *value.values()] if kind is dict else value
        return sum(_size(it, depth - 1) for it in items)
    return _NUMBERS + 1


def _kept(value: object) -> Any:
    """Of a large one, only enough to tell that it was replaced."""
    if type(value) in (int, float, bool, type(None)):
        return value
    if isinstance(value, pathlib.Path):
        return {_PATH: str(value)}
    if _size(value) <= _NUMBERS:
        return copied(value)
    parts = value.values() if isinstance(value, dict) else [value]
    has_tensors = any(isinstance(it, Tensor | nn.Module | dict) for it in islice(parts, _NUMBERS))
    return f"{_TOO_LARGE} {_HAS_TENSORS * has_tensors} {id(value)}"


def _is_storable(noted: object) -> bool:
    """Nothing that the script has not asked for may fail a save."""
    with suppress(InputError, OverflowError, TypeError, ValueError):
        return noted is _UNCHANGED or bool(snapshots.pack({"it": noted}))
    return False


def _is_too_large(kept: object) -> bool:
    return isinstance(kept, str) and kept.startswith(_TOO_LARGE)


def _is_same(one: Any, other: Any) -> bool:
    if type(one) is type(other) is list and len(one) != len(other):
        return False
    return one is other or as_text(one) == as_text(other)
