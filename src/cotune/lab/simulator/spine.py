"""The spine's links as a fluid: other tenants' loads, the fleet's flows, and the counters."""

import math
import random
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from operator import attrgetter
from statistics import median
from typing import Literal, TypeAlias

from cotune.lab.scenario.loads import summed_changes
from cotune.lab.scenario.model import ReplayJob, Scenario, Topology
from cotune.lab.simulator.clock import Clock, Timer
from cotune.lab.simulator.sharing import Channel, Flow, share
from cotune.transport.pacing import insistence

Direction: TypeAlias = Literal["up", "down"]
Hop: TypeAlias = tuple[int, Direction]
DIRECTIONS: tuple[Direction, ...] = ("up", "down")

# How long senders take to yield once other tenants surge.
YIELD_DELAY_S = 0.1
# Weights change as transfers go on, so they are worked out again each time the first to end has
# halved what is left of it, down to this share.
REWEIGH_UNTIL = 0.3
# Real senders never split a link exactly, which is what lets equal jobs fall into taking turns.
WEIGHT_NOISE = 0.2
# Sharing the links anew at each start and end takes time that grows with the square of the flows.
# So with a crowd of jobs, more than a few flows start and end on beats: this many to a transfer,
# or to the typical job's micro-batch if that is longer.
CROWD = 512
FEW_FLOWS = 64
BEATS_PER_TRANSFER = 30
BEATS_PER_INTERVAL = 4


def round_hops(pods: Iterable[int]) -> list[Hop]:
    return [(pod, direction) for pod in pods for direction in DIRECTIONS]


def hops_between(source: int, destination: int) -> list[Hop]:
    return [(source, "up"), (destination, "down")]


class Link(Channel):
    """A channel with its tenants and running totals. Hops that always behave alike share one."""

    __slots__ = ("capacity", "fleet_bytes", "load", "tenants_delivered", "tenants_offered")

    def __init__(self, capacity: float) -> None:
        super().__init__()
        self.capacity = self.free = self.most = capacity
        self.load = self.fleet_bytes = self.tenants_offered = self.tenants_delivered = 0.0


