"""A replayed job: its place in the recording, and the noisy signals that its workers report."""

import math
import zlib
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from cotune.core.configuration import HALF_BITS, Setting
from cotune.core.measurements import Signals
from cotune.lab.scenario.cursor import Cursor, Failure, advance, failure
from cotune.lab.scenario.model import ReplayJob
from cotune.lab.scenario.recording import Row, Run

# Signals are multiplied by a log-normal factor with mean 1 and this standard deviation.
SIGNAL_NOISE = 0.3
_LOG_SIGMA = math.sqrt(math.log1p(SIGNAL_NOISE**2))
_DRAWS_AT_ONCE = 64
# Of the progress that fewer streamed bits cost, this share has only not landed yet. It does within
# about so many steps, once the bits are back. journal/late-bits.md has the measurements.
_UNLANDED_SHARE, _LANDING_STEPS = 0.6, 20


def job_random(seed: int, job: str, purpose: str) -> np.random.Generator:
    """A stream that no other job, purpose or policy disturbs."""
    return np.random.default_rng([seed, zlib.crc32(f"{purpose}/{job}".encode())])


class ComputeTimes:
    """How long micro-batches take, with the scenario's jitter."""

    def __init__(self, job: ReplayJob, seed: int) -> None:
        self._job = job
        self._random = job_random(seed, job.name, "compute")
        self._largest_deviations: list[float] = []

    def slowest_worker(self, accumulation: int) -> float:
        job = self._job
        if not self._largest_deviations:
            deviations = self._random.standard_normal((_DRAWS_AT_ONCE, job.workers))
            self._largest_deviations = deviations.max(axis=1).tolist()
        jitter = job.compute_jitter * math.sqrt(accumulation) * self._largest_deviations.pop()
        return job.compute * max(accumulation + jitter, 0.0)


