"""What all parts of one worker share, for as long as it runs."""

import random
from typing import NamedTuple

from cotune.collective import OpenExchange
from cotune.worker.placement import Placement
from cotune.worker.recorder import Recorder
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
    # The size, in fp32, of the gradient that the exchange is planned for.
    gradient_bytes: int
    offers_local_steps: bool = False
