"""Who sends what to whom. Every worker computes the same plan from the same inputs.

A pod's workers form groups of at most 16: those of one machine, which share memory, or else some
that are each alone on theirs. Each chunk of the gradient has its own tree in each pod: one member
of every group sums the chunk for its group, and one of those, the chunk's owner, sums for the pod
and runs the codec. Trees rotate from chunk to chunk, which spreads bytes and codec work evenly.
Only gateways cross the spine. They relay for the owners, each for its own machine's if it can.
"""

from collections import defaultdict
from collections.abc import Collection, Sequence
from functools import cache, cached_property
from itertools import chain, zip_longest
from math import ceil

from cotune.codecs.streaming import shard_count
from cotune.core.configuration import FULL_BITS

MAX_GROUP = 16
# With more groups than this, they sum in several levels, so that few report to any one worker.
MAX_FLAT_GROUPS, DEEP_FAN_IN = 16, 3
# The same holds with more groups of lone workers than this, and then inside each of them too.
MAX_FLAT_LONE_GROUPS = 4
# A pod has more, if that gives each of its machines as many.
USUAL_GATEWAYS = 4
# Smaller gradients get fewer gateways, as a few packets on each of many flows suit TCP badly.
BYTES_PER_GATEWAY = 8_000_000
# In a step of one trip a gateway holds up to three times its payload. So that may be this large,
# or this share of the gradient. Beside a larger one, a second trip is short.
MOST_KEPT_BYTES, MOST_KEPT_SHARE = 32_000_000, 1 / 16