class Replay:
    """To checkpoint it, save `cursor`; to restore it, assign `cursor`."""

    def __init__(self, job: ReplayJob, seed: int) -> None:
        self.cursor = Cursor()
        # The part of a round that the cursor is ahead of the samples, as a negative number.
        self.credit = 0.0
        self.job = job
        self._unlanded = 0.0
        self._last_setting: Setting | None = None
        summed = {setting.bits for setting in job.offered if not setting.kind.sums_in_pod}
        self._precisions = sorted(summed, reverse=True)
        self._draws = _noise(job_random(seed, job.name, "signals"), len(self._precisions) + 1)
        # The signals change only from one row of the recording to the next.
        self._row: tuple[Setting, int] | None = None
        self._now = Row(0, math.nan)
        self._codec_errors: list[tuple[float, float]] = []
        # By accumulation and landing: the logarithms of the bits, and of their steps to the target.
        self._costs: dict[tuple[int, int], NDArray[np.float64]] = {}
        self._probed: dict[int, list[Run]] = {}

    @property
    def reached(self) -> bool:
        return self.cursor.best_loss <= self.job.target_loss

    @property
    def failure(self) -> Failure | None:
        """What the recording says of the last step's setting, whatever the tuner can see.

        A setting is not blamed for a loss that was already NaN when the job entered it.
        """
        setting = self.cursor.setting
        if setting is None or setting != self._last_setting or self.reached:
            return None
        return failure(self.cursor, self.job.recording.by_setting[setting])

    def advance(self, setting: Setting, share: float = 1.0) -> None:
        """One round, on `share` of its batch. Smaller batches are worth only their samples."""
        self.credit -= 1 - share
        if self.credit <= -1 and self.cursor.setting:
            self.credit += 1
            return
        self._last_setting = setting
        self.cursor = advance(self.cursor, self.job.recording, setting)
        while self.credit >= 1:
            self.credit -= 1
            self.cursor = advance(self.cursor, self.job.recording, setting)

    def stream(self, setting: Setting, bits: float, share: float = 1.0) -> None:
        """As `advance`, for a streamed step that really sent `bits`."""
        worth = self.worth(setting, bits)
        behind = _UNLANDED_SHARE * (1 - worth)
        # As much as would wait, had the whole run sent so few.
        lasting = behind and behind * (self.cursor.position + 1) / worth
        landed = max(self._unlanded - lasting, 0.0) / _LANDING_STEPS
        self._unlanded += behind - landed
        self.advance(setting, share * worth + landed)

    def worth(self, setting: Setting, bits: float) -> float:
        """Of a streamed step with fewer bits than its setting's, by the runs that had as few."""
        if bits >= setting.bits:
            return 1.0
        kind = setting.accumulation, setting.lateness
        if kind not in self._costs:
            runs = (self.job.recording.by_setting[each] for each in sorted(self.job.offered))
            # A run that fell short would have needed twice as long, at a guess.
            rows = [
                (run.setting.bits, min(run.step_reaching(self.job.target_loss), 2 * run.steps[-1]))
                for run in runs
                if (run.setting.accumulation, run.setting.lateness) == kind and run.steps
            ]
            self._costs[kind] = np.log(np.maximum(rows or [(1.0, 1.0)], (0.0, 1.0))).T
        own, fewer = np.interp(np.log([setting.bits, bits]), *self._costs[kind])
        return min(math.exp(own - fewer), 1.0)

    def signals(self, streamed_bits: float | None = None) -> Signals:
        """What the workers report of the last round."""
        setting, loss = self.cursor.setting, self.cursor.loss
        if setting is None or math.isnan(loss):
            return Signals(math.nan)
        self._look_up(setting)
        deviation, factors = next(self._draws)
        errors = zip(self._codec_errors, factors, strict=False)
        is_packed = setting.bits == HALF_BITS != self.job.stand_in.bits_sent_at(HALF_BITS)
        is_coded = (setting.form or is_packed) and len(self.job.pods_used) > 1
        return Signals(
            loss + deviation * self.job.loss_noise / math.sqrt(setting.accumulation),
            _or_absent(self._now.noise_scale * factors[-1]),
            tuple([(bits, error * factor) for (bits, error), factor in errors]),
            _or_absent(self._now.learning_rate),
            sent_bits=self.job.stand_in.bits_sent_at(setting.bits) if is_coded else streamed_bits,
        )

    def _look_up(self, setting: Setting) -> None:
        best = self.cursor.best_loss
        run = self.job.recording.by_setting[setting]
        row = _row_at(run, best)
        if (setting, row) == self._row:
            return
        self._row = setting, row
        rate, self._now = self._now.learning_rate, run.rows[row]
        if self._now.learning_rate < rate <= max(run.learning_rates[row:]):
            # This run got here earlier in its warm-up, but a job's own schedule does not go back.
            self._now = self._now._replace(learning_rate=rate)
        errors = (
            (each.setting.bits, each.codec_errors[_row_at(each, best)])
            for each in self._runs_to_probe(setting.accumulation)
        )
        self._codec_errors = [(bits, error) for bits, error in errors if not math.isnan(error)]

    def _runs_to_probe(self, accumulation: int) -> list[Run]:
        """For each offered precision, the run whose accumulation is nearest."""
        if accumulation not in self._probed:
            farthest_first = sorted(
                (run for run in self.job.recording.in_one_pod.runs if run.steps),
                key=lambda run: -abs(math.log(run.setting.accumulation / accumulation)),
            )
            nearest = {run.setting.bits: run for run in farthest_first}
            self._probed[accumulation] = [nearest[b] for b in self._precisions if b in nearest]
        return self._probed[accumulation]


def _or_absent(signal: float) -> float | None:
    return None if math.isnan(signal) else signal


def _row_at(run: Run, loss: float) -> int:
    return min(run.row_reaching(loss), len(run.steps) - 1)


def _noise(random: np.random.Generator, signals: int) -> Iterator[tuple[float, list[float]]]:
    """For each step, a standard normal deviation for the loss and a factor for each signal."""
    while True:
        deviations = random.standard_normal(_DRAWS_AT_ONCE)
        factors = random.lognormal(-(_LOG_SIGMA**2) / 2, _LOG_SIGMA, (_DRAWS_AT_ONCE, signals))
        yield from zip(deviations.tolist(), factors.tolist(), strict=True)
