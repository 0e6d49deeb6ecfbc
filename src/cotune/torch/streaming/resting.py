"""Brings a small tensor to rest once its rate is 0, by landing its distance whole.

It shares a block with tensors that train on, and their coding error would keep it moving. The coder
leaves alone only what has no distance at all.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from torch import Tensor
from torch.optim import Optimizer

from cotune.codecs.streaming.layout import LARGE_TENSOR, Shard
from cotune.torch.streaming.weights import PodWeights

# So many go in one step, as they cross with its votes.
_MOST_TENSORS = 16


def take_distances(
    weights: PodWeights, parameters: Sequence[Tensor], optimizer: Optimizer
) -> dict[int, bytes]:
    """After an update, with which this is taken back."""
    groups = [group for group in optimizer.param_groups if group.get("lr") == 0]
    if len(groups) in (0, len(optimizer.param_groups)):
        return {}
    held = {id(it) for group in groups for it in group["params"] if it.numel() < LARGE_TENSOR}
    own, agreed = weights.own.flat, weights.agreed.flat
    apart = [n for n, it in enumerate(parameters) if id(it) in held and (own[n] != agreed[n]).any()]
    distances = {n: (own[n] - agreed[n]).tobytes() for n in apart[:_MOST_TENSORS]}
    if distances:
        weights.drop_distances(distances)
    return distances


def land(
    by_pod: Mapping[int, Mapping[int, bytes]], shares: Mapping[int, float], held: Sequence[Shard]
) -> None:
    """A move of the outer update, which whoever holds the first shard makes."""
    for shard in (it for it in held if not it.number):
        for pod, distances in sorted(by_pod.items()):
            for index, distance in distances.items():
                move = np.frombuffer(distance, np.float32) * np.float32(shares[pod])
                for weights in shard.own[index], shard.agreed[index]:
                    np.add(weights, move, out=weights, where=move != 0)
