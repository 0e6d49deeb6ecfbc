"""What only one pod holds of a streaming job's checkpoint. journal/pod-state.md has the reasons.

The shared shards come from one pod, and name all pods. Each other pod adds a shard with its own
optimizer. An export, or a busy script's snapshot, is made with no settling. There every pod adds
one, with its distance too.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import torch
from torch import Tensor

from cotune.core.errors import InputError
from cotune.storage.checkpoints.weights import UNSETTLED
from cotune.torch.checkpoint import snapshots
from cotune.torch.tensors.memory import places_among
from cotune.worker.trainer import Blob


class Pods(NamedTuple):
    """The pods that were apart when a state was saved."""

    # The one whose optimizer the shared shards hold.
    first: int
    # Of the batch, by pod.
    shares: dict[int, float]
    # The mean of several states of this optimizer is known to be a sound state.
    can_average: bool
    is_settled: bool

    @property
    def with_shard(self) -> list[int]:
        return sorted(pod for pod in self.shares if pod != self.first or not self.is_settled)

    def header(self) -> dict[str, Any]:
        return {"pods": self._asdict(), snapshots.POD_SHARDS: len(self.with_shard)}


class PodShards:
    def __init__(self, weights: Sequence[Tensor]) -> None:
        self._weights = weights
        # A streaming worker sets these. The second gives its distance at its share, by weight.
        self.pods: Callable[[], Pods | None] = lambda: None
        self.unlanded: Callable[[], Mapping[Tensor, Tensor]] = dict
        # The pod whose optimizer the next load takes. None: one state stands for all pods'.
        self.wanted: int | None = None

    def header(self, tree: Mapping[str, Any]) -> dict[str, Any]:
        if not (pods := self.pods()):
            return {}
        if pods.is_settled or "latest" in tree:
            return pods.header()
        # For `cotune export`, which has no model by which to number the weights.
        return pods.header() | {UNSETTLED: places_among(self._weights, tree["parts"]["model"])}

    def pack(self, step: int, optimizer: Mapping[str, Any]) -> list[Blob]:
        pods, unlanded = self.pods(), self.unlanded()
        assert pods
        moves = {n: unlanded[it] for n, it in enumerate(self._weights) if it in unlanded}
        return snapshots.pod_shard(step, pods.first, {"optimizer": optimizer, "moves": moves})

    def take(self, tree: dict[str, Any]) -> list[Mapping[int, Tensor]]:
        """Gives an unpacked state the optimizer to load. Returns what is to `land` after that."""
        if "pods" not in tree:
            return []
        pods, progress, parts = Pods(**tree["pods"]), tree["progress"], tree["parts"]
        found = tree.get(snapshots.OF_PODS, {})
        saved = {pod: its for (step, pod), its in sorted(found.items()) if step == progress["step"]}
        optimizers = {pods.first: parts["optimizer"]}
        optimizers |= {pod: its["optimizer"] for pod, its in saved.items()}
        if self.wanted is not None:
            parts["optimizer"] = optimizers[self.wanted]
        elif not found:  # Its owner has deleted them, as the refusal below offers.
            progress["dropped_distances"] += 0 if pods.is_settled else len(pods.shares)
        elif missing := sorted(set(pods.with_shard) - saved.keys()):
            raise InputError(
                f"the export lacks what the streaming pods {missing} held at step "
                f"{progress['step']}. Copy the pod-*.shard files from their machines. If those are "
                "lost, delete all such files, and the job resumes without what they held"
            )
        elif pods.can_average:
            parts["optimizer"] = mean_of(optimizers, pods.shares)
        return [its["moves"] for its in saved.values()]

    def land(self, moves: Sequence[Mapping[int, Tensor]], latest: dict[int, Tensor] | None) -> None:
        """On the `latest` weights, if the model holds their average."""
        for number, weight in enumerate(self._weights):
            its = [each[number] for each in moves if number in each]
            if its and latest:
                latest[number] = sum(its, latest[number])
            elif its:
                weight.data.copy_(sum(its, weight.data))

    def choose(self, first_shard: Blob, pod: int, active_pods: set[int]) -> set[int]:
        """Pods that stream on as they were each take their own. Gives the shards not needed."""
        shared, header = snapshots.header_of(first_shard, "pods")
        if not (header and (pods := Pods(**header)).shares.keys() == active_pods):
            return set()
        self.wanted = pod
        others = {index for index, other in enumerate(pods.with_shard, shared) if other != pod}
        return others if pods.is_settled else set()


def mean_of(optimizers: Mapping[int, Any], shares: Mapping[int, float]) -> dict[str, Any]:
    """So momentum passes each sample on at the weight that it would have had in its pod."""
    pods, state = sorted(shares), {}
    for number in sorted({number for pod in pods for number in optimizers[pod]["state"]}):
        held = {pod: its for pod in pods if (its := optimizers[pod]["state"].get(number))}
        state[number] = mean = dict(next(iter(held.values()), {}))
        total = sum(shares[pod] for pod in held)
        for name, first in mean.items():
            values = {pod: its.get(name) for pod, its in held.items()}
            are_moments = name != "step" and all(map(_is_real, values.values()))
            if are_moments and not all(torch.equal(first, it) for it in values.values()):
                # A product and then a sum, which all processors round alike.
                terms = [value * (shares[pod] / total) for pod, value in values.items()]
                mean[name] = sum(terms[1:], terms[0])
    return {**optimizers[pods[0]], "state": state}


def _is_real(value: object) -> bool:
    return isinstance(value, Tensor) and value.is_floating_point()