class Pod:
    """`machine_of` is by rank. Without it, each worker is alone on its machine."""

    def __init__(self, ranks: Sequence[int], machine_of: Sequence[int] = ()) -> None:
        self.ranks = tuple(ranks)
        machines = defaultdict(list)
        for rank in ranks:
            machines[machine_of[rank] if machine_of else rank].append(rank)
        shared = [group for it in machines.values() if len(it) > 1 for group in _in_groups(it)]
        lone = _in_groups([it[0] for it in machines.values() if len(it) == 1])
        self.groups = sorted(shared + lone, key=lambda group: self.ranks.index(group[0]))
        # Groups of lone workers differ in size by one at most, and a larger one's last member sums
        # nothing. On a machine with fewer workers than lanes, they take turns at the other lanes.
        self.lanes = max([*map(len, shared), min(map(len, lone), default=1)])
        self._machines = {rank: group for group in shared for rank in group}
        self._groups = {rank: group for group in self.groups for rank in group}
        self._numbers = {rank: n for n, group in enumerate(self.groups) for rank in group}
        self.is_deep = len(self.groups) > MAX_FLAT_GROUPS or len(lone) > MAX_FLAT_LONE_GROUPS
        self._fan_in = DEEP_FAN_IN if self.is_deep else MAX_FLAT_GROUPS

    @property
    def head(self) -> int:
        return self.ranks[0]

    @property
    def sites(self) -> int:
        """The places over which it spreads its gateways. Lone workers gain nothing by that."""
        return len(self.groups) if self._machines else 1

    def by_site(self) -> tuple[int, ...]:
        """Its ranks, with the sites taking turns."""
        turns = zip_longest(*self.groups) if self._machines else [self.ranks]
        return tuple(rank for rank in chain.from_iterable(turns) if rank is not None)

    @cached_property
    def order(self) -> dict[int, tuple[int, int]]:
        """Of each rank in a mirrored sum: its group's turn, and its own in that."""
        by_size = sorted(map(sorted, self.groups), key=lambda group: (-len(group), group))
        groups = enumerate(self.groups if self.is_deep else by_size)
        return {rank: (turn, own) for turn, group in groups for own, rank in enumerate(group)}

    @property
    def levels(self) -> tuple[int, tuple[int, ...]] | None:
        """What decides how a deep pod's partial sums are nested."""
        lone = (len(group) * (group[0] not in self._machines) for group in self.groups)
        return (self.lanes, tuple(lone)) if self.is_deep else None

    def machine(self, rank: int) -> tuple[int, ...]:
        """The workers that share memory with `rank`, itself included."""
        return self._machines.get(rank, (rank,))

    def holder(self, rank: int, chunk: int) -> int:
        """The worker on the machine of `rank` whose shard has the chunk."""
        return self._summer(self.machine(rank), chunk)

    def owner(self, chunk: int) -> int:
        return self._summer_at(0, chunk)

    def parent(self, rank: int, chunk: int) -> int | None:
        members, fan_in = self._group_tree(rank, chunk)
        if rank != (summer := self._summer(self._groups[rank], chunk)):
            return members[(index - 1) // fan_in] if (index := members.index(rank)) else summer
        place = self._place(rank, chunk)
        return self._summer_at((place - 1) // self._fan_in, chunk) if place else None

    def children(self, rank: int, chunk: int) -> tuple[int, ...]:
        members, fan_in = self._group_tree(rank, chunk)
        in_group = members[:1]
        if rank in members:
            in_group = members[members.index(rank) * fan_in + 1 :][:fan_in]
        if rank != self._summer(self._groups[rank], chunk):
            return in_group
        first = self._place(rank, chunk) * self._fan_in + 1
        places = range(first, min(first + self._fan_in, len(self.groups)))
        return *in_group, *(self._summer_at(it, chunk) for it in places)

    def neighbours(self, rank: int) -> set[int]:
        """Every worker next to `rank` in some chunk's tree."""
        group = self._groups[rank]
        found = set(group)
        for lane in (group.index(rank), *range(len(group), self.lanes)):
            for other in self.groups if lane < self.lanes else ():
                found.update(other[lane : lane + 1] or other)
        return found - {rank}

    def _group_tree(self, rank: int, chunk: int) -> tuple[tuple[int, ...], int]:
        """Its group, level by level, and the fan-in. Shared memory is read in one level.

        A summer that hears other groups is left out, and hears its own through one member. That
        makes no path longer than those through the other groups.
        """
        group = self._groups[rank]
        first = group.index(self._summer(group, chunk))
        if rank in self._machines or not self.is_deep:
            return (group[first], *group[:first], *group[first + 1 :]), MAX_GROUP
        hears_groups = self._place(rank, chunk) * self._fan_in + 1 < len(self.groups)
        return group[first + hears_groups :] + group[:first], self._fan_in

    def _place(self, rank: int, chunk: int) -> int:
        """Of its group in the chunk's tree, level by level. The owner's is 0."""
        return (self._numbers[rank] - chunk // self.lanes) % len(self.groups)

    def _summer_at(self, place: int, chunk: int) -> int:
        return self._summer(self.groups[(place + chunk // self.lanes) % len(self.groups)], chunk)

    def _summer(self, group: tuple[int, ...], chunk: int) -> int:
        turn, lane = divmod(chunk, self.lanes)
        return group[lane if lane < len(group) else (turn + lane) % len(group)]


def _in_groups(ranks: Sequence[int]) -> list[tuple[int, ...]]:
    count = ceil(len(ranks) / MAX_GROUP)
    return [
        tuple(ranks[len(ranks) * index // count : len(ranks) * (index + 1) // count])
        for index in range(count)
    ]


def gateway_count(gradient_bytes: float, sizes: Collection[int], sites: int) -> int:
    """For each of pods of these `sizes`. The widest has so many `sites`."""
    wanted = max(1, ceil(gradient_bytes / BYTES_PER_GATEWAY))
    count = min(wanted, ceil(USUAL_GATEWAYS / sites) * sites, *sizes) if len(sizes) > 1 else 1
    return count - count % sites or count


class Plan:
    """`pod_of` gives each rank's pod. `gradient_bytes` is the size in fp32.

    `ranks` are those that take part, by default all. The first is the lead. Workers of one pod
    share memory if they are equal in `machine_of`; by default none do. A worker with one of a
    checkpoint's `slices` must be able to upload it, so a pod has at least so many gateways.
    """

    def __init__(
        self,
        pod_of: Sequence[int],
        gradient_bytes: int,
        ranks: Sequence[int] = (),
        machine_of: Sequence[int] = (),
        slices: int = 0,
    ) -> None:
        self.pod_of, self.gradient_bytes = tuple(pod_of), gradient_bytes
        self.ranks = tuple(ranks or range(len(pod_of)))
        self.machine_of = tuple(machine_of)
        self.lead = self.ranks[0]
        self.pods = {
            pod: Pod([rank for rank in self.ranks if pod_of[rank] == pod], machine_of)
            for pod in sorted({pod_of[rank] for rank in self.ranks})
        }
        sizes = [len(pod.ranks) for pod in self.pods.values()]
        widest = max(self.pods.values(), key=lambda pod: pod.sites)
        sites = 1 if slices else widest.sites
        self._shares = max(gateway_count(gradient_bytes, sizes, sites), slices)
        self.gateways_per_pod = count = min(self._shares, *sizes)
        self._senders = {
            number: (pod.ranks if slices else pod.by_site())[: self._shares]
            for number, pod in self.pods.items()
        }
        # The widest pod's sites take turns to own so many chunks.
        self._sites, self._lanes = 1 if count % sites else sites, widest.lanes
        # Of a streaming pod's weights.
        self.shards = shard_count(gradient_bytes // 4)
        self._peers = cache(self.peers)

    def pod(self, rank: int) -> Pod:
        return self.pods[self.pod_of[rank]]

    def gateways(self, pod: int) -> tuple[int, ...]:
        """The first is the pod's head. A job in one pod has one too, for a store in another."""
        return self._senders[pod][: self.gateways_per_pod]

    def route(self, chunk: int) -> tuple[int, int]:
        """How many earlier chunks its gateway has, and that one's place among each pod's."""
        turn, lane = divmod(chunk, self._lanes)
        laps, site = divmod(turn, self._sites)
        earlier, place = divmod(laps * self._lanes + lane, self.gateways_per_pod // self._sites)
        return earlier, place * self._sites + site

    def gateway(self, rank: int, chunk: int) -> int:
        """The one that carries the chunk for the pod of `rank`."""
        return self._senders[self.pod_of[rank]][self.route(chunk)[1]]

    def share(self, rank: int) -> float | None:
        """The part of the job's grant that `rank` may use; None if it stays inside its pod."""
        return 1 / self._shares if rank in self._senders[self.pod_of[rank]] else None

    def counterparts(self, rank: int) -> tuple[int, ...]:
        """The gateways of other pods that `rank` talks to."""
        gateways = self.gateways(self.pod_of[rank])
        if rank not in gateways:
            return ()
        facing = (senders[gateways.index(rank)] for senders in self._senders.values())
        return tuple(other for other in facing if other != rank)

    def owners(self, chunk: int) -> tuple[int, ...]:
        """The chunk's owner in each pod, in the order of the pods."""
        return tuple(pod.owner(chunk) for pod in self.pods.values())

    def can_keep(self, bits: float) -> bool:
        """Whether gateways have room to keep a step's payloads until all pods have committed it."""
        each = spine_bytes(self.gradient_bytes, bits, len(self.pods)) / self.gateways_per_pod
        return 0 < each <= max(MOST_KEPT_BYTES, MOST_KEPT_SHARE * self.gradient_bytes)

    @cached_property
    def counterparts_in_sum(self) -> tuple[tuple[int, ...], ...]:
        """For each worker of the smallest pod, those whose terms have its turn in their pods' sums.

        It is empty unless every pod has one for each. Any other worker can then add zeros.
        """
        pods = self.pods.values()
        by_turn = [{turn: rank for rank, turn in pod.order.items()} for pod in pods]
        turns = min(by_turn, key=len).keys()
        if len({pod.levels for pod in pods}) > 1 or any(turns - each.keys() for each in by_turn):
            return ()
        return tuple(tuple(each[turn] for each in by_turn) for turn in turns)

    @property
    def can_mirror(self) -> bool:
        """Whether several pods would add their workers' gradients in the same order."""
        return len(self.pods) > 1 and bool(self.counterparts_in_sum)

    def next_hop(self, rank: int, target: int, chunk: int) -> int:
        if self.pod_of[rank] == self.pod_of[target]:
            # Not all workers of a pod are linked, but among several pods its head is with each.
            is_linked = len(self.pods) == 1 or target == rank or target in self._peers(rank)
            return target if is_linked else self.pod(rank).head
        gateway = self.gateway(rank, chunk)
        return self.gateway(target, chunk) if rank == gateway else gateway

    def takers(self, rank: int, origin: int, shard: int) -> tuple[int, ...]:
        """Those to whom `rank` passes what the pod `origin` streams of a shard.

        Its owner there codes it, a gateway carries it, and in each pod it goes down its tree.
        """
        pod = self.pod(rank)
        owner, gateway = pod.owner(shard), self.gateway(rank, shard)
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
