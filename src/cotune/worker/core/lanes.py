"""Who computes what in a mirrored or twinned step.

A rank's micro-batches are its *place*. Every pod splits the places into the same *lanes*, one for
each worker of the smallest pod, so that all pods add the same numbers in the same order.
"""

from functools import lru_cache


@lru_cache(8)
def places_by_rank(
    participants: tuple[int, ...],
    quotas: tuple[int, ...],
    pods: tuple[int, ...],
    workers: tuple[tuple[int, ...], ...] = (),
) -> dict[int, tuple[int, ...]]:
    """A worker that has a lane has its own place in that. The others have none.

    `workers` are those of each lane. By default, each pod's take the lanes in order of rank.
    """
    members: dict[int, list[int]] = {}
    for rank in sorted(participants):
        members.setdefault(pods[rank], []).append(rank)
    lanes = [list(lane) for lane in workers or zip(*members.values(), strict=False)]
    loads = [sum(quotas[rank] if quotas else 1 for rank in lane) for lane in lanes]
    lane_of = {rank: lane for lane in lanes for rank in lane}
    for rank in sorted({*participants} - lane_of.keys()):
        lightest = loads.index(min(loads))
        lanes[lightest].append(rank)
        loads[lightest] += quotas[rank] if quotas else 1
    return {rank: tuple(sorted(lane_of.get(rank, ()))) for rank in participants}
