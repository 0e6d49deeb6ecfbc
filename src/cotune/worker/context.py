"""What all parts of one worker share, for as long as it runs."""

import math
import random
from collections.abc import Callable
from typing import NamedTuple

from cotune.collective import OpenExchange
from cotune.core.jobs import JobSpec
from cotune.core.messages import LONGEST_WINDING_DOWN_S, WINDING_DOWN_S
from cotune.worker.placement import Placement
from cotune.worker.recorder import Recorder
from cotune.worker.recovery.holdings import Holdings
from cotune.worker.tasks import Tasks
from cotune.worker.trainer import Trainer


class Context(NamedTuple):
    placement: Placement
    trainer: Trainer
    recorder: Recorder
    tasks: Tasks
    # The global generator belongs to the user's training.
    randomness: random.Random
    open_exchange: OpenExchange
    spec: JobSpec
    holdings: Holdings
    # As `machine` in `Ports`.
    find_machine: Callable[[], int] = lambda: 0

    @property
    def has_rank_state(self) -> bool:
        return self.trainer.has_rank_state or self.holdings.job_has_rank_state

    @property
    def winding_down_s(self) -> float:
        """A rank with `state` that misses the last commit sends the whole job back."""
        longer_s = min(self.placement.grace / 8, LONGEST_WINDING_DOWN_S)
        return max(WINDING_DOWN_S, longer_s * self.has_rank_state)

    @property
    def slices(self) -> int:
        """Of a sharded job's state, as in `worker.core.slices`; else 0."""
        return getattr(self.trainer, "slices", 0)

    @property
    def may_lack_ranks(self) -> bool:
        return self.trainer.elastic and not self.has_rank_state

    @property
    def may_lose_pods(self) -> bool:
        """If the one that computes is lost too, only a checkpoint has its steps."""
        place = self.placement
        return self.may_lack_ranks and place.quorum < 1 and place.keeps_checkpoints

    @property
    def may_rest(self) -> bool:
        return self.may_lose_pods and not self.spec.even_shares

    @property
    def least(self) -> int:
        """The fewest workers with which the job trains, besides any extra ones."""
        place, share = self.placement, self.placement.quorum if self.may_lack_ranks else 1.0
        return max(1, math.ceil(round(share * (place.workers - place.extras), 6)))
