"""How many micro-batches each rank does, so that nobody waits for a slow or an absent one.

The others take over its share, which leaves the batch as it was. Where micro-batches are too few
to share out well, their sizes change, if they can; or else the batch shrinks, if it may.
"""

import heapq
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache, partial
from itertools import accumulate, pairwise
from math import ceil, inf
from statistics import median, median_low

# Workers are timed in one step this often. One is slow if it was in all of the last few.
TIMED_EVERY_S = 1.0
_TIMINGS = 5
# Its time for a micro-batch over the usual worker's.
_SLOW = 1.4
# Each step with one that is far slower costs so much that two timings will do, if this far apart.
_FAR_SLOWER, _FAR_SLOWER_FOR_S = 3.0, 2.5
# A slow worker that is given nothing cannot be timed, so it is tried again after this long, and
# after twice as long each time that it is still slow.
_BENCHED_S, _LONGEST_BENCHED_S = 120.0, 1800.0
# Each change makes the workers' loader processes start again, so small ones are not made.
_NOTABLE = 1.15
# The batch is kept unless a smaller one is this much quicker.
_WORTH_SHRINKING = 1.06
# Sizes move by this share of a micro-batch, or by a sample. None grows by more, for memory's sake.
_GRAINS, _MOST_GROWTH = 64, 4 / 3
# The variance of a mean with the pods' usual weights, over that of one weighted by their batches.
_MOST_VARIANCE = 1.025


