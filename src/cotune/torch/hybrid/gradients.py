"""The gradient of a model that FSDP2 has sharded, and summed over the pod."""

import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.optim import Optimizer

from cotune.collective.core.norms import Survey
from cotune.core.configuration import Setting
from cotune.core.gradients import Floats, Shapes
from cotune.torch.hybrid.heap import Heap
from cotune.torch.hybrid.pod import ShardedPod
from cotune.torch.tensors.gradients import Gradients
from cotune.torch.tensors.memory import as_shard_of, local, sharded_dim, to_array


class ShardGradients(Gradients):
    """Its arrays are of this worker's shard, padded to the shapes of the pod's first."""

    def __init__(self, model: nn.Module, optimizer: Optimizer, pod: ShardedPod) -> None:
        self._pod, self.pod_shards = pod, pod.size
        super().__init__(model, optimizer)
        self.weight = pod.size  # FSDP2 leaves a mean.
        self._heap = Heap(self.local.nbytes)

    @property
    def alternates(self) -> bool:
        """A codec's error would gather in the padding."""
        return False

    def begin(self, halved: bool = False, by_tiles: bool = True) -> None:
        self._pod.reshard()
        super().begin(halved)
        if self._is_large:
            self._heap.trim_if_grown()

    def end(self, unscale: float = 1.0) -> None:
        super().end(unscale)
        self._pod.require_summed()

    def survey_total(self, setting: Setting, step: int) -> Survey:
        norm, sketch = super().survey_total(setting, step)
        sums = torch.tensor([norm * norm, *sketch], dtype=torch.float64)
        dist.all_reduce(sums, group=self._pod.group)
        return Survey(float(sums[0].sqrt()), to_array(sums[1:].float()))

    def hand_to_optimizer(self, used_anywhere: Floats) -> None:
        views = self._views_to_lend()
        for parameter, view, used in zip(self.parameters, views, used_anywhere, strict=True):
            if used:
                values = view.data.to(parameter.dtype).contiguous()
                parameter.grad = as_shard_of(parameter, values, parameter.shape)

    def _shapes(self) -> Shapes:
        return tuple(map(self._padded, self.parameters))

    def _padded(self, parameter: Tensor) -> tuple[int, ...]:
        sizes, dim = list(parameter.shape), sharded_dim(parameter)
        sizes[dim] = -(-sizes[dim] // self.pod_shards)
        return tuple(sizes)

    def _views(self, flat: Tensor) -> list[Tensor]:
        pairs = zip(super()._views(flat), self.parameters, strict=True)
        return [view[tuple(map(slice, local(parameter).shape))] for view, parameter in pairs]
