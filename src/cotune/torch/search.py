"""Finds the generators that a script's objects hold or refer to, also those that they make late."""

import builtins
import dis
import gc
import random
import sys
import sysconfig
import time
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sized
from contextlib import suppress
from functools import cache, partial
from itertools import accumulate, chain, islice
from operator import call
from pathlib import Path
from types import (
    BuiltinMethodType,
    CodeType,
    FunctionType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
    NoneType,
)
from typing import Any, NamedTuple, TypeAlias, TypeVar, cast

import msgspec
import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils.data import Dataset, IterableDataset

from cotune.core.errors import InputError
from cotune.torch.generators import (
    LONGEST,
    Generators,
    States,
    is_own_generator,
    mix,
    parts_of,
    reseed,
)
from cotune.torch.making import is_made_alone, is_made_anew


class Made(NamedTuple):
    """A generator that came after its job."""

    kind: str
    # A hash of what else its holder had then.
    others: int
    # The script has not been seen to make it anew, as it may for each sample.
    lasts: bool


Late: TypeAlias = dict[str, Made]
Function = TypeVar("Function", bound=Callable[..., object])
_Held: TypeAlias = Iterable[tuple[object, object]]

LATE = "late"
# A rank's generators go into one message several times over.
ROOM_BYTES = 1 << 20
_MOST_PARTS, _SAMPLED = 30_000, 8
# More are records, though each can be indexed or called.
_MOST_HELPERS = 512
# After so many, a search is followed by a rest of so many times its length.
_SEARCHES_IN_VAIN, _REST = 32, 200
_PLAIN = frozenset({NoneType, bool, int, float, str, bytes, Tensor, nn.Parameter, np.ndarray})
_LIBRARIES = tuple({sysconfig.get_path(it) for it in ("stdlib", "purelib", "platlib")})
_OWN_FILES = f"{Path(__file__).parents[1]}/"
# Their objects lead to all of the process, and to nothing that draws samples.
_CLOSED = {"asyncio", "concurrent", "logging", "multiprocessing", "queue", "tempfile", "threading"}
_CLOSED_KINDS = {"Trainer", "Accelerator", "_BaseDataLoaderIter"}
_IN_EVERY_MODULE = vars(nn.Module()).keys() - {"_modules"}
_COLLECTIONS = dict, list, tuple, deque
_MAKERS: dict[str, Callable[[], object]] = {
    "Random": random.Random,
    "RandomState": np.random.RandomState,
    "Generator": torch.Generator,
    "PCG64": np.random.default_rng,
}


def _cached(function: Function) -> Function:
    """`cache`, for classes too, which a type checker does not take for hashable."""
    return cast(Function, cache(function))


class Walk:
    """All that `roots` lead to. It samples a long collection of data, so it may miss some."""

    def __init__(self, roots: Mapping[str, object], opens_iterators: bool = False) -> None:
        self.generators: dict[str, Any] = {}
        self.holders: dict[str, object] = {}
        # The `id`s of all that several places hold.
        self.shared: set[int] = set()
        seen: dict[int, object] = {}
        queue = deque(roots.items())
        while queue and len(seen) < _MOST_PARTS:
            path, part = queue.popleft()
            if id(part) in seen:
                self.shared.add(id(part))
                continue
            seen[id(part)] = part
            with suppress(Exception):  # An object's own `__len__`, or its class's, may raise.
                if is_own_generator(part):
                    self.generators[path] = part
                elif path in roots or not _is_closed(type(part)):
                    opens = opens_iterators and isinstance(part, Iterator)
                    every = chain(_held(part), enumerate(gc.get_referents(part) if opens else ()))
                    held = [it for it in every if type(it[1]) not in _PLAIN]
                    queue += ((f"{path}.{key}", it) for key, it in held)
                    self.holders[path] = part


