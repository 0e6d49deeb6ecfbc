"""Faults that a scenario schedules, or draws at random."""

import random
from collections.abc import Iterator, Mapping, Sequence
from typing import Literal

from msgspec import Struct

Action = Literal["kill", "pause", "isolate", "wipe", "rollback", "skew"]
NodeKind = Literal["controller", "store", "monitor", "worker"]
# Which of an isolated node's packets are lost: all, those that it receives, or those that it sends.
Direction = Literal["both", "in", "out"]

STORE_NODES = 3
# `rollback` restores the disk as it was this long before the fault.
ROLLBACK_AGE = 60.0
MAX_RANDOM_SKEW = 3600.0


class Target(Struct, frozen=True):
    kind: NodeKind
    # A replica, store node, pod or rank; for controllers also "leader" or "all".
    which: int | Literal["leader", "all"]
    job: str | None = None

    def __str__(self) -> str:
        return ":".join(str(part) for part in (self.kind, self.job, self.which) if part is not None)


class ScheduledFault(Struct, frozen=True, kw_only=True):
    at: float
    do: Action
    target: Target
    # Then the node is restarted, resumed, reconnected or set right. None: never.
    duration: float | None
    direction: Direction = "both"
    # Seconds added to the node's clock, for `skew`.
    by: float = 0.0
    # Drawn at random. Such a fault waits while it would leave most nodes of a kind with lost disks.
    drawn: bool = False

    @property
    def loses_disk(self) -> bool:
        return self.do in ("wipe", "rollback")

    @property
    def label(self) -> str:
        """The action as the history names it."""
        return self.do if self.direction == "both" else f"{self.do}-{self.direction}"


class RandomFaults(Struct, frozen=True, kw_only=True):
    """`count` faults, a mean of `every` apart, each lasting up to `longest`. They may overlap."""

    count: int
    start: float
    every: float
    longest: float
    actions: tuple[Action, ...]
    kinds: tuple[NodeKind, ...]

    def draw(
        self, seed: int, nodes: Mapping[NodeKind, int], workers: Mapping[str, int]
    ) -> Iterator[ScheduledFault]:
        """`nodes` counts the nodes of each kind but workers; `workers` counts each job's."""
        draws = random.Random(f"{seed}/faults")
        directions: Sequence[Direction] = ("both", "both", "in", "out")
        at = self.start
        for _ in range(self.count):
            at += self.every * draws.uniform(0.5, 1.5)
            do = draws.choice(self.actions)
            yield ScheduledFault(
                at=at,
                do=do,
                target=_draw_target(draws, draws.choice(self.kinds), nodes, workers),
                duration=self.longest * draws.uniform(0.1, 1),
                direction=draws.choice(directions) if do == "isolate" else "both",
                by=draws.uniform(-MAX_RANDOM_SKEW, MAX_RANDOM_SKEW) if do == "skew" else 0.0,
                drawn=True,
            )


def _draw_target(
    draws: random.Random, kind: NodeKind, nodes: Mapping[NodeKind, int], workers: Mapping[str, int]
) -> Target:
    """Leaders and job leads are hit half of the time, since most can go wrong there."""
    hit_leader = draws.random() < 0.5
    if kind == "worker":
        job = draws.choice(list(workers))
        return Target(kind, 0 if hit_leader else draws.randrange(workers[job]), job)
    if kind == "controller" and hit_leader:
        return Target(kind, "leader")
    return Target(kind, draws.randrange(nodes[kind]))
