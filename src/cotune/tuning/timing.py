"""How long a job's rounds take at any setting, from the rounds that it has made.

    round = compute + coding + max(work, latency + crossing)

`work` runs beside the crossing, so shortening a crossing below it buys nothing. Whatever has not
been seen yet is taken to cost nothing: the job then goes there and sees, whereas the opposite
belief would never be tested.
"""

import math

import numpy as np
from msgspec import Struct, field

from cotune.core.configuration import FULL_BITS
from cotune.core.jobs import JobSpec
from cotune.core.measurements import Measurement
from cotune.tuning.arrays import Grid, Reals
from cotune.tuning.trace import Mean

_MEMORY_ROUNDS = 8


class Timing(Struct, array_like=True):
    # By the micro-batches in a round: the slowest worker's time for each.
    micro_batch_s: dict[float, Mean] = {}
    # By rung.
    coding_s: dict[float, Mean] = {}
    # By the crossing's length, in octaves: that, and all of a round but its compute and coding.
    exchanges: dict[int, tuple[Mean, Mean]] = {}
    # Bytes really sent over those that the rung's name implies.
    overhead: Mean = field(default_factory=Mean)
    # Of late: a round's time, its crossing's, and its bytes.
    latest: tuple[Mean, Mean, Mean] = field(default_factory=lambda: (Mean(), Mean(), Mean()))

    @property
    def is_measured(self) -> bool:
        return bool(self.micro_batch_s)

    @property
    def traffic(self) -> tuple[float, float]:
        """Of late: the share of its time that the job spent crossing, and its bytes a second."""
        round_s, busy_s, sent = (mean.value for mean in self.latest)
        return (min(busy_s / round_s, 1.0), sent / round_s) if round_s > 0 else (0.0, 0.0)

    def observe(self, step: Measurement, spec: JobSpec) -> None:
        if step.attempts > 1:
            return
        setting = step.setting
        busy_s = max([transfer.busy_s for transfer in step.transfers], default=0.0)
        sent = max([transfer.sent_bytes for transfer in step.transfers], default=0)
        for mean, value in zip(self.latest, (step.step_s, busy_s, sent), strict=True):
            mean.add(value, 2)
        if sent and (nominal := nominal_bytes(spec, setting.bits)):
            self.overhead.add(sent / nominal, _MEMORY_ROUNDS)
        exchange_s = max(step.step_s - step.compute_s, 0.0)
        coding_s = min(step.codec_s, exchange_s)
        _add(self.micro_batch_s, setting.batches, step.compute_s / setting.batches)
        _add(self.coding_s, setting.bits, coding_s)
        octave = round(math.log2(busy_s + 1e-4))
        busy, exchange = self.exchanges.setdefault(octave, (Mean(), Mean()))
        busy.add(busy_s, _MEMORY_ROUNDS)
        exchange.add(exchange_s - coding_s, _MEMORY_ROUNDS)

    def predict(self, grid: Grid, spec: JobSpec) -> tuple[Reals, Reals, Reals]:
        """Each setting's time apart from the crossing, the crossing that it hides, its bytes."""
        sent = np.array([nominal_bytes(spec, bits) for bits in grid.rungs.tolist()])[grid.rung_of]
        if not self.is_measured:
            return grid.batches, np.zeros(len(grid)), sent
        work_s, latency_s = self._work_and_latency()
        coding_s = _nearest(self.coding_s, grid.bits)
        coding_s *= (grid.bits < FULL_BITS) | (FULL_BITS in self.coding_s)
        own_s = self.compute_s(grid.batches)
        hidden_s = np.full(len(grid), work_s - latency_s)
        own_s += np.maximum(coding_s + latency_s, -hidden_s)
        return own_s, hidden_s, sent * (self.overhead.value if self.overhead.count else 1.0)

    def compute_s(self, batches: Reals) -> Reals:
        each_s = _nearest(self.micro_batch_s, batches) if self.is_measured else 1.0
        return np.asarray(batches * np.maximum(each_s, 1e-6))

    def _work_and_latency(self) -> tuple[float, float]:
        busy, exchange = np.array([(x.value, y.value) for x, y in self.exchanges.values()]).T
        # Where the crossing set the pace, what the exchange took beyond it is least.
        beyond = exchange - busy
        latency_s = float(beyond.min())
        is_hidden = beyond - latency_s > busy / 4
        if not is_hidden.any() and latency_s > busy.max():
            return float(exchange.mean()), 0.0
        work_s = float(exchange[is_hidden].mean()) if is_hidden.any() else max(latency_s, 0.0)
        return max(work_s, latency_s), latency_s


def _add(means: dict[float, Mean], key: float, value: float) -> None:
    """Code that runs for the first time also builds caches, so the second value replaces it."""
    mean = means.get(key) or means.setdefault(key, Mean())
    mean.add(value, 1 if mean.count == 1 else _MEMORY_ROUNDS)


def _nearest(means: dict[float, Mean], at: Reals) -> Reals:
    keys = sorted(means)
    return np.interp(np.log(at), np.log(keys), [means[key].value for key in keys])


def nominal_bytes(spec: JobSpec, bits: float) -> float:
    """Payload over each of the job's links in one round."""
    pods = max(1, len(spec.pod_sizes))
    real_bits = dict(spec.wire_bits).get(bits, bits)
    return spec.gradient_bytes * real_bits / FULL_BITS * 2 * (pods - 1) / pods
