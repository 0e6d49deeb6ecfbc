"""Tells a streaming pod of the others' gradients before its update, in a step that needs that."""

import struct
from collections.abc import Callable, Mapping
from typing import Protocol, runtime_checkable

import numpy as np
from msgspec.structs import replace

from cotune.core.gradients import Floats
from cotune.core.labels import Kind, Label
from cotune.worker.abilities import follows
from cotune.worker.context import Context
from cotune.worker.core.ballots import unpack
from cotune.worker.core.round import TALLY_TYPE
from cotune.worker.rounds import Rounds
from cotune.worker.trainer import Commit

_SENT_AT = struct.Struct("<d")


@runtime_checkable
class Summarises(Protocol):
    def summary_ahead(self, commit: Commit) -> bytes:
        """The pod's, if its update needs all pods'; else empty."""

    def summary_in(self, news: Floats) -> bytes:
        """A pod's, from the tally that its `update` gave."""


async def with_summaries(
    commit: Commit, context: Context, rounds: Rounds, waited: Callable[[Mapping[int, float]], None]
) -> Commit:
    """If it has `waited`, that is told when each other pod had sent its own."""
    trainer, place, stamp, plan = context.trainer, context.placement, rounds.stamp, rounds.plan
    if not (follows(trainer, Summarises) and (own := trainer.summary_ahead(commit))):
        return commit
    if place.rank == plan.pod(place.rank).head:
        rounds.parcels.post(stamp, [(Kind.SUMMARY, 0, _SENT_AT.pack(rounds.clock()) + own)])
    summaries, sent_at = {place.pod: own}, {}
    for pod in sorted(plan.pods.keys() - {place.pod}):
        # A pod that needs no summary waits for none, so its ballot comes instead.
        either = Label(Kind.SUMMARY, pod, 0), Label(Kind.BALLOT, pod, 0)
        _, label, payload = await rounds.parcels.wait_for(stamp, *either)
        if label.kind is Kind.SUMMARY:
            (sent_at[pod],) = _SENT_AT.unpack_from(payload)
            summaries[pod] = bytes(payload[_SENT_AT.size :])
        else:
            ballot = unpack(payload)
            sent_at[pod] = ballot.sent_at
            summaries[pod] = trainer.summary_in(np.frombuffer(ballot.vote.tally, TALLY_TYPE))
    waited(sent_at)
    return replace(commit, summaries=summaries)
