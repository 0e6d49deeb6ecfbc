"""Streaming pods go back to one optimizer: the mean of theirs, as at a resume on other pods.

A pod's momentum has its own noise, which only the other pods' cancels, and for which no second
moment allows. One worker takes the mean, part by part, and its own state stays as it is. So the
job is either still apart or united, wherever a fault comes. journal/leaving-streaming.md has more.
"""

from collections.abc import Mapping, Sequence
from typing import Any

from cotune.torch.checkpoint import snapshots
from cotune.torch.checkpoint.pod_shards import mean_of
from cotune.torch.checkpoint.state import TrainingState
from cotune.worker.trainer import Blob, Snapshot

# An optimizer's `state`, by the numbers of its parameters.
Moments = dict[int, Any]


def can_average(state: TrainingState) -> bool:
    return bool((pods := state.pod_shards.pods()) and pods.can_average)


def lend_part(state: TrainingState, part: int, parts: int) -> list[Blob]:
    return snapshots.pod_shard(state.progress.step, part, _part(state, part, parts))


def mean_of_part(
    state: TrainingState, part: int, parts: int, of_others: Mapping[int, Blob]
) -> Moments:
    """`of_others` has what each other pod's `lend_part` gave."""
    pods = state.pod_shards.pods()
    assert pods
    held = {pod: snapshots.pod_tree(its) for pod, its in of_others.items()}
    held[pods.first] = _part(state, part, parts)
    moments: Moments = mean_of(held, {pod: pods.shares[pod] for pod in held})["state"]
    return moments


def lend_united(
    state: TrainingState, moments: Moments, shards: int, snapshot: Snapshot | None = None
) -> list[Sequence[Blob]]:
    """The shared shards, with any `moments` in place of this pod's."""
    if snapshot:
        tree = snapshots.unpack([b"".join(parts) for parts in snapshot.shards])[0]
    else:
        tree = state.shared_tree()
    if moments:
        united = {"state": dict(sorted(moments.items()))}
        tree["parts"]["optimizer"] = {**tree["parts"]["optimizer"], **united}
    return [*snapshots.parts(tree, range(shards), shards).values()]


def _part(state: TrainingState, part: int, parts: int) -> dict[str, Moments]:
    held = state.optimizer_state()[1]["state"]
    return {"state": {number: its for number, its in held.items() if number % parts == part}}
