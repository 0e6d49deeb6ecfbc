"""The rates at which yielding senders settle: weighted max-min, within floors and ceilings."""

import heapq
import math
from collections.abc import Callable, Sequence


class Channel:
    """One direction of a spine link, as the fleet sees it."""

    __slots__ = ("flows", "free", "most")

    def __init__(self) -> None:
        self.flows: list[Flow] = []
        # What senders find by yielding, and what they can get by insisting on their floors.
        self.free = self.most = 0.0


class Flow:
    """Bytes that cross every channel of a route at one rate."""

    __slots__ = (
        *("route", "size", "left", "done", "rate", "capped_s"),
        *("floor", "ceiling", "priority", "luck", "weight"),
    )

    def __init__(self, route: Sequence[Channel], size: float, done: Callable[[], None]) -> None:
        self.route = route
        self.size = self.left = size
        self.done = done
        self.floor = self.ceiling = self.rate = self.capped_s = 0.0
        self.priority = self.luck = self.weight = 1.0


def share(channels: Sequence[Channel]) -> None:
    """Set the rate of every flow. The tightest channel's flows are settled first."""
    if len(channels) == 1:
        _fill(channels[0].flows, channels[0].free, channels[0].most)
        return
    settled: set[Flow] = set()
    # Settling flows elsewhere can only raise a channel's level, so a queued level is a lower bound.
    queue = [(-math.inf, index) for index, channel in enumerate(channels) if channel.flows]
    while queue:
        _, index = heapq.heappop(queue)
        channel = channels[index]
        open_flows = [flow for flow in channel.flows if flow not in settled]
        if not open_flows:
            continue
        taken = sum([flow.rate for flow in channel.flows if flow in settled])
        level = _fill(open_flows, channel.free - taken, max(channel.most - taken, 0.0))
        if queue and level > queue[0][0]:
            heapq.heappush(queue, (level, index))
        else:
            settled.update(open_flows)


def _fill(flows: list[Flow], free: float, most: float) -> float:
    """Give each flow weight x level, clamped, so that they fill `free`; return the level.

    It is infinite if their ceilings leave room, and at most 0 if their floors alone fill it.
    """
    floors = weights = 0.0
    for flow in flows:
        floors += flow.floor
        weights += flow.weight
    if floors >= free:
        squeeze = most / floors if floors > most else 1.0
        for flow in flows:
            flow.rate = flow.floor * squeeze
        return squeeze - 1
    while flows:
        level = free / weights
        under = over = 0.0
        for flow in flows:
            rate = flow.weight * level
            if rate < flow.floor:
                under += flow.floor - rate
                rate = flow.floor
            elif rate > flow.ceiling:
                over += rate - flow.ceiling
                rate = flow.ceiling
            flow.rate = rate
        if under == over:
            return level
        # The level must fall if floors took more than ceilings gave back, and else rise. Either
        # way, the flows clamped on that side stay so.
        rest, weights = [], 0.0
        for flow in flows:
            if flow.rate == (flow.floor if under > over else flow.ceiling):
                free -= flow.rate
            else:
                rest.append(flow)
                weights += flow.weight
        flows = rest
    return math.inf
