"""Where a link monitor reads a spine link's counters."""

import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from math import isfinite
from typing import NamedTuple, TypeAlias

import aiohttp
import msgspec
import psutil

from cotune.core.errors import CotuneError

_QUERY_TIMEOUT_S = 2.0


class Counters(NamedTuple):
    """Running totals. Up is from the pod to the spine."""

    up_bytes: float
    down_bytes: float
    dropped_packets: int = 0
    # The fleet's own part, where the counters tell it apart.
    fleet_up_bytes: float | None = None
    fleet_down_bytes: float | None = None


CounterSource: TypeAlias = Callable[[], Awaitable[Counters]]


class CountersUnavailable(CotuneError):
    pass


@dataclass(frozen=True)
class InterfaceCounters:
    """A network interface of this machine, through which all of the link's traffic passes."""

    name: str

    async def __call__(self) -> Counters:
        interfaces = psutil.net_io_counters(pernic=True)
        if self.name not in interfaces:
            known = ", ".join(sorted(interfaces))
            raise CountersUnavailable(f"there is no interface {self.name!r}; there are {known}")
        found = interfaces[self.name]
        return Counters(found.bytes_sent, found.bytes_recv, found.dropin + found.dropout)


class _Series(msgspec.Struct):
    value: tuple[float, str]


class _Vector(msgspec.Struct):
    result: list[_Series]


class _Reply(msgspec.Struct):
    data: _Vector | None = None
    error: str = "it sent no data"


class PrometheusCounters:
    """PromQL queries that each give one series, in bytes a second, such as `irate(octets[5m])`.

    Rates are asked for, and added up here, because a switch's counters are scraped less often than
    a monitor reads: their differences would be runs of zeros between spikes.
    """

    def __init__(
        self,
        url: str,
        up: str,
        down: str,
        fleet_up: str | None = None,
        fleet_down: str | None = None,
    ) -> None:
        self._url = url.rstrip("/") + "/api/v1/query"
        self._queries = (up, down, fleet_up, fleet_down) if fleet_up and fleet_down else (up, down)
        self._totals = [0.0] * len(self._queries)
        self._read_at = time.monotonic()

    async def __call__(self) -> Counters:
        timeout = aiohttp.ClientTimeout(total=_QUERY_TIMEOUT_S)
        async with aiohttp.ClientSession(timeout=timeout) as session:
            rates = [await self._rate(session, query) for query in self._queries]
        before, self._read_at = self._read_at, time.monotonic()
        seconds = self._read_at - before
        self._totals = [
            total + rate * seconds for total, rate in zip(self._totals, rates, strict=True)
        ]
        up, down, *fleet = self._totals
        return Counters(up, down, 0, *fleet)

    async def _rate(self, session: aiohttp.ClientSession, query: str) -> float:
        try:
            async with session.get(self._url, params={"query": query}) as response:
                reply = msgspec.json.decode(await response.read(), type=_Reply)
            if reply.data is None:
                raise ValueError(reply.error)
            if len(reply.data.result) != 1:
                raise ValueError(f"it gives {len(reply.data.result)} series, not one")
            rate = float(reply.data.result[0].value[1])
            if not isfinite(rate) or rate < 0:
                raise ValueError(f"it gives {rate}")
        except msgspec.ValidationError:
            why = "it does not give an instant vector"
            raise CountersUnavailable(f"Prometheus query {query!r} failed: {why}") from None
        except (aiohttp.ClientError, TimeoutError, ValueError, msgspec.DecodeError) as error:
            why = str(error) or "it timed out"
            raise CountersUnavailable(f"Prometheus query {query!r} failed: {why}") from None
        return rate
