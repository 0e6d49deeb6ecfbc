"""How long a job's steps take at any setting, from the steps that it has made.

    step = micro-batch * (a + straggle * sqrt(a)) + codec + rest + max(crossing, hidden)

A step waits for its slowest worker, whose lag grows only as the root of the accumulation a.
`hidden` is the part of the crossing that runs beside other work: shortening it buys nothing.
"""

import math

import numpy as np
from msgspec import Struct

from cotune.core.configuration import FULL_BITS
from cotune.core.jobs import JobSpec
from cotune.core.measurements import Measurement
from cotune.tuning.arrays import Grid, Reals

_MEMORY_STEPS = 8
# Steps are grouped by the length of their crossing, this many groups to a factor of e.
_BINS_PER_E = 2.5
_MAX_BINS = 14
# Some of the crossing counts as hidden if that leaves this share of the misfit, or less.
_HIDDEN_EVIDENCE = 0.5
# Until it is seen, this share of the exchange is hoped to hide it, if that fits to within jitter.
_HOPE, _JITTER = 0.9, 0.03
_LEAST_FLOATING_BITS = 16.0
# A real job streams its gradient during this share of its last micro-batch.
_STREAMED_SHARE = 0.35
# Work that hides a crossing grows by this share when it must also relay a gradient in fp32.
_RELAY_SHARE = 0.25
# The slowest of n workers lags their mean by this times log(n) times its own mean deviation.
_LAG_PER_SCATTER, _MOST_STRAGGLE, _SCATTER_STEPS = 1.45, 0.3, 60
# Our low-rank codec's time grows as this power of its bits.
_RANK_POWER = 0.75


class Mean(Struct, array_like=True):
    """A running mean that becomes a moving one after `memory` values."""

    value: float = math.nan
    count: int = 0

    def add(self, value: float, memory: float = _MEMORY_STEPS) -> None:
        self.count += 1
        if self.count == 1:
            self.value = value
        else:
            self.value += (value - self.value) / (self.count if self.count < memory else memory)

    def add_after_warm_up(self, value: float) -> None:
        """Code that runs for the first time also builds caches: the second value replaces it."""
        self.add(value, 1 if self.count == 1 else _MEMORY_STEPS)


