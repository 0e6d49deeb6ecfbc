"""The random generators that a script draws from, and their states as bytes."""

import ctypes
import math
import random
from collections.abc import Callable, Iterable, Iterator, KeysView, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import lru_cache, partial
from operator import methodcaller
from types import ModuleType
from typing import Any, TypeAlias, cast

import msgspec
import numpy as np
import torch
import xxhash
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils.data import DataLoader

from cotune.core.errors import InputError
from cotune.torch.tensors.memory import to_bytes

# By generator: a global one's name, or the path of attributes that leads to it.
States: TypeAlias = dict[str, bytes]

Generator: TypeAlias = torch.Generator | random.Random | np.random.RandomState | np.random.Generator

# A sequence of seeds counts the generators that it has spawned.
_KINDS = Generator | np.random.SeedSequence
_GLOBALS = 3
# Enough for a transform in a list, in a dataset, in a few wrappers.
DEEPEST = 8
# Longer collections are data.
LONGEST = 64
# Enough for a list of helpers in a module.
DEEPEST_HELPER = 3
# These are searched in their own right, or hold no generator.
_NO_HELPERS = nn.Module, Tensor, Optimizer, DataLoader
_displaced: dict[str, np.random.BitGenerator] = {}


class Generators:
    """Python's, NumPy's and PyTorch's global generators, and any among `parts`."""

    def __init__(self, parts: Mapping[str, object]) -> None:
        self._all: dict[str, Any] = {
            "python": random,
            "numpy": np.random,
            "torch": torch.default_generator,
        }
        self._readers = {name: reader_of(it) for name, it in self._all.items()}
        self.add(parts)

    def add(self, parts: Mapping[str, object], room: float = math.inf) -> None:
        """Each is kept once. One that is found where another was takes its place.

        No further one is added once their states take up the `room`, in bytes.
        """
        found = {path: it for path, it in parts.items() if _has_state(it)}
        held, readers = (
            {path: found.get(path, it) for path, it in self._all.items()},
            {**self._readers},
        )
        known = {*map(id, held.values())}
        for path, part in found.items():
            if path in held or (id(part) not in known and room > 0):
                held[path], readers[path] = part, reader_of(part)
                known.add(id(part))
                room -= len(readers[path]()) if room < math.inf else 0
        self._readers, self._all = readers, held  # A save may be reading them on another thread.

    def of_torch(self) -> "Generators":
        """Only those whose states are quick to read."""
        some = Generators({})
        some._all = {name: it for name, it in self._all.items() if isinstance(it, torch.Generator)}
        some._readers = self._readers
        return some

    def seeding(self, seed: int, without: tuple[str, ...] = ()) -> "Seeding":
        return Seeding([it for name, it in self._all.items() if not name.startswith(without)], seed)

    @property
    def names(self) -> KeysView[str]:
        return self._all.keys()

    @property
    def held(self) -> Mapping[str, Any]:
        return self._all

    def name_of(self, generator: object) -> str | None:
        return next((name for name, it in self._all.items() if it is generator), None)

    def capture(self, names: Iterable[str] | None = None) -> States:
        return {name: self._readers[name]() for name in (self._all if names is None else names)}

    def restore(self, states: States) -> None:
        if not states.keys() <= self._all.keys():
            states = self._by_own_names(states)
        for name, state in states.items():
            set_state(self._all[name], state)

    def _by_own_names(self, states: States) -> States:
        """A module's generators go by its number, which each wrapper of `torch.compile` shifts."""
        saved, own = ([n for n in it if n.startswith("other ")] for it in (states, self._all))
        attributes = [[name.rpartition(".")[2] for name in names] for names in (saved, own)]
        if set(saved) != set(own) and attributes[0] == attributes[1]:
            states = states | {new: states[old] for old, new in zip(saved, own, strict=True)}
        return {name: state for name, state in states.items() if name in self._all}

    @contextmanager
    def seeded(self, seed: int) -> Iterator[None]:
        """Afterwards all are as they were."""
        before = self.capture()
        for generator in self._all.values():
            reseed(generator, seed)
        try:
            yield
        finally:
            self.restore(before)

    def from_seed(self, seed: int) -> States:
        with self.seeded(seed):
            return self.capture()

    def branches(self, states: States, label: int) -> States:
        """For each state another, whose numbers have nothing to do with its own."""
        known = self._by_own_names(states).items()
        return {name: _branch(self._all[name], state, label) for name, state in known}


def _branch(generator: Any, state: bytes, label: int) -> bytes:
    undo, seed = _undoing(generator), mix(state, label)
    reseed(generator, seed)
    branch = _read(generator)
    undo()
    seeds = isinstance(generator, np.random.Generator) and generator.bit_generator.seed_seq
    if isinstance(seeds, np.random.SeedSequence):  # Its children are to be new too.
        return encode_state(msgspec.json.decode(branch) | {"seeds": _spawning_anew(seeds, seed)})
    return branch


