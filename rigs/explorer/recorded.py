"""A schedule kept as its list of faults.

Faults and the network draw from one generator, so a seed gives other faults once the protocol has
another message. A recorded fault keeps its time, its ranks and its length whatever is sent.
"""

from collections.abc import Callable, Iterable
from pathlib import Path
from random import Random
from typing import Any, NamedTuple

import msgspec


class Fault(NamedTuple):
    at: float
    name: str
    # What it drew, in order: its ranks, its length and so on.
    draws: list[Any]


class Schedule(msgspec.Struct):
    """The seed and the options are those of `explore`, and give the job."""

    seed: int
    options: dict[str, bool]
    faults: list[Fault]


class Draws:
    """Stands in for a generator. It gives the `recorded` values first, and notes all it gives."""

    def __init__(self, random: Random, recorded: Iterable[Any] = ()) -> None:
        self._random, self._recorded = random, iter(recorded)
        self.given: list[Any] = []

    def __getattr__(self, method: str) -> Callable[..., Any]:
        def draw(*args: Any) -> Any:
            # It draws all the same, so that the network's delays are those of the first run.
            self.given.append(next(self._recorded, getattr(self._random, method)(*args)))
            return self.given[-1]

        return draw


def read_schedules(path: Path) -> list[Schedule]:
    """One on each line, as `benchmarks/explore.py --keep` writes them."""
    return msgspec.json.Decoder(Schedule).decode_lines(path.read_bytes())