class Search:
    """Keeps `generators` up with those that `roots` come to hold, or put in another's place."""

    def __init__(self, generators: Generators, roots: Mapping[str, object], room: int) -> None:
        self._generators, self._roots, self._room = generators, roots, room
        self.late: Late = {}
        # Late ones that get these seeds once the script has made them.
        self._due: dict[str, int] = {}
        self._in_vain, self._rests_until = 0, 0.0
        self._search()
        self._early = {*generators.names}

    @property
    def found(self) -> Iterable[object]:
        """Also those for which there is no room."""
        return self._walk.generators.values()

    def refresh(self, may_wait: bool = False) -> None:
        """A script whose parts change in every step would otherwise be searched in each."""
        if (may_wait and time.monotonic() < self._rests_until) or not self._watch.has_changed:
            return
        began, earlier = time.monotonic(), self._walk.generators
        self._search()
        found, held, late = self._walk.generators, self._generators.held, {}
        for path in found.keys() & held.keys() - self._early:
            if made := self.late.get(path) or self._describe(path):
                lasts = made.lasts and earlier.get(path, found[path]) is found[path]
                late[path] = made._replace(lasts=lasts)
            if path in self._due:
                reseed(found[path], self._due.pop(path))
        self.late, now = late, time.monotonic()
        self._in_vain += found.keys() <= earlier.keys()
        self._rests_until = now + _REST * (now - began) * (self._in_vain > _SEARCHES_IN_VAIN)

    def packed(self, takes_all: bool = False) -> States:
        """To go among a process's states. If it `takes_all` for late, it has not seen them come."""
        found = self._walk.generators if takes_all else ()
        late = self.late | {path: it for path in found if (it := self._describe(path))}
        return {LATE: msgspec.msgpack.encode(late)} if late else {}

    def make(self, late: Late) -> None:
        """Makes the missing ones as the script would.

        Not one that comes with any other work, as the code that does that would no longer run.
        """
        self.refresh()
        for path in late.keys() - self._generators.names:
            made, (at, _, name) = late[path], path.rpartition(".")
            holder = self._walk.holders.get(at)
            if (
                made.kind in _MAKERS
                and holder is not None
                and _outline(holder, name) == made.others
                and is_made_alone(holder, name)
            ):
                _put(holder, name, _MAKERS[made.kind]())
        self.refresh()
        self.late = self.late | {path: late[path] for path in late.keys() & self.late.keys()}

    def unmade(self, late: Late) -> list[str]:
        return [
            path for path, it in late.items() if it.lasts and path not in self._generators.names
        ]

    def renew(self, paths: Iterable[str], label: int) -> None:
        """Each would begin again with the numbers that it has given already."""
        self._due |= {path: mix(path, label) for path in paths}

    def open_parts(self, paths: Iterable[str]) -> None:
        """Loads a sample of each part that lacks one of these, as a batch reaches only some."""
        holders, parts = self._walk.holders, dict[str, Any]()
        for path in sorted({*paths} - self._generators.names):
            above = accumulate(path.split("."), "{}.{}".format)
            inner = [at for at in above if at not in self._roots and _is_part(holders.get(at))]
            parts |= {at: holders[at] for at in inner[-1:]}
        for part in parts.values():
            with suppress(Exception):  # That sample may be meant never to be loaded.
                part[0]

    def rehearsal(self, wanted: Collection[str] | None) -> Callable[[], None]:
        """Gives what takes back a batch's draws, and its new generators but for the `wanted`."""
        holders, states = self._walk.holders, self._generators.capture()
        undos = {path: _keeping(it) for path, it in holders.items() if _has_attributes(it)}

        def take_back() -> None:
            if wanted is not None and self._watch.has_changed:
                for path in Walk(self._roots).generators.keys() - {*states, *wanted}:
                    if type(holders.get(at := path.rpartition(".")[0])) in (dict, list):
                        at = at.rpartition(".")[0]
                    if at in undos:
                        undos[at]()
            self.refresh()
            self._generators.restore(states)

        return take_back

    def _search(self) -> None:
        walk = Walk(self._roots)
        self._generators.add(walk.generators, self._room)
        self._walk, self._watch = walk, _Watch(walk.holders.values())

    def _describe(self, path: str) -> Made | None:
        """None if its holder has a `state_dict` that answers for it."""
        (at, _, name), generator = path.rpartition("."), self._walk.generators[path]
        holder = self._walk.holders.get(at)
        is_stock = isinstance(holder, nn.Module | Optimizer)
        if hasattr(type(holder), "load_state_dict") and not is_stock:
            return None
        kind = type(getattr(generator, "bit_generator", generator))
        is_special = is_scripts(kind) or id(generator) in self._walk.shared
        lasts = not is_made_anew(holder, name)
        return Made("" if is_special else kind.__name__, _outline(holder, name), lasts)


