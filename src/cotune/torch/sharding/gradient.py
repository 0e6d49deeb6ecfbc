"""The sum of the workers' gradients, of which a machine has one copy."""

from collections.abc import Iterable

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from cotune.collective.core.norms import Survey, survey
from cotune.core.configuration import Setting
from cotune.core.gradients import Floats
from cotune.torch.sharding.group import MachineGroup
from cotune.torch.tensors.flat import Copy, Packing
from cotune.torch.tensors.memory import address, to_array
from cotune.transport.segments import Segment, Window

# They stay in the cache between two passes.
_SCALED_AT_ONCE = 1 << 17


class _Widened:
    def __init__(self, values: Tensor) -> None:
        self._values = values

    def __len__(self) -> int:
        return len(self._values)

    def __getitem__(self, span: slice) -> Floats:
        return to_array(self._values[span].float())


class SharedGradient:
    """Each worker's exchange writes its shard of the sum. `scale` makes `.grad` of that."""

    def __init__(self, group: MachineGroup, summed: Segment, scaled: Segment) -> None:
        self._group, self._scaled = group, scaled
        self._packing = packing = Packing(group.packing.parameters, alignment=1)
        self.in_fp32: Floats = summed.bytes.view(np.float32)
        self.in_bf16 = summed.bytes.view(np.uint16)[: packing.size]
        self.scaled = Copy(packing, scaled.bytes.view(np.float32))
        self._window = Window(4 * packing.size)
        # What a script may write to.
        self.shown: Floats = self._window.bytes.view(np.float32)[: packing.size]
        self._shown_at = (self.shown.ctypes.data + 4 * packing.starts).tolist()
        starts = packing.starts.tolist()
        self._spans = [(starts[n] + start, starts[n] + stop) for n, start, stop in group.shard]
        self.expect(in_bf16=False)

    def expect(self, in_bf16: bool) -> None:
        halves = torch.from_numpy(self.in_bf16).view(torch.bfloat16)
        self._sum = halves if in_bf16 else torch.from_numpy(self.in_fp32)

    def take(self, indices: NDArray[np.int64], /) -> Floats:
        return to_array(self._sum[torch.from_numpy(indices)].float())

    def survey(self, setting: Setting, step: int) -> Survey:
        return survey(_Widened(self._sum), setting, step, self._group.spread)

    def scale(self, factor: float, alone: Floats) -> tuple[Floats, Floats]:
        """The scaled sum, to read and to lend. A worker that is on its own puts it in `alone`."""
        if self._group.is_active:
            self._scale(factor, self._spans, self.scaled.values)
            if self._group.gather("scale"):
                self._window.show(self._scaled)
                return self.scaled.values, self.shown
        self._scale(factor, [(0, len(alone))], alone)
        return alone, alone

    def changed(self) -> dict[int, Tensor | None]:
        """By parameter, each `.grad` that may not be its part of `scaled`."""
        gradients = enumerate(each.grad for each in self._packing.parameters)
        if not self._window.is_unwritten:
            return dict(gradients)
        at = self._shown_at
        return {n: it for n, it in gradients if it is None or it.is_sparse or address(it) != at[n]}

    def _scale(self, factor: float, spans: Iterable[tuple[int, int]], into: Floats) -> None:
        scaled = torch.from_numpy(into)
        for start, stop in spans:
            for at in range(start, stop, _SCALED_AT_ONCE):
                span = slice(at, min(at + _SCALED_AT_ONCE, stop))
                if self._sum.dtype == scaled.dtype:
                    torch.mul(self._sum[span], factor, out=scaled[span])
                else:
                    scaled[span].copy_(self._sum[span]).mul_(factor)
