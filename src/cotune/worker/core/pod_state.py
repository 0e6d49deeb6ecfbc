"""Whether a group has all that streaming pods each hold alone: a distance and an optimizer.

No other pod can stand in for one that is lost, so the job then goes back to a checkpoint.
"""

from collections.abc import Mapping

from cotune.worker.core.round_messages import Held, Present, Spread, Stashed
from cotune.worker.core.steering import SETTLING_BITS

_LONGEST_WAIT_S = 60.0


def wait_s(checkpoint_every: float) -> float:
    """For a pod that is only silent: as long as going back would cost on average, up to a limit."""
    return min(checkpoint_every / 2, _LONGEST_WAIT_S)


def lost_pods(live: Mapping[int, Held], answers: Mapping[int, Present]) -> set[int]:
    """`live` has the ranks that hold the last step.

    A pod that has missed the end of a settling takes another's weights and keeps its optimizer. It
    cannot if it has a newcomer, which would get the other's optimizer with those weights.
    """
    newest = max((its.revised for its in live.values()), default=0)
    whole = {answers[rank].pod for rank, its in live.items() if its.revised == newest}
    joined = {its.pod for rank, its in answers.items() if rank not in live}
    whole |= {answers[rank].pod for rank in live} - joined
    return {pod for its in live.values() for pod in its.pods} - whole


def stash_holders(best: Stashed, level: Mapping[int, Present]) -> set[int]:
    """Of the ranks with a stash of that step, those to take it from. None do, if a pod lacks it."""
    if not best.pods:
        return {rank for rank, its in level.items() if its.stashed == best}
    fitting = {
        rank: its.pod
        for rank, its in level.items()
        if its.stashed and (its.stashed.pod, its.stashed.digest) == (its.pod, best.digest)
    }
    return set(fitting) if set(best.pods) <= set(fitting.values()) else set()


def as_held(stashed: Stashed) -> Held:
    """Pods that stashed apart begin apart, and settle if they must."""
    spread = Spread(dict(stashed.shares), SETTLING_BITS) if stashed.shares else None
    position, pods, since = stashed.position, stashed.pods, stashed.progress[0]
    return Held(position, bool(pods), (), since=since, stashed=True, spread=spread, pods=pods)
