"""Who holds which shard of a checkpoint, where each of a pod's workers has only a slice of it.

Any worker can make shard 0. Shard 1 + n is the slice of the n-th worker in each group of `slices`.
"""

from collections.abc import Collection

from cotune.collective.core.plan import Plan


def is_slice(index: int, slices: int) -> bool:
    return 0 < index <= slices


def can_make(rank: int, index: int, slices: int) -> bool:
    return not is_slice(index, slices) or rank % slices == index - 1


def slice_sources(plan: Plan, holders: Collection[int]) -> dict[int, int]:
    """As `sources`. Few need a slice, so it passes only through the heads, to cross the spine."""
    found: dict[int, int] = {}
    for pod in plan.pods.values():
        giver = next((rank for rank in pod.ranks if rank in holders), pod.head)
        found |= {rank: giver for rank in pod.ranks if rank != giver and rank not in holders}
        if holders and giver not in holders:
            found[giver] = plan.pod(min(holders)).head
    return found