class _Watch:
    """Tells whether these holders may have gained a generator, far sooner than a search would."""

    def __init__(self, holders: Iterable[Any]) -> None:
        self._sized: list[Sized] = []
        self._tables: list[Any] = []
        self._keys: list[object] = []
        self._getters: list[Callable[[], object]] = []
        for holder in holders:
            self._add(holder)
        self._seen = self._look()

    @property
    def has_changed(self) -> bool:
        return self._look() != self._seen

    def _look(self) -> tuple[list[int], list[int]]:
        values = chain(map(dict.get, self._tables, self._keys), map(call, self._getters))
        return [*map(len, self._sized)], [*map(id, values)]

    def _add(self, holder: Any) -> None:
        kind = type(holder)
        if kind is FunctionType:
            names = _names(holder.__code__)[0] if is_scripts(holder.__code__) else ()
            self._add_table(holder.__globals__, (it for it in names if it not in vars(builtins)))
            self._add_attributes((cell, "cell_contents") for cell in holder.__closure__ or ())
        elif issubclass(kind, type):
            self._add_attributes((holder, name) for name, it in _held(holder) if _is_open(it))
        elif issubclass(kind, dict | list | deque):
            held = {*map(type, _values(holder, LONGEST))} - {NoneType}
            if len(holder) <= LONGEST and held.isdisjoint(_PLAIN):
                self._sized.append(holder)
                self._add_table(holder, [*holder] if issubclass(kind, dict) else ())
        elif _has_attributes(holder):
            self._sized.append(table := _table(holder))
            self._add_table(table, table.keys() - _IN_EVERY_MODULE)
        self._add_attributes((holder, slot.__name__) for slot in _slots_of(kind))

    def _add_table(self, table: Any, keys: Iterable[object]) -> None:
        self._keys += (keys := [key for key in keys if _is_open(dict.get(table, key))])
        self._tables += [table] * len(keys)

    def _add_attributes(self, places: Iterable[tuple[object, Any]]) -> None:
        getters = (partial(_attribute, *it) for it in places)
        self._getters += (it for it in getters if _is_open(it()))


def _is_part(holder: object) -> bool:
    kind = type(holder)
    is_indexed = hasattr(kind, "__getitem__") and hasattr(kind, "__len__")
    is_dataset = issubclass(kind, Dataset) or not hasattr(kind, "__iter__")
    return is_indexed and is_dataset and not issubclass(kind, IterableDataset)


def _keeping(holder: object) -> Callable[[], None]:
    """Gives what puts back its attributes, and the short lists and dicts that a set-up may fill."""
    held = (it for it in _table(holder).values() if type(it) in (dict, list))
    short = (it for it in held if len(it) <= _MOST_HELPERS)
    copies = [(it, it.copy()) for it in (_table(holder), *short)]

    def put_back() -> None:
        for items, before in copies:
            items.clear()
            (items.update if isinstance(items, dict) else items.extend)(before)

    return put_back


def _attribute(holder: object, name: str) -> object:
    with suppress(AttributeError, ValueError):  # An empty slot, or an empty cell.
        return (
            getattr(holder, name)
            if isinstance(holder, type)
            else object.__getattribute__(holder, name)
        )
    return None


def _is_open(value: object) -> bool:
    """A generator, or a helper with one, may come in its place."""
    kind = type(value)
    is_helper = _has_attributes(value) and not (_is_closed(kind) or issubclass(kind, nn.Module))
    return value is None or is_helper or kind in (dict, list) or is_own_generator(value)


