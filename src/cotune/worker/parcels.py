"""Joins the pure `Crossing` to the exchange's sockets."""

import asyncio
from collections.abc import Iterable
from functools import lru_cache
from itertools import product

from cotune.collective import Exchange
from cotune.collective.core.plan import Plan
from cotune.core.configuration import Stamp
from cotune.core.labels import Kind, Label
from cotune.worker.core.crossing import Crossing, Parcel, Payload, Post


class Parcels:
    def __init__(self, exchange: Exchange, plan: Plan, rank: int, step: int) -> None:
        self._exchange, self._plan, self._pod = exchange, plan, plan.pod_of[rank]
        self._crossing = Crossing(plan, rank, step)
        self.copy_own, self.close = self._crossing.copy_own, self._crossing.clear
        self._awaited: dict[tuple[Stamp, Label], list[asyncio.Future[Parcel]]] = {}
        # Some step of this generation has waited for parcels.
        self.in_use = False

    @property
    def is_awaited(self) -> bool:
        return bool(self._awaited)

    def post(self, stamp: Stamp, parts: Iterable[tuple[Kind, int, Payload]]) -> None:
        """What this worker says for its pod: by kind and shard."""
        for kind, shard, payload in parts:
            self.add(Parcel(stamp, Label(kind, self._pod, 0, shard), payload))

    def send(self, parcel: Parcel) -> Payload:
        """Returns the payload that stands under its label."""
        self.add(parcel)
        return (self._crossing.get(parcel.stamp, parcel.label) or parcel).payload

    def add(self, parcel: Parcel) -> None:
        self._send(self._crossing.add(parcel))
        for waiter in self._awaited.pop(parcel[:2], ()):
            if not waiter.done():
                waiter.set_result(parcel)

    def move_to(self, step: int, lag: int = 0) -> None:
        self._send(self._crossing.move_to(step, lag))

    def relink(self, peer: int) -> None:
        self._send(self._crossing.relink(peer))

    def has_all(self, stamp: Stamp, kind: Kind) -> bool:
        labels = _labels(kind, self._plan.shards, *self._plan.pods)
        return all(self._crossing.get(stamp, label) for label in labels)

    def held(self, stamp: Stamp, kind: Kind) -> list[Parcel]:
        labels = _labels(kind, self._plan.shards, *self._plan.pods)
        return [parcel for label in labels if (parcel := self._crossing.get(stamp, label))]

    def of_own_pod(self, stamp: Stamp, kind: Kind) -> list[Parcel | None]:
        labels = _labels(kind, self._plan.shards, self._pod)
        return [self._crossing.get(stamp, label) for label in labels]

    async def gather(self, stamp: Stamp, kind: Kind, pods: Iterable[int]) -> list[Parcel]:
        """Waits for all of these pods' streamed parcels of a kind."""
        self.in_use, get = True, self._crossing.get
        labels = _labels(kind, self._plan.shards, *pods)
        return [get(stamp, label) or await self.wait_for(stamp, label) for label in labels]

    async def wait_for(self, stamp: Stamp, *labels: Label) -> Parcel:
        """The first to come, if no other call awaits the rest. Another stamp's never counts."""
        self.in_use = True
        for label in labels:
            if parcel := self._crossing.get(stamp, label):
                return parcel
        waiter: asyncio.Future[Parcel] = asyncio.Future()
        for label in labels:
            self._awaited.setdefault((stamp, label), []).append(waiter)
        parcel = await waiter
        for label in labels:
            self._awaited.pop((stamp, label), None)
        return parcel

    def _send(self, post: Post) -> None:
        for peer, parcel in post:
            self._exchange.post(peer, *parcel)


@lru_cache
def _labels(kind: Kind, shards: int, *pods: int) -> tuple[Label, ...]:
    numbers = range(1 if kind is Kind.BALLOT else shards)
    return tuple(Label(kind, pod, 0, shard) for pod, shard in product(pods, numbers))
