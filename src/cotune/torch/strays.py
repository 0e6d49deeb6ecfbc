"""Saves the generators that no search of a script's objects has found, if they are drawn from.

No search is complete, so this lists all that the process holds. They have no names, and a relaunch
knows each by the state that it had as the loop began. One that has no seed then draws new numbers.
"""

import gc
import random
import traceback
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from itertools import chain, compress
from typing import Any

import numpy as np
import xxhash

from cotune.torch.generators import States, is_own_generator, mix, reader_of, reseed, set_state
from cotune.torch.search import Walk, is_scripts

PREFIX = "stray "
# In place of all states, if they cannot be saved. It holds their hash.
LOST = f"{PREFIX}lost"
_MOST_WATCHED = 4096


class Strays:
    def __init__(self, named: Mapping[str, list[Any]], room: int) -> None:
        """Several have one name if nothing tells them apart."""
        self.named, self._room = named, room
        each = [(name, it) for name, group in named.items() for it in group]
        self._is_sampled = len(each) > _MOST_WATCHED
        some = each[:: 1 + len(each) // _MOST_WATCHED]
        self._watched = [(name, it, read := reader_of(it), read()) for name, it in some]

    @classmethod
    def find(cls, known: Iterable[object], room: int) -> "Strays":
        paths = {id(it): (path, it) for path, it in Walk(dict(_variables())).generators.items()}
        every = {id(it): ("", it) for it in _tracked()} | paths
        by_start = defaultdict(list)
        for path, it in map(every.__getitem__, every.keys() - map(id, known)):
            by_start[xxhash.xxh3_64_hexdigest(reader_of(it)())].append((path, it))
        named = defaultdict(list)
        for start, group in by_start.items():
            for path, it in group:
                named[name_of(it, start, path * (len(group) > 1))].append(it)
        return cls(dict(named), room)

    @classmethod
    def among(cls, named: Mapping[str, list[Any]], known: Iterable[object], room: int) -> "Strays":
        ids = {*map(id, known)}
        rest = {name: [it for it in group if id(it) not in ids] for name, group in named.items()}
        return cls({name: group for name, group in rest.items() if group}, room)

    def capture(self) -> States:
        """Of those that have moved."""
        moved = [(name, now) for name, _, read, start in self._watched if (now := read()) != start]
        states = dict(moved)
        is_whole = len(states) == len({*moved}) and not (moved and self._is_sampled)
        if is_whole and sum(map(len, states.values())) <= self._room:
            return states
        return {LOST: b"%d" % mix(sorted(moved))}

    def restore(self, states: States) -> None:
        if LOST in states:
            self.renew(self.named, int(states[LOST]))
        for name, state in states.items():
            for generator in self._like(name) if name.startswith(PREFIX) else ():
                set_state(generator, state)

    def keeping(self) -> Callable[[], None]:
        """Gives what puts them back as they are now."""
        before = [(it, read, read()) for _, it, read, _ in self._watched]

        def put_back() -> None:
            for generator, read, state in before:
                if read() != state:
                    set_state(generator, state)

        return put_back

    def borrow(self, states: States, label: int) -> None:
        """From another rank. Where it drew from one with another seed, ours may have been used."""
        kinds = {name.split()[1] for name in states if not self._like(name)}
        self.renew([it for it in self.named if it.split()[1] in kinds or LOST in states], label)
        self.share(states)

    def share(self, states: States) -> None:
        """Takes those of another rank's that began as its own did."""
        self.restore({name: it for name, it in states.items() if name != LOST})

    def _like(self, name: str) -> list[Any]:
        """A generator with the same seed may have been in only one of two launches."""
        if name in self.named:
            return self.named[name]
        start = name.partition(": ")[0]
        groups = [it for own, it in self.named.items() if own.startswith(f"{start}: ")]
        return [*chain(*groups)] if len(groups) == 1 or name.endswith(": ") else []

    def renew(self, names: Collection[str], label: int) -> None:
        for generator in (it for name in names for it in self.named[name]):
            reseed(generator, mix(reader_of(generator)(), label))


def name_of(generator: object, start: str, path: str) -> str:
    return f"{PREFIX}{type(generator).__name__} {start}: {path}"


def in_variables() -> Iterable[object]:
    """The generators that the script's variables lead to, also through an iterator."""
    return Walk(dict(_variables()), opens_iterators=True).generators.values()


def _variables() -> Iterator[tuple[str, object]]:
    """Of the script's calls that are under way. Only a walk finds PyTorch's generators."""
    for frame, _ in traceback.walk_stack(None):
        if is_scripts(frame.f_code):
            yield from ((f"{frame.f_code.co_name}.{n}", it) for n, it in [*frame.f_locals.items()])
            yield from ((n, it) for n, it in [*frame.f_globals.items()] if not n.startswith("__"))


def _tracked() -> Iterator[object]:
    kinds = {random.Random, np.random.RandomState, np.random.Generator}
    kinds = kinds.union(*(it.__subclasses__() for it in kinds))
    objects = gc.get_objects()
    return filter(is_own_generator, compress(objects, map(kinds.__contains__, map(type, objects))))
