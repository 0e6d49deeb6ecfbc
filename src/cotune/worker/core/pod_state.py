"""Whether a group has all that streaming pods each hold alone: a distance and an optimizer.

No other pod can stand in for one that is lost, so the job then goes back to a checkpoint.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from cotune.worker.core.round_messages import Held, Present, Spread, Stashed
from cotune.worker.core.steering import SETTLING_BITS

LONGEST_WAIT_S = 60.0


def wait_s(checkpoint_every: float) -> float:
    """For a pod that is only silent: as long as going back would cost on average, up to a limit."""
    return min(checkpoint_every / 2, LONGEST_WAIT_S)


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


def joinable_pods(answers: Mapping[int, Present]) -> set[int]:
    """Those that have something of the last step or the one before, if only on disk."""
    last = max((its.live.position[1] for its in answers.values() if its.live), default=0)
    held = ((its.pod, it) for its in answers.values() for it in (its.live, its.stashed) if it)
    return {pod for pod, it in held if it.position[1] >= last - 1}


def has_stray_stash(answers: Mapping[int, Present]) -> bool:
    return any(
        it.stashed and it.stashed.pods and it.stashed.pod != it.pod for it in answers.values()
    )


def stash_holders(best: Stashed, level: Mapping[int, Present]) -> set[int]:
    """Of the ranks with a stash of that step, those to take it from."""
    if not best.pods:
        return {rank for rank, its in level.items() if its.stashed == best}
    # The digest may be of an average, which a settling does not move.
    alike = {rank: its for rank, its in _own(level).items() if its.digest == best.digest}
    return {rank for rank, its in alike.items() if not _lacks_settling(its, best)}


def lagging_holders(best: Stashed, pod: int, answers: Mapping[int, Present]) -> set[int]:
    """The ranks whose stash of that pod lacks only the last step's landing, or a settling.

    The pod can take the shared state from another, and go on with its own optimizer and distance.
    """

    def lags(rank: int, its: Stashed) -> bool:
        if (its.life, its.progress) == (best.life, best.progress):
            return _lacks_settling(its, best)
        return answers[rank].has_stashed_update and its.precedes(best)

    able = {r: its.progress for r, its in _own(answers).items() if its.pod == pod and lags(r, its)}
    newest = max(able.values(), default=None)
    return {rank for rank, progress in able.items() if progress == newest}


def _lacks_settling(its: Stashed, best: Stashed) -> bool:
    """A pod that has settled has `shares` again, once it has updated for the next step."""
    has_settled = best.revised > its.revised or not best.shares
    return bool(its.shares) and has_settled


def _own(answers: Mapping[int, Present]) -> dict[int, Stashed]:
    """The stashes that are of their finder's pod."""
    found = ((rank, its.stashed) for rank, its in answers.items() if its.stashed)
    return {rank: its for rank, its in found if its.pod == answers[rank].pod}


def as_held(stashed: Stashed) -> Held:
    """Pods that stashed apart begin apart, and settle if they must."""
    spread = Spread(dict(stashed.shares), SETTLING_BITS) if stashed.shares else None
    position, pods, since = stashed.position, stashed.pods, stashed.progress[0]
    held = Held(position, bool(pods), (), since=since, stashed=True, spread=spread, pods=pods)
    return replace(held, revised_before=stashed.revised if pods else 0)
