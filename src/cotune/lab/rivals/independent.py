"""The herding case: each job turns each knob by itself, on the newest reading, with no damping."""

import math
from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from cotune.core.configuration import Configuration, Grant, Reason, Setting
from cotune.core.jobs import FleetSpec, JobSpec, StartCause
from cotune.core.measurements import Measurement
from cotune.lab.rivals.per_job import Congestion, PerJobPolicy, shunned_after
from cotune.tuning.fixed import nearest

OPENING = Setting(2.0, 4)
# Precision falls while the crossing takes more of a step than the first share, and rises below
# the second. Sums below one bit cost too many steps to be chosen by the clock alone.
CROSSING_SHARES = (0.15, 0.05)
LEAST_BITS = 1.0
# Accumulation follows the same rule, on all that is not compute.
WAITING_SHARES = (0.45, 0.2)
# A job starts to stream once it waits for the crossing for this share of its time.
STREAMING_SHARE = 0.3
# The rate is cut to this share of what the job last got while its link is full, and restored after.
FULL_LINK, RATE_CUT = 0.97, 0.7
# As a share of the open ceiling, for links that give no floor.
LEAST_RATE = 0.001


class IndependentPolicy(PerJobPolicy):
    def __init__(self, fleet: FleetSpec) -> None:
        super().__init__(fleet, _Knobs)


class _Knobs:
    def __init__(self, spec: JobSpec, congestion: Congestion, memory: bytes | None) -> None:
        self._spec = spec
        self._congestion = congestion
        self._last: Measurement | None = None
        self.setting = nearest(spec.offered, OPENING)
        self._diverged: list[Setting] = []
        if memory:
            state = msgspec.msgpack.decode(memory, type=tuple[Setting, list[Setting]])
            self.setting, self._diverged = state
        self._allowed = self._still_allowed()

    def memory(self) -> bytes:
        return msgspec.msgpack.encode((self.setting, self._diverged))

    def observe(self, measurement: Measurement) -> None:
        self._last = measurement
        if math.isnan(measurement.signals.loss or 0) and measurement.setting not in self._diverged:
            self._diverged.append(measurement.setting)
            self._allowed = self._still_allowed()

    def restart(self, cause: StartCause) -> None:
        self.setting, self._last = nearest(self._allowed, self.setting), None

    def choose(self, current: Configuration, open_grant: Grant) -> tuple[Grant, Reason]:
        last, used = self._last, self._congestion.used(self._spec)
        if last is None or not last.transfers:
            return open_grant, Reason("share", "the number of jobs on its links changed")
        slowest = max(last.transfers, key=lambda transfer: transfer.busy_s)
        crossing, waiting = slowest.busy_s / last.step_s, 1 - last.compute_s / last.step_s
        if last.setting == current.setting:
            self._turn(last.setting, crossing, waiting)
        ceiling = open_grant.ceiling
        if used is not None and used >= FULL_LINK and slowest.busy_s:
            got = slowest.sent_bytes / slowest.busy_s
            ceiling = min(max(RATE_CUT * got, open_grant.floor, LEAST_RATE * ceiling), ceiling)
        text = f"crossing took {crossing:.0%} of its last step, and all waiting {waiting:.0%}"
        return replace(open_grant, ceiling=ceiling), Reason("reaction", text)

    def _turn(self, setting: Setting, crossing: float, waiting: float) -> None:
        exposed = min(crossing, waiting)
        landing = setting.landing
        if exposed > STREAMING_SHARE and not landing:
            landing = max(each.landing for each in self._allowed)
        alike = (each.bits for each in self._allowed if each.landing == landing)
        rungs = (bits for bits in alike if landing or bits >= LEAST_BITS)
        bits = _next(setting.bits, rungs, -_pressure(exposed, crossing, *CROSSING_SHARES))
        batches = (each.accumulation for each in self._allowed)
        accumulation = _next(
            setting.accumulation, batches, _pressure(waiting, waiting, *WAITING_SHARES)
        )
        compute_after = (1 - waiting) * accumulation / setting.accumulation
        if waiting / (waiting + compute_after) > max(WAITING_SHARES[0], waiting):
            accumulation = setting.accumulation  # On a coarse grid it would only jump back.
        self.setting = nearest(self._allowed, Setting(bits, int(accumulation), landing=landing))

    def _still_allowed(self) -> list[Setting]:
        shunned = shunned_after(self._spec.offered, self._diverged)
        return [each for each in self._spec.offered if each not in shunned]


def _pressure(waited_for: float, whole: float, high: float, low: float) -> int:
    return (waited_for > high) - (whole < low)


def _next(value: float, values: Iterable[float], way: int) -> float:
    """The nearest of `values` above `value` if `way` is 1, or below it if -1; else `value`."""
    beyond = (each for each in values if (each - value) * way > 0)
    return min(beyond, key=lambda each: abs(each - value), default=value)
