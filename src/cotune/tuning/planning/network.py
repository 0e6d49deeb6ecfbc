"""The capacity that the fleet can count on, for every link at once."""

import math
from typing import NamedTuple

import numpy as np

from cotune.core.jobs import FleetSpec
from cotune.core.measurements import LinkSample
from cotune.tuning.arrays import Mask, Reals
from cotune.tuning.planning.forecast import LinkForecast, LinkMemory
from cotune.tuning.planning.queueing import implied_capacity

# Senders get a share of what a monitor shows to be free. It is learned slowly, within bounds.
_YIELD_MEMORY_S = 30.0
_YIELD_BOUNDS = (0.3, 1.1)
_FLOOR_MEMORY_S, _LEAST_HONOURED = 5.0, 0.01
# A shorter crossing may be all round trip and scheduling, and seldom holds a job up.
LONG_CROSSING_S = 0.02


class Traffic(NamedTuple):
    # Jobs by links: which a job crosses, and how far each is the one that it waits for.
    uses: Reals
    blame: Reals
    # For each job: its measured share of time spent crossing, and its bytes a second.
    share: Reals
    rate: Reals
    # As far as it is thought to be honoured.
    floor: Reals
    # Whether it keeps off its links, and whether it may.
    keeps_off: Mask
    may_leave: Mask


class Network:
    def __init__(self, fleet: FleetSpec) -> None:
        self._fleet = fleet
        self.pods = tuple(link.pod for link in fleet.links)
        self._forecasts = {link.pod: LinkForecast(link) for link in fleet.links}
        self._fleet_rates = dict.fromkeys(self.pods, 0.0)
        self._yield, self._observed_at = 1.0, math.inf
        # The share of their floors that senders get. Tenants with strict priority can make it 0.
        self.floors_honoured = 1.0

    def memory(self) -> dict[int, LinkMemory]:
        return {pod: forecast.memory for pod, forecast in self._forecasts.items()}

    def restore(self, memory: dict[int, LinkMemory]) -> None:
        for pod in memory.keys() & self._forecasts.keys():
            self._forecasts[pod].memory = memory[pod]

    @property
    def sender_yield(self) -> float:
        return self._yield

    def capacity(self, now: float) -> Reals:
        return np.array(
            [
                forecast.capacity(now) * (self._yield if forecast.monitored(now) else 1.0)
                for forecast in self._forecasts.values()
            ]
        )

    def least_pace(self, uses: Reals) -> float:
        """What a byte takes to cross these links with no other traffic at all."""
        most = [min(link.capacity, link.fleet_cap or math.inf) for link in self._fleet.links]
        return float((uses / most).max(initial=0.0))

    def proven_pace(self, uses: Reals) -> float:
        """The least that a byte takes, by the links' sizes and their monitors alone."""
        now, links = self._observed_at, self._forecasts.values()
        free = [link.capacity(now) if link.monitored(now) else math.inf for link in links]
        return max(self.least_pace(uses), float((uses / free).max(initial=0.0)))

    def is_monitored(self, now: float, uses: Reals) -> bool:
        return bool(uses @ [forecast.monitored(now) for forecast in self._forecasts.values()])

    def is_crowded(self, now: float, uses: Reals) -> bool:
        """Whether a monitor shows that other tenants fill most of one of these links."""
        return bool(uses @ [forecast.is_crowded(now) for forecast in self._forecasts.values()])

    def tells(self, now: float, uses: Reals, busy_s: Reals, sent_bytes: Reals) -> Mask:
        """For each job, whether its crossings say how much of its links is free.

        One that is brief, or would be on the fullest link, shows only that at least so much is.
        Nor may small ones overrule a monitor, where that would keep large ones off the link.
        """
        least = [
            it.capacity(now) if it.may_be_left and it.monitored(now) else it.least_capacity
            for it in self._forecasts.values()
        ]
        longest_s = sent_bytes * (uses / least).max(axis=1, initial=0.0)
        expected_s = sent_bytes * (uses / self.capacity(now)).max(axis=1, initial=0.0)
        return np.asarray((np.minimum(busy_s, longest_s) > LONG_CROSSING_S) | (busy_s < expected_s))

    def observe_sample(self, now: float, sample: LinkSample) -> None:
        if sample.pod in self._forecasts:
            self._forecasts[sample.pod].observe_sample(now, sample, self._fleet_rates[sample.pod])

    def observe_transfers(self, now: float, traffic: Traffic) -> None:
        uses, blame, share, rate, _, keeps_off, may_leave = traffic
        seconds, self._observed_at = self._fleet.control_interval, now
        self._fleet_rates = dict(zip(self.pods, (rate @ uses).tolist(), strict=True))
        self._observe_floors(traffic)
        links = np.c_[
            implied_capacity(uses, share, rate * (share > 0)),
            share @ uses,
            share @ blame,
            keeps_off @ uses,
            may_leave @ uses,
        ].tolist()
        log_yield = total = 0.0
        for forecast, link in zip(self._forecasts.values(), links, strict=True):
            capacity, busy, weight, shunned, leavers = link
            forecast.may_be_left = leavers > 0
            if math.isnan(capacity):
                if shunned:
                    forecast.observe_nothing(now, seconds)
                continue
            forecast.observe_transfers(now, capacity, busy, seconds)
            if forecast.monitored(now):
                log_yield += weight * math.log(capacity / forecast.capacity(now))
                total += weight
        if total or keeps_off.any():  # With no sender to show otherwise, it goes back to 1.
            least, most = _YIELD_BOUNDS
            seen = min(max(math.exp(log_yield / (total or 1)), least), most)
            self._yield *= (seen / self._yield) ** min(1.0, seconds / _YIELD_MEMORY_S)

    def _observe_floors(self, traffic: Traffic) -> None:
        if due := float(traffic.share @ traffic.floor):
            seen = self.floors_honoured * float(traffic.rate @ (traffic.floor > 0)) / due
            seen = min(max(seen, _LEAST_HONOURED), 1.0)
            pace = min(1.0, self._fleet.control_interval / _FLOOR_MEMORY_S)
            self.floors_honoured *= (seen / self.floors_honoured) ** pace
