"""Who computes what in a mirrored or twinned step.

A rank's micro-batches are its *place*. Every pod splits the places into the same *lanes*, one for
each worker of the smallest pod, so that all pods add the same numbers in the same order.
"""

from functools import lru_cache


@lru_cache(8)
def places_by_rank(
    participants: tuple[int, ...], quotas: tuple[int, ...], pods: tuple[int, ...]
) -> dict[int, tuple[int, ...]]:
    """A worker that has a lane has its own place in that. The others have none."""
    members: dict[int, list[int]] = {}
    for rank in sorted(participants):
        members.setdefault(pods[rank], []).append(rank)
    lanes = [list(lane) for lane in zip(*members.values(), strict=False)]
    loads = [sum(quotas[rank] if quotas else 1 for rank in lane) for lane in lanes]
    lane_of = {rank: lane for lane in lanes for rank in lane}
    for rank in sorted({*participants} - lane_of.keys()):
        lightest = loads.index(min(loads))
        lanes[lightest].append(rank)
        loads[lightest] += quotas[rank] if quotas else 1
    return {rank: tuple(sorted(lane_of.get(rank, ()))) for rank in participants}


@lru_cache(8)
def predictors(
    participants: tuple[int, ...], quotas: tuple[int, ...], pods: tuple[int, ...], rank: int
) -> tuple[int, ...]:
    """The other workers that have this rank's place in their lanes."""
    lanes = places_by_rank(participants, quotas, pods)
    return tuple(other for other, lane in lanes.items() if rank in lane and other != rank)