def _spawning_anew(seeds: np.random.SeedSequence, seed: int) -> dict[str, Any]:
    """Only its count moves, as the script may keep the sequence as a constant seed."""
    return {**seeds.state, "n_children_spawned": 1 + mix(seed) % 2**30}


class Seeding:
    """Seeds them until the `end`, more quickly than `seeded`. Only equal ones get equal seeds.

    A script may keep two in step, as for an image's transforms and its label's.
    """

    def __init__(self, generators: Sequence[Any], seed: int) -> None:
        self._before = [*map(_undoing, generators)]
        states: list[object] = [*(map(_read, generators) if generators[_GLOBALS:] else generators)]
        for state, generator in zip(states, generators, strict=True):
            reseed(generator, (seed + states.index(state)) % 2**32)

    def end(self) -> None:
        for undo in self._before:
            undo()


def _undoing(generator: Any) -> Callable[[], object]:
    if isinstance(generator, torch.Generator):
        return partial(generator.set_state, generator.get_state())
    if isinstance(generator, np.random.Generator):
        return partial(_set_bits, generator, _bits_of(generator))
    if isinstance(generator, np.random.SeedSequence):
        return partial(_set_sequence, generator, generator.state)
    if hasattr(generator, "getstate"):
        return partial(generator.setstate, generator.getstate())
    return partial(generator.set_state, _decoded(_read(generator)))


# NumPy takes 50 µs to give a state, and the script's seldom changes between two passes.
_decoded = lru_cache(4)(msgspec.json.decode)


def parts_of(
    root: object, name: str, depth: int = DEEPEST, without: tuple[type, ...] = ()
) -> dict[str, object]:
    """`root` and the objects that it holds, each under the shortest path to it."""
    found: dict[int, tuple[str, object]] = {}
    level = [(name, root)]
    for _ in range(depth + 1):
        fresh = [entry for entry in level if found.setdefault(id(entry[1]), entry) is entry]
        held = ((f"{path}.{key}", item) for path, part in fresh for key, item in held_by(part))
        level = [entry for entry in held if not isinstance(entry[1], without)]
    return dict(found.values())


def helpers_of(holder: object, name: str) -> dict[str, object]:
    return parts_of(holder, name, DEEPEST_HELPER, _NO_HELPERS)


def mix(*parts: object) -> int:
    return xxhash.xxh32_intdigest(repr(parts).encode())


def held_by(part: object) -> list[tuple[object, object]]:
    if isinstance(part, dict):
        named = part.items() if len(part) <= LONGEST else ()
        return [(key, item) for key, item in named if isinstance(key, str | int)]
    if isinstance(part, list | tuple):
        return list(enumerate(part)) if len(part) <= LONGEST else []
    if isinstance(part, type | ModuleType):
        return []
    return list(getattr(part, "__dict__", {}).items())


def _has_state(part: object) -> bool:
    return isinstance(part, _KINDS) and not isinstance(part, random.SystemRandom)


def is_own_generator(part: object) -> bool:
    """It has a state that can be saved, and is none of the global generators."""
    kind = type(part)
    if not issubclass(kind, _KINDS) or id(part) in _BEHIND_GLOBALS:
        return False
    if issubclass(kind, random.Random):
        return kind.getstate is random.Random.getstate
    return not isinstance(part, torch.Generator) or part.device.type == "cpu"


def reader_of(generator: Any) -> Callable[[], bytes]:
    """Gives its state, and is quick while that stays the same."""
    if memory := _MEMORIES.get(type(generator)):
        return partial(_Twister(memory, generator), generator)
    return partial(_read, generator)


def _read(generator: Any) -> bytes:
    return _READERS.get(id(generator), state_of)(generator)


def state_of(generator: Any) -> bytes:
    if isinstance(generator, torch.Generator):
        return to_bytes(generator.get_state())
    if isinstance(generator, np.random.Generator):
        return encode_state(_bits_of(generator))
    if isinstance(generator, np.random.SeedSequence):
        return encode_state(dict(generator.state))
    if hasattr(generator, "getstate"):
        return encode_state(generator.getstate())
    return encode_state(generator.get_state(legacy=False))


def _bits_of(generator: np.random.Generator) -> dict[str, Any]:
    """With the sequence that its children come from, once it has spawned any."""
    state, seeds = dict(generator.bit_generator.state), generator.bit_generator.seed_seq
    has_spawned = isinstance(seeds, np.random.SeedSequence) and seeds.n_children_spawned
    return state | {"seeds": cast(Any, seeds).state} if has_spawned else state


