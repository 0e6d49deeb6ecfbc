"""Who sends what to whom. Every worker computes the same plan from the same two inputs.

A pod's workers form groups of at most 16. Each chunk of the gradient has its own tree in each pod:
one member of every group sums the chunk for its group, and one of those, the chunk's owner, sums
for the pod and runs the codec. Trees rotate from chunk to chunk, which spreads bytes and codec
work evenly. Only gateways cross the spine; they relay for the owners.
"""

from collections.abc import Sequence
from math import ceil

from cotune.codecs.streaming import shard_count
from cotune.core.configuration import FULL_BITS

MAX_GROUP = 16
MAX_GATEWAYS = 4
# Smaller gradients get fewer gateways, as a few packets on each of many flows suit TCP badly.
BYTES_PER_GATEWAY = 8_000_000
# In a step of one trip a gateway holds up to three times its payload. So that may be this large,
# or this share of the gradient. Beside a larger one, a second trip is short.
MOST_KEPT_BYTES, MOST_KEPT_SHARE = 32_000_000, 1 / 16


class Pod:
    def __init__(self, ranks: Sequence[int]) -> None:
        self.ranks = tuple(ranks)
        count = ceil(len(ranks) / MAX_GROUP)
        edges = [len(ranks) * index // count for index in range(count + 1)]
        self.groups = [self.ranks[edges[index] : edges[index + 1]] for index in range(count)]
        # Groups differ in size by one at most; a larger group's last member sums nothing.
        self.lanes = len(ranks) // count

    @property
    def head(self) -> int:
        return self.ranks[0]

    def owner(self, chunk: int) -> int:
        turn, lane = divmod(chunk, self.lanes)
        return self.groups[turn % len(self.groups)][lane]

    def parent(self, rank: int, chunk: int) -> int | None:
        if rank == self.owner(chunk):
            return None
        summer = self._group_of(rank)[chunk % self.lanes]
        return self.owner(chunk) if rank == summer else summer

    def children(self, rank: int, chunk: int) -> tuple[int, ...]:
        group, lane = self._group_of(rank), chunk % self.lanes
        if rank != group[lane]:
            return ()
        others = [other[lane] for other in self.groups] if rank == self.owner(chunk) else []
        return tuple(member for member in (*group, *others) if member != rank)

    def neighbours(self, rank: int) -> set[int]:
        """Every worker next to `rank` in some chunk's tree."""
        group = self._group_of(rank)
        lane = group.index(rank)
        column = [other[lane] for other in self.groups] if lane < self.lanes else []
        return {*group, *column} - {rank}

    def _group_of(self, rank: int) -> tuple[int, ...]:
        return next(group for group in self.groups if rank in group)


class Plan:
    """`pod_of` gives each rank's pod. `gradient_bytes` is the size in fp32.

    `ranks` are those that take part, by default all. The first is the lead.
    """

    def __init__(
        self, pod_of: Sequence[int], gradient_bytes: int, ranks: Sequence[int] = ()
    ) -> None:
        self.pod_of, self.gradient_bytes = tuple(pod_of), gradient_bytes
        self.ranks = tuple(ranks or range(len(pod_of)))
        self.lead = self.ranks[0]
        self.pods = {
            pod: Pod([rank for rank in self.ranks if pod_of[rank] == pod])
            for pod in sorted({pod_of[rank] for rank in self.ranks})
        }
        smallest = min(len(pod.ranks) for pod in self.pods.values())
        wanted = max(1, ceil(gradient_bytes / BYTES_PER_GATEWAY))
        self.gateways_per_pod = min(wanted, MAX_GATEWAYS, smallest) if len(self.pods) > 1 else 1
        # Of a streaming pod's weights.
        self.shards = shard_count(gradient_bytes // 4)

    def pod(self, rank: int) -> Pod:
        return self.pods[self.pod_of[rank]]

    def gateways(self, pod: int) -> tuple[int, ...]:
        """The first is the pod's head. A job in one pod has one too, for a store in another."""
        return self.pods[pod].ranks[: self.gateways_per_pod]

    def share(self, rank: int) -> float | None:
        """The part of the job's grant that `rank` may use; None if it stays inside its pod."""
        is_gateway = rank in self.gateways(self.pod_of[rank])
        return 1 / self.gateways_per_pod if is_gateway else None

    def counterparts(self, rank: int) -> tuple[int, ...]:
        """The gateways of other pods that `rank` talks to."""
        gateways = self.gateways(self.pod_of[rank])
        if rank not in gateways:
            return ()
        facing = (pod.ranks[gateways.index(rank)] for pod in self.pods.values())
        return tuple(other for other in facing if other != rank)

    def owners(self, chunk: int) -> tuple[int, ...]:
        """The chunk's owner in each pod, in the order of the pods."""
        return tuple(pod.owner(chunk) for pod in self.pods.values())

    def merger(self, chunk: int) -> int:
        """The owner that adds up all pods' payloads, where there are more than two."""
        return self.owners(chunk)[chunk // self.gateways_per_pod % len(self.pods)]

    def can_keep(self, bits: float) -> bool:
        """Whether gateways have room to keep a step's payloads until all pods have committed it."""
        each = spine_bytes(self.gradient_bytes, bits, len(self.pods)) / self.gateways_per_pod
        return 0 < each <= max(MOST_KEPT_BYTES, MOST_KEPT_SHARE * self.gradient_bytes)

    def crossings(self, rank: int, chunk: int) -> list[tuple[int, int]]:
        """The origin and target of each of a chunk's payloads that `rank` sends over the spine."""
        pod, merger = self.pod(rank), self.merger(chunk)
        if rank != pod.ranks[chunk % self.gateways_per_pod]:
            return []
        owner = pod.owner(chunk)
        targets = self.owners(chunk) if len(self.pods) == 2 or owner == merger else (merger,)
        return [(owner, target) for target in targets if target != owner]

    def next_hop(self, rank: int, target: int, chunk: int) -> int:
        if self.pod_of[rank] == self.pod_of[target]:
            return target
        index = chunk % self.gateways_per_pod
        gateway = self.pod(rank).ranks[index]
        return self.pod(target).ranks[index] if rank == gateway else gateway

    def takers(self, rank: int, origin: int, shard: int) -> tuple[int, ...]:
        """Those to whom `rank` passes what the pod `origin` streams of a shard.

        Its owner there codes it, a gateway carries it, and in each pod it goes down its tree.
        """
        pod = self.pod(rank)
        owner, gateway = pod.owner(shard), pod.ranks[shard % self.gateways_per_pod]
        if len(self.pods) == 1:
            return pod.children(rank, shard)
        below = tuple(child for child in pod.children(rank, shard) if child != gateway)
        if origin != self.pod_of[rank]:
            return (owner, *below) if rank == gateway != owner else below
        if rank == gateway:
            return self.counterparts(rank) + below
        return (gateway, *below) if rank == owner else below

    def vote_parent(self, rank: int) -> int | None:
        """Votes climb the tree of chunk 0 to each pod's head, and go from there to the lead."""
        if rank == self.pod(rank).head:
            return None if rank == self.lead else self.lead
        return self.pod(rank).parent(rank, 0)

    def vote_children(self, rank: int) -> tuple[int, ...]:
        heads = self.counterparts(rank) if rank == self.lead else ()
        return self.pod(rank).children(rank, 0) + heads

    def tree_peers(self, rank: int) -> set[int]:
        """Those that votes, and a gradient of one chunk, pass between."""
        peers = {*self.vote_children(rank), *self.counterparts(rank), self.vote_parent(rank)}
        return {peer for peer in peers if peer is not None and peer != rank}

    def peers(self, rank: int) -> set[int]:
        """The ranks that `rank` has a connection with."""
        pod, gateways = self.pod(rank), self.gateways(self.pod_of[rank])
        peers = self.tree_peers(rank) | pod.neighbours(rank)
        if len(self.pods) > 1:
            peers.update(pod.ranks if rank in gateways else gateways)
        return peers - {rank}


def spine_bytes(gradient_bytes: int, bits: float, pods: int) -> int:
    """Payload over each pod's link, in each direction, in one round."""
    return ceil(gradient_bytes * bits / FULL_BITS * 2 * (pods - 1) / pods)
