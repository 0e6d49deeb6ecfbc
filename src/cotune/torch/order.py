"""An epoch's order: drawn from the script's own generators, in a way that can be replayed."""

from collections.abc import Callable, Iterator
from typing import Any, TypeVar

import msgspec

from cotune.core.errors import InputError
from cotune.torch.contents import digest
from cotune.torch.generators import Generators, States, mix

T = TypeVar("T")

# Each adds 3 kB to a rank's own part of a checkpoint, which must fit in one message.
MOST_JUMPS = 128
_END = object()


class Draws(msgspec.Struct):
    """What an epoch's order has drawn. Read 0 opens a sampler or stream; the rest advance it."""

    opening: States
    # Generators of which the order has a copy to itself, so that the script's draws leave it be.
    private: set[str] = msgspec.field(default_factory=set)
    # By read: the generators that something else, such as dropout, had moved since the last one.
    jumps: dict[int, States] = msgspec.field(default_factory=dict)
    drawn_from: set[str] = msgspec.field(default_factory=set)
    reads: int = 0
    # Of the indices in those reads. None if a replay will not read them in the same way.
    digest: int | None = 0


class Order(Iterator[Any]):
    """Replays the reads in `draws` without moving the script's generators, and then adds to them.

    `replaying` extends the replay for as long as it is set.
    """

    def __init__(
        self,
        generators: Generators,
        draws: Draws,
        opener: Callable[[], Iterator[Any]],
        *,
        of_indices: bool,
        replaying: bool,
    ) -> None:
        self.replaying = replaying
        self._generators, self._draws, self._of_indices = generators, draws, of_indices
        self._left = dict(draws.opening)
        self._reads = self._digest = 0
        self._ended = False
        self._source = self._read(opener)
        self._note(None)

    def __next__(self) -> Any:
        if not self._ended:
            item = self._read(lambda: next(self._source, _END))
            self._ended = item is _END
            self._note(None if self._ended or not self._of_indices else item)
        if self._ended:
            raise StopIteration
        return item

    def _read(self, read: Callable[[], T]) -> T:
        draws, own = self._draws, self._generators.capture()
        live = not self.replaying and self._reads >= draws.reads
        if live and sum(map(len, draws.jumps.values())) >= MOST_JUMPS:
            self._stop_sharing(own)
        left = self._left = own | self._left | draws.jumps.get(self._reads, {})
        lent = {name: left[name] for name in own if name in draws.private or not live}
        lent = {name: state for name, state in lent.items() if state != own[name]}
        self._generators.restore(lent)
        result = read()
        before, after = own | lent, self._generators.capture()
        self._generators.restore({name: own[name] for name in (lent if live else own)})
        for name in own:
            if after[name] != before[name]:
                if before[name] != left[name]:
                    draws.jumps.setdefault(self._reads, {})[name] = before[name]
                left[name] = after[name]
                draws.drawn_from.add(name)
        return result

    def _stop_sharing(self, own: States) -> None:
        draws = self._draws
        moved = {name for name in own.keys() - draws.private if own[name] != self._left.get(name)}
        if moved:
            draws.private |= moved
            draws.jumps[self._reads] = self._generators.branches({n: own[n] for n in moved}, -1)

    def _note(self, indices: object) -> None:
        draws = self._draws
        self._reads += 1
        if indices is not None:
            self._digest = mix(self._digest, digest(indices))
        if self._reads > draws.reads:
            draws.reads, draws.digest = self._reads, self._digest
        elif draws.digest not in (None, self._digest) and (
            self._reads == draws.reads or self._ended
        ):
            raise InputError(
                "the sampler does not repeat the order of the checkpoint's epoch, so the job "
                "cannot resume in the middle of it; give it the same batches, and let its order "
                "follow set_epoch or a generator"
            )
