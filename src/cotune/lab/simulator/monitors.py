"""Reads the links' counters, for the history and for the controller."""

from cotune.core.measurements import LinkSample
from cotune.history.events import LinkCounted
from cotune.lab.simulator.spine import DIRECTIONS, Hop
from cotune.lab.simulator.world import World

PACKET_BYTES = 1500


class Monitors:
    def __init__(self, world: World) -> None:
        self._world = world
        self._last: dict[Hop, LinkCounted] = {}

    def before_start(self) -> list[LinkSample]:
        """A cluster is up before its first job, and its monitors have seen the first load."""
        scenario, network = self._world.scenario, self._world.scenario.network
        return [
            LinkSample(pod, 1.0, min(scenario.load_curve(pod).at(0.0), 1.0) * network.spine, 0.0)
            for pod in range(network.pods * network.monitor)
        ]

    def read(self) -> list[LinkSample]:
        """What the monitors that are up report of the time since the last reading."""
        world = self._world
        world.spine.count()
        samples = []
        for pod in range(world.scenario.network.pods):
            up, down = (self._read((pod, direction)) for direction in DIRECTIONS)
            if up and down and world.scenario.network.monitor and world.monitors.is_up(pod):
                samples.append(up if up.total_bytes >= down.total_bytes else down)
        return samples

    def _read(self, hop: Hop) -> LinkSample | None:
        link, now = self._world.spine.by_hop[hop], self._world.clock.now
        totals = link.fleet_bytes, link.tenants_offered, link.tenants_delivered
        before = self._last.get(hop)
        count = self._last[hop] = LinkCounted(now, *hop, *totals, link.load)
        self._world.record(count)
        if before is None:
            return None
        fleet = count.fleet_bytes - before.fleet_bytes
        delivered = count.tenants_delivered - before.tenants_delivered
        lost = count.tenants_offered - before.tenants_offered - delivered
        return LinkSample(
            hop[0], now - before.at, fleet + delivered, fleet, round(lost / PACKET_BYTES)
        )
