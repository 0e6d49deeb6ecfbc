"""What a gathered group holds of the job's state, and who fetches each shard from whom."""

from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec.structs import replace

from cotune.collective.core.plan import Plan
from cotune.core.configuration import Position
from cotune.core.entries import LossCause
from cotune.core.tickets import Address
from cotune.worker.core.digests import unsound_states
from cotune.worker.core.own_parts import newest_by_rank
from cotune.worker.core.pod_state import as_held, lagging_holders, lost_pods, stash_holders
from cotune.worker.core.round_messages import Held, OwnPart, Present, Stashed, Wanted
from cotune.worker.core.slices import can_make, is_slice, slice_sources

# If the lead is lost, one of these takes its place: the first few ranks, and one of each machine.
_FIRST_HEIRS, _MOST_HEIRS, _MOST_NEAR = 4, 16, 64
# Of weights; the optimizer's state adds about twice that.
_SHARD_BYTES = 32_000_000
_MOST_SHARDS_FOR_DISKS = 256


class Inventory:
    """`own_shard`: the last shard differs by rank.

    `personal`: no rank can do without its own, or else its backup. With `has_rank_state`, only
    its own of the very same step will do.
    """

    def __init__(
        self,
        answers: Mapping[int, Present],
        workers: int,
        shards: int,
        own_shard: bool,
        personal: bool,
        backups: Iterable[OwnPart] = (),
        has_rank_state: bool = False,
        slices: int = 0,
    ) -> None:
        answers = _with_openings(answers)
        self._answers, self._shards, self._own_shard = answers, shards, own_shard
        self._workers, self._personal = workers, personal
        self.has_rank_state, self.slices = has_rank_state, slices
        # The ranks whose `state` is not of the last step.
        self.without_state: set[int] = set()
        # Why the job cannot go on from the last step that some of them hold.
        self.lost: LossCause | None = None
        everyone = set(range(workers))
        offered = (part for answer in answers.values() for part in answer.backups)
        self._backups = newest_by_rank([*backups, *offered])
        self._live = _newest({rank: answer.live for rank, answer in answers.items()})
        unsound = unsound_states(answers.values())
        if unsound and all(its.progress in unsound for its in self._live.values()):
            self._live, self.lost = {}, "unsound"
        # The ranks that can hand on the pieces of the last step, and those that lack only these.
        last = next(iter(self._live.values()), None)
        self.landed = {r for r, its in self._live.items() if answers[r].landed == its.position}
        self.landing: set[int] = set()
        if last and self.landed:
            self.landing = {r for r, its in answers.items() if its.unlanded == last.position}
            spread = next((its.spread for r in self.landing if (its := answers[r].live)), None)
            once_landed = replace(last, updated=0, revised=0, spread=spread)
            self._live |= dict.fromkeys(self.landing, once_landed)
        self.lost_pods = lost_pods(self._live, answers)
        # Those that have their own part of the last step, if only in a stash, need no backup.
        exact = set[int]()
        if has_rank_state and last:
            exact = {rank for rank, its in answers.items() if _own_progress(its) == last.progress}
            self.without_state = everyone - self._live.keys() - exact
            if self.without_state:
                self._give_up("rank-state")
        if self.lost_pods or (slices and len({rank % slices for rank in self._live}) < slices):
            self._give_up("pod-state")
        self._copy = _newest({rank: answer.copy for rank, answer in answers.items()})
        if any(its.progress in unsound for its in self._copy.values()):
            self._copy = {}
        # The backups that are needed for the last step, and those that may have them.
        self.wanted: Wanted | None = None
        self.keepers = {rank: answers[rank] for rank in self._live}
        if personal and last:
            since = last.progress[0]
            fresh = {rank for rank, part in self._backups.items() if part.generation >= since}
            if lacking := everyone - self._live.keys() - fresh - exact:
                self.wanted = Wanted(tuple(sorted(lacking)), since)
        if personal and everyone - self._live.keys() - self._backups.keys() - exact:
            self._give_up("unusable")
        needed = everyone if personal or has_rank_state else set()
        if needed - self._copy.keys() or not all(self._holders(self._copy)):
            self._copy = {}
        stashes = ((rank, its.stashed) for rank, its in answers.items() if its.stashed)
        self._stashes = {rank: its for rank, its in stashes if its.progress not in unsound}
        self.stashed = self._best_stash(needed)
        if has_rank_state and self._stashes and not (self.stashed or self._live):
            self.lost = self.lost or "rank-state"
        # By each streaming pod whose stash is behind that one, the ranks that have it.
        self._lagging = self._lagging_pods(self.stashed) if self.stashed else {}
        if self.stashed and not (self._stash_holders(self.stashed) and all(self._lagging.values())):
            self.stashed, self.lost = None, self.lost or (None if self._live else "pod-state")
        if self.stashed and last and self.stashed.progress >= last.progress:
            self.lost, self.lost_pods, self.without_state = None, set(), set()

    def _give_up(self, cause: LossCause) -> None:
        """The last step is neither saved nor trained on. All go back to a copy or a checkpoint."""
        if self._live:
            self._live, self.lost = {}, cause

    @property
    def behind(self) -> set[int]:
        """The ranks that would have to fetch the last step, if that is in the others' memory."""
        return self._answers.keys() - self._live.keys() if self.live and not self.stashed else set()

    def of(self, answers: Mapping[int, Present]) -> "Inventory":
        """Of a part of the group."""
        rest = self._own_shard, self._personal, self._backups.values(), self.has_rank_state
        return Inventory(answers, self._workers, self._shards, *rest, self.slices)

    def _best_stash(self, needed: set[int]) -> Stashed | None:
        best = max(self._stashes.values(), key=lambda each: each.merit, default=None)
        if not best or (self.live and self.live.progress >= best.progress):
            return None
        level = self._level(best)
        with_own_part = {rank for rank in level if self._answers[rank].has_own_part}
        has_backups = all(self._stashes[rank].has_backups for rank in level)
        has_backups &= not self.has_rank_state
        had = max(self._answers[rank].stashed_workers or self._workers for rank in level)
        return best if has_backups or needed & {*range(had)} <= with_own_part else None

    def _level(self, best: Stashed) -> set[int]:
        """The ranks whose stash is of that step, if perhaps of another pod."""
        alike = best.life, best.progress
        return {rank for rank, its in self._stashes.items() if (its.life, its.progress) == alike}

    def _stash_holders(self, best: Stashed) -> set[int]:
        return stash_holders(best, {rank: self._answers[rank] for rank in self._level(best)})

    def _lagging_pods(self, best: Stashed) -> dict[int, set[int]]:
        sound = {rank: self._answers[rank] for rank in self._stashes}
        behind = set(best.pods) - {sound[rank].pod for rank in self._stash_holders(best)}
        return {pod: lagging_holders(best, pod, sound) for pod in behind}

    def lagging(self, position: Position | None) -> dict[int, set[int]]:
        return self._lagging if position and self._is_stashed(position) else {}

    def moment(self, position: Position | None) -> int:
        """The earliest of a trainer's hooks in which a rank has stashed that state, or 0."""
        best = self.stashed if position and self._is_stashed(position) else None
        moments = (self._stashes[rank].moment for rank in self._level(best)) if best else ()
        return min(filter(None, moments), default=0)

    def _is_stashed(self, position: Position) -> bool:
        return self.stashed is not None and self.stashed.position == position

    @property
    def live(self) -> Held | None:
        held = self._live.values()
        return max(held, key=lambda it: (it.revised, it.apart, it.updated), default=None)

    @property
    def is_in_doubt(self) -> bool:
        return any(held.in_doubt for held in self._live.values())

    @property
    def copy(self) -> Held | None:
        return next(iter(self._copy.values()), None)

    def is_live(self, position: Position | None) -> bool:
        return self.live is not None and self.live.position == position

    def lacking_own_part(self, position: Position | None) -> dict[int, bytes]:
        """The backups of the ranks that do not hold that state themselves."""
        kept = self._backups.items() if self.is_live(position) else ()
        return {rank: part.content for rank, part in kept if rank not in self._live}

    def holders(self, position: Position, stay_apart: bool) -> list[set[int]]:
        """By shard. Unless streaming pods `stay_apart`, all is taken from one of them."""
        if (best := self.stashed) and self._is_stashed(position):
            same, level = self._stash_holders(best), self._level(best)
            return [same] * (best.shards - self._own_shard) + [level] * self._own_shard
        if not self.is_live(position):
            return self._holders(self._copy)
        donors, own = self._donors(stay_apart), [set(self._live)] * self._own_shard
        shared = range(self._shards - self._own_shard)
        if self.slices:
            return [{it for it in donors if can_make(it, n, self.slices)} for n in shared] + own
        return [donors] * len(shared) + own

    def optimizer_sources(self, plan: Plan) -> dict[int, dict[int, int]]:
        """For pods that unite, by pod: for each rank that fetches its optimizer, who gives that.

        All go to the one donor, and only a gateway sends across the spine.
        """
        assert self.live
        donor, found = min(self._donors(False)), dict[int, dict[int, int]]()
        for pod in (it for it in self.live.pods if it != plan.pod_of[donor]):
            holders = [rank for rank in plan.pods[pod].ranks if rank in self._live]
            gateway = min(plan.gateways(pod), key=lambda rank: rank not in holders)
            found[pod] = {donor: gateway} | ({} if gateway in holders else {gateway: holders[0]})
        return found

    def carried(self, position: Position, stay_apart: bool, generation: int, pod: int) -> Held:
        """What the workers of a pod hold, once they have taken that state up."""
        live = self.live
        if self.stashed and self._is_stashed(position):
            return as_held(self.stashed)
        if not (live and live.position == position):
            assert self.copy
            return self.copy
        live = replace(live, keeps_optimizer=False)
        if not (stay_apart and live.apart):
            revised = generation if live.apart else live.revised
            return replace(live, apart=False, updated=0, revised=revised, spread=None, pods=())
        ranks = {rank for rank, answer in self._answers.items() if answer.pod == pod}
        if there := ranks & self._donors(True):
            return replace(live, updated=max(self._live[rank].updated for rank in there))
        # One that joins could only have another pod's, and a pod's workers must hold the same.
        return replace(live, updated=0, keeps_optimizer=ranks <= self._live.keys())

    def _donors(self, stay_apart: bool) -> set[int]:
        live = self.live
        assert live
        held = {rank: its for rank, its in self._live.items() if its.revised == live.revised}
        if live.apart and not stay_apart:
            return {min(held, key=lambda rank: (held[rank].updated, rank))}
        # A pod's commit of its own sum may have reached only some of its workers.
        ahead = {self._answers[rank].pod for rank, its in held.items() if its.updated}
        return {r for r, its in held.items() if its.updated or self._answers[r].pod not in ahead}

    def _holders(self, copies: Mapping[int, Held]) -> list[set[int]]:
        by_shard = [
            {rank for rank, its in copies.items() if index in (its.shards or ())}
            for index in range(self._shards)
        ]
        if not any(each.apart for each in copies.values()):
            return by_shard
        # Each pod goes back to its own copy. One that has joined since takes another's.
        shared, pod_of = self._shards - self._own_shard, {r: self._answers[r].pod for r in copies}
        whole = set.intersection(*({pod_of[rank] for rank in it} for it in by_shard[:shared]))
        able = {r for r, its in copies.items() if {pod_of[r], *its.pods} <= whole}
        return [ranks & able for ranks in by_shard[:shared]] + by_shard[shared:]