class Spine:
    def __init__(self, scenario: Scenario, clock: Clock) -> None:
        self._network = scenario.network
        self._clock = clock
        self._flows: dict[Flow, None] = {}
        self._crowded = len(scenario.jobs) > CROWD
        self._longest_beat_s = scenario.control_interval / BEATS_PER_INTERVAL
        computes = [job.compute for job in scenario.jobs if isinstance(job, ReplayJob)]
        self._micro_batch_s = median(computes or [0.0])
        # While a beat lasts: what the fleet sends over each link.
        self._beat_rates: dict[Link, float] = {}
        self._random = random.Random(f"{scenario.seed}/spine")
        self._counted_at = 0.0
        self._next_change: Timer | None = None
        self.by_hop: dict[Hop, Link] = {}
        alike: dict[object, Link] = {}
        for pod, direction in round_hops(range(self._network.pods)):
            likeness = _likeness(scenario, (pod, direction))
            if likeness not in alike:
                alike[likeness] = Link(self._network.spine)
                self._await_load(alike[likeness], summed_changes(scenario.backgrounds_on(pod)))
            self.by_hop[pod, direction] = alike[likeness]
        self._links = list(alike.values())

    @property
    def moving(self) -> bool:
        return self._next_change is not None

    def route(self, hops: Iterable[Hop]) -> list[Link]:
        return list(dict.fromkeys(self.by_hop[hop] for hop in hops))

    def count(self) -> None:
        """Bring flows and totals up to the present. Call it before changing a flow's terms."""
        elapsed = self._clock.now - self._counted_at
        if not elapsed:
            return
        self._counted_at = self._clock.now
        beat_rates = self._beat_rates
        if not beat_rates:
            self._advance(elapsed)
        for link in self._links:
            fleet = beat_rates[link] if beat_rates else _fleet_rate(link)
            offered, room = link.load * link.capacity, link.capacity - fleet
            link.fleet_bytes += fleet * elapsed
            link.tenants_offered += offered * elapsed
            link.tenants_delivered += (offered if offered < room else room) * elapsed

    def add(self, flow: Flow) -> None:
        """Like `remove`, to be called between `count` and `reshare`."""
        flow.luck = 1 + WEIGHT_NOISE * (2 * self._random.random() - 1)
        self._flows[flow] = None
        for channel in flow.route:
            channel.flows.append(flow)

    def remove(self, flow: Flow) -> None:
        del self._flows[flow]
        for channel in flow.route:
            channel.flows.remove(flow)

    def reshare(self) -> None:
        if self._beat_rates:
            return
        for flow in self._flows:
            flow.weight = flow.priority * flow.luck * insistence(flow.left / flow.size)
        share(self._links)
        soonest, first = math.inf, None
        for flow in self._flows:
            if flow.rate > 0 and flow.left < soonest * flow.rate:
                soonest, first = flow.left / flow.rate, flow
        self._clock.cancel(self._next_change)
        if first is None:
            self._next_change = None
        elif self._crowded and len(self._flows) > FEW_FLOWS:
            self._begin_beat()
        elif first.left > REWEIGH_UNTIL * first.size and len(self._flows) > 1:
            self._next_change = self._clock.at(self._clock.now + soonest / 2, self._reweigh)
        else:
            self._next_change = self._clock.at(self._clock.now + soonest, first.done)

    def _advance(self, elapsed: float) -> None:
        for flow in self._flows:
            flow.left -= flow.rate * elapsed
            if flow.rate == flow.ceiling:
                flow.capped_s += elapsed

    def _begin_beat(self) -> None:
        self._beat_rates = {link: _fleet_rate(link) for link in self._links}
        mean_rate = sum([flow.rate for flow in self._flows]) / len(self._flows)
        shortest_s = min([flow.size for flow in self._flows]) / mean_rate
        beat_s = min(
            max(shortest_s, self._micro_batch_s) / BEATS_PER_TRANSFER, self._longest_beat_s
        )
        self._next_change = self._clock.after(beat_s, self._end_beat, beat_s)

    def _end_beat(self, beat_s: float) -> None:
        self.count()
        self._advance(beat_s)
        _pass_on_surplus(self._flows, beat_s)
        for flow in [flow for flow in self._flows if flow.left <= 0]:
            if flow in self._flows:
                flow.done()
        self._beat_rates = {}
        self.reshare()

    def _reweigh(self) -> None:
        self.count()
        self.reshare()

    def _await_load(self, link: Link, changes: Iterator[tuple[float, float]]) -> None:
        if change := next(changes, None):
            self._clock.at(change[0], self._change_load, link, change[1], changes)

    def _change_load(self, link: Link, load: float, rest: Iterator[tuple[float, float]]) -> None:
        self.count()
        surge, link.load = load > link.load, load
        if surge and link.flows and not self._network.protect_tenants:
            self._clock.after(YIELD_DELAY_S, self._notice_load, link)
        else:
            self._notice_load(link)
        self._await_load(link, rest)

    def _notice_load(self, link: Link) -> None:
        self.count()
        link.free = max(1 - link.load, 0.0) * link.capacity
        link.most = link.free if self._network.protect_tenants else link.capacity
        self.reshare()


def _fleet_rate(link: Link) -> float:
    rate = 0.0
    for flow in link.flows:
        rate += flow.rate
    return rate


def _pass_on_surplus(flows: Iterable[Flow], beat_s: float) -> None:
    """What a flow had no use for after its end goes to the most insistent others on its route."""
    surplus: dict[Sequence[Channel], float] = defaultdict(float)
    for flow in flows:
        if flow.left < 0:
            surplus[tuple(flow.route)] -= flow.left
            flow.left = 0.0
    for flow in sorted(flows, key=attrgetter("weight"), reverse=True) if surplus else ():
        if (route := tuple(flow.route)) in surplus:
            taken = min(surplus[route], flow.left, max(flow.ceiling - flow.rate, 0.0) * beat_s)
            flow.left -= taken
            surplus[route] -= taken
            if not surplus[route]:
                del surplus[route]
                if not surplus:
                    return


def free_capacity(network: Topology, load: float) -> float:
    """What the fleet can take at this load, if all its jobs insist on their floors."""
    least = 0.0 if network.protect_tenants else network.min_share
    free = max(1 - load, least) * network.spine
    return min(free, network.fleet_cap or math.inf)


def _likeness(scenario: Scenario, hop: Hop) -> object:
    """Equal for hops that carry the same tenants and the same jobs' rounds, and no checkpoints."""
    if scenario.network.store_pod is not None:
        return hop
    pod, _ = hop
    jobs = [pod in job.pods_used and len(job.pods_used) > 1 for job in scenario.jobs]
    return tuple(pod in background.pods for background in scenario.backgrounds), tuple(jobs)
