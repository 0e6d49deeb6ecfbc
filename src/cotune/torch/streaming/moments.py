"""Pools the pods' second moments, a little at a time.

A table's rare row is seen by few pods, and Adam takes a full step on the little that each has seen.
That costs several percent of the loss. So pods pool the mean of each row of a table every few
steps, and three pods or more also pool all single values, in turn.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import torch
from torch import Tensor

from cotune.core.gradients import Floats
from cotune.torch.tensors.memory import to_array

# Two pods do as well without single values.
LEAST_PODS = 3
# Of a streamed step's bits, for single values, and at most as much again for rows. At one bit,
# every value has its turn in 64 steps.
SHARE = 1 / 8
# A row has its turn no more often than once in so many steps.
_ROW_STEPS = 4
# A matrix is a table if this share of its rows has no gradient in a step that is looked at.
_IDLE_ROWS, _LOOK_EVERY = 1 / 4, 64
# As Adam, Adagrad and RMSprop name them.
_KEYS = "exp_avg_sq", "sum", "square_avg"
# A value goes as the quarter of an octave in which it lies, counted up from a floor that leaves
# room for the largest. The lowest code stands for all below it too.
_FINER_BITS, _UNKNOWN = 21, 255


class _Run(NamedTuple):
    """Of one parameter's single values, or of its rows' means."""

    parameter: int
    by_rows: bool
    start: int
    floor: int
    codes: bytes


_decode = msgspec.msgpack.Decoder(list[_Run]).decode


class Moments:
    def __init__(self, parameters: Sequence[Tensor], optimizer: torch.optim.Optimizer) -> None:
        self._parameters, self._optimizer = parameters, optimizer
        self._sizes = dict(enumerate(parameter.numel() for parameter in parameters))
        self._values = sum(self._sizes.values())
        # Their rows, by parameter. A run names its place, so workers need not agree on these.
        self._tables: dict[int, int] = {}
        self._steps = 0

    def exist(self) -> bool:
        return any(self._moment(index) is not None for index in self._sizes)

    def find_tables(self, gradient: Floats) -> None:
        """By the gradient, as a table need not be an `nn.Embedding`."""
        self._steps, start = self._steps + 1, 0
        for index, size in self._sizes.items() if self._steps % _LOOK_EVERY == 1 else ():
            shape, start = self._parameters[index].shape, start + size
            if len(shape) == 2 and size and self._moment(index) is not None:
                is_used = gradient[start - size : start].reshape(shape).any(axis=1)
                if 0 < is_used.mean() <= 1 - _IDLE_ROWS:
                    self._tables[index] = shape[0]

    def row_bits(self, bits: float) -> float:
        """What the rows take of a step's `bits`."""
        return min(SHARE * bits, 8 * sum(self._tables.values()) / _ROW_STEPS / self._values)

    def part(self, bits: float, step: int, shard: int, shards: int, row_bits: float = 0) -> bytes:
        """The values and rows whose turn it is. The bits are all shards', for each weight."""
        runs = []
        for by_rows, sizes, its_bits in (False, self._sizes, bits), (True, self._tables, row_bits):
            if not its_bits:
                continue
            steps = math.ceil(round(8 * sum(sizes.values()) / self._values / its_bits, 6))
            for index, span in _in_turn(sizes, step * shards + shard, steps * shards):
                if (rows := self._rows(index, by_rows)) is not None:
                    runs.append(_Run(index, by_rows, span.start, *_code(_means(rows[span]))))
        return msgspec.msgpack.encode(runs) if runs else b""

    @np.errstate(invalid="ignore")
    def take(self, part: bytes | memoryview, share: float) -> None:
        """Moves toward another pod's, by its share of the batch."""
        for run in _decode(part) if part else ():
            if (rows := self._rows(run.parameter, run.by_rows)) is None:
                continue
            rows = rows[run.start :][: len(run.codes)]
            # In numpy, which fuses nothing: a pod's workers must get the same bits.
            values, ours = to_array(rows.float()), _means(rows)
            rise = np.float32(share) * (_nearest(ours, run) - ours)
            # What the other pod has seen is spread over the row, and no value falls below zero.
            kept = np.divide(ours + rise, ours, out=np.ones_like(ours), where=rise < 0)
            rows.copy_(torch.from_numpy(values * kept[:, None] + np.fmax(rise, 0)[:, None]))

    def _rows(self, index: int, by_rows: bool) -> Tensor | None:
        """A view of a moment. Unless `by_rows`, each value is a row."""
        moment = self._moment(index)
        return (
            moment if moment is None or by_rows else moment.as_strided((moment.numel(), 1), (1, 1))
        )

    def _moment(self, index: int) -> Tensor | None:
        parameter = self._parameters[index]
        state = self._optimizer.state.get(parameter)
        # Centred RMSprop takes the root of its moment less a square, which must stay smaller.
        if not isinstance(state, Mapping) or "grad_avg" in state:
            return None
        moment = next((state[key] for key in _KEYS if key in state), None)
        return (
            moment.detach() if isinstance(moment, Tensor) and _is_like(moment, parameter) else None
        )


def _in_turn(sizes: Mapping[int, int], turn: int, turns: int) -> Iterator[tuple[int, slice]]:
    """One of so many equal stretches of all of these, by the parameters that it covers."""
    total = sum(sizes.values())
    start, stop = (total * (turn % turns + edge) // turns for edge in (0, 1))
    for index, size in sorted(sizes.items()):
        if max(start, 0) < min(stop, size):
            yield index, slice(max(start, 0), min(stop, size))
        start, stop = start - size, stop - size


def _means(rows: Tensor) -> Floats:
    """A running sum has one order on every processor."""
    values = to_array(rows.float())
    return np.asarray(values.cumsum(axis=1)[:, -1] / np.float32(values.shape[1]))


def _code(values: Floats) -> tuple[int, bytes]:
    levels, is_known = np.abs(values).view(np.int32) >> _FINER_BITS, np.isfinite(values)
    floor = max(int(levels.max(initial=0, where=is_known)) - (_UNKNOWN - 1), 0)
    codes = np.where(is_known, np.maximum(levels - floor, 0), _UNKNOWN)
    return floor, codes.astype(np.uint8).tobytes()


def _nearest(ours: Floats, run: _Run) -> Floats:
    """Theirs, as near to ours as its code allows. A rounded value would hold all pods there."""
    told = np.frombuffer(run.codes, np.uint8).astype(np.int32)
    least, beyond = ((run.floor + told + more) << _FINER_BITS for more in (0, 1))
    theirs = ours.view(np.int32).clip(least * (told > 0), beyond - 1).view(np.float32)
    return np.where(told == _UNKNOWN, ours, theirs)


def _is_like(moment: Tensor, parameter: Tensor) -> bool:
    return (
        moment.is_floating_point()
        and (moment.shape, moment.layout) == (parameter.shape, torch.strided)
        and moment.stride() == torch.empty_like(moment, device="meta").stride()
    )
