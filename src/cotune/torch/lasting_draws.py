"""Which of a busy script's random draws will last, as no relaunch repeats its evaluation.

It can take draws back only from a copy of the generator's state, as `fork_rng` holds one.
"""

import gc
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from itertools import filterfalse
from traceback import walk_stack
from typing import Any, get_args

import numpy as np
import torch

from cotune.torch.generators import Generator, Generators, States, encode_state, state_of

# Longer collections are data.
_LONGEST = 1000
# The first few may be left over from an earlier draw.
_FOLLOWED_BYTES, _SPARE_BYTES = 1 << 24, 8
# The clock is read once for so many objects.
_SEARCH_S, _AT_ONCE = 3.0, 10_000
_COLLECTIONS = list, tuple, dict, set
_KINDS = {*map(id, (tuple, dict, torch.Tensor, *get_args(Generator)))}
_TORCH_SHAPE = torch.Generator().get_state().shape


def lasting(generators: Generators, before: States) -> States:
    """Of those that have moved, the states that they will be left in, as far as that is known.

    That is the earliest which has followed from `before`, be it a copy or the present one.
    """
    now, found = generators.capture(), States()
    moved = [name for name, state in before.items() if now.get(name, state) != state]
    if not moved or (copies := _copies()) is None:
        return {}
    for name in moved:
        numbers = generators.numbers_after(name, before[name], _FOLLOWED_BYTES)[_SPARE_BYTES:]
        states = {now[name], *copies.difference(now.values())}
        firsts = {it: generators.numbers_after(name, it, 32)[_SPARE_BYTES:] for it in states}
        places = [(at, it) for it, its in firsts.items() if its and (at := numbers.find(its)) >= 0]
        found |= (
            {name: min(places, key=lambda it: (it[0], it[1] == now[name]))[1]} if places else {}
        )
    return found


def _copies() -> set[bytes] | None:
    """None if the search takes too long."""
    found, deadline = set(), time.monotonic() + _SEARCH_S
    for held in _all_objects():
        with suppress(TypeError, ValueError, RuntimeError):
            found.add(_as_state(held))
        if time.monotonic() > deadline:
            return None
    return found


def _all_objects() -> Iterator[object]:
    """Those that could be a state, with the running functions' variables first."""
    frames = [frame for top in sys._current_frames().values() for frame, _ in walk_stack(top)]
    variables = [it for at in frames for of in (at.f_locals, at.f_globals) for it in [*of.values()]]
    for level in variables, gc.get_objects():
        while level:
            some, level[-_AT_ONCE:] = level[-_AT_ONCE:], []
            yield from (None, *filter(_may_be_state, some))
            small = [it for it in some if type(it) not in _COLLECTIONS or len(it) < _LONGEST]
            untracked = filterfalse(gc.is_tracked, gc.get_referents(*small))
            level += [it for it in untracked if id(type(it)) in _KINDS]


def _may_be_state(held: Any) -> bool:
    if (kind := type(held)) is tuple:
        return len(held) in (3, 5) and type(held[1]) in (tuple, np.ndarray)
    return "bit_generator" in held if kind is dict else id(kind) in _KINDS


def _as_state(held: Any) -> bytes:
    """Empty if it is none."""
    match held:
        case (int(3), tuple(), _) | {"bit_generator": str()}:
            return encode_state(held)
        case (str("MT19937"), np.ndarray(), *_):
            (copy := np.random.RandomState()).set_state(held)
            return state_of(copy)
        case torch.Tensor(dtype=torch.uint8) if held.shape == _TORCH_SHAPE:
            return encode_state(held)
    return state_of(held) if isinstance(held, Generator) else b""
