"""Jobs whose reports have made the controller raise. A replica remembers them between its terms.

Such an error ends the term, since the controller's state is in doubt. The same report would end
the next one too, and so keep every other job from its leader.
"""

_FIRST_S, _LONGEST_S = 10.0, 3600.0


class Suspects:
    def __init__(self) -> None:
        # By job: since when it has gone unheard, and for how long it is to.
        self._bans: dict[str, tuple[float, float]] = {}

    def blame(self, now: float, job: str) -> None:
        _, last_s = self._bans.get(job, (now, 0.0))
        self._bans[job] = now, min(max(_FIRST_S, 4 * last_s), _LONGEST_S)

    def is_unheard(self, now: float, job: str) -> bool:
        since, seconds = self._bans.get(job, (now, 0.0))
        return now < since + seconds
