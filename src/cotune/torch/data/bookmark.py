"""What a rank saves of its data and its random numbers, and how another rank takes that up."""

import re
import sys
import zlib
from collections.abc import Callable, Collection, Mapping
from functools import partial
from typing import Any

import msgspec

from cotune.core.errors import InputError
from cotune.torch.data.contract import Numbers
from cotune.torch.data.loading import Processes
from cotune.torch.data.order import MOST_JUMPS, Draws
from cotune.torch.data.stateful import Cursor, PartStates
from cotune.torch.finds import Found
from cotune.torch.generators import Generators, States, mix
from cotune.torch.likeness import Likeness

# What leads to a script's sampler, through whatever a library has wrapped it in.
_TO_SAMPLER = re.compile(r"^loader\.(batch_)?sampler\b(\.(batch_|dataset\._)?sampler\b)*")


class Layout(msgspec.Struct, frozen=True):
    rank: int
    workers: int
    # None if the loader does not say; a position then counts batches, and else samples.
    batch_size: int | None

    def same_place(self, other: "Layout") -> bool:
        return (self.rank, self.workers) == (other.rank, other.workers)


class Bookmark(msgspec.Struct):
    layout: Layout
    # For each generator, a hash of its state when the job first began.
    origins: dict[str, int]
    generators: States
    # Of the epoch under way.
    draws: Draws | None
    # Where batches are dealt: the states from which all ranks draw the next epoch's order.
    next_opening: States
    processes: Processes
    # As `Unsaved.changes` gives them. They are compared, and never restored.
    attributes: Numbers
    # As in `LastingLoaders.openings`.
    lasting: dict[int, list[bytes]] = {}
    # Of the loader's parts: now, and when the epoch under way began.
    states: PartStates = {}
    states_at_opening: PartStates = {}
    # Of a loader that has a state itself, as `StatefulLoader` gives them.
    cursors: dict[int, Cursor] = {}
    set_by_script: bytes = b""
    # Only 0.4.0 set these, for a dataset whose `set_epoch` builds on its earlier calls.
    told: list[Any] = []
    has_lost_told: bool = False
    likeness: Likeness = msgspec.field(default_factory=Likeness)
    found: Found = msgspec.field(default_factory=Found)

    def freeze(self) -> Callable[[], bytes]:
        """Packs it as it is now, but does the costly part only if that is called."""
        return partial(zlib.compress, msgspec.msgpack.encode(self), level=1)

    @classmethod
    def unpack(cls, packed: bytes) -> "Bookmark":
        return msgspec.msgpack.decode(zlib.decompress(packed), type=cls)

    def alike_with(self, rank: int, origins: dict[str, int], own: Likeness) -> States:
        """Its generators that stand for that rank's too."""
        likeness, starts = self.likeness, own.starts
        if not (likeness.starts and starts):  # Up to 0.6.0 there were only the origins.
            likeness, starts = Likeness(self.origins), origins
        held, was_compared = self.generators.items(), rank < self.layout.workers
        return {name: it for name, it in held if likeness.is_alike(name, starts, was_compared)}

    def lend(
        self, generators: Generators, origins: dict[str, int], alike: Collection[str], label: int
    ) -> set[str]:
        """Adapts it to a rank that saved none; returns the generators that it cannot give back.

        Those that are `alike` on both ranks stay so, and the others get new numbers.
        """
        held = {*origins, *(self.found.late.keys() & generators.names)}
        known = self.generators.keys() & {*held, *self.origins}
        apart = known.difference(alike)
        # Those that `set_epoch` made, it will make again for this rank.
        self.generators = {name: it for name, it in self.generators.items() if name in held}
        own = {name: self.generators[name] for name in apart & held}
        self.generators |= generators.branches(own, label)
        self.origins = origins
        return apart

    def catch_up(self, later: "Bookmark", generators: Generators, step: int, opens: bool) -> None:
        """For a backup, whose generators have been drawn from since. `later` is another rank's.

        Those that were alike on both ranks stay alike, and the others get new numbers. `opens`: the
        next step begins an epoch, which only one of the two may have opened.
        """
        shared = later.alike_with(self.layout.rank, self.origins, self.likeness)
        alike = shared.keys() & self.origins.keys() if opens else set()
        if self.draws and later.draws:
            theirs = later.draws.opening, later.generators if opens else {}
            opening = self.draws.opening.items()
            alike |= {name for name, it in opening if any(it == each.get(name) for each in theirs)}
            self.draws.passed = later.draws.reads if alike & self.draws.drawn_from else 0
        if opens and self.draws and self.draws.epoch == 0:
            # No check shows what the first epoch leaves to the next, so all of it is read again.
            self.draws.reads, self.draws.digest = sys.maxsize, None
        self.generators |= generators.branches(self.generators, mix(self.layout.rank, step))
        self.generators |= {name: it for name, it in later.generators.items() if name in alike}


def with_own_paths(packed: bytes, workers: int, own: Collection[str]) -> bytes:
    """The trainers wrap a sampler only for several workers, which moves it and its generators."""
    mark = Bookmark.unpack(packed)
    saved = {*mark.generators, *mark.states} if mark.layout.workers != workers else set()
    new = {_TO_SAMPLER.sub("", path): path for path in own if path not in saved}
    moves = {old: new[it] for old in saved - {*own} if (it := _TO_SAMPLER.sub("", old)) in new}
    return _renamed(mark, moves).freeze()() if moves else packed


def _renamed(held: Any, moves: Mapping[str, str]) -> Any:
    if isinstance(held, Bookmark | Draws | Likeness):
        return type(held)(**_renamed(msgspec.structs.asdict(held), moves))
    if isinstance(held, dict):
        return {moves.get(key, key): _renamed(it, moves) for key, it in held.items()}
    return {moves.get(it, it) for it in held} if isinstance(held, set) else held


def refuse_mid_epoch(why: str) -> InputError:
    return InputError(
        f"the checkpoint is from the middle of an epoch, and {why}; samples would be lost or "
        "repeated. Finish the epoch as it was begun"
    )


def format_1_draws(generators: Generators, seed: int, epoch: int, reader: int | None) -> Draws:
    """Format 1 kept no generators, but seeded them. `reader` is given for a stream."""
    if reader is None:
        opening, first = (mix(seed, "order", epoch, *draw) for draw in ((), (0,)))
        own = generators.from_seed(mix(seed, "sampler", epoch))
        own = {name: state for name, state in own.items() if name.endswith(".generator")}
        jumps = {1: generators.from_seed(first) | own}
        return Draws(generators.from_seed(opening) | own, jumps=jumps, digest=None)

    def torch_state(*parts: int | str) -> States:
        return {"torch": generators.from_seed(mix(seed, *parts, reader))["torch"]}

    jumps = {read + 1: torch_state("read", epoch, read) for read in range(MOST_JUMPS)}
    return Draws(generators.capture() | torch_state("open", epoch), jumps=jumps, digest=None)
