"""A recording: training runs of one model, each at one fixed setting."""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Mapping, Sequence
from functools import cached_property
from itertools import accumulate, pairwise, starmap, zip_longest
from operator import neg
from statistics import fmean
from typing import NamedTuple

from msgspec import Struct, msgpack
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from cotune.core.configuration import FULL_BITS, MIRROR, Landing, Setting


class Row(NamedTuple):
    step: float
    loss: float
    noise_scale: float = math.nan
    codec_error: float = math.nan
    learning_rate: float = math.nan
    sent_bits: float = math.nan


class Run(Struct, frozen=True, dict=True):
    """The rows of one setting before any divergence, by rising step. A NaN signal is absent."""

    setting: Setting
    steps: tuple[float, ...]
    losses: tuple[float, ...]
    noise_scales: tuple[float, ...]
    codec_errors: tuple[float, ...]
    diverges_at: float = math.inf
    # These may be empty.
    learning_rates: tuple[float, ...] = ()
    sent_bits: tuple[float, ...] = ()

    @classmethod
    def of(cls, setting: Setting, rows: Sequence[Row], diverges_at: float = math.inf) -> "Run":
        steps, losses, noise_scales, codec_errors, *optional = (
            tuple(row[column] for row in rows) for column in range(len(Row._fields))
        )
        given = (() if all(map(math.isnan, column)) else column for column in optional)
        return cls(setting, steps, losses, noise_scales, codec_errors, diverges_at, *given)

    @cached_property
    def rows(self) -> list[Row]:
        always = self.steps, self.losses, self.noise_scales, self.codec_errors
        optional = self.learning_rates, self.sent_bits
        return list(map(Row._make, zip_longest(*always, *optional, fillvalue=math.nan)))

    @cached_property
    def mean_sent_bits(self) -> float:
        """Over its steps. A row's figure is of those since the row before."""
        ends = zip(pairwise((0.0, *self.steps)), self.sent_bits, strict=False)
        known = [(bits, last - first) for (first, last), bits in ends if bits > 0 and last > first]
        return fmean(*zip(*known, strict=True)) if known else self.setting.bits

    @cached_property
    def best_so_far(self) -> list[float]:
        return list(accumulate(self.losses, min))

    @cached_property
    def best_from(self) -> list[float]:
        """The lowest loss in each row or a later one; one more item stands for past the end."""
        return list(accumulate(reversed(self.losses), min, initial=math.inf))[::-1]

    @property
    def lowest_loss(self) -> float:
        return self.best_from[0]

    def thinned(self) -> "Run":
        """Fewer rows and digits. Rows are closer together late in a run, where targets lie."""
        rows: list[Row] = []
        for row in self.rows:
            growth = 1.12 if row.step > self.steps[-1] / 3 else 1.35
            if not rows or row.step >= growth * rows[-1].step + 1 or row is self.rows[-1]:
                rows.append(row)
        digits = (9, 5, 2, 2, 2, 3)
        rounded = [
            Row(*(float(f"{x:.{d}g}") for x, d in zip(row, digits, strict=True))) for row in rows
        ]
        return Run.of(self.setting, rounded, self.diverges_at)

    def loss_at(self, step: float) -> float:
        """Linear between rows, and level before the first and after the last."""
        if step >= self.diverges_at or not self.steps:
            return math.nan
        row = bisect_right(self.steps, step)
        if row == 0:
            return self.losses[0]
        if row == len(self.steps):
            return self.losses[-1]
        part = (step - self.steps[row - 1]) / (self.steps[row] - self.steps[row - 1])
        return self.losses[row - 1] + part * (self.losses[row] - self.losses[row - 1])

    def row_reaching(self, loss: float) -> int:
        """The first row at or below `loss`; the number of rows if there is none."""
        return bisect_left(self.best_so_far, -loss, key=neg)

    def step_reaching(self, loss: float) -> float:
        """Where the run first reached `loss`, between rows if need be; infinity if it never did."""
        row = self.row_reaching(loss)
        if row == len(self.steps):
            return math.inf
        if row == 0:
            return self.steps[0]
        part = (self.losses[row - 1] - loss) / (self.losses[row - 1] - self.losses[row])
        return self.steps[row - 1] + part * (self.steps[row] - self.steps[row - 1])


class Recording(Struct, frozen=True, dict=True):
    path: str
    runs: tuple[Run, ...]

    @classmethod
    def of_budget(cls, sent_bits: Mapping[Setting, float], batches: int) -> "Recording":
        """At every setting the loss falls in a line, from 2 to 1 after so many micro-batches."""

        def run(setting: Setting, bits: float) -> Run:
            last = 2 * batches / setting.batches
            return Run.of(setting, [Row(0, 2.0), Row(last, 0.0, sent_bits=bits)])

        return cls("a budget", tuple(starmap(run, sorted(sent_bits.items()))))

    @cached_property
    def digest(self) -> int:
        """Stands for the model and recipe, of which a real job reports a digest."""
        return xxh3_64_intdigest(msgpack.encode(self.runs))

    @cached_property
    def by_setting(self) -> dict[Setting, Run]:
        return {run.setting: run for run in self.runs}

    @cached_property
    def across_pods(self) -> "Recording":
        """A run of local steps stands for late streaming, unless one of fewer has as many bits."""
        runs: dict[Setting, Run] = {}
        for run in sorted(self.runs, key=lambda run: -run.setting.local_steps):
            old = run.setting
            setting = Setting.of(old.bits, old.accumulation, old.landing or old.local_steps)
            runs[setting] = replace(run, setting=setting)
        return Recording(self.path, tuple(runs[setting] for setting in sorted(runs)))

    def with_mirroring(self, landings: tuple[Landing, ...] = (MIRROR,)) -> "Recording":
        """A mirrored, rested or twinned step trains as the most precise sum of floats does."""
        sums = [run for run in self.in_one_pod.runs if not run.setting.can_harm]
        finest = {run.setting.accumulation: run for run in sorted(sums, key=lambda it: it.setting)}
        runs = self.by_setting | {
            (setting := Setting(FULL_BITS, n, landing=landing)): replace(run, setting=setting)
            for n, run in finest.items()
            for landing in landings
        }
        return Recording(self.path, tuple(runs[setting] for setting in sorted(runs)))

    @cached_property
    def in_one_pod(self) -> "Recording":
        runs = (
            run for run in self.runs if not run.setting.landing and run.setting.local_steps == 1
        )
        return Recording(self.path, tuple(runs))

    @cached_property
    def on_one_worker(self) -> "Recording":
        """No codec runs there, so the most precise runs stand for 32 bits."""
        plain = self.in_one_pod.runs
        bits = max((run.setting.bits for run in plain), default=FULL_BITS)
        runs = (
            replace(run, setting=Setting(FULL_BITS, run.setting.accumulation))
            for run in plain
            if run.setting.bits == bits
        )
        return Recording(self.path, tuple(runs))