def refuse_unmade(path: str) -> InputError:
    name = path.rpartition(".")[2]
    advice = f"Set `self.{name}`" if name.isidentifier() else "Make it"
    return InputError(
        f"the checkpoint has a generator, {path}, that the script makes only later, so a resume "
        f"cannot restore it. {advice} in `__init__` instead, with any seed. To go on with new "
        'random numbers, pass keep=["generators"]'
    )


def with_remade(states: States, later: Iterable[States]) -> States:
    """None of its generators lasts that a process has since been seen to make anew."""
    remade = {path for each in later for path, it in late_in(each).items() if not it.lasts}
    late = late_in(states)
    late |= {path: late[path]._replace(lasts=False) for path in remade & late.keys()}
    return states | {LATE: msgspec.msgpack.encode(late)} if late else states


def late_in(states: States) -> Late:
    return msgspec.msgpack.decode(states[LATE], type=Late) if LATE in states else {}


def search_in_process(
    dataset: object, collate: object, processes: int
) -> tuple[Generators, Search]:
    generators = Generators(parts_of((dataset, collate), "process"))
    roots = {"process.0": dataset, "process.1": collate}
    return generators, Search(generators, roots, ROOM_BYTES // processes)


@_cached
def is_scripts(thing: type | ModuleType | CodeType) -> bool:
    """Whether it is from the script's own files, and not from an installed library."""
    if isinstance(thing, CodeType):
        file = thing.co_filename
    else:
        home = thing if isinstance(thing, ModuleType) else sys.modules.get(thing.__module__)
        file = getattr(home, "__dict__", {}).get("__file__") or ""
        if not file:
            return getattr(home, "__name__", "") == "__main__"
    return not file.startswith((*_LIBRARIES, _OWN_FILES, "<frozen"))


@_cached
def _is_closed(kind: type) -> bool:
    home = str(kind.__module__).partition(".")[0]
    if home == "cotune":  # Those that wrap a script's sampler or loader can be read.
        return not hasattr(kind, "__iter__") and not kind.__module__.startswith("cotune.lab.")
    is_data = issubclass(kind, Tensor | np.ndarray | ModuleType)
    return is_data or home in _CLOSED or any(it.__name__ in _CLOSED_KINDS for it in kind.__mro__)


def _held(part: Any) -> _Held:
    kind = type(part)
    if kind is FunctionType:
        return _used_by(part)
    if kind in (MethodType, BuiltinMethodType) or kind.__name__ == "cython_function_or_method":
        return [(name, getattr(part, name, None)) for name in ("__self__", "__func__")]
    if issubclass(kind, type):
        own = (it for it in reversed(part.__mro__) if is_scripts(it))
        return chain.from_iterable([*vars(it).items()] for it in own)
    if issubclass(kind, partial):
        return ("func", part.func), ("args", part.args), ("keywords", part.keywords)
    if issubclass(kind, staticmethod | classmethod | property):
        return [("func", getattr(part, "fget" if kind is property else "__func__", None))]
    attributes = {**_table(part), **_slots(part)}
    if issubclass(kind, nn.Module):
        attributes = {name: it for name, it in attributes.items() if name not in _IN_EVERY_MODULE}
    return chain(_items(part), attributes.items(), [("__class__", kind)] * is_scripts(kind))


def _items(part: Any) -> _Held:
    """Each copy is made in one call, as another thread may be filling it."""
    if not issubclass(kind := type(part), _COLLECTIONS):
        return ()
    if (size := len(part)) > LONGEST:
        is_plain = kind in (list, tuple)
        sample = part[:: size // _SAMPLED] if is_plain else _values(part, _SAMPLED)
        if size > _MOST_PARTS or not any(_may_draw(it, size) for it in sample):
            return ()
    if not issubclass(kind, dict):
        return enumerate(_values(part, size))
    # Any other key may read otherwise in another process.
    items = enumerate([*dict.items(part)])
    return ((key if isinstance(key, str | int) else f"#{n}", it) for n, (key, it) in items)


def _may_draw(item: Any, among: int) -> bool:
    """As a dataset, a transform or a generator may, and unlike a sample."""
    if issubclass(kind := type(item), _COLLECTIONS):
        return any(map(is_own_generator, _values(item, LONGEST)))
    if kind in _PLAIN or issubclass(kind, Tensor | np.generic | set | frozenset):
        return False
    acts = any(hasattr(kind, name) for name in ("__getitem__", "__iter__")) or callable(item)
    acts &= issubclass(kind, Dataset) or (among <= _MOST_HELPERS and not issubclass(kind, Mapping))
    return acts or any(map(is_own_generator, (item, *_table(item).values())))


def _values(items: Any, most: int) -> list[object]:
    """The first ones. No method of a subclass is called."""
    base: Any = next(it for it in _COLLECTIONS if isinstance(items, it))
    return [*islice(dict.values(items) if base is dict else base.__iter__(items), most)]


def _used_by(function: FunctionType) -> Iterator[tuple[object, object]]:
    code = function.__code__
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        with suppress(ValueError):  # It has no value yet.
            yield name, cell.cell_contents
    yield from (("defaults", function.__defaults__), ("keywords", function.__kwdefaults__))
    if is_scripts(code):
        names, attributes = _names(code)
        for name in names:
            yield name, (value := function.__globals__.get(name))
            if type(value) is ModuleType and is_scripts(value):
                yield from ((f"{name}.{it}", vars(value).get(it)) for it in attributes)


@_cached
def _names(code: CodeType) -> tuple[list[str], list[str]]:
    """The globals that it reads, and all of its names."""
    inner = [_names(it) for it in code.co_consts if isinstance(it, CodeType)]
    read = {it.argval for it in dis.get_instructions(code) if it.opname == "LOAD_GLOBAL"}
    every = {*code.co_names}.union(*(it[1] for it in inner))
    return sorted(read.union(*(it[0] for it in inner))), sorted(every)


def _has_attributes(part: object) -> bool:
    return bool(type(part).__dictoffset__) and not issubclass(type(part), type | FunctionType)


def _table(part: object) -> dict[str, Any]:
    """Its own attributes. A `__getattr__` of the script's is never called."""
    with suppress(AttributeError):
        table = _has_attributes(part) and object.__getattribute__(part, "__dict__")
        if isinstance(table, dict):
            return table
    return {}


@_cached
def _slots_of(kind: type) -> list[MemberDescriptorType]:
    members = (
        it for base in kind.__mro__ if "__slots__" in vars(base) for it in vars(base).values()
    )
    return [it for it in members if isinstance(it, MemberDescriptorType)]


def _slots(part: object) -> dict[str, object]:
    found = {}
    for slot in _slots_of(type(part)):
        with suppress(AttributeError):
            found[slot.__name__] = slot.__get__(part)
    return found


def _outline(holder: object, generator: str) -> int:
    """Its other attributes, but for those that only a base class from a library knows."""
    held = {**_table(holder), **_slots(holder)}
    if type(holder) is FunctionType:
        held = {str(name): it for name, it in _used_by(holder)}
    elif is_scripts(kind := holder if isinstance(holder, type) else type(holder)):
        codes = (it.__code__ for _, it in _held(kind) if type(it) is FunctionType)
        knowing = [every for _, every in map(_names, codes) if generator in every]
        held = held if not knowing else {n: held[n] for n in held.keys() & chain(*knowing)}
    facts = {name: it if type(it) is bool else type(it).__name__ for name, it in held.items()}
    return mix(sorted(it for it in facts.items() if it[0] not in (generator, "training")))


def _put(holder: Any, name: str, generator: object) -> None:
    if type(holder) is FunctionType:
        cells = dict(zip(holder.__code__.co_freevars, holder.__closure__ or (), strict=True))
        if name in cells:
            cells[name].cell_contents = generator
        else:
            holder.__globals__[name] = generator
    elif isinstance(holder, type):
        setattr(holder, name, generator)
    elif not isinstance(holder, dict | list | tuple | deque | partial):
        object.__setattr__(holder, name, generator)
