"""Tells, from what the workers say that they are doing, why a job takes no step."""

from collections import deque
from collections.abc import Collection
from itertools import groupby
from math import inf

from cotune.core.messages import MAX_TEXT, Standstill, StandstillCause
from cotune.worker.core.round_messages import Activity, Pong

# A job stands still once it has taken no step for this long, and for so many of its longest.
STILL_S, _STILL_STEPS = 10.0, 3
# The same for a worker that is taken to hang. Before any step is known, it may be compiling.
HUNG_S, HUNG_STEPS, FIRST_STEP_S = 20.0, 10, 600.0
# A link that is down for this long is cut, though its machines reach each other.
DEAD_LINK_S = 30.0
_RECENT_STEPS = 8
_MOST_RUNS = 8

_DOINGS: dict[Activity, tuple[StandstillCause, str]] = {
    "computing": ("hung", "ranks {} have not finished their micro-batches"),
    "loading": ("loading", "ranks {} are taking up the job's state"),
    "elsewhere": ("script", "the script of ranks {} is busy between steps, as with an evaluation"),
}


class Progress:
    """Lasts as long as its worker leads."""

    def __init__(self, now: float) -> None:
        self.stepped_at, self._script_busy_at = now, -inf
        self._compute_s: deque[float] = deque(maxlen=_RECENT_STEPS)
        self._step_s: deque[float] = deque(maxlen=_RECENT_STEPS)
        self.forget()

    def forget(self) -> None:
        """What the ranks have said is out of date."""
        # Each with the time when it was first said.
        self._doing: dict[int, tuple[Activity, float]] = {}
        self._down: dict[int, dict[int, float]] = {}
        self._computing_since: dict[int, float] = {}
        # Those whose scripts have come back from whatever followed the last step.
        self._begun: set[int] = set()

    def step(self, now: float, step_s: float, compute_s: float) -> None:
        self.stepped_at = now
        self._step_s.append(min(step_s, now - self._script_busy_at))  # Less any evaluation.
        self._compute_s.append(compute_s)
        self.forget()

    def hear(self, now: float, rank: int, pong: Pong) -> None:
        if pong.activity != "elsewhere":
            self._begun.add(rank)
        elif rank not in self._begun:
            self._script_busy_at = now
        if rank not in self._doing or self._doing[rank][0] != pong.activity:
            self._doing[rank] = pong.activity, now
        self._computing_since[rank] = now - pong.computing_s
        before = self._down.pop(rank, {})
        if pong.down:
            self._down[rank] = {peer: before.get(peer, now) for peer in pong.down}

    @property
    def step_s(self) -> float:
        """The shortest of late, as a step that met a fault says nothing of the next."""
        return min(self._step_s, default=0.0)

    def is_past_computing(self, now: float) -> bool:
        return now - self.stepped_at > min(self._compute_s, default=0.0)

    def is_still(self, now: float) -> bool:
        # The first few may all have met a fault or an evaluation.
        usual_s = max([self.step_s * (len(self._step_s) >= _STILL_STEPS), *self._compute_s])
        return now - self.stepped_at > max(STILL_S, _STILL_STEPS * usual_s)

    def links_down(self, since: float) -> list[tuple[int, int]]:
        down = ((rank, peer, at) for rank, its in self._down.items() for peer, at in its.items())
        return [(rank, peer) for rank, peer, at in down if at <= since]

    def busy_since(self, ranks: Collection[int]) -> float:
        """With what these do now, as far as they have said."""
        return max(self._doing[rank][1] for rank in ranks)

    def hung(self, now: float, participants: Collection[int]) -> set[int]:
        """Those that are in their micro-batches long after all others have finished theirs."""
        usual_s = max(self._compute_s, default=FIRST_STEP_S / HUNG_STEPS)
        limit_s = max(HUNG_S, HUNG_STEPS * usual_s)
        if now - self.stepped_at < limit_s or self._doing.keys() != set(participants):
            return set()
        busy = {rank: doing for rank, doing in self._doing.items() if doing[0] != "waiting"}
        # One that has just come back from an evaluation has yet to show anything.
        is_stuck = (its == "computing" and now - at >= limit_s / 2 for its, at in busy.values())
        is_late = (now - self._computing_since[rank] >= limit_s for rank in busy)
        return set(busy) if all(is_stuck) and all(is_late) else set()

    def standstill(self, now: float, cause: StandstillCause, why: str) -> Standstill:
        return Standstill(cause, why[:MAX_TEXT], now - self.stepped_at)

    def diagnose(self, now: float) -> Standstill:
        """For a generation that has all its workers."""
        if links := self.links_down(now):
            ends = (listed(set(ranks)) for ranks in zip(*map(sorted, links), strict=True))
            return self.standstill(now, "cut", "ranks {} cannot reach ranks {}".format(*ends))
        for activity, (cause, words) in _DOINGS.items():
            if ranks := [rank for rank, (its, _) in self._doing.items() if its == activity]:
                is_usual = cause == "hung" and len(ranks) == len(self._doing)
                cause = "script" if is_usual else cause
                return self.standstill(now, cause, words.format(listed(ranks)))
        return self.standstill(now, "exchange", "its workers wait for data to cross the network")


def listed(ranks: Collection[int]) -> str:
    """Such as [0-7, 12]."""
    runs = [[*run] for _, run in groupby(enumerate(sorted(ranks)), lambda it: it[1] - it[0])]
    words = [str(run[0][1]) + f"-{run[-1][1]}" * (len(run) > 1) for run in runs[:_MOST_RUNS]]
    return f"[{', '.join(words)}{', ...' * (len(runs) > _MOST_RUNS)}]"
