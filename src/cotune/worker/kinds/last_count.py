"""Tells a streaming pod the job's count before its update, in a step that ends its epoch."""

import math
import struct
from typing import Protocol, runtime_checkable

import numpy as np
from msgspec.structs import replace

from cotune.collective.core.plan import Plan
from cotune.core.gradients import Floats
from cotune.core.labels import Kind, Label
from cotune.worker.abilities import follows
from cotune.worker.context import Context
from cotune.worker.core.ballots import unpack
from cotune.worker.core.round import TALLY_TYPE
from cotune.worker.rounds import Rounds
from cotune.worker.trainer import Assignment, Commit

_COUNT = struct.Struct("<d")


@runtime_checkable
class EndsEpochs(Protocol):
    def last_count(self, tally: Floats) -> float:
        """The count in a pod's tally if its epoch ends there, and else 0."""

    def count_in(self, news: Floats) -> float:
        """A pod's, from the tally that its `update` gave."""


async def with_divisor(
    commit: Commit, context: Context, rounds: Rounds, plan: Plan, assignment: Assignment
) -> Commit:
    trainer, place, stamp = context.trainer, context.placement, rounds.stamp
    if not (follows(trainer, EndsEpochs) and (own := trainer.last_count(commit.tally))):
        return commit
    if place.rank == plan.pod(place.rank).head:
        rounds.parcels.post(stamp, [(Kind.COUNT, 0, _COUNT.pack(own))])
    counts = [own]
    for pod in sorted(plan.pods.keys() - {place.pod}):
        # A pod that needs no count waits for none, so its ballot comes instead.
        either = Label(Kind.COUNT, pod, 0), Label(Kind.BALLOT, pod, 0)
        _, label, payload = await rounds.parcels.wait_for(stamp, *either)
        if label.kind is Kind.COUNT:
            counts += _COUNT.unpack(payload)
        else:
            counts.append(trainer.count_in(np.frombuffer(unpack(payload).vote.tally, TALLY_TYPE)))
    divisor = assignment.landing_shares()[place.pod] * math.fsum(filter(math.isfinite, counts))
    return replace(commit, divisor=divisor)
