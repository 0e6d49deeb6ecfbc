"""Pools the pods' second moments, a little at a time.

A table's rare row is seen by few pods, and Adam takes a full step on the little that each has seen.
That costs several percent of the loss. So pods pool the mean of each row of a table every few
steps, and three pods or more also pool single values in turn, unless a tensor's gradient is steady.
"""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import torch
from torch import Tensor

from cotune.codecs.streaming.blocks import mixed
from cotune.core.gradients import Floats
from cotune.torch.tensors.memory import to_array

# Two pods do as well without single values.
LEAST_PODS = 3
# Of a streamed step's bits, the most for single values, and as much again for rows. At one bit,
# a value has its turn in 64 steps.
SHARE = 1 / 8
# A row has its turn no more often than once in so many steps.
_ROW_STEPS = 4
# A matrix is a table if this share of its rows has no gradient in a step that is looked at.
_IDLE_ROWS, _LOOK_EVERY = 1 / 4, 64
# Evenness is 0.64 for normal noise, and about the share of rows in use for a table. A tensor is
# steady while its running mean, with this gain, is over half of the former.
_STEADY_EVENNESS, _EVENNESS_GAIN = 1 / 3, 1 / 4
# It is judged this often, by so many values. A tensor with fewer than the last is always pooled.
_JUDGE_EVERY, _SAMPLES, _LEAST_STEADY = 16, 1024, 4096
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
    def __init__(
        self,
        parameters: Sequence[Tensor],
        optimizer: torch.optim.Optimizer,
        pending: Callable[[int], object] = lambda _: None,
    ) -> None:
        """`pending` gives a parameter's state, if a shared step has yet to commit it."""
        self._parameters, self._optimizer, self._pending = parameters, optimizer, pending
        self._sizes = dict(enumerate(parameter.numel() for parameter in parameters))
        self._values = sum(self._sizes.values())
        # Their rows, by parameter. A run names its place, so workers need not agree on these.
        self._tables: dict[int, int] = {}
        self._steps = 0
        # The sizes of those whose single values are pooled.
        self._singles, self._evenness = self._sizes, dict[int, float]()

    def find_tables(self, gradient: Floats) -> None:
        """By the gradient, as a table need not be an `nn.Embedding`."""
        self._steps, start = self._steps + 1, 0
        for index, size in self._sizes.items() if self._steps % _LOOK_EVERY == 1 else ():
            shape, start = self._parameters[index].shape, start + size
            if len(shape) == 2 and size and self._moment(index) is not None:
                is_used = gradient[start - size : start].reshape(shape).any(axis=1)
                if 0 < is_used.mean() <= 1 - _IDLE_ROWS:
                    self._tables[index] = shape[0]

    def find_steady(self, gradient: Floats) -> None:
        """Unlike idle rows, this also shows a softmax's rare classes, and a layer's rare inputs."""
        if self._steps % _JUDGE_EVERY:
            return
        start, drawn = 0, mixed(np.arange(_SAMPLES, dtype=np.uint64) + self._steps * _SAMPLES)
        for index, size in self._sizes.items():
            if size >= _LEAST_STEADY and (moment := self._moment(index)) is not None:
                at = (drawn % size).astype(np.int64)
                squares = to_array(moment.take(torch.from_numpy(at)).float())
                now = _evenness(gradient[start + at], squares)
                known = self._evenness.get(index, now)
                self._evenness[index] = known + _EVENNESS_GAIN * (now - known)
            start += size
        self._singles = {
            index: size
            for index, size in self._sizes.items()
            if self._evenness.get(index, 0) <= _STEADY_EVENNESS
        }

    def single_bits(self, bits: float) -> float:
        """What single values take of a step's `bits`."""
        exist = any(self._moment(index) is not None for index in self._singles)
        return SHARE * bits * sum(self._singles.values()) / self._values if exist else 0.0

    def row_bits(self, bits: float) -> float:
        """What the rows take of a step's `bits`."""
        return min(SHARE * bits, 8 * sum(self._tables.values()) / _ROW_STEPS / self._values)

    def part(self, bits: float, step: int, shard: int, shards: int, row_bits: float = 0) -> bytes:
        """The values and rows whose turn it is. The bits are all shards', for each weight."""
        runs, kinds = [], ((False, self._singles, bits), (True, self._tables, row_bits))
        for by_rows, sizes, its_bits in kinds:
            if not its_bits:
                continue
            steps = math.ceil(round(8 * sum(sizes.values()) / self._values / its_bits, 6))
            for index, span in _in_turn(sizes, step * shards + shard, steps * shards):
                if (rows := self._rows(index, by_rows)) is not None:
                    means = _means(to_array(rows[span].float()))
                    runs.append(_Run(index, by_rows, span.start, *_code(means)))
        return msgspec.msgpack.encode(runs) if runs else b""

    @np.errstate(invalid="ignore")
    def take(self, part: bytes | memoryview, share: float) -> None:
        """Moves toward another pod's, by its share of the batch."""
        for run in _decode(part) if part else ():
            if (whole := self._rows(run.parameter, run.by_rows)) is None:
                continue
            rows = whole[run.start :][: len(run.codes)]
            # In numpy, which fuses nothing: a pod's workers must get the same bits.
            ours = _means(values := to_array(rows.float()))
            rise = np.float32(share) * (_nearest(ours, run) - ours)
            # What the other pod has seen is spread over the row, and no value falls below zero.
            kept = np.divide(ours + rise, ours, out=np.ones_like(ours), where=rise < 0)
            columns = (
                _columns(values if ours.any() else to_array(whole.float())) if run.by_rows else 1
            )
            values *= kept[:, None]
            values += np.fmax(rise, 0)[:, None] * columns
            rows.copy_(torch.from_numpy(values))

    def _rows(self, index: int, by_rows: bool) -> Tensor | None:
        """A view of a moment. Unless `by_rows`, each value is a row."""
        moment = self._moment(index)
        return (
            moment if moment is None or by_rows else moment.as_strided((moment.numel(), 1), (1, 1))
        )

    def _moment(self, index: int) -> Tensor | None:
        parameter = self._parameters[index]
        state = self._pending(index) or self._optimizer.state.get(parameter)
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


@np.errstate(all="ignore")
def _evenness(gradient: Floats, squares: Floats) -> float:
    """The mean's square over the mean square, of the sizes that the optimizer makes of these."""
    sizes = np.abs(gradient, dtype=float) / np.sqrt(squares)
    sizes[~np.isfinite(sizes)] = 0
    return float(sizes.mean() ** 2 / (np.square(sizes).mean() or 1))


def _means(rows: Floats) -> Floats:
    """Numpy's pairwise sum has one order on every processor."""
    return rows[:, 0] if rows.shape[1] == 1 else rows.sum(axis=1) / np.float32(rows.shape[1])


@np.errstate(all="ignore")
def _columns(rows: Floats) -> Floats:
    """Each one's size over their mean. An even spread would stop the quiet ones from training."""
    sums = rows.sum(axis=0)
    return np.asarray(np.nan_to_num(sums / _means(sums[None]), nan=0, posinf=0))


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
