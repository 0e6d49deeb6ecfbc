"""What a streaming pod tells the others of a step, and what all make of it."""

import math
import struct
from collections.abc import Mapping
from dataclasses import replace
from typing import Any, NamedTuple

import msgspec
import numpy as np

from cotune.collective.core.statistics import SKETCH_LENGTH
from cotune.core.drift import Reading
from cotune.core.gradients import Floats
from cotune.torch.streaming.norms import SUMMARY_BYTES, Mean, Summary
from cotune.torch.update.statistics import streams_sketch
from cotune.torch.update.tally import (
    COUNTS,
    DIGIT_BASE,
    DIGITS,
    SCALARS,
    SIZES,
    Tally,
    digits_agree,
)
from cotune.torch.update.updater import StepResult

_UPDATE = struct.Struct("<2d2fdfdf")
_SUMMARY_AT = _UPDATE.size // 4
_COUNTS_AT = _SUMMARY_AT + SUMMARY_BYTES // 4
_SKETCH_AT = _COUNTS_AT + COUNTS
_NO_SKETCH = np.zeros(SKETCH_LENGTH, np.float32)
_DIFFERING = -1.0


class Update(NamedTuple):
    """What a pod's optimizer made of a step."""

    applied: float
    grad_norm: float
    needs_one_model: float
    # The script has written to the weights, which replaces the pod's pseudo-gradient.
    has_dropped: float = 0.0
    # From `written_in_pod`.
    written: float = 0.0
    # The script must be shown the latest weights, and not their average.
    needs_latest: float = 0.0
    # From `PodWeights.read_drift`.
    rise: float = 0.0
    spread: float = 0.0
    # These are not told, as every pod knows them.
    lr: float = math.nan
    lr_factor: float = math.nan


class Readings(NamedTuple):
    """Of a step's gradient. They are told with the next step."""

    sketch: Floats = _NO_SKETCH
    sample: Floats = _NO_SKETCH[:0]


class Extra(NamedTuple):
    """What few steps have."""

    # Of the next epoch, from a pod that makes no offer.
    opening: dict[str, bytes]
    # By parameter, those that land whole.
    distances: dict[int, bytes]
    # Its script has turned the gradient.
    has_edits: bool = False
    # For `TensorNoise`.
    sample: bytes = b""


def written_in_pod(tally: Tally, workers: int) -> float:
    """A hash of what the pod's scripts had written to buffers that were not broadcast."""
    if not digits_agree(tally.written, workers):
        return _DIFFERING
    digits = enumerate(tally.written[:DIGITS].tolist())
    return float(sum(total / workers * DIGIT_BASE**place for place, total in digits))


def pack(
    step: int, update: Update, summary: bytes, tally: Tally, last: Readings, extra: Extra
) -> Floats:
    """In the type of a tally."""
    sketch = last.sketch[: _sketch_length(step)]
    parts = _UPDATE.pack(*update[:8]), summary, tally.counts().data, sketch.data, last.sample.data
    packed = msgspec.msgpack.encode(extra) if any(extra) else b""
    rest = packed, bytes(-len(packed) % 4), np.float32(len(packed)).tobytes()
    return np.frombuffer(b"".join(parts + rest), np.float32)


def summary_in(news: Floats) -> bytes:
    return news[_SUMMARY_AT:_COUNTS_AT].tobytes()


class Heard:
    """All pods' news of a step."""

    def __init__(self, step: int, by_pod: Mapping[int, Floats]) -> None:
        stop, pods = _SKETCH_AT + _sketch_length(step), sorted(by_pod.items())
        self.samples, self.extras = dict[int, Floats](), dict[int, Extra]()
        for pod, news in pods:
            end = -1 - math.ceil((length := int(news[-1])) / 4)
            self.samples[pod] = news[stop:end]
            if length:
                self.extras[pod] = msgspec.msgpack.decode(news[end:].tobytes()[:length], type=Extra)
        updates = {pod: Update(*_UPDATE.unpack_from(news.data)) for pod, news in pods}
        self.needs_one_model = any(update.needs_one_model for update in updates.values())
        self.needs_latest = any(update.needs_latest for update in updates.values())
        self.dropped = sum(bool(update.has_dropped) for update in updates.values())
        self._rise = sum(update.rise for update in updates.values())
        self._spread = sum(update.spread for update in updates.values()) / len(updates)
        # A pod that could not take the step leaves it to the others.
        self._norms = {pod: update.grad_norm for pod, update in updates.items() if update.applied}
        self.is_applied = bool(self._norms)
        self.summaries = {pod: Summary.unpack(summary_in(news)) for pod, news in pods}
        self.mean = Mean.of(self.summaries)
        # In Python's numbers, which are quicker for so few, and overflow without a word.
        self._counts = {pod: news[_COUNTS_AT:stop].tolist() for pod, news in pods}
        self.counts = {pod: counts[0] for pod, counts in self._counts.items()}
        sums: list[Any] = [sum(each) for each in zip(*self._counts.values(), strict=True)]
        vectors = sums[SCALARS : COUNTS - SIZES], sums[COUNTS - SIZES : COUNTS], sums[COUNTS:]
        sums[SCALARS:] = map(np.array, vectors)
        self.tally = Tally(*sums)
        written = {update.written for update in updates.values()}
        are_alike = len(written) == 1 and _DIFFERING not in written
        # As a rank has used a buffer that DDP would have replaced with the lead's.
        self.is_void = bool(self.tally.micro_batches) and not are_alike

    def reading(self) -> Reading:
        """For a step in which some items counted."""
        tally, pods = self.tally, [each[:2] for each in self._counts.values() if each[0] > 0]
        loss = tally.loss / tally.count
        squares = sum((own - count * loss) * (own / count - loss) for count, own in pods)
        # A script that counts whole batches still has an item in each sample.
        variance = abs(squares) * max(tally.samples / tally.count, 1) / max(len(pods) - 1, 1)
        return Reading(self._rise / tally.count, loss, math.sqrt(variance), self._spread)

    @property
    def _norm(self) -> float:
        """Of the pods that have stepped. One alone knows its own exactly."""
        if len(self._norms) == len(self.summaries) == 1:
            return sum(self._norms.values())
        if len(self._norms) == len(self.summaries):
            return self.mean.norm
        return Mean.of({pod: self.summaries[pod] for pod in self._norms}).norm

    def outcome(self, skipped: StepResult, lr: float, lr_factor: float) -> StepResult:
        count, loss = (sum(self._counts[pod][field] for pod in self._norms) for field in (0, 1))
        return replace(
            skipped,
            outcome="applied",
            loss=loss / (count or math.nan),
            grad_norm=self._norm,
            lr=lr,
            lr_factor=lr_factor,
        )


def _sketch_length(step: int) -> int:
    return SKETCH_LENGTH * streams_sketch(step - 1)
