"""Finds which of a job's machines reach each other, and the largest set of workers that all do.

The exchange's own links cannot tell that: they are few, and another group would need other ones.
So one worker of each machine tries the other machines' doors, all at the same time.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from cotune.core.tickets import Address
from cotune.worker.core.round_messages import Probe, Probed

# How long a door is tried, and how much longer the lead waits to hear of that.
PROBE_S, ANSWER_S = 1.8, 1.2
# After so many choices, the search only leaves out whoever has the most cuts.
_EXACT_DEPTH = 10

Cuts = Mapping[int, frozenset[int]]


class Site(NamedTuple):
    pod: int
    door: Address


class Survey:
    """Of the ranks in `sites`, those that are `connected` try the machines of the `suspects`.

    They do so for `spare_s` longer than usual.
    """

    def __init__(
        self,
        now: float,
        number: int,
        sites: Mapping[int, Site],
        connected: Collection[int],
        suspects: Collection[int],
        spare_s: float,
    ) -> None:
        self._probe_s, self._ends_at = PROBE_S + spare_s, now + PROBE_S + ANSWER_S + 1.5 * spare_s
        self.began, self._number, self.ranks = now, number, set(sites)
        machines = defaultdict(list)
        for rank, (pod, door) in sites.items():
            machines[pod, door.host, rank in connected, rank in suspects].append(rank)
        # By the first rank of each machine, which stands for it.
        self._ranks = {ranks[0]: ranks for ranks in machines.values()}
        self._doors = {rank: sites[rank].door for rank in self._ranks if rank in suspects}
        self._asked = [rank for rank in self._ranks if rank in connected]
        self._missed: dict[int, set[int]] = {}

    def questions(self) -> list[tuple[int, Probe]]:
        probe = Probe(self._number, self._doors, self._probe_s)
        return [(rank, probe) for rank in self._asked]

    def hear(self, rank: int, answer: Probed) -> None:
        if answer.survey == self._number:
            self._missed[rank] = set(answer.missed)

    def is_over(self, now: float) -> bool:
        return len(self._missed) == len(self._asked) or now >= self._ends_at

    @property
    def alive(self) -> set[int]:
        """The ranks whose machines have answered anybody."""
        reached = set(self._missed).union(
            *(self._doors.keys() - it for it in self._missed.values())
        )
        return {rank for first in reached for rank in self._ranks[first]}

    def cuts(self, dead_links: Iterable[tuple[int, int]] = ()) -> Cuts:
        """By rank, those that it cannot exchange with. A cut one way is enough for that."""
        far: dict[int, set[int]] = defaultdict(set)
        for first, missed in self._missed.items():
            for other in missed:
                far[first].update(self._ranks[other])
                far[other].update(self._ranks[first])
        cuts: dict[int, frozenset[int]] = {}
        for first, others in far.items():
            cuts |= dict.fromkeys(self._ranks[first], frozenset(others))
        for ends in dead_links:
            for one, other in (ends, ends[::-1]):
                cuts[one] = cuts.get(one, frozenset()) | {other}
        return cuts


def group_with_all_pods(
    weights: Mapping[int, int], cuts: Cuts, pods: Iterable[Collection[int]]
) -> set[int] | None:
    """As `largest_group`, but with some rank of each of these, if one is found."""
    weights, heavy = dict(weights), sum(weights.values())
    for ranks in (pods := list(pods)):
        if there := [rank for rank in ranks if rank in weights]:
            weights[min(there, key=lambda rank: len(cuts.get(rank, ())))] += heavy
    group = largest_group(weights, cuts)
    return None if any(map(group.isdisjoint, pods)) else group


def largest_group(weights: Mapping[int, int], cuts: Cuts) -> set[int]:
    """The heaviest set of the ranks in `weights` that has no cut inside it."""
    # Ranks that are cut from the same others go or stay together, so a pod is mostly one choice.
    alike = defaultdict(list)
    for rank in weights:
        alike[cuts.get(rank, frozenset())].append(rank)
    members = {ranks[0]: ranks for ranks in alike.values()}
    weight = {first: sum(map(weights.__getitem__, ranks)) for first, ranks in members.items()}
    rivals = {first: members.keys() & cuts.get(first, ()) for first in members}

    def total(firsts: Iterable[int]) -> int:
        return sum(map(weight.__getitem__, firsts))

    def best(firsts: set[int], depth: int) -> set[int]:
        while contested := sorted(first for first in firsts if rivals[first] & firsts):
            worst = max(contested, key=lambda first: total(rivals[first] & firsts) / weight[first])
            if depth and len(contested) <= 2 * _EXACT_DEPTH:
                choices = firsts - {worst}, firsts - rivals[worst]
                return max((best(choice, depth - 1) for choice in choices), key=total)
            firsts = firsts - {worst}
        return firsts

    return {rank for first in best(set(members), _EXACT_DEPTH) for rank in members[first]}
