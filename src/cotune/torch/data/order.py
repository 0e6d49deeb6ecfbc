"""An epoch's order: drawn from the script's own generators, in a way that can be replayed."""

from collections.abc import Callable, Iterable, Iterator
from copy import copy
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeVar

import msgspec

from cotune.torch.contents import digest
from cotune.torch.data.contract import OtherOrder
from cotune.torch.generators import Generators, States, mix

T = TypeVar("T")

# Each adds 3 kB to a rank's own part of a checkpoint, which must fit in one message.
MOST_JUMPS = 128
SAMPLED_INDICES = 64
_END = object()


@dataclass
class Loaded:
    """An item of an order that gives batches, not indices."""

    # None if the loader does not tell.
    samples: int | None
    batch: Any


class Draws(msgspec.Struct):
    """What an epoch's order has drawn. Read 0 opens a sampler or stream; the rest advance it."""

    opening: States
    # Generators of which the order has a copy to itself, so that the script's draws leave it be.
    private: set[str] = msgspec.field(default_factory=set)
    # By read: the generators that something else, such as dropout, had moved since the last one.
    jumps: dict[int, States] = msgspec.field(default_factory=dict)
    drawn_from: set[str] = msgspec.field(default_factory=set)
    reads: int = 0
    # Of what those reads gave. None if a replay will not read in the same way.
    digest: int | None = 0
    # It covers only so many of a batch's indices, evenly spread. Up to 0.2.0 it covered all.
    sampled: int = 0
    # The script's generators are another rank's, and so already past this many reads.
    passed: int = 0
    # The generators that `set_epoch` moved, as it found them.
    told: States = msgspec.field(default_factory=dict)
    # Releases up to 0.4.0 did not note it.
    epoch: int | None = None

    @property
    def is_lazy(self) -> bool:
        """Whether it drew between the script's own draws, so that other batches would differ."""
        return max(self.jumps, default=0) > 1

    def fold(self, items: Iterable[object], so_far: int = 0) -> int:
        """The digest after these items."""
        for item in items:
            so_far = mix(so_far, digest(self._shown(item)))
        return so_far

    def _shown(self, item: object) -> object:
        if type(item) is list and self.sampled:
            return [len(item), *item[:: 1 + len(item) // self.sampled]]
        return item.batch if isinstance(item, Loaded) else item


class Order(Iterator[Any]):
    """Replays the reads in `draws` without moving the script's generators, and then adds to them.

    If `replaying`, so does its opening. The first `checked` items must come as they did.
    Once it is open, a `stock` sampler draws from PyTorch's generators alone.
    """

    def __init__(
        self,
        generators: Generators,
        draws: Draws,
        opener: Callable[[], Iterator[Any]],
        *,
        checked: float,
        replaying: bool,
        stock: bool,
    ) -> None:
        # The script's generators that the last read drew from, as it left them.
        self.moved: States = {}
        # One that the script makes or replaces from now on is not the order's to lend.
        self._generators, self._draws, self._checked = copy(generators), draws, checked
        self._left = dict(draws.opening)
        self._reads = self._digest = 0
        self._ended = False
        self._source = self._read(opener, replaying)
        self._note(None)
        if stock:
            self._generators = generators.of_torch()

    def __next__(self) -> Any:
        if (item := self._next(replaying=False)) is _END:
            raise StopIteration
        return item

    def replay(self) -> Iterator[Any]:
        while (item := self._next(replaying=True)) is not _END:
            yield item

    def skip(self, items: int) -> None:
        """As in a replay. It swaps the generators only where they jumped."""
        end = self._reads + items
        while self._reads < end and not self._ended:
            stop = min([end, *(read for read in self._draws.jumps if read > self._reads)])
            self._read(partial(self._advance, stop - self._reads), True)

    def _next(self, replaying: bool) -> Any:
        return _END if self._ended else self._read(partial(self._advance, 1), replaying)

    def _advance(self, items: int) -> Any:
        for _ in range(items):
            item = next(self._source, _END)
            self._ended = item is _END
            self._note(item if self._reads <= self._checked and not self._ended else None)
            if self._ended:
                break
        return item

    def _read(self, read: Callable[[], T], replaying: bool) -> T:
        draws, number, own = self._draws, self._reads, self._generators.capture()
        live = not replaying and number >= max(draws.reads, draws.passed)
        if live and sum(map(len, draws.jumps.values())) >= MOST_JUMPS:
            self._stop_sharing(own)
        left = self._left = own | self._left | draws.jumps.get(number, {})
        lent = {n: left[n] for n in own if (n in draws.private or not live) and left[n] != own[n]}
        self._generators.restore(lent)
        result = read()
        before, after = own | lent, self._generators.capture()
        self._generators.restore({name: own[name] for name in (lent if live else own)})
        self.moved = {}
        for name in own:
            if after[name] != before[name]:
                if before[name] != left[name]:
                    draws.jumps.setdefault(number, {})[name] = before[name]
                left[name] = after[name]
                draws.drawn_from.add(name)
                if live and name not in lent:
                    self.moved[name] = after[name]
        return result

    def _stop_sharing(self, own: States) -> None:
        draws = self._draws
        moved = {name for name in own.keys() - draws.private if own[name] != self._left.get(name)}
        if moved:
            draws.private |= moved
            draws.jumps[self._reads] = self._generators.branches({n: own[n] for n in moved}, -1)

    def _note(self, item: object) -> None:
        draws = self._draws
        self._reads += 1
        if item is not None:
            self._digest = draws.fold([item], self._digest)
        if self._reads > draws.reads:
            draws.reads, draws.digest = self._reads, self._digest
        elif draws.digest not in (None, self._digest) and (
            self._reads in (draws.reads, self._checked + 1) or self._ended
        ):
            raise OtherOrder
