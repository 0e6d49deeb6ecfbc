"""The sum of the workers' gradients, of which a machine has one copy."""

from array import array
from collections.abc import Sequence

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from cotune.codecs.chunks import Chunk
from cotune.collective.core.layout import layout_of
from cotune.collective.core.norms import Survey, survey
from cotune.collective.memory import Scratch
from cotune.core.configuration import Setting
from cotune.core.gradients import Floats, Values
from cotune.torch.sharding.group import MachineGroup
from cotune.torch.tensors.flat import Copy, Ints, Packing
from cotune.torch.tensors.memory import address, to_array
from cotune.torch.tensors.rows import flat_places
from cotune.torch.tensors.scaling import scale_into
from cotune.transport.segments import Segment, Window


class SharedGradient:
    """Each worker's exchange writes its shard of the sum. `scale` makes `.grad` of that.

    That is shared too if it has `scaled` memory. Else each worker makes its own, as a script that
    steps by itself may well write to it.
    """

    def __init__(self, group: MachineGroup, summed: Segment, scaled: Segment | None) -> None:
        self._group, self._scaled = group, scaled
        self._packing = packing = Packing(group.packing.parameters, alignment=1)
        self.in_fp32: Floats = summed.bytes.view(np.float32)[: packing.size]
        self.in_bf16 = summed.bytes.view(np.uint16)[: packing.size]
        self._renew_lent()
        # Where a sharded step reads each `.grad` that has not `changed`.
        memory = scaled.bytes.view(np.float32)[: packing.size] if scaled else self._alone.values
        self.scaled = Copy(packing, memory)
        self._spans = _spans(group.tiles)

    def expect(self, in_bf16: bool) -> None:
        self._values: Values = self.in_bf16 if in_bf16 else self.in_fp32
        self._group.make_ready(self._values)
        self._alone.release()  # The activations are about to need it.
        self._sum = torch.from_numpy(self._values).view(
            torch.bfloat16 if in_bf16 else torch.float32
        )

    def take(self, indices: NDArray[np.int64], /) -> Floats:
        return to_array(self._sum[torch.from_numpy(indices)].float())

    def survey(self, setting: Setting, step: int) -> Survey:
        return survey(self._values, setting, step, self._group.spread)

    def scale(self, factor: float, spare: Floats) -> tuple[Floats, Floats]:
        """The scaled sum, to read, and to lend to the script. It may use `spare` memory."""
        if self._scaled and self._group.is_active:
            self._group.make_ready(self.scaled.values)
            self._scale(factor, self._spans, self.scaled.values)
            if self._group.gather("scale"):
                self._window.show(self._scaled)
                return self.scaled.values, self._shown
        alone = self._alone.values if self._scaled else spare
        self._scale(factor, _spans(layout_of(tuple(self._packing.shapes)).tiles), alone)
        return alone, alone

    def changed(self) -> dict[int, Tensor | None]:
        """By parameter, each `.grad` that may not be its part of `scaled`."""
        gradients = [each.grad for each in self._packing.parameters]
        if not (self._scaled and self._window.is_unwritten):
            return dict(enumerate(gradients))
        at = array("q", (self._shown.ctypes.data + 4 * self._packing.starts).tobytes())
        if flat_places(gradients) == at:
            return {}
        return {n: it for n, it in enumerate(gradients) if flat_places([it]) != at[n : n + 1]}

    def places(self, changed: dict[int, Tensor | None]) -> Ints:
        """The address of each flat `.grad`, which is 0 only if there is none."""
        places = self.scaled.address + 4 * self._packing.starts
        for index, gradient in changed.items():
            places[index] = 0 if gradient is None else address(gradient) or places[index]
        return places

    def give_up_lent(self) -> None:
        self._window.keep()
        self._renew_lent()

    def _renew_lent(self) -> None:
        size = self._packing.size
        self._window, self._alone = Window(4 * size), Scratch(size)
        self._shown: Floats = self._window.bytes.view(np.float32)[:size]

    def _scale(self, factor: float, spans: Sequence[slice], into: Floats) -> None:
        targets, sources = (
            [it[span] for span in spans] for it in (torch.from_numpy(into), self._sum)
        )
        scale_into(targets, sources, factor, past_cache=True)


def _spans(tiles: Sequence[Chunk]) -> list[slice]:
    return [slice(tile.start, tile.stop) for tile in tiles]
