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

    def hears(self, rank: int) -> bool:
        if self._heard is None:
            self._heard = self._walk()
        return rank in self._heard

    def link(self, peer: int) -> list[Send]:
        self._unmade.discard(peer)
        missed = [Send((peer,), it) for it in self._news.values() if it.serial]
        return [*missed, *self._declare(self._down - {peer})] if peer in self._peers else []

    def unlink(self, peers: Iterable[int]) -> list[Send]:
        return self._declare(self._down | self._peers.intersection(peers))

    def overdue(self) -> list[Send]:
        """Links that have not been made by now are down."""
        return self.unlink(self._unmade)

    def receive(self, sender: int, news: LinksDown) -> list[Send]:
        if (known := self._news.get(news.rank)) and known.serial >= news.serial:
            return []
        self._news[news.rank], self._heard = news, None
        return [Send(tuple(sorted(self._peers - {sender})), news)]

    @property
    def _down(self) -> set[int]:
        return set(self._news[self._rank].peers)

    def _declare(self, down: set[int]) -> list[Send]:
        if down == self._down:
            return []
        serial = self._news[self._rank].serial + 1
        return self.receive(self._rank, LinksDown(self._rank, serial, tuple(sorted(down))))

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