class Timing(Struct, array_like=True):
    # The slowest worker's time over the accumulation, and 1 / sqrt(accumulation) in those steps.
    micro_batch_s: Mean
    inverse_root: Mean
    # How far that time strays from its mean, as a share, at accumulation 1.
    scatter: Mean
    step_s: Mean
    busy_s: Mean
    sent_bytes: Mean
    # Bytes really sent over those that the rung's name implies.
    overhead: Mean
    codec_s: dict[float, Mean]
    # By bin: the crossing's time, and all of the step's time but compute and codec.
    exchanges: dict[int, tuple[Mean, Mean]]

    @classmethod
    def unmeasured(cls) -> "Timing":
        return cls(Mean(), Mean(), Mean(), Mean(), Mean(), Mean(), Mean(), {}, {})

    def observe(self, step: Measurement, nominal_bytes: float) -> None:
        if step.attempts > 1:
            return
        busy_s = sent = 0.0
        for transfer in step.transfers:
            busy_s, sent = max(busy_s, transfer.busy_s), max(sent, transfer.sent_bytes)
        self.step_s.add(step.step_s, 2)
        self.busy_s.add(busy_s, 2)
        self.sent_bytes.add(sent, 2)
        if sent and nominal_bytes:
            self.overhead.add(sent / nominal_bytes)
        self._observe_compute(step)
        exchange_s = max(step.step_s - step.compute_s, 0.0)
        codec_s = min(step.codec_s, exchange_s)
        self.codec_s.setdefault(step.setting.bits, Mean()).add_after_warm_up(codec_s)
        if self.micro_batch_s.count > 1:
            self._observe_exchange(busy_s, exchange_s - codec_s)

    def _observe_compute(self, step: Measurement) -> None:
        micro_batch_s = step.compute_s / step.setting.accumulation
        inverse_root = 1 / math.sqrt(step.setting.accumulation)
        is_settled = abs(inverse_root - self.inverse_root.value) < 0.2 * inverse_root
        if is_settled and self.micro_batch_s.count > 2 and self.micro_batch_s.value > 0:
            stray = abs(micro_batch_s / self.micro_batch_s.value - 1) / inverse_root
            self.scatter.add(min(stray, _MOST_STRAGGLE), _SCATTER_STEPS)
        self.micro_batch_s.add_after_warm_up(micro_batch_s)
        self.inverse_root.add_after_warm_up(inverse_root)

    def _observe_exchange(self, busy_s: float, exchange_s: float) -> None:
        key = round(_BINS_PER_E * math.log(busy_s + 1e-4))
        busy, exchange = self.exchanges.pop(key) if key in self.exchanges else (Mean(), Mean())
        busy.add(busy_s)
        exchange.add(exchange_s)
        self.exchanges[key] = busy, exchange
        if len(self.exchanges) > _MAX_BINS:
            del self.exchanges[next(iter(self.exchanges))]

    @property
    def traffic(self) -> tuple[float, float]:
        """Of late: the share of its time that the job spent crossing, and its bytes a second."""
        step_s = self.step_s.value
        if not step_s > 0:
            return 0.0, 0.0
        return min(self.busy_s.value / step_s, 1.0), self.sent_bytes.value / step_s

    def own_and_hidden(
        self, grid: Grid, spec: JobSpec, micro_batch_s: float
    ) -> tuple[Reals, float]:
        """Each setting's time apart from the crossing, and how much of the crossing is hidden."""
        rest_s, hidden_s = self._rest_and_hidden(_STREAMED_SHARE * micro_batch_s * spec.own_codecs)
        codec_s = np.array([self._codec_at(bits, spec.own_codecs) for bits in grid.rungs.tolist()])
        compute_s = self.compute_s(grid, spec, micro_batch_s, hidden_s)
        return compute_s + np.maximum(codec_s[grid.rung_of] + rest_s, -hidden_s), hidden_s

    def compute_s(self, grid: Grid, spec: JobSpec, micro_batch_s: float, hidden_s: float) -> Reals:
        compute_s = max(micro_batch_s, 1e-6) * grid.accumulation
        if self.scatter.count:
            lag_per_scatter = _LAG_PER_SCATTER * math.log(max(spec.workers, 1))
            straggle = min(lag_per_scatter * self.scatter.value, _MOST_STRAGGLE)
            measured = max(1 - straggle * self.inverse_root.value, 0.5)
            compute_s *= measured + straggle / np.sqrt(grid.accumulation)
        return compute_s + _RELAY_SHARE * hidden_s * grid.bits / FULL_BITS

    def _rest_and_hidden(self, streamed_s: float) -> tuple[float, float]:
        if not self.exchanges:
            return -streamed_s, streamed_s
        rows = [(x.value, y.value, min(x.count, 4)) for x, y in self.exchanges.values()]
        busy, exchange, weight = np.array(rows).T
        weight /= weight.sum()
        shortest = int(busy.argmin())
        # A crossing much shorter than the whole exchange may be hidden in it. To assume so is
        # safe: the job then sends more, and sees. The opposite belief would never be tested.
        hopeful = streamed_s + exchange[shortest] * (exchange[shortest] > 2 * busy[shortest])
        seen = (busy, busy * 0.85, np.minimum(busy * 1.2, busy.max()))
        knees = np.concatenate(([0.0, _HOPE * hopeful], *seen))
        rests = exchange - np.maximum(busy, knees[:, None])
        rest = rests @ weight
        misfit = (rests - rest[:, None]) ** 2 @ weight
        best = int(misfit.argmin())
        if misfit[1] <= misfit[best] / _HIDDEN_EVIDENCE + (_JITTER * hopeful) ** 2:
            best = 1
        elif misfit[best] >= _HIDDEN_EVIDENCE * misfit[0]:
            best = 0
        return float(rest[best]), float(knees[best])

    def _codec_at(self, bits: float, own_codecs: bool) -> float:
        """As measured; else as at the nearest rung, if possible of the same kind of codec."""
        if bits in self.codec_s:
            return self.codec_s[bits].value
        if not self.codec_s or bits >= FULL_BITS:
            return 0.0

        def distance(other: float) -> tuple[bool, float]:
            return _kind(other) != _kind(bits), abs(math.log(other / bits))

        nearest = min(self.codec_s, key=distance)
        is_ranked = own_codecs and max(bits, nearest) < 1
        return self.codec_s[nearest].value * math.pow(bits / nearest, _RANK_POWER * is_ranked)


def _kind(bits: float) -> int:
    """Low rank, a quantiser or floating point."""
    return (bits >= 1) + (bits >= _LEAST_FLOATING_BITS)


def nominal_bytes(spec: JobSpec, bits: float) -> float:
    """Payload over each of the job's links in one step."""
    pods = max(1, len(spec.pod_sizes))
    real_bits = dict(spec.wire_bits).get(bits, bits)
    return spec.gradient_bytes * real_bits / FULL_BITS * 2 * (pods - 1) / pods