def _set_bits(generator: np.random.Generator, state: dict[str, Any]) -> None:
    bits, seeds = generator.bit_generator, generator.bit_generator.seed_seq
    bits.state = {name: it for name, it in state.items() if name != "seeds"}
    if isinstance(seeds, np.random.SeedSequence) and ("seeds" in state or seeds.n_children_spawned):
        _set_sequence(seeds, state.get("seeds") or {**seeds.state, "n_children_spawned": 0})


def _set_sequence(seeds: np.random.SeedSequence, state: Mapping[str, Any]) -> None:
    """Its fields are read-only."""
    np.random.SeedSequence.__init__(seeds, **state)


def encode_state(state: Any) -> bytes:
    if isinstance(state, dict):  # JSON, for integers of 128 bits.
        return msgspec.json.encode(state, enc_hook=methodcaller("tolist"))
    return to_bytes(state) if isinstance(state, Tensor) else msgspec.msgpack.encode(state)


class _Twister:
    """Reads a generator only if its objects' memory has changed, which is ten times quicker.

    It is used only if that shows every kind of draw from another of its type.
    """

    def __init__(self, memory: Callable[[Any], bytes], generator: object) -> None:
        self._memory, self._generator, self._known = memory, generator, (b"", b"")

    def __call__(self, module: object) -> bytes:
        if not (now := self._memory(self._generator)) or now != self._known[0]:
            self._known = now, state_of(module)
        return self._known[1]


def _fields(held: object) -> bytes:
    """What lies in the object itself."""
    return ctypes.string_at(id(held), type(held).__basicsize__)[object.__basicsize__ :]


def _pythons_memory(generator: Any) -> bytes:
    return _fields(generator) + repr(generator.gauss_next).encode()


def _numpys_memory(generator: Any) -> bytes:
    bits = generator._bit_generator
    return _fields(generator) + _fields(bits) if type(bits) is np.random.MT19937 else b""


def _shows_draws(memory: Callable[[Any], bytes], probe: Any, normal: Callable[[Any], Any]) -> bool:
    """The second normal number is a spare of the first, and seeds differ only in the words."""
    seen = set()
    with suppress(AttributeError):
        for seed in 0, 1:
            for draw in methodcaller("seed", seed), methodcaller("random"), normal, normal:
                draw(probe)
                seen.add(memory(probe))
    return len(seen) == 8


def _readers() -> Iterator[tuple[int, _Twister]]:
    for module, memory, probe, normal in (
        (random, _pythons_memory, random.Random(), methodcaller("gauss")),
        (np.random, _numpys_memory, np.random.RandomState(), methodcaller("normal")),
    ):
        generator = getattr(module.random, "__self__", None)
        if type(generator) is type(probe) and _shows_draws(memory, probe, normal):
            yield id(module), _Twister(memory, generator)


_READERS = dict(_readers())
_MEMORIES = {type(it._generator): it._memory for it in _READERS.values()}
_BEHIND_GLOBALS = {id(getattr(it.random, "__self__", None)) for it in (random, np.random)}
_BEHIND_GLOBALS.add(id(torch.default_generator))


def set_state(generator: Any, state: bytes) -> None:
    if isinstance(generator, torch.Generator):
        generator.set_state(torch.frombuffer(bytearray(state), dtype=torch.uint8))
    elif isinstance(generator, np.random.Generator):
        _set_bits(generator, msgspec.json.decode(state))
    elif isinstance(generator, np.random.SeedSequence):
        _set_sequence(generator, msgspec.json.decode(state))
    elif hasattr(generator, "setstate"):
        version, words, spare_normal = msgspec.msgpack.decode(state)
        generator.setstate((version, tuple(words), spare_normal))
    else:
        fields = msgspec.json.decode(state)
        if generator is np.random:
            _use_bits(generator, fields["bit_generator"])
        generator.set_state(fields)


def _use_bits(module: Any, kind: str) -> None:
    """A script may have given NumPy's global generator another kind of bits since it began."""
    if (now := type(bits := module.get_bit_generator()).__name__) == kind:
        return
    _displaced[now] = bits  # The script may hold it too.
    kinds = {each.__name__: each for each in np.random.BitGenerator.__subclasses__()}
    if kind not in _displaced | kinds:
        raise InputError(f"NumPy's global generator was a {kind}: import that before the job runs")
    module.set_bit_generator(_displaced.get(kind) or kinds[kind]())


def reseed(generator: Any, seed: int) -> None:
    if isinstance(generator, torch.Generator):
        generator.manual_seed(seed)
    elif isinstance(generator, np.random.Generator):
        generator.bit_generator.state = type(generator.bit_generator)(seed).state
    elif isinstance(generator, np.random.SeedSequence):
        _set_sequence(generator, _spawning_anew(generator, seed))
    else:
        generator.seed(seed)