def _with_openings(answers: Mapping[int, Present]) -> dict[int, Present]:
    """An opening that one has seen commit had the votes of all, so all have taken its state up."""
    opened = {its.live.position for its in answers.values() if its.live}
    return {
        rank: replace(its, live=held) if (held := its.opening) and held.position in opened else its
        for rank, its in answers.items()
    }


def _own_progress(answer: Present) -> Position | None:
    """Of the state of which it has its own part, in memory or else on its disk."""
    held = answer.live or (answer.stashed if answer.has_own_part else None)
    return held.progress if held else None


def _newest(held: Mapping[int, Held | None]) -> dict[int, Held]:
    _, newest = max(((it.progress, it.position) for it in held.values() if it), default=(0, None))
    return {rank: each for rank, each in held.items() if each and each.position == newest}


def sources(plan: Plan, index: int, holders: Collection[int], slices: int = 0) -> dict[int, int]:
    """For each rank that lacks a shard, the rank that gives it. Left out, it goes to the store.

    It passes down a binary tree in each pod. A pod that lacks it gets it once, from a gateway.
    Only one worker of a machine is in the tree, and the others there map what that one has.
    """
    if is_slice(index, slices):
        return slice_sources(plan, holders)
    if not (lacking := set(plan.ranks).difference(holders)):
        return {}
    exporters = plan.gateways(min(plan.pod_of[rank] for rank in holders)) if holders else ()
    found: dict[int, int] = {}
    for pod in (it for it in plan.pods.values() if not lacking.isdisjoint(it.ranks)):
        have = [rank for rank in pod.ranks if rank in holders]
        turn = index % max(len(have), 1)
        order, firsts = [*have[turn:], *have[:turn]], dict[int, int]()
        for rank in (it for it in pod.ranks if it not in holders):
            if (first := firsts.setdefault(pod.machine(rank)[0], rank)) == rank:
                order.append(rank)
            else:
                found[rank] = first
        if exporters and not have:
            found[order[0]] = exporters[index % len(exporters)]
        roots = max(len(have), 1)
        found |= {rank: order[place // 2] for place, rank in enumerate(order[roots:])}
    return found


def shard_count(workers: int, gradient_bytes: float) -> int:
    """Few workers still cut a large state up, so that it spreads over the store's disks."""
    for_disks = int(gradient_bytes // (2 * _SHARD_BYTES))
    if for_disks > workers:
        # All wait for the worker that has the most shards, so each gets as many.
        for_disks += -for_disks % workers
    for_disks = min(for_disks, _MOST_SHARDS_FOR_DISKS)
    return max(min(workers, 1 + int(gradient_bytes // _SHARD_BYTES)), for_disks)


def uploaders(
    plan: Plan, near_pods: Collection[int] | None, apart: bool = False, first: int | None = None
) -> list[int]:
    """The ranks that upload: those that need no spine for it, or else those that hold a grant.

    Pods that are `apart` have different optimizers, whose shards would not fit together.
    """
    near = (its for pod, its in plan.pods.items() if near_pods is None or pod in near_pods)
    ranks = [rank for pod in near for rank in pod.ranks]
    ranks = ranks or [rank for pod in plan.pods for rank in plan.gateways(pod)]
    pod = plan.pod_of[first if first is not None and first in ranks else ranks[0]]
    ranks = [rank for rank in ranks if not apart or plan.pod_of[rank] == pod]
    return sorted(sorted(ranks) if near_pods is None else ranks, key=lambda rank: rank != first)


def preseed_of(plan: Plan, store_pods: Collection[int | None], maker: int) -> int | None:
    """The pod that gives its own store nodes the same shard, so that no copy crosses the spine."""
    pods, own = [pod for pod in sorted(plan.pods) if pod in store_pods], plan.pod_of[maker]
    return pods[pods.index(own) - 1] if own in pods and len(pods) > 1 else None


def copied_shards(plan: Plan, rank: int, shared: int, slices: int = 0) -> Sequence[int]:
    """This rank's part of a copy. Each pod has a whole one, so going back crosses no spine."""
    if slices:
        return 0, 1 + rank % slices
    ranks = plan.pod(rank).ranks
    return range(ranks.index(rank) % shared, shared, len(ranks))


def near(lead: int, doors: Mapping[int, Address], pods: Sequence[int]) -> dict[int, Address]:
    """The doors on its machine, and then in its pod."""
    ranks = (rank for rank in doors if pods[rank] == pods[lead])
    nearest = sorted(ranks, key=lambda rank: doors[rank].host != doors[lead].host)
    return {rank: doors[rank] for rank in nearest[:_MOST_NEAR]}


def heirs(doors: Mapping[int, Address], pods: Sequence[int]) -> dict[int, Address]:
    firsts = {(pods[rank], doors[rank].host): rank for rank in sorted(doors, reverse=True)}
    by_pod = {pods[rank]: rank for rank in sorted(doors, reverse=True)}
    ranks = [*sorted(doors)[:_FIRST_HEIRS], *sorted(by_pod.values()), *sorted(firsts.values())]
    return {rank: doors[rank] for rank in list(dict.fromkeys(ranks))[:_MOST_HEIRS]}
