"""Which checkpoints are kept: a job's newest three, and older ones ever further apart.

A run can go bad slowly, and be noticed only after many more checkpoints. The older ones are there
to be forked. They give way where the store needs their room for new ones.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from heapq import heapify, heapreplace
from math import inf

from cotune.core.entries import Manifest

NEWEST_KEPT = 3
MOST_OLDER = 9
# A checkpoint goes once its two neighbours are within this ratio, both in age and in steps trained.
# The oldest goes once the job has trained this many times as long as up to the next.
RATIO = 4

# All of a job's manifests must fit in one write to the ledger.
_MOST_OLDER_NAME_BYTES = 1 << 20
# The next upload, and the one after it while the store has yet to free what that replaced.
_UPLOADS_RESERVED = 2


def thinned(checkpoints: Iterable[Manifest], most_older: int = MOST_OLDER) -> tuple[Manifest, ...]:
    """Those to keep, oldest first as given. Under `most_older`, the oldest goes last."""
    kept = list(checkpoints)

    def gap_without(index: int) -> float:
        before, after, newest = kept[index - 1].step, kept[index + 1].step, kept[-1].step
        if index == 0:
            return 0 if RATIO * after <= newest else inf
        return max((newest - before) / max(newest - after, 1), after / max(before, 1))

    while older := older_of(kept):
        index = min(range(len(older)), key=gap_without)
        names = sum(len(shard.key + shard.digest) for each in older for shard in each.shards)
        fits = len(older) <= most_older and names <= _MOST_OLDER_NAME_BYTES
        if fits and gap_without(index) > RATIO:
            break
        del kept[index]
    return tuple(kept)


def older_of(checkpoints: Sequence[Manifest]) -> Sequence[Manifest]:
    return checkpoints[:-NEWEST_KEPT]


def older_allowed(
    kept: Mapping[str, Sequence[Manifest]], saving: Collection[str], spare_bytes: float
) -> dict[str, int]:
    """How many older checkpoints each job may keep, if that is fewer than it has.

    Together they take no more than stays free beside the next uploads of the jobs that are
    `saving`. A store that frees deleted bytes only later is therefore not asked for them twice.
    """
    reserved = _UPLOADS_RESERVED * sum(_size(kept[job][-1:]) for job in saving)
    largest = [(-_size(older_of(each)), job, each) for job, each in kept.items()]
    excess = -sum(size for size, *_ in largest) - max(spare_bytes - reserved, 0)
    heapify(largest)
    allowed = {}
    while excess > 0:
        _, job, before = largest[0]
        allowed[job] = len(older_of(before)) - 1
        after = thinned(before, allowed[job])
        excess -= _size(before) - _size(after)
        heapreplace(largest, (-_size(older_of(after)), job, after))
    return allowed


def _size(checkpoints: Iterable[Manifest]) -> int:
    return sum(shard.size for each in checkpoints for shard in each.shards)
