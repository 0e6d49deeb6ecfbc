"""A link monitor: reads one spine link's counters, and tells the leading replica what moved."""

import asyncio
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass

import structlog

from cotune.controller.counters import Counters, CounterSource, CountersUnavailable
from cotune.core.measurements import LinkSample
from cotune.core.messages import MONITOR, Reading
from cotune.core.tickets import Address, Credentials
from cotune.transport.uplink import Uplink

_log = structlog.get_logger()


@dataclass(frozen=True, kw_only=True)
class MonitorPlan:
    pod: int
    controllers: tuple[Address, ...]
    # Of the identity `monitor:POD`.
    key: Credentials
    control_interval: float = 1.0


async def run_monitor(plan: MonitorPlan, counters: CounterSource) -> None:
    """Until cancelled. While the counters cannot be read it says nothing, and so goes stale."""
    latest: Reading | None = None

    def send_latest() -> None:
        if latest and time.monotonic() - latest.taken_at <= plan.control_interval:
            uplink.send(latest)

    async def keep_reading() -> None:
        nonlocal latest
        async for latest in _readings(plan, counters):
            uplink.send(latest)

    uplink = Uplink(plan.controllers, f"{MONITOR}{plan.pod}", plan.key, on_leader=send_latest)
    tasks = [asyncio.create_task(keep_reading()), asyncio.create_task(uplink.run())]
    try:
        await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


async def _readings(plan: MonitorPlan, counters: CounterSource) -> AsyncIterator[Reading]:
    before: Counters | None = None
    before_at, trouble = 0.0, None
    while True:
        due = time.monotonic() + plan.control_interval
        try:
            after = await counters()
        except CountersUnavailable as error:
            if str(error) != trouble:
                _log.warning("counters_unavailable", pod=plan.pod, why=str(error))
            before, trouble = None, str(error)
        else:
            at = time.monotonic()
            if before and (sample := difference(plan.pod, at - before_at, before, after)):
                yield Reading(at, sample)
            before, before_at, trouble = after, at, None
        await asyncio.sleep(due - time.monotonic())


def difference(pod: int, seconds: float, before: Counters, after: Counters) -> LinkSample | None:
    """What moved in the busier direction; None if a counter was reset meanwhile."""
    up, down, dropped, fleet_up, fleet_down = (
        None if old is None or new is None else new - old
        for old, new in zip(before, after, strict=True)
    )
    if (
        up is None
        or down is None
        or min(up, down, dropped or 0, fleet_up or 0, fleet_down or 0) < 0
    ):
        return None
    total, fleet = (up, fleet_up) if up >= down else (down, fleet_down)
    return LinkSample(pod, seconds, total, fleet, int(dropped or 0))
