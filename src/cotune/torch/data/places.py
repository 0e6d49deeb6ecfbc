"""Which parts of an epoch's order a step's micro-batches are."""

from collections.abc import Container
from itertools import chain, cycle, islice
from typing import NamedTuple

from cotune.torch.data.dealing import Rows

# A start and a stop, as positions.
Span = tuple[int, int]


class Places(NamedTuple):
    rows: Rows
    position: int
    # How far each micro-batch moves the position.
    size: int
    micro_batches: int

    def spans(self, ranks: Container[int] | None = None) -> list[Span]:
        """Those that these ranks take, or that any does, in order."""
        takers = islice(cycle(chain.from_iterable(self.rows)), self.micro_batches)
        places = (n for n, rank in enumerate(takers) if ranks is None or rank in ranks)
        return [(start := self.position + n * self.size, start + self.size) for n in places]
