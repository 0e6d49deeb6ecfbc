"""All of one job's gateways: they put its rounds and checkpoints on the spine, under one grant."""

from collections.abc import Callable
from functools import partial

from cotune.core.configuration import Grant
from cotune.lab.simulator.sharing import Flow
from cotune.lab.simulator.spine import Spine, hops_between, round_hops


class Gateways:
    def __init__(self, spine: Spine, pod_sizes: dict[int, int], store_pod: int | None) -> None:
        self._spine = spine
        self._pod_sizes = pod_sizes
        self._store_pod = store_pod
        self._route = spine.route(round_hops(pod_sizes))
        self._grant = Grant(0.0, 0.0)
        self._round: Flow | None = None
        self._sent_in_rounds = 0.0
        # By the pod that a checkpoint's shards leave or go to.
        self._copies: dict[int, Flow] = {}

    @property
    def crossing(self) -> bool:
        return self._round is not None

    @property
    def meets_a_queue(self) -> bool:
        """Senders keep a queue on any link that they fill."""
        return any(link.flows for link in self._route)

    @property
    def sent_in_rounds(self) -> float:
        """Bytes up each of the job's links."""
        self._spine.count()
        under_way = self._round.size - self._round.left if self._round else 0.0
        return self._sent_in_rounds + under_way

    def obey(self, grant: Grant) -> None:
        self._spine.count()
        self._grant = grant
        if self._round or self._copies:
            self._reshare()

    def cross(self, size: float, done: Callable[[], None]) -> None:
        """Start a round's crossing. `done` must call `end_crossing`."""
        self._spine.count()
        self._round = Flow(self._route, size, done)
        self._spine.add(self._round)
        self._reshare()

    def end_crossing(self) -> float:
        """End or abandon the crossing; return how long the ceiling set its pace."""
        flow = self._round
        if flow is None:
            return 0.0
        self._sent_in_rounds, self._round = self.sent_in_rounds, None
        self._spine.remove(flow)
        self._reshare()
        return flow.capped_s

    def copy_checkpoint(self, size: float, upload: bool, done: Callable[[], None]) -> None:
        """Move the shards of the pods that lack the store, to it or from it."""
        store, workers = self._store_pod, sum(self._pod_sizes.values())
        if store is None or list(self._pod_sizes) == [store]:
            done()
            return
        self._spine.count()
        for pod in self._pod_sizes.keys() - {store}:
            hops = hops_between(pod, store) if upload else hops_between(store, pod)
            part = size * self._pod_sizes[pod] / workers
            self._copies[pod] = Flow(
                self._spine.route(hops), part, partial(self._copied, pod, done)
            )
            self._spine.add(self._copies[pod])
        self._reshare()

    def abandon_checkpoint(self) -> None:
        self._spine.count()
        while self._copies:
            self._spine.remove(self._copies.popitem()[1])
        self._reshare()

    def _copied(self, pod: int, done: Callable[[], None]) -> None:
        self._spine.count()
        self._spine.remove(self._copies.pop(pod))
        self._reshare()
        if not self._copies:
            done()

    def _reshare(self) -> None:
        """A round and a checkpoint that are under way together get half of the grant each."""
        grant = self._grant
        part = 0.5 if self._round and self._copies else 1.0
        for flow in (self._round, *self._copies.values()):
            if flow is not None:
                flow.ceiling = grant.ceiling * part
                flow.floor = min(grant.floor, grant.ceiling) * part
                flow.priority = grant.priority * part
        self._spine.reshare()
