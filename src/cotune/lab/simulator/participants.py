"""Which of a simulated job's workers are there, which are in its generation, and who leads."""

import math

from cotune.core.jobs import JobSpec
from cotune.lab.simulator.world import Nodes
from cotune.transport.mesh import SILENT_TICKS
from cotune.transport.mesh import TICK_S as LINK_TICK_S
from cotune.worker.core.heartbeat import TICK_S
from cotune.worker.core.quotas import Quotas
from cotune.worker.core.round_roster import LOST_AFTER_S
from cotune.worker.placement import QUORUM
from cotune.worker.trainer import Assignment

# From a worker's death, or the start of its silence, until the lead goes on without it.
DEAD_S = LOST_AFTER_S + TICK_S / 2
SILENT_S = (SILENT_TICKS + 1) * LINK_TICK_S + TICK_S / 2


class Participants:
    def __init__(self, spec: JobSpec) -> None:
        self._spec, self._everyone = spec, frozenset(range(spec.workers))
        self._nodes = Nodes(spec.workers)
        self._least = math.ceil(QUORUM * spec.workers)
        # By rank that is away, when it counts as lost.
        self._lost_at: dict[int, float] = {}
        self.lead = 0
        self.ranks = self._everyone
        # Those that hold the job's last step.
        self.holders: frozenset[int] = frozenset()
        self._quotas: Quotas | None = None

    @property
    def present(self) -> frozenset[int]:
        return self._everyone.difference(self._lost_at)

    @property
    def absent(self) -> tuple[int, ...]:
        return tuple(sorted(self._everyone - self.ranks))

    @property
    def is_whole(self) -> bool:
        return not self._lost_at or self.ranks.isdisjoint(self._lost_at)

    def fail(self, now: float, rank: int, dies: bool) -> float:
        """Returns when it counts as lost."""
        self._nodes.fail(rank)
        lost_at = now + (DEAD_S if dies else SILENT_S)
        self._lost_at[rank] = min(lost_at, self._lost_at.get(rank, math.inf))
        if dies:
            self.holders -= {rank}
        return lost_at

    def heal(self, rank: int) -> None:
        self._nodes.heal(rank)
        if self._nodes.is_up(rank):
            del self._lost_at[rank]

    def can_start(self, now: float) -> bool:
        """All that are away are lost, and the rest are enough."""
        if not self._lost_at:
            return True
        present = self.present
        is_settled = max(self._lost_at.values()) <= now
        return is_settled and len(present) >= self._least and bool(present & self.holders)

    def rendezvous(self) -> None:
        self.ranks = self.present
        is_short = self.ranks != self._everyone
        ranks, spec = sorted(self.ranks), self._spec
        self._quotas = Quotas(spec.workers, ranks, spec.keeps_batch) if is_short else None

    def shares(self, accumulation: int) -> tuple[int, float]:
        """The most micro-batches that a worker does, and the batch over the setting's."""
        if self._quotas is None:
            return accumulation, 1.0
        quotas = self._quotas.of(accumulation)
        return max(quotas), Assignment((), quotas).share(accumulation)