class Quotas:
    """`keeps_batch`: the owner allows no other batch, whatever it costs.

    `even`: a slow worker keeps its micro-batches.
    """

    def __init__(
        self,
        workers: int,
        participants: Sequence[int],
        keeps_batch: bool,
        pods: Sequence[int] = (),
        even: bool = False,
    ) -> None:
        self._workers, self.keeps_batch, self.is_even = workers, keeps_batch, even
        self._ratios: dict[int, deque[float]] = defaultdict(lambda: deque(maxlen=_TIMINGS))
        # By slow rank: how many times slower, and when it was last timed.
        self.slowness: dict[int, float] = {}
        self._timed_at: dict[int, float] = {}
        self._benched_s: dict[int, float] = {}
        # By rank that was far slower in its last timing, since when it has been.
        self._crawls_since: dict[int, float] = {}
        self._by_accumulation: dict[tuple[int, bool], tuple[int, ...]]
        self.regroup(participants, pods)

    @property
    def far_slower(self) -> set[int]:
        slow = {rank for rank, times in self.slowness.items() if times >= _FAR_SLOWER}
        return set() if self.is_even else slow.intersection(self._participants if slow else ())

    @property
    def may_crawl(self) -> bool:
        """Some worker is far slower, or was when it was set aside and has not been timed since."""
        untried = self._benched_s.keys() & self._crawls_since.keys() & {*self._participants}
        return bool(self.far_slower or (untried and not self.is_even))

    def keep_even(self) -> None:
        self.is_even, self._by_accumulation = True, {}

    def regroup(
        self, participants: Sequence[int], pods: Sequence[int], new: Iterable[int] = ()
    ) -> None:
        """What is known of a slow worker stands, unless a `new` process has taken its rank."""
        self._participants, self._pods = sorted(participants), pods
        for rank in new:
            for record in (self._ratios, self.slowness, self._benched_s, self._crawls_since):
                record.pop(rank, None)
        self._asked_at = -inf
        self._by_accumulation = {}
        self._sizes: dict[tuple[int, int, bool], tuple[int, ...]] = {}

    def inherit(self, now: float, rank: int, times: float) -> None:
        """An earlier lead has found it so slow."""
        if rank not in self._timed_at:
            self.slowness = self.slowness | {rank: times}
            self._timed_at[rank], self._benched_s[rank] = now, _BENCHED_S
            self._ratios[rank].append(times)
            self._crawls_since |= {rank: now} if times >= _FAR_SLOWER else {}

    def of(self, accumulation: int, by_pod: bool = False) -> tuple[int, ...]:
        """By rank; empty if each does the setting's own accumulation."""
        if (key := (accumulation, by_pod)) not in self._by_accumulation:
            self._by_accumulation[key] = self._choose(*key)
        return self._by_accumulation[key]

    def sizes(self, usual: int, accumulation: int, by_pod: bool = False) -> tuple[int, ...]:
        """Samples in each rank's micro-batches; empty unless that is quicker than `of`."""
        if not (usual and self.slowness and len(self._participants) == self._workers):
            return ()
        if (key := (usual, accumulation, by_pod)) not in self._sizes:
            # Since sizes change anyway, those a little slower than most are spared too.
            costs = {rank: median(self._ratios[rank] or [1.0]) for rank in self._participants}
            sizes = self._resize(usual, costs, by_pod)
            quotas = dict(enumerate(self.of(accumulation, by_pod) or [1] * self._workers))
            is_quicker = _rate(sizes, costs) > _WORTH_SHRINKING * _rate(quotas, costs)
            self._sizes[key] = (
                tuple(sizes[rank] for rank in self._participants) if is_quicker else ()
            )
        return self._sizes[key]

    def of_redone(self, micro_batches: int) -> tuple[int, ...]:
        """For a streamed step that keeps the batch with which it was begun."""
        chosen = self._whole(micro_batches, dict.fromkeys(self._participants, 1.0), by_pod=True)
        quotas = tuple(chosen.get(rank, 0) for rank in range(self._workers))
        return quotas if len(set(quotas)) > 1 else ()

    def wants_timing(self, now: float) -> bool:
        due = len(self._participants) > 1 and now - self._asked_at >= TIMED_EVERY_S
        if due:
            self._asked_at = now
        return due

    def observe(self, now: float, paces: Iterable[tuple[int, float]], least_s: float) -> None:
        """Seconds a micro-batch, by rank. A lag below `least_s` is not worth a change."""
        by_rank = dict(paces)
        if not by_rank:
            return
        usual = max(median_low(by_rank.values()), 1e-9)
        slowness = {
            r: s for r, s in self.slowness.items() if now - self._timed_at[r] < self._benched_s[r]
        }
        for rank, pace in by_rank.items():
            ratios, self._timed_at[rank] = self._ratios[rank], now
            ratios.append(pace / usual if pace - usual > least_s else 1.0)
            known, crawls = slowness.get(rank), self._crawls(now, rank)
            if not known and ratios[-1] < _SLOW:
                self._benched_s.pop(rank, None)
                continue
            seen = median(ratios)
            is_steady = crawls or (len(ratios) == _TIMINGS and min(ratios) >= _SLOW)
            if known and seen < _SLOW / _NOTABLE:
                del slowness[rank]
            elif known and not known / _NOTABLE < seen < known * _NOTABLE:
                slowness[rank] = seen
            elif not known and is_steady:
                wait_s = 2 * self._benched_s.get(rank, _BENCHED_S / 2)
                slowness[rank], self._benched_s[rank] = seen, min(wait_s, _LONGEST_BENCHED_S)
        if slowness != self.slowness:
            self.slowness, self._by_accumulation, self._sizes = slowness, {}, {}

    def _crawls(self, now: float, rank: int) -> bool:
        """Whether it has been far slower for long enough. Its earlier timings are then dropped."""
        ratios = self._ratios[rank]
        if ratios[-1] < _FAR_SLOWER:
            self._crawls_since.pop(rank, None)
            return False
        if crawls := now - self._crawls_since.setdefault(rank, now) >= _FAR_SLOWER_FOR_S:
            while min(ratios) < _FAR_SLOWER:
                ratios.popleft()
        return crawls

    def _resize(self, usual: int, all_costs: dict[int, float], by_pod: bool) -> dict[int, int]:
        """Every rank keeps a sample, so it has as many micro-batches, and can still be timed."""
        grains = min(usual, _GRAINS)
        sizes: dict[int, int] = {}
        for costs in self._by_pod(all_costs).values() if by_pod else [all_costs]:
            shares = share_out(grains * len(costs), costs, 1, ceil(grains * _MOST_GROWTH))
            edges = (edge * usual // grains for edge in accumulate(shares.values(), initial=0))
            sizes |= dict(zip(costs, (end - start for start, end in pairwise(edges)), strict=True))
        return sizes

    def _by_pod(self, costs: Mapping[int, float]) -> dict[int, dict[int, float]]:
        pods: dict[int, dict[int, float]] = defaultdict(dict)
        for rank, cost in costs.items():
            pods[self._pods[rank]][rank] = cost
        return pods

    def _choose(self, accumulation: int, by_pod: bool) -> tuple[int, ...]:
        costs = {
            rank: 1.0 if self.is_even else self.slowness.get(rank, 1.0)
            for rank in self._participants
        }
        rate = partial(_rate, costs=costs)
        chosen = self._whole(accumulation * self._workers, costs, by_pod)
        fewer = {rank: int(accumulation * _NOTABLE / cost) for rank, cost in costs.items()}
        fewer = {rank: min(count, accumulation) for rank, count in fewer.items()}
        may_shrink = not self.keeps_batch and any(fewer.values())
        if may_shrink and rate(fewer) > _WORTH_SHRINKING * rate(chosen):
            chosen = fewer
        even = dict.fromkeys(range(self._workers), accumulation)
        if len(costs) == self._workers and rate(chosen) < _WORTH_SHRINKING * rate(even):
            return ()
        return tuple(chosen.get(rank, 0) for rank in range(self._workers))

    def _whole(self, batch: int, costs: Mapping[int, float], by_pod: bool) -> dict[int, int]:
        chosen, (each, rest) = share_out(batch, costs), divmod(batch, self._workers)
        if by_pod and not rest and {self._pods[rank] for rank in costs} == set(self._pods):
            # Each pod keeps its share of the batch, on which its matched rate rests.
            for pod, there in self._by_pod(costs).items():
                chosen |= share_out(each * self._pods.count(pod), there)
        return chosen


def _rate(work: Mapping[int, int], costs: Mapping[int, float]) -> float:
    return sum(work.values()) / max(costs[rank] * count for rank, count in work.items())


def share_out(
    pieces: int, costs: Mapping[int, float], least: int = 0, most: float = inf
) -> dict[int, int]:
    """Each goes to the rank that would be done with it first."""
    quotas = dict.fromkeys(costs, least)
    ends = sorted((cost * (least + 1), rank) for rank, cost in costs.items())
    for _ in range(pieces - least * len(costs)):
        end, rank = ends[0]
        quotas[rank] += 1
        heapq.heapreplace(ends, (end + costs[rank] if quotas[rank] < most else inf, rank))
    return quotas


def pod_shares(
    participants: Iterable[int], quotas: Sequence[int], pods: Sequence[int]
) -> dict[int, float]:
    """Of a step's micro-batches. They are the same at any accumulation."""
    return dict(_pod_shares(tuple(participants), tuple(quotas), tuple(pods)))


def landing_shares(
    participants: Iterable[int], quotas: Sequence[int], pods: Sequence[int]
) -> dict[int, float]:
    """The streaming pods' weights in their mean.

    To change those the pods must settle, so they keep their usual ones while that costs little.
    """
    actual = pod_shares(participants, quotas, pods)
    usual = pod_shares(range(len(pods)), (), pods)
    if usual.keys() != actual.keys() or not all(actual.values()):
        return actual
    variance = sum(usual[pod] ** 2 / share for pod, share in actual.items())
    return usual if variance <= _MOST_VARIANCE else actual


@lru_cache(8)
def _pod_shares(
    participants: tuple[int, ...], quotas: tuple[int, ...], pods: tuple[int, ...]
) -> dict[int, float]:
    counts: Counter[int] = Counter()
    for rank in participants:
        counts[pods[rank]] += quotas[rank] if quotas else 1
    return {pod: count / counts.total() for pod, count in sorted(counts.items())}
