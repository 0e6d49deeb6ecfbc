"""When a standby takes the place of a leader that is well, but that jobs cannot reach."""

from collections.abc import Set
from math import inf

# After it has done so, a standby waits this long before it does again, and longer each time.
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 10.0, 600.0


def reaches_more(own: Set[str], unled: Set[str], leaders: Set[str]) -> bool:
    """`own` jobs are in touch with the standby, and those `unled` say that they hear no leader.

    `leaders` are those that the leader is in touch with. One job's word counts only if there is no
    other job for it to disturb.
    """
    gained, lost = unled - leaders, leaders - own
    return len(gained) > len(lost) and (len(gained) > 1 or gained == own)


class Appeals:
    def __init__(self) -> None:
        self._won_at, self._pause_s = -inf, 0.0

    def is_open(self, now: float) -> bool:
        return now - self._won_at >= self._pause_s

    def won(self, now: float) -> None:
        is_repeat = now - self._won_at < 2 * _LONGEST_PAUSE_S
        self._pause_s = min(2 * self._pause_s, _LONGEST_PAUSE_S) if is_repeat else _FIRST_PAUSE_S
        self._won_at = now
