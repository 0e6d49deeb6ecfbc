"""Finds a rank whose gradient stays far beyond its peers' and beyond what any rank's used to be.

Each rank adds a few numbers to the step's tally, however many ranks there are. From their sums all
derive the same `Baseline`, which says whether the weights are suspect, and each learns whether it
is itself the cause. journal/gradient-outliers.md has the reasons for the constants.
"""

from collections.abc import Sequence
from math import exp, isfinite, log
from typing import NamedTuple

from msgspec import Struct

from cotune.worker.core.lead import HEALTHY_STEPS

# An outlier is so many times the usual largest gradient, unless the owner gives another factor.
OUTLIER_FACTOR = 30.0
# And it is so many times further beyond its peers than the largest usually is.
PEER_FACTOR = 10.0
# Both are this much lower for a rank that has just been one, as its harm raises its peers' too.
HYSTERESIS = 5.0
# A rank that is an outlier so often, with never `HEALTHY_STEPS` between, stops the job.
STRIKE_LIMIT = 12

# The most that a usual value moves in a step.
_RISE, _SINK = 1.2, 0.9
# Keeps the sum of fourth powers within fp32.
_SMALLEST, _LARGEST = 1e-9, 1e8


class Sums(NamedTuple):
    """Over the ranks that had a gradient. Sizes are in the baseline's `unit`."""

    ranks: float = 0.0
    logs: float = 0.0
    cubes: float = 0.0
    fourths: float = 0.0
    # Of those alone that have just been outliers, and are still beyond the past.
    repeaters: float = 0.0
    repeaters_logs: float = 0.0
    # Ranks that have been outliers more than once, and now have no gradient to clear them.
    idle_suspects: float = 0.0

    @property
    def largest(self) -> float:
        """Sums hold no maximum. This is at most that, and for 256 ranks over a quarter of it."""
        return self.fourths / self.cubes

    @property
    def peers(self) -> float:
        """The geometric mean of all but the largest."""
        if self.ranks < 2:
            return self.largest
        return exp((self.logs - log(self.largest)) / (self.ranks - 1))


class Baseline(Struct):
    """The same on every worker. Checkpoints hold it, so a relaunch finds the same rank again."""

    steps: int = 0
    # The usual size of a step's largest gradient, and the highest that this has been.
    largest: float = 0.0
    highest: float = 0.0
    # How many times its peers' that gradient usually is.
    gap: float = 0.0
    # A rank's mean count in the last step.
    count: float = 0.0
    # How many more steps without an outlier must follow the last one.
    owed: int = 0
    # The last step's outlier was not its rank's first.
    is_repeated: bool = False

    @property
    def unit(self) -> float:
        return self.largest or 1.0

    def bar(self, factor: float) -> float:
        """A model that has learnt its data by heart has its first gradients again on new data."""
        return max(factor, self.highest / self.unit)

    def is_suspect(self, finished: bool) -> bool:
        """At the end no step can follow, and a single outlier is taken for a spike."""
        return self.is_repeated if finished else self.owed > 0

    def follow(self, sums: Sums, count: float) -> None:
        self.largest = self._moved(self.largest, sums.largest * self.unit)
        if sums.ranks > 1:
            self.gap = self._moved(self.gap, sums.largest / sums.peers)
        self.highest = max(self.highest, self.largest)
        self.steps, self.count = self.steps + 1, count / sums.ranks

    def _moved(self, usual: float, value: float) -> float:
        if self.steps < HEALTHY_STEPS or not usual:
            return max(usual, value)
        return min(max(value, _SINK * usual), _RISE * usual)


class OutlierCheck:
    """One rank's side. In each step call `measure`, and `judge` if the step is applied."""

    def __init__(self, rank: int, factor: float = OUTLIER_FACTOR) -> None:
        self._rank, self._factor, self._own = rank, factor, Sums()
        self._strikes = self._clean_steps = 0
        # This rank's last outlier, in words.
        self.finding = ""

    def measure(self, baseline: Baseline, norm: float, count: float) -> Sums:
        """`norm` is of this rank's gradient, which is a sum over `count` samples or tokens."""
        self._own = Sums(idle_suspects=self._strikes > 1)
        if count > 0 and norm > 0 and isfinite(norm):
            # The mean of a few samples is noisy, but has little weight in the update.
            size = norm / max(count, baseline.count) / baseline.unit
            size = min(max(size, _SMALLEST), _LARGEST)
            repeats = self._strikes > 0 and size > baseline.bar(self._factor / HYSTERESIS)
            self._own = Sums(1, log(size), size**3, size**4, repeats, repeats * log(size))
        return self._own

    def leaps(self, baseline: Baseline, measures: Sequence[Sums]) -> bool:
        """Whether one of these is beyond the past, so that only its peers' can clear it."""
        largest = max((it.largest for it in measures if it.ranks), default=0.0)
        return baseline.steps >= HEALTHY_STEPS and largest > baseline.bar(self._factor)

    def judge(self, baseline: Baseline, summed: Sequence[float], count: float) -> bool:
        """Moves `baseline` on, by all ranks' measures and counts. True if this is an outlier."""
        sums, own, self._own = Sums(*summed), self._own, Sums()
        has_new = has_old = is_outlier = False
        if sums.ranks > 1 and baseline.gap and baseline.steps >= HEALTHY_STEPS:
            beyond_peers = PEER_FACTOR * baseline.gap * sums.peers
            bar, lower_bar = (
                max(baseline.bar(self._factor), beyond_peers),
                beyond_peers / HYSTERESIS,
            )
            has_new = sums.largest > bar
            has_old = sums.repeaters_logs > sums.repeaters * log(lower_bar)
            if own.ranks:
                own_bar = lower_bar if has_old and own.repeaters else bar
                is_outlier = (has_new or has_old) and own.largest > own_bar
                self._count(is_outlier, own.largest, sums.peers)
        if not sums.idle_suspects:
            baseline.owed, baseline.is_repeated = max(baseline.owed - 1, 0), False
        if has_new or has_old:
            baseline.owed = HEALTHY_STEPS
        baseline.is_repeated |= has_old
        if sums.ranks and not has_old:  # Or it would get used to the fault.
            baseline.follow(sums, count)
        return is_outlier

    def verdict(self, baseline: Baseline, finished: bool) -> str | None:
        """Why this rank must end the job, if it must."""
        limit = 2 if finished and baseline.is_repeated and not self._clean_steps else STRIKE_LIMIT
        if self._strikes < limit:
            return None
        return (
            f"{self.finding}. It has been so for {self._strikes} steps, of which none is saved. "
            "Check that rank's machine and data, or pass a higher outlier_factor if this is meant"
        )

    def _count(self, is_outlier: bool, size: float, peers: float) -> None:
        self._clean_steps = 0 if is_outlier else self._clean_steps + 1
        self._strikes = self._strikes + is_outlier if self._clean_steps < HEALTHY_STEPS else 0
        if is_outlier:
            self.finding = (
                f"the gradient of rank {self._rank} is {size / peers:,.0f} times its peers', "
                f"and {size:,.0f} times the usual largest"
            )
