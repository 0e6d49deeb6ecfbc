"""Tells which ranks a worker still hears through the exchange, directly or by way of others.

A lead's channel is one thin connection, which a full queue can stall for seconds. So its silence
counts only once no chain of live links leads to the other end either. Each worker tells all others
which of its links are down, and nothing is sent while none is.
"""

from collections.abc import Iterable

from cotune.collective.core.plan import Plan
from cotune.worker.core.round import Send
from cotune.worker.core.round_messages import LinksDown


class Reach:
    def __init__(self, plan: Plan, rank: int) -> None:
        self._plan, self._rank = plan, rank
        self._peers, self._unmade = self._linked(rank), self._linked(rank)
        self._news = {rank: LinksDown(rank, 0, ())}
        self._heard: set[int] | None = None
        # Peers with no connection, and those whose machines have stopped answering.
        self._broken: set[int] = set()
        self.out: dict[int, float] = {}
        self._has_recovered = False

    def take_recovery(self) -> bool:
        """Whether some worker's outages have ended since the last call."""
        has_recovered, self._has_recovered = self._has_recovered, False
        return has_recovered

    @property
    def outages(self) -> list[float]:
        """A round trip for each worker that has a peer whose machine has stopped answering."""
        return [news.outage for news in self._news.values() if news.outage is not None]

    def hears(self, rank: int) -> bool:
        if self._heard is None:
            self._heard = self._walk()
        return rank in self._heard

    def link(self, peer: int) -> list[Send]:
        self._unmade.discard(peer)
        self._broken.discard(peer)
        self.out.pop(peer, None)
        missed = self._news.values() if peer in self._peers else ()
        return [*(Send((peer,), it) for it in missed if it.serial), *self._declare()]

    def outage(self, peer: int, round_trip_s: float | None) -> list[Send]:
        self._has_recovered |= self.out.pop(peer, None) is not None
        self.out |= {} if round_trip_s is None else {peer: round_trip_s}
        return self._declare()

    def unlink(self, peers: Iterable[int]) -> list[Send]:
        self._broken.update(peers)
        return self._declare()

    def overdue(self) -> list[Send]:
        """Links that have not been made by now are down."""
        return self.unlink(self._unmade)

    def receive(self, sender: int, news: LinksDown) -> list[Send]:
        if (known := self._news.get(news.rank)) and known.serial >= news.serial:
            return []
        self._has_recovered |= bool(known and known.outage is not None and news.outage is None)
        self._news[news.rank], self._heard = news, None
        return [Send(tuple(sorted(self._peers - {sender})), news)]

    def _declare(self) -> list[Send]:
        said = self._news[self._rank]
        down = self._peers & {*self._broken, *self.out}
        news = tuple(sorted(down)), max(self.out.values(), default=None)
        if news == (said.peers, said.outage):
            return []
        return self.receive(self._rank, LinksDown(self._rank, said.serial + 1, *news))

    def _linked(self, rank: int) -> set[int]:
        """The vote tree, and every gateway's link to the lead's pod. More would flood the spine."""
        pod_of = self._plan.pod_of
        near = pod_of[rank], pod_of[self._plan.lead]
        peers = self._plan.tree_peers(rank)
        return {peer for peer in peers if near[0] == near[1] or pod_of[peer] in near}

    def _walk(self) -> set[int]:
        down = {frozenset((it.rank, peer)) for it in self._news.values() for peer in it.peers}
        heard, fresh = {self._rank}, [self._rank]
        for rank in fresh:
            found = {peer for peer in self._linked(rank) - heard if {rank, peer} not in down}
            heard |= found
            fresh += found
        return heard
