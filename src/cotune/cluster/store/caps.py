"""Holds what no job's grant pays for to the `store_cap` of the links at both of its ends."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import partial
from math import inf

from cotune.cluster.schema import PodTable
from cotune.cluster.store.peers import Peers
from cotune.core.configuration import Grant
from cotune.core.tickets import ELSEWHERE
from cotune.transport.pacer import Pacer

# On a link that tenants keep full, a pod's nodes together take this much of its `min_share`.
_PART_OF_MIN_SHARE = 0.25


def store_caps(pods: tuple[PodTable, ...]) -> dict[int, float]:
    return {pod: cap for pod, link in enumerate(pods) if (cap := link.store_cap or link.fleet_cap)}


@dataclass(frozen=True)
class Route:
    """A node's pacer towards one pod. All of its routes are equal, so that they share its floor."""

    floor: float
    pacer: Pacer = field(compare=False)

    @property
    def quantum(self) -> int:
        return self.pacer.quantum

    async def spend(self, nbytes: int, /) -> None:
        await self.pacer.spend(nbytes)


class Caps:
    """Of one node. A pod's nodes share its link outwards, and all others share it inwards."""

    def __init__(self, peers: Peers, pods: tuple[PodTable, ...]) -> None:
        self._peers, self._links, self._caps = peers, dict(enumerate(pods)), store_caps(pods)
        new = partial(Pacer, 1.0, 1.0, peers.directory.buffer_s)
        # By pod: of all that it sends over that link, of what it sends there, and takes from there.
        self._over, self._to, self._from = (defaultdict[int | None, Pacer](new) for _ in range(3))

    def towards(self, pod: int | None) -> Route:
        """A caller of unknown pod may be behind any cap."""
        own, nodes, links = self._peers.membership.own.pod, self._nodes, self._links
        inside = max(1, nodes[own])
        is_known = pod in links and own in links
        crossed = [each for each in self._caps if each in (own, pod) or not is_known]
        for each in crossed:
            senders = inside if each == own else max(1, nodes.total() - nodes[each])
            self._over[each].obey(Grant(self._caps[each] / senders, 0.0))
        pacer = self._to[pod if is_known else ELSEWHERE]
        pacer.lanes = {self._over[each].bucket for each in crossed}
        ceiling = pacer.bucket.rate = min((lane.rate for lane in pacer.lanes), default=inf)
        through = [links[own]] if own in links else links.values()
        floor = min(_PART_OF_MIN_SHARE * link.min_share * link.spine for link in through) / inside
        return Route(min(floor, ceiling), pacer)

    def coming_from(self, pod: int) -> Pacer | None:
        """For callers that stand in for the nodes of their pod. They get what those would."""
        pod = pod if pod in self._links else ELSEWHERE
        own, nodes, rate = self._peers.membership.own.pod, self._nodes, inf
        if own is not None and own in self._caps:
            theirs = max(1, nodes[pod]) / max(1, nodes.total() - nodes[own])
            rate = self._caps[own] * theirs / max(1, nodes[own])
        for each in self._caps if pod == ELSEWHERE else self._caps.keys() & {pod}:
            rate = min(rate, self._caps[each] / max(1, nodes.total() - nodes[each]))
        if rate == inf:
            return None
        self._from[pod].obey(Grant(rate, 0.0))
        return self._from[pod]

    @property
    def _nodes(self) -> Counter[int | None]:
        return Counter(member.pod for member in self._peers.directory.present)
