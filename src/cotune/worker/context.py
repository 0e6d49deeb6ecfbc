"""What all parts of one worker share, for as long as it runs."""

import math
import random
from typing import NamedTuple

from cotune.collective import OpenExchange
from cotune.core.jobs import JobSpec
from cotune.worker.placement import Placement
from cotune.worker.recorder import Recorder
from cotune.worker.saving.holdings import Holdings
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

    @property
    def least(self) -> int:
        """The fewest workers with which the job trains."""
        share = self.placement.quorum if self.trainer.elastic else 1.0
        return max(1, math.ceil(round(share * self.placement.workers, 6)))
